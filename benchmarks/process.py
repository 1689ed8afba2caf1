"""The processor time and the memory that a process has used, as the kernel counts them."""

import os
from collections.abc import Mapping
from contextlib import suppress
from itertools import islice
from pathlib import Path


def process_cpu_s(pid: int) -> float:
    """Of all its threads, in whole ticks."""
    after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, after_name[11:13])) / os.sysconf("SC_CLK_TCK")


def loop_cpu_s(pid: int) -> float:
    """Of its first thread alone, which runs a node's event loop, to the nanosecond."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def deal_cores(counts: Mapping[str, int]) -> dict[str, list[int]]:
    """Gives each node so many cores of its own, on a machine that has 32. Other processes, such as
    the trainer's ranks, etcd and the link's delay lines, may use any."""
    cores = iter(available := sorted(os.sched_getaffinity(0)))
    if len(available) < 32:
        return {}
    return {name: list(islice(cores, count)) for name, count in counts.items()}


class ThreadClock:
    """Measures where a process's processor time goes, from the moment when it is made."""

    def __init__(self, pid: int) -> None:
        self._pid, self._before = pid, _times_s(pid)

    def read(self) -> str:
        """Returns the seconds of the first thread, of the busiest other, and of all the rest."""
        used = {key: it - self._before.get(key, 0) for key, it in _times_s(self._pid).items()}
        first_s, kernel_s = used.pop(str(self._pid), 0), used.pop("kernel", 0)
        busiest_s = max(used.values(), default=0)
        return (
            f"first thread {first_s:.2f}, busiest {busiest_s:.2f},"
            f" others {sum(used.values()) - busiest_s:.2f} (kernel {kernel_s:.2f})"
        )


def _times_s(pid: int) -> dict[str, float]:
    """Returns each thread's processor time by its id, and the kernel's share of them all."""
    times_s = {}
    with suppress(OSError):
        after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        times_s["kernel"] = int(after_name[12]) / os.sysconf("SC_CLK_TCK")
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                times_s[task.name] = int((task / "schedstat").read_text().split()[0]) / 1e9
    return times_s


def memory_status(pid: int) -> dict[str, int]:
    """In bytes, by the kernel's names, such as VmHWM for the peak. Empty if it has died."""
    try:
        rows = [line.split() for line in Path(f"/proc/{pid}/status").read_text().splitlines()]
    except (FileNotFoundError, ProcessLookupError):
        return {}
    return {row[0].rstrip(":"): int(row[1]) * 1024 for row in rows if row[-1] == "kB"}
