"""Which item to request from which source, and when to give up on a source.

Workers, relays, stores and the fan-out simulator all run this class. It does no I/O and reads no
clock: events and the time go in, and requests come out. journal/mesh.md says why it is like this.

1. Only what a source has announced is requested from it, so its silence means failure. (A
   group's stores get the same pieces, so a busy one may be asked for what another has announced.)
2. The least busy source is asked for the lowest missing item that it has announced.
3. A source that owes replies must keep sending. If it misses its deadline it is *overdue*: others
   are asked for what it owes, and it gets no new request until it replies. If it never does, it is
   disconnected. Bytes may be mere padding, so in the region no request is waited on for ever.
4. An item should cross the link between regions once. So a relay asks a store only for the items
   that it owns, and that no other relay of its region holds or is fetching. Connections share a
   full link very unevenly, and a request can't be taken back. So a relay keeps to a short *window*
   of requests, uses one store unless the link is fast, and *claims* what a slower relay has left.
5. A round trip over the link takes long. For a delta that is being published, a relay places a
   *standing request* for its share of each range's first piece, and the store sends each as it
   arrives. An item is owed, and rule 3 applies, from the moment that any store announces it.
6. A series is *awaited* once a node needs it, which is after its commit. If no item of its version
   or an earlier one, and no snapshot piece, then arrives for a while, the series has *stalled*.
   A relay then ignores rule 4, and a worker asks its relays for help.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from enum import Enum
from itertools import cycle
from typing import NamedTuple

from weightrelay.codec.piece import PIECES_PER_RANGE, Item, attempt_of, is_compacted
from weightrelay.protocol.announcements import ALL, ItemSet, Series, locate, lowest, positions
from weightrelay.protocol.pace import SLOWDOWN, Pace, Window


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


class _Offer(NamedTuple):
    """An item that a source may be asked for. The least is the most urgent."""

    is_snapshot: bool
    turn: int  # A manifest waits for no earlier version.
    position: int
    series: Series


@dataclass(eq=False)
class _Source:
    name: str
    kind: Kind
    group: int  # of a store
    state: State = State.IDLE
    announced: ItemSet = field(default_factory=ItemSet)
    crossing: ItemSet = field(default_factory=ItemSet)
    requested: ItemSet = field(default_factory=ItemSet)
    standing: ItemSet = field(default_factory=ItemSet)  # and not yet owed
    fallen_due: ItemSet = field(default_factory=ItemSet)  # owed, of a standing request
    requested_at_s: dict[Item, float] = field(default_factory=dict)  # oldest first
    refusals: int = 0  # of items that it had announced, since its last delivery
    # What a store has refused that only other stores had announced, since it was last idle.
    lacking: ItemSet = field(default_factory=ItemSet)
    deadline_s: float = 0.0
    reply_began_s: float = 0.0
    reply_bytes: int = 0  # that have arrived since then
    asked_at_s: float = -math.inf

    @property
    def owed(self) -> int:
        return len(self.requested_at_s)

    @property
    def has_room(self) -> bool:
        return self.state is not State.OVERDUE and self.owed < self.kind.depth

    @property
    def is_reliable(self) -> bool:
        return self.state is not State.OVERDUE and not self.refusals

    def offers(self, series: Series, group: "Sequence[_Source]") -> int:
        """A busy store's announcements arrive late, behind its pieces, so its group's count too."""
        others = group if self.owed and self.is_reliable else ()
        theirs = _union([store.announced[series] for store in others if store.is_reliable])
        return self.announced[series] | theirs & ~self.lacking[series]


@dataclass
class _Want:
    bits: int = 0
    is_awaited: bool = False  # Otherwise it is only being fetched ahead of need, and can't stall.
    stalls_at_s: float = math.inf
    stalled: int = 0  # the items that were wanted when it stalled
    claimed: int = 0  # of another relay's share, and announced as if they had been requested
    adopted: int = 0  # those that were claimed a tick ago, and so may be requested
    awaited_since_s: float = math.inf
    largest_bytes: int = 0  # of its awaited items, as far as their sizes are known

    @property
    def is_pending(self) -> bool:
        """Its pieces aren't all known yet, so the bits come from ALL, which is negative."""
        return self.bits < 0


class Scheduler:
    def __init__(
        self,
        owned: Callable[[Series], int] = lambda _: ALL,
        timing: Timing = TIMING,
        group_of: Callable[[str], int] = lambda _: 0,
    ) -> None:
        """`owned` gives the items of a series that this relay should bring over the link."""
        self._owned, self._group_of = owned, group_of
        self._timing = timing
        self._sources: dict[str, _Source] = {}
        self._wants: dict[Series, _Want] = {}
        self._region_pace, self._link_pace = Pace(), Pace()
        self._window = Window(timing.deadline_s)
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
        self._sources[name] = _Source(name, kind, self._group_of(name))

    def disconnected(self, name: str, now_s: float) -> ItemSet:
        """Returns what the source had announced."""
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
        # A standing request brings every empty range at once, which would widen the window.
        if source.kind.is_across_link and item not in source.fallen_due:
            self._window.add(size_bytes, now_s)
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
        self._claim_for_window(self._window.size(now_s))
        return TickResult(self._check_deadlines(now_s), self._check_stalls(now_s))

    # Decisions.

    def requests(self, now_s: float) -> list[tuple[str, Item]]:
        """What to request now, and from whom. The caller must send them all."""
        missing = {it: self._unrequested(it) & self.announced_by_any(it) for it in self._wants}
        if not (missing := {series: bits for series, bits in missing.items() if bits}):
            return []
        # Stores come first, since all that they may be asked for is what the region can't supply.
        requests = self._ask_stores(missing, now_s)
        ready = [source for source in self._in_region() if source.has_room]
        while ready:
            source = min(ready, key=lambda it: (it.refusals, it.owed))
            if offer := self._best_offer(source, missing):
                requests.append(self._take(source, offer, missing, now_s))
            else:
                ready.remove(source)
        return requests

    def place_standing_requests(
        self, series: Series, ranges: range, stores: list[str]
    ) -> list[tuple[str, int]]:
        """What to ask one group for. The first of `stores` gets all, unless it is a large delta.

        A relay that is still fetching older deltas places none, as it may yet skip this version.
        """
        sources = [self._sources[name] for name in stores if name in self._sources]
        sources = [store for store in sources if store.is_reliable]
        if not sources or self.is_crossing_deltas():
            return []
        bits = self._unrequested(series) & self._own_share(series)
        sources.sort(key=lambda store: store.owed)  # One may be busy with a keyframe.
        for store, turn in zip(cycle(sources), _in_turns(ranges, bits, sources[0].kind.depth)):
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
        for series in self._wants if stores else ():
            announced = _union([store.announced[series] for store in stores])
            for store in stores:
                if bits := store.standing[series] & announced:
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

    def is_crossing_deltas(self) -> bool:
        return any(not it.compacted for store in self._stores() for it in store.requested.series)

    def state_of(self, name: str) -> State:
        return self._sources[name].state if name in self._sources else State.IDLE

    def announced_by(self, name: str, series: Series) -> int:
        return self._sources[name].announced[series] if name in self._sources else 0

    def announced_by_any(self, series: Series) -> int:
        return _union([source.announced[series] for source in self._sources.values()])

    def announced_series(self) -> list[Series]:
        return list({s: None for source in self._sources.values() for s in source.announced.series})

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

    def _ask_stores(self, missing: dict[Series, int], now_s: float) -> list[tuple[str, Item]]:
        """Fills the window. There may be dozens of stores, so this relay's share is worked out
        once, and only for what one of them can send."""
        stores, requests = self._stores(), list[tuple[str, Item]]()
        if not (owed := sum(store.owed for store in stores)):
            self._window.begin(now_s)
        room = self._window.size(now_s) - owed
        to_cross = {
            series: own
            for series, bits in (missing.items() if stores and room > 0 else ())
            if (own := bits & (self._own_share(series) | self._wants[series].stalled))
        }
        groups = defaultdict[int, list[_Source]](list)
        for store in stores if to_cross else ():
            groups[store.group].append(store)
        while groups and len(requests) < room:
            offers: dict[_Source, _Offer] = {}
            for number, group in list(groups.items()):
                in_use = group if self._window.is_fast(now_s) else _in_use_on_a_slow_link(group)
                found = {it: self._best_offer(it, to_cross, group) for it in in_use}
                offers |= {store: offer for store, offer in found.items() if offer}
                if not any(found.values()):
                    del groups[number]
            if offers:
                store = min(
                    offers, key=lambda it: (it.refusals, offers[it], it.owed, -it.asked_at_s)
                )
                requests.append(self._take(store, offer := offers[store], missing, now_s))
                to_cross[offer.series] &= missing[offer.series]
        return requests

    def _take(
        self, source: _Source, offer: _Offer, missing: dict[Series, int], now_s: float
    ) -> tuple[str, Item]:
        missing[offer.series] &= ~(1 << offer.position)
        self._request(source, item := offer.series.item_at(offer.position), now_s)
        return source.name, item

    def _unrequested(self, series: Series) -> int:
        """What an overdue source owes counts as unrequested, so that another is asked too."""
        bits = self._wants[series].bits if series in self._wants else 0
        for source in self._sources.values() if bits else ():
            if source.state is not State.OVERDUE:
                bits &= ~(source.requested[series] | source.standing[series])
        return bits

    def _own_share(self, series: Series) -> int:
        """What this relay owns or has adopted, and no other relay holds or is fetching."""
        adopted = self._wants[series].adopted if series in self._wants else 0
        return (self._owned(series) | adopted) & ~self._taken(series)

    def _taken(self, series: Series) -> int:
        near = self._in_region()
        return _union([it.announced[series] | it.crossing[series] for it in near if it.is_reliable])

    def _best_offer(
        self, source: _Source, missing: dict[Series, int], group: Sequence[_Source] = ()
    ) -> _Offer | None:
        """Versions that were wanted while pending come in their order. Those that were missed form
        a chain, and a worker takes each span through a whole chain before it begins the next. So
        among those the position counts first, and the worker can build as they arrive."""
        pending = [series.version for series, want in self._wants.items() if want.is_pending]
        offers = []
        for series, bits in missing.items() if source.has_room else ():
            if (position := lowest(bits & source.offers(series, group))) >= 0:
                turn = sum((it < series.version) + (it <= series.version) for it in pending)
                offers.append(_Offer(series.compacted, turn if position else 0, position, series))
        return min(offers, default=None)

    def _claim_for_window(self, room: int) -> None:
        """A relay that is running out of its own share claims the last items of a busy relay's,
        or it would go on to the next version and keep the link from this one. The owner may have
        just requested them, so they are requested only at the next tick, if it has not said so."""
        stores, near = self._stores(), [it for it in self._in_region() if it.is_reliable]
        backlog = 0  # of the other relays, which are left as many again
        for series in sorted(it for it in self._wants if stores and not it.compacted):
            want, owned = self._wants[series], self._owned(series)
            backlog += sum((it.crossing[series] & want.bits).bit_count() for it in near)
            free = self._unrequested(series) & ~self._taken(series)
            free &= _union([store.announced[series] for store in stores])
            want.adopted = want.claimed = want.claimed & free
            spare = free & ~(owned | want.claimed)
            room -= (free & ~spare).bit_count()
            # One that owns nothing is not known to be up, so its claims would not be heard.
            while owned and room > 0 and 0 < backlog < spare.bit_count():
                last = 1 << spare.bit_length() - 1
                want.claimed, spare, room = want.claimed | last, spare ^ last, room - 1
            self._update_crossing(series)

    # A source's states.

    def _request(self, source: _Source, item: Item, now_s: float) -> None:
        if item in source.standing:
            source.standing.discard(item)
            source.fallen_due.add(item)
        source.requested.add(item)
        source.requested_at_s[item] = source.asked_at_s = now_s
        if source.kind.is_across_link:
            self.crossing.add(item)
        if source.state is State.IDLE:
            self._await_reply(source, now_s)

    def _replied(self, source: _Source, item: Item, now_s: float) -> None:
        source.requested.discard(item)
        source.fallen_due.discard(item)
        del source.requested_at_s[item]
        if source.kind.is_across_link:
            self.crossing.discard(item)
        if source.owed:
            self._await_reply(source, now_s)
        else:
            source.state, source.lacking = State.IDLE, ItemSet()

    def _update_crossing(self, series: Series) -> None:
        """Standing requests and claims count for as long as the series is wanted."""
        stores, want = self._stores(), self._wants.get(series)
        planned = [want.claimed, *(store.standing[series] for store in stores)] if want else []
        self.crossing[series] = _union([*(store.requested[series] for store in stores), *planned])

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

    def _pace_of(self, source: _Source) -> Pace:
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
        usual_s = self._link_pace.allowance_s(want.largest_bytes) / SLOWDOWN
        return 2 * min(usual_s, self._timing.stall_s)

    def _measure_link(self, series: Series, want: _Want) -> None:
        """A relay that has never used the link can't tell whether the link is slow or another relay
        is dawdling. So it crosses for the last items, which the other would reach last."""
        count = self._link_pace.samples_wanted(self._timing.deadline_s)
        if count and not (series.compacted or want.stalled & want.bits):
            announced = _union([store.announced[series] for store in self._stores()])
            for position in list(positions(self._unrequested(series) & announced))[-count:]:
                want.stalled |= 1 << position


def _in_use_on_a_slow_link(group: list[_Source]) -> list[_Source]:
    """A connection that starts on a full link stays slow for seconds, so an idle store is left
    alone while a busy one of its group has room."""
    busy = [store for store in group if store.owed]
    return busy if any(store.is_reliable and store.has_room for store in busy) else group


def _in_turns(ranges: range, wanted: int, per_turn: int) -> list[int]:
    """Divides the wanted first pieces of these ranges into bitmaps of about `per_turn` at most.
    Those are all of a usual delta. The rest of a dense one must keep to the window, or no other
    relay could claim it. The bitmaps are interleaved, and the manifest goes with range 0."""
    firsts = [bit for number in ranges if (bit := wanted & 2 << number * PIECES_PER_RANGE)]
    count = max(-(-len(firsts) // per_turn), 1)
    turns = [wanted & 1 if 0 in ranges else 0] + [0] * (count - 1)
    for place, bit in enumerate(firsts):
        turns[place // 4 % count] |= bit
    return turns


def _union(bitmaps: list[int]) -> int:
    union = 0
    for bits in bitmaps:
        union |= bits
    return union
