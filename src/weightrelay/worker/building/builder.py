"""This module builds the head in the standby buffer, and swaps to it.

Most of the work is done before the commit. A pending version's pieces are decoded as they come
(*pre-applied*), and each chunk's hash is recorded. That work is speculative: the swap waits for a
manifest that the log names, and any chunk that doesn't match the manifest is built again. Last of
all every byte is read once more, since memory may have changed after it was hashed. The replica
says which version to build, and when to swap to it.
"""

import asyncio
import contextlib
from functools import partial

import numpy as np

from weightrelay.config import Settings
from weightrelay.errors import Corrupt, Unavailable, WeightRelayError, WrongBase
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.catchup import Route, choose_keyframe, join_spans, newest_keyframe
from weightrelay.protocol.detour import Way
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import SingleFlight, first_of, map_bounded
from weightrelay.runtime.threads import core_count, in_thread
from weightrelay.storage.chain import find_route, named_manifest
from weightrelay.storage.rebuild import Held, Rebuilder
from weightrelay.weights.layout import Column
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.bootstrap import Bootstrap
from weightrelay.worker.building.goal import Goal, has_arrived
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.building.pre_applier import PreApplier
from weightrelay.worker.building.relayout import claim_with_chunks
from weightrelay.worker.building.scrubber import Scrubber
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.replica import Replica
from weightrelay.worker.swarm.supply import Swarm

_SAVE_S = 1.0  # A swap waits at most this long for the disk.
_MOST_PASSES = 3  # After this many failed verifications in a row, the memory is reported as faulty.
# After a long wait for pieces, the link counts as backlogged for this long, which is enough for a
# drain and a build.
_QUEUE_LASTS_S = 15.0
# Deltas of this share of the weights are more than two usual deltas, and take 5 s on the link.
_DENSE_SHARE = 0.04


class Builder:
    def __init__(
        self,
        settings: Settings,
        swarm: Swarm,
        watcher: HeadWatcher,
        high_water: HighWaterMark,
        buffers: Buffers,
        replica: Replica,
    ) -> None:
        self._replica = replica
        self._swarm = swarm
        self._watcher = watcher
        self._high_water = high_water
        self._saves = SingleFlight[None, None]()
        self._buffers = buffers
        self._passes = passes = Passes(settings.threads or core_count())
        self._rebuilder = Rebuilder(swarm, passes.pool, passes.threads)
        self._pre_applier = PreApplier(swarm, buffers, passes)
        self._goal = Goal(swarm, watcher, buffers, replica)
        self._has_arrived = partial(has_arrived, swarm, buffers)
        self._bootstrap = Bootstrap(swarm, self._goal, buffers, self._build, passes)
        self.scrubber = Scrubber(
            buffers,
            settings.scrub_pause_s,
            watcher.changes.announce,
            lambda: self.is_pre_applying or watcher.version > buffers.version,
        )
        buffers.look_for_rot = self._look_for_rot
        self.trouble: str | None = None
        self.swap_pause_s = 0.0
        self._unhashed: Buffer | None = None

    async def take_up_leftovers(self) -> None:
        self._unhashed = await in_thread(None, self._buffers.take_up_leftovers)

    async def work_once(self) -> None:
        await self._hash_leftover()
        self._buffers.unstage()  # The last build was abandoned, or has failed.
        has_checkpoint = self._buffers.checkpoint is not None
        ahead = self._bootstrap.read_ahead if has_checkpoint else self._pre_applier.follow_pending
        awaited = await first_of(ahead(), self._until_buildable())
        was_pinned = bool(self._buffers.standby_pins)
        # Drain before choosing a target, since the head may move on meanwhile.
        await self._pre_applier.foresee_until(self._buffers.drain_standby())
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
        except (WeightRelayError, OSError, MemoryError) as error:
            self.trouble = str(error)
            self._replica.note_failure()
            if isinstance(error, Corrupt):  # A cached piece is signed, but may still be the cause.
                self._swarm.clear_cache()
            raise

    @property
    def is_pre_applying(self) -> bool:
        active = self._buffers.manifest
        is_current = active is not None and active.version >= self._watcher.version
        return bool(active and is_current and self._swarm.pending.has_delta_from(active.attempt))

    def delay(self) -> str | None:
        """Returns why the worker is not yet at the head, or None if it is."""
        if self._watcher.version <= self._buffers.version:
            return None
        trouble = f" ({self.trouble})" if self.trouble else ""
        if waiting := self._replica.delay():
            return waiting
        if pins := self._buffers.standby_pins:
            return f"draining a pin: {len(pins)} still reading version {next(iter(pins)).version}"
        if sources := self._swarm.busy_sources:
            return f"waiting for pieces from {', '.join(sources)}"
        return f"building version {self._watcher.version}{trouble}"

    @property
    def _due_state(self) -> LogState:
        assert self._watcher.state is not None
        return self._swarm.ended_chain.due(self._watcher.state)

    async def _hash_leftover(self) -> None:
        """Hashes the last process's buffer. That needs no manifest, so it overlaps the first read
        of the head."""
        buffer, self._unhashed, began_s = self._unhashed, None, now_s()
        if buffer:
            await self._passes.find_out(buffer, np.arange(buffer.layout.chunk_count))
            logger.info("hashed the buffer that the last worker left, in %.2f s", now_s() - began_s)

    async def _look_for_rot(self, buffer: Buffer, rows: Column | None = None) -> None:
        """Checks these rows, or all, and condemns the buffer if any is corrupt. Once the rows are
        overwritten, nothing could show that an engine had loaded them damaged."""
        rows = np.arange(buffer.layout.chunk_count) if rows is None else rows
        pins_ended = buffer.pins_ended
        await self.scrubber.check(buffer, await self._passes.find_changed(buffer, rows))
        buffer.pins_checked = pins_ended

    # These methods run before the build.

    async def _until_buildable(self) -> LogState | None:
        """Waits until a build is due, and returns the log state whose manifest has arrived, if any.

        The manifest is the last item to be announced, so pre-applying goes on until it arrives.
        """
        await self._watcher.changes.until(self._replica.is_build_due)
        state = self._due_state
        assert state.head
        self._saves.start(None, self._high_water.save)  # Save early, so the swap seldom waits.
        entry = self._replica.choose(state.head)  # The other hosts begin at once.
        if entry is None or self._buffers.standby_pins:  # The pins' time to drain starts now.
            return None
        held = self._buffers.manifest
        if self._due_before(state) or choose_keyframe(state, held.entry if held else None):
            return None
        await first_of(
            self._swarm.manifest(entry.attempt),
            self._until_earlier_is_due(state, entry),
            self._fail_on_restore(state),
        )
        await self._passes.until_none_is_applied()  # A handover in mid-piece would idle threads.
        return state

    # These methods build a committed version.

    async def _activate(self, awaited: LogState | None) -> None:
        began_s, held, gathered = now_s(), self._buffers.manifest, None
        takes_snapshots = self._swarm.detour.way is Way.SNAPSHOTS
        if takes_snapshots or choose_keyframe(self._due_state, held.entry if held else None):
            gathered = await first_of(self._bootstrap.fill(), self._goal.follow_arrivals())
        state = self._goal.state if gathered else self._due_state
        assert state.head is not None
        preferred = state.head if gathered else await self._choose_target(state, awaited)
        if (entry := self._replica.choose(preferred)) is None:
            return  # The first host is lost, or has yet to name a version that will do.
        serving = partial(self._serve, state, entry, held, gathered, began_s)
        if gathered or (entry != state.head and self._replica.is_first):
            await serving()
        else:
            await first_of(serving(), self._until_earlier_is_due(state, entry))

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
        if not (standby := await self._claim(route, target, is_gathered=gathered is not None)):
            return
        lacking = len(standby.contents.unlike(target, standby.contents.all_rows))
        with self._swarm.prefetching(route.steps if len(route.steps) > 1 and not gathered else ()):
            await self._fill(standby, route, target)
        await self._save_mark()
        if not await self._stage_and_agree(standby, route, target):  # The swap follows at once.
            return
        swapped_s, former_version = now_s(), self._buffers.version
        self._buffers.swap()
        self.swap_pause_s = now_s() - swapped_s
        self._watcher.timeline.mark(target.version, "build")
        if not former_version and target.version > 1:  # A new worker counts as connected from here.
            self._watcher.timeline.mark_connected()
        start = ("peers" if self._swarm.used_peers else "a keyframe") if gathered else None
        try:
            await self._finish_writing(standby, target)
        finally:
            self._swarm.on_swap(target, former_version)
            self._bootstrap.forget()
            self._goal.forget()
        built_s = self._watcher.timeline.since_s(target.version, "receive")
        ahead = 1 - lacking / max(1, standby.layout.chunk_count)
        _log_swap(target, route, now_s() - began_s, built_s, ahead, start)

    async def _claim(self, route: Route, target: Manifest, *, is_gathered: bool) -> Buffer | None:
        """Returns the buffer to build in, or None if the replica has given this version up."""
        if is_gathered:
            return await claim_with_chunks(self._buffers, self._passes, target.layout)
        return await self._buffers.claim_standby(target.layout)

    async def _fill(self, standby: Buffer, route: Route, target: Manifest) -> None:
        await self._pre_applier.finish(route, standby)
        await self._build_the_rest(standby, route, target)

    async def _finish_writing(self, buffer: Buffer, target: Manifest) -> None:
        """Does nothing, since a second buffer is written before its swap."""

    async def _fail_on_restore(self, before: LogState | None) -> None:
        """Raises when the log is restored, which may drop the version that is being built."""
        watcher = self._watcher
        await watcher.changes.until(
            lambda: before and watcher.state and watcher.state.epoch != before.epoch
        )
        raise Unavailable("the log has been restored")

    async def _choose_target(self, state: LogState, awaited: LogState | None) -> Entry:
        """Chooses the version to build, which is the head unless the head is far from arriving.

        When deltas queue for the link, the next version is committed before this version's manifest
        arrives. A worker that moved on would leave unserved a version that it has received.
        """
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
        """Returns the next version if it should be served now, without waiting for the head.

        That is so if it is fresh enough, and the dense or slow deltas after it would make it late.
        A swap may cost a drain, so this happens only while the link is backlogged.
        """
        has_queue = now_s() - self._swarm.stalls.late_at_s <= _QUEUE_LASTS_S
        if not (self._replica.is_first and self._buffers.manifest and has_queue):
            return None
        for earlier in self._watcher.recent_states.values():
            is_next = earlier.epoch == state.epoch and earlier.version > self._buffers.version
            is_next &= not self._replica.was_declined(earlier.version)
            if is_next and earlier.head and state.head:
                later_bytes = state.head.total_bytes - earlier.head.total_bytes
                is_dense = later_bytes > _DENSE_SHARE * self._buffers.manifest.layout.size_bytes
                waited_s = self._watcher.timeline.since_s(earlier.version + 1, "hear")
                is_fresh = 0 < state.version - earlier.version <= MAX_BEHIND
                is_slow = earlier.version >= state.floor and waited_s > TIMING.stall_s
                return earlier.head if (is_dense or is_slow) and is_fresh else None
        return None

    async def _until_earlier_is_due(self, state: LogState, entry: Entry) -> None:
        """Returns when the build should switch to an earlier version.

        A backlog on the link may show only after this worker has begun to wait for the head.
        """
        assert state.head is not None
        if not self._replica.is_first:
            await self._replica.until_recalled(entry)
            return
        await self._swarm.changes.until(lambda: self._due_before(state))
        if await self._has_arrived(state.head):
            await asyncio.Event().wait()

    async def _build_the_rest(self, standby: Buffer, route: Route, target: Manifest) -> None:
        spans = join_spans(route, target, standby.contents.lacking(target, target.spans))
        await self._build_spans(standby, route, target, spans)

    async def _build_spans(
        self, standby: Buffer, route: Route, target: Manifest, spans: list[range]
    ) -> None:
        build = partial(self._build, standby, route, target)
        await map_bounded(spans, build, width=min(len(spans), self._passes.width))

    async def _save_mark(self) -> None:
        """Saves the log's high-water mark, but doesn't wait long for a hung disk. No guarantee
        depends on a worker's disk."""
        saving = self._saves.start(None, self._high_water.save)
        await asyncio.wait([saving], timeout=_SAVE_S)
        if not saving.done():
            logger.warning("swapping without saving the log's state: the disk does not answer")

    async def _stage_and_agree(self, standby: Buffer, route: Route, target: Manifest) -> bool:
        """Verifies and stages the version, and returns whether the replica agrees to swap now.

        False means that the replica has abandoned this version for another. After any wait for the
        other hosts, every byte is read again.
        """
        buffers, replica = self._buffers, self._replica
        while True:
            buffers.stage(target, await self._verify(standby, route, target))
            self.trouble = None
            if replica.may_swap():
                return True
            await self._watcher.changes.until(
                lambda: not buffers.staged or replica.may_swap() or replica.is_build_due()
            )
            if not replica.may_swap():
                return False

    async def _verify(self, standby: Buffer, route: Route, target: Manifest) -> float:
        """Reads every byte and rebuilds wrong chunks, until one pass finds nothing wrong.

        Returns when that pass began. `named_manifest` has matched the target's hashes with the
        log's.
        """
        for _ in range(_MOST_PASSES):
            began_s = now_s()
            if not len(wrong := await self._find_wrong(standby, target)):
                return began_s
            logger.warning(
                "%d chunks changed in memory before the swap: building them again",
                len(wrong),
                extra={"version": target.version},
            )
            metrics.BAD_CHUNKS.labels("build").inc(len(wrong))
            self._buffers.unseal_standby()
            standby.contents.forget(wrong)
            await self._build_the_rest(standby, route, target)
        raise Corrupt(f"version {target.version} keeps changing in memory: check this host's RAM")

    async def _find_wrong(self, standby: Buffer, target: Manifest) -> Column:
        return await self._passes.find_wrong(standby, target)

    async def _build(self, standby: Buffer, route: Route, target: Manifest, span: range) -> None:
        contents, active = standby.contents, self._buffers.active
        chunks = contents.chunks[rows := contents.rows(span)]
        async with standby.writing(rows) as hashes:
            held = [Held(out := contents.places(rows), hashes)]
            if active and active.manifest:
                held.append(active.contents.held_for(contents, rows))
            made = await self._rebuilder.make(route, target, chunks, out, held)
            contents.note(rows, target.hashes[chunks], made.checks)
        if len(made.repaired):
            self._note_repairs(len(made.repaired))
        # The repaired chunks' bases may be corrupt, and rollouts are reading those.
        if len(made.repaired) and active:
            bases = active.contents.rows_for(contents)[rows]
            await self.scrubber.check(active, bases[bases >= 0])

    def _note_repairs(self, count: int) -> None:
        metrics.BAD_CHUNKS.labels("build").inc(count)

    async def _choose_route(
        self, state: LogState, held: Manifest | None, target: Manifest
    ) -> Route:
        start = choose_keyframe(state, held.entry if held else None) or held
        assert start is not None
        selection = self._buffers.selection
        # When layers are added or removed, other layers move between parts. No delta can supply
        # those.
        if not (held and selection(target).takes_over_from_others(selection(held))):
            # A restore may go on from a version other than the one held here.
            with contextlib.suppress(WrongBase):
                return await find_route(self._swarm, start, target)
        return await find_route(self._swarm, newest_keyframe(state, target.version), target)


def _log_swap(
    target: Manifest,
    route: Route,
    took_s: float,
    built_s: float,
    share_ahead: float,
    start: str | None,
) -> None:
    way = f"{start} and a chain" if start else "a chain" if route.origin else "a keyframe and chain"
    is_routine = route.origin and not start and len(route.steps) == 1
    (logger.debug if is_routine else logger.info)(
        "serving version %d, by %s of %d, after %.2f s (%.0f%% was built ahead), "
        "%.3f s after its last piece",
        target.version,
        way,
        len(route.steps),
        took_s,
        100 * share_ahead,
        built_s,
        extra={"version": target.version},
    )
