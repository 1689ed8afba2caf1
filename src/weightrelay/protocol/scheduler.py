"""This module decides which item to request from which source, and when to give up on a source.

Workers, relays, stores and the fan-out simulator all run `Scheduler`. It does no I/O and reads no
clock: events and the time go in, and requests come out. journal/mesh.md explains the design. A
source *owes* a reply to each request that is outstanding.

1. A source is asked only for what it has announced, so its silence means failure.
2. The least busy source is asked for the lowest missing item that it has announced.
3. A source that owes replies must keep sending. If it misses its deadline it is *overdue*: other
   sources are asked for what it owes, and it gets no new request until it replies. If it never
   replies, it is disconnected. Bytes may be mere padding, so within the region every request also
   has a hard timeout. If all the region's sources are often silent, their replies are queued at
   this node's NIC, and their deadlines grow.
4. A store across the link is asked only for what `crossing.py` allows, the oldest version first.
   Only a relay has such sources.
5. A series is *awaited* once a node needs it, which is after its commit. The series has *stalled*
   if no item of its version or an earlier version, and no snapshot piece, then arrives for a while.
   A worker then asks its relays for help. A relay downloads the series over the link if a worker is
   waiting for it. If no worker is waiting, the other relays have supplied the workers, and the
   series is *left* to those relays.
"""

import math
from collections import deque
from collections.abc import Callable, Container, Iterable, Sequence
from itertools import starmap
from typing import NamedTuple

from weightrelay.codec.piece import Item, attempt_of, is_compacted
from weightrelay.protocol.announcements import (
    ALL,
    ItemSet,
    Series,
    locate,
    locate_all,
    lowest,
    lowest_bits,
    without,
)
from weightrelay.protocol.crossing import Crossing, Store
from weightrelay.protocol.sources import (
    PEER,
    SERVER,
    TELLING_BYTES,
    Kind,
    Pace,
    Silences,
    Source,
    State,
    Table,
    Want,
    union,
)
from weightrelay.protocol.timing import TIMING, Timing


class TickResult(NamedTuple):
    to_disconnect: list[str]
    stalled: list[Series]
    left: list[Series]


class Scheduler:
    def __init__(
        self,
        owned: Callable[[Series], int] = lambda _: ALL,
        timing: Timing = TIMING,
        *,
        is_needed: Callable[[Series], bool] = lambda _: True,
        rank: Callable[[str], int] = lambda _: 0,
        claimed: ItemSet | None = None,
    ) -> None:
        """Makes a scheduler. Every argument but `timing` is only for a relay.

        `owned` gives the relay's share of a series, and `is_needed` says whether a worker is
        waiting for a series. The store with the lowest `rank` is used first. The scheduler keeps
        `claimed` equal to what the relay has requested over the link.
        """
        self._timing, self._is_needed = timing, is_needed
        self._table = Table()
        self._sources, self._wants = self._table.sources, self._table.wants
        self._region_pace, self._silences = Pace(), Silences()
        self.preferred = ItemSet()  # These items are requested before the others of their series.
        # These are the times and sizes of the deliveries from peers in the last `stall_s`.
        self._from_peers = deque[tuple[float, int]]()
        # This records when each series that was wanted while pending stopped being wanted. If it is
        # wanted again soon, it keeps its priority on the link.
        self._lately_pending: dict[Series, float] = {}
        # A relay sets this callback, and answers from the log.
        self.is_keyframe: Callable[[Series], bool] = lambda _: False
        self.received_bytes = 0
        self.link = Crossing(self._table, timing, owned, rank, claimed or ItemSet())

    # These methods report events to the scheduler.

    def want(self, series: Series, bits: int, now_s: float, *, is_awaited: bool) -> None:
        """Sets the wanted items of a series. Bits derived from ALL match whatever is announced."""
        want = self._wants.setdefault(series, Want())
        if not bits or bits != want.bits:
            self._table.changed()
        want.bits, want.is_awaited = bits, is_awaited
        want.stalled &= bits
        want.was_pending |= want.is_pending or series in self._lately_pending
        if is_awaited and want.stalls_at_s == math.inf:
            want.awaited_since_s, want.stalls_at_s = now_s, now_s + self._timing.stall_s

    def sized(self, series: Series, size_bytes: int) -> None:
        """Records the approximate size of a wanted item of this series."""
        if want := self._wants.get(series):
            want.largest_bytes = max(want.largest_bytes, size_bytes)

    def hurry(self, series: Series) -> None:
        self._wants[series].is_hurried = True

    def connected(self, name: str, kind: Kind) -> None:
        self._sources[name] = (self.link.connected if kind.is_across_link else Source)(name, kind)

    def disconnected(self, name: str, now_s: float) -> ItemSet:
        """Removes a source, and returns what it had announced."""
        source = self._sources.pop(name)
        self._table.changed()
        # Time the unfinished reply too, since the network itself may have become slow.
        if source.owed and source.reply_bytes:
            self._pace_of(source).add(source.reply_bytes, now_s - source.reply_began_s)
        self.link.disconnected(source)
        return source.announced

    def announced(self, name: str, series: Series, held: int, crossing: int = 0) -> None:
        source = self._sources[name]
        if series.compacted:  # A compacted series has no manifest.
            held = without(held, 1)
        source.announced[series], source.crossing[series] = held, crossing
        source.silent_ticks = 0
        self.link.announced(source, series)
        self._table.changed()

    def received(self, name: str, size_bytes: int, now_s: float) -> None:
        """Extends a source's deadline because bytes have arrived, so a large piece can't time out.
        Within the region the extension depends on the size, so that a trickle earns little time."""
        source = self._sources[name]
        source.reply_bytes += size_bytes
        if isinstance(source, Store) and source.tick_bytes:
            source.tick_bytes[-1] += size_bytes
        if size_bytes:
            source.longest_silence_s = max(source.longest_silence_s, now_s - source.heard_at_s)
            source.heard_at_s = now_s
            is_far, deadline_s = source.kind.is_across_link, self._deadline_for(source, now_s)
            earned_s = math.inf if is_far else self._region_pace.allowance_s(size_bytes)
            source.deadline_s = min(deadline_s, source.deadline_s + earned_s)

    def checking(self, name: str, now_s: float) -> None:
        """Restarts a source's deadline while this node is still checking its last reply."""
        source = self._sources[name]
        source.deadline_s, source.heard_at_s = self._deadline_for(source, now_s), now_s

    def delivered(
        self,
        name: str,
        item: Item,
        size_bytes: int,
        now_s: float,
        since_s: float = math.inf,
        arrived_s: float = math.inf,
        more: Sequence[Item] = (),
    ) -> None:
        """Records that the source has sent an item, which was not found to be corrupt.

        `since_s` is when the item began to arrive, which under a standing request may be long
        before it became owed. `arrived_s` is when its check began, which may be before the previous
        reply's check ended. `more` lists the other pieces of the item's pack. The whole pack is
        timed as one reply of `size_bytes`.
        """
        source, items = self._sources[name], [item, *more]
        series, bits = locate_all(items)
        took_s = now_s - min(source.reply_began_s, max(since_s, source.replied_at_s), arrived_s)
        if not isinstance(source, Store):
            self._region_pace.add(size_bytes, took_s)
            self._silences.add(source.longest_silence_s)
            self._excuse_those_behind(source.requested_at_s[item], now_s)
            is_telling = size_bytes >= TELLING_BYTES and took_s > self._timing.tick_s
            source.last_bytes_per_s = size_bytes / took_s if is_telling else math.inf
        elif bits > 1:
            self.link.time_reply(source, len(items), size_bytes, took_s)
        earned_until_s = source.deadline_s + self._pace_of(source).allowance_s(size_bytes)
        self._replied(source, items, now_s)
        # A peer earns time only for its bytes, so small replies can't keep renewing its deadline.
        if source.kind is PEER:
            source.deadline_s = min(source.deadline_s, earned_until_s)
            self._from_peers.append((now_s, size_bytes))
        source.refusals = source.silent_ticks = 0
        source.sent.add(size_bytes, now_s, len(items))
        self.link.delivered(series, bits)
        if want := self._wants.get(series):
            want.deliver(bits)
        self._put_off_stalls(item, size_bytes, now_s)

    def refused(self, name: str, item: Item, now_s: float) -> None:
        source = self._sources[name]
        if isinstance(source, Store) and item not in source.announced:
            source.lacking.add(item)
        else:
            source.refusals += 1
            source.announced.discard(item)
            self.link.announced(source, locate(item)[0])
        self._replied(source, [item], now_s)
        self._table.changed()

    def tick(self, now_s: float) -> TickResult:
        self._table.changed()
        self.link.tick(now_s)
        self._age_the_region(now_s)
        return TickResult(self._check_deadlines(now_s), *self._check_stalls(now_s))

    # These methods decide what to request.

    def requests(self, now_s: float) -> list[tuple[str, Item]]:
        """Returns the requests to make now, as pairs of source and item. The caller sends them all.

        Choosing is slow, so each choice asks a fast source for a whole pack.
        """
        missing = {
            it: bits for it, bits in self._table.open.items() if bits or self._is_held_up(it)
        }
        if not missing:
            return []
        may_cross = any(starmap(self.link.may_cross, missing.items()))
        ready = [
            it
            for it in self._sources.values()
            if (may_cross or not it.kind.is_across_link) and it.room
        ]
        requests = []
        while ready:
            source = min(ready, key=self._preference)
            offered = {it: self._may_ask(source, it, bits) for it, bits in missing.items()}
            for series in filter(offered.get, self.preferred.series):
                offered[series] = offered[series] & self.preferred[series] or offered[series]
            if item := self._most_urgent(offered, source.kind):
                series, count = (
                    locate(item)[0],
                    min(source.room, source.sent.count_in(self._timing.pack_s)),
                )
                bits = lowest_bits(offered[series], max(count, 1))
                items = list(series.items(bits)) if count > 1 else [item]
                missing[series] = self._table.open[series] = without(missing[series], bits)
                self._request(source, series, bits, items, now_s)
                requests += [(source.name, it) for it in items]
            if not (item and source.room):
                ready.remove(source)
        return requests

    def fall_due(self, now_s: float) -> list[tuple[str, Series, int]]:
        """Returns the standing items that have just become owed. The caller tells each store."""
        due = []
        for store, series, bits in self.link.due():
            self._request(store, series, bits, series.items(bits), now_s)
            due.append((store.name, series, bits))
        return due

    def is_reply(self, name: str, item: Item, now_s: float, more: Sequence[Item] = ()) -> bool:
        """Says whether the source was asked for this item, and for `more` of the same series. Any
        of them that were in a standing request become owed."""
        source = self._sources[name]
        unowed = [it for it in (item, *more) if it not in source.requested_at_s]
        if unowed:
            series, bits = locate_all(unowed)
            if not (isinstance(source, Store) and source.standing[series] & bits == bits):
                return False
            self._request(source, series, bits, unowed, now_s)
        return True

    # These methods answer questions about the scheduler's state.

    def is_wanted(self, series: Series) -> bool:
        return series in self._wants

    def wanted(self) -> dict[Series, int]:
        return {series: want.bits for series, want in self._wants.items() if want.bits}

    def awaited(self) -> list[Series]:
        return [series for series, want in self._wants.items() if want.bits and want.is_awaited]

    def state_of(self, name: str) -> State:
        return self._sources[name].state if name in self._sources else State.IDLE

    def announced_by(self, name: str, series: Series) -> int:
        return self._sources[name].announced[series] if name in self._sources else 0

    def announced_by_any(self, series: Series) -> int:
        return self._table.announced(series)

    def announced_series(self, *, by_stores: bool = False) -> list[Series]:
        """Returns every announced series. A source that is not a store may invent thousands."""
        sources = self.link.stores if by_stores else self._sources.values()
        return list({series: None for source in sources for series in source.announced.series})

    def available(self, series: Series) -> int:
        """Returns `available_from` for all sources in the region. The result is cached, because a
        bootstrapping worker calls this dozens of times for each message."""
        if series not in (known := self._table.available):
            known[series] = self.available_from(series, (PEER, SERVER))
        return known[series]

    def available_from(self, series: Series, kinds: Container[Kind]) -> int:
        """Returns the items that reliable sources of these kinds have announced, or are sending.

        A source is reliable unless it is overdue or has refused more than one queue of requests.
        Even an honest source refuses a whole queue, if it has moved on while the requests waited.
        """
        return union(
            [
                source.announced[series] | source.requested[series]
                for source in self._sources.values()
                if source.state is not State.OVERDUE
                and source.refusals <= source.kind.depth
                and source.kind in kinds
            ]
        )

    def is_available(self, item: Item) -> bool:
        series, position = locate(item)
        return bool(self.available(series) >> position & 1)

    # These methods choose the source and the item.

    def _preference(self, source: Source) -> tuple[int, int, int, float]:
        """Ranks sources. Stores come first, as they may be asked only for what the region lacks."""
        if isinstance(source, Store):
            return source.refusals, 0, -source.owed, self.link.rank_of(source)
        return source.refusals, 1, source.owed, 0

    def _is_held_up(self, series: Series) -> bool:
        """Says whether this series' outstanding items may be requested from a second source."""
        return self._wants[series].is_hurried or self.link.is_held_up(series)

    def _may_ask(self, source: Source, series: Series, unrequested: int) -> int:
        if isinstance(source, Store):
            return self.link.may_ask(source, series, unrequested)
        if self.link.stores and (late := self.link.late(series) & source.announced[series]):
            unrequested |= late & self._table.unrequested(series, self._table.in_region())
        if self._wants[series].is_hurried and source.kind is SERVER:
            return self._may_ask_in_a_hurry(source, series, unrequested)
        return unrequested & source.announced[series]

    def _may_ask_in_a_hurry(self, relay: Source, series: Series, unrequested: int) -> int:
        """Returns the items that a worker which is late with a delta may request from a relay.

        The bottleneck may be this worker's own NIC, and the relay may be serving hundreds. So the
        relay is asked for one item at a time, since a queue would become overdue and be requested
        twice. Items that peers owe come last. While the peers deliver faster than the relay last
        did, the relay is asked only for items that they lack, such as a piece for this worker to
        seed.
        """
        peers_bytes_per_s = sum(size for _, size in self._from_peers) / self._timing.stall_s
        if relay.owed:
            return 0
        offered = relay.announced[series]
        if peers_bytes_per_s > relay.last_bytes_per_s:
            offered &= ~self.available_from(series, [PEER])
        relays = (it for it in self._sources.values() if it.kind is SERVER)
        return offered & unrequested or offered & self._table.unrequested(series, relays)

    def _most_urgent(self, offered: dict[Series, int], kind: Kind) -> Item | None:
        """Returns the next item to request: deltas before snapshots, and pending versions last.

        A worker takes each span through a whole chain before it begins the next span. So among the
        deltas of a chain the position counts first, and the worker can build as they arrive. A
        version that was wanted while pending counts as part of the chain once a later version does.

        Across the link, versions that were wanted while pending go in order of version, because
        their deadlines come in that order. They also go before any chain that a worker has missed.
        """
        choices = [series for series, bits in offered.items() if bits]
        if len(choices) < 2:
            return choices[0].item_at(lowest(offered[choices[0]])) if choices else None
        chain = (it for it, want in self._wants.items() if not (want.is_pending or it.compacted))
        chain_end = max((series.version for series in chain), default=0)

        def urgency(series: Series) -> tuple[bool, float, int, int]:
            want = self._wants[series]
            if kind.is_across_link:
                turn = series.version if want.was_pending else math.inf
            else:
                turn = series.version if want.is_pending and series.version > chain_end else 0
            position = lowest(offered[series])
            is_last = series.compacted or (position > 0 and self._comes_last(series))
            return is_last, turn, position, series.version

        series = min(choices, key=urgency)
        return series.item_at(lowest(offered[series]))

    def _comes_last(self, series: Series) -> bool:
        """Says whether the series is a keyframe that this relay missed while it was pending.

        Such a keyframe waits for the deltas, and their arrival counts as its progress too. No span
        can be finished without the deltas, and its positions can't be compared with theirs.
        """
        return not self._wants[series].was_pending and self.is_keyframe(series)

    def _age_the_region(self, now_s: float) -> None:
        while self._from_peers and self._from_peers[0][0] < now_s - self._timing.stall_s:
            self._from_peers.popleft()
        depth = self.link.copying_depth()
        for source in self._sources.values():
            source.sent.move_to(now_s)
            source.least_depth = max(depth, source.least_depth if source.owed else 0)
            if source.replied_at_s < now_s - self._timing.disconnect_s:
                source.last_bytes_per_s = math.inf

    # These methods move a source between its states.

    def _request(
        self, source: Source, series: Series, bits: int, items: Iterable[Item], now_s: float
    ) -> None:
        """Marks items as owed. It takes both `bits` and `items`, since converting is slow."""
        source.requested[series] |= bits
        source.requested_at_s.update(dict.fromkeys(items, now_s))
        if isinstance(source, Store):
            self.link.requested(source, series, bits)
        if source.state is State.IDLE:
            self._await_reply(source, now_s)

    def _replied(self, source: Source, items: Sequence[Item], now_s: float) -> None:
        series, bits = locate_all(items)
        if source.state is State.OVERDUE:
            self._table.changed()
        source.requested.discard_bits(series, bits)
        self._table.available.clear()
        for item in items:
            del source.requested_at_s[item]
        source.replied_at_s = now_s
        if isinstance(source, Store):
            self.link.replied(source, series, bits)
        if source.owed:
            self._await_reply(source, now_s)
        else:
            source.state = State.IDLE

    def _await_reply(self, source: Source, now_s: float) -> None:
        source.state, source.deadline_s = State.SENDING, self._deadline_for(source, now_s)
        source.reply_began_s, source.reply_bytes = now_s, 0
        source.heard_at_s, source.longest_silence_s = now_s, 0.0

    def _excuse_those_behind(self, requested_at_s: float, now_s: float) -> None:
        """Restarts the deadlines of the sources whose requests are later than one just answered.

        This applies only while replies queue at this node's NIC. The reply to an earlier request
        then shows that the queue has not yet reached the later requests.
        """
        if self._silences.allowance_s > self._timing.deadline_s:
            for source in self._table.in_region():
                if next(iter(source.requested_at_s.values()), -math.inf) > requested_at_s:
                    source.deadline_s = self._deadline_for(source, now_s)

    def _check_deadlines(self, now_s: float) -> list[str]:
        """Marks the sources that are overdue, and returns the sources to disconnect.

        An overdue store is disconnected at once, or the items that it owes could cross the link
        twice. So is a store that another source has overtaken, since nothing else cancels a
        request.
        """
        to_disconnect, overtaken = [], self.link.overtaken()
        for source in self._sources.values():
            if not source.owed:
                continue
            is_far, late_s = source.kind.is_across_link, now_s - source.deadline_s
            oldest_s = now_s - next(iter(source.requested_at_s.values()))
            if late_s > 0 or (not is_far and oldest_s > self._timing.disconnect_s):
                source.state = State.OVERDUE
            if source in overtaken or late_s > (0 if is_far else self._timing.disconnect_s):
                to_disconnect.append(source.name)
        return to_disconnect

    def _deadline_for(self, source: Source, now_s: float) -> float:
        if source.kind.is_across_link:
            return now_s + self.link.deadline_s()
        queue_s = min(self._silences.allowance_s, self._timing.stall_s)
        return now_s + max(self._timing.deadline_s, queue_s)

    def _pace_of(self, source: Source) -> Pace:
        return self.link.pace if source.kind.is_across_link else self._region_pace

    # These methods detect stalls.

    def _put_off_stalls(self, item: Item, size_bytes: int, now_s: float) -> None:
        """Postpones the stall timers for which this delivery counts as progress.

        A fleet that is merely slow must not fall back. So a delivery counts for its own version,
        and for later versions, which are queued behind it. It doesn't count for earlier versions,
        which peers may have evicted, unless it is a snapshot piece, which replaces those versions.

        A relay knows the link's speed. It postpones a stall only by the time that the item would
        have taken to cross, so that a sibling can't delay it by passing on a piece now and then. A
        relay that has withdrawn from the link could do no better itself, so it counts like a
        worker.
        """
        self.received_bytes += size_bytes
        earned_s = math.inf if self.link.has_withdrawn else self.link.time_s(size_bytes)
        latest_s = now_s + self._timing.stall_s + (0 if earned_s == math.inf else earned_s)
        for series, want in self._wants.items():
            counts = is_compacted(item) or attempt_of(item).version <= series.version
            if (counts or self._comes_last(series)) and want.stalls_at_s != math.inf:
                earned_until_s = min(latest_s, want.stalls_at_s + earned_s)
                want.stalls_at_s = max(want.stalls_at_s, earned_until_s)

    def _check_stalls(self, now_s: float) -> tuple[list[Series], list[Series]]:
        """Returns the series that have stalled, and the series that are left to the other relays.

        Only this method stops a stall timer, so a timer survives short gaps between awaited items.
        """
        crossing_version = self.link.oldest_held_up(now_s)
        stalled, left, since_s = [], [], now_s - self._timing.stall_s
        self._lately_pending = {it: at for it, at in self._lately_pending.items() if at > since_s}
        for series, want in list(self._wants.items()):
            if self.link.siblings.slow and self._is_needed(series):
                want.stalled |= self.link.siblings.owed_by_slow(series)
            if not want.bits:
                if self._wants.pop(series).was_pending:
                    self._lately_pending.setdefault(series, now_s)
                self.link.update_claims(series)
            elif not want.is_awaited:
                want.stalls_at_s = math.inf
            elif crossing_version <= series.version:
                want.stalls_at_s += self._timing.tick_s
                if (withheld := self.link.withheld(series, want)) and self._is_needed(series):
                    want.stalled |= withheld
            elif (late_s := now_s - self.link.passing_time_s(series, want)) < want.stalls_at_s:
                has_waited = late_s >= want.awaited_since_s + self._timing.stall_s
                if has_waited and self._is_needed(series):
                    self.link.measure(series, want)
            elif self._is_needed(series):
                want.stalled, want.stalls_at_s = want.bits, now_s + self._timing.stall_s
                stalled.append(series)
            elif want.bits & 1:  # The relay needs the manifest for itself.
                want.stalled |= 1
            elif self.link.is_all_taken(series, want):
                left.append(series)
        return stalled, left
