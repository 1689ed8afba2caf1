"""Records what the nodes of a local cluster say of themselves, and what they use, during a run."""

import asyncio
import json
import math
import os
import threading
import time
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, NamedTuple, Self

from benchmarks.process import loop_cpu_s, memory_status, process_cpu_s
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.compatibility import HEADERS

_EVERY_S = 0.1
_PATIENCE_S = 600.0
_MOST_ROWS = 9


class _Sample(NamedTuple):
    at_s: float
    loop_s: float
    status: dict[str, Any]


class Timeline:
    """Each node is asked on a thread and a connection of its own, so a busy one delays no other."""

    def __init__(
        self, local: LocalCluster, names: Iterable[str], others: Mapping[str, int] | None = None
    ) -> None:
        """`others` has the ids of further processes whose processor time is wanted."""
        self._local, self._samples = local, {name: list[_Sample]() for name in names}
        self._pids = {name: local.pid(name) for name in self._samples} | dict(others or {})
        self._link: list[tuple[float, int]] = []
        self._has_ended = threading.Event()
        self.used: dict[str, dict[str, float]] = {}  # by each process, once the timeline has ended

    def __enter__(self) -> Self:
        self._before = {name: _used(pid) for name, pid in self._pids.items()}
        self._pool = ThreadPoolExecutor(len(self._samples) + 1)
        self._watches = [self._pool.submit(self._watch, name) for name in self._samples]
        self._watches.append(self._pool.submit(self._watch_link))
        return self

    def __exit__(self, *_: object) -> None:
        self._has_ended.set()
        self._pool.shutdown()
        for name, pid in self._pids.items():
            self.used[name] = {key: it - self._before[name][key] for key, it in _used(pid).items()}
            self.used[name]["peak_bytes"] = memory_status(pid)["VmHWM"]

    async def until(self, names: Iterable[str], key: str, least: int) -> float:
        """Waits until that field of these nodes' status is this high. Returns when it first was."""

        def reached_s(name: str) -> float:
            return next(
                (it.at_s for it in self._samples[name] if it.status[key] >= least), math.inf
            )

        async with asyncio.timeout(_PATIENCE_S):
            while math.isinf(at_s := max(map(reached_s, names))):
                await asyncio.sleep(_EVERY_S)
                for watch in self._watches:
                    if watch.done():
                        watch.result()
        return at_s

    @property
    def link_bytes(self) -> int:
        return self._link[-1][1] - self._link[0][1]

    def link_done_s(self) -> float:
        """Returns when the first region's link had carried all but a thousandth of its bytes."""
        return next(
            s for s, size in self._link if size >= self._link[-1][1] - self.link_bytes / 1e3
        )

    def progress(self, began_s: float) -> list[str]:
        """Returns a table of the gigabytes on the link and each disk, and each loop's load."""
        step_s = math.ceil((self._link[-1][0] - began_s) / _MOST_ROWS)
        rows = [f"   s link GB, then disk GB/loop % of {' '.join(self._samples)}"]
        for end_s in range(step_s, math.ceil(self._link[-1][0] - began_s) + step_s, step_s):
            link_bytes = max(size for at_s, size in self._link if at_s <= began_s + end_s)
            row = f"{end_s:4} {(link_bytes - self._link[0][1]) / 1e9:4.1f}"
            for samples in self._samples.values():
                first, start, end = (
                    max((it for it in samples if it.at_s <= began_s + s), default=samples[0])
                    for s in (-math.inf, end_s - step_s, end_s)
                )
                new_bytes = end.status.get("disk_bytes", 0) - first.status.get("disk_bytes", 0)
                busy = (end.loop_s - start.loop_s) / max(end.at_s - start.at_s, _EVERY_S)
                row += f" {new_bytes / 1e9:4.1f}/{100 * busy:<2.0f}"
            rows.append(row)
        return rows

    def _watch(self, name: str) -> None:
        with closing(self._local.probe(name).connect(_PATIENCE_S)) as connection:
            while not self._has_ended.is_set():
                connection.request("GET", "/status", None, HEADERS)
                status = json.loads(connection.getresponse().read())
                sample = _Sample(time.monotonic(), loop_cpu_s(self._pids[name]), status)
                self._samples[name].append(sample)
                self._has_ended.wait(_EVERY_S)

    def _watch_link(self) -> None:
        has_ended = False
        while not has_ended:
            has_ended = bool(self._link) and self._has_ended.wait(_EVERY_S)
            size_bytes = sum(self._local.network.link_bytes(self._local.regions[0]))
            self._link.append((time.monotonic(), size_bytes))


def _used(pid: int) -> dict[str, float]:
    """Returns the processor seconds of a process's loop, of all its threads, and in the kernel, and
    how long its threads have been ready to run without a core."""
    kernel_ticks = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[12])
    kernel_s = kernel_ticks / os.sysconf("SC_CLK_TCK")
    used = {"loop_s": loop_cpu_s(pid), "cpu_s": process_cpu_s(pid), "kernel_s": kernel_s}
    queued_ns = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with suppress(OSError):  # The thread has just ended.
            queued_ns += int(path.read_text().split()[1])
    return used | {"queued_s": queued_ns / 1e9}
