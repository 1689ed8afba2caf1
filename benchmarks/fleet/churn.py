"""Workers are lost, disks and all, and replaced while a version is on its way."""

import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Self

from benchmarks.fleet.gauges import nic_bytes
from benchmarks.fleet.run import Run
from weightrelay.local.namespaces import Namespaces

CAUSE = "churn"
POLL_S = 0.01
SHARES = (0.1, 0.8)  # of a delta, at which to strike


class Churn:
    """Every other victim dies as the publish begins, the rest with part of the version in hand."""

    def __init__(self, run: Run, delta_bytes: int | None) -> None:
        """Without a delta's size, or a NIC to watch, all die at the beginning."""
        self._run = run
        self._delta_bytes = delta_bytes if isinstance(run.cluster.network, Namespaces) else None
        self._converged = threading.Event()
        self.received_bytes: list[int] = []  # by each victim that was watched, when it was struck

    def __enter__(self) -> Self:
        run, connected = self._run, self._run.registry.connected()
        count = min(
            max(round(run.profile.churn * len(run.registry.workers)), 1), len(connected) - 1
        )
        victims = run.random.sample(connected, count)
        shares = [0 if index % 2 else run.random.uniform(*SHARES) for index in range(count)]
        self._threads = ThreadPoolExecutor(count + 1, "churn")
        self._strikes = self._threads.map(self._strike, victims, shares)
        return self

    def __exit__(self, *_: object) -> None:
        self._converged.set()
        self._threads.shutdown()
        list(self._strikes)  # raises what they did

    def _strike(self, name: str, share: float) -> None:
        if share and self._delta_bytes:
            self.received_bytes.append(self._await_bytes(name, share * self._delta_bytes))
        self._run.replace(name, CAUSE)

    def _await_bytes(self, name: str, count: float) -> int:
        before_bytes = nic_bytes(self._run.cluster, name, "received")
        while True:
            received_bytes = nic_bytes(self._run.cluster, name, "received") - before_bytes
            if received_bytes >= count or self._converged.wait(POLL_S):
                return received_bytes
