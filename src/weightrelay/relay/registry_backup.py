"""This module backs up, on the stores, a region's workers that the cluster file doesn't list.

Only relays know of those workers. If all of a region's relays lost their disks, a worker that is
cut off and still running would vanish from `status`. The rows cross the link only when workers come
or go. The rows of listed replicas' hosts are backed up too, since they name the first host.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable
from urllib.parse import urlencode

from aiohttp import web

from weightrelay.codec import packing
from weightrelay.config import addresses_of
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.protocol.reports import MAX_REPORT_BYTES, Row
from weightrelay.relay.registry import WorkerRegistry
from weightrelay.runtime.tasks import SingleFlight, first_of, gather_or_cancel
from weightrelay.storage.stores import COPIES

_LOOK_EVERY_S = 1.0
_TIMEOUT_S = 10.0
_HOLD_S = 0.8  # This is well within the 2 s for which `status` waits.
# This is the average rate limit on the link, however often workers come and go.
_BYTES_PER_S = 1000


class RegistryBackup:
    def __init__(
        self,
        registry: WorkerRegistry,
        region: str,
        client: Client,
        connection_to: Callable[[str], object],
    ) -> None:
        """Makes the backup. It is resent on each new connection, since a store may lose its
        disk."""
        self._registry, self._client, self._connection_to = registry, client, connection_to
        self._path = f"/registry?{urlencode({'region': region})}"
        self._newest_s = _last_heard_s(registry.saved)
        self._recalled: set[str] = set()  # The backups on these stores have been read.
        self._recalling = SingleFlight[None, None]()
        self._told: dict[str, tuple[object, list[Row]]] = {}

    async def get_report(self, request: web.Request) -> web.Response:
        """Serves the registry. `?recall` adds the stores' rows, unless the link is too slow."""
        if "recall" in request.query and len(self._recalled) < COPIES:
            await asyncio.wait([self._recalling.start(None, self._recall)], timeout=_HOLD_S)
        return await self._registry.get_report(request)

    async def keep_up(self) -> None:
        """Sends changed rows to the stores, but only after reading two stores' backups, since one
        store may have been down and missed an update."""
        listed, sent_bytes = {worker.name for worker in self._client.cluster.workers}, 0
        saved = self._registry.saved
        rows = [it for it in saved if it.condition.name not in listed or it.condition.part]
        # With the vote, this relay may soon grant a lease by itself.
        has_vote = self._registry.vote.held_s is not None
        if (rows or has_vote) and len(self._recalled) < COPIES:
            await self._recalling.join(None, self._recall)
        elif rows or self._told:
            stores = addresses_of(self._client.cluster.stores)
            sent_bytes = sum(await asyncio.gather(*(self._tell(it, rows) for it in stores)))
            self._registry.backed_up_firsts = self._firsts_on(stores)
        await asyncio.sleep(max(_LOOK_EVERY_S, sent_bytes / _BYTES_PER_S))

    def _firsts_on(self, stores: list[str]) -> set[tuple[str, str]]:
        """Returns the first hosts that are backed up on enough stores for any recall to find."""
        told = (row for it in stores if it in self._told for row in self._told[it][1])
        counts = Counter((it.condition.name, it.address) for it in told if it.condition.is_first)
        return {key for key, count in counts.items() if count > len(stores) - COPIES}

    async def _recall(self) -> None:
        """Reads the stores' backups, and takes only the newest, since an older backup would bring
        back workers that have left."""
        copies: dict[str, list[Row]] = {}
        has_enough = asyncio.Event()
        unread = (
            it for it in addresses_of(self._client.cluster.stores) if it not in self._recalled
        )

        async def ask(store: str) -> None:
            with contextlib.suppress(WeightRelayError):
                reply = await self._client.request(store, "GET", self._path, timeout_s=_TIMEOUT_S)
                copies[store] = _rows_in(reply)
            if len(self._recalled) + len(copies) >= COPIES:
                has_enough.set()

        await first_of(gather_or_cancel(*map(ask, unread)), has_enough.wait())
        self._recalled |= copies.keys()
        newest = max(copies.values(), key=_last_heard_s, default=[])
        if _last_heard_s(newest) > self._newest_s:
            self._newest_s = _last_heard_s(newest)
            self._registry.take_saved(newest)

    async def _tell(self, store: str, rows: list[Row]) -> int:
        """Sends the rows to a store if they have changed, and returns the bytes sent."""
        connection = self._connection_to(store)
        if connection is None or self._told.get(store) == (connection, rows):
            return 0
        body = packing.pack(messages.encode(rows))
        with contextlib.suppress(WeightRelayError):
            await self._client.request(store, "PUT", self._path, body, timeout_s=_TIMEOUT_S)
            self._told[store] = connection, rows
        return len(body)


def _rows_in(reply: bytearray) -> list[Row]:
    with contextlib.suppress(Corrupt):  # The store has no backup, or none that can be read.
        plain = packing.unpack(memoryview(reply), MAX_REPORT_BYTES, "a registry")
        return messages.decode(plain, list[Row])
    return []


def _last_heard_s(saved: list[Row]) -> int:
    """Returns the wall-clock time of the newest saved row. See `WorkerRegistry.saved`."""
    return max((row.silent_s for row in saved), default=0)
