"""This module detects slow members of etcd, and moves the leadership away from a slow leader.

A store keeps one connection to each member, and times a small read on it once a second. That
connection is also the only way to reach a member that is too slow for a new TLS handshake, so it
carries the request to transfer the leadership. Nothing here decides whether a read is trusted.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Coroutine
from functools import cache, partial
from typing import Any

from weightrelay.config import Cluster
from weightrelay.errors import WeightRelayError
from weightrelay.log.etcd import hand_over, leader_by, sight
from weightrelay.net.client import Client
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of, gather_or_cancel, mark_seen

_ASK_EVERY_S = 1.0
PROMPT_S = 1.0  # A member that needs longer to answer is slow.
_HAND_OVER_S = 10.0


class SlowMembers:
    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._client = client
        # A member that stays listed keeps its connection when the list changes.
        self._probe_of = cache(partial(_Probe, cluster.cluster, client))

    @property
    def _probes(self) -> list["_Probe"]:
        return [self._probe_of(member) for member in self._client.cluster.etcd]

    async def watch(self) -> None:
        while True:
            members, timing = self._client.cluster.etcd, [it.time_reads() for it in self._probes]
            await first_of(gather_or_cancel(*timing), self._until_replaced(members))

    async def _until_replaced(self, members: list[str]) -> None:
        while members == self._client.cluster.etcd:
            await asyncio.sleep(_ASK_EVERY_S)

    def is_lagging(self, address: str) -> bool:
        """Says whether this member is slow while a majority of the members are prompt."""
        has_majority = sum(it.is_prompt for it in self._probes) > len(self._probes) // 2
        return has_majority and self._probe_of(address).is_slow

    async def replace_slow_leader(self) -> None:
        """Asks a slow leader to transfer its leadership, if all the prompt members follow it.

        etcd keeps a leader for as long as its heartbeats get through, even if no read does.
        """
        slow = {it.member: it for it in self._probes if it.member and self.is_lagging(it.address)}
        if not slow:
            return
        prompt, leaders = [it for it in self._probes if it.is_prompt], set[str]()
        for it in prompt:
            ask = partial(self._client.ask, it.address, "POST", timeout_s=PROMPT_S)
            leaders.add(await leader_by(ask))
        if len(leaders) == 1 and (leader := slow.get(leaders.pop())):
            logger.warning("etcd's leader, %s, is slow: asking it to hand over", leader.address)
            await leader.hand_over(prompt[0].member)


class _Probe:
    """A probe holds the connection to one member. It never cancels a request, because a
    cancellation would close the connection."""

    def __init__(self, cluster_name: str, client: Client, address: str) -> None:
        self._cluster_name = cluster_name
        self._post = client.apart(address)
        self._asking: asyncio.Task[None] | None = None
        self._asked_at_s = math.inf  # when the read in flight was sent
        self._took_s = 0.0
        self._has_answered = False  # whether the last read succeeded
        self.address = address
        self.member = ""  # the member's id, once it has answered

    @property
    def is_slow(self) -> bool:
        return max(self._took_s, now_s() - self._asked_at_s) > PROMPT_S

    @property
    def is_prompt(self) -> bool:
        return self._has_answered and not self.is_slow

    async def hand_over(self, successor: str) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_HAND_OVER_S):
                await self._in_turn(partial(hand_over, self._post, successor))

    async def time_reads(self) -> None:
        while True:
            await self._in_turn(self._time_a_read)
            await asyncio.sleep(_ASK_EVERY_S)

    async def _time_a_read(self) -> None:
        self._asked_at_s = now_s()
        try:
            sighting = await sight(self._cluster_name, self._post, linearizable=False)
            self.member, self._has_answered = sighting.member, True
        except WeightRelayError:
            self._has_answered = False
        finally:
            self._took_s, self._asked_at_s = now_s() - self._asked_at_s, math.inf

    async def _in_turn(self, ask: Callable[[], Coroutine[Any, Any, None]]) -> None:
        while self._asking and not self._asking.done():
            await asyncio.wait([self._asking])
        self._asking = asking = asyncio.create_task(ask())
        asking.add_done_callback(mark_seen)
        await asyncio.shield(asking)
