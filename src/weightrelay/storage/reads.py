"""Reads items from a node's disk in order to send them, with a bound on the memory that takes."""

import contextlib
import os
import weakref
from collections.abc import AsyncGenerator, Callable, Sequence
from functools import cache
from io import FileIO

import numpy as np

from weightrelay.codec import envelope
from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, Item, piece_named_by
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.disk_calls import READS
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.damage import BLOCK_BYTES
from weightrelay.storage.disk import DiskBlobStore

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
        """Reads the first of these in one job. It stops at a failure, which `blocks` then meets."""

        def read() -> list[memoryview]:
            found, left_bytes, until_s = list[memoryview](), room_bytes, now_s() + _LONGEST_JOB_S
            with contextlib.suppress(WeightRelayError, OSError), contextlib.ExitStack() as files:
                open_once = cache(lambda path: files.enter_context(FileIO(path)).fileno())
                for item in items:
                    found.append(data := memoryview(self._read(item, open_once)))
                    left_bytes -= len(data)
                    if left_bytes < len(data) or now_s() > until_s:
                        break
            return found

        return await in_thread(None, read)

    def _read(self, item: Item, open_once: Callable[[str], int]) -> bytes:
        """Reads a piece of a sound pack in one system call. The usual way makes a dozen, and after
        each of them the thread must wait for the GIL."""
        files = self._blobs.files
        if isinstance(item, Attempt) or item.attempt in files.with_damage:
            return self._blobs.read(item)
        if not ((pack := files.pack_of(item)) and (extent := pack.known_extent(item.index))):
            return self._blobs.read(item)
        with READS.watched():
            data = os.pread(open_once(files.pack_name(pack)), extent.size_bytes, extent.start_bytes)
        envelope.unseal(data, "a piece")
        if piece_named_by(data) != item:
            raise Corrupt(f"another piece lies in the place of {item}")
        return data
