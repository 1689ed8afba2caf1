"""Builds the head in the standby buffer and swaps to it.

Most of that is done before the commit. A pending version's pieces are decoded as they come, and
each chunk's hash is noted. That is only a guess at the next version: the swap waits for a manifest
that the log names, and whatever doesn't match its hashes is built again. Last of all the
whole buffer is hashed once more, since memory may have changed under the hashes that were noted.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from weightrelay.codec.chunk import Decoding, hash_chunks
from weightrelay.codec.piece import Piece, join_slices, plan_delta_pieces, plan_spans
from weightrelay.config import Settings
from weightrelay.errors import Corrupt, Unavailable, WeightRelayError, WrongBase
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.catchup import Route, Step, choose_keyframe, newest_keyframe
from weightrelay.protocol.detour import Way
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import SingleFlight, first_of, gather_or_cancel, map_bounded
from weightrelay.runtime.threads import core_count, in_thread
from weightrelay.storage.chain import find_route, named_manifest
from weightrelay.storage.rebuild import Rebuilder, Slot, fetch_slices, make_chunks
from weightrelay.weights.layout import Chunk
from weightrelay.worker.buffers import Buffer, Buffers
from weightrelay.worker.building.bootstrap import Bootstrap
from weightrelay.worker.building.relayout import claim_with_chunks
from weightrelay.worker.building.scrubber import Scrubber
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.swarm.supply import Swarm

_THREADS = min(16, core_count())  # More gain nothing: memory is the limit by then.
_WIDTH = _THREADS + 7  # pieces or spans at once: the rest are being fetched
_ONE_THREAD_BYTES = 4 << 20  # Sharing out less costs more than it gains.
_SAVE_S = 1.0  # for which a swap waits for the disk
_MOST_PASSES = 3  # of hashing before one swap. Memory that fails them all is reported as trouble.
_QUEUE_LASTS_S = 15.0  # after a long wait for pieces: enough for a drain and a build
_DENSE_SHARE = 0.04  # of the weights: more than two usual deltas, and 5 s of the brief's link


class Builder:
    def __init__(
        self,
        settings: Settings,
        swarm: Swarm,
        watcher: HeadWatcher,
        high_water: HighWaterMark,
        buffers: Buffers,
    ) -> None:
        self._swarm = swarm
        self._watcher = watcher
        self._high_water = high_water
        self._saves = SingleFlight[None, None]()
        self._buffers = buffers
        self._pool = ThreadPoolExecutor(_THREADS)
        self._rebuilder = Rebuilder(swarm, self._pool)
        self._bootstrap = Bootstrap(swarm, watcher, buffers, self._build, _WIDTH)
        self.scrubber = Scrubber(buffers, settings.scrub_pause_s, watcher.changes.announce)
        self.trouble: str | None = None
        self.swap_pause_s = 0.0

    async def work_once(self) -> None:
        awaited = await first_of(self._pre_apply_pending(), self._until_buildable())
        was_pinned = bool(self._buffers.standby_pins)
        await self._buffers.drain_standby()  # First, as the head may move on meanwhile.
        if was_pinned:
            self._watcher.timeline.mark(self._watcher.version, "drain")
        try:
            way = self._swarm.detour.way
            await first_of(
                self._activate(awaited),
                self._fail_on_restore(self._watcher.state),
                self._swarm.changes.until(lambda: self._swarm.detour.way is not way),
            )
            self.trouble = None
        except WeightRelayError as error:
            self.trouble = str(error)
            if isinstance(error, Corrupt):  # What was cached is signed, and may still be the cause.
                self._swarm.clear_cache()
            raise

    @property
    def is_pre_applying(self) -> bool:
        active = self._buffers.manifest
        is_current = active is not None and active.version >= self._watcher.version
        return bool(active and is_current and self._swarm.pending.has_delta_from(active.attempt))

    def delay(self) -> str | None:
        """What keeps the buffers from the head."""
        if self._watcher.version <= self._buffers.version:
            return None
        trouble = f" ({self.trouble})" if self.trouble else ""
        if pins := self._buffers.standby_pins:
            return f"draining a pin: {len(pins)} still reading version {next(iter(pins)).version}"
        if sources := self._swarm.busy_sources:
            return f"waiting for pieces from {', '.join(sources)}"
        return f"building version {self._watcher.version}{trouble}"

    def _is_needed(self) -> bool:
        return self._watcher.version > self._buffers.version or self._buffers.damaged

    # Before the commit.

    async def _until_buildable(self) -> LogState | None:
        """The manifest is the last item to be announced, so pre-applying goes on until it has
        arrived. Returns the state whose head it describes."""
        await self._watcher.changes.until(self._is_needed)
        state = self._watcher.state
        assert state and state.head
        if self._buffers.standby_pins:  # Their time to drain starts now.
            return None
        held = self._buffers.manifest
        if self._due_before(state) or choose_keyframe(state, held.entry if held else None):
            return None
        await first_of(self._swarm.manifest(state.head.attempt), self._until_earlier_is_due(state))
        return state

    async def _pre_apply_pending(self) -> None:
        """A pending version may come to nothing, so it revokes no pin, and its failure is no
        trouble."""
        active, base = self._buffers.active, self._buffers.manifest
        while active and base and not self._buffers.damaged:
            await self._swarm.pending.until_pieces(base.attempt)
            if (standby := await self._buffers.claim_idle_standby()) is None:
                break
            pieces = self._swarm.pending.take_pieces(base.attempt, _WIDTH)
            pre_apply = partial(self._pre_apply_piece, active=active, standby=standby)
            with contextlib.suppress(Corrupt):
                await map_bounded(pieces, pre_apply, width=len(pieces))
        await asyncio.Event().wait()

    async def _pre_apply_piece(self, slices: list[Piece], active: Buffer, standby: Buffer) -> None:
        piece = join_slices(slices)
        if not piece.span or piece.span.stop > standby.layout.chunk_count:
            raise Corrupt(f"{piece.name} does not fit the layout of its base")

        def apply(span: range) -> None:
            chains: Iterator[list[Decoding]] = (
                [(piece.chunk(c.index), active.view(c), standby.view(c), c.tensor.dtype)]
                for c in standby.chunks(span)
            )
            standby.note_hashes(span, list(make_chunks(chains)))

        is_small = standby.layout.span_bytes(piece.span) <= _ONE_THREAD_BYTES
        within = slice(piece.span.start, piece.span.stop)
        spans = [piece.span] if is_small else plan_spans(standby.layout, within)
        async with standby.writing(piece.span):
            await gather_or_cancel(*(in_thread(self._pool, apply, span) for span in spans))

    # After it.

    async def _activate(self, awaited: LogState | None) -> None:
        began_s, held, gathered = now_s(), self._buffers.manifest, None
        assert self._watcher.state is not None
        takes_snapshots = self._swarm.detour.way is Way.SNAPSHOTS
        if takes_snapshots or choose_keyframe(self._watcher.state, held.entry if held else None):
            gathered = await self._bootstrap.fill()
        state = self._watcher.state
        assert state.head is not None
        entry = state.head if gathered else await self._choose_target(state, awaited)
        serving = partial(self._serve, state, entry, held, gathered, began_s)
        if gathered or entry != state.head:
            await serving()
        else:
            await first_of(serving(), self._until_earlier_is_due(state))

    async def _serve(
        self,
        state: LogState,
        entry: Entry,
        held: Manifest | None,
        gathered: Manifest | None,
        began_s: float,
    ) -> None:
        target = await named_manifest(self._swarm, entry)
        route = await self._choose_route(state, gathered or held, target)
        claim = (
            partial(claim_with_chunks, self._buffers) if gathered else self._buffers.claim_standby
        )
        standby = await claim(target.layout)
        ahead = sum(standby.has(target, span) for span in target.spans)
        with self._swarm.prefetching(route.steps if len(route.steps) > 1 and not gathered else ()):
            await self._pre_apply_the_rest(route, standby)
            await self._build_the_rest(standby, route, target)
        await self._save_mark()
        hashed_since_s = await self._verify(standby, route, target)  # Nothing is awaited after it.
        swapped_s, former_version = now_s(), self._buffers.version
        self._buffers.swap(target, hashed_since_s)
        self.swap_pause_s = now_s() - swapped_s
        self._watcher.timeline.mark(target.version, "build")
        if not former_version and target.version > 1:  # A new worker counts as connected from here.
            self._watcher.timeline.mark_connected()
        start = ("peers" if self._swarm.used_peers else "a keyframe") if gathered else None
        self._swarm.on_swap(target, former_version)
        self._bootstrap.forget()
        built_s = self._watcher.timeline.since_s(target.version, "receive")
        _log_swap(target, route, now_s() - began_s, built_s, ahead, start)

    async def _fail_on_restore(self, before: LogState | None) -> None:
        """A restore may drop the version that is being built, whose pieces then never come."""
        watcher = self._watcher
        await watcher.changes.until(
            lambda: before and watcher.state and watcher.state.epoch != before.epoch
        )
        raise Unavailable("the log has been restored")

    async def _choose_target(self, state: LogState, awaited: LogState | None) -> Entry:
        """When deltas queue for the link, the next is committed before this one's manifest arrives.
        A worker that moved on to it would leave a version that it has received unserved."""
        assert state.head is not None
        if (earlier := self._due_before(state)) and not await self._has_arrived(state.head):
            return earlier
        if (
            awaited
            and awaited.head
            and awaited.epoch == state.epoch
            and awaited.version > self._buffers.version
            and not self._swarm.is_within_reach(state.head.attempt)
        ):
            return awaited.head
        return state.head

    def _due_before(self, state: LogState) -> Entry | None:
        """The next version, if it could be served, and would be late if it waited for the dense
        deltas after it. A swap may cost a drain, so this is only while the link has a queue."""
        if not self._buffers.manifest or now_s() - self._swarm.stalls.late_at_s > _QUEUE_LASTS_S:
            return None
        for earlier in self._watcher.recent_states.values():
            is_next = earlier.epoch == state.epoch and earlier.version > self._buffers.version
            if is_next and earlier.head and state.head:
                later_bytes = state.head.total_bytes - earlier.head.total_bytes
                is_dense = later_bytes > _DENSE_SHARE * self._buffers.size_bytes
                is_fresh = state.version - earlier.version <= MAX_BEHIND
                return earlier.head if is_dense and is_fresh else None
        return None

    async def _until_earlier_is_due(self, state: LogState) -> None:
        """Whether the link has a queue may show only once this worker has waited for the head."""
        assert state.head is not None
        await self._swarm.changes.until(lambda: self._due_before(state))
        if await self._has_arrived(state.head):
            await asyncio.Event().wait()

    async def _has_arrived(self, entry: Entry) -> bool:
        if not self._swarm.is_within_reach(entry.attempt):
            return False
        pieces = Step(await named_manifest(self._swarm, entry)).pieces()
        return all(map(self._swarm.is_within_reach, pieces))

    async def _build_the_rest(self, standby: Buffer, route: Route, target: Manifest) -> None:
        spans = [span for span in target.spans if not standby.has(target, span)]
        build = partial(self._build, standby, route, target)
        await map_bounded(spans, build, width=min(len(spans), _WIDTH))

    async def _save_mark(self) -> None:
        """No promise rests on a worker's disk, so one that hangs counts as one that has failed."""
        saving = self._saves.start(None, self._high_water.save)
        await asyncio.wait([saving], timeout=_SAVE_S)
        if not saving.done():
            logger.warning("swapping without saving the log's state: the disk does not answer")

    async def _verify(self, standby: Buffer, route: Route, target: Manifest) -> float:
        """Returns when a pass began that only read, and found all of the buffer to be the target.
        `named_manifest` has matched the target's hashes with the log's."""
        for _ in range(_MOST_PASSES):
            began_s = now_s()
            if not (wrong := await self._find_wrong_chunks(standby, target)):
                return began_s
            logger.warning(
                "%d chunks changed in memory before the swap: building them again",
                len(wrong),
                extra={"version": target.version},
            )
            metrics.BAD_CHUNKS.labels("build").inc(len(wrong))
            for index in wrong:
                standby.holds[index] = None
            await self._build_the_rest(standby, route, target)
        raise Corrupt(f"version {target.version} keeps changing in memory: check this host's RAM")

    async def _find_wrong_chunks(self, standby: Buffer, target: Manifest) -> list[int]:
        wrong: list[int] = []

        async def check(run: range) -> None:
            views = map(standby.view, standby.chunks(run))
            hashes = await in_thread(self._pool, hash_chunks, views)
            wrong.extend(i for i, it in zip(run, hashes, strict=True) if it != target.chunk_hash(i))

        runs = plan_delta_pieces(target.layout)  # A span is too little work to wake a thread for.
        await map_bounded(runs, check, width=min(len(runs), _THREADS))
        return wrong

    async def _pre_apply_the_rest(self, route: Route, standby: Buffer) -> None:
        """One delta is taken piece by piece, as its pending version was. By spans, few pieces would
        be on their way at once."""
        active, base = self._buffers.active, self._buffers.manifest
        if not (active and base and route.origin is base and len(route.steps) == 1):
            return
        [step] = route.steps
        if step.manifest.layout != base.layout:
            return

        async def take(chunks: range) -> None:
            if not any(buffer.has(step.manifest, chunks) for buffer in (standby, active)):
                slices = await fetch_slices(self._swarm, step, step.pieces_of(chunks.start))
                await self._pre_apply_piece(slices, active, standby)

        await map_bounded(dict.fromkeys(step.piece_chunks.values()), take, width=_WIDTH)

    async def _build(self, standby: Buffer, route: Route, target: Manifest, span: range) -> None:
        async with standby.writing(span) as held:
            slots = list(map(partial(self._slot, standby), standby.chunks(span), held))
            repaired = await self._rebuilder.fill(route, target, slots)
            standby.note_hashes(span, list(map(target.chunk_hash, span)))
        if repaired:
            metrics.BAD_CHUNKS.labels("build").inc(len(repaired))
        # Their base may have rotted, and rollouts are reading it.
        if repaired and (active := self._buffers.active):
            await self.scrubber.check(active, (slot.chunk.key for slot in repaired))

    async def _choose_route(
        self, state: LogState, held: Manifest | None, target: Manifest
    ) -> Route:
        start = choose_keyframe(state, held.entry if held else None) or held
        assert start is not None
        try:
            return await find_route(self._swarm, start, target)
        except WrongBase:  # A restore may go on from a version other than the one held here.
            return await find_route(self._swarm, newest_keyframe(state, target.version), target)

    def _slot(self, standby: Buffer, chunk: Chunk, held_hash: bytes | None) -> Slot:
        slot = Slot(chunk, standby.view(chunk))
        if self._buffers.active:
            slot.held |= self._buffers.active.held(chunk.key)
        if held_hash is not None:
            slot.held[held_hash] = slot.out
        return slot


def _log_swap(
    target: Manifest,
    route: Route,
    took_s: float,
    built_s: float,
    spans_ahead: int,
    start: str | None,
) -> None:
    way = f"{start} and a chain" if start else "a chain" if route.origin else "a keyframe and chain"
    is_routine = route.origin and not start and len(route.steps) == 1
    (logger.debug if is_routine else logger.info)(
        "serving version %d, by %s of %d, after %.2f s (%d of %d spans were built ahead), "
        "%.3f s after its last piece",
        target.version,
        way,
        len(route.steps),
        took_s,
        spans_ahead,
        len(target.spans),
        built_s,
        extra={"version": target.version},
    )
