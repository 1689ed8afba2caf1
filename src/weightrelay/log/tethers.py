"""Shows that the log can't have gone back since a given moment, though nobody has read it since.

A commit is confirmed only once a majority of etcd's members have applied it, and a member forgets
what it has applied only by starting again from an old disk. A connection doesn't outlive its
process. So if a majority still answer on connections from before that moment, one of them holds
each commit confirmed since. A proxy's connection does outlive it, so each names its process too.
A snapshot of a member's memory keeps both, so one that was unheard for long enough counts as new.

One member is not enough, even the leader in its old term: while it was frozen, the others may have
gone on without it and then been rolled back.

The same connections show which member is slow, and are the only way to reach one that is too slow
for a handshake. So a leader that holds up every read is asked over its own to hand over.
"""

import asyncio
import contextlib
import math
import socket
from collections.abc import Callable, Coroutine
from functools import cache, partial
from typing import Any, TypeVar

from aiohappyeyeballs import AddrInfoType

from weightrelay.config import Cluster
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.log.etcd import Sighting, from_most, hand_over, leader_by, process_of, sight
from weightrelay.net.client import Client
from weightrelay.net.transport import make_socket
from weightrelay.protocol.log import LogState
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import first_of, gather_or_cancel, mark_seen

T = TypeVar("T")

_ASK_EVERY_S = 1.0
_TIE_EVERY_S = 0.25
PROMPT_S = 1.0  # A member that needs longer to answer is slow.
_HAND_OVER_S = 10.0
_SNAPSHOT_S = 15.0  # too short to save a machine's memory, run on, and be resumed from that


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

    def are_tied_since(self, since_s: float) -> bool:
        """Whether `read` can succeed. A connection that was lost silently just stops answering."""
        tied = (it.is_prompt and it.tied_at_s < since_s for it in self._tethers)
        return sum(tied) > len(self._tethers) // 2

    async def read(self, since_s: float, timeout_s: float) -> list[LogState]:
        """Linearizable. One of them includes each commit that was confirmed after `since_s`."""
        return await from_most(retry(partial(it.read, since_s), timeout_s) for it in self._tethers)

    def is_lagging(self, address: str) -> bool:
        """Whether this member is slow, while a majority are prompt."""
        has_majority = sum(it.is_prompt for it in self._tethers) > len(self._tethers) // 2
        return has_majority and self._tether_to(address).is_slow

    async def replace_slow_leader(self) -> None:
        """etcd keeps a leader for as long as its heartbeats get through, even if no read does.

        Nothing is done unless all the prompt members follow the one that lags.
        """
        slow = {it.member: it for it in self._tethers if it.member and self.is_lagging(it.address)}
        if not slow:
            return
        prompt, leaders = [it for it in self._tethers if it.is_prompt], set[str]()
        for it in prompt:
            ask = partial(self._client.ask, it.address, "POST", timeout_s=PROMPT_S)
            leaders.add(await leader_by(ask))
        if len(leaders) == 1 and (leader := slow.get(leaders.pop())):
            logger.warning("etcd's leader, %s, is slow: asking it to hand over", leader.address)
            await leader.hand_over(prompt[0].member)


class _Tether:
    """One connection to one member. No request on it is ever given up, as that would close it."""

    def __init__(self, cluster_name: str, client: Client, address: str) -> None:
        self._cluster_name = cluster_name
        self._post = client.apart(address, self._make_socket)
        self._asking: asyncio.Task[Any] | None = None
        self._last: Sighting | None = None
        self._process = b""
        self._asked_at_s = math.inf  # of the question that is out
        self._took_s = 0.0
        self._heard_at_s = -math.inf
        self.address = address
        self.member = ""  # its id, once it has answered
        self.tied_at_s = math.inf

    @property
    def is_slow(self) -> bool:
        return max(self._took_s, now_s() - self._asked_at_s) > PROMPT_S

    @property
    def is_prompt(self) -> bool:
        return self._last is not None and not self.is_slow

    async def hand_over(self, successor: str) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_HAND_OVER_S):
                await self._in_turn(partial(hand_over, self._post, successor))

    async def keep(self) -> None:
        """A member names its process only among all its metrics, which would swamp a slow one. So
        this asks only when there may be a new process. `read` makes sure."""
        has_failed = False
        while True:
            try:
                await self._ask(linearizable=False, names_process=has_failed)
                has_failed = False
            except WeightRelayError:
                has_failed = True
            await asyncio.sleep(_ASK_EVERY_S if self._last else _TIE_EVERY_S)

    async def read(self, since_s: float) -> Sighting:
        if self.tied_at_s < since_s:
            sighting = await self._ask(linearizable=True, names_process=True)
            if self.tied_at_s < since_s:
                return sighting
        raise Unavailable("a member may have started again, and no second store answers")

    async def _ask(self, *, linearizable: bool, names_process: bool) -> Sighting:
        async def ask() -> Sighting:
            self._asked_at_s = now_s()
            try:
                sighting = await sight(self._cluster_name, self._post, linearizable=linearizable)
            finally:
                self._took_s, self._asked_at_s = now_s() - self._asked_at_s, math.inf
            process, self.member = self._process, sighting.member
            if names_process or self._last is None:
                process = await process_of(self._post)
            was_unheard = now_s() - self._heard_at_s > _SNAPSHOT_S
            if was_unheard or process != self._process or not _continues(sighting, self._last):
                self.tied_at_s = now_s()
            self._last, self._process, self._heard_at_s = sighting, process, now_s()
            return sighting

        return await self._in_turn(ask)

    async def _in_turn(self, ask: Callable[[], Coroutine[Any, Any, T]]) -> T:
        while self._asking and not self._asking.done():
            await asyncio.wait([self._asking])
        self._asking = asking = asyncio.create_task(ask())
        asking.add_done_callback(mark_seen)
        return await asyncio.shield(asking)

    def _make_socket(self, address: AddrInfoType) -> socket.socket:
        self._last, self.tied_at_s = None, math.inf
        return make_socket(address)


def _continues(sighting: Sighting, last: Sighting | None) -> bool:
    """Whether it is of the same member, and the record has been neither deleted nor put back."""
    return (
        last is not None
        and (sighting.member, sighting.extra_writes) == (last.member, last.extra_writes)
        and last.created in (None, sighting.created)
    )
