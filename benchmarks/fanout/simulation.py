"""A trainer publishes to three stores, and one region follows over its link.

Left out: TCP's ramp and losses, disks, heartbeats, the polls that bring nothing new, and
compaction.
"""

import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import product

from benchmarks.fanout import jobs
from benchmarks.fanout.events import Queue
from benchmarks.fanout.jobs import Job, attempt
from benchmarks.fanout.node import WIRE_BYTES_PER_BYTE, Node, World
from benchmarks.fanout.roles import Relay, Store, Worker
from weightrelay.codec.piece import Attempt, Item
from weightrelay.local.topology import STORES
from weightrelay.protocol.announcements import Series
from weightrelay.protocol.sources import ACROSS_LINK

WARM_UP_S, COMMIT_S, GIVE_UP_S = 10.0, 0.05, 900.0
POLL_BYTES = 1220


@dataclass(frozen=True)
class Outcome:
    # From the call of `publish` until the last worker has swapped, leaving out those that started
    # late or have failed: for the median version, and for the worst.
    time_to_fleet_s: float
    worst_s: float
    # From time 0 until every worker has the version that was the head then.
    caught_up_s: float
    link_s: float  # what the link needs for all that the region had missed, or else for one delta
    # What the busiest relay sent of what the workers lacked, to them or to another relay. The old
    # and the new versions are counted apart, so that neither hides the other. This is the worse.
    relay_copies: float
    link_copies: float
    stalls: int
    worker_loop_s: float  # of the median worker, for each version


def simulate(job: Job) -> Outcome:
    return Simulation(job).run()


class Simulation:
    def __init__(self, job: Job) -> None:
        self._job, self._world = job, (world := World(job, -WARM_UP_S))
        self._clock, self._versions = world.clock, world.versions
        self._stores = [Store(world, f"store-{n}") for n in range(STORES)]
        self._relays = [Relay(world, f"relay-{n}") for n in range(job.relays)]
        self._start = job.head - job.missed
        self._late_start = 0 if job.behind is None else self._start - job.behind
        starts = [self._start] * (job.workers - job.late) + [self._late_start] * job.late
        self._workers = [Worker(world, f"w{n}", self._relays, v) for n, v in enumerate(starts)]
        self._punctual = self._workers[: job.workers - job.late]
        self._uploads = Queue(self._clock, self._stores[0].nic_per_link * job.link_bytes_per_s)
        self._published_s: dict[int, float] = {}

    def run(self) -> Outcome:
        job, clock = self._job, self._clock
        relays_had = 0 if job.relays_are_empty else self._start
        for nodes, version in ((self._stores, job.head), (self._relays, relays_had)):
            self._add(nodes, *self._items(0, version))
        for relay in self._relays:
            relay.relays = self._relays
            relay.run(self._start)
            self._add(
                [relay], *map(attempt, range(1, self._start + 1))
            )  # It fetches these at its start.
            for store in self._stores:
                clock.at(0 if job.missed else -1, relay.subscribe, store, ACROSS_LINK)
        for worker in self._workers:
            at_s = -WARM_UP_S if worker in self._punctual else 0
            clock.at(at_s + self._world.random.random(), self._run_worker, worker)
        self._plan_faults()
        clock.at(0, self._commit, job.head)
        if job.versions:
            clock.at(0, self._publish, job.head + 1)
        clock.at(0, self._stop_if_done)
        clock.run()
        return self._outcome()

    def _run_worker(self, worker: Worker) -> None:
        worker.run(max(relay.head for relay in self._relays))

    def _plan_faults(self) -> None:
        job = self._job
        at_s = job.round_trip_s + max(job.encode_s, self._link_s(job.head, job.head + 1)) / 3
        if job.fault != "healthy":
            for victim in self._world.random.sample(self._workers, job.victims):
                is_cut_off = job.fault in ("no peer", "one peer")
                self._clock.at(-WARM_UP_S if is_cut_off else at_s, victim.strike, job.fault)
        self._clock.at(at_s, self._relays[0].strike, job.relay_fault)

    def _publish(self, version: int) -> None:
        clock, job = self._clock, self._job
        self._published_s[version] = coded_s = clock.now_s
        for relay in self._relays:
            clock.after(job.round_trip_s / 2, relay.on_pending_version, version)
        for piece in self._versions.pieces[version]:
            coded_s += job.encode_s * self._versions.covered[piece]
            clock.at(coded_s, self._upload, piece)
        clock.at(coded_s, self._upload, attempt(version))
        if version < job.head + job.versions:
            clock.after(job.step_s, self._publish, version + 1)

    def _upload(self, item: Item) -> None:
        stored_s = self._uploads.book(STORES * self._versions.size_bytes(item))
        self._clock.at(stored_s, self._add, self._stores, item)
        if isinstance(item, Attempt):
            self._clock.at(stored_s + COMMIT_S, self._commit, item.version)

    def _add(self, nodes: Sequence[Node], *items: Item) -> None:
        for node, item in product(nodes, items):
            node.held.add(item)

    def _commit(self, version: int) -> None:
        self._clock.after(self._job.round_trip_s / 2, self._answer_polls, version)

    def _answer_polls(self, version: int) -> None:
        def learn(node: Node) -> None:
            node.head = max(node.head, version)
            node.wake()

        relays = [relay for relay in self._relays if relay.is_running]
        for relay in relays:
            learn(relay)
        for number, worker in enumerate(self._workers):
            relay = relays[number % len(relays)]
            wire_s = relay.up.slip_in(POLL_BYTES) * (1 + number // len(relays))
            at_s = max(relay.loop.book(jobs.POLL_S), self._clock.now_s + wire_s)
            self._clock.at(at_s, learn, worker)

    def _stop_if_done(self) -> None:
        last = self._job.head + self._job.versions
        is_done = all(w.version == last for w in self._workers if w.is_running)
        if is_done or self._clock.now_s > GIVE_UP_S:
            self._clock.stop()
        else:
            self._clock.after(0.5, self._stop_if_done)

    # Figures.

    def _items(self, after: int, last: int) -> list[Item]:
        keyframe = self._versions.snapshot(1) if after < 1 <= last else []
        return keyframe + [it for v in range(after + 1, last + 1) for it in self._versions.delta(v)]

    def _size_bytes(self, after: int, last: int) -> int:
        return sum(map(self._versions.size_bytes, self._items(after, last)))

    def _link_s(self, after: int, last: int) -> float:
        last_cut = self._job.head + self._job.versions
        size_bytes = self._size_bytes(after, min(last, last_cut))
        return size_bytes * WIRE_BYTES_PER_BYTE / self._job.link_bytes_per_s

    def _copies(self, nodes: Sequence[Node], start: int) -> float:
        def sent_bytes(counts: Callable[[Series], bool]) -> int:
            return sum(n for node in nodes for s, n in node.sent_bytes.items() if counts(s))

        head = self._job.head
        old_bytes = self._size_bytes(start, head)
        new_bytes = self._size_bytes(head, head + self._job.versions)
        old = sent_bytes(lambda series: series.version <= head) / (old_bytes or math.inf)
        return max(old, sent_bytes(lambda series: series.version > head) / (new_bytes or math.inf))

    def _outcome(self) -> Outcome:
        def last_swap_s(workers: list[Worker], version: int) -> float:
            swaps = (worker.swaps for worker in workers if worker.is_running)
            times_s = (next((s for v, s in it if v >= version), math.inf) for it in swaps)
            return max(0, *times_s, 0)

        job = self._job
        times_s = [last_swap_s(self._punctual, v) - at_s for v, at_s in self._published_s.items()]
        times_s = times_s if self._punctual and times_s else [0.0]
        lacked_from = self._late_start if job.late else self._start
        relays_had = 0 if job.relays_are_empty else self._start
        loop_s = statistics.median(worker.loop.busy_s for worker in self._workers)
        return Outcome(
            time_to_fleet_s=statistics.median(times_s),
            worst_s=max(times_s),
            caught_up_s=last_swap_s(self._workers, job.head),
            link_s=self._link_s(relays_had, job.head) or self._link_s(job.head, job.head + 1),
            relay_copies=max(self._copies([relay], lacked_from) for relay in self._relays),
            link_copies=self._copies(self._stores, relays_had),
            stalls=sum(worker.stalls for worker in self._workers),
            worker_loop_s=loop_s / max(job.versions, 1),
        )
