"""One version, from the call of `publish` until the last worker swaps."""

import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from benchmarks.fanout.designs import RelaysOnly
from benchmarks.fanout.events import Clock, Pipe, Queue
from benchmarks.fanout.hosts import Fetch, Host, Piece
from benchmarks.fanout.jobs import Job
from weightrelay.config import Settings
from weightrelay.local.topology import STORES
from weightrelay.protocol.drafts import FLOWING_S
from weightrelay.protocol.fanout import TICK_S
from weightrelay.protocol.freshness import read_period_s

READ_PERIOD_S = read_period_s(Settings().cutoff_s)
NOTICE_GAP_S, LEAD_ROUND_TRIPS, FIRST_GUESS = 0.01, 2, 4  # as in relay/drafts.py
INDEX_BYTES = 3  # of each piece, in a draft
SLOW_TIMES = 10  # A slow worker's NIC sends at a tenth of its rate.
CHURN_SHARE = 0.05
GIVE_UP_S = 3600.0


MakeDesign = Callable[[Sequence[Host], Sequence[Host]], RelaysOnly]  # from relays and workers


@dataclass(frozen=True)
class Outcome:
    time_to_fleet_s: float  # of the workers that met no fault themselves
    median_worker_s: float
    # What the busiest host of a role sent, in versions, and how many requests it answered.
    relay_copies: float
    worker_copies: float
    relay_requests: int
    worker_requests: int
    slowest_poll_s: float  # between two answers about the head
    busy_s: dict[str, float]  # the busiest of each kind of thing that can be waited for


def simulate(job: Job, design: MakeDesign) -> Outcome:
    return Simulation(job, design).run()


class Simulation:
    def __init__(self, job: Job, design: MakeDesign) -> None:
        self.job, self.clock = job, Clock()
        self.random = random.Random(job.seed)
        self.pieces = _cut(job, random.Random(job.seed + 1))
        self.manifest = Piece(len(self.pieces), job.manifest_bytes, is_manifest=True)
        self.stores = [self.new_host("store") for _ in range(STORES)]
        self._trainer = self.new_host("store")
        self._regions = [
            Region(self, workers, round_trip_s, design)
            for workers, round_trip_s in zip(job.workers, job.round_trips_s, strict=True)
        ]
        self._builders = [builder for region in self._regions for builder in region.builders]
        self._unstored = len(self.pieces)

    def new_host(self, role: str) -> Host:
        speed = self.random.lognormvariate(0, self.job.machine_spread)
        return Host(self.clock, self.job, role, speed)

    def run(self) -> Outcome:
        for index, relay in enumerate(r for region in self._regions for r in region.relays):
            relay.store = self.stores[index % STORES]
        self._trainer.loop.speed = math.inf  # Its costs are in `encode_s`.
        self.stores[0].on_arrival = self._on_stored
        for piece in self.pieces:
            coded_s = self.job.encode_s * (piece.number + 1) / len(self.pieces)
            self.clock.at(coded_s, self._upload, piece)
        self._tell(DRAFT)
        self._tick()
        self.clock.run()
        return self._outcome()

    def _upload(self, piece: Piece) -> None:
        self._trainer.held_since_s[piece] = self.clock.now_s
        for store in self.stores:
            store.ask(self._trainer, piece)

    def _on_stored(self, fetch: Fetch) -> None:
        for region in self._regions:
            for relay in region.relays:
                relay.announce(fetch.piece)
        self._unstored -= 1
        if self._unstored == 0:
            self._upload(self.manifest)
        elif fetch.piece.is_manifest:
            self.clock.after(self.job.commit_s, self._tell, COMMITTED)

    def _tell(self, news: int) -> None:
        for region in self._regions:
            for relay in region.relays:
                self.clock.after(relay.host.link_delay_s, relay.learn, news)

    def _tick(self) -> None:
        late = [b for b in self._builders if b.host.state == "healthy" and b.done_s == math.inf]
        if not late or self.clock.now_s > GIVE_UP_S:
            return self.clock.stop()
        for builder in self._builders:
            if builder.host.fetching and builder.host.is_running:
                builder.design.on_tick(builder.host)
        return self.clock.after(TICK_S, self._tick)

    def _outcome(self) -> Outcome:
        times_s = sorted(b.done_s for b in self._builders if b.host.state == "healthy")
        relays = [relay.host for region in self._regions for relay in region.relays]
        workers = [b.host for b in self._builders if b.host.state == "healthy"]
        busy_s = {
            "encoder": self.job.encode_s,
            "link": max(region.link.busy_s for region in self._regions),
            "apply": max(builder.threads.busy_s for builder in self._builders),
        }
        for role, hosts in (("store", self.stores), ("relay", relays), ("worker", workers)):
            busy_s[f"{role} loop"] = max(host.loop.busy_s for host in hosts)
            busy_s[f"{role} NIC"] = max(max(host.up.busy_s, host.down.busy_s) for host in hosts)
        return Outcome(
            time_to_fleet_s=times_s[-1],
            median_worker_s=times_s[len(times_s) // 2],
            relay_copies=max(host.sent_bytes for host in relays) / self.job.delta_bytes,
            worker_copies=max(host.sent_bytes for host in workers) / self.job.delta_bytes,
            relay_requests=max(host.requests for host in relays),
            worker_requests=max(host.requests for host in workers),
            slowest_poll_s=max(builder.slowest_poll_s for builder in self._builders),
            busy_s=busy_s,
        )


NOTHING, DRAFT, COMMITTED = range(3)  # what a host has heard of the version


class Region:
    def __init__(
        self, world: Simulation, count: int, round_trip_s: float, make: MakeDesign
    ) -> None:
        job = world.job
        self._world = world
        self.link = Pipe(world.clock, job.link_bits_per_s / 8)
        self.relays = [Relay(world, self, round_trip_s) for _ in range(job.relays)]
        workers = [world.new_host("worker") for _ in range(count)]
        self._design = make([relay.host for relay in self.relays], workers)
        self.builders = [Builder(world, worker, self._design) for worker in workers]
        for index, builder in enumerate(self.builders):
            self.relays[index % job.relays].polls.append(builder)
        if job.fault == "churn":
            for builder in world.random.sample(self.builders, math.ceil(CHURN_SHARE * count)):
                builder.fault = world.random.random(), partial(self._strike, builder.host, "dead")
        elif job.fault != "healthy" and workers:  # The first worker has the most below it.
            self.builders[0].fault = 0.3, partial(self._strike, workers[0], job.fault)

    def _strike(self, victim: Host, state: str) -> None:
        victim.state = state
        if state == "slow":
            victim.up.slow_down(SLOW_TIMES)
        if state == "dead":
            for asker in (builder.host for builder in self.builders if builder.host.is_running):
                for fetch in list(asker.fetching.values()):
                    if fetch and fetch.source is victim:
                        self._design.on_refusal(fetch)


class Relay:
    """Passes on news at once, and now and then answers the waiting polls with one read."""

    store: Host

    def __init__(self, world: Simulation, region: Region, round_trip_s: float) -> None:
        self.host = host = world.new_host("relay")
        host.link, host.link_delay_s = region.link, round_trip_s / 2
        host.choose_source = self._choose_source
        self.polls: list[Builder] = []
        self._being_read: list[Builder] = []
        self._world, self._region, self._clock = world, region, world.clock
        self._news = NOTHING
        self._coming = [*world.pieces, world.manifest]
        self._stored = self._expected = 0  # how many of those
        self._due: set[Piece] = set()
        self._clock.at(world.random.uniform(0, READ_PERIOD_S), self._read)

    def learn(self, news: int) -> None:
        self._news = news
        waiting, self._being_read, self.polls = [*self._being_read, *self.polls], [], []
        self._answer(waiting)
        self._expect()

    def announce(self, piece: Piece) -> None:
        """A store says what it holds once in each round trip."""
        now_s, delay_s = self._clock.now_s, self.host.link_delay_s
        self._clock.after(-now_s % (2 * delay_s + NOTICE_GAP_S) + delay_s, self._on_stored, piece)

    def _on_stored(self, piece: Piece) -> None:
        self._stored += 1
        self._fetch(piece)
        self._expect()

    def _expect(self) -> None:
        """Asks for what the trainer's pace will have stored by then, as relay/drafts.py does."""
        delay_s = self.host.link_delay_s
        lead_s = min(LEAD_ROUND_TRIPS * 2 * delay_s + NOTICE_GAP_S, FLOWING_S)
        per_s = (self._stored + FIRST_GUESS) / max(self._clock.now_s - delay_s, lead_s)
        for piece in self._coming[self._expected : self._stored + round(per_s * lead_s)]:
            self._expected += 1
            self._fetch(piece)

    def _fetch(self, piece: Piece) -> None:
        if piece not in self._due:
            self._due.add(piece)
            self.host.fetching.pop(piece, None)
            self.host.obtain(piece)

    def _choose_source(self, _: Host, piece: Piece) -> None:
        if piece not in self._due:
            return
        relays = self._region.relays
        crosser = relays[piece.number % len(relays)]
        self.host.ask(self.store if crosser is self else crosser.host, piece)

    def _read(self) -> None:
        self._being_read, self.polls = self.polls, []
        self._clock.after(2 * self.host.link_delay_s, self._on_read)

    def _on_read(self) -> None:
        waiting, self._being_read = self._being_read, []
        self._answer(waiting)
        self._clock.after(READ_PERIOD_S, self._read)

    def _answer(self, polls: list["Builder"]) -> None:
        job = self._world.job
        draft_bytes = INDEX_BYTES * job.pieces * (self._news == DRAFT)
        for builder in polls:
            send = partial(self.host.send, builder.host, job.poll_bytes + draft_bytes)
            done_s = self.host.loop.book(job.costs.poll.of(draft_bytes))
            self._clock.at(done_s, send, partial(self._answered, builder, self._news))

    def _answered(self, builder: "Builder", news: int) -> None:
        if builder.host.is_running:
            builder.learn(news)
            if news < self._news:
                self._answer([builder])
            else:
                self.polls.append(builder)


class Builder:
    """A worker's own wants: a window of pieces at a time, and then the manifest."""

    def __init__(self, world: Simulation, host: Host, design: RelaysOnly) -> None:
        self.host, self.design = host, design
        host.choose_source, host.on_refusal = design.choose_source, design.on_refusal
        host.on_arrival = self._on_arrival
        self.news = NOTHING
        self.done_s = math.inf
        self.slowest_poll_s = self._heard_at_s = 0.0
        self.threads = Queue(world.clock, host.loop.speed)
        # After what share of the pieces it strikes.
        self.fault: tuple[float, Callable[[], None]] | None = None
        self._world = world
        self._started = self._applied = 0

    def learn(self, news: int) -> None:
        now_s = self._world.clock.now_s
        self.slowest_poll_s = max(self.slowest_poll_s, now_s - self._heard_at_s)
        self._heard_at_s = now_s
        self.design.on_poll(self.host)
        if self.news == NOTHING < news:
            for _ in range(self._world.job.window):
                self._start_next()
        self.news = max(self.news, news)
        self._swap_if_whole()

    def _start_next(self) -> None:
        if self._started < len(self._world.pieces):
            piece = self._world.pieces[self._started]
            self._started += 1
            if piece in self.host.held_since_s:
                self._apply()
            else:
                self.host.obtain(piece)
        else:
            self.host.obtain(self._world.manifest)

    def _on_arrival(self, fetch: Fetch) -> None:
        self.design.on_arrival(fetch)
        if fetch.piece.number < self._started:
            self._apply()
        self._swap_if_whole()
        if self.fault and len(self.host.held_since_s) > self.fault[0] * len(self._world.pieces):
            strike, self.fault = self.fault[1], None
            strike()

    def _apply(self) -> None:
        work_s = self._world.job.apply_s / len(self._world.pieces)
        self._world.clock.at(self.threads.book(work_s), self._on_applied)

    def _on_applied(self) -> None:
        if self.host.is_running:
            self._applied += 1
            self._start_next()
            self._swap_if_whole()

    def _swap_if_whole(self) -> None:
        is_whole = self._applied == len(self._world.pieces) and self.news == COMMITTED
        if is_whole and self._world.manifest in self.host.held_since_s:
            self.done_s = min(self.done_s, self._world.clock.now_s)


def _cut(job: Job, chance: random.Random) -> list[Piece]:
    weights = [chance.lognormvariate(0, job.piece_spread) for _ in range(job.pieces)]
    unit_bytes = job.delta_bytes / sum(weights)
    return [Piece(number, weight * unit_bytes) for number, weight in enumerate(weights)]
