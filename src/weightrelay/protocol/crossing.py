"""What a relay requests over the link between regions, and from which store.

The link is the narrowest part of a version's way, and the relays of a region share it. Each is the
others' *sibling*. This is the part of a relay's `Scheduler` that decides for the sources across the
link. It does no I/O and reads no clock. journal/mesh.md says why it is like this.

1. An item crosses once. A relay tells its siblings what it holds or has requested, and they leave
   that alone if they believe it (`siblings.py`). Its own share is its to take at once, and
   another's once that has lain untaken for a second, and so is *ripe*.
2. A request can't be taken back. So a store owes only what it can send in half a second, and the
   rest stays free for whoever has room.
3. Connections share a link very unevenly, so a relay uses one store. A second is for what the first
   lacks or is slow with. All stores get the same pieces, so a busy one may be asked for what
   another has announced.
4. A round trip over the link takes long. For a delta that is being published, a relay places a
   *standing request* for its items, and the store sends each as it arrives. An item is owed, and
   has a deadline, from the moment that any store announces it.
5. No sibling's word holds a worker up for long. Once a series has stalled and a worker is waiting
   for it, rule 1 no longer applies to it. The time that pieces need on the link is no stall.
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

# A store may owe as many items as it has sent in this time, and this many more. It must be longer
# than the round trip. But a request can't be taken back, and a relay that freezes wastes them all.
_LINK_QUEUE_S, _SPARE_LINK_DEPTH = 0.5, 3
_MOST_LINK_QUEUE_BYTES = 256 << 20  # twice what a connection's buffers let it have on its way
_MOST_COPYING_BYTES = 128 << 20
# However slow its link, a router may queue 64 packets, and one that it drops waits for them again.
_ROUTER_QUEUE_BYTES = 256 << 10
_DOUBT = 4  # Another node may be held up for this many times as long as this relay has been.
# Connections share a link very unevenly, so a relay uses one. But near this rate it may be TCP's
# buffers that hold a connection back, and not the link.
_CONNECTION_BYTES_PER_S = 16e6
# The standing requests that a store and a relay each remember on one connection.
STANDING_SERIES = 16
# Nobody signs an announcement, so a store may claim any size. The items of a standing request
# become owed this many at a time.
_MOST_DUE = 1024
_RANGES_PER_STORE = 64  # A delta is spread over one more store for each of these.
_LEAST_TURNS, _MOST_RANGES_PER_TURN = 32, 16


@dataclass(eq=False)
class Store(Source):
    """A source across the link."""

    room_under_limit: Callable[[], int] = int  # see `Crossing._room_under_limit`
    standing: ItemSet = field(default_factory=ItemSet)  # and not yet owed
    # What it has refused that only other stores had announced, since it was last idle.
    lacking: ItemSet = field(default_factory=ItemSet)
    # What it has owed for `link_deadline_s`, and whether another source has sent some of that.
    late: ItemSet = field(default_factory=ItemSet)
    is_overtaken: bool = False
    sent: Window = field(default_factory=lambda: Window(_LINK_QUEUE_S))
    tick_bytes: deque[int] = field(default_factory=deque)  # in each tick of the last `stall_s`
    busy_ticks: int = 0  # for which it has owed something
    lone_ticks: int = 0  # and its connection has been the only one that the region is using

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
        """Whether it may be sending all that one connection can."""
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
        self.claimed = claimed  # what this relay has requested, for its siblings to know
        self.stores: list[Store] = []
        self._announced = ItemSet()  # by any of them
        self._may_be_due = False  # so that `due` needn't compare long bitmaps after every piece
        self.siblings = Siblings(table)
        self.pace = Pace()
        self.limit_bytes_per_s = math.inf  # this relay's share of the region's
        self.has_withdrawn = False  # Its NIC is slow, and it leaves the link to its siblings.
        # By how much this relay's own ticks have lately been late.
        self.late_ticks_s = deque([0.0], maxlen=round(timing.disconnect_s / timing.tick_s))
        self._former_s_per_byte = math.inf  # the pace when no store last owed anything
        self._overtaken_store = ""  # the last one, which is used last

    # Events.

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
        """A short reply with none behind it, like a manifest, times little but the round trip."""
        is_long = took_s >= self._timing.deadline_s
        if is_long or store.owed > count or self.pace.usual_reply_s == math.inf:
            # Under a limit a piece waits for the one before it, so it says little by itself.
            if is_long and store.kind == ACROSS_LINK:
                self.pace.forget_if_slower(size_bytes, took_s)
            self.pace.add(size_bytes, took_s)

    def delivered(self, series: Series, bits: int) -> None:
        """By any source, since one in the region may overtake a store too."""
        for store in self.stores:
            if store.late[series] & bits:
                store.is_overtaken, self._overtaken_store = True, store.name

    def update_claims(self, series: Series) -> None:
        """A standing request names indexes that may never be used, so it counts while wanted."""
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

    # What the siblings leave to this relay.

    def _free_to_take(self, series: Series) -> int:
        """News of a request takes a moment to arrive, so the owner is left its next items.

        A few small replies give a store room for several requests at once, and the owner's store
        too. So a relay that still has items of its own leaves the owner that many more."""
        owned, untaken = self._owned(series), ~self.siblings.taken(series)
        others = self._wants[series].ripe & self._table.unrequested(series) & untaken & ~owned
        if not (owned and others):  # One that owns nothing isn't sure that the others hear it.
            return owned & untaken
        count = sum(map(self.siblings.next_requests_of, self.siblings.believed()))
        if count and owned & untaken & self._table.unrequested(series) & self._at_stores(series):
            count += max(store.sent.count for store in self.stores)
        return owned & untaken | others ^ lowest_bits(others, count)

    def copying_depth(self) -> int:
        """Returns how many pieces a sibling may owe, so that the copies keep up with the link.

        A sibling brings in about as much as this relay does. If its queue only grew with what it
        had sent, it would stay short whenever either relay was too busy to answer at once.
        """
        count = sum(store.sent.count for store in self.stores)
        size_bytes = sum(store.sent.size_bytes for store in self.stores)
        within = count * _MOST_COPYING_BYTES // max(size_bytes, _MOST_COPYING_BYTES)
        return min(within, size_bytes // SERVER.least_request_bytes, MOST_OWED_IN_REGION)

    def _news_delay_s(self, now_s: float) -> float:
        """Another relay's announcements queue behind the pieces that it owes this one."""
        asked_s = [
            next(iter(it.requested_at_s.values())) for it in self.siblings.believed() if it.owed
        ]
        return min(now_s - min(asked_s, default=now_s), self.queue_s())

    # Which store to ask, and for what.

    def rank_of(self, store: Store) -> float:
        return math.inf if store.name == self._overtaken_store else self._rank(store.name)

    def late(self, series: Series) -> int:
        """What a store has owed for so long that a sibling may be asked for it too."""
        return union([store.late[series] for store in self.stores])

    def overtaken(self) -> list[Store]:
        """Those that are still sending what has come from elsewhere, or the rest of that queue."""
        for store in self.stores:
            store.is_overtaken &= bool(store.owed)
        return [store for store in self.stores if store.is_overtaken]

    def is_held_up(self, series: Series) -> bool:
        return any(self._wants[series].stalled or it.late[series] for it in self.stores)

    def may_cross(self, series: Series, unrequested: int) -> bool:
        """Usually the siblings have taken all the rest, and no store need be looked at."""
        return bool(
            self.stores
            and (without(unrequested, self.siblings.taken(series)) or self.is_held_up(series))
        )

    def may_ask(self, store: Store, series: Series, unrequested: int) -> int:
        stores = self.stores
        offered, stalled = self._offered_by(store, series), self._wants[series].stalled
        free = offered & unrequested & (self._free_to_take(series) | stalled)
        if free:  # After a stall another relay may be at work again, so its pieces come last.
            return free & (~self.siblings.taken(series) | 1) or free if stalled else free
        # Last of all it takes over from a slow store, and from a relay that has caused a stall.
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
            # A second store is used only for what the first has lacked a while, and for a manifest
            # that would queue behind its own pieces. Workers take none of a keyframe before that.
            owing = with_pieces or [it for it in stores if it.owed]
            for busy in filterfalse(self._needs_help, owing):
                manifest = self._wants[series].is_awaited and busy.requested[series] > 1
                announced &= busy.lacking[series] & ~busy.announced[series] & ripe | manifest
        elif store.is_reliable:  # Its announcements arrive late, behind its pieces.
            announced |= union([it.announced[series] for it in stores]) & ~store.lacking[series]
        return announced

    def _room_under_limit(self) -> int:
        """What is requested arrives at the link's own rate. So under a limit a store's kind allows
        few requests, in case the pieces are large. Where their size is known, this many more fit in
        half a second of the limit, or small ones would leave the link idle for each round trip."""
        if self.limit_bytes_per_s == math.inf:
            return 0
        sizes_bytes = (want.largest_bytes or math.inf for want in self._wants.values() if want.bits)
        count = self.limit_bytes_per_s * _LINK_QUEUE_S / max(sizes_bytes, default=math.inf)
        return min(int(count), ACROSS_LINK.depth) - sum(store.owed for store in self.stores)

    def _needs_help(self, store: Store) -> bool:
        """Only a second connection can tell a slow store from a slow link. Usually that is another
        relay's."""
        return store.is_saturated or store.lone_ticks > self._stall_ticks

    def _is_slow_beside(self, store: Store, other: Store) -> bool:
        """If it has been the only one in use, it can be compared only with the link as it was."""
        sent_bytes = max(1, sum(store.tick_bytes))
        if store.lone_ticks > self._stall_ticks and other is not store:
            return SLOWDOWN * sent_bytes * self._former_s_per_byte < self._timing.stall_s
        is_known = store.busy_ticks > self._stall_ticks
        return is_known and SLOWDOWN * sent_bytes < sum(other.tick_bytes)

    def _at_stores(self, series: Series) -> int:
        return self._announced[series]

    # Standing requests.

    def place_standing_requests(
        self, series: Series, ranges: int, stores: list[str]
    ) -> list[tuple[str, int]]:
        """What to ask each store for. The first of `stores` gets all, unless it is a large delta.

        It is for the first piece of each range, which is all of a usual delta. The rest of a dense
        one would be many seconds of the link that no other relay could take over.
        A relay that is still fetching older deltas places none, as it may yet skip this version.
        """
        sources = [
            it for name in stores for it in self.stores if it.name == name and it.is_reliable
        ]
        if not sources or any(not it.compacted for s in sources for it in s.requested.series):
            return []
        bits = self._table.unrequested(series) & self._owned(series) & ~self.siblings.taken(series)
        # One may be busy with a keyframe.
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
        """The items that a store has now announced. The caller makes each lot owed, in turn."""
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

    # The link's pace.

    def busy_siblings(self) -> list[str]:
        return [
            it.name
            for it in self.siblings.believed()
            if self._awaits_pieces(it.crossing.__getitem__)
        ]

    def shares(self, *, is_beginning: bool = False) -> dict[str, float]:
        """Each store's share of the link. Busy relays get equal ones, and so do their busy stores.

        At the beginning of a version the siblings' claims are still on their way, so all count.
        """
        busy = {it.name for it in self.stores if self._awaits_pieces(it.asked_for)}
        relays = 1 + len(
            self.busy_siblings() if busy and not is_beginning else self.siblings.believed()
        )
        return {it.name: 1 / relays / len(busy | {it.name}) for it in self.stores}

    def _awaits_pieces(self, bits_of: Callable[[Series], int]) -> bool:
        return any(bits_of(series) & want.bits > 1 for series, want in self._wants.items())

    def oldest_version(self) -> float:
        """The oldest version of which a store owes something over the link, or infinity."""
        stores = self.stores
        return min((it.version for s in stores for it in s.requested.series), default=math.inf)

    def bytes_per_s(self) -> float:
        """What one connection has lately carried, or 0."""
        return 1 / max(self.pace.usual_s(1), 1e-12)

    def time_s(self, size_bytes: int) -> float:
        """How long an item takes to cross. Before any has, it is infinite."""
        pace = self.pace  # If it was timed on small replies, it overstates a large one.
        return min(pace.usual_s(size_bytes), pace.usual_reply_s + self._timing.deadline_s)

    def queue_s(self) -> float:
        """How long a full queue may hold up a reply. It holds only a few replies, so this is
        seconds only on a link that needs a good part of a second for each."""
        pace = self.pace
        queue_s = min(pace.usual_s(_ROUTER_QUEUE_BYTES), SLOWDOWN * pace.usual_reply_s)
        return 0.0 if queue_s == math.inf else min(queue_s, self._timing.disconnect_s)

    def deadline_s(self) -> float:
        """For how long a store that owes a reply may be silent."""
        return max(self.silence_s(), self.queue_s())

    def silence_s(self) -> float:
        """After this long a store or a sibling is taken to have frozen. Each second of it makes the
        region a second later, and each mistake sends pieces twice. Sound nodes fall silent behind a
        slow link or on busy machines, so it is short only where this relay sees neither."""
        if self.pace.usual_reply_s == math.inf:
            return self._timing.link_deadline_s
        queue_s = min(self.queue_s(), SLOWDOWN * self.pace.recent_reply_s)
        doubt_s = queue_s + _DOUBT * max(self.late_ticks_s)
        return min(self._timing.deadline_s + doubt_s, self._timing.link_deadline_s)

    # Stalls.

    def oldest_held_up(self, now_s: float) -> float:
        """The oldest version that is owed by a store with a full queue or a long reply. A request
        now and then is not enough, or a relay could give up its claims one by one."""
        since_s = now_s - self._timing.deadline_s
        busy = (it for it in self.stores if not it.room or it.reply_began_s < since_s)
        return min((it.version for s in busy for it in s.requested.series), default=math.inf)

    def passing_time_s(self, series: Series, want: Want) -> float:
        """Another relay has nothing to show until a piece has crossed the link and then reached
        this one. It is given the time for both. So that a false claim can't hold the region up,
        each counts for a stall at most, unless pieces have really been taking longer."""
        pace, near = self.pace, self.siblings.believed()
        is_timed = pace.usual_reply_s < math.inf
        coming = union([it.crossing[series] | it.requested[series] * is_timed for it in near])
        if not (self.stores and coming & want.bits):
            return 0.0
        if not want.largest_bytes:  # Its manifest may be queued behind pieces of unknown size.
            return 2 * pace.usual_reply_s if is_timed and want.bits & 1 else 0.0
        most_s = max(self._timing.stall_s, pace.usual_reply_s if is_timed else 0.0)
        both_s = 2 * min(pace.usual_s(want.largest_bytes), most_s)
        return both_s if both_s > self._timing.deadline_s else 0.0  # A stall has room for less.

    def withheld(self, series: Series, want: Want) -> int:
        """What a sibling should have passed on by now, as it has stopped using the link. If that
        waited for a stall, the link would stand idle for it. Each call counts as a tick."""
        siblings = self.siblings.believed()
        withheld = want.bits & union([it.announced[series] for it in self._table.in_region()])
        is_idle = not any(map(self.siblings.next_requests_of, siblings))
        want.withheld_ticks = want.withheld_ticks + 1 if withheld and is_idle else 0
        withheld_s = want.withheld_ticks * self._timing.tick_s - self.passing_time_s(series, want)
        return withheld if withheld_s > self._timing.stall_s else 0

    def measure(self, series: Series, want: Want) -> None:
        """A relay that has never used the link can't tell whether the link is slow or another relay
        is dawdling. So it crosses for the last items, which the other would reach last."""
        count = self.pace.samples_wanted(self._timing.deadline_s)
        if count and not (series.compacted or want.stalled & want.bits):
            unrequested = self._table.unrequested(series) & self._at_stores(series)
            for position in list(positions(unrequested))[-count:]:
                want.stalled |= 1 << position

    def is_all_taken(self, series: Series, want: Want) -> bool:
        """Whether the siblings have taken all of it that the stores have, which is not nothing."""
        bits = want.bits & self._at_stores(series)
        return bool(bits) and not bits & ~self.siblings.taken(series)


def _in_turns(bits: int, ranges: int, count: int) -> list[int]:
    """Deals those of these items that begin a range into so many bitmaps, so that all have as much
    work, and have it from the start. The manifest goes with the first.

    A large delta is dealt in runs, so that the pieces of one upload can cross in one pack."""
    firsts = bits & bitmap_of(range(0, ranges * PIECES_PER_RANGE, PIECES_PER_RANGE))
    indexes = [position - 1 for position in positions(firsts)]
    run = min(max(len(indexes) // (count * _LEAST_TURNS), 1), _MOST_RANGES_PER_TURN)
    dealt = [list[int]() for _ in range(count)]
    for number, index in enumerate(indexes):
        dealt[number // run % count].append(index)
    return [bitmap_of(own) | bits & (turn == 0) for turn, own in enumerate(dealt)]
