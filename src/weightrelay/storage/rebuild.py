"""This module rebuilds a version's weights from a *route*: a base and the steps to apply to it.

Workers, compaction, `export` and the publisher all use it. Each chunk is visited once, and the
whole chain is applied to the chunk while it is in the CPU's cache. Many chunks are planned, decoded
and hashed in one call, because threads queue for the GIL (journal/threads.md).
"""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import NamedTuple, TypeVar

import numpy as np

from weightrelay.codec.piece import Piece, PieceName, encode_piece, join_slices, places_in
from weightrelay.codec.tables import ABSENT, ByteRows, Decoded, Places, decode_rows, encode_rows
from weightrelay.errors import Corrupt
from weightrelay.protocol.catchup import Route, Step, trace
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.tasks import gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import ByteSemaphore
from weightrelay.storage.chain import Supply
from weightrelay.weights.layout import Column, Layout, as_column

T = TypeVar("T")

_PIECES_PER_THREAD_BYTES = 24 << 20  # This holds one span of a keyframe and of each later delta.
_LEAST_THREADS = 4  # Even one thread needs several spans in flight.


class Held(NamedTuple):
    """This describes the local bytes, with a row for each chunk that is to be made."""

    places: Places
    hashes: ByteRows  # A row is zeros if its hash is unknown.


class Made(NamedTuple):
    checks: ByteRows
    repaired: list[int]  # These chunks came out wrong, and were fetched singly.


def encode_span(name: PieceName, layout: Layout, span: range, bits: Places) -> bytes:
    """Encodes a span as a piece that needs no base."""
    body, sizes_bytes = encode_rows(bits, None, layout.chunk_dtypes[span.start : span.stop])
    return encode_piece(name, span.start, [body], sizes_bytes=sizes_bytes)


async def fetch_slices(supply: Supply, step: Step, indexes: range) -> list[Piece]:
    """Fetches a piece's slices concurrently, since none can be decoded without the others."""
    if len(indexes) == 1:
        return [await supply.piece(step, indexes.start)]
    slices: dict[int, Piece] = {}

    async def fetch(index: int) -> None:
        slices[index] = await supply.piece(step, index)

    await gather_or_cancel(*map(fetch, indexes))
    return [slices[index] for index in indexes]


class Rebuilder:
    def __init__(self, supply: Supply, pool: Executor, threads: int = 1) -> None:
        """Makes a rebuilder that keeps enough pieces in memory to occupy `threads` threads."""
        self._supply = supply
        self._pool = pool
        self._memory = ByteSemaphore(max(threads, _LEAST_THREADS) * _PIECES_PER_THREAD_BYTES)

    async def make(
        self,
        route: Route,
        target: Manifest,
        chunks: range | Column,
        out: Places,
        held: Sequence[Held] = (),
    ) -> Made:
        """Builds chunks of the target in `out`. On return, every row has been verified by hash.

        Each chunk's base comes from the first of `held` that has it, which may be `out` itself.
        """
        indexes = as_column(chunks)

        def decode(links: list[Places], base: Places) -> Decoded:
            return decode_rows(links, base, out, target.layout.chunk_dtypes[indexes])

        made = await self.follow(route, target.layout, chunks, held, decode)
        wrong = np.flatnonzero((made.hashes != target.hashes[indexes]).any(axis=1))
        for row in wrong.tolist():
            made.checks[row] = await self._repair(target, indexes.item(row), _row_of(out, row))
        return Made(made.checks, indexes[wrong].tolist())

    async def follow(
        self,
        route: Route,
        layout: Layout,
        chunks: range | Column,
        held: Sequence[Held],
        decode: Callable[[list[Places], Places], T],
    ) -> T:
        """Fetches the chunks' codings, and calls `decode` on a thread with them and their bases."""
        starts, moves = trace(route, layout, chunks, [it.hashes for it in held])
        keys = [[(step, run) for run in step.runs_of(own)] for step, own in moves]
        wanted = [key for of_move in keys for key in of_move]
        pieces: dict[tuple[Step, range], Piece] = {}

        async def fetch(key: tuple[Step, range]) -> None:
            pieces[key] = join_slices(await fetch_slices(self._supply, *key))

        def apply() -> T:
            links = [
                places_in([pieces.pop(key) for key in of_move], own)
                for (_, own), of_move in zip(moves, keys, strict=True)
            ]
            return decode(links, _chosen(held, starts))

        # Concurrent calls share a piece that is wider than their chunks, so each claims a share.
        size_bytes = sum(
            step.size_bytes(index) * min(1, len(chunks) / len(step.piece_chunks[index]))
            for step, indexes in wanted
            for index in indexes
        )
        async with self._memory.claim(int(size_bytes)):
            await map_bounded(wanted, fetch, width=min(4, len(wanted)))
            return await in_thread(self._pool, apply)

    async def _repair(self, target: Manifest, index: int, out: Places) -> ByteRows:
        """Fetches one chunk whole into `out`, and returns the chunk's check."""
        layout = target.layout
        bits = memoryview(bytearray(layout.chunk_sizes_bytes.item(index)))
        await self._supply.chunk(target, index, bits)
        dtypes = layout.chunk_dtypes[index : index + 1]
        copied = await in_thread(self._pool, decode_rows, [], Places.whole([bits]), out, dtypes)
        if copied.hashes.tobytes() != target.chunk_hash(index):
            raise Corrupt(f"chunk {index} changed in memory: check this host's RAM")
        return copied.checks


def _row_of(places: Places, row: int) -> Places:
    numbers = np.broadcast_to(places.numbers, len(places.sizes))
    return Places(places.buffers, [places.starts[row]], [places.sizes[row]], numbers.item(row))


def _chosen(held: Sequence[Held], choices: Column) -> Places:
    """Returns each row's place in the element of `held` that `choices` names, or none for -1."""
    chosen = Places([], np.zeros_like(choices), np.zeros_like(choices), ABSENT)
    for number, (own, _) in enumerate(held):
        if (is_own := choices == number).any():
            chosen = Places(
                [*chosen.buffers, *own.buffers] if chosen.buffers else own.buffers,
                np.where(is_own, own.starts, chosen.starts),
                np.where(is_own, own.sizes, chosen.sizes),
                np.where(is_own, np.add(own.numbers, len(chosen.buffers)), chosen.numbers),
            )
    return chosen
