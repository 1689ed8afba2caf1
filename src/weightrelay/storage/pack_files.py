"""This module finds the pieces in the files that hold packs. See docs/format.md.

A pack's file is only its pieces, end to end, and its name lists them. So a listing of the folder
says what is held, and every byte of the file is under the checksum of one piece. A piece's header
gives its length. If a header is corrupt, the next piece is found by searching for its name.
"""

import contextlib
import os
import threading
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from itertools import accumulate
from typing import NamedTuple

from weightrelay.codec import envelope
from weightrelay.codec.pack import MAX_PACK_BYTES
from weightrelay.codec.piece import (
    MAX_FRAMING_BYTES,
    Attempt,
    PieceName,
    claimed_size,
    piece_named_by,
    starts_of,
)
from weightrelay.errors import Corrupt
from weightrelay.runtime.disk_calls import READS
from weightrelay.storage.blobs import indexes_in

_PAGE_BYTES = 4096
_MOST_BAD_PAGES = 16  # A failing disk may take seconds for each bad page, so reading stops here.


class Extent(NamedTuple):
    """This is the place of a piece in its pack."""

    start_bytes: int
    size_bytes: int

    @property
    def end_bytes(self) -> int:
        return self.start_bytes + self.size_bytes


class Located(NamedTuple):
    extents: dict[int, Extent]  # These are the pieces whose headers were found, by index.
    doubted: set[int]  # These fail their checksums, so their lengths may be wrong.
    is_sound: bool = False  # This is true if all pieces were found, and they fill the file.
    error: OSError | None = None  # If part of the file was unreadable, more pieces may be there.


def locate(path: str, attempt: Attempt, indexes: Sequence[int]) -> Located:
    """Finds a file's pieces by their headers. The caller must check each piece that it reads."""
    names = [PieceName(attempt, index) for index in indexes]
    with READS.watched():
        file = open(path, "rb", buffering=0)  # noqa: PTH123, SIM115
    with file:

        def read(start_bytes: int, size_bytes: int) -> bytes:
            with READS.watched():
                file.seek(start_bytes)
                return file.read(size_bytes)

        file_bytes, extents, start_bytes = os.fstat(file.fileno()).st_size, {}, 0
        errors = list[OSError]()
        try:
            for name in names:
                if piece_named_by(start := read(start_bytes, MAX_FRAMING_BYTES)) != name:
                    break
                extents[name.index] = extent = Extent(start_bytes, claimed_size(start))
                start_bytes = extent.end_bytes
        except Corrupt:
            pass
        except OSError as error:
            errors.append(error)
        if len(extents) == len(names) and start_bytes == file_bytes:
            return Located(extents, set(), is_sound=True)
        data = bytearray(min(file_bytes, MAX_PACK_BYTES))
        for start_bytes in range(0, len(data), _PAGE_BYTES):
            try:
                page = read(start_bytes, _PAGE_BYTES)
                data[start_bytes : start_bytes + len(page)] = page
            except OSError as error:
                errors.append(error)
                if len(errors) > _MOST_BAD_PAGES:
                    break
    return search(data, names)._replace(error=errors[0] if errors else None)


def search(data: bytes | bytearray, names: Iterable[PieceName]) -> Located:
    """Finds every intact piece of a pack, whatever has become of the others."""
    found, view, from_bytes = Located({}, set()), memoryview(data), 0
    for name in names:
        for start_bytes in starts_of(name, data, from_bytes):  # Corruption may duplicate a name.
            with contextlib.suppress(Corrupt):
                extent = Extent(start_bytes, min(claimed_size(view[start_bytes:]), len(data)))
                found.extents.setdefault(name.index, extent)
                found.doubted.add(name.index)
                envelope.unseal(view[start_bytes : extent.end_bytes], "a piece")
                found.extents[name.index], from_bytes = extent, extent.end_bytes
                found.doubted.remove(name.index)
                break
    return found


class PackFile:
    """This is one pack's file, with its pieces' offsets once those are known for sure."""

    __slots__ = "_edges_bytes", "attempt", "indexes", "leaf"

    def __init__(self, attempt: Attempt, leaf: str, sizes_bytes: Iterable[int] = ()) -> None:
        self.attempt, self.leaf, self.indexes = attempt, leaf, array("I", indexes_in(leaf))
        self._edges_bytes = array("I", accumulate(sizes_bytes, initial=0))

    def known_extent(self, index: int) -> Extent | None:
        if len(self._edges_bytes) == 1:
            return None
        start_bytes, end_bytes = self._edges_bytes[self.indexes.index(index) :][:2]
        return Extent(start_bytes, end_bytes - start_bytes)

    def extent(self, path: str, index: int) -> Extent:
        """Returns a piece's place. Raises Corrupt for a bad header, or OSError for a bad read."""
        if known := self.known_extent(index):
            return known
        found = locate(path, self.attempt, self.indexes)
        if index not in found.extents:
            raise found.error or Corrupt(f"{self.attempt}/p{index} was damaged on disk")
        if found.is_sound:  # Otherwise don't cache, since the fault may pass or be repaired.
            self._edges_bytes = array("I", [0, *(it.end_bytes for it in found.extents.values())])
        return found.extents[index]

    def room_of(self, path: str, index: int, size_bytes: int) -> int | None:
        """Returns where a good copy of a piece belongs, if that is certain and the copy fits."""
        file_bytes = os.stat(path).st_size  # noqa: PTH116
        if extent := self.known_extent(index):
            fits = extent.size_bytes == size_bytes and extent.end_bytes <= file_bytes
            return extent.start_bytes if fits else None
        extents, doubted, *_ = locate(path, self.attempt, self.indexes)
        turn = self.indexes.index(index)
        if turn == 0:
            start_bytes = 0
        elif (before := self.indexes[turn - 1]) in extents.keys() - doubted:
            start_bytes = extents[before].end_bytes
        elif index in extents:
            start_bytes = extents[index].start_bytes
        else:
            return None
        later = [extents[it].start_bytes for it in self.indexes[turn + 1 :] if it in extents]
        return start_bytes if start_bytes + size_bytes <= min([*later, file_bytes]) else None


class PackTable:
    """This class maps the pieces of one attempt to their packs. It takes about 40 bytes for each
    piece, since a store may keep a million. Every method may be called from any thread."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.packs: dict[str, PackFile] = {}  # The keys are leaves.
        self._indexes, self._owners = array("I"), list[PackFile]()  # These are sorted by index.

    def find(self, index: int) -> PackFile | None:
        with self._lock:
            at = bisect_left(self._indexes, index)
            return self._owners[at] if index in self._indexes[at : at + 1] else None

    def add(self, pack: PackFile, *, is_new: bool) -> None:
        """Adds a pack. If another pack has some of its pieces too, they are read from this pack.

        A pack that was only listed does not replace the entry that its writer has made meanwhile.
        """
        with self._lock:
            if is_new or pack.leaf not in self.packs:
                self._add(pack)

    def drop(self, leaves: Iterable[str]) -> None:
        with self._lock:
            gone = set(leaves)
            kept = [pack for leaf, pack in self.packs.items() if leaf not in gone]
            self.packs, self._indexes, self._owners = {}, array("I"), []
            for pack in kept:
                self._add(pack)

    def _add(self, pack: PackFile) -> None:
        self.packs[pack.leaf] = pack
        for index in pack.indexes:
            at = bisect_left(self._indexes, index)
            if index in self._indexes[at : at + 1]:
                self._owners[at] = pack
            else:
                self._indexes.insert(at, index)
                self._owners.insert(at, pack)
