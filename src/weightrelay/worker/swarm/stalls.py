"""This module asks the relays for help when a worker's peers can't or won't supply it.

A relay can't serve all of its workers, so it helps only those that report a problem.
`relay/seeder.py` answers the reports, of which there are four kinds:

- A stall: nothing of a series has come for `stall_s`.
- An urgent stall: nobody announces an item, and waiting would make the worker refuse rollouts.
- Lateness: a delta keeps coming, but too slowly for the 30 s deadline.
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
        """Makes the reporter. `manifest_of` returns only a manifest that is in memory."""
        self._relays, self._watcher, self._buffers = relays, watcher, buffers
        self._scheduler, self._fetcher, self._peers = scheduler, fetcher, peers
        self._pending, self._manifest_of, self._part = pending, manifest_of, part
        # These urgent stalls have been reported.
        self._hurried = Recent[tuple[Series, bool], Stalled](16)
        # This is the wait for items that no peer has announced.
        self._waited_s: dict[Series, float] = {}
        self.late_at_s = -math.inf  # This is when the worker last reported a long wait.
        self._was_receiving = deque[bool](maxlen=5)  # This has a sample for each recent second.
        self._lateness = Lateness()
        self._rest_of: Series | None = None
        self.detour = Detour()
        # This yields, in a bootstrap's order, the runs of chunks that it lacks and no peer offers.
        self.upcoming: Callable[[Layout], Iterable[range]] = lambda _: ()
        # These are the last arguments of `ask_ahead`.
        self._ahead: tuple[Series, int] | None = None
        self._asked_ahead = 0

    def swapped(self) -> None:
        self._ahead = None
        self.detour.swapped()

    def ask_ahead(self, keyframe: Series, ahead_bytes: int) -> None:
        """Requests a keyframe's next pieces from a relay that has no room to keep the keyframe.

        Such a relay fetches only the pieces that it is asked for. It repeats that while this worker
        waits, so the earlier requests may have been lost, and are made again.
        """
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
        """Asks the relays to offer a keyframe, as a second source beside peers that are slow."""
        series, first_piece = Series(keyframe.entry.attempt, keyframe.compacted), pack(1 << 1)
        stalled = Stalled(series, first_piece, is_bootstrapping=True, only_if_held=True)
        self._peers.report_stall(stalled)

    def ask_at_once(self, step: Step, indexes: Collection[int]) -> None:
        """Reports the pieces that a checkpoint lacks without waiting for a stall, if no peer is
        serving. A keyframe's pieces then cross the link first, and no others cross for this
        worker."""
        series, needed = Series(step.manifest.attempt, step.compacted), bitmap_of(indexes)
        if self._is_keyframe(series):
            self._rest_of = series
        if needed & ~self._scheduler.available(series) and not self._has_fresh_peer():
            self.report(series, needed)

    def report_if_urgent(self, item: Item) -> None:
        """Reports a stall at once for an item that is out of reach, if waiting for the timeout
        would make this worker refuse rollouts.

        This is for items that may not spread by themselves. A compacted keyframe has no seeds, and
        the seeds of a version that was never announced as pending may be too busy to fetch it.

        A worker that is too far behind to serve has nothing to lose, and so waits as usual. A
        worker that has just restarted on its old buffers reports at once, since it could be serving
        long before the timeout.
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
        # Report once for the manifest, and once for the pieces.
        occasion = series, isinstance(item, Attempt)
        if is_urgent and not self._pending.has(series) and occasion not in self._hurried:
            self._hurried[occasion] = Stalled(series, pack(1 << position), only_if_held=not version)
            self._peers.report_stall(self._hurried[occasion])

    def _repeat_urgent_reports(self) -> None:
        """Repeats urgent reports until an ordinary stall is due. Workers that report together may
        otherwise get only each other for peers."""
        awaited = self._fetcher.awaited_of()
        for series, stalled in {it.series: it for it in self._hurried.values()}.items():
            is_due = TIMING.deadline_s < self._waited_s.get(series, 0) < TIMING.stall_s
            if is_due and not self._is_keyframe(series):
                needed = pack(awaited[series] & ~self._scheduler.available(series))
                if needed:
                    self._peers.forget_deliveries()
                    self._peers.report_stall(replace(stalled, needed=needed, is_repeated=True))

    def report(self, series: Series, needed: int) -> None:
        """Reports a stall.

        The later versions are not requested if a peer is serving, since the region may hold them,
        and a whole chain on the link would delay that peer's next version.
        """
        needs_later = not (series.compacted or self._has_fresh_peer())
        is_bootstrapping = not self._buffers.version
        only_if_held = self.detour.stalled(series, has_snapshots=self._can_skip(series))
        stalled = Stalled(series, pack(needed), needs_later, is_bootstrapping, only_if_held)
        self._peers.report_stall(replace(stalled, is_the_rest=series == self._rest_of))

    def _can_skip(self, series: Series) -> bool:
        """Returns whether a snapshot on offer would take this worker past `series`, while the
        worker is too far behind to serve and is catching up by deltas."""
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
        """Tells the relays, once a second, which series this worker awaits and no peer offers.

        Only such a report makes a relay download what its sibling claims to have.
        """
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
            self._lateness.start_again()  # `Bootstrap` watches its own rate.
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
        """Reports the deltas that are arriving too slowly. The fetcher's clock is used, since no
        relay can help a worker that is starved of CPU."""
        own, head = self._buffers.version, self._watcher.version
        allowed = self._lateness.allowed_share(own, head, self._fetcher.clock_s())
        for series, bits in self._scheduler.wanted().items():
            if allowed < 1 and series.version <= head and not series.compacted:
                needed, share = self._lacking(series, bits)
                if needed and share > allowed:
                    self._scheduler.hurry(series)
                    self._tell_relays(Stalled(series, pack(needed), is_dripping=True, is_late=True))

    def _lacking(self, series: Series, wanted: int) -> tuple[int, float]:
        """Returns those of the wanted items that exist, and their share of the part's bytes."""
        if (manifest := self._manifest_of(series.attempt)) is None:
            return wanted & 1, 1.0
        own = select(self._part, manifest.layout).touching(manifest.piece_chunks)
        sizes_bytes = {index + 1: manifest.pieces[index].size_bytes for index in own}
        needed = wanted & bitmap_of(own)
        needed_bytes = sum(sizes_bytes[position] for position in positions(needed))
        return needed, needed_bytes / max(sum(sizes_bytes.values()), 1)

    def _report_dripping(self) -> None:
        """Reports a keyframe for which the worker has waited long while mostly idle.

        Any delivery postpones a stall, so a peer could prevent stalls with an occasional piece. In
        a mesh that is merely slow, a worker is busy receiving most of the time.
        """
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
