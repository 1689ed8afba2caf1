"""A worker's connections to the other hosts of its replica. `protocol/replica.py` decides.

Every other host keeps one connection to the first. A host that the configuration doesn't list asks
its relays where the first host is.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from aiohttp import web
from msgspec.structs import replace

from weightrelay.config import Cluster, WorkerNode
from weightrelay.errors import Declined, Stale, Unavailable, WeightRelayError
from weightrelay.net import channel
from weightrelay.net.channel import Channel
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
    may_be_first,
    objection,
    ranked,
)
from weightrelay.protocol.reports import MAX_TEXT
from weightrelay.runtime.logging import logger
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import first_of, gather_or_cancel
from weightrelay.weights.parts import MAX_PARTS
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.head_watcher import HeadWatcher

T = TypeVar("T")

_HEARTBEAT_S = 1.0
_SILENCE_S = 5.0  # after which a host counts as lost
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
        check_host: Callable[[], object],
    ) -> None:
        """`check_host` raises Stale if this host would refuse, whatever the others hold."""
        self._node, self._relays, self._client = node, relays, relays.client
        self._watcher, self._buffers, self._check_host = watcher, buffers, check_host
        self.name = node.replica or node.name
        self.host = _host_of(node)
        self._listed_in: Cluster | None = None
        self._listed_hosts: list[Host] = []
        is_elected = node.tensors is not None and not self._listed
        is_first = may_be_first(self.host, self._listed) and not is_elected
        self._agreement = Agreement(is_first=is_first)
        self.first_host = self.host if is_first else None  # the last that it has known of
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
                forever("reach the first host", self._reach_first_host),
                forever("note the head", self._note_next_head),
            )

    def routes(self) -> list[web.RouteDef]:
        return [web.get("/replica/follow", self._lead)]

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

    async def agree_on_swap(self) -> bool:
        """Waits until the staged version is to be swapped to, or else is given up."""

        def may_swap() -> bool:
            return self._agreement.may_swap(self._held())

        await self._watcher.changes.until(
            lambda: not self._buffers.staged or may_swap() or self.is_build_due()
        )
        return may_swap()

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

        await buffers.changes.until(lambda: self._unconnected() or not is_staged(), _SILENCE_S)
        if wait := self._unconnected():
            raise Stale(wait.reason)
        if (pin := buffers.pin_exactly(version, hash)) is None:
            raise Stale(
                f"version {version} with hash {hash[:12]} is not served here, or its pins have"
                f" ended: this host has version {buffers.version}"
            )
        return pin

    async def while_connected(self, host: Host, work: Awaitable[T]) -> T:
        """Raises Unavailable as soon as that host is lost."""

        def is_lost() -> bool:
            return host not in self._channels

        async def fail_when_lost() -> T:
            await self._watcher.changes.until(is_lost)
            raise Unavailable("not connected")

        return await first_of(work, fail_when_lost())

    def _lack(self) -> Wait | None:
        if not self.is_split:
            return None
        return self._unconnected() or self._absent_hosts() or self._agreement.lack(self._held())

    def _unconnected(self) -> Wait | None:
        if self.is_first or self._agreement.order:
            return None
        name = self.first_host.name if self.first_host else "the first host"
        return Wait.on([name], "not connected")

    def _absent_hosts(self) -> Wait | None:
        """Checking the parts against the layout takes too long to repeat for each rollout."""
        if not (self.is_first and (manifest := self._buffers.manifest)):
            return None
        inputs = self.hosts, self._listed, list(self._former.values()), manifest.layout
        if self._absent[0] != inputs:
            self._absent = inputs, absent(*inputs)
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

    async def _lead(self, request: web.Request) -> web.StreamResponse:
        if not (self.is_split and self.is_first) or len(self._channels) >= MAX_PARTS:
            raise Declined(f"{self.host.name} is not the first host of a replica with room")
        response = channel.new_response()
        async with channel.accept(request, response) as link:
            with contextlib.suppress(WeightRelayError):
                holding = await _receive(link, Holding)
                if holding.replica == self.name:
                    await self._lead_host(link, await self._keep_waiting(link, holding))
        return response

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
        return self._agreement.make_order(held, kept, lack)

    # On the others.

    async def _reach_first_host(self) -> None:
        """Of unlisted hosts whose parts are chosen by name, the one with the lowest name is first.
        Each takes that role if no lower one answers, and looks again while it lacks a part."""
        trouble = "no relay knows of it"
        for host in await self._better_hosts():
            if not self.is_first:
                self.first_host = host
            try:
                async with self._client.connect(host.address, "/replica/follow", _SILENCE_S) as to:
                    await self._follow(host, to)
            except Unavailable as error:
                trouble = str(error)
        if not may_be_first(self.host, self._listed):
            raise Unavailable(trouble)
        if not self.is_first:
            self._agreement.is_first, self.first_host = True, self.host
            self._announce()
        await asyncio.sleep(_HEARTBEAT_S)
        await self._watcher.changes.until(
            lambda: not self._buffers.manifest or self._absent_hosts()
        )

    async def _better_hosts(self) -> list[Host]:
        """Those that may be first in preference to this one, in the order to try them."""
        own, listed = self.host, self._listed
        if may_be_first(own, listed) and (listed or self._node.tensors is None):
            return []
        if best := ranked(listed, by_name=False)[:1]:
            return best
        lists = await asyncio.gather(*map(self._ask_relay, self._relays.addresses))
        heard = (h for hosts in lists for h in ranked(hosts, by_name=True)[:_TRIED_OF_EACH_RELAY])
        order = ranked([*(host for host in heard if host.name != own.name), own], by_name=True)
        return order[: order.index(own)] if own in order else order

    def _listed_first_host(self) -> str | None:
        return next((it.name for it in ranked(self._listed, by_name=False)), None)

    async def _ask_relay(self, relay: str) -> list[Host]:
        with contextlib.suppress(WeightRelayError):
            body = messages.encode(self.name)
            reply = await self._client.ask(relay, "POST", "/replica", body, timeout_s=_HEARTBEAT_S)
            return messages.decode(reply, HostList).hosts
        return []

    async def _follow(self, host: Host, link: Channel) -> None:
        agreement, buffers = self._agreement, self._buffers

        async def listen() -> None:
            while self._listed_first_host() in (None, host.name):  # The file may change.
                order = await _receive(link, Order)
                # A host that has to repair itself needs its standby buffer.
                buffers.keep(None if buffers.damaged else order.kept)
                if order != agreement.order:
                    agreement.is_first, agreement.order, self.first_host = False, order, host
                    self._channels[host] = link
                    self._former[host.name] = host  # This host may come to take its place.
                    self._announce()

        try:
            await first_of(listen(), self._send_changes(link, self._holding))
        finally:
            agreement.order = None
            self._channels.pop(host, None)
            buffers.keep(None)
            self._announce()

    def _holding(self) -> Holding:
        held = self._held()
        declined, rot_count = self._current().declined(held), self._buffers.rot_count
        return Holding(self.name, self.host, held.sound, declined, self._refusal(), rot_count)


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
