"""The one clock that durations are measured on."""

import time


def now_s() -> float:
    """A clock that nobody can set, and that runs on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
