"""Shows that the log can't have gone back since a given moment, however long nobody has read it.

Every commit is on a majority of etcd's members, and a member forgets one only by starting again
from an old disk. A connection doesn't outlive its process. So if a majority still answer on
connections from before that moment, one of them holds each commit made since.

One member is not enough, even the leader in its old term: while it was frozen, the others may have
gone on without it and then been rolled back.
"""

import asyncio
import contextlib
import math
import socket
from functools import cache, partial, reduce

from aiohappyeyeballs import AddrInfoType

from weightrelay.config import Cluster
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.transport import make_socket
from weightrelay.protocol.log import LogState
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import cancel, first_of, gather_or_cancel, mark_seen
from weightrelay.storage.etcd import Sighting, sight

_ASK_EVERY_S = 1.0


class Tethers:
    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._client = client
        # A member that stays listed keeps its tether, and so its age.
        self._tether_to = cache(partial(_Tether, cluster.cluster, client))

    @property
    def _tethers(self) -> list["_Tether"]:
        return [self._tether_to(member) for member in self._client.cluster.etcd]

    async def keep(self) -> None:
        while True:
            members, keeping = self._client.cluster.etcd, [it.keep() for it in self._tethers]
            await first_of(gather_or_cancel(*keeping), self._until_replaced(members))

    async def _until_replaced(self, members: list[str]) -> None:
        while members == self._client.cluster.etcd:
            await asyncio.sleep(_ASK_EVERY_S)

    async def read(self, since_s: float, timeout_s: float) -> LogState:
        """Linearizable, and includes all that has been committed after `since_s`."""
        reads = [
            asyncio.ensure_future(retry(partial(tether.read, since_s), timeout_s))
            for tether in self._tethers
        ]
        states: dict[str, LogState] = {}  # by member, since two addresses may be of one
        try:
            for read in asyncio.as_completed(reads):
                with contextlib.suppress(Unavailable):
                    sighting = await read
                    states[sighting.member] = sighting.state
                if len(states) > len(reads) // 2:
                    return reduce(LogState.or_later, states.values())
        finally:
            await cancel(reads)
        raise Unavailable("too few of etcd's members are known to have run without a break")


class _Tether:
    """One connection to one member. No request on it is ever given up, as that would close it."""

    def __init__(self, cluster_name: str, client: Client, address: str) -> None:
        self._sight = partial(sight, cluster_name, client.apart(address, self._make_socket))
        self._asking: asyncio.Task[Sighting] | None = None
        self._lineage: object = None
        self._tied_at_s = math.inf

    async def keep(self) -> None:
        while True:
            with contextlib.suppress(WeightRelayError):
                await self._ask(linearizable=False)
            await asyncio.sleep(_ASK_EVERY_S)

    async def read(self, since_s: float) -> Sighting:
        if self._tied_at_s < since_s:
            sighting = await self._ask(linearizable=True)
            if self._tied_at_s < since_s:
                return sighting
        raise Unavailable("the member may have started again")

    async def _ask(self, *, linearizable: bool) -> Sighting:
        async def ask() -> Sighting:
            sighting = await self._sight(linearizable=linearizable)
            if sighting.lineage != self._lineage:
                self._lineage, self._tied_at_s = sighting.lineage, now_s()
            return sighting

        while self._asking and not self._asking.done():
            await asyncio.wait([self._asking])
        self._asking = asyncio.create_task(ask())
        self._asking.add_done_callback(mark_seen)
        return await asyncio.shield(self._asking)

    def _make_socket(self, address: AddrInfoType) -> socket.socket:
        self._lineage, self._tied_at_s = None, math.inf
        return make_socket(address)
