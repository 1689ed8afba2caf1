"""The one clock that durations are measured on."""

import time
from time import CLOCK_REALTIME


def now_s() -> float:
    """A clock that nobody can set, and that runs on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def wall_clock_s() -> float:
    """For what must outlast a reboot. It can be set, so nothing that is served may rest on it."""
    return time.clock_gettime(CLOCK_REALTIME)
