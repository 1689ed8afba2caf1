"""Runs a peer's processes where ours ran, times its versions, and checks every worker's bytes."""

import os
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.fleet.conditions import Conditions, Skipped
from benchmarks.fleet.peers.node import FIRST_VERSION, POLL_S, Job, mapped
from benchmarks.fleet.report import Figures
from benchmarks.fleet.trainer import REPOSITORY
from weightrelay.errors import Unavailable
from weightrelay.local.namespaces import FAST_LINK_BITS_PER_S, FAST_LINK_SYSCTLS, Namespaces
from weightrelay.machine.processes import Processes
from weightrelay.weights.layout import CHUNK_BYTES

START_TIMEOUT_S = 120.0


class Testbed:
    """A peer has one cache in each region, with the cores and NICs of all our relays there.

    Every file of every process is in memory, so no peer waits for a disk.
    """

    def __init__(self, name: str, conditions: Conditions) -> None:
        network = conditions.network()
        if not isinstance(network, Namespaces):
            raise Skipped("it needs root, for a network namespace to each process")
        self.conditions = conditions
        self.cache_of = {region: f"{region}-relay-1" for region in conditions.regions}
        self.cores = dict(conditions.cores.of_host)
        self._name = name
        self._network = network
        self._hosts = {host.name: host for host in conditions.hosts}
        self.workers = {h.name: str(h.region) for h in conditions.hosts if h.role == "worker"}
        self._started: list[str] = []

    def __enter__(self) -> Self:
        logs = self.conditions.folder / f"fleet-{self.conditions.profile.name}.logs" / self._name
        logs.mkdir(parents=True, exist_ok=True)
        with ExitStack() as stack:
            self._versions = stack.enter_context(self.conditions.versions())
            weights = next(self._versions)
            self._truth = f"/proc/{os.getpid()}/fd/{weights.fd}"
            self._places = stack.enter_context(self._network.open("peer", self.conditions.hosts))
            self._folder = Path(tempfile.mkdtemp(prefix="weightrelay-peer-", dir="/dev/shm"))
            self._processes = stack.enter_context(Processes(logs, [self._folder], weights.fd))
            self._merge_relays()
            self._tune_trainer()
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def ip(self, host: str) -> str:
        return self._places[host].ip

    def home(self, host: str) -> Path:
        (self._folder / host).mkdir(exist_ok=True)
        return self._folder / host

    def start(self, host: str, command: Sequence[str], **env: str) -> None:
        env = {**os.environ, "PYTHONPATH": str(REPOSITORY), **env}
        self._processes.start(host, [*self._places[host].prefix, *command], self.cores[host], env)
        self._started.append(host)

    def start_role(
        self,
        host: str,
        module: str,
        upstream: Sequence[str] = (),
        ports: Sequence[int] = (),
        **env: str,
    ) -> None:
        role, poll_s = self._hosts[host].role, self.conditions.profile.short_every_s
        job = Job(role, str(self.home(host)), self._truth, [*upstream], [*ports], poll_s)
        self.start(host, [sys.executable, "-m", module, msgspec.json.encode(job).decode()], **env)

    def wait_for(self, host: str, file: str, timeout_s: float = START_TIMEOUT_S) -> Path:
        path, deadline = self.home(host) / file, time.monotonic() + timeout_s
        while not path.exists():
            for name in self._started:
                if not self._processes.running(name):
                    raise Unavailable(f"{name} died: {self._processes.last_words(name)}")
            if time.monotonic() > deadline:
                raise Unavailable(f"{host} has not reported {file} after {timeout_s:.0f} s")
            time.sleep(POLL_S)
        return path

    def measure(self, tidy: Callable[[], None] = lambda: None) -> Figures:
        """`tidy` runs between versions, off the clock."""
        for host in ("trainer", *self.workers):
            self.wait_for(host, "ready")
        versions = []
        for number, _ in enumerate(self._versions, FIRST_VERSION + 1):
            versions.append(self._time(number))
            print(f"{self._name}, version {number}: {versions[-1]['time_to_fleet_s']:.1f} s")
            tidy()
        times = [version["time_to_fleet_s"] for version in versions]
        return {
            "time_to_fleet_s": {"median": median(times), "worst": max(times)},
            "all_exact": not any(version["inexact"] for version in versions),
            "tls": False,
            "versions": versions,
        }

    def _time(self, number: int) -> Figures:
        profile = self.conditions.profile
        timeout_s = START_TIMEOUT_S + (4 + profile.workers) * profile.full_weights_s

        def at(host: str, event: str) -> float:
            return float(self.wait_for(host, f"{event}-{number}", timeout_s).read_text())

        before = self._link_bytes()
        (self.home("trainer") / f"publish-{number}").touch()
        called_at = at("trainer", "called")
        to_worker_s = {name: at(name, "done") - called_at for name in self.workers}
        return {
            "version": number,
            "hash": self.conditions.hashes[number - 1],
            "time_to_fleet_s": max(to_worker_s.values()),
            "publish_blocking_s": at("trainer", "done") - called_at,
            "time_to_worker_s": to_worker_s,
            "link_bytes": {region: n - before[region] for region, n in self._link_bytes().items()},
            "load": os.getloadavg()[0],
            "inexact": self._inexact(),
        }

    def _inexact(self) -> list[str]:
        truth = mapped(self._truth)

        def is_exact(worker: str) -> bool:
            return same_bytes(sorted((self.home(worker) / "weights").iterdir()), truth)

        with ThreadPoolExecutor(len(self.conditions.cores.of_harness)) as pool:
            verdicts = zip(self.workers, pool.map(is_exact, self.workers), strict=True)
            return [worker for worker, exact in verdicts if not exact]

    def _link_bytes(self) -> dict[str, int]:
        return {region: sum(self._network.link_bytes(region)) for region in self.cache_of}

    def _merge_relays(self) -> None:
        profile = self.conditions.profile
        for region, cache in self.cache_of.items():
            relays = [h for h in self._hosts.values() if h.role == "relay" and h.region == region]
            self.cores[cache] = sorted({core for h in relays for core in self.cores[h.name]})
            self._network.shape_nic(cache, len(relays) * profile.nics_bits_per_s["relay"])

    def _tune_trainer(self) -> None:
        """A peer may send from there, and must have the TCP buffers that our stores do."""
        if self.conditions.profile.link_bits_per_s >= FAST_LINK_BITS_PER_S:
            for name, value in FAST_LINK_SYSCTLS.items():
                self._network.inside("trainer").sysctl(name, value)


def same_bytes(paths: Iterable[Path], truth: NDArray[np.uint8]) -> bool:
    """Whether the files, end to end, are the truth. No hash is involved."""
    offset = 0
    for path in paths:
        with path.open("rb") as file:
            while block := file.read(CHUNK_BYTES):
                if not np.array_equal(np.frombuffer(block, np.uint8), truth[offset:][: len(block)]):
                    return False
                offset += len(block)
    return offset == len(truth)
