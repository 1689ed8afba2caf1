"""What each process costs the machine, as the kernel tells it."""

import os
import threading
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from benchmarks.process import memory_status, process_cpu_s
from weightrelay.local.network import Role


@dataclass(frozen=True)
class Footprint:
    """What a process holds at one moment. None of it may grow with the number of versions."""

    memory_bytes: int  # its own pages, and its files in shared memory
    disk_bytes: int
    descriptors: int
    threads: int


@dataclass
class Meter:
    """For one node, through all of its restarts."""

    role: Role
    pid: int
    data_dir: Path | None = None
    shm_dir: Path | None = None
    given_bytes: int = 0  # memory that it holds for another, as a publisher does the tensors
    peak_memory_bytes: int = 0
    peak_disk_bytes: int = 0
    _cpu_s_by_pid: dict[int, float] = field(default_factory=dict)

    def sample(self) -> None:
        status = memory_status(self.pid)
        if "VmHWM" not in status:  # It has died, which the run reports.
            return
        # Files in shared memory count whole, whether or not the process has them mapped.
        held_bytes = status["RssAnon"] + status["RssFile"] + _folder_bytes(self.shm_dir)
        memory_bytes = max(status["VmHWM"], held_bytes) - self.given_bytes
        self.peak_memory_bytes = max(self.peak_memory_bytes, memory_bytes)
        self.peak_disk_bytes = max(self.peak_disk_bytes, _folder_bytes(self.data_dir))

    def footprint(self) -> Footprint:
        process = Path(f"/proc/{self.pid}")
        return Footprint(
            memory_status(self.pid)["RssAnon"] + _folder_bytes(self.shm_dir),
            _folder_bytes(self.data_dir),
            len(list((process / "fd").iterdir())),
            len(list((process / "task").iterdir())),
        )

    def cpu_s(self) -> float:
        """A process that has died counts as it was last seen."""
        pid = self.pid
        with suppress(FileNotFoundError, ProcessLookupError):
            self._cpu_s_by_pid[pid] = process_cpu_s(pid)
        return sum(self._cpu_s_by_pid.values())


class Usage:
    """Samples the meters from a thread of its own."""

    def __init__(self, meters: Mapping[str, Meter], every_s: float) -> None:
        self.meters = meters
        self._every_s = every_s
        self._stopping = threading.Event()

    def __enter__(self) -> Self:
        self._thread = ThreadPoolExecutor(1, "usage")
        self._running = self._thread.submit(self._run)
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._thread.shutdown()
        self._running.result()

    def cpu_s(self) -> dict[str, float]:
        return {name: meter.cpu_s() for name, meter in self.meters.items()}

    def _run(self) -> None:
        last = False
        while not last:
            last = self._stopping.wait(self._every_s)
            for meter in self.meters.values():
                meter.sample()


def _folder_bytes(folder: Path | None) -> int:
    blocks: dict[int, int] = {}  # by inode, since a file may have two names
    for parent, _, names in os.walk(folder) if folder else ():
        for name in names:
            with suppress(FileNotFoundError):
                status = Path(parent, name).lstat()
                blocks[status.st_ino] = status.st_blocks
    return 512 * sum(blocks.values())
