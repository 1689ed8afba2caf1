"""This module keeps a node's records of the last thousand versions.

The records survive a restart, and the deletion of the versions themselves.
"""

import asyncio
import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Generic, TypeVar

from aiohttp import web

from weightrelay.codec import envelope, packing
from weightrelay.errors import Corrupt
from weightrelay.net.keyring import Role
from weightrelay.protocol import messages
from weightrelay.protocol.log import LogState, check_cluster
from weightrelay.protocol.reports import HISTORY_VERSIONS, Publication, Spread
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.runtime.writing import replace_file

T = TypeVar("T", Publication, Spread)

STATUS_READERS = (Role.OPERATOR, Role.TRAINER, Role.STORE, Role.RELAY)
HISTORY_PATH = r"/history/{up_to:[0-9]{1,19}}/{count:[0-9]{1,4}}"

_SAVE_AFTER_S = 1.0  # Changes come in bursts, while there is more urgent work.


class VersionHistory(Generic[T]):
    def __init__(self, folder: Path, kind: type[T]) -> None:
        self._path = folder / "history"
        self._accounts: dict[int, T] = {}
        self._is_saved = True
        self._changes = Notifier()
        with contextlib.suppress(Corrupt, OSError):
            data = self._path.read_bytes()
            self._accounts = messages.unseal(data, dict[int, kind], str(self._path))  # type: ignore[valid-type]

    def put(self, account: T) -> None:
        self._accounts[account.version] = account
        if len(self._accounts) > HISTORY_VERSIONS:
            del self._accounts[min(self._accounts)]
        self._is_saved = False
        self._changes.announce()

    def account_of(self, version: int) -> T | None:
        return self._accounts.get(version)

    def fill_in(self, accounts: Iterable[T]) -> None:
        """Adds the records that this node lacks from another node's history."""
        for account in accounts:
            if account.version not in self._accounts:
                self.put(account)

    def asked_for(self, request: web.Request) -> list[T]:
        up_to, count = (int(request.match_info[name]) for name in ("up_to", "count"))
        versions = sorted((version for version in self._accounts if version <= up_to), reverse=True)
        return [self._accounts[version] for version in versions[:count]]

    async def save_changes(self) -> None:
        await self._changes.until(lambda: not self._is_saved)
        try:
            await asyncio.sleep(_SAVE_AFTER_S)
        finally:  # Save even when the node is told to stop.
            self._is_saved = True
            await in_thread(None, self._write, messages.seal(self._accounts))

    async def scrub(self) -> None:
        """Schedules a rewrite of a corrupt file, which would otherwise wait for a new version."""
        try:
            envelope.unseal(await in_thread(None, self._path.read_bytes), str(self._path))
        except FileNotFoundError:
            pass
        except (Corrupt, OSError):
            self._is_saved = False
            self._changes.announce()

    def _write(self, data: bytes) -> None:
        """Writes the file with no fsync, and ignores disk errors, which other code reports."""
        with contextlib.suppress(OSError):
            replace_file(self._path, data, durable=False)


def check_asker(request: web.Request, state: LogState) -> None:
    """Refuses a request that is meant for another cluster, as from an outdated configuration."""
    check_cluster(state, request.query.get("cluster", state.cluster))


def packed(report: object) -> web.Response:
    """Returns a compressed reply, since reports cross the links and their rows are alike."""
    return web.Response(body=packing.pack(messages.encode(report)))
