"""This module decides what a relay requests over the link between regions, and from which store.

The link is the bottleneck, and a region's relays, which are each other's *siblings*, share it. This
is part of a relay's `Scheduler`, so it does no I/O and reads no clock. See journal/mesh.md.

1. An item crosses the link once. A relay announces what it holds or has requested, and siblings
   that trust it (`siblings.py`) don't request those items. A relay may request its own share at
   once, and an item of another's share once that has been unclaimed for a second (is *ripe*).
2. A request can't be cancelled. So a store *owes* (has outstanding) only as many replies as it can
   send in half a second, and the other items stay free for any connection that has room.
3. Connections share a link very unevenly, so a relay uses one store, and a second only for items
   that the first lacks or is slow to send. All stores get the same pieces, so a busy store may be
   asked for an item that only another store has announced.
4. A round trip over the link is slow. So for a delta that is being published, a relay places a
   *standing request*, and the store pushes each item as it arrives. An item is owed, and has a
   deadline, from the moment that any store announces it.
5. A sibling's false claim can't delay a worker for long. Rule 1 doesn't apply to a series that has
   stalled while a worker waits for it. The pieces' time on the link doesn't count as a stall.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import reduce
from itertools import filterfalse, islice, product
from operator import and_

from weightrelay.codec.placement import PIECES_PER_RANGE
from weightrelay.protocol.announcements import (
    ItemSet,
    Series,
    bitmap_of,
    lowest_bits,
    positions,
    without,
)
from weightrelay.protocol.siblings import Siblings
from weightrelay.protocol.sources import (
    ACROSS_LINK,
    MOST_OWED_IN_REGION,
    SERVER,
    SLOWDOWN,
    Kind,
    Pace,
    Source,
    State,
    Table,
    Want,
    Window,
    union,
)
from weightrelay.protocol.timing import Timing

# A store may owe what it has sent in this time, plus this many items. The time must exceed the
# round trip, but stay short, because a relay that freezes wastes all its outstanding requests.
_LINK_QUEUE_S, _SPARE_LINK_DEPTH = 0.5, 3
_MOST_LINK_QUEUE_BYTES = 256 << 20  # twice what a connection's buffers allow in flight
_MOST_COPYING_BYTES = 128 << 20
# Even on a slow link a router may queue 64 packets, and a retransmission waits behind as many.
_ROUTER_QUEUE_BYTES = 256 << 10
_DOUBT = 4  # Other nodes may pause for this many times as long as this relay has lately paused.
# Near this rate the limit may be TCP's buffers and not the link, so a second store can help.
_CONNECTION_BYTES_PER_S = 16e6
# A store and a relay each remember this many standing requests on one connection.
STANDING_SERIES = 16
# Announcements are unsigned and may be huge, so standing items become owed this many at a time.
_MOST_DUE = 1024
_RANGES_PER_STORE = 64  # A delta is spread over one store for each this many ranges.
_LEAST_TURNS, _MOST_RANGES_PER_TURN = 32, 16


@dataclass(eq=False)
class Store(Source):
    """A store is a source across the link."""

    room_under_limit: Callable[[], int] = int  # see `Crossing._room_under_limit`
    standing: ItemSet = field(default_factory=ItemSet)  # items of standing requests, not yet owed
    # Since the store was last idle, it has refused these items, which only other stores announced.
    lacking: ItemSet = field(default_factory=ItemSet)
    # The store has owed these for `link_deadline_s`. It is *overtaken* if another source sends one.
    late: ItemSet = field(default_factory=ItemSet)
    is_overtaken: bool = False
    sent: Window = field(default_factory=lambda: Window(_LINK_QUEUE_S))
    tick_bytes: deque[int] = field(default_factory=deque)  # per tick, for the last `stall_s`
    busy_ticks: int = 0  # consecutive ticks in which the store has owed a reply
    lone_ticks: int = 0  # consecutive ticks in which it has been the region's only busy connection

    @property
    def owes_pieces(self) -> bool:
        return any(self.requested[series] > 1 for series in self.requested.series)

    @property
    def is_reliable(self) -> bool:
        return self.state is not State.OVERDUE and not self.refusals

    @property
    def depth(self) -> int:
        most = max(self.kind.depth, self.owed + self.room_under_limit())
        return min(most, self.sent.count_within(_MOST_LINK_QUEUE_BYTES) + _SPARE_LINK_DEPTH)

    @property
    def is_saturated(self) -> bool:
        """Says whether the store may already be sending as fast as one connection can."""
        is_fast = self.sent.size_bytes / _LINK_QUEUE_S >= _CONNECTION_BYTES_PER_S
        is_deep = self.sent.count + _SPARE_LINK_DEPTH >= self.kind.depth
        return not self.room and (is_fast or is_deep)

    def asked_for(self, series: Series) -> int:
        return self.requested[series] | self.standing[series]


class Crossing:
    def __init__(
        self,
        table: Table,
        timing: Timing,
        owned: Callable[[Series], int],
        rank: Callable[[str], int],
        claimed: ItemSet,
    ) -> None:
        self._table, self._wants = table, table.wants
        self._timing, self._stall_ticks = timing, round(timing.stall_s / timing.tick_s)
        self._owned, self._rank = owned, rank
        self.claimed = claimed  # what this relay has requested, which it announces to its siblings
        self.stores: list[Store] = []
        self._announced = ItemSet()  # what any store has announced
        # This spares `due` a comparison of long bitmaps after every piece.
        self._may_be_due = False
        self.siblings = Siblings(table)
        self.pace = Pace()
        self.limit_bytes_per_s = math.inf  # this relay's share of the region's rate limit
        self.has_withdrawn = False  # This relay's NIC is slow, so it leaves the link to siblings.
        # These are the delays of this relay's own recent ticks.
        self.late_ticks_s = deque([0.0], maxlen=round(timing.disconnect_s / timing.tick_s))
        self._former_s_per_byte = math.inf  # the link's pace when the stores were last idle
        self._overtaken_store = ""  # The store that was last overtaken has the lowest priority.

    def connected(self, name: str, kind: Kind) -> Store:
        self.stores.append(Store(name, kind, room_under_limit=self._room_under_limit))
        return self.stores[-1]

    def disconnected(self, source: Source) -> None:
        self.stores = [store for store in self.stores if store is not source]
        for series in source.announced.series:
            self.announced(source, series)
        standing = source.standing.series if isinstance(source, Store) else []
        for series in [*source.requested.series, *standing]:
            self.update_claims(series)

    def announced(self, source: Source, series: Series) -> None:
        if isinstance(source, Store):
            self._announced[series] = union([store.announced[series] for store in self.stores])
            self._may_be_due = True

    def requested(self, store: Store, series: Series, bits: int) -> None:
        store.standing.discard_bits(series, bits)
        self.claimed[series] |= bits

    def replied(self, store: Store, series: Series, bits: int) -> None:
        self.claimed.discard_bits(series, bits)
        store.late.discard_bits(series, bits)
        if not store.owed:
            store.lacking = ItemSet()

    def time_reply(self, store: Store, count: int, size_bytes: int, took_s: float) -> None:
        """Times a reply, unless it is short and alone, and so shows only the round trip."""
        is_long = took_s >= self._timing.deadline_s
        if is_long or store.owed > count or self.pace.usual_reply_s == math.inf:
            # Under a rate limit a piece waits for the one before, so its own time says little.
            if is_long and store.kind == ACROSS_LINK:
                self.pace.forget_if_slower(size_bytes, took_s)
            self.pace.add(size_bytes, took_s)

    def delivered(self, series: Series, bits: int) -> None:
        """Notes a delivery by any source, since a source in the region can overtake a store too."""
        for store in self.stores:
            if store.late[series] & bits:
                store.is_overtaken, self._overtaken_store = True, store.name

    def update_claims(self, series: Series) -> None:
        """Recomputes `claimed`. Standing requests count only while the series is wanted, because
        they name indexes that may never exist."""
        stores = self.stores
        standing = [store.standing[series] for store in stores if series in self._wants]
        self.claimed[series] = union([*(store.requested[series] for store in stores), *standing])

    def tick(self, now_s: float) -> None:
        timing, stores = self._timing, self.stores
        if not stores:
            for want in self._wants.values():
                want.ripe = 0
                want.untaken.clear()
            return
        busy_count = sum(bool(store.owed) for store in stores)
        is_lone = busy_count == 1 and not any(
            map(self.siblings.next_requests_of, self.siblings.believed())
        )
        if not busy_count:
            self._former_s_per_byte = self.pace.usual_s(1)
        for store in stores:
            store.lone_ticks = store.lone_ticks + 1 if is_lone and store.owed else 0
            store.busy_ticks = store.busy_ticks + 1 if store.owed else 0
            store.tick_bytes.append(0)
            if len(store.tick_bytes) > self._stall_ticks:
                store.tick_bytes.popleft()
            since_s = now_s - timing.link_deadline_s
            store.late = ItemSet(it for it, at_s in store.requested_at_s.items() if at_s < since_s)
        ticks = 1 + round((timing.deadline_s + self._news_delay_s(now_s)) / timing.tick_s)
        for series, want in self._wants.items():
            want.untaken.appendleft(
                want.bits & self._at_stores(series) & ~self.siblings.taken(series)
            )
            if len(want.untaken) > ticks:
                want.untaken.pop()
            want.ripe = reduce(and_, islice(want.untaken, ticks)) * (len(want.untaken) >= ticks)

    def _free_to_take(self, series: Series) -> int:
        """Returns the items that rule 1 lets this relay request: its own share, and ripe items.

        Claims arrive late, so the owner is left the next few ripe items. Small replies can free
        room for several requests at once, so a relay with items of its own leaves that many more.
        """
        owned, untaken = self._owned(series), ~self.siblings.taken(series)
        others = self._wants[series].ripe & self._table.unrequested(series) & untaken & ~owned
        if not (owned and others):  # A relay that owns nothing may not be heard by its siblings.
            return owned & untaken
        count = sum(map(self.siblings.next_requests_of, self.siblings.believed()))
        if count and owned & untaken & self._table.unrequested(series) & self._at_stores(series):
            count += max(store.sent.count for store in self.stores)
        return owned & untaken | others ^ lowest_bits(others, count)

    def copying_depth(self) -> int:
        """Returns how many pieces a sibling may owe, so that the copies keep up with the link.

        A sibling downloads about as much as this relay does. If its queue grew only with what it
        had sent, the queue would stay short whenever either relay was too busy to answer at once.
        """
        count = sum(store.sent.count for store in self.stores)
        size_bytes = sum(store.sent.size_bytes for store in self.stores)
        within = count * _MOST_COPYING_BYTES // max(size_bytes, _MOST_COPYING_BYTES)
        return min(within, size_bytes // SERVER.least_request_bytes, MOST_OWED_IN_REGION)

    def _news_delay_s(self, now_s: float) -> float:
        """Estimates how long a sibling's announcements queue behind the pieces that it owes."""
        asked_s = [
            next(iter(it.requested_at_s.values())) for it in self.siblings.believed() if it.owed
        ]
        return min(now_s - min(asked_s, default=now_s), self.queue_s())

    def rank_of(self, store: Store) -> float:
        return math.inf if store.name == self._overtaken_store else self._rank(store.name)

    def late(self, series: Series) -> int:
        """Returns the items that a store has owed for so long that a sibling may be asked too."""
        return union([store.late[series] for store in self.stores])

    def overtaken(self) -> list[Store]:
        """Returns the stores that were overtaken, and have not yet emptied their queues."""
        for store in self.stores:
            store.is_overtaken &= bool(store.owed)
        return [store for store in self.stores if store.is_overtaken]

    def is_held_up(self, series: Series) -> bool:
        return any(self._wants[series].stalled or it.late[series] for it in self.stores)

    def may_cross(self, series: Series, unrequested: int) -> bool:
        """Says whether any store is worth asking. Usually siblings have claimed the rest."""
        return bool(
            self.stores
            and (without(unrequested, self.siblings.taken(series)) or self.is_held_up(series))
        )

    def may_ask(self, store: Store, series: Series, unrequested: int) -> int:
        stores = self.stores
        offered, stalled = self._offered_by(store, series), self._wants[series].stalled
        free = offered & unrequested & (self._free_to_take(series) | stalled)
        if free:  # After a stall a sibling may have recovered, so its claims are requested last.
            return free & (~self.siblings.taken(series) | 1) or free if stalled else free
        # As a last resort, take items over from a slow store, or from a relay that caused a stall.
        slow = [it for it in stores if it.late[series] and self._is_slow_beside(it, store)]
        owed = union([it.late[series] for it in slow])
        quick = [it for it in stores if it not in slow]
        return offered & (
            owed & self._table.unrequested(series, [*quick, *self._table.in_region()])
            | stalled & self._table.unrequested(series, stores)
        )

    def _offered_by(self, store: Store, series: Series) -> int:
        stores = [it for it in self.stores if it.is_reliable]
        announced, ripe = store.announced[series], self._wants[series].ripe
        with_pieces = [it for it in stores if it.owes_pieces]
        if not store.owed or (with_pieces and not store.owes_pieces):
            # A second store is used only for ripe items that the first lacks, and for a manifest
            # that would queue behind its own pieces, since workers need a keyframe's manifest
            # first.
            owing = with_pieces or [it for it in stores if it.owed]
            for busy in filterfalse(self._needs_help, owing):
                manifest = self._wants[series].is_awaited and busy.requested[series] > 1
                announced &= busy.lacking[series] & ~busy.announced[series] & ripe | manifest
        elif store.is_reliable:  # A busy store's announcements arrive late, behind its pieces.
            announced |= union([it.announced[series] for it in stores]) & ~store.lacking[series]
        return announced

    def _room_under_limit(self) -> int:
        """Returns how many more requests fit in half a second of the rate limit, if there is one.

        Replies arrive at the link's full rate, so a limited store gets few requests by default. But
        small pieces would then leave the link idle in each round trip, so known sizes allow more.
        """
        if self.limit_bytes_per_s == math.inf:
            return 0
        sizes_bytes = (want.largest_bytes or math.inf for want in self._wants.values() if want.bits)
        count = self.limit_bytes_per_s * _LINK_QUEUE_S / max(sizes_bytes, default=math.inf)
        return min(int(count), ACROSS_LINK.depth) - sum(store.owed for store in self.stores)

    def _needs_help(self, store: Store) -> bool:
        """Says whether a second store should help a saturated or lone store. Only a second
        connection, usually a sibling's, can tell a slow store from a slow link."""
        return store.is_saturated or store.lone_ticks > self._stall_ticks

    def _is_slow_beside(self, store: Store, other: Store) -> bool:
        """Says whether `store` is far slower than `other`, or if alone, than the link was."""
        sent_bytes = max(1, sum(store.tick_bytes))
        if store.lone_ticks > self._stall_ticks and other is not store:
            return SLOWDOWN * sent_bytes * self._former_s_per_byte < self._timing.stall_s
        is_known = store.busy_ticks > self._stall_ticks
        return is_known and SLOWDOWN * sent_bytes < sum(other.tick_bytes)

    def _at_stores(self, series: Series) -> int:
        return self._announced[series]

    def place_standing_requests(
        self, series: Series, ranges: int, stores: list[str]
    ) -> list[tuple[str, int]]:
        """Returns the items to request of each store. One store gets all, unless the delta is big.

        A standing request covers the first piece of each range, which is all of a usual delta. The
        rest of a dense delta would be many seconds of traffic that no sibling could take over. A
        relay that is still fetching older deltas requests nothing, as it may yet skip this version.
        """
        sources = [
            it for name in stores for it in self.stores if it.name == name and it.is_reliable
        ]
        if not sources or any(not it.compacted for s in sources for it in s.requested.series):
            return []
        bits = self._table.unrequested(series) & self._owned(series) & ~self.siblings.taken(series)
        # Prefer an idle store, since another may be busy with a keyframe.
        sources.sort(key=lambda store: (store.name == self._overtaken_store, store.owed))
        sources = sources[: -(-ranges // _RANGES_PER_STORE)]
        for store, turn in zip(sources, _in_turns(bits, ranges, len(sources)), strict=True):
            store.standing[series] |= turn
        for store in sources:
            for old in store.standing.series[:-STANDING_SERIES]:
                store.standing[old] = 0
        self.update_claims(series)
        self._table.changed()
        self._may_be_due = True
        return [(store.name, bits) for store in sources if (bits := store.standing[series])]

    def due(self) -> Iterator[tuple[Store, Series, int]]:
        """Yields the standing items that a store has now announced, for the caller to mark owed."""
        self._may_be_due = self._may_be_due and any(
            store.standing[series] & self._at_stores(series)
            for store in self.stores
            for series in store.standing.series
        )
        if not self._may_be_due:
            return
        for store, series in product(self.stores, self._wants):
            if store.owed < _MOST_DUE and (
                bits := store.standing[series] & self._at_stores(series)
            ):
                yield store, series, lowest_bits(bits, _MOST_DUE)

    def busy_siblings(self) -> list[str]:
        return [
            it.name
            for it in self.siblings.believed()
            if self._awaits_pieces(it.crossing.__getitem__)
        ]

    def shares(self, *, is_beginning: bool = False) -> dict[str, float]:
        """Returns each store's share of the link: equal among busy relays, then among busy stores.

        At the beginning of a version the siblings' claims are still in flight, so all count as
        busy.
        """
        busy = {it.name for it in self.stores if self._awaits_pieces(it.asked_for)}
        relays = 1 + len(
            self.busy_siblings() if busy and not is_beginning else self.siblings.believed()
        )
        return {it.name: 1 / relays / len(busy | {it.name}) for it in self.stores}

    def _awaits_pieces(self, bits_of: Callable[[Series], int]) -> bool:
        return any(bits_of(series) & want.bits > 1 for series, want in self._wants.items())

    def oldest_version(self) -> float:
        """Returns the oldest version of which a store owes an item, or infinity."""
        stores = self.stores
        return min((it.version for s in stores for it in s.requested.series), default=math.inf)

    def bytes_per_s(self) -> float:
        """Returns the recent rate of one connection, or 0 if it is unknown."""
        return 1 / max(self.pace.usual_s(1), 1e-12)

    def time_s(self, size_bytes: int) -> float:
        """Returns how long an item takes to cross, or infinity before the first measurement."""
        pace = self.pace  # A pace measured on small replies overstates the time of a large reply.
        return min(pace.usual_s(size_bytes), pace.usual_reply_s + self._timing.deadline_s)

    def queue_s(self) -> float:
        """Returns how long a router's full queue may delay a reply. The queue holds only a few
        replies, so this reaches seconds only on a link that needs much of a second for each."""
        pace = self.pace
        queue_s = min(pace.usual_s(_ROUTER_QUEUE_BYTES), SLOWDOWN * pace.usual_reply_s)
        return 0.0 if queue_s == math.inf else min(queue_s, self._timing.disconnect_s)

    def deadline_s(self) -> float:
        """Returns how long a store that owes a reply may be silent."""
        return max(self.silence_s(), self.queue_s())

    def silence_s(self) -> float:
        """Returns the silence after which a store or a sibling counts as frozen. A long timeout
        delays failover, and a false alarm sends pieces twice. Healthy nodes fall silent behind a
        slow link or on busy machines, so the timeout is short only if this relay sees neither."""
        if self.pace.usual_reply_s == math.inf:
            return self._timing.link_deadline_s
        queue_s = min(self.queue_s(), SLOWDOWN * self.pace.recent_reply_s)
        doubt_s = queue_s + _DOUBT * max(self.late_ticks_s)
        return min(self._timing.deadline_s + doubt_s, self._timing.link_deadline_s)

    def oldest_held_up(self, now_s: float) -> float:
        """Returns the oldest version that a store with a full queue or a long reply owes. Rare
        requests don't count, or a sibling could put off a stall by dropping its claims one by one.
        """
        since_s = now_s - self._timing.deadline_s
        busy = (it for it in self.stores if not it.room or it.reply_began_s < since_s)
        return min((it.version for s in busy for it in s.requested.series), default=math.inf)

    def passing_time_s(self, series: Series, want: Want) -> float:
        """Returns the extra time that a sibling gets to download a piece and then pass it on.

        Each of the two hops counts for at most `stall_s`, so that a false claim can't delay the
        region for long, unless pieces have really been taking longer.
        """
        pace, near = self.pace, self.siblings.believed()
        is_timed = pace.usual_reply_s < math.inf
        coming = union([it.crossing[series] | it.requested[series] * is_timed for it in near])
        if not (self.stores and coming & want.bits):
            return 0.0
        if not want.largest_bytes:  # The manifest may be queued behind pieces of unknown size.
            return 2 * pace.usual_reply_s if is_timed and want.bits & 1 else 0.0
        most_s = max(self._timing.stall_s, pace.usual_reply_s if is_timed else 0.0)
        both_s = 2 * min(pace.usual_s(want.largest_bytes), most_s)
        return both_s if both_s > self._timing.deadline_s else 0.0  # The stall timeout covers less.

    def withheld(self, series: Series, want: Want) -> int:
        """Returns the items that an idle sibling holds and should have passed on by now. Waiting
        for a stall to find those would leave the link idle. Each call counts as one tick."""
        siblings = self.siblings.believed()
        withheld = want.bits & union([it.announced[series] for it in self._table.in_region()])
        is_idle = not any(map(self.siblings.next_requests_of, siblings))
        want.withheld_ticks = want.withheld_ticks + 1 if withheld and is_idle else 0
        withheld_s = want.withheld_ticks * self._timing.tick_s - self.passing_time_s(series, want)
        return withheld if withheld_s > self._timing.stall_s else 0

    def measure(self, series: Series, want: Want) -> None:
        """Downloads a few items to measure the link, or this relay could not tell a slow link from
        a slow sibling. It picks the last items, which the sibling would reach last."""
        count = self.pace.samples_wanted(self._timing.deadline_s)
        if count and not (series.compacted or want.stalled & want.bits):
            unrequested = self._table.unrequested(series) & self._at_stores(series)
            for position in list(positions(unrequested))[-count:]:
                want.stalled |= 1 << position

    def is_all_taken(self, series: Series, want: Want) -> bool:
        """Says whether the stores have some wanted items, and siblings claim all of those."""
        bits = want.bits & self._at_stores(series)
        return bool(bits) and not bits & ~self.siblings.taken(series)


def _in_turns(bits: int, ranges: int, count: int) -> list[int]:
    """Deals the first piece of each range into `count` bitmaps, round robin, so that every store
    has equal work from the start. The manifest goes in the first bitmap.

    A large delta is dealt in runs, so that the pieces of one upload can cross in one pack.
    """
    firsts = bits & bitmap_of(range(0, ranges * PIECES_PER_RANGE, PIECES_PER_RANGE))
    indexes = [position - 1 for position in positions(firsts)]
    run = min(max(len(indexes) // (count * _LEAST_TURNS), 1), _MOST_RANGES_PER_TURN)
    dealt = [list[int]() for _ in range(count)]
    for number, index in enumerate(indexes):
        dealt[number // run % count].append(index)
    return [bitmap_of(own) | bits & (turn == 0) for turn, own in enumerate(dealt)]
