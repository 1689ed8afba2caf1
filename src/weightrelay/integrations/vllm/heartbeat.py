"""Tells a worker whether vLLM's ranks on its host are alive.

When one stage of a pipeline stops, all of them wait, and vLLM doesn't say for which. So each rank
keeps a file locked, and sets its time once a second. The times are the host's monotonic clock's.
"""

import contextlib
import fcntl
import os
import threading
import time
from pathlib import Path

from weightrelay.integrations.streams import stall_s

FOLDER = "WEIGHTRELAY_HEARTBEATS"  # in the environment

_BEAT_S = 1.0


def start() -> None:
    """In a rank, once it is up: a start may keep Python's other threads waiting for long."""
    path = Path(os.environ[FOLDER], str(os.getpid()))
    fd = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    fcntl.lockf(fd, fcntl.LOCK_EX)
    os.utime(fd, (0, time.monotonic()))  # A new file has the time of day, which is far ahead.
    path.rename(path.with_suffix(".rank"))  # Only now, or it would be taken for dead.
    threading.Thread(target=_beat, args=(fd,), name="weightrelay-heartbeat", daemon=True).start()


def _beat(fd: int) -> None:
    while True:
        os.utime(fd, (0, time.monotonic()))
        time.sleep(_BEAT_S)


def fault(folder: Path, timeout_s: float, ticks: dict[str, tuple[int, float]]) -> str | None:
    """In `ticks` it keeps each rank's processor time, and since when that has been so."""
    for path in folder.glob("*.rank"):
        with path.open("rb") as file, contextlib.suppress(BlockingIOError, PermissionError):
            fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            return f"a rank of vLLM has died (process {path.stem})"
        if (silent_s := time.monotonic() - path.stat().st_mtime) > timeout_s:
            return f"a rank of vLLM has been silent for step_timeout_s (process {path.stem})"
        if min(silent_s, _idle_s(path.stem, ticks)) > stall_s(timeout_s):
            return f"a rank of vLLM is frozen (process {path.stem})"
    return None


def _idle_s(pid: str, ticks: dict[str, tuple[int, float]]) -> float:
    """A sound rank is silent too while a call holds Python's lock, but it then uses a processor."""
    with contextlib.suppress(OSError):  # It has just died.
        used = ticks_of(Path("/proc", pid))
        if pid not in ticks or ticks[pid][0] != used:
            ticks[pid] = used, time.monotonic()
        return time.monotonic() - ticks[pid][1]
    return 0.0


def ticks_of(task: Path) -> int:
    """The processor time of a process or a thread, by its folder in /proc."""
    stat = (task / "stat").read_bytes()
    return sum(map(int, stat.rpartition(b")")[2].split()[11:13]))  # utime and stime
