"""This module tracks whether a disk is suspected of corrupting data (bit rot).

One damaged file is seldom the only one. So after any damage the disk is suspected, across restarts
too, until a whole pass of the scrub has found no more.
"""

import contextlib
import threading
from pathlib import Path


class Rot:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "rotting"
        self._lock = threading.Lock()
        self.found_count = 0  # This counts the damaged files since this process started.
        self.is_suspected = self._path.exists()

    def note_damage(self) -> None:
        with self._lock, contextlib.suppress(OSError):
            self.found_count += 1
            self.is_suspected = True
            self._path.touch()

    def note_pass(self, found_before_count: int) -> None:
        with self._lock, contextlib.suppress(OSError):
            if self.is_suspected and self.found_count == found_before_count:
                self.is_suspected = False
                self._path.unlink()
