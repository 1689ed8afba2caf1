"""This module is the leader's side of a replica's connections. The leader is the *first host*.

It tracks which host has each part, and sends each host its orders. A *spare* is a second host for a
part. A spare is told what to build, but is not waited for.
"""

import asyncio
import contextlib

from msgspec.structs import replace

from weightrelay.errors import Declined, WeightRelayError
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.protocol.election import first_part, is_fitter
from weightrelay.protocol.replica import (
    Holding,
    Host,
    Order,
    Wait,
    objection,
)
from weightrelay.protocol.reports import MAX_TEXT
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of
from weightrelay.weights.parts import MAX_PARTS
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.replica import HEARTBEAT_S, SILENCE_S, Replica, receive

_DESERTED_S = 2 * SILENCE_S


class Leading:
    def __init__(
        self, replica: Replica, watcher: HeadWatcher, buffers: Buffers, stop_timeout_s: float
    ) -> None:
        self._replica, self._watcher, self._buffers = replica, watcher, buffers
        self._stop_timeout_s = stop_timeout_s
        self._spares: dict[Channel, Holding] = {}

    def routes(self) -> list[ChannelRoute]:
        return [ChannelRoute("/replica/follow", self._lead, check=self._check_leads)]

    async def run(self) -> float:
        """Leads until this host loses the lease or resigns. Returns how long it must not lead."""
        self._replica.agreement.is_first, self._replica.first_host = True, self._replica.host
        self._replica.announce()
        try:
            is_deserted = await first_of(
                self._replica.lease.keep(self._is_follower),
                self._hand_over_parts(),
                self._until_deserted(),
            )
            logger.info("no longer the replica's first host")
            # Meanwhile the other hosts try to reach this host before electing another.
            return 2 * _DESERTED_S if is_deserted else SILENCE_S
        finally:
            self._replica.agreement.is_first, self._replica.first_host, self._replica.handover = (
                False,
                None,
                None,
            )
            self._replica.channels.clear()
            self._replica.agreement.others.clear()
            self._replica.announce()

    def _is_follower(self, host: Host) -> bool:
        return host in self._replica.channels or any(
            it.host == host for it in self._spares.values()
        )

    async def _until_deserted(self) -> bool:
        """Waits until a host has long been missing, while a possible leader isn't connected either.
        Those two may be able to reach each other."""
        replica = self._replica
        while True:
            await self._buffers.changes.until(lambda: not replica.is_whole)
            if await self._buffers.changes.until(lambda: replica.is_whole, _DESERTED_S):
                continue
            if not (
                all(map(self._is_follower, await replica.lease.candidates())) or replica.is_whole
            ):
                return True

    async def _hand_over_parts(self) -> None:
        """Hands parts over to spares that have been healthier for a while. Returns when this host
        must hand over its own part."""
        changes, stop_s = self._buffers.changes, self._stop_timeout_s

        def has_changed() -> bool:
            return self._outdone() != host

        while True:
            await asyncio.sleep(HEARTBEAT_S)
            if self._must_give_way_to([it.host for it in self._spares.values()]):
                host: Host | None = self._replica.host
            elif not (host := self._outdone()) or await changes.until(has_changed, SILENCE_S):
                continue
            assert host is not None
            self._replica.handover = Wait.on([host.name], "it is handing over to another host")
            self._replica.announce()
            await self._replica.until_unneeded(host, stop_s)
            if host == self._replica.host:
                return
            self._replica.handover = None
            self._drop(host)

    def _must_give_way_to(self, hosts: list[Host]) -> bool:
        """Returns whether another part should lead. The cluster file may have changed, or a host
        may have come whose pattern sorts before this host's."""
        return (
            first_part(self._replica.host, hosts, self._replica.listed) != self._replica.host.part
        )

    def _outdone(self) -> Host | None:
        holders = (
            (self._replica.holding(), *self._replica.agreement.others.values())
            if self._spares
            else ()
        )
        return next((it.host for it in holders if self._fitter_spare(it)), None)

    def _fitter_spare(self, holding: Holding) -> Host | None:
        spares = (it for it in self._spares.values() if it.host.part == holding.host.part)
        return next((it.host for it in spares if is_fitter(it, holding)), None)

    def _check_leads(self) -> None:
        if (
            not (self._replica.is_split and self._replica.is_first)
            or len(self._replica.channels) >= MAX_PARTS
        ):
            raise Declined(
                f"{self._replica.host.name} is not the first host of a replica with room"
            )

    async def _lead(self, link: Channel) -> None:
        with contextlib.suppress(WeightRelayError):
            holding = await receive(link, Holding)
            if holding.replica == self._replica.name:
                await self._lead_host(link, await self._keep_waiting(link, holding))

    async def _keep_waiting(self, link: Channel, holding: Holding) -> Holding:
        """Keeps a host waiting until it may join. Meanwhile the host is told why it may not, and
        what to build, so that a spare is ready when its turn comes."""
        try:
            while self._replica.is_first:
                if not (
                    why := objection(holding.host, [self._replica.host, *self._replica.channels])
                ):
                    self._spares[link] = holding
                    if not (why := self._why_it_stands_by(holding)):
                        return holding
                await link.send([replace(self._order(link), kept=None, lack=Wait((), why))])
                holding = await receive(link, Holding)
                self._spares.pop(link, None)
        finally:
            self._spares.pop(link, None)
        raise Declined(f"{self._replica.host.name} is no longer the first host")

    def _why_it_stands_by(self, holding: Holding) -> str | None:
        if (host := holding.host) in self._replica.channels:
            return None
        if self._must_give_way_to([host]):
            return f"waiting for {self._replica.host.name}: it is handing over to another host"
        holders = (
            it for it in (self._replica.host, *self._replica.channels) if it.part == host.part
        )
        holder = next(holders, None) or self._fitter_spare(holding)
        return f"standing by: {holder.name} has part {host.part}"[:MAX_TEXT] if holder else None

    async def _lead_host(self, link: Channel, holding: Holding) -> None:
        """Serves a member host. After a restart or new keys, this replaces its old connection."""
        host, others = holding.host, self._replica.agreement.others
        if host not in self._replica.channels:
            logger.info("%s, with part %s, has joined the replica", host.name, host.part)
        self._replica.channels[host] = link
        self._replica.former[host.name] = host

        async def listen(holding: Holding) -> None:
            while self._replica.is_first and self._replica.channels.get(host) is link:
                known, others[host] = others.get(host), holding
                if known and holding.rot_count > known.rot_count:
                    self._buffers.report_rot_elsewhere()
                if holding != known:
                    self._replica.announce()
                holding = await receive(link, Holding)

        is_dropped = self._watcher.changes.until(lambda: host not in self._replica.channels)
        try:
            telling = self._replica.send_changes(link, lambda: self._order(link))
            await first_of(is_dropped, listen(holding), telling)
        finally:
            if self._replica.channels.get(host) is link:
                self._drop(host)

    def _drop(self, host: Host) -> None:
        logger.info("%s has left the replica", host.name)
        self._replica.channels.pop(host, None)
        self._replica.agreement.others.pop(host, None)
        self._replica.announce()

    def _order(self, link: Channel) -> Order:
        held, refusal = self._replica.held(), self._replica.refusal()
        kept = next((pin.manifest.entry for pin in self._buffers.standby_pins), None)
        lack = self._replica.wait() or (
            Wait.on([self._replica.host.name], refusal) if refusal else None
        )
        order = self._replica.agreement.make_order(held, kept, lack)
        trouble = self._replica.engine_trouble()
        return replace(
            order,
            first_host=self._replica.host,
            is_link_outdated=link.is_outdated(),
            engine_trouble=trouble and trouble[:MAX_TEXT],
            only_copy=self._buffers.only_copy,
            unloaded=self._replica.unloaded(),
        )
