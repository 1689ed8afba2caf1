"""When a worker turns to its relays, because its peers can't or won't supply it.

A relay can't serve all of its workers, so it helps only those that say so. Each report has its own
cause, and `relay/seeder.py` answers them.

- A stall: nothing of a series has come for `stall_s`.
- An urgent stall: nobody announces an item, and waiting would make the worker refuse rollouts.
- Lateness: a delta keeps coming, but too slowly for the 30 s.
- Dripping: a keyframe keeps coming, but the worker is idle most of the time.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Collection, Iterable
from itertools import chain

from msgspec.structs import replace

from weightrelay.codec.piece import (
    Attempt,
    Item,
    Piece,
)
from weightrelay.net.hedging import Sources
from weightrelay.protocol.announcements import (
    Series,
    Stalled,
    Waiting,
    bitmap_of,
    locate,
    pack,
    positions,
)
from weightrelay.protocol.catchup import Step, choose_keyframe
from weightrelay.protocol.detour import Detour, Way
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.lateness import Lateness
from weightrelay.protocol.log import Keyframe
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import PEER, State
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.weights.layout import Layout
from weightrelay.weights.parts import Part, select
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.peers import Peers
from weightrelay.worker.swarm.pending import PendingVersions


class Stalls:
    def __init__(
        self,
        *,
        relays: Sources,
        watcher: HeadWatcher,
        buffers: Buffers,
        scheduler: Scheduler,
        fetcher: Fetcher[Piece | Manifest],
        peers: Peers,
        pending: PendingVersions,
        manifest_of: Callable[[Attempt], Manifest | None],
        part: Part,
    ) -> None:
        """`manifest_of` gives only one that is at hand."""
        self._relays, self._watcher, self._buffers = relays, watcher, buffers
        self._scheduler, self._fetcher, self._peers = scheduler, fetcher, peers
        self._pending, self._manifest_of, self._part = pending, manifest_of, part
        self._hurried = Recent[tuple[Series, bool], Stalled](16)  # what has been reported as urgent
        self._waited_s: dict[Series, float] = {}  # for what no peer has announced
        self.late_at_s = -math.inf  # when it last said that it had waited long
        self._was_receiving = deque[bool](maxlen=5)  # at each of the last few seconds
        self._lateness = Lateness()
        self._rest_of: Series | None = None
        self.detour = Detour()
        # The runs of chunks that a bootstrap has yet to get and that no peer offers, in its order.
        self.upcoming: Callable[[Layout], Iterable[range]] = lambda _: ()
        self._ahead: tuple[Series, int] | None = None  # the arguments of `ask_ahead`
        self._asked_ahead = 0

    def swapped(self) -> None:
        self._ahead = None
        self.detour.swapped()

    def ask_ahead(self, keyframe: Series, ahead_bytes: int) -> None:
        """A relay has no room for this keyframe, and fetches only the pieces that it is asked for.
        It says so while this worker waits, so what has been asked for may have been lost."""
        self._ahead, self._asked_ahead = (keyframe, ahead_bytes), 0
        self.ask_further_ahead()

    def ask_further_ahead(self) -> None:
        if not self._ahead:
            return
        series, room_bytes = self._ahead
        needed = self._fetcher.awaited_of().get(series, 0)
        if manifest := self._manifest_of(series.attempt):
            step = Step(manifest, series.compacted)
            for chunks in self.upcoming(manifest.layout):
                if (room_bytes := room_bytes - manifest.layout.span_bytes(chunks)) < 0:
                    break
                needed |= bitmap_of([*chain(*step.runs_of(chunks))])
        if needed := needed & ~self._asked_ahead & ~self._scheduler.available(series):
            self._asked_ahead |= needed
            self._tell_relays(Stalled(series, pack(needed), is_ahead=True))

    def ask_relays_for(self, keyframe: Keyframe) -> None:
        """As a second source, beside peers that are too slow."""
        series, first_piece = Series(keyframe.entry.attempt, keyframe.compacted), pack(1 << 1)
        stalled = Stalled(series, first_piece, is_bootstrapping=True, only_if_held=True)
        self._peers.report_stall(stalled)

    def ask_at_once(self, step: Step, indexes: Collection[int]) -> None:
        """For what a checkpoint lacks, if no peer is serving. Of a keyframe, these pieces are to
        cross the link first, and no others are to cross for this worker."""
        series, needed = Series(step.manifest.attempt, step.compacted), bitmap_of(indexes)
        if self._is_keyframe(series):
            self._rest_of = series
        if needed & ~self._scheduler.available(series) and not self._has_fresh_peer():
            self.report(series, needed)

    def report_if_urgent(self, item: Item) -> None:
        """Reports a stall at once for an item that is out of reach, if waiting for one would make
        this worker refuse rollouts.

        That is for items that may not spread by themselves. A compacted keyframe has no seeds, and
        the seeds of a version that was never announced as pending may be too busy to fetch it.
        A worker that is too far behind to serve has nothing to lose, and so waits like any other.
        One that has just restarted on its old buffers could be serving in far less than a stall.
        """
        has_relay = any(map(self._fetcher.connection_to, self._relays.addresses))
        if self.detour.way is Way.SNAPSHOTS or not has_relay:
            return
        (series, position), version = locate(item), self._buffers.version
        if self._ahead and self._ahead[0] == series and not self._asked_ahead >> position & 1:
            self.ask_further_ahead()
        is_urgent = series.compacted or 1 < self._watcher.version - version <= MAX_BEHIND
        if not version:
            is_urgent = self._buffers.is_resuming and not series.compacted
        occasion = series, isinstance(item, Attempt)  # once for its manifest, once for its pieces
        if is_urgent and not self._pending.has(series) and occasion not in self._hurried:
            self._hurried[occasion] = Stalled(series, pack(1 << position), only_if_held=not version)
            self._peers.report_stall(self._hurried[occasion])

    def _repeat_urgent_reports(self) -> None:
        """Until a stall is due. Workers that report together may get only each other for peers."""
        awaited = self._fetcher.awaited_of()
        for series, stalled in {it.series: it for it in self._hurried.values()}.items():
            is_due = TIMING.deadline_s < self._waited_s.get(series, 0) < TIMING.stall_s
            if is_due and not self._is_keyframe(series):
                needed = pack(awaited[series] & ~self._scheduler.available(series))
                if needed:
                    self._peers.forget_deliveries()
                    self._peers.report_stall(replace(stalled, needed=needed, is_repeated=True))

    def report(self, series: Series, needed: int) -> None:
        """If a peer is serving, the region may hold the later versions. And a whole chain on the
        link would hold up that peer's next version."""
        needs_later = not (series.compacted or self._has_fresh_peer())
        is_bootstrapping = not self._buffers.version
        only_if_held = self.detour.stalled(series, has_snapshots=self._can_skip(series))
        stalled = Stalled(series, pack(needed), needs_later, is_bootstrapping, only_if_held)
        self._peers.report_stall(replace(stalled, is_the_rest=series == self._rest_of))

    def _can_skip(self, series: Series) -> bool:
        """Whether this worker is too far behind to serve, and is on its way by deltas, though a
        snapshot that it could start from would take it past this one."""
        state, held = self._watcher.state, self._buffers.manifest
        if held:
            own, takes_deltas = held.version, state and not choose_keyframe(state, held.entry)
        else:
            own, takes_deltas = (
                series.version - 1,
                self._buffers.is_resuming and not self._is_keyframe(series),
            )
        if not (state and takes_deltas):
            return False
        oldest = max(series.version, state.version - 1)
        return state.version - own > MAX_BEHIND and any(
            self._scheduler.available(offered)
            for offered in self._scheduler.announced_series()
            if offered.compacted and oldest <= offered.version <= state.version
        )

    def _has_fresh_peer(self) -> bool:
        peers = [source for source in self._fetcher.sources if source not in self._relays.addresses]
        return any(
            self._scheduler.announced_by(peer, series)
            for series in self._scheduler.announced_series()
            if series.compacted and series.version >= self._watcher.version - MAX_BEHIND
            for peer in peers
        )

    async def say_what_it_waits_for(self) -> None:
        """Only for this does a relay bring over the link what another says that it has."""
        await asyncio.sleep(TIMING.deadline_s)
        self._waited_s = {
            series: self._waited_s.get(series, 0) + TIMING.deadline_s
            for series, bits in self._fetcher.awaited_of().items()
            if bits & ~self._scheduler.available_from(series, [PEER])
        }
        for series, waited_s in self._waited_s.items():
            if is_late := waited_s > TIMING.stall_s:
                self.late_at_s = now_s()
                self._fetcher.changes.announce()
            self._tell_relays(Waiting(series, is_late, self._needs_all_of(series)))
        self._repeat_urgent_reports()
        states = map(self._scheduler.state_of, self._fetcher.sources)
        self._was_receiving.append(State.SENDING in states)
        if any(map(self._is_keyframe, self._fetcher.awaited_of())):
            self._lateness.start_again()  # `Bootstrap` watches its own pace.
            self._report_dripping()
        else:
            self._report_late_deltas()

    def _needs_all_of(self, series: Series) -> bool:
        has_some = self._buffers.version or self._buffers.is_resuming or series == self._rest_of
        if has_some or not self._is_keyframe(series):
            return False
        return not (self._scheduler.available(series) > 1 or self._has_fresh_peer())

    def _is_keyframe(self, series: Series) -> bool:
        keyframes = self._watcher.state.kept_keyframes if self._watcher.state else ()
        whole = (keyframe.entry.attempt for keyframe in keyframes if not keyframe.compacted)
        return series.compacted or series.attempt in whole

    def _report_late_deltas(self) -> None:
        """On the fetcher's clock, since no relay can help a worker that is short of CPU."""
        own, head = self._buffers.version, self._watcher.version
        allowed = self._lateness.allowed_share(own, head, self._fetcher.clock_s())
        for series, bits in self._scheduler.wanted().items():
            if allowed < 1 and series.version <= head and not series.compacted:
                needed, share = self._lacking(series, bits)
                if needed and share > allowed:
                    self._scheduler.hurry(series)
                    self._tell_relays(Stalled(series, pack(needed), is_dripping=True, is_late=True))

    def _lacking(self, series: Series, wanted: int) -> tuple[int, float]:
        """Those of the wanted items that exist, and their share of the part's bytes."""
        if (manifest := self._manifest_of(series.attempt)) is None:
            return wanted & 1, 1.0
        own = select(self._part, manifest.layout).touching(manifest.piece_chunks)
        sizes_bytes = {index + 1: manifest.pieces[index].size_bytes for index in own}
        needed = wanted & bitmap_of(own)
        needed_bytes = sum(sizes_bytes[position] for position in positions(needed))
        return needed, needed_bytes / max(sum(sizes_bytes.values()), 1)

    def _report_dripping(self) -> None:
        """Any delivery puts off a stall, so a peer could prevent one with a piece now and then.
        In a mesh that is merely slow, a worker is busy receiving most of the time."""
        for series, bits in self._fetcher.awaited_of().items():
            waited_s = self._waited_s.get(series)
            if waited_s and waited_s % TIMING.stall_s == 0 and sum(self._was_receiving) <= 2:
                needed = pack(bits & ~self._scheduler.available(series))
                is_new = not self._buffers.version
                self._tell_relays(
                    Stalled(series, needed, is_bootstrapping=is_new, is_dripping=True)
                )

    def _tell_relays(self, message: Stalled | Waiting) -> None:
        for relay in self._relays.addresses:
            self._fetcher.send(relay, message)
