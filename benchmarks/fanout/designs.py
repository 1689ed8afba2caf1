"""The ways to spread a version through a region."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from benchmarks.alternatives.shapes import Shape, seating_shaped
from benchmarks.fanout.events import Queue
from benchmarks.fanout.hosts import Fetch, Host, Piece
from weightrelay.protocol import fanout

ABSENT_S = 10.0  # as in relay/usher.py


class RelaysOnly:
    """Says whom the workers of one region fetch from. The other designs improve on it."""

    def __init__(self, relays: Sequence[Host], workers: Sequence[Host]) -> None:
        self.relays, self.clock = relays, relays[0].clock
        self.relay_of = {worker: relays[i % len(relays)] for i, worker in enumerate(workers)}

    def choose_source(self, worker: Host, piece: Piece) -> None:
        worker.ask(self.relay_of[worker], piece)

    def on_arrival(self, fetch: Fetch) -> None: ...

    def on_refusal(self, fetch: Fetch) -> None: ...

    def on_poll(self, worker: Host) -> None: ...

    def on_tick(self, worker: Host) -> None: ...


@dataclass
class _Stripe:
    peers: list[Host] = field(default_factory=list)
    dead: set[Host] = field(default_factory=set)
    chosen: Host | None = None  # One version is over before a choice lapses.
    waited_s: float = 0.0
    stalled_s: float = 0.0
    declined_at_s: float = math.inf


class Rows(RelaysOnly):
    """Ours. The seating and the times are the real ones, and the rule for leaving a feeder is a
    copy of worker/fanout/stripe.py's."""

    def __init__(self, shape: Shape, relays: Sequence[Host], workers: Sequence[Host]) -> None:
        super().__init__(relays, workers)
        self._seatings = {relay: seating_shaped(shape)() for relay in relays}
        self._stripes = {worker: [_Stripe() for _ in range(shape.width)] for worker in workers}
        self._names = {worker: str(number) for number, worker in enumerate(workers)}
        self._workers = workers
        self._width = shape.width
        self._loans = Counter[Host]()
        for worker in (*workers, *workers):  # The first time, the rows are still filling.
            self.on_poll(worker)

    def choose_source(self, worker: Host, piece: Piece) -> None:
        stripe = self._stripe(worker, piece)
        feeders = [stripe.chosen, *stripe.peers, *self._relays_of(worker)[: len(stripe.peers) < 2]]
        # If all are dead it waits for a loan. The first stands in for that, and never answers.
        living = (feeder for feeder in feeders if feeder and feeder not in stripe.dead)
        worker.ask(next(living, None) or stripe.peers[0], piece)

    def on_arrival(self, fetch: Fetch) -> None:
        worker, stripe = fetch.asker, self._stripe(fetch.asker, fetch.piece)
        stripe.stalled_s, stripe.declined_at_s = 0.0, math.inf
        if fetch.beside:
            stripe.chosen = fetch.source
            for other in self._wants(worker, stripe):
                if other.source is fetch.beside.source:
                    self.choose_source(worker, other.piece)

    def on_refusal(self, fetch: Fetch) -> None:
        stripe = self._stripe(fetch.asker, fetch.piece)
        stripe.dead.add(fetch.source)
        if not (len(stripe.peers) > 1 and stripe.dead >= {*stripe.peers}):
            self.choose_source(fetch.asker, fetch.piece)

    def on_poll(self, worker: Host) -> None:
        seating, name = self._seatings[self.relay_of[worker]], self._names[worker]
        seating.unseat_absent(self.clock.now_s - ABSENT_S)
        seating.attend(name, self.clock.now_s, current=True)
        for stripe, names in zip(self._stripes[worker], seating.guide(name).feeders, strict=True):
            stripe.peers = [self._workers[int(name)] for name in names]

    def on_tick(self, worker: Host) -> None:
        for stripe in self._stripes[worker]:
            wants = self._wants(worker, stripe)
            if all(self.clock.now_s - fetch.asked_at_s < fanout.PROMPT_S for fetch in wants):
                continue
            for fetch in wants:
                if fetch.source.role == "worker" and fetch.source not in stripe.peers:
                    self.choose_source(worker, fetch.piece)  # It has been seated elsewhere.
            own = self._late_peers(wants)
            others = self._late_peers(filter(None, worker.fetching.values())) - own
            are_all_late = len(own) == 1 and len(others) > 1
            stripe.stalled_s += fanout.TICK_S
            stripe.waited_s += fanout.TICK_S * (fanout.ALL_LATE_WEIGHT if are_all_late else 1)
            if stripe.waited_s >= fanout.PATIENCE_S:
                stripe.waited_s = 0.0
                self._look_elsewhere(worker, stripe, self._wants(worker, stripe)[0])

    def _late_peers(self, wants: Iterable[Fetch]) -> set[Host]:
        late = (want for want in wants if self.clock.now_s - want.asked_at_s > fanout.TICK_S)
        return {host for want in late for host in want.racing if host.role == "worker"}

    def _look_elsewhere(self, worker: Host, stripe: _Stripe, want: Fetch) -> None:
        peers = [peer for peer in stripe.peers if peer not in want.racing]
        is_early = stripe.stalled_s < fanout.STALLED_S and any(peer.is_running for peer in peers)
        relays = [] if is_early else [r for r in self._relays_of(worker) if r not in want.racing]
        for spare in (*peers, *relays):
            spare.requests += 1
            if self._is_offered(spare, stripe, want.piece):
                return worker.ask(spare, want.piece, beside=want)
        stripe.waited_s -= fanout.OFFER_TIMEOUT_S * any(peer.state == "frozen" for peer in peers)
        return None

    def _is_offered(self, spare: Host, stripe: _Stripe, piece: Piece) -> bool:
        now_s = self.clock.now_s
        held_s = now_s - spare.held_since_s.get(piece, now_s)
        has_rested = spare.is_running and held_s >= fanout.RESTED_S
        if spare.role == "worker" or not has_rested:
            return has_rested
        copies = self._seatings[spare].rows_fed + (self._loans[spare] + 1) / self._width
        if copies <= fanout.RELAY_COPIES:
            self._loans[spare] += 1
            return True
        stripe.declined_at_s = min(stripe.declined_at_s, now_s)
        return now_s - stripe.declined_at_s > fanout.INSIST_S

    def _stripe(self, worker: Host, piece: Piece) -> _Stripe:
        stripes = self._stripes[worker]
        return stripes[piece.number % len(stripes)]

    def _wants(self, worker: Host, stripe: _Stripe) -> list[Fetch]:
        fetches = filter(None, worker.fetching.values())
        return [fetch for fetch in fetches if self._stripe(worker, fetch.piece) is stripe]

    def _relays_of(self, worker: Host) -> list[Host]:
        own = self.relay_of[worker]
        return [own, *(relay for relay in self.relays if relay is not own)]


class Tracker(RelaysOnly):
    """Like Meta's Owl: a tracker knows who holds what, and names the source for each request.

    It is given every advantage. It pairs a worker with a holder that is free at that moment,
    rarest piece first, and a worker's report of one piece rides on its request for the next.
    """

    REQUEST_S = 1e-6  # as if it were native code on many cores: our relays take 170 times as long
    UPLOADS = 2  # at once, by one host
    RELAY_COPIES = 2

    def __init__(self, relays: Sequence[Host], workers: Sequence[Host]) -> None:
        super().__init__(relays, workers)
        self._loop = Queue(self.clock)  # on a machine of its own
        self._wants: dict[Piece, deque[Host]] = {}
        self._holders: defaultdict[Piece, list[Host]] = defaultdict(list)
        self._uploads: Counter[Host] = Counter()
        self._seeded: Counter[tuple[Host, Piece]] = Counter()
        for relay in relays:
            relay.on_arrival = self._on_report

    def choose_source(self, worker: Host, piece: Piece) -> None:
        self.clock.at(self._loop.book(self.REQUEST_S), self._want, worker, piece)

    def on_arrival(self, fetch: Fetch) -> None:
        self.clock.at(self._loop.book(0), self._on_report, fetch)

    def on_refusal(self, fetch: Fetch) -> None:
        """The source's upload is never reported done, so it is soon named no more."""
        fetch.asker.fetching[fetch.piece] = None
        self.choose_source(fetch.asker, fetch.piece)

    def on_tick(self, worker: Host) -> None:
        for fetch in list(worker.fetching.values()):
            is_late = fetch and self.clock.now_s - fetch.asked_at_s > fanout.PATIENCE_S
            if fetch and is_late and fetch.source.role == "worker":
                self.on_refusal(fetch)

    def _want(self, worker: Host, piece: Piece) -> None:
        self._wants.setdefault(piece, deque()).append(worker)
        holders = self._holders[piece]
        for holder in (*holders[:-17:-1], *holders[: len(self.relays)]):
            if self._can_send(holder, piece):
                return self._pair(holder, piece)
        return None

    def _on_report(self, fetch: Fetch) -> None:
        self._holders[fetch.piece].append(fetch.asker)
        if fetch.asker.role == "worker":
            self._uploads[fetch.source] -= 1
            self._employ(fetch.source)
        self._employ(fetch.asker)

    def _employ(self, holder: Host) -> None:
        while pieces := [piece for piece in self._wants if self._can_send(holder, piece)]:
            self._pair(holder, min(pieces, key=lambda piece: len(self._holders[piece])))

    def _can_send(self, holder: Host, piece: Piece) -> bool:
        if piece not in holder.held_since_s:
            return False
        if holder.role == "relay":
            return self._seeded[holder, piece] < self.RELAY_COPIES
        return self._uploads[holder] < self.UPLOADS

    def _pair(self, holder: Host, piece: Piece) -> None:
        worker = self._wants[piece].popleft()
        if not self._wants[piece]:
            del self._wants[piece]
        if worker.is_running:
            self._uploads[holder] += 1
            self._seeded[holder, piece] += holder.role == "relay"
            worker.loop.book(worker.costs.worker_serve.each_s)  # asking the tracker
            worker.ask(holder, piece)
