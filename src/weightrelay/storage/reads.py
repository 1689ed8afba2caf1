"""Reads items from a node's disk in order to send them, with a bound on the memory that takes."""

import contextlib
import os
import weakref
from collections.abc import AsyncGenerator, Sequence
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, Item, PieceName, decode_pieces
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.disk_calls import READS
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.damage import BLOCK_BYTES
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.pack_files import Extent

_MOST_WHOLE = 16  # pieces that are in memory whole because they are being sent
_LONGEST_JOB_S = 0.05  # A slow disk must not hold up the pieces that have been read.


class _Place:
    """It lives as long as any view that it has given, which a connection may hold for long."""

    def view(self, block: bytes) -> memoryview:
        if len(block) <= BLOCK_BYTES:
            return memoryview(block)
        array = np.frombuffer(block, np.uint8)
        weakref.finalize(array, id, self)
        return array.data


class _Packed(NamedTuple):
    name: PieceName
    path: str
    extent: Extent


class DiskReads:
    def __init__(self, blobs: DiskBlobStore) -> None:
        self._blobs = blobs
        self._whole = weakref.WeakSet[_Place]()

    async def blocks(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        """Gives a piece whole, which saves its receiver a copy. But once slow readers hold much
        memory, the next ones get a block at a time."""
        place, block_bytes = _Place(), BLOCK_BYTES
        if len(self._whole) < _MOST_WHOLE:
            self._whole.add(place)
            block_bytes = MAX_PIECE_BYTES
        with contextlib.closing(self._blobs.blocks(item, block_bytes)) as blocks:
            is_last = False
            while not is_last:
                block, is_last = await in_thread(None, next, blocks)
                yield place.view(block), is_last

    async def read_more(self, items: Sequence[Item], room_bytes: int) -> list[memoryview]:
        """Reads the first of these in one job. It gives fewer or none at a failure, which `blocks`
        then meets."""
        return await in_thread(None, self._read_more, items, room_bytes)

    def _read_more(self, items: Sequence[Item], room_bytes: int) -> list[memoryview]:
        found, until_s = list[memoryview](), now_s() + _LONGEST_JOB_S
        with contextlib.suppress(WeightRelayError, OSError):
            if places := self._places_of(items, room_bytes):
                return self._read_packed(places, until_s)
            for item in items:
                found.append(data := memoryview(self._blobs.read(item)))
                room_bytes -= len(data)
                if room_bytes < len(data) or now_s() > until_s:
                    break
        return found

    def _places_of(self, items: Sequence[Item], room_bytes: int) -> list[_Packed]:
        """Finds the first of these, as far as they fit and are known to lie in sound packs."""
        files, places = self._blobs.files, []
        if len(set(items)) < len(items):  # A relay may have asked twice.
            return []
        for item in items:
            if isinstance(item, Attempt) or item.attempt in files.with_damage:
                break
            if not ((pack := files.pack_of(item)) and (extent := pack.known_extent(item.index))):
                break
            if (room_bytes := room_bytes - extent.size_bytes) < 0:
                break
            places.append(_Packed(item, files.pack_name(pack), extent))
        return places

    def _read_packed(self, places: list[_Packed], until_s: float) -> list[memoryview]:
        """Makes one read of each file, and hashes all in one call. The usual way makes a dozen
        system calls for each piece, and after each of them the thread must wait for the GIL."""
        found: dict[PieceName, memoryview] = {}
        for path, run in groupby(places, attrgetter("path")):
            found |= _read_extents(path, sorted(run, key=attrgetter("extent")))
            if now_s() > until_s:
                break
        names = [it.name for it in places[: len(found)]]
        pack = [found[name] for name in names]
        if [piece.name for piece in decode_pieces(pack)] != names:
            raise Corrupt("another piece lies in the place of one that was requested")
        return pack


def _read_extents(path: str, places: list[_Packed]) -> dict[PieceName, memoryview]:
    """Each piece gets a buffer of its own, and the bytes between them are dropped."""
    found, buffers, end_bytes = {}, [], places[0].extent.start_bytes
    for name, _, extent in places:
        found[name] = np.empty(extent.size_bytes, np.uint8).data
        buffers += [np.empty(extent.start_bytes - end_bytes, np.uint8).data, found[name]]
        end_bytes = extent.end_bytes
    with READS.watched():
        fd = os.open(path, os.O_RDONLY)
        try:
            size_bytes = os.preadv(fd, buffers, places[0].extent.start_bytes)
        finally:
            os.close(fd)
    if size_bytes < sum(map(len, buffers)):
        raise Corrupt(f"{path} has been cut short")
    return found
