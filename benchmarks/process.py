"""The processor time and the memory that a process has used, as the kernel counts them."""

import os
from pathlib import Path


def process_cpu_s(pid: int) -> float:
    """Of all its threads, in whole ticks."""
    after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, after_name[11:13])) / os.sysconf("SC_CLK_TCK")


def loop_cpu_s(pid: int) -> float:
    """Of its first thread alone, which runs a node's event loop, to the nanosecond."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def memory_status(pid: int) -> dict[str, int]:
    """In bytes, by the kernel's names, such as VmHWM for the peak. Empty if it has died."""
    try:
        rows = [line.split() for line in Path(f"/proc/{pid}/status").read_text().splitlines()]
    except (FileNotFoundError, ProcessLookupError):
        return {}
    return {row[0].rstrip(":"): int(row[1]) * 1024 for row in rows if row[-1] == "kB"}
