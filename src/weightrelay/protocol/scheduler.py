"""Which item to request from which source, and when to give up on a source.

Workers, relays, stores and the fan-out simulator all run this class. It does no I/O and reads no
clock: events and the time go in, and requests come out. journal/mesh.md says why it is like this.

1. Only what a source has announced is requested from it, so its silence means failure. (All
   stores get the same pieces, so a busy store may also be asked for what another has announced.)
2. The least busy source is asked for the lowest missing item that it has announced.
3. A source that owes replies must keep sending. If it misses its deadline it is *overdue*: others
   are asked for what it owes, and it gets no new request until it replies. If it never does, it is
   disconnected. Bytes may be mere padding, so in the region no request is waited on for ever.
4. An item should cross the link between regions once. So a relay asks a store only for the items
   that it owns, and that no other relay of its region holds or is fetching. It uses one store until
   that has a full queue, since pieces that share the link would all arrive late.
5. A round trip over the link takes long. For a delta that is being published, a relay places a
   *standing request* for its items, and the store sends each as it arrives. An item is owed, and
   rule 3 applies, from the moment that any store announces it.
6. A series is *awaited* once a node needs it, which is after its commit. If no item of its version
   or an earlier one, and no snapshot piece, then arrives for a while, the series has *stalled*.
   A relay then ignores rule 4, and a worker asks its relays for help.
"""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum
from itertools import accumulate, cycle, product
from typing import NamedTuple

from weightrelay.codec.piece import PIECES_PER_RANGE, Item, attempt_of, is_compacted
from weightrelay.protocol.announcements import ALL, ItemSet, Series, locate, lowest, positions


@dataclass(frozen=True)
class Timing:
    """Every duration that has a say in how a node gets its pieces."""

    # Announcements are sent in batches, at least this far apart.
    announce_s: float = 0.02
    # Over the link they are only a check on standing requests, and their bytes count.
    link_announce_s: float = 0.5
    # Deadlines are looked at this often.
    tick_s: float = 0.25
    # A source in the node's own region that owes a reply may be silent for this long,
    deadline_s: float = 1.0
    # and a store beyond the link for this long. A relay whose heartbeat is this late is down.
    link_deadline_s: float = 2.5
    # The wait of rule 6. For workers it is only an upper limit: see `worker_timing`.
    stall_s: float = 5.0
    # Subscribers send a heartbeat this often, and give a new connection this long to open.
    heartbeat_s: float = 5.0
    # The relays of a region must notice each other's failure quickly, so they send one this often.
    relay_heartbeat_s: float = 0.5
    # A worker has many peers, and one that is silent does no harm, so it sends them one this often.
    peer_heartbeat_s: float = 30.0
    # A connection is closed when a heartbeat or a reply is this late.
    # A source in the region is overdue once a request is this old, whatever it has been sending.
    disconnect_s: float = 15.0


TIMING = Timing()


def worker_timing(min_publish_interval_s: float) -> Timing:
    """A worker may be only three versions behind, so it waits no longer than one version may take.

    That interval is a third of `lease_s`, and so 5 s by default. A relay's `Tracker` uses it too.
    """
    return Timing(stall_s=min(max(min_publish_interval_s, TIMING.deadline_s), TIMING.stall_s))


def sibling_silence_s(lease_s: float) -> float:
    """A relay whose heartbeat is this late is down. Its sibling must have taken over its share
    before workers are more than three versions behind, which can take as little as a lease."""
    return min(max(lease_s / 2, TIMING.deadline_s), TIMING.link_deadline_s)


# A source is making progress as long as it is at most this many times slower than is usual.
_SLOWDOWN = 6
# The usual pace is that of this many recent replies.
_PACE_REPLIES = 16
_PIPELINED_SAMPLES = 4
# However slow the link is, a store may owe this many, so that a small delta needs only one store.
_LEAST_LINK_DEPTH = 10
# The standing requests that a store and a relay each remember on one connection.
STANDING_SERIES = 16


class Kind(NamedTuple):
    """How one kind of source is used."""

    depth: int  # the most requests that it may owe at once
    is_across_link: bool = False


PEER = Kind(depth=2)  # Few, so that an item can still go to a peer that announces it later.
SERVER = Kind(depth=6)  # a relay or a store in the node's own region
ACROSS_LINK = Kind(depth=32, is_across_link=True)  # enough to fill a long, fast link


class State(Enum):
    IDLE = "owes nothing"
    SENDING = "owes replies, and is within its deadline"
    OVERDUE = "has missed its deadline"


class TickResult(NamedTuple):
    to_disconnect: list[str]
    stalled: list[Series]


class _Pace:
    """The seconds that a byte has lately taken to come from one source.

    It is the median over bytes. A mean would let one slow source set the pace that it is held to.
    """

    def __init__(self) -> None:
        self._replies = deque[tuple[float, int]](maxlen=_PACE_REPLIES)
        self._s_per_byte = math.inf
        self._reply_bytes = math.inf

    def add(self, size_bytes: int, took_s: float) -> None:
        if size_bytes:
            self._replies.append((took_s / size_bytes, size_bytes))
            paces, sizes = zip(*sorted(self._replies), strict=True)
            middle = bisect_left(list(accumulate(sizes)), sum(sizes) / 2)
            self._s_per_byte, self._reply_bytes = paces[middle], sizes[middle]

    def samples_wanted(self, long_s: float) -> int:
        """A lone reply that was not long may have been all round trip. Only replies that follow
        each other closely then show the pace."""
        if not self._replies:
            return 1
        is_short = self._reply_bytes * self._s_per_byte < long_s
        return _PIPELINED_SAMPLES if len(self._replies) == 1 and is_short else 0

    @property
    def usual_allowance_s(self) -> float:
        return _SLOWDOWN * self._reply_bytes * self._s_per_byte

    def replies_in(self, duration_s: float) -> float:
        """How many usual replies come in this time. Before any have been timed, no limit."""
        reply_s = self._s_per_byte * self._reply_bytes
        return duration_s / reply_s if 0 < reply_s < math.inf else math.inf

    def allowance_s(self, size_bytes: int) -> float:
        """How long this many bytes may take. Before any have been timed, there is no limit."""
        return _SLOWDOWN * max(size_bytes, 1) * self._s_per_byte


@dataclass(eq=False)
class _Source:
    name: str
    kind: Kind
    state: State = State.IDLE
    announced: ItemSet = field(default_factory=ItemSet)
    crossing: ItemSet = field(default_factory=ItemSet)
    requested: ItemSet = field(default_factory=ItemSet)
    standing: ItemSet = field(default_factory=ItemSet)  # and not yet owed
    requested_at_s: dict[Item, float] = field(default_factory=dict)  # oldest first
    refusals: int = 0  # of items that it had announced, since its last delivery
    # What a store has refused that only other stores had announced, since it was last idle.
    lacking: ItemSet = field(default_factory=ItemSet)
    deadline_s: float = 0.0
    reply_began_s: float = 0.0
    reply_bytes: int = 0  # that have arrived since then

    @property
    def owed(self) -> int:
        return len(self.requested_at_s)

    @property
    def is_reliable(self) -> bool:
        return self.state is not State.OVERDUE and not self.refusals


@dataclass
class _Want:
    bits: int = 0
    is_awaited: bool = False  # Otherwise it is only being fetched ahead of need, and can't stall.
    stalls_at_s: float = math.inf
    stalled: int = 0  # the items that were wanted when it stalled
    awaited_since_s: float = math.inf
    largest_bytes: int = 0  # of its awaited items, as far as their sizes are known

    @property
    def is_pending(self) -> bool:
        """Its pieces aren't all known yet, so the bits come from ALL, which is negative."""
        return self.bits < 0


class Scheduler:
    def __init__(
        self, owned: Callable[[Series], int] = lambda _: ALL, timing: Timing = TIMING
    ) -> None:
        """`owned` gives the items of a series that this relay should bring over the link."""
        self._owned = owned
        self._timing = timing
        self._sources: dict[str, _Source] = {}
        self._wants: dict[Series, _Want] = {}
        self._region_pace, self._link_pace = _Pace(), _Pace()
        self.crossing = ItemSet()  # what has been requested over the link, for other relays to know

    # Events.

    def want(self, series: Series, bits: int, now_s: float, *, is_awaited: bool) -> None:
        """Replaces what is wanted of a series. Bits from ALL stand for whatever is announced."""
        want = self._wants.setdefault(series, _Want())
        want.bits, want.is_awaited = bits, is_awaited
        want.stalled &= bits
        if is_awaited and want.stalls_at_s == math.inf:
            want.awaited_since_s, want.stalls_at_s = now_s, now_s + self._timing.stall_s

    def sized(self, series: Series, size_bytes: int) -> None:
        """An item that is wanted of this series is about this large."""
        if want := self._wants.get(series):
            want.largest_bytes = max(want.largest_bytes, size_bytes)

    def connected(self, name: str, kind: Kind) -> None:
        self._sources[name] = _Source(name, kind)

    def disconnected(self, name: str, now_s: float) -> ItemSet:
        """Returns what it had announced."""
        source = self._sources.pop(name)
        if source.owed and source.reply_bytes:  # It may be the network that has become slow.
            self._pace_of(source).add(source.reply_bytes, now_s - source.reply_began_s)
        for series in [*source.requested.series, *source.standing.series]:
            self._update_crossing(series)
        return source.announced

    def announced(self, name: str, series: Series, held: int, crossing: int = 0) -> None:
        source = self._sources[name]
        source.announced[series], source.crossing[series] = held, crossing

    def fell_silent(self, name: str) -> None:
        """A relay has missed its heartbeats, so what it had requested must cross for another."""
        self._sources[name].crossing = ItemSet()

    def received(self, name: str, size_bytes: int, now_s: float) -> None:
        """Bytes have arrived, which puts off the deadline: a large piece may take as long as it
        needs. In the region they count for their size, so that a trickle doesn't."""
        source = self._sources[name]
        source.reply_bytes += size_bytes
        if size_bytes:
            is_far, deadline_s = source.kind.is_across_link, self._deadline_for(source, now_s)
            earned_s = math.inf if is_far else self._region_pace.allowance_s(size_bytes)
            source.deadline_s = min(deadline_s, source.deadline_s + earned_s)

    def checking(self, name: str, now_s: float) -> None:
        """This node is still busy with the source's last reply, which is not the source's fault."""
        source = self._sources[name]
        source.deadline_s = self._deadline_for(source, now_s)

    def delivered(self, name: str, item: Item, size_bytes: int, now_s: float) -> None:
        """The source has sent the item, and it was not found to be wrong."""
        source, (series, position) = self._sources[name], locate(item)
        if position or not source.kind.is_across_link:  # A manifest times only the round trip.
            self._pace_of(source).add(size_bytes, now_s - source.reply_began_s)
        earned_until_s = source.deadline_s + self._pace_of(source).allowance_s(size_bytes)
        self._replied(source, item, now_s)
        # A peer earns time only for its bytes, so small replies can't keep renewing its deadline.
        if source.kind is PEER:
            source.deadline_s = min(source.deadline_s, earned_until_s)
        source.refusals = 0
        if want := self._wants.get(series):
            want.bits &= ~(1 << position)
        self._put_off_stalls(item, size_bytes, now_s)

    def refused(self, name: str, item: Item, now_s: float) -> None:
        source = self._sources[name]
        if source.kind.is_across_link and item not in source.announced:
            source.lacking.add(item)
        else:
            source.refusals += 1
            source.announced.discard(item)
        self._replied(source, item, now_s)

    def tick(self, now_s: float) -> TickResult:
        return TickResult(self._check_deadlines(now_s), self._check_stalls(now_s))

    # Decisions.

    def requests(self, now_s: float) -> list[tuple[str, Item]]:
        """What to request now, and from whom. The caller must send them all."""
        missing = {series: self._unrequested(series) for series in self._wants}
        if not (missing := {series: bits for series, bits in missing.items() if bits}):
            return []
        ready = [source for source in self._sources.values() if self._has_room(source)]
        requests = []
        while ready:
            source = min(ready, key=_preference)
            offered = {
                series: bits & self._may_ask(source, series) for series, bits in missing.items()
            }
            if item := self._most_urgent(offered):
                series, position = locate(item)
                missing[series] &= ~(1 << position)
                self._request(source, item, now_s)
                requests.append((source.name, item))
            if not (item and self._has_room(source)):
                ready.remove(source)
        return requests

    def place_standing_requests(
        self, series: Series, ranges: int, stores: list[str]
    ) -> list[tuple[str, int]]:
        """What to ask each store for. The first of `stores` gets all, unless it is a large delta.

        A relay that is still fetching older deltas places none, as it may yet skip this version.
        """
        sources = [self._sources[name] for name in stores if name in self._sources]
        sources = [store for store in sources if store.is_reliable]
        if not sources or any(not it.compacted for s in sources for it in s.requested.series):
            return []
        bits = self._unrequested(series) & self._own_share(series)
        sources.sort(key=lambda store: store.owed)  # One may be busy with a keyframe.
        for store, turn in zip(cycle(sources), _in_turns(ranges, 2 * sources[0].kind.depth)):
            store.standing[series] |= bits & turn
        for store in sources:
            for old in store.standing.series[:-STANDING_SERIES]:
                store.standing[old] = 0
        self._update_crossing(series)
        return [(store.name, bits) for store in sources if (bits := store.standing[series])]

    def fall_due(self, now_s: float) -> list[tuple[str, Series, int]]:
        """The items of standing requests that have just become owed. The caller tells the store."""
        due = []
        stores = self._stores()
        for store, series in product(stores, self._wants):
            if bits := store.standing[series] & _union([it.announced[series] for it in stores]):
                for item in series.items(bits):
                    self._request(store, item, now_s)
                due.append((store.name, series, bits))
        return due

    def is_reply(self, name: str, item: Item, now_s: float) -> bool:
        """Whether the source may send this. If it is of a standing request, the rest is owed."""
        source = self._sources[name]
        if item in source.standing:
            self._request(source, item, now_s)
        return item in source.requested

    def oldest_crossing(self) -> float:
        """The oldest version of which a store owes something over the link, or infinity."""
        stores = self._stores()
        return min((it.version for s in stores for it in s.requested.series), default=math.inf)

    def is_crossing_for_sibling(self, series: Series) -> bool:
        """Whether any of its pieces is. Every relay that starts fetches old manifests."""
        return any(source.crossing[series] >> 1 for source in self._in_region())

    def state_of(self, name: str) -> State:
        return self._sources[name].state if name in self._sources else State.IDLE

    def announced_by(self, name: str, series: Series) -> int:
        return self._sources[name].announced[series] if name in self._sources else 0

    def announced_by_any(self, series: Series) -> int:
        return _union([source.announced[series] for source in self._sources.values()])

    def announced_series(self, *, by_stores: bool = False) -> list[Series]:
        """Any other source may have made up thousands."""
        sources = self._stores() if by_stores else self._sources.values()
        return list({series: None for source in sources for series in source.announced.series})

    def available(self, series: Series) -> int:
        """What sources in this region have announced, or are sending, if they can be believed.

        An honest one refuses a whole queue of requests if it has moved on while they waited.
        """
        return _union(
            [
                source.announced[series] | source.requested[series]
                for source in self._sources.values()
                if source.state is not State.OVERDUE
                and source.refusals <= source.kind.depth
                and not source.kind.is_across_link
            ]
        )

    def is_available(self, item: Item) -> bool:
        series, position = locate(item)
        return bool(self.available(series) >> position & 1)

    # Choosing.

    def _stores(self) -> list[_Source]:
        """The sources across the link."""
        return [source for source in self._sources.values() if source.kind.is_across_link]

    def _in_region(self) -> list[_Source]:
        return [source for source in self._sources.values() if not source.kind.is_across_link]

    def _has_room(self, source: _Source) -> bool:
        """A request can't be taken back. If a store's queue were long in seconds, and its share of
        the link small, the next version would overtake the pieces in it."""
        depth: float = source.kind.depth
        if source.kind.is_across_link:
            timely = self._link_pace.replies_in(self._timing.link_deadline_s)
            depth = min(depth, max(timely, _LEAST_LINK_DEPTH))
        return source.state is not State.OVERDUE and source.owed < depth

    def _unrequested(self, series: Series) -> int:
        """What an overdue source owes counts as unrequested, so that another is asked too."""
        bits = self._wants[series].bits if series in self._wants else 0
        for source in self._sources.values() if bits else ():
            if source.state is not State.OVERDUE:
                bits &= ~(source.requested[series] | source.standing[series])
        return bits

    def _may_ask(self, source: _Source, series: Series) -> int:
        if not source.kind.is_across_link:
            return source.announced[series]
        stores = [store for store in self._stores() if store.is_reliable]
        if not source.owed and any(store.owed and self._has_room(store) for store in stores):
            return 0
        # A busy store's announcements arrive late, behind its pieces, so the others' count too.
        announcers = stores if source.owed and source.is_reliable else [source]
        announced = _union([store.announced[series] for store in announcers])
        announced &= source.announced[series] | ~source.lacking[series]
        return announced & (self._own_share(series) | self._wants[series].stalled)

    def _own_share(self, series: Series) -> int:
        """What this relay owns, and no other relay holds or is fetching."""
        near = self._in_region()
        taken = [it.announced[series] | it.crossing[series] for it in near if it.is_reliable]
        return self._owned(series) & ~_union(taken)

    def _most_urgent(self, offered: dict[Series, int]) -> Item | None:
        """Deltas come before snapshots, and versions that are still being published come last.

        A worker takes each span through a whole chain before it begins the next span. So among the
        deltas of a chain the position counts first, and the worker can build as they arrive.
        A version that was wanted while pending is part of the chain once a later one is.
        """
        chain = (it for it, want in self._wants.items() if not (want.is_pending or it.compacted))
        chain_end = max((series.version for series in chain), default=0)

        def urgency(series: Series) -> tuple[bool, int, int, int]:
            is_ahead = self._wants[series].is_pending and series.version > chain_end
            turn = series.version if is_ahead else 0
            return series.compacted, turn, lowest(offered[series]), series.version

        series = min((series for series in offered if offered[series]), key=urgency, default=None)
        return series.item_at(lowest(offered[series])) if series else None

    # A source's states.

    def _request(self, source: _Source, item: Item, now_s: float) -> None:
        source.standing.discard(item)
        source.requested.add(item)
        source.requested_at_s[item] = now_s
        if source.kind.is_across_link:
            self.crossing.add(item)
        if source.state is State.IDLE:
            self._await_reply(source, now_s)

    def _replied(self, source: _Source, item: Item, now_s: float) -> None:
        source.requested.discard(item)
        del source.requested_at_s[item]
        if source.kind.is_across_link:
            self.crossing.discard(item)
        if source.owed:
            self._await_reply(source, now_s)
        else:
            source.state, source.lacking = State.IDLE, ItemSet()

    def _update_crossing(self, series: Series) -> None:
        """A standing request names indexes that may never be used, so it counts while wanted."""
        stores = self._stores()
        standing = [store.standing[series] for store in stores if series in self._wants]
        self.crossing[series] = _union([*(store.requested[series] for store in stores), *standing])

    def _await_reply(self, source: _Source, now_s: float) -> None:
        source.state, source.deadline_s = State.SENDING, self._deadline_for(source, now_s)
        source.reply_began_s, source.reply_bytes = now_s, 0

    def _check_deadlines(self, now_s: float) -> list[str]:
        """An overdue store is disconnected at once, or what it owes could cross the link twice."""
        to_disconnect = []
        for source in self._sources.values():
            if not source.owed:
                continue
            is_far, late_s = source.kind.is_across_link, now_s - source.deadline_s
            oldest_s = now_s - next(iter(source.requested_at_s.values()))
            if late_s > 0 or (not is_far and oldest_s > self._timing.disconnect_s):
                source.state = State.OVERDUE
            if late_s > (0 if is_far else self._timing.disconnect_s):
                to_disconnect.append(source.name)
        return to_disconnect

    def _deadline_for(self, source: _Source, now_s: float) -> float:
        timing = self._timing
        return now_s + (timing.link_deadline_s if source.kind.is_across_link else timing.deadline_s)

    def _pace_of(self, source: _Source) -> _Pace:
        return self._link_pace if source.kind.is_across_link else self._region_pace

    # Stalls.

    def _put_off_stalls(self, item: Item, size_bytes: int, now_s: float) -> None:
        """A fleet that is merely slow must not fall back, so any delivery counts as progress, and
        for later versions too, which are queued behind it. It doesn't count for earlier versions:
        peers may have evicted those. But a snapshot piece does, as it takes their place.

        A relay knows how fast the link is. It counts a delivery for what that would have taken to
        cross, so that another relay can't hold it up by passing on a piece now and then.
        """
        pace = self._link_pace  # If it was timed on small replies, it overstates a large one.
        earned_s = min(
            pace.allowance_s(size_bytes), pace.usual_allowance_s + self._timing.deadline_s
        )
        latest_s = now_s + self._timing.stall_s + (0 if earned_s == math.inf else earned_s)
        for series, want in self._wants.items():
            counts = is_compacted(item) or attempt_of(item).version <= series.version
            if counts and want.stalls_at_s != math.inf:
                earned_until_s = min(latest_s, want.stalls_at_s + earned_s)
                want.stalls_at_s = max(want.stalls_at_s, earned_until_s)

    def _check_stalls(self, now_s: float) -> list[Series]:
        """A stall's timer is stopped only here, so it survives short gaps between awaited items."""
        crossing_version = self.oldest_crossing()
        stalled = []
        for series, want in list(self._wants.items()):
            if not want.bits:
                del self._wants[series]
                self._update_crossing(series)
            elif not want.is_awaited:
                want.stalls_at_s = math.inf
            elif crossing_version <= series.version:  # The link is what it is waiting for.
                want.stalls_at_s = max(want.stalls_at_s, now_s + self._timing.stall_s)
            elif (late_s := now_s - self._crossing_time_s(series, want)) >= want.stalls_at_s:
                want.stalled, want.stalls_at_s = want.bits, now_s + self._timing.stall_s
                stalled.append(series)
            elif late_s >= want.awaited_since_s + self._timing.stall_s:
                self._measure_link(series, want)
        return stalled

    def _crossing_time_s(self, series: Series, want: _Want) -> float:
        """On a slow link, another relay has nothing to show until its first piece has crossed. It
        is given the time for that, but not so much that a false claim could hold the region up."""
        near = self._in_region()
        if not (want.largest_bytes and any(it.crossing[series] & want.bits for it in near)):
            return 0.0
        usual_s = self._link_pace.allowance_s(want.largest_bytes) / _SLOWDOWN
        return 2 * min(usual_s, self._timing.stall_s)

    def _measure_link(self, series: Series, want: _Want) -> None:
        """A relay that has never used the link can't tell whether the link is slow or another relay
        is dawdling. So it crosses for the last items, which the other would reach last."""
        count = self._link_pace.samples_wanted(self._timing.deadline_s)
        if count and not (series.compacted or want.stalled & want.bits):
            announced = _union([store.announced[series] for store in self._stores()])
            for position in list(positions(self._unrequested(series) & announced))[-count:]:
                want.stalled |= 1 << position


def _preference(source: _Source) -> tuple[int, int, int]:
    """Stores come first, since all that they may be asked for is what the region can't supply."""
    if source.kind.is_across_link:
        return source.refusals, 0, -source.owed
    return source.refusals, 1, source.owed


def _in_turns(ranges: int, per_turn: int) -> list[int]:
    """Divides the positions of a delta into bitmaps of at most `per_turn` ranges each. They are
    interleaved, so that all have work from the start. The manifest goes with the first."""
    count, run = -(-ranges // per_turn), 8 * PIECES_PER_RANGE
    turns, every_position = [1] + [0] * (count - 1), (2 << ranges * PIECES_PER_RANGE) - 1
    for number, start in enumerate(range(1, ranges * PIECES_PER_RANGE, run)):
        turns[number % count] |= ((1 << run) - 1) << start & every_position
    return turns


def _union(bitmaps: list[int]) -> int:
    union = 0
    for bits in bitmaps:
        union |= bits
    return union
