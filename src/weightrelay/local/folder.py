"""The folder of a cluster on this machine. One launcher at a time may use it."""

import fcntl
import os
import secrets
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from weightrelay.config import Cluster, load_cluster, parse_cluster
from weightrelay.errors import BadConfig

_NAME_PREFIX = "local-"
_LOCK_TIMEOUT_S = 4.0  # Long enough for a killed launcher's janitor to finish.
_POLL_S = 0.05


def cluster_name(config_path: Path) -> str:
    """That of the cluster which ran here before, or a new one."""
    if not config_path.exists():
        return _NAME_PREFIX + secrets.token_hex(4)
    name = load_cluster(config_path).cluster
    if not name.startswith(_NAME_PREFIX):
        raise BadConfig(f"{config_path} describes another cluster: choose another folder")
    return name


def write_config(path: Path, cluster: Cluster) -> None:
    """Scripts wait for the file to appear, so it appears whole."""
    partial = path.with_suffix(".partial")
    parse_cluster(text := cluster.to_toml(), path)  # A bad one would block the next start too.
    partial.write_text(text)
    partial.replace(path)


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
