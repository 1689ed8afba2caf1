"""The ways to spread a version through a region."""

from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from benchmarks.alternatives.shapes import Shape, seating_shaped
from benchmarks.fanout.events import Queue
from benchmarks.fanout.hosts import Fetch, Host, Piece
from weightrelay.protocol.fanout import RESTED_S

# As in worker/stripe.py and relay/usher.py.
TICK_S, PROMPT_S, PATIENCE_S, QUIET_S, PASSED_OVER_S = 0.25, 0.1, 1.0, 1.0, 20.0
ROUNDS_OF_PEERS, LURES, OFFER_TIMEOUT_S = 3, 3, 1.0
ABSENT_S, RELAY_OFFERS, OFFERS_REGAINED_S, IDLE_S = 3.125, 6, 30.0, 1.0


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
    passed_over_until_s: dict[Host, float] = field(default_factory=dict)
    chosen: Host | None = None
    waited_s: float = 0.0
    heard_at_s: float = 0.0
    # Of the oldest piece that is wanted.
    oldest: Piece | None = None
    moves: int = 0
    rounds: int = 0
    left: Host | None = None


class Rows(RelaysOnly):
    """Ours. The seating is the real one, and the rule for leaving a feeder is a copy."""

    def __init__(self, shape: Shape, relays: Sequence[Host], workers: Sequence[Host]) -> None:
        super().__init__(relays, workers)
        self._seatings = {relay: seating_shaped(shape)() for relay in relays}
        self._stripes = {worker: [_Stripe() for _ in range(shape.width)] for worker in workers}
        self._names = {worker: str(number) for number, worker in enumerate(workers)}
        self._workers = workers
        self._offers = dict.fromkeys(relays, (float(RELAY_OFFERS), 0.0))  # and as of when
        for worker in (*workers, *workers):  # The first time, the rows are still filling.
            self.on_poll(worker)

    def choose_source(self, worker: Host, piece: Piece) -> None:
        worker.ask(self._feeders(worker, self._stripe(worker, piece))[0], piece)

    def on_arrival(self, fetch: Fetch) -> None:
        self._stripe(fetch.asker, fetch.piece).heard_at_s = self.clock.now_s

    def on_refusal(self, fetch: Fetch) -> None:
        stripe = self._stripe(fetch.asker, fetch.piece)
        stripe.passed_over_until_s[fetch.source] = self.clock.now_s + PASSED_OVER_S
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
            if all(self.clock.now_s - fetch.asked_at_s < PROMPT_S for fetch in wants):
                continue
            for fetch in wants:
                if fetch.source.role == "worker" and fetch.source not in stripe.peers:
                    self.choose_source(worker, fetch.piece)  # It has been seated elsewhere.
            if wants[0].piece is not stripe.oldest:
                stripe.oldest, stripe.moves, stripe.rounds = wants[0].piece, 0, 0
            stripe.waited_s += TICK_S
            moves = 0 if self._is_quiet(stripe, wants) else stripe.moves
            if stripe.waited_s >= PATIENCE_S * 2**moves:
                stripe.waited_s = 0.0
                self._look_elsewhere(worker, stripe, self._wants(worker, stripe))

    def _look_elsewhere(self, worker: Host, stripe: _Stripe, wants: list[Fetch]) -> None:
        feeder, feeders = wants[0].source, self._feeders(worker, stripe)
        stripe.rounds += 1
        others = [other for other in feeders if other is not feeder]
        spares = [other for other in others if not self._passed_over_s(stripe, other)]
        if stripe.moves == 1 and stripe.left in others:
            spares.append(stripe.left)
        spares = spares or (others if stripe.rounds > 2 else [])
        peers = [spare for spare in spares if spare.role == "worker"]
        is_wary = stripe.moves >= LURES and peers != spares and stripe.rounds % 3
        asked = [] if is_wary else peers
        is_early = stripe.rounds <= ROUNDS_OF_PEERS and any(peer.is_running for peer in asked)
        relays = [] if is_early else [spare for spare in spares if spare not in peers]
        for spare in (*asked, *relays):
            spare.requests += 1
            if self._is_offered(spare, wants[0].piece):
                stripe.moves, stripe.left, stripe.chosen = stripe.moves + 1, feeder, spare
                stripe.passed_over_until_s[feeder] = self.clock.now_s + PASSED_OVER_S
                stripe.passed_over_until_s.pop(spare, None)
                for fetch in wants:
                    if fetch.source is feeder:
                        self.choose_source(worker, fetch.piece)
                return
        stripe.waited_s -= OFFER_TIMEOUT_S * any(peer.state == "frozen" for peer in asked)

    def _is_quiet(self, stripe: _Stripe, wants: list[Fetch]) -> bool:
        is_flowing = any(fetch.is_flowing and fetch.source.is_running for fetch in wants)
        return not is_flowing and self.clock.now_s - stripe.heard_at_s > QUIET_S

    def _is_offered(self, spare: Host, piece: Piece) -> bool:
        now_s = self.clock.now_s
        has_rested = spare.is_running and now_s - spare.held_since_s.get(piece, now_s) >= RESTED_S
        if spare.role == "worker" or not has_rested:
            return has_rested
        offers, counted_at_s = self._offers[spare]
        offers += (now_s - counted_at_s) * RELAY_OFFERS / OFFERS_REGAINED_S
        if offers < 1 and now_s - spare.sent_at_s < IDLE_S:
            return False
        self._offers[spare], spare.sent_at_s = (max(min(offers, RELAY_OFFERS) - 1, 0), now_s), now_s
        return True

    def _stripe(self, worker: Host, piece: Piece) -> _Stripe:
        stripes = self._stripes[worker]
        return stripes[piece.number % len(stripes)]

    def _wants(self, worker: Host, stripe: _Stripe) -> list[Fetch]:
        fetches = filter(None, worker.fetching.values())
        return [fetch for fetch in fetches if self._stripe(worker, fetch.piece) is stripe]

    def _feeders(self, worker: Host, stripe: _Stripe) -> list[Host]:
        own = self.relay_of[worker]
        feeders = [*stripe.peers, own, *(relay for relay in self.relays if relay is not own)]
        if stripe.passed_over_until_s:
            feeders.sort(key=lambda it: (self._passed_over_s(stripe, it), it is not stripe.chosen))
        return feeders

    def _passed_over_s(self, stripe: _Stripe, feeder: Host) -> float:
        until_s = stripe.passed_over_until_s.get(feeder, 0.0)
        return until_s if until_s > self.clock.now_s else 0.0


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
            is_late = fetch and self.clock.now_s - fetch.asked_at_s > PATIENCE_S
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
