"""This module finds a replica's first host through the relays, and keeps a connection to it.

If there is no first host, and this host has the first part, it takes the lease (`lease.py`) and
leads.
"""

import asyncio
import contextlib
import math

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.net.channel import Channel
from weightrelay.net.client import Client
from weightrelay.protocol.election import may_claim, possible_firsts
from weightrelay.protocol.replica import (
    Host,
    Order,
    objection,
)
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.leading import Leading
from weightrelay.worker.replica import SILENCE_S, Replica, receive

_RECONNECT_S = 0.05


class Following:
    def __init__(
        self, replica: Replica, leading: Leading, client: Client, buffers: Buffers
    ) -> None:
        self._replica, self._leading = replica, leading
        self._client, self._buffers = client, buffers
        self._may_lead_at_s = -math.inf

    async def run(self) -> None:
        if self._replica.is_split:
            await gather_or_cancel(
                forever("reach the first host", self._lead_or_follow),
                forever("note the head", self._replica.note_next_head),
            )

    async def _lead_or_follow(self) -> None:
        own, rosters = self._replica.host, await self._replica.lease.withdraw()
        hosts, trouble = possible_firsts(own, rosters, self._replica.listed), "no relay knows of it"
        others = [host for it in rosters for host in it.hosts if host.name != own.name]
        fits = hosts or not others or any(map(own.goes_with, others))
        self._replica.misfit = None if fits else objection(own, others)
        self._replica.first_host = hosts[0] if hosts else self._replica.first_host
        for host in hosts:
            try:
                return await self._follow(host)
            except WeightRelayError as error:
                trouble = str(error)
        gives_way = now_s() < self._may_lead_at_s
        if gives_way or not may_claim(own, rosters, self._replica.listed):
            raise Unavailable(self._replica.misfit or trouble)
        await self._replica.lease.take()
        gives_way_s = await self._leading.run()
        self._may_lead_at_s = now_s() + gives_way_s
        return None

    async def _follow(self, host: Host) -> None:
        """Follows a host until the connection is lost. Raises if that host doesn't lead.

        A connection that was made with old keys will soon end, which would fail the running
        rollouts. So a new connection replaces it before it is closed.
        """
        try:
            async with contextlib.AsyncExitStack() as links:
                while True:
                    async with links.pop_all():
                        opening = self._client.connect(
                            host.address, "/replica/follow", SILENCE_S, in_replica=True
                        )
                        link = await links.enter_async_context(opening)
                        await link.send([self._replica.holding()])
                        await self._take_order(link)
                    telling = self._replica.send_changes(link, self._replica.holding)
                    await first_of(self._take_orders_while_current(link), telling)
        except WeightRelayError:
            if not self._replica.agreement.order:
                raise
        finally:
            self._replica.agreement.order = None
            self._replica.channels.clear()
            self._buffers.keep(None)
            self._replica.announce()
        await asyncio.sleep(_RECONNECT_S)

    async def _take_orders_while_current(self, link: Channel) -> None:
        while not ((await self._take_order(link)).is_link_outdated or link.is_outdated()):
            pass

    async def _take_order(self, link: Channel) -> Order:
        order, buffers = await receive(link, Order), self._buffers
        # A host that has to repair itself needs its standby buffer.
        buffers.keep(None if buffers.damaged else order.kept)
        if order != self._replica.agreement.order and (host := order.first_host):
            self._replica.agreement.order, self._replica.first_host = order, host
            self._replica.channels[host], self._replica.former[host.name] = link, host
            self._replica.lease.last_first, self._replica.lease.doubt = host, None
            self._replica.announce()
        return order
