"""This module holds what a worker knows of its replica, and sends requests to the other hosts.

`protocol/replica.py` makes the decisions. `following.py` and `leading.py` keep the connections
between the hosts, and keep this state up to date.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NoReturn, TypeVar
from weakref import WeakKeyDictionary

from weightrelay.codec import packing
from weightrelay.config import Cluster, WorkerNode
from weightrelay.errors import Stale, Unavailable, WeightRelayError
from weightrelay.net.channel import Channel
from weightrelay.net.hedging import Sources
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.replica import (
    Agreement,
    Held,
    Holding,
    Host,
    PinAnswer,
    PinQuestion,
    Wait,
    absent,
)
from weightrelay.protocol.reports import MAX_TEXT
from weightrelay.protocol.restarts import Restart
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.tasks import first_of
from weightrelay.weights.parts import MAX_PARTS
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.lease import FirstHostLease

T = TypeVar("T")

HEARTBEAT_S = 1.0
SILENCE_S = 5.0  # A host that is silent for this long counts as lost.
_MAX_REPLY_BYTES = 64 << 20

_packed = lru_cache(maxsize=2)(packing.pack)


class Replica:
    """This is one host's view of its replica. Its changes are announced on the buffers' notifier,
    and changes from other hosts on the head watcher's notifier too."""

    def __init__(
        self,
        node: WorkerNode,
        relays: Sources,
        watcher: HeadWatcher,
        buffers: Buffers,
        check_host: Callable[[], object],
    ) -> None:
        """Makes the view. `check_host` raises Stale if this host alone would refuse a rollout."""
        self._node, self._relays, self._client = node, relays, relays.client
        self._watcher, self._buffers, self._check_host = watcher, buffers, check_host
        self.name = node.replica or node.name
        self.host = _host_of(node)
        self._listed_in: Cluster | None = None
        self._listed_hosts: list[Host] = []
        self.agreement = Agreement(is_first=not self.is_split)
        self.lease = FirstHostLease(self.name, self.host, relays, watcher, buffers.changes)
        # This is the last first host that this host has known of.
        self.first_host = None if self.is_split else self.host
        self.has_engine_rollouts: Callable[[], object] = bool
        self.program_trouble: Callable[[], str | None] = lambda: None  # See `Holding`.
        # This is used on the first host.
        self.engine_trouble: Callable[[], str | None] = lambda: None
        self.engine_failures = 0  # This counts consecutive failures of this host's engine.
        # This was the newest version held when a build last failed.
        self._failed_at: int | None = None
        self._is_draining = False
        # This says why this host fits none of the hosts that the relays know.
        self.misfit: str | None = None
        self.handover: Wait | None = None
        self.channels: dict[Host, Channel] = {}
        self._told_at_s = WeakKeyDictionary[Channel, float]()
        self.former = Recent[str, Host](MAX_PARTS)
        # This caches `_absent_hosts`, together with its inputs.
        self._absent: tuple[object, Wait | None] = None, None

    @property
    def is_first(self) -> bool:
        return self.agreement.is_first

    @property
    def is_split(self) -> bool:
        return self._node.replica is not None

    @property
    def hosts(self) -> list[Host]:
        """Returns this host and, on the first host, the other connected hosts in order."""
        return [self.host, *sorted(self.agreement.others, key=lambda it: (len(it.part), it.part))]

    async def drain(self, timeout_s: float) -> None:
        """Waits, before a stop, until the first host's rollouts no longer need this host."""
        self._is_draining = True
        if self.first_host and not self.is_first:
            with contextlib.suppress(Stale, TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self.ask(self.first_host, "/replica/idle", self.host, bool)

    async def until_unneeded(self, host: Host, timeout_s: float) -> None:
        """Waits, on the first host, until the replica refuses rollouts and none needs `host`."""

        def is_idle() -> object:
            return self.wait() and not (self._buffers.rollouts or self.has_engine_rollouts())

        await self._buffers.changes.until(lambda: host not in self.hosts or is_idle(), timeout_s)

    # The builder calls these methods.

    def is_build_due(self) -> bool:
        return self._current().to_build(self.held()) is not None

    def choose(self, preferred: Entry) -> Entry | None:
        """Returns the version to build. Only on the first host is that sure to be `preferred`."""
        chosen = self._current().choose(self.held(), preferred)
        self._buffers.changes.announce()
        return chosen

    def was_declined(self, version: int) -> bool:
        return self.agreement.was_declined(version)

    async def until_recalled(self, entry: Entry) -> None:
        """Waits until the first host wants an earlier version built before this one."""

        def is_recalled() -> object:
            due = self._current().to_build(self.held())
            return not self.is_first and due and due.version < entry.version

        await self._watcher.changes.until(is_recalled)

    def note_bootstrap(self) -> None:
        self._current().note_bootstrap()

    def note_failure(self) -> None:
        self.agreement.note_failure()
        self._failed_at = self.held().newest
        self._buffers.changes.announce()

    def may_swap(self) -> bool:
        return self.agreement.may_swap(self.held())

    def may_overwrite(self) -> bool:
        return self.agreement.may_overwrite(self.held())

    async def until_given_up(self, entry: Entry) -> None:
        """Waits until the replica is to build a later version in place of this one."""
        await self._watcher.changes.until(lambda: self._current().has_given_up(entry, self.held()))

    async def may_restart(self, version: int) -> bool:
        """Returns whether it is this engine's turn to restart, or True if no relay answers."""
        question = messages.encode(Restart(self.host.name, version))
        for relay in self._relays.addresses:
            with contextlib.suppress(WeightRelayError):
                reply = await self._client.ask(
                    relay, "POST", "/restart", question, timeout_s=SILENCE_S
                )
                return messages.decode(reply, bool)
        return True

    # Admission calls these methods.

    def lack(self) -> str | None:
        """Returns why the other hosts can't serve the active version, or None if they can."""
        wait = self.wait()
        return wait.reason if wait else None

    def delay(self) -> str | None:
        """Returns how the other hosts keep this host from the head, or None if they don't."""
        wait = self._unconnected() or self.agreement.delay(self.held())
        return wait.reason if wait else None

    def unloaded(self) -> Wait | None:
        """Returns a host whose own program can't serve. Only reports use this, and no admission."""
        if not self.is_first:
            return self.agreement.order.unloaded if self.agreement.order else None
        troubles = {it.host: it.program_trouble for it in self.agreement.others.values()}
        troubles[self.host] = self.program_trouble()
        return next((Wait.on([host.name], why) for host, why in troubles.items() if why), None)

    def status(self) -> dict[str, object]:
        wait = self.wait() or self.agreement.delay(self.held())
        return {
            "replica": self.name,
            "part": self.host.part if self.is_split else None,
            "first_host": self.first_host.name if self.first_host else None,
            "waits_for": wait.hosts if wait else (),
        }

    async def ask_for_pin(self, exactly: tuple[int, str] | None) -> PinAnswer:
        """Asks the first host to admit a pin. Raises Stale if it refuses."""
        if wait := self._unconnected():
            raise Stale(wait.reason)
        assert self.first_host is not None
        question = PinQuestion(self.host, exactly)
        return await self.ask(self.first_host, "/replica/pin", question, PinAnswer)

    async def pin_exactly(self, version: int, hash: str) -> Pin:
        """Pins the version of a rollout that the first host has admitted.

        The rollout can overtake the order to swap, so this waits if the version is only staged.
        """
        buffers = self._buffers

        def is_staged() -> bool:
            return buffers.staged is not None and buffers.staged.version == version

        patience_s = self._client.cluster.settings.lease_s  # Readers wait this long.
        await buffers.changes.until(lambda: self._unconnected() or not is_staged(), patience_s)
        if wait := self._unconnected():
            raise Stale(wait.reason)
        if (pin := buffers.pin_exactly(version, hash)) is None:
            raise buffers.not_served(version, hash)
        return pin

    async def ask(self, host: Host, path: str, question: object, kind: type[T]) -> T:
        """Sends a request to another host. A failure raises Stale, with that host's name.

        There is no timeout, since a rollout or a load may take any time. Only the loss of the host
        ends the wait.
        """
        body = messages.encode(question)
        request = self._client.request(
            host.address,
            "POST",
            path,
            body,
            timeout_s=None,
            limit_bytes=_MAX_REPLY_BYTES,
            in_replica=True,
        )
        try:
            return messages.decode(await first_of(request, self._fail_when_lost(host)), kind)
        except WeightRelayError as error:
            why = str(error).removeprefix(f"{host.address}: ")
            raise Stale(Wait.on([host.name], why).reason) from None

    async def until_lost(self, hosts: Sequence[Host]) -> Host:
        await self._watcher.changes.until(lambda: any(it not in self.channels for it in hosts))
        return next(host for host in hosts if host not in self.channels)

    def check_asker(self, first_host: Host) -> None:
        """Refuses a request from a former first host, such as one that has woken from a freeze."""
        if self.is_first or self.first_host is None or first_host.name != self.first_host.name:
            raise Stale(f"{first_host.name} is not this replica's first host")

    async def _fail_when_lost(self, host: Host) -> NoReturn:
        await self.until_lost([host])
        raise Unavailable("not connected")

    def wait(self) -> Wait | None:
        if not self.is_split:
            return None
        wait = self._unconnected() or self._absent_hosts() or self.agreement.lack(self.held())
        if not wait and self.is_first and (why := self.lease.lack(self._buffers.version)):
            return Wait.on([self.host.name], why)
        return wait or self.handover or self._untold_hosts()

    def _untold_hosts(self) -> Wait | None:
        names = [host.name for host, link in self.channels.items() if self._is_given_up(link)]
        return Wait.on(names, "not connected") if names else None

    def _is_given_up(self, link: Channel) -> bool:
        """Returns whether this host has been silent for so long that the other host has left it.

        The other host may follow a new leader by now. This host can't wait to see the connection
        close, since it may read requests and old heartbeats first.
        """
        return now_s() - self._told_at_s.get(link, math.inf) > SILENCE_S

    def _unconnected(self) -> Wait | None:
        if self.is_first or self.agreement.order:
            return None
        if why := self.misfit or self.lease.doubt:
            return Wait((), why[:MAX_TEXT])
        name = self.first_host.name if self.first_host else "the first host"
        return Wait.on([name], "not connected")

    @property
    def is_whole(self) -> bool:
        """Returns whether every part has a host, as far as the first host can tell."""
        return self._absent_hosts() is None

    def _absent_hosts(self) -> Wait | None:
        """Returns the missing hosts. The result is cached, since checking the parts against the
        layout takes too long to repeat for each rollout."""
        if not (self.is_first and (manifest := self._buffers.manifest)):
            return None
        others, former = list(self.agreement.others.values()), list(self.former.values())
        known, wait = self._absent
        if known != (inputs := (others, self.listed, former, manifest.entry)):
            own = self._buffers.selections()[manifest.entry]
            present: dict[Host, bytes | None] = {self.host: own.bitmap}
            present |= {it.host: it.bitmap(manifest.entry, manifest.layout) for it in others}
            self._absent = inputs, (wait := absent(present, self.listed, former, manifest.layout))
        return wait

    # These methods describe this host's state.

    def _current(self) -> Agreement:
        self.agreement.note_log(self._watcher.state)
        return self.agreement

    async def note_next_head(self) -> None:
        self._current()
        self._buffers.changes.announce()
        await self._watcher.changes.next()

    def held(self) -> Held:
        buffers = self._buffers
        return Held(_entry(buffers.manifest), _entry(buffers.staged), buffers.damaged)

    def refusal(self) -> str | None:
        try:
            self._check_host()
        except Stale as error:
            return str(error)[:MAX_TEXT]
        return None

    def announce(self) -> None:
        self._buffers.changes.announce()
        self._watcher.changes.announce()

    @property
    def listed(self) -> list[Host]:
        if self.is_split and self._listed_in is not self._client.cluster:
            self._listed_in, own = self._client.cluster, (self._node.region, self.name)
            nodes = (it for it in self._listed_in.workers if (it.region, it.replica) == own)
            self._listed_hosts = list(map(_host_of, nodes))
        return self._listed_hosts

    async def send_changes(self, link: Channel, describe: Callable[[], object]) -> None:
        def has_changed() -> bool:
            return describe() != sent

        while not self._is_given_up(link):
            self._told_at_s[link] = now_s()
            sent = describe()
            await link.send([sent])
            await self._buffers.changes.until(has_changed, HEARTBEAT_S)
        raise Unavailable(f"this host has been silent for {SILENCE_S:g} s")

    def holding(self) -> Holding:
        held, buffers = self.held(), self._buffers
        holds = held._replace(is_damaged=buffers.is_rotten).sound
        selections = buffers.selections()
        return Holding(
            self.name,
            self.host,
            holds,
            self._current().declined(held),
            self.refusal(),
            buffers.rot_count,
            tuple(_packed(selections[it].bitmap) for it in holds),
            self._is_draining,
            self._watcher.is_cut_off,
            self._failed_at == held.newest,
            self.engine_failures,
            None if buffers.is_ready_to_overwrite or buffers.damaged else buffers.only_copy,
            self.program_trouble(),
        )


async def receive(link: Channel, kind: type[T]) -> T:
    try:
        async with asyncio.timeout(SILENCE_S):
            [message] = await link.receive(tuple[kind])  # type: ignore[valid-type]
    except TimeoutError:
        raise Unavailable(f"it has been silent for {SILENCE_S:g} s") from None
    return message


def _host_of(node: WorkerNode) -> Host:
    return Host(node.name, node.address, str(node.model_part))


def _entry(manifest: Manifest | None) -> Entry | None:
    return manifest.entry if manifest else None
