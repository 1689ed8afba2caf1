"""A worker's connections to the other hosts of its replica. `protocol/replica.py` decides.

Every other host keeps one connection to the first. A host that the configuration doesn't list asks
its relays where the first host is.
"""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from typing import NoReturn, TypeVar

from msgspec.structs import replace

from weightrelay.config import Cluster, WorkerNode
from weightrelay.errors import Declined, Stale, Unavailable, WeightRelayError
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.net.hedging import Sources
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.replica import (
    Agreement,
    Held,
    Holding,
    Host,
    HostList,
    Order,
    Wait,
    absent,
    first_listed,
    first_unlisted,
    objection,
)
from weightrelay.protocol.reports import MAX_TEXT
from weightrelay.protocol.restarts import Restart
from weightrelay.runtime.logging import logger
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.storage.chain import Supply, named_manifest
from weightrelay.weights.layout import Layout
from weightrelay.weights.parts import MAX_PARTS
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.head_watcher import HeadWatcher

T = TypeVar("T")

_HEARTBEAT_S = 1.0
_SILENCE_S = 5.0  # after which a host counts as lost
_MAX_REPLY_BYTES = 64 << 20
_TRIED_OF_EACH_RELAY = 2  # so that a relay that lies can't hide the true first host for long


class Replica:
    """Its changes are announced on the buffers' notifier, and those from other hosts on the head
    watcher's too."""

    def __init__(
        self,
        node: WorkerNode,
        relays: Sources,
        watcher: HeadWatcher,
        buffers: Buffers,
        supply: Supply,
        check_host: Callable[[], object],
    ) -> None:
        """`check_host` raises Stale if this host would refuse, whatever the others hold."""
        self._node, self._relays, self._client = node, relays, relays.client
        self._watcher, self._buffers, self._check_host = watcher, buffers, check_host
        self._supply = supply
        self.name = node.replica or node.name
        self.host = _host_of(node)
        self._listed_in: Cluster | None = None
        self._listed_hosts: list[Host] = []
        is_first = self.host.name == self._listed_first_host() or node.tensors is None
        is_first &= node.model_part.number == 1
        self._agreement = Agreement(is_first=is_first)
        self.first_host = self.host if is_first else None  # the last that it has known of
        self._hole: str | None = None  # why no relay's list of hosts has a first
        self._channels: dict[Host, Channel] = {}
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

    def note_bootstrap(self) -> None:
        self._current().note_bootstrap()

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
            raise Stale(
                f"version {version} with hash {hash[:12]} is not served here, or its pins have"
                f" ended: this host has version {buffers.version}"
            )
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
        return self._unconnected() or self._absent_hosts() or self._agreement.lack(self._held())

    def _unconnected(self) -> Wait | None:
        if self.is_first or self._agreement.order:
            return None
        if self.first_host:
            why = f"not connected, and {self._hole}" if self._hole else "not connected"
            return Wait.on([self.first_host.name], why)
        return Wait((), self._hole) if self._hole else Wait.on(["the first host"], "not connected")

    def _absent_hosts(self) -> Wait | None:
        """Checking the parts against the layout takes too long to repeat for each rollout."""
        if not (self.is_first and (manifest := self._buffers.manifest)):
            return None
        inputs = self.hosts, self._listed, list(self._former.values()), manifest.layout
        known, wait = self._absent
        # The new inputs are kept either way, since equal layouts are slow to compare.
        self._absent = inputs, wait if known == inputs else absent(*inputs)
        return self._absent[1]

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

    # On the first host.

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
        while self.is_first and (
            why := objection(holding.host, [self.host, *self._channels], self._listed)
        ):
            await link.send([replace(self._order(), kept=None, lack=Wait((), why))])
            holding = await _receive(link, Holding)
        return holding

    async def _lead_host(self, link: Channel, holding: Holding) -> None:
        """A host that has restarted replaces its old connection, which may still look open."""
        host, others = holding.host, self._agreement.others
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

        logger.info("%s, with part %s, has joined the replica", host.name, host.part)
        try:
            await first_of(listen(holding), self._send_changes(link, self._order))
        finally:
            if self._channels.get(host) is link:
                logger.info("%s has left the replica", host.name)
                del self._channels[host]
                others.pop(host, None)
                self._announce()

    def _order(self) -> Order:
        held, refusal = self._held(), self._refusal()
        kept = next((pin.manifest.entry for pin in self._buffers.standby_pins), None)
        lack = self._lack() or (Wait.on([self.host.name], refusal) if refusal else None)
        order = self._agreement.make_order(held, kept, lack)
        return replace(order, is_whole=self._absent_hosts() is None)

    # On the others.

    async def _lead_or_follow(self) -> None:
        trouble = "no relay knows of it"
        for host in await self._find_first_hosts():
            self._agreement.is_first = host.name == self.host.name
            self.first_host = self.host if self.is_first else host
            self._announce()
            if self.is_first:
                return await self._until_another_is_first(host)
            try:
                async with self._client.connect(host.address, "/replica/follow", _SILENCE_S) as to:
                    return await self._follow(host, to)
            except WeightRelayError as error:
                trouble = str(error)
        raise Unavailable(self._hole or trouble)

    async def _find_first_hosts(self) -> list[Host]:
        """In the order to try them. A relay may be out of date, or wrong."""
        own, part = self.host, self._node.model_part
        if part.pattern is None and part.number == 1:
            return [own]
        if listed := first_listed(self._listed):
            return [listed]
        lists = await asyncio.gather(*map(self._ask_relay, self._relays.addresses))
        layout = None if part.pattern is None else await self._newest_layout()
        found: list[Host] = []
        hole = None
        for heard in lists:
            try:
                found += first_unlisted(own, heard, layout)[:_TRIED_OF_EACH_RELAY]
            except Unavailable as error:
                hole = str(error)[:MAX_TEXT]
        self._hole = None if found else hole
        return sorted(set(found), key=lambda it: (it.part, it != own, it.name, it.address))

    async def _newest_layout(self) -> Layout | None:
        """Hosts with no first host build nothing new. If they went by the version that they hold,
        they would wait for ever for a tensor that the trainer has since dropped."""
        manifest, state = self._buffers.staged or self._buffers.manifest, self._watcher.state
        if manifest and state and state.head and state.version > manifest.version:
            with contextlib.suppress(WeightRelayError, TimeoutError):
                async with asyncio.timeout(_SILENCE_S):
                    manifest = await named_manifest(self._supply, state.head)
        return manifest.layout if manifest else None

    async def _until_another_is_first(self, host: Host) -> None:
        """The file may change, and unlisted hosts may have gathered round two first hosts."""
        while True:
            await asyncio.sleep(_HEARTBEAT_S if self._listed else _SILENCE_S)
            order = self._order() if self.is_first else self._agreement.order
            if self._listed or (order and not order.is_whole):
                best = await self._find_first_hosts()
                if best and best[0].name != host.name:
                    return

    def _listed_first_host(self) -> str | None:
        return host.name if (host := first_listed(self._listed)) else None

    async def _ask_relay(self, relay: str) -> list[Host]:
        with contextlib.suppress(WeightRelayError):
            body = messages.encode(self.name)
            reply = await self._client.ask(relay, "POST", "/replica", body, timeout_s=_HEARTBEAT_S)
            return messages.decode(reply, HostList).hosts
        return []

    async def _follow(self, host: Host, link: Channel) -> None:
        agreement, buffers = self._agreement, self._buffers

        async def listen() -> None:
            while True:
                order = await _receive(link, Order)
                # A host that has to repair itself needs its standby buffer.
                buffers.keep(None if buffers.damaged else order.kept)
                if order != agreement.order:
                    agreement.order = order
                    self._channels[host] = link
                    self._announce()

        try:
            telling = self._send_changes(link, self._holding)
            await first_of(listen(), telling, self._until_another_is_first(host))
        finally:
            agreement.order = None
            self._channels.pop(host, None)
            buffers.keep(None)
            self._announce()

    def _holding(self) -> Holding:
        held = self._held()
        declined, rot_count = self._current().declined(held), self._buffers.rot_count
        holds = held._replace(is_damaged=self._buffers.is_rotten).sound
        return Holding(self.name, self.host, holds, declined, self._refusal(), rot_count)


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
