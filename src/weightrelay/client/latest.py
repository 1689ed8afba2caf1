"""Remembers this process's latest publish to each cluster, which `Workers` asks for by default."""

import asyncio
import os
from concurrent.futures import Future
from pathlib import Path

from weightrelay.errors import BadConfig, Unavailable

_LATEST: dict[Path, Future[int | None]] = {}  # by the resolved path of cluster.toml
os.register_at_fork(after_in_child=_LATEST.clear)  # A child would not hear of later versions.


class Latest:
    """The outcome of one publish."""

    def __init__(self) -> None:
        self._number = Future[int | None]()
        self._number.set_running_or_notify_cancel()

    def put_up_for(self, config: Path) -> None:
        """Make this the latest publish. Call it once `end` is sure to be called."""
        _LATEST[config] = self._number

    def end(self, number: int | None) -> None:
        """Give the version's number, or None if the publish has failed."""
        self._number.set_result(number)


async def latest_number(config: Path) -> int:
    """Give the number of the version that was published last, and wait for one that is on its way.

    No earlier version will do, even after a failure: the trainer may have loaded a checkpoint
    since, and so have abandoned those weights.
    """
    if (outcome := _LATEST.get(config)) is None:
        raise BadConfig(f"this process has published nothing with {config}: give min_version")
    if (number := await asyncio.wrap_future(outcome)) is None:
        raise Unavailable("this process's last publish failed: publish again, or give min_version")
    return number
