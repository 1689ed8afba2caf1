"""This module turns an attempt's coded chunks into signed pieces, and uploads those to the stores.

A piece is *sealed* once it has been encoded and signed.
"""

import asyncio
from bisect import bisect_right
from concurrent.futures import Executor
from operator import attrgetter

import numpy as np

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, PieceName, encode_piece, slice_payload
from weightrelay.codec.placement import MAX_RANGE_BYTES, cut_range
from weightrelay.protocol.manifest import PieceInfo
from weightrelay.publisher.codings import Codings
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.threads import in_thread_if_large
from weightrelay.runtime.waiting import ByteSemaphore, Notifier
from weightrelay.storage.stores import Stores
from weightrelay.weights.layout import Layout

_LEAST_TURNS, _MOST_TURNS, _RANGES_PER_TURN = 16, 128, 16
_UPLOADING_BYTES = 96 << 20  # A store accepts no more than this at once.


class Packer:
    def __init__(
        self,
        stores: Stores,
        sign: envelope.Sign,
        attempt: Attempt,
        layout: Layout,
        *,
        delta: bool,
        pool: Executor | None = None,
    ) -> None:
        self._stores, self._sign, self._attempt, self._layout = stores, sign, attempt, layout
        self._is_delta, self._pool = delta, pool
        # Limit the pieces in flight. If all of them shared the network, none would arrive early.
        # But a large model needs more pieces in flight, to fill several packs.
        ranges = layout.size_bytes // MAX_RANGE_BYTES
        self.width = min(max(ranges // _RANGES_PER_TURN, _LEAST_TURNS), _MOST_TURNS)
        self._turns, self._room = asyncio.Semaphore(self.width), ByteSemaphore(_UPLOADING_BYTES)
        self._admitted, self._line = 0, asyncio.Lock()
        self.sealed: dict[int, PieceInfo] = {}  # by index
        # This has the chunk hashes of each sealed `put`, by its first chunk.
        self.hashes: dict[int, bytes] = {}
        self._changes = Notifier()

    async def has_sealed(self, count: int) -> None:
        """Waits until `count` calls of `put` have sealed all their pieces."""
        await self._changes.until(lambda: len(self.hashes) >= count)

    async def admit(self, count: int, most_unsealed: int) -> None:
        """Waits until `count` more calls of `put` would leave at most `most_unsealed` unsealed.

        A caller gathers other ranks' chunks only after this, which bounds the memory that they
        take.
        """
        async with self._line:
            await self.has_sealed(self._admitted + count - most_unsealed)
            self._admitted += count

    async def put_all(self, runs: dict[int, range], codings: list[Codings]) -> None:
        """Calls `put` for each run of chunks, with the run's number. The codings may be in any
        order, and one coding may span several runs."""
        dealt = _deal(sorted(codings, key=attrgetter("first")), list(runs.values()))
        codings.clear()
        await gather_or_cancel(*map(self.put, runs, dealt))

    async def put(self, number: int, codings: list[Codings]) -> None:
        """Uploads a delta's range as one or more pieces, or else uploads a keyframe's piece.

        `codings` must be in order. The method empties the list, so that the chunks aren't held
        twice while the stores write.
        """
        first, hashes = codings[0].first, b"".join(it.hashes for it in codings)
        cut = {range(number, number + 1): range(first, codings[-1].run.stop)}
        if self._is_delta:
            sizes_bytes = np.concatenate([it.sizes_bytes for it in codings])
            cut = cut_range(self._layout, number, first, sizes_bytes)
        unsealed = {
            index: (slices, [part for it in codings if (part := it.within(chunks))])
            for slices, chunks in cut.items()
            for index in slices
        }
        codings.clear()

        async def put(index: int) -> None:
            name = PieceName(self._attempt, index)
            size_bytes = sum(len(it.body) for it in unsealed[index][1])
            async with self._turns, self._room.claim(size_bytes):
                data, self.sealed[index] = await in_thread_if_large(
                    size_bytes, self._pool, self._seal, name, *unsealed[index]
                )
                del unsealed[index]
                if not unsealed:
                    self.hashes[first] = hashes
                    self._changes.announce()
                await self._stores.put(name, data)

        await gather_or_cancel(*map(put, unsealed))

    def _seal(
        self, name: PieceName, slices: range, codings: list[Codings]
    ) -> tuple[bytes, PieceInfo]:
        position, chunks = slices.index(name.index), range(codings[0].first, codings[-1].run.stop)
        shares = [slice_payload(it.body, it.sizes_bytes, len(slices))[position] for it in codings]
        data = encode_piece(
            name,
            chunks.start,
            [part for parts, _ in shares for part in parts],
            self._sign,
            slices,
            sizes_bytes=np.concatenate([sizes_bytes for _, sizes_bytes in shares]),
            hashes=b"".join(it.hashes for it in codings) if self._is_delta else b"",
        )
        return data, PieceInfo.of(name.index, range(0) if position else chunks, data)


def _deal(codings: list[Codings], runs: list[range]) -> list[list[Codings]]:
    starts, dealt = [run.start for run in runs], [list[Codings]() for _ in runs]
    for coded in codings:
        first, last = (bisect_right(starts, coded.run[end]) - 1 for end in (0, -1))
        for number in range(first, last + 1):
            if part := coded.within(runs[number]):
                dealt[number].append(part)
    return dealt
