"""This module builds each version in a worker's only buffer. See journal/one-copy.md.

To *prove* a delta is to decode it against the buffer without writing the buffer, keeping only the
result's hashes and a patch of the changed elements (`worker/patches.py`). The steps are:

1. Before the commit, the pending delta is proved as its pieces arrive.
2. After the commit, the proof is completed and compared with the manifest.
3. Once the replica agrees and no load pins the buffer, the chunks that the patch leaves out are
   decoded in place.
4. The swap gives the engine the patch, while a last pass applies the patch to the buffer and reads
   every byte back. A load that needs the buffer waits for that pass, and any load is void if the
   pass finds corruption.

A version with no patch is built in place as it would be in a second buffer. Each chunk's hash says
which version that chunk holds, so an interrupted build can go on to any later version.
"""

import asyncio
from collections.abc import Sequence

import numpy as np

from weightrelay.codec.piece import Piece
from weightrelay.codec.tables import Places
from weightrelay.config import Settings
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.catchup import Route, choose_keyframe, join_spans
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.runtime import metrics
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of, map_bounded, outlast
from weightrelay.storage.matching import numbers_of
from weightrelay.storage.rebuild import Held
from weightrelay.weights.layout import Column
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.building.builder import Builder
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.building.pre_applier import PreApplier
from weightrelay.worker.building.relayout import claim_with_chunks
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.patches import Proof
from weightrelay.worker.replica import Replica
from weightrelay.worker.room import PATCH_SHARE
from weightrelay.worker.single_buffer import SingleBuffer
from weightrelay.worker.swarm.supply import Swarm

# Deltas are sparse up to this share of the weights, which is two usual deltas, plus this much for a
# tiny model's framing.
_SPARSE_SHARE, _SPARSE_BYTES = 0.025, 1 << 20
_TOO_DENSE = f"too many weights changed for a patch of {PATCH_SHARE:.0%} of their size"
_ROTTEN = "a chunk was found damaged in memory"


class _Prover(PreApplier):
    """This class proves the pieces of a pending delta as they come."""

    def __init__(self, swarm: Swarm, buffer: SingleBuffer, passes: Passes) -> None:
        super().__init__(swarm, buffer, passes)
        self._single, self._patches = buffer, buffer.patches
        self._turn = asyncio.Lock()

    async def _follow_deltas(self) -> None:
        if not (active := self._single.active):
            return
        # The engine may not yet have taken the patch that led to this version.
        await self._single.changes.until(lambda: not (self._proof and self._proof.gives))
        await self._patches.reserve(active.layout.weights)
        if self._patches.size_bytes:
            await self._apply_as_they_come(active, active)

    @property
    def _proof(self) -> Proof | None:
        return self._patches.proof

    def _wants_more(self) -> bool:
        """Stops at a proof that is too dense. Unproved pieces stay cached for the build in
        place."""
        return not (self._proof and self._proof.is_too_dense)

    async def _apply(self, piece: Piece, base: Buffer | None, standby: Buffer) -> None:
        if base is None:
            await super()._apply(piece, base, standby)
            return
        async with self._turn:
            proof, attempt = self._proof, piece.name.attempt
            if not proof or proof.base is not base.manifest or proof.attempt < attempt:
                await self._passes.until_none_is_applied()
                proof = await self._patches.begin(base, attempt)
        if proof and proof.attempt == attempt:
            await self._passes.prove(piece, proof)


class InPlaceBuilder(Builder):
    def __init__(
        self,
        settings: Settings,
        swarm: Swarm,
        watcher: HeadWatcher,
        high_water: HighWaterMark,
        buffer: SingleBuffer,
        replica: Replica,
    ) -> None:
        super().__init__(settings, swarm, watcher, high_water, buffer, replica)
        self._single, self._patches = buffer, buffer.patches
        self._pre_applier = _Prover(swarm, buffer, self._passes)
        self._to_apply: Proof | None = None  # This proof matches the version that is being built.
        self._begun_version = 0  # This is the last version that the builder has begun to write.
        buffer.may_overwrite = replica.may_overwrite
        buffer.is_head_sparse = self._is_head_sparse

    async def work_once(self) -> None:
        single = self._single
        self._to_apply, single.is_ready_to_overwrite = None, False
        if single.manifest and not single.active and self._watcher.version <= single.version:
            single.damaged = True  # A restore has dropped the version that was being written.
        await super().work_once()

    async def _until_buildable(self) -> LogState | None:
        """Waits for any load to end too. Once a version is named, the replica's other hosts would
        overwrite, with its proof, the patch that their engines are about to take."""
        buffers, is_due = self._buffers, self._replica.is_build_due
        await self._watcher.changes.until(is_due)
        while buffers.standby_pins:
            await buffers.drain_standby()
            self._watcher.timeline.mark(self._watcher.version, "drain")
            await self._watcher.changes.until(is_due)
        return await super()._until_buildable()

    def _is_head_sparse(self) -> bool:
        state, held = self._watcher.state, self._single.manifest
        if not (state and state.head and held) or choose_keyframe(state, held.entry):
            return False
        later_bytes = state.head.total_bytes - held.entry.total_bytes
        return later_bytes <= _SPARSE_BYTES + _SPARSE_SHARE * held.layout.size_bytes

    def _due_before(self, state: LogState) -> Entry | None:
        """Rules out a version older than one that has been partly written. No delta leads back."""
        earlier = super()._due_before(state)
        return earlier if earlier and earlier.version >= self._begun_version else None

    async def _claim(self, route: Route, target: Manifest, *, is_gathered: bool) -> Buffer | None:
        if active := self._single.active:
            proof = await self._prove(active, route, target)
            await self._look_for_rot(active, proof.without_record() if proof else None)
            if proof:  # The proof checked the other rows, so the search began with the proof.
                active.pins_checked = proof.pins_ended
            if not await first_of(self._until_agreed(), self._replica.until_given_up(target.entry)):
                return None
            self._to_apply = proof
        else:
            self._patches.drop("the buffer was rebuilt, from a keyframe or after an interruption")
        self._begun_version = target.version
        return await claim_with_chunks(self._buffers, self._passes, target.layout)

    async def _until_agreed(self) -> bool:
        await self._single.until_overwritable()
        return True

    async def _prove(self, active: Buffer, route: Route, target: Manifest) -> Proof | None:
        """Completes the proof and returns it, or returns None if the version can have no patch."""
        patches, base = self._patches, active.manifest
        assert base is not None
        if self._single.damaged:
            patches.drop(_ROTTEN)
        elif target.layout != base.layout:
            patches.drop("the version has another layout")
        elif route.origin is not base:
            patches.drop("the version came as a keyframe")
        elif proof := await self._proof_for(active, target):
            with self._swarm.prefetching(route.steps if len(route.steps) > 1 else ()):
                await self._prove_the_rest(proof, route, target)
            if not (proof.has_rotten_base or proof.contradicts(target)):
                return proof
            patches.drop(_ROTTEN)
        return None

    async def _proof_for(self, active: Buffer, target: Manifest) -> Proof | None:
        proof = self._patches.proof
        if proof and proof.base is active.manifest and proof.attempt == target.attempt:
            return proof
        return await self._patches.begin(active, target.attempt)

    async def _prove_the_rest(self, proof: Proof, route: Route, target: Manifest) -> None:
        contents = proof.buffer.contents

        async def prove(run: range) -> None:
            if proof.is_too_dense or not len(rows := proof.unproved(contents.rows(run))):
                return

            def decode(links: list[Places], base: Places) -> None:
                proof.prove(rows, links, base)

            held = [Held(contents.places(rows), contents.hashes[rows])]
            await self._rebuilder.follow(route, target.layout, contents.chunks[rows], held, decode)

        runs = list(dict.fromkeys(target.piece_chunks.values()))
        lacking = _runs_with(runs, contents.chunks[proof.unproved(contents.all_rows)])
        await map_bounded(lacking, prove, width=min(len(lacking), self._passes.width))

    async def _fill(self, standby: Buffer, route: Route, target: Manifest) -> None:
        if not (proof := self._current_proof(standby)):
            await self._build_the_rest(standby, route, target)
            return
        contents = standby.contents
        rows = np.intersect1d(proof.without_record(), contents.unlike(target, contents.all_rows))
        spans = join_spans(route, target, _runs_with(target.spans, contents.chunks[rows]))
        await self._build_spans(standby, route, target, spans)

    async def _find_wrong(self, standby: Buffer, target: Manifest) -> Column:
        if not (proof := self._current_proof(standby)):
            return await super()._find_wrong(standby, target)
        if not (proof.is_too_dense or len(proof.unproved(standby.contents.all_rows))):
            proof.gives = target.hash
            return np.arange(0)  # The engine can swap to the patch while the buffer is written.
        self._patches.drop(_TOO_DENSE)
        if len(wrong := await self._passes.patch(proof, target)):
            self._single.report_overwritten_rot()
        return wrong

    async def _finish_writing(self, buffer: Buffer, target: Manifest) -> None:
        """Applies the patch. Loads may wait for that, so a cancellation does too."""
        if proof := self._current_proof(buffer):
            buffer.written.clear()
            writing = asyncio.create_task(self._write(proof, target))
            await outlast([writing])
            writing.result()

    async def _write(self, proof: Proof, target: Manifest) -> None:
        buffer, wrong = proof.buffer, np.arange(proof.buffer.layout.chunk_count)
        try:
            wrong = await self._passes.patch(proof, target)
        finally:
            if len(wrong):
                logger.error(
                    "%d chunks changed in memory before the swap",
                    len(wrong),
                    extra={"version": target.version},
                )
                metrics.BAD_CHUNKS.labels("build").inc(len(wrong))
                buffer.contents.forget(wrong)
                self._buffers.condemn(buffer, None)
            buffer.patch_count += 1
            buffer.written.set()

    def _note_repairs(self, count: int) -> None:
        super()._note_repairs(count)
        if self._to_apply:  # The base was verified, so these chunks were corrupted afterwards.
            self._single.report_overwritten_rot()

    def _current_proof(self, standby: Buffer) -> Proof | None:
        """Returns the proof to apply, unless deleted files have led to a new buffer and patch."""
        proof = self._to_apply
        return proof if proof and proof is self._patches.proof and proof.buffer is standby else None


def _runs_with(runs: Sequence[range], chunks: Column) -> list[range]:
    """Returns the runs that contain these chunks. The runs are in order and cover the model."""
    return [runs[number] for number in np.unique(numbers_of(runs, chunks)).tolist()]
