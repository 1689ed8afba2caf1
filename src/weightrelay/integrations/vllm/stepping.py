"""Tells a long step of vLLM's from a hang. Its core answers only between steps.

A rank that waits for a hung device, or for a frozen rank, may use a whole processor. But it stays
in one call, where a rank at work goes from call to call. So a thread in each rank watches the one
that steps, and sets the time of a file whenever that has moved. The `gate` reads those times.
"""

import contextlib
import math
import os
import sys
import threading
import time
from collections.abc import Mapping
from pathlib import Path

from weightrelay.runtime.host import memory_file

_LOOK_S = 0.2
# Of vLLM's Worker. Outside them a rank moves too, as it polls for work.
_STEPS = frozenset(["execute_model", "sample_tokens"])


def start() -> int:
    """In a rank, on the thread that steps. Returns the file's descriptor."""
    os.utime(fd := memory_file("weightrelay-progress"), (0, 0))
    given = fd, threading.get_ident()
    threading.Thread(target=_watch, args=given, name="weightrelay-progress", daemon=True).start()
    return fd


def moved_at_s(fds: Mapping[int, int]) -> float:
    """When any of these processes last moved within a step, by the host's monotonic clock."""
    latest_s = -math.inf
    for pid, fd in fds.items():
        with contextlib.suppress(OSError):
            latest_s = max(latest_s, Path(f"/proc/{pid}/fd/{fd}").stat().st_mtime)
    return latest_s


def _watch(fd: int, thread: int) -> None:
    calls = _calls_of(thread)
    while True:
        time.sleep(_LOOK_S)
        before, calls = calls, _calls_of(thread)
        if calls != before and any(name in _STEPS for name, _ in calls):
            os.utime(fd, (0, time.monotonic()))


def _calls_of(thread: int) -> list[tuple[str, int]]:
    """It keeps no frame, which would keep that frame's tensors."""
    frame, calls = sys._current_frames().get(thread), []
    while frame:
        calls.append((frame.f_code.co_name, frame.f_lasti))
        frame = frame.f_back
    return calls
