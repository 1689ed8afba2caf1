"""This module decides whether a worker that is told to stop may be reported as retired.

A restart by SIGTERM looks like a retirement until the next process reports. A process that can't
load its configuration or keys never reports, so the stopping process has to check them.
"""

import asyncio
from pathlib import Path

from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import DaemonThread

_READ_S = 2.0


async def has_broken_files(client: Client) -> bool:
    """Returns whether the next process would fail to load its files. Files that have been removed,
    or whose mount hangs, don't count, since they suggest a host that is being retired."""
    if (source := client.cluster.source) is None:
        return False

    def load() -> None:
        if Path(source.path).exists():
            Keyring(load_cluster(source.path), client.keys.role, client.keys.replica)

    try:
        with DaemonThread() as thread:
            await asyncio.wait_for(thread.call(load), _READ_S)
    except BadConfig as error:
        logger.warning("it can't start again, so it stays listed until it is forgotten: %s", error)
        return True
    except OSError:  # A timeout is an OSError too.
        pass
    return False
