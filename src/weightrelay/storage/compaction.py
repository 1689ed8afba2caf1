"""Keyframe + deltas = a newer keyframe, a span at a time, with no help from the trainer."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import PieceName, encode_piece
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.runtime.threads import background_pool, core_count, in_thread
from weightrelay.storage.chain import Supply
from weightrelay.storage.checks import prove_piece
from weightrelay.storage.rebuild import Rebuilder, Slot, fresh_slots

COMPACTION_THREADS = min(4, core_count())


def keyframe_before(state: LogState, entry: Entry) -> Keyframe | None:
    """The one to compact `entry` from, if the log names that as a keyframe or for compaction."""
    for chain in state.ended:
        for older, newer in pairwise(chain.keyframes):
            if newer.entry == entry:
                return older
    later = [*(keyframe.entry for keyframe in state.keyframes[1:]), state.compacting]
    return state.keyframes[later.index(entry)] if entry in later else None


def pieces_under(route: Route, step: Step, index: int) -> set[PieceName]:
    """Those of the route's keyframe that one compacted piece is made from."""
    older, span = route.steps[0], step.manifest.spans[index]
    chunks = step.manifest.layout.chunks[span.start : span.stop]
    found = filter(None, (older.manifest.layout.find(chunk.key) for chunk in chunks))
    return {older.piece(held) for chunk in found for held in older.pieces_of(chunk.index)}


class Compactor:
    def __init__(self, supply: Supply) -> None:
        self._pool = background_pool(COMPACTION_THREADS)
        self._rebuilder = Rebuilder(supply, self._pool)
        self._compactions = asyncio.Semaphore(COMPACTION_THREADS)
        # A worker is waiting for a chunk that it asks for, so those don't queue behind a
        # compaction.
        self._chunk_rebuilder = Rebuilder(supply, ThreadPoolExecutor(COMPACTION_THREADS))
        self._chunks = asyncio.Semaphore(COMPACTION_THREADS)

    async def compact(
        self, route: Route, step: Step, index: int, keep: Callable[[PieceName, bytes], None]
    ) -> None:
        """Makes one piece of the keyframe `step`, and calls `keep` with it, in a thread."""

        def recode(slots: list[Slot]) -> None:
            coded = list(map(_without_base, slots))
            first_chunk = slots[0].chunk.index
            slots.clear()
            data = encode_piece(step.piece(index), first_chunk, coded)
            prove_piece(step, index, data)  # An older chain will be deleted on its word.
            keep(step.piece(index), data)

        async with self._compactions:
            slots = fresh_slots(step.manifest, step.manifest.spans[index])
            await self._rebuilder.fill(route, step.manifest, slots)
            await in_thread(self._pool, recode, slots)

    async def code_chunk(self, route: Route, manifest: Manifest, index: int) -> bytes:
        """One chunk of any version, for a node whose own copy is bad."""
        async with self._chunks:
            [slot] = fresh_slots(manifest, range(index, index + 1))
            await self._chunk_rebuilder.fill(route, manifest, [slot])
            return await in_thread(None, _without_base, slot)


def _without_base(slot: Slot) -> bytes:
    return encode_chunk(slot.out, None, slot.chunk.tensor.dtype)
