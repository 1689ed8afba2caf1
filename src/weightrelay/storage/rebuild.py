"""Makes a version's bits from a route. Workers, compaction, `export` and the publisher all use
this.

Each chunk is visited once: the whole chain is applied to it while in cache. Chunks are decoded and
hashed a batch at a time, because threads queue for the GIL (journal/threads.md).
"""

from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field
from itertools import islice

from weightrelay.codec.chunk import UNCHANGED, Decoding, decode_chains
from weightrelay.codec.piece import Piece, join_slices
from weightrelay.errors import WrongBase
from weightrelay.protocol.catchup import Move, Route, Step, trace
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.tasks import gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import ByteSemaphore
from weightrelay.storage.chain import Supply
from weightrelay.weights.layout import Chunk

_PIECES_IN_MEMORY_BYTES = 96 << 20
_CHUNKS_PER_CALL = 64  # With more, their views would keep the garbage collector busy.


@dataclass(slots=True)
class Slot:
    """Where one chunk is to be made, and the bits at hand to make it from."""

    chunk: Chunk
    out: memoryview
    held: dict[bytes, memoryview] = field(default_factory=dict)  # by hash; may include `out`


def fresh_slots(manifest: Manifest, span: range) -> list[Slot]:
    chunks = manifest.layout.chunks[span.start : span.stop]
    return [Slot(chunk, memoryview(bytearray(chunk.size_bytes))) for chunk in chunks]


async def fetch_slices(supply: Supply, step: Step, indexes: range) -> list[Piece]:
    """All at once, since none of them can be decoded without the others."""
    slices: dict[int, Piece] = {}

    async def fetch(index: int) -> None:
        slices[index] = await supply.piece(step, index)

    await gather_or_cancel(*map(fetch, indexes))
    return [slices[index] for index in indexes]


class Rebuilder:
    def __init__(self, supply: Supply, pool: Executor) -> None:
        self._supply = supply
        self._pool = pool
        self._memory = ByteSemaphore(_PIECES_IN_MEMORY_BYTES)

    async def fill(self, route: Route, target: Manifest, slots: Sequence[Slot]) -> list[Slot]:
        """On return, what is in every slot has been hashed, and is the target's.

        Returns the slots that the route didn't give, and that had to be fetched alone.
        """
        plans = [_plan(route, slot) for slot in slots]
        wanted = dict.fromkeys((m.step, m.piece_indexes) for _, moves in plans for m in moves)
        pieces: dict[tuple[Step, range], Piece] = {}

        async def fetch(key: tuple[Step, range]) -> None:
            pieces[key] = join_slices(await fetch_slices(self._supply, *key))

        def apply() -> list[Slot]:
            chains = (_chain(slot, *plan, pieces) for slot, plan in zip(slots, plans, strict=True))
            return [
                slot
                for slot, made in zip(slots, make_chunks(chains), strict=True)
                if made != target.chunk_hash(slot.chunk.index)
            ]

        # Fills that go on side by side share a piece that is wider than their slots.
        size_bytes = sum(
            step.size_bytes(index) * min(1, len(slots) / len(step.piece_chunks[index]))
            for step, indexes in wanted
            for index in indexes
        )
        async with self._memory.claim(int(size_bytes)):
            await map_bounded(wanted, fetch, width=min(4, len(wanted)))
            bad = await in_thread(self._pool, apply)
            pieces.clear()
        for slot in bad:
            await self._supply.chunk(target, slot.chunk.index, slot.out)
        return bad


def _plan(route: Route, slot: Slot) -> tuple[memoryview | None, list[Move]]:
    try:
        start_hash, moves = trace(route, slot.chunk.key, slot.held)
    except WrongBase:
        return None, []
    return (None if start_hash is None else slot.held[start_hash]), moves


def _chain(
    slot: Slot, base: memoryview | None, moves: list[Move], pieces: dict[tuple[Step, range], Piece]
) -> list[Decoding]:
    """With no moves, the base is copied: and if there is none, that fails."""
    links = [pieces[move.step, move.piece_indexes].chunk(move.chunk_index) for move in moves]
    first, *rest = links or [memoryview(UNCHANGED)]
    out, dtype = slot.out, slot.chunk.tensor.dtype
    return [(first, base, out, dtype), *((coded, out, out, dtype) for coded in rest)]


def make_chunks(chains: Iterable[list[Decoding]]) -> Iterator[bytes | None]:
    """Yields the hash of the chunk that each chain made, or None if a link of it failed."""
    waiting = iter(chains)
    while batch := list(islice(waiting, _CHUNKS_PER_CALL)):
        yield from decode_chains(batch)
