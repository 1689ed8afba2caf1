"""This module manages the folders through which readers open a buffer's files by name.

A path can be passed to any process, and used at any time. So each pin that asks is *lent* a folder
of hard links, which is deleted with the pin. No path then ever leads to a later version.

Any file that was opened or mapped through that folder keeps the folder alive in the kernel, which
ends an inotify watch on it only once the last such use has gone. So the watch reveals users in any
process or container. If the weights are still in use after a pin ended without being revoked, the
buffer is reserved (`mapping.set_reserved`) until that use ends. If only a small file is in use, the
buffer just gets new small files. See journal/bugs/w43-a-pin-s-path.md.
"""

import contextlib
import ctypes
import os
import secrets
import shutil
import struct
from collections.abc import Collection
from pathlib import Path

from weightrelay.runtime.logging import logger
from weightrelay.weights.folder import place_for
from weightrelay.weights.layout import WEIGHTS_FILE
from weightrelay.worker.mapping import set_reserved

_DELETE_SELF = 0x400
# This reads the watch from Linux's `inotify_event`, whose name is empty here.
_EVENT = struct.Struct("i12x")

_libc = ctypes.CDLL(None, use_errno=True)


class _Watches:
    """This is a process's one inotify instance, made at its first loan. A user may have only
    128."""

    def __init__(self) -> None:
        self._fd = -1
        self._alive: set[int] = set()

    def add(self, folder: Path) -> int | None:
        if self._fd < 0:
            self._fd = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        watch: int = _libc.inotify_add_watch(self._fd, bytes(folder), _DELETE_SELF)
        if watch < 0:
            logger.warning("can't watch a pin's folder, which costs a new buffer: raise fs.inotify")
            return None
        self._alive.add(watch)
        return watch

    def alive(self) -> set[int | None]:
        """Returns the live watches, and None, since a folder with no watch counts as in use."""
        with contextlib.suppress(BlockingIOError):
            while self._fd >= 0:
                events = _EVENT.iter_unpack(os.read(self._fd, 256 * _EVENT.size))
                self._alive -= {watch for (watch,) in events}
        return {None, *self._alive}


_watches = _Watches()


class Loans:
    """This class tracks the lent folders of the buffer whose weights are in `path`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        # This maps each lent folder to its watch and its small files.
        self._running: dict[Path, tuple[int | None, list[str]]] = {}
        # These watch the ended loans that are still in use.
        self._outlived: set[int | None] = set()
        # If true, small files are in use beyond their pin, and so must not change.
        self.has_lent_small_files = False

    @property
    def folders(self) -> list[Path]:
        return list(self._running)

    def begin(self, small_files: Collection[str]) -> Path:
        """Makes and returns a folder of links. Raises OSError, as when a file has been deleted."""
        (folder := self._path.with_name(f"pin-{secrets.token_hex(8)}")).mkdir(0o750)
        try:
            (folder / WEIGHTS_FILE).hardlink_to(self._path)
            for name in small_files:
                place_for(folder, name, 0o750).hardlink_to(self._path.with_suffix("") / name)
        except OSError:
            shutil.rmtree(folder, ignore_errors=True)
            raise
        self._running[folder] = _watches.add(folder), list(small_files)
        return folder

    def end(self, folder: Path, *, is_sound: bool) -> None:
        """Deletes a lent folder, and protects any file that is still in use if the loan is sound.

        A sound loan ends before its pin does. Any other loan's reader knows that the bytes may
        change.
        """
        watch, small_files = self._running.pop(folder)
        of_weights = _delete_watched(folder, watch, [WEIGHTS_FILE] if is_sound else [])
        of_small_files = _delete_watched(folder, watch, small_files if is_sound else [])
        shutil.rmtree(folder, ignore_errors=True)
        self.has_lent_small_files |= bool(of_small_files & _watches.alive())
        if in_use := of_weights & _watches.alive():
            self._outlived |= in_use
            set_reserved(self._path, True)

    def notice_returns(self) -> None:
        if self._outlived:
            self._outlived &= _watches.alive()
            if not self._outlived:
                set_reserved(self._path, False)


def _delete_watched(folder: Path, watch: int | None, names: list[str]) -> set[int | None]:
    """Deletes these files, and returns watches that last while any of them is in use.

    The folder's own `watch` is only a fallback, since it also lasts for users of the other files,
    and for a process whose working directory it is.
    """
    if not names:
        return set()
    watches, aside = {watch}, folder.with_suffix(".ended")
    with contextlib.suppress(OSError):
        aside.mkdir(0o700)
        watches.add(of_files := _watches.add(aside))
        for number, name in enumerate(names):
            (folder / name).rename(aside / str(number))
        watches = {of_files}
    shutil.rmtree(aside, ignore_errors=True)
    return watches
