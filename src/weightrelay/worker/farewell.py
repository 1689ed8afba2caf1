"""Whether a worker that is told to stop may be taken for retired.

A restart by SIGTERM looks like a retirement until the next process speaks. One that can't load its
files never does, so this one has to see that coming.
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
    """Files that have been taken away, or whose mount hangs, are those of a host that is going."""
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
    except OSError:  # which a timeout is too
        pass
    return False
