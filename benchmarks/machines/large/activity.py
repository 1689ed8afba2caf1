"""Samples what a machine is doing while a version is on its way, from the kernel's counters."""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from benchmarks.process import loop_cpu_s

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_BACKLOG_BYTES = 65_536  # More than any control message, so that only bulk data counts.


class Sample(msgspec.Struct, frozen=True, array_like=True):
    """The times are running totals. All but `loop_s` are sums over the machine's cores."""

    at: float
    user_s: float
    kernel_s: float
    stolen_s: float  # by the hypervisor, for other tenants
    idle_s: float
    loop_s: float  # of the node's first thread, which runs its event loop
    is_on_disk: bool  # A thread of the node is in an uninterruptible wait.
    is_sending: bool  # A socket of the machine holds bulk data that is not yet acknowledged.


@contextmanager
def sampling(
    pid: Callable[[], int], now: Callable[[], float], every_s: float
) -> Iterator[list[Sample]]:
    """Fills the list with samples of the process and its machine, until the block ends."""
    samples: list[Sample] = []
    is_over = threading.Event()

    def take_one() -> None:
        with suppress(FileNotFoundError, ProcessLookupError):  # A fault has ended the process.
            samples.append(_sample(pid(), now()))

    def take_many() -> None:
        while not is_over.wait(every_s):
            take_one()

    take_one()
    (thread := threading.Thread(target=take_many)).start()
    try:
        yield samples
    finally:
        is_over.set()
        thread.join()
        take_one()


def _sample(pid: int, at: float) -> Sample:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, iowait, hard, soft, stolen = (int(it) / _TICKS_PER_S for it in ticks)
    threads = Path(f"/proc/{pid}/task").glob("*/stat")
    states = {path.read_text().rpartition(")")[2].split()[0] for path in threads}
    sockets = Path("/proc/net/tcp").read_text().splitlines()[1:]
    unsent_bytes = (int(line.split()[4].partition(":")[0], 16) for line in sockets)
    return Sample(
        at=at,
        user_s=user + nice,
        kernel_s=system + hard + soft,
        stolen_s=stolen,
        idle_s=idle + iowait,
        loop_s=loop_cpu_s(pid),
        is_on_disk="D" in states,
        is_sending=max(unsent_bytes, default=0) > _BACKLOG_BYTES,
    )
