"""A worker's connections to the other hosts of its replica. `protocol/replica.py` decides.

Every other host keeps one connection to the first, which it finds through its relays (`lease`).
So does a spare, which is told what to build, but is not waited for.
"""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NoReturn, TypeVar

from msgspec.structs import replace

from weightrelay.codec import packing
from weightrelay.config import Cluster, WorkerNode
from weightrelay.errors import Declined, Stale, Unavailable, WeightRelayError
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.net.hedging import Sources
from weightrelay.protocol import messages
from weightrelay.protocol.election import first_part, is_fitter, may_claim, possible_firsts
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.replica import (
    Agreement,
    Held,
    Holding,
    Host,
    Order,
    PinAnswer,
    PinQuestion,
    Wait,
    absent,
    objection,
)
from weightrelay.protocol.reports import MAX_TEXT
from weightrelay.protocol.restarts import Restart
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.weights.parts import MAX_PARTS
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.lease import FirstHostLease

T = TypeVar("T")

_HEARTBEAT_S = 1.0
_SILENCE_S = 5.0  # after which a host counts as lost
_RECONNECT_S = 0.05
_MAX_REPLY_BYTES = 64 << 20

_packed = lru_cache(maxsize=2)(packing.pack)


class Replica:
    """Its changes are announced on the buffers' notifier, and those from other hosts on the head
    watcher's too."""

    def __init__(
        self,
        node: WorkerNode,
        relays: Sources,
        watcher: HeadWatcher,
        buffers: Buffers,
        check_host: Callable[[], object],
    ) -> None:
        """`check_host` raises Stale if this host would refuse, whatever the others hold."""
        self._node, self._relays, self._client = node, relays, relays.client
        self._watcher, self._buffers, self._check_host = watcher, buffers, check_host
        self.name = node.replica or node.name
        self.host = _host_of(node)
        self._listed_in: Cluster | None = None
        self._listed_hosts: list[Host] = []
        self._agreement = Agreement(is_first=not self.is_split)
        self._lease = FirstHostLease(self.name, self.host, relays, watcher, buffers.changes)
        self.first_host = None if self.is_split else self.host  # the last that it has known of
        self.has_engine_rollouts: Callable[[], object] = bool
        self._is_draining = False
        self._misfit: str | None = None  # why it goes with none of the hosts that relays know
        self._resigned_at_s: float | None = None
        self._handover: Wait | None = None
        self._channels: dict[Host, Channel] = {}
        self._spares: dict[Channel, Holding] = {}
        self._former = Recent[str, Host](MAX_PARTS)
        self._absent: tuple[object, Wait | None] = None, None  # with what it was worked out from

    @property
    def is_first(self) -> bool:
        return self._agreement.is_first

    @property
    def is_split(self) -> bool:
        return self._node.replica is not None

    @property
    def hosts(self) -> list[Host]:
        """This one, and on the first host the others that are connected, in order."""
        return [self.host, *sorted(self._agreement.others, key=lambda it: (len(it.part), it.part))]

    async def run(self) -> None:
        if self.is_split:
            await gather_or_cancel(
                forever("reach the first host", self._lead_or_follow),
                forever("note the head", self._note_next_head),
            )

    async def drain(self, timeout_s: float) -> None:
        """Before the worker stops. Rollouts that the first host has admitted may yet need it."""
        self._is_draining = True
        if self.first_host and not self.is_first:
            with contextlib.suppress(Stale, TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self.ask(self.first_host, "/replica/idle", self.host, bool)

    async def until_unneeded(self, host: Host, timeout_s: float) -> None:
        """On the first host: until no rollout needs that one, which makes the replica refuse."""

        def is_idle() -> object:
            return self._lack() and not (self._buffers.rollouts or self.has_engine_rollouts())

        await self._buffers.changes.until(lambda: host not in self.hosts or is_idle(), timeout_s)

    def routes(self) -> list[ChannelRoute]:
        return [ChannelRoute("/replica/follow", self._lead, check=self._check_leads)]

    # What the builder asks.

    def is_build_due(self) -> bool:
        return self._current().to_build(self._held()) is not None

    def choose(self, preferred: Entry) -> Entry | None:
        """The version to build. Only on the first host is it sure to be the preferred one."""
        chosen = self._current().choose(self._held(), preferred)
        self._buffers.changes.announce()
        return chosen

    def was_declined(self, version: int) -> bool:
        return self._agreement.was_declined(version)

    async def until_recalled(self, entry: Entry) -> None:
        """Until the first host wants an earlier version built before this one."""

        def is_recalled() -> object:
            due = self._current().to_build(self._held())
            return not self.is_first and due and due.version < entry.version

        await self._watcher.changes.until(is_recalled)

    def note_bootstrap(self) -> None:
        self._current().note_bootstrap()

    def note_failure(self) -> None:
        self._agreement.note_failure()
        self._buffers.changes.announce()

    def may_swap(self) -> bool:
        return self._agreement.may_swap(self._held())

    async def may_restart(self, version: int) -> bool:
        """Whether it is its engine's turn to restart. If no relay tells, it is."""
        question = messages.encode(Restart(self.host.name, version))
        for relay in self._relays.addresses:
            with contextlib.suppress(WeightRelayError):
                reply = await self._client.ask(
                    relay, "POST", "/restart", question, timeout_s=_SILENCE_S
                )
                return messages.decode(reply, bool)
        return True

    # What admission asks.

    def lack(self) -> str | None:
        """Why the other hosts can't serve the active version."""
        wait = self._lack()
        return wait.reason if wait else None

    def delay(self) -> str | None:
        """How the other hosts keep this one from the head."""
        wait = self._unconnected() or self._agreement.delay(self._held())
        return wait.reason if wait else None

    def status(self) -> dict[str, object]:
        wait = self._lack() or self._agreement.delay(self._held())
        return {
            "replica": self.name,
            "part": self.host.part if self.is_split else None,
            "first_host": self.first_host.name if self.first_host else None,
            "waits_for": wait.hosts if wait else (),
        }

    async def ask_for_pin(self, exactly: tuple[int, str] | None) -> PinAnswer:
        """Has the first host admit it. Raises Stale."""
        if wait := self._unconnected():
            raise Stale(wait.reason)
        assert self.first_host is not None
        question = PinQuestion(self.host, exactly)
        return await self.ask(self.first_host, "/replica/pin", question, PinAnswer)

    async def pin_exactly(self, version: int, hash: str) -> Pin:
        """For a rollout that the first host has admitted. It can overtake the order to swap."""
        buffers = self._buffers

        def is_staged() -> bool:
            return buffers.staged is not None and buffers.staged.version == version

        patience_s = self._client.cluster.settings.lease_s  # as long as readers wait
        await buffers.changes.until(lambda: self._unconnected() or not is_staged(), patience_s)
        if wait := self._unconnected():
            raise Stale(wait.reason)
        if (pin := buffers.pin_exactly(version, hash)) is None:
            raise buffers.not_served(version, hash)
        return pin

    async def ask(self, host: Host, path: str, question: object, kind: type[T]) -> T:
        """A rollout or a load may take any time, so only the loss of that host ends the wait.
        Raises Stale, with the host's name."""
        body = messages.encode(question)
        request = self._client.request(
            host.address, "POST", path, body, timeout_s=None, limit_bytes=_MAX_REPLY_BYTES
        )
        try:
            return messages.decode(await first_of(request, self._fail_when_lost(host)), kind)
        except WeightRelayError as error:
            why = str(error).removeprefix(f"{host.address}: ")
            raise Stale(Wait.on([host.name], why).reason) from None

    async def until_lost(self, hosts: Sequence[Host]) -> Host:
        await self._watcher.changes.until(lambda: any(it not in self._channels for it in hosts))
        return next(host for host in hosts if host not in self._channels)

    def check_asker(self, first_host: Host) -> None:
        """One that has been replaced, and has woken from a freeze, may no longer ask anything."""
        if self.is_first or self.first_host is None or first_host.name != self.first_host.name:
            raise Stale(f"{first_host.name} is not this replica's first host")

    async def _fail_when_lost(self, host: Host) -> NoReturn:
        await self.until_lost([host])
        raise Unavailable("not connected")

    def _lack(self) -> Wait | None:
        if not self.is_split:
            return None
        wait = self._unconnected() or self._absent_hosts() or self._agreement.lack(self._held())
        if not wait and self.is_first and (why := self._lease.lack(self._buffers.version)):
            return Wait.on([self.host.name], why)
        return wait or self._handover

    def _unconnected(self) -> Wait | None:
        if self.is_first or self._agreement.order:
            return None
        if self._misfit:
            return Wait((), self._misfit)
        name = self.first_host.name if self.first_host else "the first host"
        return Wait.on([name], "not connected")

    def _absent_hosts(self) -> Wait | None:
        """Checking the parts against the layout takes too long to repeat for each rollout."""
        active, manifest = self._buffers.active, self._buffers.manifest
        if not (self.is_first and active and manifest):
            return None
        others, former = list(self._agreement.others.values()), list(self._former.values())
        known, wait = self._absent
        if known != (inputs := (others, self._listed, former, manifest.entry)):
            present: dict[Host, bytes | None] = {self.host: active.selection.bitmap}
            present |= {it.host: it.bitmap(manifest.entry, manifest.layout) for it in others}
            self._absent = inputs, (wait := absent(present, self._listed, former, manifest.layout))
        return wait

    # This host's state.

    def _current(self) -> Agreement:
        self._agreement.note_log(self._watcher.state)
        return self._agreement

    async def _note_next_head(self) -> None:
        self._current()
        self._buffers.changes.announce()
        await self._watcher.changes.next()

    def _held(self) -> Held:
        buffers = self._buffers
        return Held(_entry(buffers.manifest), _entry(buffers.staged), buffers.damaged)

    def _refusal(self) -> str | None:
        try:
            self._check_host()
        except Stale as error:
            return str(error)[:MAX_TEXT]
        return None

    def _announce(self) -> None:
        self._buffers.changes.announce()
        self._watcher.changes.announce()

    @property
    def _listed(self) -> list[Host]:
        if self.is_split and self._listed_in is not self._client.cluster:
            self._listed_in, own = self._client.cluster, (self._node.region, self.name)
            nodes = (it for it in self._listed_in.workers if (it.region, it.replica) == own)
            self._listed_hosts = list(map(_host_of, nodes))
        return self._listed_hosts

    async def _send_changes(self, link: Channel, describe: Callable[[], object]) -> None:
        def has_changed() -> bool:
            return describe() != sent

        while True:
            sent = describe()
            await link.send([sent])
            await self._buffers.changes.until(has_changed, _HEARTBEAT_S)

    async def _lead_or_follow(self) -> None:
        own, rosters = self.host, await self._lease.withdraw()
        hosts, trouble = possible_firsts(own, rosters, self._listed), "no relay knows of it"
        others = [host for it in rosters for host in it.hosts if host.name != own.name]
        fits = hosts or not others or any(map(own.goes_with, others))
        self._misfit = None if fits else objection(own, others)
        self.first_host = hosts[0] if hosts else self.first_host
        for host in hosts:
            try:
                return await self._follow(host)
            except WeightRelayError as error:
                trouble = str(error)
        gives_way = self._resigned_at_s and now_s() - self._resigned_at_s < _SILENCE_S
        if gives_way or not may_claim(own, rosters, self._listed):
            raise Unavailable(self._misfit or trouble)
        await self._lease.take()
        return await self._be_first()

    # On the first host.

    async def _be_first(self) -> None:
        self._agreement.is_first, self.first_host = True, self.host
        self._announce()
        try:
            await first_of(self._lease.keep(self._is_follower), self._hand_over_parts())
            logger.info("no longer the replica's first host")
            self._resigned_at_s = now_s()
        finally:
            self._agreement.is_first, self.first_host, self._handover = False, None, None
            self._channels.clear()
            self._agreement.others.clear()
            self._announce()

    def _is_follower(self, host: Host) -> bool:
        return host in self._channels or any(it.host == host for it in self._spares.values())

    async def _hand_over_parts(self) -> None:
        """To spares that have been fitter for a while. Returns when its own turn has come."""
        changes, stop_s = self._buffers.changes, self._client.cluster.settings.stop_timeout_s

        def has_changed() -> bool:
            return self._outdone() != host

        while True:
            await asyncio.sleep(_HEARTBEAT_S)
            if self._must_give_way_to([it.host for it in self._spares.values()]):
                host: Host | None = self.host
            elif not (host := self._outdone()) or await changes.until(has_changed, _SILENCE_S):
                continue
            assert host is not None
            self._handover = Wait.on([host.name], "it is handing over to another host")
            self._announce()
            await self.until_unneeded(host, stop_s)
            if host == self.host:
                return
            self._handover = None
            self._drop(host)

    def _must_give_way_to(self, hosts: list[Host]) -> bool:
        """The file may have changed, or a host has come whose pattern sorts before this one's."""
        return first_part(self.host, hosts, self._listed) != self.host.part

    def _outdone(self) -> Host | None:
        holders = (self._holding(), *self._agreement.others.values()) if self._spares else ()
        return next((it.host for it in holders if self._fitter_spare(it)), None)

    def _fitter_spare(self, holding: Holding) -> Host | None:
        spares = (it for it in self._spares.values() if it.host.part == holding.host.part)
        return next((it.host for it in spares if is_fitter(it, holding)), None)

    def _check_leads(self) -> None:
        if not (self.is_split and self.is_first) or len(self._channels) >= MAX_PARTS:
            raise Declined(f"{self.host.name} is not the first host of a replica with room")

    async def _lead(self, link: Channel) -> None:
        with contextlib.suppress(WeightRelayError):
            holding = await _receive(link, Holding)
            if holding.replica == self.name:
                await self._lead_host(link, await self._keep_waiting(link, holding))

    async def _keep_waiting(self, link: Channel, holding: Holding) -> Holding:
        """Until it may join. It is told why it may not, and what to build, so that a spare host is
        ready when its turn comes."""
        try:
            while self.is_first:
                if not (why := objection(holding.host, [self.host, *self._channels])):
                    self._spares[link] = holding
                    if not (why := self._why_it_stands_by(holding)):
                        return holding
                await link.send([replace(self._order(link), kept=None, lack=Wait((), why))])
                holding = await _receive(link, Holding)
                self._spares.pop(link, None)
        finally:
            self._spares.pop(link, None)
        raise Declined(f"{self.host.name} is no longer the first host")

    def _why_it_stands_by(self, holding: Holding) -> str | None:
        if (host := holding.host) in self._channels:
            return None
        if self._must_give_way_to([host]):
            return f"waiting for {self.host.name}: it is handing over to another host"
        holders = (it for it in (self.host, *self._channels) if it.part == host.part)
        holder = next(holders, None) or self._fitter_spare(holding)
        return f"standing by: {holder.name} has part {host.part}"[:MAX_TEXT] if holder else None

    async def _lead_host(self, link: Channel, holding: Holding) -> None:
        """A host that has restarted, or has new keys, replaces its old connection."""
        host, others = holding.host, self._agreement.others
        if host not in self._channels:
            logger.info("%s, with part %s, has joined the replica", host.name, host.part)
        self._channels[host] = link
        self._former[host.name] = host

        async def listen(holding: Holding) -> None:
            while self.is_first and self._channels.get(host) is link:
                known, others[host] = others.get(host), holding
                if known and holding.rot_count > known.rot_count:
                    self._buffers.report_rot_elsewhere()
                if holding != known:
                    self._announce()
                holding = await _receive(link, Holding)

        is_dropped = self._watcher.changes.until(lambda: host not in self._channels)
        try:
            telling = self._send_changes(link, lambda: self._order(link))
            await first_of(is_dropped, listen(holding), telling)
        finally:
            if self._channels.get(host) is link:
                self._drop(host)

    def _drop(self, host: Host) -> None:
        logger.info("%s has left the replica", host.name)
        self._channels.pop(host, None)
        self._agreement.others.pop(host, None)
        self._announce()

    def _order(self, link: Channel) -> Order:
        held, refusal = self._held(), self._refusal()
        kept = next((pin.manifest.entry for pin in self._buffers.standby_pins), None)
        lack = self._lack() or (Wait.on([self.host.name], refusal) if refusal else None)
        order = self._agreement.make_order(held, kept, lack)
        return replace(order, first_host=self.host, is_link_outdated=link.is_outdated())

    # On the others.

    async def _follow(self, host: Host) -> None:
        """Raises if that host doesn't lead, and otherwise returns once it is lost.

        A connection that was made with old keys soon ends, which would fail the running rollouts.
        So another takes its place before it is closed.
        """
        try:
            async with contextlib.AsyncExitStack() as links:
                while True:
                    async with links.pop_all():
                        opening = self._client.connect(host.address, "/replica/follow", _SILENCE_S)
                        link = await links.enter_async_context(opening)
                        await link.send([self._holding()])
                        await self._take_order(link)
                    telling = self._send_changes(link, self._holding)
                    await first_of(self._take_orders_while_current(link), telling)
        except WeightRelayError:
            if not self._agreement.order:
                raise
        finally:
            self._agreement.order = None
            self._channels.clear()
            self._buffers.keep(None)
            self._announce()
        await asyncio.sleep(_RECONNECT_S)

    async def _take_orders_while_current(self, link: Channel) -> None:
        while not ((await self._take_order(link)).is_link_outdated or link.is_outdated()):
            pass

    async def _take_order(self, link: Channel) -> Order:
        order, buffers = await _receive(link, Order), self._buffers
        # A host that has to repair itself needs its standby buffer.
        buffers.keep(None if buffers.damaged else order.kept)
        if order != self._agreement.order and (host := order.first_host):
            self._agreement.order, self.first_host = order, host
            self._channels[host], self._former[host.name] = link, host
            self._announce()
        return order

    def _holding(self) -> Holding:
        held, buffers = self._held(), self._buffers
        holds = held._replace(is_damaged=buffers.is_rotten).sound
        selections = {_entry(it.manifest): it.selection for it in buffers.readable()}
        return Holding(
            self.name,
            self.host,
            holds,
            self._current().declined(held),
            self._refusal(),
            buffers.rot_count,
            tuple(_packed(selections[it].bitmap) for it in holds),
            self._is_draining,
            self._watcher.is_cut_off,
        )


async def _receive(link: Channel, kind: type[T]) -> T:
    try:
        async with asyncio.timeout(_SILENCE_S):
            [message] = await link.receive(tuple[kind])  # type: ignore[valid-type]
    except TimeoutError:
        raise Unavailable(f"it has been silent for {_SILENCE_S:g} s") from None
    return message


def _host_of(node: WorkerNode) -> Host:
    return Host(node.name, node.address, str(node.model_part))


def _entry(manifest: Manifest | None) -> Entry | None:
    return manifest.entry if manifest else None
