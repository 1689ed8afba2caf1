"""This module reads items from a node's disk in order to send them, in bounded memory."""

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

_MOST_WHOLE = 16  # At most this many pieces are in memory whole while they are being sent.
_LONGEST_JOB_S = 0.05  # A slow disk must not delay the pieces that have been read.


class _Place:
    """This token lives as long as any large view that it has made, which a connection may hold."""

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
        """Yields a piece as one block, which saves its receiver a copy. Once slow receivers hold
        too many whole pieces, further reads use small blocks."""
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
        """Reads the first few of these items in one job. After a failure it returns fewer or none,
        and the caller's next `blocks` reports the error."""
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
        """Locates the first few of these items, as far as they fit and are in undamaged packs."""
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
        """Reads each file once, and hashes all the pieces in one call.

        Reading them singly takes a dozen system calls for each piece, and the thread waits for the
        GIL after every call.
        """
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
    """Reads each piece into a buffer of its own, and drops the bytes between the pieces."""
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
