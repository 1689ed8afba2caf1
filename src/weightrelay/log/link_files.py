"""This module keeps a store's permanent copy of the log's links, so that they outlive etcd.

Each segment is one file with a checksum, and holds the links of every branch that the store has
seen. A corrupt file counts as empty, and its links are fetched again from the other stores.
"""

import contextlib
import threading
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path

from weightrelay.errors import Corrupt
from weightrelay.protocol import messages
from weightrelay.protocol.ancestry import segment_of
from weightrelay.protocol.log import Link
from weightrelay.runtime.writing import make_folder, replace_file


class LinkFiles:
    """Reads and writes the files of links. `read` and `save` block, and are thread-safe."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder / "links"
        self._unsaved: dict[Link, None] = {}  # in the order in which they were noted
        self._saving = threading.Lock()

    @property
    def unsaved(self) -> list[Link]:
        return list(self._unsaved)

    def note(self, links: Iterable[Link]) -> None:
        """Makes the links readable at once. They reach the disk with the next `save`."""
        self._unsaved.update(dict.fromkeys(links))

    def read(self, segment: int) -> list[Link]:
        unsaved = [it for it in self.unsaved if segment_of(it) == segment]
        return list(dict.fromkeys([*self._load(segment), *unsaved]))

    def save(self) -> None:
        """Writes and fsyncs the links that were noted. After a disk error the links wait for the
        next call, and nothing is raised, so that the store can still save its mark."""
        with self._saving, contextlib.suppress(OSError):
            for segment, group in groupby(sorted(self.unsaved, key=segment_of), segment_of):
                new, old = list(group), self._load(segment)
                if (links := list(dict.fromkeys([*old, *new]))) != old:
                    make_folder(self._folder)
                    replace_file(self._path(segment), messages.seal(links), durable=True)
                for link in new:
                    del self._unsaved[link]

    def _load(self, segment: int) -> list[Link]:
        try:
            return messages.unseal(self._path(segment).read_bytes(), list[Link], "a file of links")
        except (Corrupt, OSError):
            return []

    def _path(self, segment: int) -> Path:
        return self._folder / str(segment)
