"""This module computes a newer keyframe from a keyframe and its deltas, a span at a time."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import PieceName, fresh_places
from weightrelay.codec.placement import MAX_RANGE_BYTES, MAX_SPAN_BYTES
from weightrelay.protocol.catchup import Route, Step
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.runtime.threads import background_pool, core_count, in_thread
from weightrelay.storage.chain import Supply, WidePieces
from weightrelay.storage.checks import prove_piece
from weightrelay.storage.rebuild import Rebuilder, encode_span

COMPACTION_THREADS = core_count()
# This caches the deltas of the spans in progress, and of one whole range. Twenty usual deltas take
# a quarter of the size of the weights that they cover.
_DELTAS_BYTES = (COMPACTION_THREADS * MAX_SPAN_BYTES + MAX_RANGE_BYTES) // 2


def keyframe_before(state: LogState, entry: Entry) -> Keyframe | None:
    """Returns the keyframe to compact `entry` from, if the log lists `entry` as a keyframe or as
    being compacted."""
    for chain in state.ended:
        for older, newer in pairwise(chain.keyframes):
            if newer.entry == entry:
                return older
    later = [*(keyframe.entry for keyframe in state.keyframes[1:]), state.compacting]
    return state.keyframes[later.index(entry)] if entry in later else None


def pieces_under(route: Route, step: Step, index: int) -> set[PieceName]:
    """Returns the pieces of the route's keyframe that one compacted piece is made from."""
    older, span = route.steps[0], step.manifest.spans[index]
    chunks = step.manifest.layout.chunks_in(older.manifest.layout)[span.start : span.stop]
    return {older.piece(held) for run in older.runs_of(chunks) for held in run}


class _ReadingOnce(WidePieces):
    """This supply caches wide pieces, for compactions that go through a model in order."""

    def __init__(self, supply: Supply) -> None:
        super().__init__(supply.piece, _DELTAS_BYTES)
        self.manifest, self.chunk = supply.manifest, supply.chunk


class Compactor:
    def __init__(self, supply: Supply) -> None:
        self._pool, self._supply = background_pool(COMPACTION_THREADS), _ReadingOnce(supply)
        self._rebuilder = Rebuilder(self._supply, self._pool, COMPACTION_THREADS)
        self._compactions = asyncio.Semaphore(COMPACTION_THREADS)
        # A worker is waiting for each requested chunk, so chunks don't queue behind a compaction.
        self._chunk_rebuilder = Rebuilder(supply, ThreadPoolExecutor(COMPACTION_THREADS))
        self._chunks = asyncio.Semaphore(COMPACTION_THREADS)

    async def compact(
        self, route: Route, step: Step, index: int, keep: Callable[[PieceName, bytes], None]
    ) -> None:
        """Makes one piece of the keyframe `step`, and calls `keep` with it, in a thread."""
        layout, span = step.manifest.layout, step.manifest.spans[index]

        def recode() -> None:
            data = encode_span(step.piece(index), layout, span, bits)
            # An older chain will be deleted in reliance on this piece.
            prove_piece(step, index, data)
            keep(step.piece(index), data)

        async with self._compactions:
            _, bits = fresh_places(layout.chunk_sizes_bytes[span.start : span.stop])
            await self._rebuilder.make(route, step.manifest, span, bits)
            await in_thread(self._pool, recode)
        if span.stop == layout.chunk_count:
            self.forget()

    def forget(self) -> None:
        self._supply.forget()

    async def code_chunk(self, route: Route, manifest: Manifest, index: int) -> bytes:
        """Encodes one chunk of any version, for a node whose own copy is corrupt."""
        async with self._chunks:
            bits, out = fresh_places(manifest.layout.chunk_sizes_bytes[index : index + 1])
            await self._chunk_rebuilder.make(route, manifest, range(index, index + 1), out)
            dtype = manifest.layout.chunks[index].tensor.dtype
            return await in_thread(None, encode_chunk, bits, None, dtype)
