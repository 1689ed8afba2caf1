"""Which item to request from which source, and when to give up on a source.

Workers, relays, stores and the fan-out simulator all run this class. It does no I/O and reads no
clock: events and the time go in, and requests come out. journal/mesh.md says why it is like this.

1. Only what a source has announced is requested from it, so its silence means failure. (All
   stores get the same pieces, so a busy store may also be asked for what another has announced.)
2. The least busy source is asked for the lowest missing item that it has announced.
3. A source that owes replies must keep sending. If it misses its deadline it is *overdue*: others
   are asked for what it owes, and it gets no new request until it replies. If it never does, it is
   disconnected. Bytes may be mere padding, so in the region no request is waited on for ever.
4. An item should cross the link between regions once, and the oldest version first. A relay tells
   the others of its region what it holds or has requested, and they leave that alone. It requests
   only what a store can send in half a second, so the rest stays free for whoever has room. Its
   own share is its to take at once, and another's once that has lain untaken for a second.
5. A round trip over the link takes long. For a delta that is being published, a relay places a
   *standing request* for its items, and the store sends each as it arrives. An item is owed, and
   rule 3 applies, from the moment that any store announces it.
6. A series is *awaited* once a node needs it, which is after its commit. If no item of its version
   or an earlier one, and no snapshot piece, then arrives for a while, the series has *stalled*.
   A worker then asks its relays for help. A relay ignores rule 4 if a worker is waiting for the
   series. If none is, the workers have had it from the other relays, and it is *left* to those.
"""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Collection, Container, Iterable, Mapping
from dataclasses import dataclass, field
from enum import Enum
from functools import lru_cache, reduce
from itertools import accumulate, cycle, filterfalse, islice, product
from operator import and_
from typing import NamedTuple

from weightrelay.codec.piece import PIECES_PER_RANGE, Item, attempt_of, is_compacted
from weightrelay.protocol.announcements import (
    ALL,
    Announcement,
    ItemSet,
    Series,
    locate,
    lowest,
    positions,
    unpack,
)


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
    # and a store beyond the link for this long, unless the link is so slow that its queue takes
    # longer. A relay whose heartbeat is this late is down.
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
_TELLING_BYTES = 16 << 10
# A store may owe as many items as it has sent in this time, and this many more. It must be longer
# than the round trip. But a request can't be taken back, and a relay that freezes wastes them all.
_LINK_QUEUE_S, _SPARE_LINK_DEPTH = 0.5, 3
# However slow its link, a router may queue 64 packets, and one that it drops waits for them again.
_ROUTER_QUEUE_BYTES = 256 << 10
# Connections share a link very unevenly, so a relay uses one. But near this rate it may be TCP's
# buffers that hold a connection back, and not the link.
_CONNECTION_BYTES_PER_S = 16e6
# The standing requests that a store and a relay each remember on one connection.
STANDING_SERIES = 16
# Nobody signs a pending version or an announcement, so a store may claim any size. Standing
# requests cover half a TB of weights, and their items become owed this many at a time.
_MOST_STANDING_RANGES, _MOST_DUE = 4096, 1024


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
    left: list[Series]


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

    def forget_if_slower(self, size_bytes: int, took_s: float) -> None:
        """Or a few large replies from before a drop in the rate would set the pace for long. A
        small one may just have been held up."""
        if size_bytes >= _TELLING_BYTES and took_s > self.allowance_s(size_bytes) / 2:
            self._replies.clear()

    def samples_wanted(self, long_s: float) -> int:
        """A lone reply that was not long may have been all round trip. Only replies that follow
        each other closely then show the pace."""
        if not self._replies:
            return 1
        is_short = self._reply_bytes * self._s_per_byte < long_s
        return _PIPELINED_SAMPLES if len(self._replies) == 1 and is_short else 0

    @property
    def usual_reply_s(self) -> float:
        return self._reply_bytes * self._s_per_byte

    def usual_s(self, size_bytes: int) -> float:
        """How long this many bytes take. Before any have been timed, it is infinite."""
        return max(size_bytes, 1) * self._s_per_byte

    def allowance_s(self, size_bytes: int) -> float:
        return _SLOWDOWN * self.usual_s(size_bytes)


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
    # What a store has owed for `link_deadline_s`, and whether another source has sent some of it.
    late: ItemSet = field(default_factory=ItemSet)
    is_overtaken: bool = False
    sent: deque[tuple[float, int]] = field(default_factory=deque)  # by a store: when, and the bytes
    # The bytes that a store has sent in each tick of the last `stall_s`.
    tick_bytes: deque[int] = field(default_factory=deque)
    busy_ticks: int = 0  # for which it has owed something
    lone_ticks: int = 0  # and its connection has been the only one that the region is using
    silent_ticks: int = 0  # for which a relay has been down
    deadline_s: float = 0.0
    replied_at_s: float = -math.inf
    reply_began_s: float = 0.0
    reply_bytes: int = 0  # that have arrived since then
    last_bytes_per_s: float = math.inf  # of its last reply, unless that was old, small or brief

    @property
    def owed(self) -> int:
        return len(self.requested_at_s)

    @property
    def owes_pieces(self) -> bool:
        return any(self.requested[series] > 1 for series in self.requested.series)

    @property
    def is_reliable(self) -> bool:
        return self.state is not State.OVERDUE and not self.refusals

    @property
    def room(self) -> int:
        depth = self.kind.depth
        if self.kind.is_across_link:
            depth = min(depth, len(self.sent) + _SPARE_LINK_DEPTH)
        return 0 if self.state is State.OVERDUE else max(0, depth - self.owed)

    @property
    def is_saturated(self) -> bool:
        """Whether a store may be sending all that one connection can."""
        is_fast = sum(size for _, size in self.sent) / _LINK_QUEUE_S >= _CONNECTION_BYTES_PER_S
        is_deep = len(self.sent) + _SPARE_LINK_DEPTH >= self.kind.depth
        return not self.room and (is_fast or is_deep)

    def forget_sent(self, now_s: float) -> None:
        while self.sent and self.sent[0][0] < now_s - _LINK_QUEUE_S:
            self.sent.popleft()


@dataclass
class _Want:
    bits: int = 0
    is_awaited: bool = False  # Otherwise it is only being fetched ahead of need, and can't stall.
    stalls_at_s: float = math.inf
    stalled: int = 0  # the items that were wanted when it stalled
    awaited_since_s: float = math.inf
    largest_bytes: int = 0  # of its awaited items, as far as their sizes are known
    was_pending: bool = False
    is_hurried: bool = False  # A worker is late with it, so a relay may send what a peer owes.
    withheld_ticks: int = 0  # see `_check_withheld`
    # What a store had and no other relay had taken, at each recent tick, newest first.
    untaken: deque[int] = field(default_factory=deque)
    ripe: int = 0  # what has been so for longer than news of a request can take

    @property
    def is_pending(self) -> bool:
        """Its pieces aren't all known yet, so the bits come from ALL, which is negative."""
        return self.bits < 0


class Scheduler:
    def __init__(
        self,
        owned: Callable[[Series], int] = lambda _: ALL,
        timing: Timing = TIMING,
        *,
        is_needed: Callable[[Series], bool] = lambda _: True,
        rank: Callable[[str], int] = lambda _: 0,
    ) -> None:
        """The callables are for a relay. `owned` gives its share of a series, `is_needed` says
        whether a worker is waiting for one, and the store of the lowest `rank` is used first."""
        self._owned, self._is_needed, self._rank = owned, is_needed, rank
        self._timing, self._stall_ticks = timing, round(timing.stall_s / timing.tick_s)
        self._sources: dict[str, _Source] = {}
        self._stores: list[_Source] = []  # those of them that are across the link
        self._parted: dict[str, _Source] = {}  # relays that are heard only through the stores
        self.distrusted: Collection[str] = ()  # relays whose claims have proved empty
        self._wants: dict[Series, _Want] = {}
        self._region_pace, self._link_pace = _Pace(), _Pace()
        self._from_peers = deque[tuple[float, int]]()  # in the last `stall_s`: when, and the bytes
        self._former_s_per_byte = math.inf  # the link's pace when no store last owed anything
        self._overtaken_store = ""  # the last one, which is used last
        self.crossing = ItemSet()  # what has been requested over the link, for other relays to know

    # Events.

    def want(self, series: Series, bits: int, now_s: float, *, is_awaited: bool) -> None:
        """Replaces what is wanted of a series. Bits from ALL stand for whatever is announced."""
        want = self._wants.setdefault(series, _Want())
        want.bits, want.is_awaited = bits, is_awaited
        want.stalled &= bits
        want.was_pending |= want.is_pending
        if is_awaited and want.stalls_at_s == math.inf:
            want.awaited_since_s, want.stalls_at_s = now_s, now_s + self._timing.stall_s

    def sized(self, series: Series, size_bytes: int) -> None:
        """An item that is wanted of this series is about this large."""
        if want := self._wants.get(series):
            want.largest_bytes = max(want.largest_bytes, size_bytes)

    def hurry(self, series: Series) -> None:
        self._wants[series].is_hurried = True

    def connected(self, name: str, kind: Kind) -> None:
        self._sources[name] = _Source(name, kind)
        self._stores = [it for it in self._sources.values() if it.kind.is_across_link]

    def disconnected(self, name: str, now_s: float) -> ItemSet:
        """Returns what it had announced."""
        source = self._sources.pop(name)
        self._stores = [store for store in self._stores if store is not source]
        if source.owed and source.reply_bytes:  # It may be the network that has become slow.
            self._pace_of(source).add(source.reply_bytes, now_s - source.reply_began_s)
        for series in [*source.requested.series, *source.standing.series]:
            self._update_crossing(series)
        return source.announced

    def announced(self, name: str, series: Series, held: int, crossing: int = 0) -> None:
        source = self._sources[name]
        source.announced[series], source.crossing[series] = held, crossing
        source.silent_ticks = 0

    def parted(self, relays: Mapping[str, Iterable[Announcement]]) -> None:
        """These are now the relays that are up but out of reach, with what they have announced.
        Their manifests are of no use, as this relay needs its own."""
        self._parted = {name: _Source(name, SERVER) for name in relays}
        for name, relay in self._parted.items():
            for it in relays[name]:
                relay.announced[it.series] |= unpack(it.held) & ~1
                relay.crossing[it.series] |= unpack(it.crossing) & ~1

    def fell_silent(self, name: str) -> None:
        """A relay has missed its heartbeats, so what it had requested must cross for another."""
        self._sources[name].crossing = ItemSet()
        self._sources[name].silent_ticks += 1

    def received(self, name: str, size_bytes: int, now_s: float) -> None:
        """Bytes have arrived, which puts off the deadline: a large piece may take as long as it
        needs. In the region they count for their size, so that a trickle doesn't."""
        source = self._sources[name]
        source.reply_bytes += size_bytes
        if source.tick_bytes:
            source.tick_bytes[-1] += size_bytes
        if size_bytes:
            is_far, deadline_s = source.kind.is_across_link, self._deadline_for(source, now_s)
            earned_s = math.inf if is_far else self._region_pace.allowance_s(size_bytes)
            source.deadline_s = min(deadline_s, source.deadline_s + earned_s)

    def checking(self, name: str, now_s: float) -> None:
        """This node is still busy with the source's last reply, which is not the source's fault."""
        source = self._sources[name]
        source.deadline_s = self._deadline_for(source, now_s)

    def delivered(
        self, name: str, item: Item, size_bytes: int, now_s: float, since_s: float = math.inf
    ) -> None:
        """The source has sent the item, and it was not found to be wrong. It had been arriving
        `since_s`, which under a standing request may be long before it was known to be owed."""
        source, (series, position) = self._sources[name], locate(item)
        took_s = now_s - min(source.reply_began_s, max(since_s, source.replied_at_s))
        if not source.kind.is_across_link:
            self._region_pace.add(size_bytes, took_s)
            is_telling = size_bytes >= _TELLING_BYTES and took_s > self._timing.tick_s
            source.last_bytes_per_s = size_bytes / took_s if is_telling else math.inf
        elif position and self._times_the_link(source, took_s):
            # Under a limit a piece waits for the one before it, so it says little by itself.
            if took_s >= self._timing.deadline_s and source.kind == ACROSS_LINK:
                self._link_pace.forget_if_slower(size_bytes, took_s)
            self._link_pace.add(size_bytes, took_s)
        earned_until_s = source.deadline_s + self._pace_of(source).allowance_s(size_bytes)
        self._replied(source, item, now_s)
        # A peer earns time only for its bytes, so small replies can't keep renewing its deadline.
        if source.kind is PEER:
            source.deadline_s = min(source.deadline_s, earned_until_s)
            self._from_peers.append((now_s, size_bytes))
        source.refusals = source.silent_ticks = 0
        if source.kind.is_across_link:
            source.sent.append((now_s, size_bytes))
            source.forget_sent(now_s)
        for store in self._stores:
            if item in store.late:
                store.is_overtaken, self._overtaken_store = True, store.name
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
        self._age_the_link(now_s)
        self._age_the_region(now_s)
        return TickResult(self._check_deadlines(now_s), *self._check_stalls(now_s))

    # Decisions.

    def requests(self, now_s: float) -> list[tuple[str, Item]]:
        """What to request now, and from whom. The caller must send them all."""
        missing = {series: self._unrequested(series) for series in self._wants}
        missing = {it: bits for it, bits in missing.items() if bits or self._is_held_up(it)}
        ready = [source for source in self._sources.values() if source.room] if missing else []
        requests = []
        while ready:
            source = min(ready, key=self._preference)
            offered = {it: self._may_ask(source, it, bits) for it, bits in missing.items()}
            if item := self._most_urgent(offered, source.kind):
                series, position = locate(item)
                missing[series] &= ~(1 << position)
                self._request(source, item, now_s)
                requests.append((source.name, item))
            if not (item and source.room):
                ready.remove(source)
        return requests

    def place_standing_requests(
        self, series: Series, ranges: int, stores: list[str]
    ) -> list[tuple[str, int]]:
        """What to ask each store for. The first of `stores` gets all, unless it is a large delta.

        It is for the first piece of each range, which is all of a usual delta. The rest of a dense
        one would be many seconds of the link that no other relay could take over.
        A relay that is still fetching older deltas places none, as it may yet skip this version.
        """
        ranges = min(ranges, _MOST_STANDING_RANGES)
        sources = [self._sources[name] for name in stores if name in self._sources]
        sources = [store for store in sources if store.is_reliable]
        if not sources or any(not it.compacted for s in sources for it in s.requested.series):
            return []
        bits = self._unrequested(series) & self._owned(series) & ~self._taken(series)
        # One may be busy with a keyframe.
        sources.sort(key=lambda store: (store.name == self._overtaken_store, store.owed))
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
        stores = self._stores
        for store, series in product(stores, self._wants):
            bits = store.standing[series] & _union([it.announced[series] for it in stores])
            if bits and store.owed < _MOST_DUE:
                if bits.bit_count() > _MOST_DUE:
                    bits &= (1 << next(islice(positions(bits), _MOST_DUE, None))) - 1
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
        stores = self._stores
        return min((it.version for s in stores for it in s.requested.series), default=math.inf)

    def link_bytes_per_s(self) -> float:
        """What one connection has lately carried, or 0."""
        return 1 / max(self._link_pace.usual_s(1), 1e-12)

    def link_time_s(self, size_bytes: int) -> float:
        """How long an item takes to cross. Before any has, it is infinite."""
        pace = self._link_pace  # If it was timed on small replies, it overstates a large one.
        return min(pace.usual_s(size_bytes), pace.usual_reply_s + self._timing.deadline_s)

    def claimants(self, series: Series) -> list[str]:
        """The other relays that say that they hold, or have requested, what is wanted of it."""
        bits = self._wants[series].bits if series in self._wants else 0
        siblings = self._siblings()
        return [it.name for it in siblings if bits & (it.announced[series] | it.crossing[series])]

    def is_wanted(self, series: Series) -> bool:
        return series in self._wants

    def wanted(self) -> dict[Series, int]:
        return {series: want.bits for series, want in self._wants.items() if want.bits}

    def state_of(self, name: str) -> State:
        return self._sources[name].state if name in self._sources else State.IDLE

    def announced_by(self, name: str, series: Series) -> int:
        return self._sources[name].announced[series] if name in self._sources else 0

    def announced_by_any(self, series: Series) -> int:
        return _union([source.announced[series] for source in self._sources.values()])

    def announced_series(self, *, by_stores: bool = False) -> list[Series]:
        """Any other source may have made up thousands."""
        sources = self._stores if by_stores else self._sources.values()
        return list({series: None for source in sources for series in source.announced.series})

    def available(self, series: Series, kinds: Container[Kind] = (PEER, SERVER)) -> int:
        """What sources in this region have announced, or are sending, if they can be believed.

        An honest one refuses a whole queue of requests if it has moved on while they waited.
        """
        return _union(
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

    # Choosing.

    def _in_region(self) -> list[_Source]:
        return [source for source in self._sources.values() if not source.kind.is_across_link]

    def _preference(self, source: _Source) -> tuple[int, int, int, float]:
        """Stores come first, since they may be asked only for what the region can't supply."""
        if source.kind.is_across_link:
            rank = math.inf if source.name == self._overtaken_store else self._rank(source.name)
            return source.refusals, 0, -source.owed, rank
        return source.refusals, 1, source.owed, 0

    def _is_held_up(self, series: Series) -> bool:
        """Whether what has been requested of it may be requested from another source too."""
        want = self._wants[series]
        return want.is_hurried or any(want.stalled or it.late[series] for it in self._stores)

    def _unrequested(self, series: Series, of: Iterable[_Source] | None = None) -> int:
        """What an overdue source owes counts as unrequested, so that another is asked too."""
        bits = self._wants[series].bits if series in self._wants else 0
        for source in (self._sources.values() if of is None else of) if bits else ():
            if source.state is not State.OVERDUE:
                bits &= ~(source.requested[series] | source.standing[series])
        return bits

    def _may_ask(self, source: _Source, series: Series, unrequested: int) -> int:
        stores = self._stores
        if not source.kind.is_across_link:
            if stores and (late := _union([store.late[series] for store in stores])):
                unrequested |= late & self._unrequested(series, self._in_region())
            if self._wants[series].is_hurried and source.kind is SERVER:
                return self._may_ask_in_a_hurry(source, series, unrequested)
            return unrequested & source.announced[series]
        offered, stalled = self._offered_by(source, series), self._wants[series].stalled
        free = offered & unrequested & (self._free_to_take(series) | stalled)
        if free:  # After a stall another relay may be at work again, so its pieces come last.
            return free & (~self._taken(series) | 1) or free if stalled else free
        # Last of all it takes over from a slow store, and from a relay that has caused a stall.
        slow = [it for it in stores if it.late[series] and self._is_slow_beside(it, source)]
        owed = _union([it.late[series] for it in slow])
        quick = [it for it in stores if it not in slow]
        return offered & (
            owed & self._unrequested(series, [*quick, *self._in_region()])
            | stalled & self._unrequested(series, stores)
        )

    def _may_ask_in_a_hurry(self, relay: _Source, series: Series, unrequested: int) -> int:
        """It may be this worker's own NIC that is slow, and the relay may be serving hundreds. So
        it is asked for one item at a time: a queue would grow overdue, and be requested twice. It
        is asked only last for what peers owe. While they deliver more quickly than it last did, it
        is asked only for what they don't have, such as a piece that this worker is to seed."""
        peers_bytes_per_s = sum(size for _, size in self._from_peers) / self._timing.stall_s
        if relay.owed:
            return 0
        offered = relay.announced[series]
        if peers_bytes_per_s > relay.last_bytes_per_s:
            offered &= ~self.available(series, [PEER])
        relays = (it for it in self._sources.values() if it.kind is SERVER)
        return offered & unrequested or offered & self._unrequested(series, relays)

    def _offered_by(self, store: _Source, series: Series) -> int:
        stores = [it for it in self._stores if it.is_reliable]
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
            announced |= _union([it.announced[series] for it in stores]) & ~store.lacking[series]
        return announced

    def _needs_help(self, store: _Source) -> bool:
        """Only a second connection can tell a slow store from a slow link. Usually that is another
        relay's."""
        return store.is_saturated or store.lone_ticks > self._stall_ticks

    def _is_slow_beside(self, store: _Source, other: _Source) -> bool:
        """If it has been the only one in use, it can be compared only with the link as it was."""
        sent_bytes = max(1, sum(store.tick_bytes))
        if store.lone_ticks > self._stall_ticks and other is not store:
            return _SLOWDOWN * sent_bytes * self._former_s_per_byte < self._timing.stall_s
        is_known = store.busy_ticks > self._stall_ticks
        return is_known and _SLOWDOWN * sent_bytes < sum(other.tick_bytes)

    def _siblings(self) -> list[_Source]:
        """The other relays whose word counts. One that is merely slow still has what it holds.

        What a failed one held counts for a tick more, in which `Prefetcher` drops whole versions.
        """
        near = [it for it in self._in_region() if not it.refusals and it.silent_ticks < 2]
        return [it for it in (*near, *self._parted.values()) if it.name not in self.distrusted]

    def _taken(self, series: Series) -> int:
        """What another relay holds or has requested."""
        return _union([it.announced[series] | it.crossing[series] for it in self._siblings()])

    def _free_to_take(self, series: Series) -> int:
        """News of a request takes a moment to arrive, so the owner is left its next items."""
        owned, untaken = self._owned(series), ~self._taken(series)
        others = self._wants[series].ripe & self._unrequested(series) & untaken & ~owned
        if not (owned and others):  # One that owns nothing isn't sure that the others hear it.
            return owned & untaken
        count = sum(map(self._next_requests_of, self._siblings()))
        first = next(islice(positions(others), count, None), others.bit_length())
        return owned & untaken | others >> first << first

    def _next_requests_of(self, sibling: _Source) -> int:
        """How many it may make before this relay hears of them: one for each that is open, and
        one for each piece that its announcements may be queued behind."""
        count = sum((sibling.crossing[it] & w.bits).bit_count() for it, w in self._wants.items())
        return count and count + sibling.owed

    def _most_urgent(self, offered: dict[Series, int], kind: Kind) -> Item | None:
        """Deltas come before snapshots, and versions that are still being published come last.

        A worker takes each span through a whole chain before it begins the next span. So among the
        deltas of a chain the position counts first, and the worker can build as they arrive.
        A version that was wanted while pending is part of the chain once a later one is.

        But such versions are due one after the other, so they cross the link in their order, and
        ahead of any chain that a worker has missed.
        """
        chain = (it for it, want in self._wants.items() if not (want.is_pending or it.compacted))
        chain_end = max((series.version for series in chain), default=0)

        def urgency(series: Series) -> tuple[bool, float, int, int]:
            want = self._wants[series]
            if kind.is_across_link:
                turn = series.version if want.was_pending else math.inf
            else:
                turn = series.version if want.is_pending and series.version > chain_end else 0
            return series.compacted, turn, lowest(offered[series]), series.version

        series = min((series for series in offered if offered[series]), key=urgency, default=None)
        return series.item_at(lowest(offered[series])) if series else None

    def _age_the_region(self, now_s: float) -> None:
        while self._from_peers and self._from_peers[0][0] < now_s - self._timing.stall_s:
            self._from_peers.popleft()
        for source in self._sources.values():
            if source.replied_at_s < now_s - self._timing.disconnect_s:
                source.last_bytes_per_s = math.inf

    def _age_the_link(self, now_s: float) -> None:
        timing, stores = self._timing, self._stores
        if not stores:
            for want in self._wants.values():
                want.ripe = 0
                want.untaken.clear()
            return
        busy_count = sum(bool(store.owed) for store in stores)
        is_lone = busy_count == 1 and not any(map(self._next_requests_of, self._siblings()))
        if not busy_count:
            self._former_s_per_byte = self._link_pace.usual_s(1)
        for store in stores:
            store.forget_sent(now_s)
            store.lone_ticks = store.lone_ticks + 1 if is_lone and store.owed else 0
            store.busy_ticks = store.busy_ticks + 1 if store.owed else 0
            store.tick_bytes.append(0)
            if len(store.tick_bytes) > self._stall_ticks:
                store.tick_bytes.popleft()
            since_s = now_s - timing.link_deadline_s
            store.late = ItemSet(it for it, at_s in store.requested_at_s.items() if at_s < since_s)
        ticks = 1 + round((timing.deadline_s + self._news_delay_s(now_s)) / timing.tick_s)
        for series, want in self._wants.items():
            want.untaken.appendleft(want.bits & self._at_stores(series) & ~self._taken(series))
            if len(want.untaken) > ticks:
                want.untaken.pop()
            want.ripe = reduce(and_, islice(want.untaken, ticks)) * (len(want.untaken) >= ticks)

    def _news_delay_s(self, now_s: float) -> float:
        """Another relay's announcements queue behind the pieces that it owes this one."""
        asked_s = [next(iter(it.requested_at_s.values())) for it in self._siblings() if it.owed]
        return min(now_s - min(asked_s, default=now_s), self.link_queue_s())

    def link_queue_s(self) -> float:
        """How long a full queue may hold up a reply. It holds only a few replies, so this is
        seconds only on a link that needs a good part of a second for each."""
        pace = self._link_pace
        queue_s = min(pace.usual_s(_ROUTER_QUEUE_BYTES), _SLOWDOWN * pace.usual_reply_s)
        return 0.0 if queue_s == math.inf else min(queue_s, self._timing.disconnect_s)

    def _at_stores(self, series: Series) -> int:
        return _union([store.announced[series] for store in self._stores])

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
        source.replied_at_s = now_s
        if source.kind.is_across_link:
            self.crossing.discard(item)
            source.late.discard(item)
        if source.owed:
            self._await_reply(source, now_s)
        else:
            source.state, source.lacking = State.IDLE, ItemSet()

    def _update_crossing(self, series: Series) -> None:
        """A standing request names indexes that may never be used, so it counts while wanted."""
        stores = self._stores
        standing = [store.standing[series] for store in stores if series in self._wants]
        self.crossing[series] = _union([*(store.requested[series] for store in stores), *standing])

    def _await_reply(self, source: _Source, now_s: float) -> None:
        source.state, source.deadline_s = State.SENDING, self._deadline_for(source, now_s)
        source.reply_began_s, source.reply_bytes = now_s, 0

    def _check_deadlines(self, now_s: float) -> list[str]:
        """An overdue store is disconnected at once, or what it owes could cross the link twice. So
        is one that another source has overtaken, since nothing else takes a request back."""
        to_disconnect = []
        for source in self._sources.values():
            if not source.owed:
                source.is_overtaken = False
                continue
            is_far, late_s = source.kind.is_across_link, now_s - source.deadline_s
            oldest_s = now_s - next(iter(source.requested_at_s.values()))
            if late_s > 0 or (not is_far and oldest_s > self._timing.disconnect_s):
                source.state = State.OVERDUE
            if source.is_overtaken or late_s > (0 if is_far else self._timing.disconnect_s):
                to_disconnect.append(source.name)
        return to_disconnect

    def _deadline_for(self, source: _Source, now_s: float) -> float:
        if source.kind.is_across_link:
            return now_s + max(self._timing.link_deadline_s, self.link_queue_s())
        return now_s + self._timing.deadline_s

    def _times_the_link(self, store: _Source, took_s: float) -> bool:
        """A short reply with none behind it, like a manifest, times little but the round trip."""
        is_long = took_s >= self._timing.deadline_s
        return is_long or store.owed > 1 or self._link_pace.usual_reply_s == math.inf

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
        earned_s = self.link_time_s(size_bytes)
        latest_s = now_s + self._timing.stall_s + (0 if earned_s == math.inf else earned_s)
        for series, want in self._wants.items():
            counts = is_compacted(item) or attempt_of(item).version <= series.version
            if counts and want.stalls_at_s != math.inf:
                earned_until_s = min(latest_s, want.stalls_at_s + earned_s)
                want.stalls_at_s = max(want.stalls_at_s, earned_until_s)

    def _check_stalls(self, now_s: float) -> tuple[list[Series], list[Series]]:
        """Returns those that have stalled, and those that are left to the other relays.

        A stall's timer is stopped only here, so it survives short gaps between awaited items.
        """
        crossing_version = self._oldest_held_up_by_link(now_s)
        stalled, left = [], []
        for series, want in list(self._wants.items()):
            if not want.bits:
                del self._wants[series]
                self._update_crossing(series)
            elif not want.is_awaited:
                want.stalls_at_s = math.inf
            elif crossing_version <= series.version:
                want.stalls_at_s += self._timing.tick_s
                self._check_withheld(series, want)
            elif (late_s := now_s - self._passing_time_s(series, want)) < want.stalls_at_s:
                if late_s >= want.awaited_since_s + self._timing.stall_s and self._is_needed(
                    series
                ):
                    self._measure_link(series, want)
            elif self._is_needed(series):
                want.stalled, want.stalls_at_s = want.bits, now_s + self._timing.stall_s
                stalled.append(series)
            elif want.bits & 1:  # The relay needs the manifest for itself.
                want.stalled |= 1
            elif (bits := want.bits & self._at_stores(series)) and not bits & ~self._taken(series):
                left.append(series)
        return stalled, left

    def _check_withheld(self, series: Series, want: _Want) -> None:
        """A relay that has stopped using the link has had time to pass on what it holds. If the
        rest waited for a stall, the link would stand idle for it."""
        siblings = self._siblings()
        withheld = want.bits & _union([it.announced[series] for it in self._in_region()])
        is_idle = not any(map(self._next_requests_of, siblings))
        want.withheld_ticks = want.withheld_ticks + 1 if withheld and is_idle else 0
        withheld_s = want.withheld_ticks * self._timing.tick_s - self._passing_time_s(series, want)
        if withheld_s > self._timing.stall_s and self._is_needed(series):
            want.stalled |= withheld

    def _oldest_held_up_by_link(self, now_s: float) -> float:
        """The oldest version that is owed by a store with a full queue or a long reply. A request
        now and then is not enough, or a relay could give up its claims one by one."""
        since_s = now_s - self._timing.deadline_s
        busy = (it for it in self._stores if not it.room or it.reply_began_s < since_s)
        return min((it.version for s in busy for it in s.requested.series), default=math.inf)

    def _passing_time_s(self, series: Series, want: _Want) -> float:
        """Another relay has nothing to show until a piece has crossed the link and then reached
        this one. It is given the time for both. So that a false claim can't hold the region up,
        each counts for a stall at most, unless pieces have really been taking longer."""
        pace, near = self._link_pace, self._siblings()
        is_timed = pace.usual_reply_s < math.inf
        coming = _union([it.crossing[series] | it.requested[series] * is_timed for it in near])
        if not (self._stores and coming & want.bits):
            return 0.0
        if not want.largest_bytes:  # Its manifest may be queued behind pieces of unknown size.
            return 2 * pace.usual_reply_s if is_timed and want.bits & 1 else 0.0
        most_s = max(self._timing.stall_s, pace.usual_reply_s if is_timed else 0.0)
        both_s = 2 * min(pace.usual_s(want.largest_bytes), most_s)
        return both_s if both_s > self._timing.deadline_s else 0.0  # A stall has room for less.

    def _measure_link(self, series: Series, want: _Want) -> None:
        """A relay that has never used the link can't tell whether the link is slow or another relay
        is dawdling. So it crosses for the last items, which the other would reach last."""
        count = self._link_pace.samples_wanted(self._timing.deadline_s)
        if count and not (series.compacted or want.stalled & want.bits):
            unrequested = self._unrequested(series) & self._at_stores(series)
            for position in list(positions(unrequested))[-count:]:
                want.stalled |= 1 << position


@lru_cache(maxsize=4)
def _in_turns(ranges: int, per_turn: int) -> list[int]:
    """Divides the first pieces of a delta's ranges into bitmaps of at most `per_turn` each. They
    are interleaved, so that all have work from the start. The manifest goes with the first."""
    count = -(-ranges // per_turn)
    turns = [1] + [0] * (count - 1)
    for number in range(ranges):
        turns[number // 8 % count] |= 2 << number * PIECES_PER_RANGE
    return turns


def _union(bitmaps: list[int]) -> int:
    union = 0
    for bits in bitmaps:
        union |= bits
    return union
