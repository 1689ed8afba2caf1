"""Says where the time of a worker's start went: in which stage, and on which threads."""

import contextlib
import os
import re
from datetime import datetime
from pathlib import Path

# Each is the first word of a line that the worker logs when that stage ends.
_STAGES = "listening|hashed|read|gathering|gathered|serving"
_BUSY_S = 0.1


def stages(log: Path, began_s: float) -> dict[str, float]:
    """Returns when each stage ended, in seconds after `began_s`, by the worker's own log."""
    lines = re.findall(rf'time=(\S+) .* msg="({_STAGES}) ', log.read_text())
    ends_s = ((word, datetime.fromisoformat(at).timestamp() - began_s) for at, word in lines)
    return {word: round(end_s, 3) for word, end_s in ends_s if end_s > 0}


def describe_threads(pid: int) -> str:
    """Gives the processor seconds of a process's busiest threads, and the kernel's share of all."""
    times_s, queued_s = [], 0.0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has ended.
            running_ns, queued_ns = map(int, (task / "schedstat").read_text().split()[:2])
            times_s.append(running_ns / 1e9)
            queued_s += queued_ns / 1e9
    busy = sorted((it for it in times_s if it > _BUSY_S), reverse=True) or [0.0]
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    kernel_s, faults = int(fields[12]) / os.sysconf("SC_CLK_TCK"), int(fields[7])
    huge = re.search(r"ShmemPmdMapped: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())
    return (
        f"{len(busy)} threads of {busy[0]:.1f} to {busy[-1]:.1f} s,"
        f" kernel {kernel_s:.1f} s, {faults // 1000}k faults,"
        f" {int(huge[1]) * 1024 / 1e9 if huge else 0:.1f} GB in huge pages,"
        f" {queued_s:.1f} s queued for a core"
    )
