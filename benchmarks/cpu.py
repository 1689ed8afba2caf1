"""The processor time that another process has used, as the kernel counts it."""

import os
from pathlib import Path


def process_cpu_s(pid: int) -> float:
    """Of all its threads, in whole ticks."""
    after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, after_name[11:13])) / os.sysconf("SC_CLK_TCK")


def loop_cpu_s(pid: int) -> float:
    """Of its first thread alone, which runs a node's event loop, to the nanosecond."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
