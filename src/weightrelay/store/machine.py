"""Which machine a store runs on, whatever its addresses and containers suggest."""

from functools import cache
from pathlib import Path


@cache
def boot_id() -> str:
    """The same for all processes under one running kernel, and for no others."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
