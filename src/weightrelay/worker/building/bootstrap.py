"""Fills the standby buffer of a worker that has nothing, or is too far behind for deltas.

Each span is taken from a peer's snapshot of the head at that moment, so nothing comes twice however
many versions the whole takes, and neither the relay nor the link is involved. A span that no peer
announces is built from the newest keyframe and its chain instead. Finished spans are announced at
once, and each bootstrapping worker takes them in an order of its own, so workers that start
together feed each other. They follow the head by deltas.

Peers may also send just enough that nothing stalls. So a worker that would be late at its present
pace asks its relays for help, and tries a span of the keyframe. If that is quick it prefers the
keyframe. If not, its own NIC may be what is slow, and a keyframe and chain would cost that more.

Versions cross the link in order, so a keyframe from the trainer holds up all that come after it.
Until the head is within reach, spans are built at that keyframe's version as its pieces arrive.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from functools import partial, reduce
from operator import or_

from weightrelay.codec.piece import PieceName
from weightrelay.errors import Unavailable, WrongBase
from weightrelay.protocol.catchup import Route, Step, Unclaimed, newest_keyframe
from weightrelay.protocol.detour import Way
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.scheduler import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import first_of, gather_or_cancel, map_bounded
from weightrelay.storage.chain import find_route, named_manifest
from weightrelay.storage.compaction import pieces_under
from weightrelay.worker.buffers import Buffer, Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.swarm import Swarm

Build = Callable[[Buffer, Route, Manifest, range], Awaitable[None]]

_FILL_S = 65.0  # of the 90 in which a new worker is due
_MOST_TRIALS = 2
# The pace is taken over this long: just short enough for a relay to count one wait from the first.
_PACE_S = 3 * TIMING.stall_s - 1


class Bootstrap:
    def __init__(
        self, swarm: Swarm, watcher: HeadWatcher, buffers: Buffers, build: Build, width: int
    ) -> None:
        self._swarm = swarm
        self._watcher = watcher
        self._buffers = buffers
        self._build = build
        self._width = width
        self._spans: list[range] = []  # of the layout that is being filled
        self._built: dict[int, Manifest] = {}  # the version that each span holds, by its number
        # A version whose base numbers its spans otherwise, so that its snapshot is no sure start.
        self._has_new_layout: Entry | None = None
        self._target: Manifest | None = None  # that spans were last taken at
        self._trials = 0  # of the keyframe, while peers were slow
        self._is_trial_due = self._prefers_keyframe = False

    async def fill(self) -> Manifest:
        """Returns the oldest version that a span still holds. After a failure it carries on."""
        target = self._target = await first_of(self._head(), self._keyframe_before_head())
        standby = await self._buffers.claim_standby(target.layout)
        self._keep_usable_spans(standby, target)
        lacking = [number for number in range(len(target.spans)) if number not in self._built]
        unclaimed = Unclaimed(lacking, start=secrets.randbits(32) % max(len(target.spans), 1))
        is_full = False

        async def take_all() -> None:
            nonlocal is_full
            await map_bounded(
                lacking, lambda _: self._take_one(standby, unclaimed), width=self._width
            )
            is_full = True
            self._watcher.changes.announce()

        async def follow() -> None:
            while (
                await self._watcher.changes.until(lambda: is_full or self._behind()) and not is_full
            ):
                await self._advance(standby)

        await first_of(gather_or_cancel(take_all(), follow()), self._watch_pace())
        return min(self._built.values(), key=lambda manifest: manifest.version, default=target)

    def forget(self) -> None:
        self._built, self._target, self._trials = {}, None, 0
        self._is_trial_due = self._prefers_keyframe = False

    async def _watch_pace(self) -> None:
        detour = self._swarm.detour
        left_s = detour.fill_s
        while True:
            before = len(self._built)
            await asyncio.sleep(_PACE_S)
            built, lacking = len(self._built) - before, len(self._spans) - len(self._built)
            left_s -= _PACE_S
            if detour.way is Way.SNAPSHOTS:
                if lacking * _PACE_S > built * max(left_s, _PACE_S):
                    detour.snapshots_are_slow()
            elif not lacking or built * _FILL_S >= _PACE_S * len(self._spans):
                continue
            elif self._prefers_keyframe or self._trials < _MOST_TRIALS:
                self._is_trial_due = not self._prefers_keyframe
                self._swarm.ask_relays_for(self._state.keyframes[-1])

    @property
    def _state(self) -> LogState:
        assert self._watcher.state is not None
        return self._watcher.state

    async def _head(self, standby: Buffer | None = None) -> Manifest:
        assert self._state.head is not None
        head = await named_manifest(self._swarm, self._state.head)
        if standby and head.layout != standby.layout:
            raise Unavailable("the layout has changed, so the filling goes on in a new buffer")
        return head

    async def _keyframe_before_head(self) -> Manifest:
        await asyncio.sleep(TIMING.stall_s)
        await self._watcher.changes.until(self._lacks_trainers_keyframe)
        return await named_manifest(self._swarm, self._state.keyframes[-1].entry)

    def _lacks_trainers_keyframe(self) -> bool:
        keyframe = self._state.keyframes[-1]
        return not keyframe.compacted and self._buffers.version < keyframe.version

    async def _next_target(self, standby: Buffer) -> Manifest:
        head, keyframe, target = self._state.head, self._state.keyframes[-1], self._target
        assert head and target
        is_keyframe = target.entry == keyframe.entry and self._lacks_trainers_keyframe()
        if not is_keyframe or self._swarm.is_within_reach(head.attempt):
            target = self._target = await self._head(standby)
        return target

    def _keep_usable_spans(self, standby: Buffer, target: Manifest) -> None:
        """A small file of another size makes a new layout, whose spans may be cut elsewhere. Its
        buffer still has the weights, and losing them at each step would keep the worker out."""
        held = {
            index: manifest
            for number, manifest in self._built.items()
            if manifest.version >= self._state.floor
            and manifest.layout.weights == target.layout.weights
            for index in self._spans[number]
            if index < len(standby.holds) and standby.holds[index] == manifest.chunk_hash(index)
        }
        self._spans = target.spans
        self._built = {
            number: min((held[index] for index in span), key=lambda manifest: manifest.version)
            for number, span in enumerate(target.spans)
            if all(index in held for index in span)
        }

    # Taking a span.

    async def _take_one(self, standby: Buffer, unclaimed: Unclaimed) -> None:
        while not await self._try_to_take(standby, await self._next_target(standby), unclaimed):
            pass

    async def _try_to_take(self, standby: Buffer, target: Manifest, unclaimed: Unclaimed) -> bool:
        """It gives up if its pieces are out of reach while there is another place to start from,
        or another span to go on with."""
        recent = [target.entry]
        if target.base and target.entry != self._has_new_layout:
            recent.append(target.base)
        number = unclaimed.claim(*self._offered(target, recent))
        is_trial = self._is_trial_due and self._is_keyframe_offered(target, number)
        if is_trial:
            self._is_trial_due, self._trials = False, self._trials + 1

        def best_start(versions: list[Entry]) -> Keyframe | None:
            if (is_trial or self._prefers_keyframe) and self._is_keyframe_offered(target, number):
                return None
            return self._best_start(versions, number)

        start = best_start(recent)
        start = start or newest_keyframe(self._state, target.version)
        pieces: list[PieceName] = []

        async def build() -> bool:
            route = await find_route(self._swarm, start, target)
            is_snapshot = start not in self._state.keyframes and start.entry in recent[1:]
            if is_snapshot and route.steps[0].manifest.layout != target.layout:
                self._has_new_layout = target.entry
                return False
            pieces.extend(pieces_under(route, Step(target, compacted=True), number))
            began_s = now_s()
            await self._build_span(standby, route, target, number)
            self._prefers_keyframe |= is_trial and now_s() - began_s < _FILL_S / len(target.spans)
            return True

        def has_better_start() -> bool:
            if pieces and all(map(self._swarm.is_within_reach, pieces)):
                return False
            assert self._state.head is not None
            versions = [self._state.head, *recent]
            offered = or_(*self._offered(target, versions))
            if not offered >> number & 1 and unclaimed.has_any(offered):
                return True
            best = best_start(versions)
            return (best or self._state.keyframes[-1]) != start

        async def give_up() -> bool:
            await self._swarm.changes.next()  # So a retry can't spin.
            await self._swarm.changes.until(has_better_start)
            return False

        if not (is_taken := await first_of(build(), give_up())):
            unclaimed.give_back(number)
        return is_taken

    def _offered(self, target: Manifest, versions: list[Entry]) -> tuple[int, int]:
        """The spans that are announced as snapshots of these versions, and those of the keyframe.

        A trainer may have cut its keyframe elsewhere, so that one counts only if it is all there.
        """
        offered, keyframe = self._swarm.offered_pieces, self._state.keyframes[-1]
        kept = (entry.attempt for entry in versions if entry.version >= self._state.floor)
        pieces = offered(keyframe.entry.attempt, compacted=keyframe.compacted)
        counts = keyframe.compacted or pieces.bit_count() >= len(target.spans)
        return reduce(or_, (offered(it, compacted=True) for it in kept), 0), pieces if counts else 0

    def _is_keyframe_offered(self, target: Manifest, number: int) -> bool:
        return bool(self._offered(target, [])[1] >> number & 1)

    def _best_start(self, versions: list[Entry], number: int) -> Keyframe | None:
        """The first of these whose snapshot of the span a peer announces. A snapshot is a keyframe
        that nobody stores."""
        for entry in versions:
            name = PieceName(entry.attempt, number, compacted=True)
            if entry.version >= self._state.floor and self._swarm.is_within_reach(name):
                return Keyframe(entry, 0, compacted=True)
        return None

    # Following the head.

    def _behind(self) -> list[int]:
        head_version = self._watcher.version
        return [number for number, held in self._built.items() if held.version < head_version]

    async def _advance(self, standby: Buffer) -> None:
        """Now, while peers still have these deltas. Later they would have to come from a relay."""
        numbers, target = self._behind(), await self._head(standby)
        oldest = min((self._built[number] for number in numbers), key=lambda held: held.version)
        try:
            route = await find_route(self._swarm, oldest, target)
        except WrongBase:  # A restore has gone on from another version.
            self._built.clear()
            raise
        await map_bounded(
            numbers, partial(self._build_span, standby, route, target), width=self._width
        )

    async def _build_span(
        self, standby: Buffer, route: Route, target: Manifest, number: int
    ) -> None:
        await self._build(standby, route, target, target.spans[number])
        self._built[number] = target
        self._swarm.offer_span(target, number)
