"""Locks a folder, so that only one `run` or one local cluster uses it at a time."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from weightrelay.errors import BadConfig

_LOCK_TIMEOUT_S = 4.0  # Long enough for a killed launcher's janitor to finish.
_POLL_S = 0.05


@contextmanager
def locked(folder: Path, refusal: str) -> Iterator[int]:
    """Gives the lock's descriptor. It is held until every process that has that has gone."""
    fd = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        deadline = time.monotonic() + _LOCK_TIMEOUT_S
        while not _try_lock(fd):
            if time.monotonic() > deadline:
                raise BadConfig(refusal)
            time.sleep(_POLL_S)
        yield fd
    finally:
        os.close(fd)


def _try_lock(fd: int) -> bool:
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
