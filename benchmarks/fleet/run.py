"""A cluster under load, and the few things that every scenario does with it."""

import asyncio
import math
import os
import random
import time
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, nullcontext, suppress
from dataclasses import dataclass
from itertools import chain
from typing import Self

import numpy as np

from benchmarks.fleet.cores import borrowing
from benchmarks.fleet.gauges import Counters, read_counters, read_log
from benchmarks.fleet.load import Load
from benchmarks.fleet.profiles import Profile
from benchmarks.fleet.registry import Absence, WorkerRegistry
from benchmarks.fleet.trainer import Published, Trainer
from benchmarks.fleet.usage import Meter, Usage
from benchmarks.fleet.weights import Drifting, Replay, Synthetic
from benchmarks.process import ThreadClock
from weightrelay.errors import BadConfig, Stale, Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.monitor.collector import history
from weightrelay.protocol.freshness import DRIFT_MARGIN
from weightrelay.protocol.log import LogState
from weightrelay.worker.attachment import Attachment

POLL_S = 0.05
THREADS = 8
MIN_IDLE_S = 2.0
SWAPS_ASKED = 30  # Each costs a handshake, and a large fleet's swaps are much alike.
WORKERS_CLOCKED = 9  # The slowest of these has its threads' processor time printed.


@dataclass(frozen=True)
class Round:
    """One version, from its publish to the next one's."""

    published: Published
    event: str | None  # what a scenario did to it, if anything
    changed: float | None
    serving_since: dict[str, float]  # for those who were connected throughout
    swap_pause_s: float  # the workers' own word, since no client can time so short a thing
    inexact: list[str]
    before: Counters  # the totals at its start
    spent: Counters
    log: LogState  # at its end
    load: float  # the machine's, over the last minute

    @property
    def time_to_fleet_s(self) -> float:
        done = self.published
        return max(self.serving_since.values(), default=done.returned_at) - done.called_at


class Run:
    """On entering, the fleet gets version 1. On leaving, every worker must serve the last."""

    def __init__(
        self,
        cluster: LocalCluster,
        profile: Profile,
        source: Synthetic | Drifting | Replay,
        seed: int,
        trainer_cpus: Collection[int],
    ) -> None:
        self.cluster = cluster
        self.profile = profile
        self.source = source
        self.random = random.Random(seed)
        self.registry = WorkerRegistry(worker.name for worker in cluster.cluster.workers)
        self.load = Load(cluster, profile, self.registry, seed)
        self.trainer = Trainer(cluster, source.weights, trainer_cpus)
        self.rounds: list[Round] = []
        self.idle: list[Counters] = []  # spent in quiet spells, after the first round and the last
        self.down: set[str] = set()  # Beside the workers in the registry, these may be dead.
        self._trainer_cpus = trainer_cpus
        self._versions = iter(source)
        self._changed: float | None = None
        self._attachments = {
            name: Attachment(cluster.cluster, name) for name in self.registry.workers
        }
        self._timeout_s = 120 + 3 * profile.full_weights_s

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            self._pool = stack.enter_context(ThreadPoolExecutor(THREADS, "run"))
            self.load_next(1)
            stack.enter_context(self.trainer)
            self.usage = stack.enter_context(Usage(self._meters(), self.profile.sample_every_s))
            stack.enter_context(self.load)
            self._shape(self.profile.first_speedup)
            self._publish_first()
            self._shape(1.0)
            self._rest()
            self._stack = stack.pop_all()
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        with self._stack:
            if not failure:
                self.wait_for(self.registry.workers, self.head)
                self._rest()
                self.totals = self.read_counters()
                records = asyncio.run(history(self.cluster.cluster, self.head))
                self.records = {record.version: record for record in records}

    @property
    def head(self) -> int:
        return len(self.rounds)

    @property
    def last_bytes(self) -> int:
        return self.rounds[-1].published.size_bytes

    def workers_of(self, region: str) -> list[str]:
        return [name for name in self.registry.workers if self.cluster.hosts[name].region == region]

    def load_next(self, number: int) -> None:
        """Makes the weights that will be published next, in place of any that have not been."""
        with borrowing(self._trainer_cpus):
            try:
                self._changed = next(self._versions)
            except StopIteration:
                raise BadConfig("this scenario needs more versions: replay more files") from None
            self.load.expect(number, self.source.weights)

    def overwrite_next(self, spans: Iterable[slice]) -> None:
        """The next version is the last, with noise in these bytes. No codec can shrink it."""
        data, rng = self.source.weights.data, np.random.default_rng(self.random.getrandbits(64))
        for span in spans:
            data[span] = rng.integers(0, 256, data[span].size, np.uint8)
        self._changed = None
        with borrowing(self._trainer_cpus):
            self.load.expect(self.head + 1, self.source.weights)

    def publish(
        self,
        event: str | None = None,
        during: AbstractContextManager[object] | None = None,
        *,
        workers: list[str] | None = None,
        last: bool = False,
        rest: bool = True,
        wait: bool = True,
    ) -> Round:
        """Times one version, checks it and rests. `during` ends once the fleet serves it.

        The fleet is whoever is connected, unless `workers` says. The next version is made during
        the rest, unless this is the `last`. Without one, the next may find its buffers pinned.
        Without `wait` the fleet is nobody, so only the answers from this version are checked.
        """
        number, changed, before = self.head + 1, self._changed, self.read_counters()
        clocked = ["trainer", *self.registry.workers[:WORKERS_CLOCKED]]
        clocks = {name: ThreadClock(self.usage.meters[name].pid) for name in clocked}
        with during or nullcontext():
            published = self.trainer.publish()
            fleet = self._wait_for_fleet(published, workers) if wait else []
        serving_since = {name: self.registry.serving_since(name, number) for name in fleet}
        slowest = sorted(clocks.keys() & fleet, key=serving_since.__getitem__)[-1:]
        used = [f"  {name}: {clocks[name].read()}" for name in ("trainer", *slowest)]
        if slowest and number > 1:  # Until `pin_limit_s`, a pin may keep it from building ahead.
            age_s = published.called_at - self.registry.serving_since(slowest[0], number - 1)
            used[-1] += f"; its last swap was {age_s:.1f} s before"
        inexact, pause_s = self._inexact(fleet, number), self._swap_pause_s(fleet)
        if (published.number, published.hash) != (number, self.load.truths[number].hash):
            inexact.append("trainer")
        if not last:
            self.load_next(number + 1)
        # A publish that came sooner after the last would only wait for its turn to commit.
        turn_at = (
            published.returned_at + self.profile.settings.min_publish_interval_s * DRIFT_MARGIN
        )
        served_at = max(serving_since.values(), default=published.called_at)
        rested_at = served_at + (self.profile.rest_s if rest else 0)
        time.sleep(max(rested_at - time.monotonic(), turn_at - time.monotonic(), 0))
        spent, log = self.read_counters() - before, read_log(self.cluster)
        load = os.getloadavg()[0]
        done = Round(
            published, event, changed, serving_since, pause_s, inexact, before, spent, log, load
        )
        self.rounds.append(done)
        print(_describe(done), *used, sep="\n", flush=True)
        return done

    def publish_until(self, condition: Callable[[], bool], event: str | None = None) -> list[Round]:
        rounds, deadline = [], time.monotonic() + self._timeout_s
        while not condition():
            if time.monotonic() > deadline:
                raise Unavailable(f"nodes are still catching up after {self._timeout_s:.0f} s")
            rounds.append(self.publish(event))
        return rounds

    def replace(self, name: str, cause: str) -> Absence:
        """A worker is lost, and a new machine takes its name."""
        absence = self.registry.send_away(name, cause)
        self.cluster.wipe(name)
        self.start(name)
        return absence

    def start(self, name: str) -> None:
        self.cluster.start(name, wait=name not in self._attachments)
        self.usage.meters[name].pid = self.cluster.pid(name)
        if name in self._attachments:
            # The old one's mappings would keep the dead worker's buffers in memory.
            self._attachments[name] = Attachment(self.cluster.cluster, name)
            self.registry.let_back(name)

    def resume(self, name: str) -> None:
        self.cluster.resume(name)
        if name in self._attachments:
            self.registry.let_back(name)

    def each(self, names: Iterable[str], act: Callable[[str], object]) -> None:
        list(self._pool.map(act, names))

    def wait_for(self, workers: list[str], version: int) -> None:
        def late() -> str | None:
            away = set(workers) - set(self.registry.connected())
            return min(away, default=None) or self._first_without(workers, version)

        self.wait(late, f"has given no right answer from version {version}")

    def wait(self, late: Callable[[], str | None], lack: str) -> None:
        """Waits until no node is late. None may die meanwhile of its own accord."""
        deadline = time.monotonic() + self._timeout_s
        while node := late():
            self.load.check_running()
            for name in self.cluster.names:
                if self._has_died(name):
                    raise Unavailable(f"{name} died: {self.cluster.last_words(name)}")
            if time.monotonic() > deadline:
                said = self.cluster.status(node)
                raise Unavailable(f"{node} {lack} after {self._timeout_s:.0f} s; it says {said}")
            time.sleep(POLL_S)

    def read_counters(self) -> Counters:
        return read_counters(self.cluster, self.usage)

    def _publish_first(self) -> None:
        """A keyframe passing through a worker takes memory, so a frugal run does it by regions."""
        first, *later = map(self.workers_of, self.cluster.regions)
        if not self.profile.frugal:
            first, later = self.registry.workers, []
        self.each(chain(*later), self.cluster.pause)
        self.publish("first", workers=first)
        for workers in later:
            self.each(workers, self.cluster.resume)
            self.wait_for(workers, 1)

    def _has_died(self, name: str) -> bool:
        if name in self.down or self.cluster.running(name):
            return False
        # Another thread may be replacing it just now, so it is looked at again.
        return not (self.registry.is_held_away(name) or self.cluster.running(name))

    def _wait_for_fleet(self, published: Published, workers: list[str] | None) -> list[str]:
        def fleet() -> list[str]:
            return workers or self.registry.connected(since=published.called_at)

        self.wait(
            lambda: self._first_without(fleet(), published.number),
            f"has given no right answer from version {published.number}",
        )
        return fleet()

    def _first_without(self, workers: list[str], version: int) -> str | None:
        return next(
            (w for w in workers if self.registry.serving_since(w, version) == math.inf), None
        )

    def _inexact(self, workers: list[str], number: int) -> list[str]:
        def holds_the_truth(worker: str) -> bool:
            """A refusal is counted among the rollouts, and says nothing of the bytes."""
            deadline = time.monotonic() + self._timeout_s
            while time.monotonic() < deadline:
                with suppress(Stale), self._attachments[worker].pin() as served:
                    return served.version == number and self.source.weights.fills(served.path)
                time.sleep(POLL_S)
            return False

        def on_idle_cores(worker: str) -> bool:
            with borrowing(self._trainer_cpus):
                return holds_the_truth(worker)

        exact = self._pool.map(on_idle_cores, workers)
        return [name for name, is_exact in zip(workers, exact, strict=True) if not is_exact]

    def _swap_pause_s(self, workers: list[str]) -> float:
        asked = self.random.sample(workers, min(len(workers), SWAPS_ASKED))
        statuses = self._pool.map(self.cluster.status, asked)
        return max((float(status["swap_pause_s"] or 0) for status in statuses), default=0)

    def _rest(self) -> None:
        before = self.read_counters()
        time.sleep(max(self.profile.rest_s, MIN_IDLE_S))
        self.idle.append(self.read_counters() - before)

    def _shape(self, speedup: float) -> None:
        network, profile = self.cluster.network, self.profile
        if not isinstance(network, Namespaces) or profile.first_speedup == 1:
            return
        for region, round_trip_s in zip(self.cluster.regions, profile.round_trips_s, strict=True):
            network.shape_link(region, profile.link_bits_per_s * speedup, round_trip_s)
        nics = profile.nics_bits_per_s
        rates = {n: nics[h.role] for n, h in self.cluster.hosts.items() if h.role in nics}
        self.each(rates, lambda name: network.shape_nic(name, rates[name] * speedup))

    def _meters(self) -> dict[str, Meter]:
        cluster, given_bytes = self.cluster, self.source.weights.capacity_bytes
        meters = {"trainer": Meter("trainer", self.trainer.pid, given_bytes=given_bytes)}
        for name in cluster.names:
            role, shm_dir = cluster.hosts[name].role, cluster.cluster.shm_dir(name)
            meters[name] = Meter(role, cluster.pid(name), cluster.data_dir(name), shm_dir)
        return meters


def _describe(done: Round) -> str:
    published = done.published
    return (
        f"version {published.number}: {published.size_bytes / 1e6:.2f} MB, published in "
        f"{published.returned_at - published.called_at:.2f} s, on {len(done.serving_since)} "
        f"workers in {done.time_to_fleet_s:.2f} s, "
        + (f"WRONG on {done.inexact}" if done.inexact else "exact")
        + (f" ({done.event})" if done.event else "")
    )
