"""The processes of a sharded trainer, and the letters between them.

Every rank listens, and only for the trainer's own certificate. Calls of `publish` are matched by
their count, so that a rank that fell behind can't add an older step's weights to a newer version.
During a call rank 0 watches all the others, and they watch rank 0: that is how a failure, a
silence and in the end the version reach everyone.
"""

import asyncio
import contextlib
import ipaddress
import os
import secrets
import socket
import sys
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import Self, TypeVar

import msgspec
from aiohttp import web

from weightrelay import errors
from weightrelay.config import Cluster, Node, join_address, split_address
from weightrelay.errors import BadConfig, Corrupt, Unavailable, Uncertain, WeightRelayError
from weightrelay.io.keys.keyring import Role
from weightrelay.io.net.access import Routes
from weightrelay.io.net.bodies import read_body
from weightrelay.io.net.client import Client
from weightrelay.io.net.server import serving
from weightrelay.io.process.retries import retry
from weightrelay.io.process.tasks import cancel
from weightrelay.io.process.waiting import Changes
from weightrelay.protocol import messages
from weightrelay.protocol.fanout import Address
from weightrelay.protocol.manifest import MAX_MANIFEST_BYTES
from weightrelay.publisher.letters import Ending, Joiner, Roster, Version

T = TypeVar("T")

LEADER = 0
_HOLD_S = 1.0
_ANSWER_S = _HOLD_S + 2.0
_LINGER_S = 2.0
_UNREAD_LETTERS = 4  # from each rank, apart from those that are being waited for
_ENDINGS_KEPT = 64


@dataclass(frozen=True, slots=True)
class Ranks:
    """This process's place among those that publish together."""

    rank: int
    count: int
    leader: str  # HOST:PORT, where rank 0 listens and the others find it
    join_timeout_s: float = 300.0  # how long the first to open waits for the last
    local_count: int = 1  # of the ranks that share this machine's cores

    def __post_init__(self) -> None:
        if not 0 <= self.rank < self.count:
            raise BadConfig(f"there is no rank {self.rank} among {self.count}: count from 0")
        try:
            msgspec.convert(self.leader, Address)
        except msgspec.ValidationError:
            raise BadConfig(f"give the leader as HOST:PORT, unlike {self.leader!r}") from None

    @classmethod
    def from_env(cls, port: int | None = None) -> Self:
        """As torchrun and its like describe it.

        By default rank 0 listens on a free port, which the others learn through torch.distributed,
        or if that is not set up, on the port after MASTER_PORT.
        """
        try:
            rank, count = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
            port = port or _agreed_port() or int(os.environ["MASTER_PORT"]) + 1
            local_count = int(os.environ.get("LOCAL_WORLD_SIZE", "1"))
            leader = join_address(os.environ["MASTER_ADDR"], port)
            return cls(rank, count, leader, local_count=local_count)
        except (KeyError, ValueError) as error:
            raise BadConfig(
                f"set RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT, as torchrun does ({error})"
            ) from None


ALONE = Ranks(0, 1, "localhost:0")


@dataclass(slots=True)
class _Call:
    number: int
    # By rank and topic.
    unread: dict[int, dict[str, bytes]] = field(default_factory=lambda: defaultdict(dict))
    awaited: set[tuple[int, str]] = field(default_factory=set)
    delivered: set[tuple[int, str]] = field(default_factory=set)
    # Letters without a topic, by rank.
    sent: Counter[int] = field(default_factory=Counter)
    read: Counter[int] = field(default_factory=Counter)
    endings: dict[int, Ending] = field(default_factory=dict)  # of the ranks that are watched
    told: set[int] = field(default_factory=set)  # of this rank's ending


class Group:
    """Whatever goes wrong with another rank raises Uncertain here. The callers may know better."""

    def __init__(self, cluster: Cluster, client: Client, ranks: Ranks = ALONE) -> None:
        self.rank, self.followers = ranks.rank, range(1, ranks.count)
        self._cluster, self._client, self._ranks = cluster, client, ranks
        self._timeout_s = cluster.settings.publish_timeout_s
        self._watched = self.followers if self.rank == LEADER else [LEADER]
        self._joiners: dict[int, Joiner] = {}
        self._roster: Roster | None = None
        self._call = _Call(0)
        self._endings: dict[int, Ending] = {}  # of this rank's own calls
        self._changes = Changes()

    @contextlib.asynccontextmanager
    async def joined(self) -> AsyncIterator[None]:
        """Enters once every rank has come."""
        if not self.followers:
            yield
            return
        host, port = split_address(self._ranks.leader)
        if self.rank != LEADER:
            host, port = _own_host(host, port), 0
        node = Node(name=f"rank-{self.rank}", address=join_address(_interface(host), port))
        async with serving(self._cluster, node, self._client.keys, self) as port:
            own = Joiner(
                self.rank, self._ranks.count, join_address(host, port), secrets.token_hex(8)
            )
            roster = await (self._await_others(own) if self.rank == LEADER else self._report(own))
            for address in roster.addresses:
                self._client.introduce(address, Role.TRAINER)
            self._roster = roster
            self._changes.announce()
            yield

    async def call(self, number: int, work: Callable[[], Awaitable[Version]]) -> Version:
        """Runs this rank's side of a publish, and lets those who watch it know how that ended."""
        call = self._call = _Call(number)
        self._changes.announce()
        watches = [asyncio.create_task(self._watch(call, rank)) for rank in self._watched]
        ending = Ending(None, Uncertain.__name__, "its publish was interrupted")
        try:
            ending = Ending(version := await work())
            return version
        except WeightRelayError as error:
            ending = Ending(None, type(error).__name__, str(error))
            raise
        finally:
            try:
                await self._end(call, ending)
            finally:
                await cancel(watches)

    async def ending(self) -> Version:
        """Waits until the call has ended for a rank that this one watches, and ends the same."""
        endings = self._call.endings
        await self._changes.until(lambda: endings)
        rank, ending = next(iter(endings.items()))
        if ending.version:
            return ending.version
        blame = "" if ending.reason.startswith("rank ") else f"rank {rank}: "
        raise getattr(errors, ending.error, Uncertain)(blame + ending.reason)

    async def send(self, rank: int, letter: bytes, topic: str | None = None) -> None:
        """Waits for as long as the rank is alive and has many of this one's letters unread."""
        self._call.sent[rank] += topic is None
        address, path = self._route(rank, "letters", self._call.number)
        path += f"/{topic or self._call.sent[rank]}"

        def post() -> Awaitable[bytearray]:
            return self._client.transfer(address, "PUT", path, letter)

        while not await self._insist(rank, post):
            pass

    async def receive(self, rank: int, topic: str | None = None) -> bytes:
        """Letters without a topic come in order. Race it with `ending`: it has no timeout."""
        self._call.read[rank] += topic is None
        unread, topic = self._call.unread[rank], topic or str(self._call.read[rank])
        self._call.awaited.add((rank, topic))
        self._changes.announce()
        await self._changes.until(lambda: topic in unread)
        self._changes.announce()
        return unread.pop(topic)

    # Joining.

    async def _await_others(self, own: Joiner) -> Roster:
        def absent() -> list[int]:
            return [rank for rank in self.followers if rank not in self._joiners]

        if not await self._changes.until(lambda: not absent(), self._ranks.join_timeout_s):
            raise Unavailable(
                f"ranks {absent()} did not come to {own.address}: open a publisher on every rank"
            )
        return Roster(own.nonce, [own.address, *(self._joiners[r].address for r in self.followers)])

    async def _report(self, own: Joiner) -> Roster:
        leader, body = self._ranks.leader, messages.encode(own)
        self._client.introduce(leader, Role.TRAINER)
        try:
            reply = await retry(
                lambda: self._client.request(leader, "POST", "/join", body, timeout_s=_ANSWER_S),
                self._ranks.join_timeout_s,
            )
        except Unavailable as error:
            raise Unavailable(f"can't join rank 0: open a publisher on each ({error})") from None
        except Corrupt as error:
            raise BadConfig(str(error)) from None
        return messages.decode(reply, Roster)

    # Watching.

    async def _watch(self, call: _Call, rank: int) -> None:
        address, path = self._route(rank, "endings", call.number)

        def ask() -> Awaitable[bytearray]:
            return self._client.request(address, "GET", path, timeout_s=_ANSWER_S)

        try:
            while not (reply := await self._insist(rank, ask)):
                pass
            call.endings[rank] = messages.decode(reply, Ending)
        except WeightRelayError as error:
            call.endings[rank] = Ending(None, Uncertain.__name__, str(error))
        self._changes.announce()

    async def _insist(self, rank: int, ask: Callable[[], Awaitable[T]]) -> T:
        try:
            return await retry(ask, self._timeout_s)
        except WeightRelayError as error:
            raise Uncertain(
                f"rank {rank} is lost; if it has died, open the publisher again on every rank"
                f" ({error})"
            ) from None

    async def _end(self, call: _Call, ending: Ending) -> None:
        """Lingers, since the process may exit next."""
        self._endings[call.number] = ending
        if len(self._endings) > _ENDINGS_KEPT:
            del self._endings[min(self._endings)]
        call.unread.clear()
        self._changes.announce()
        await self._changes.until(
            lambda: all(rank in call.told or rank in call.endings for rank in self._watched),
            _LINGER_S,
        )

    def _route(self, rank: int, noun: str, number: int) -> tuple[str, str]:
        assert self._roster is not None
        return self._roster.addresses[rank], f"/{noun}/{self._roster.name}/{number}/{self.rank}"

    # Routes.

    def routes(self) -> Routes:
        call = r"{group}/{number:[0-9]{1,19}}/{sender:[0-9]{1,9}}"
        return {
            (Role.TRAINER,): [
                web.post("/join", self._join),
                web.get(f"/endings/{call}", self._get_ending),
                web.put(f"/letters/{call}/{{topic}}", self._put_letter),
            ]
        }

    def status(self, ready: bool) -> dict[str, object]:
        return {"rank": self.rank, "calls": self._call.number}

    async def check_ready(self) -> None:
        pass

    async def _join(self, request: web.Request) -> web.Response:
        joiner = messages.decode(await request.read(), Joiner)
        if self._roster is None:
            if joiner.count != self._ranks.count or joiner.rank not in self.followers:
                raise Corrupt(f"rank 0 counts {self._ranks.count} ranks: give all the same count")
            self._joiners[joiner.rank] = joiner
            self._changes.announce()
            if not await self._changes.until(lambda: self._roster, _HOLD_S):
                raise Unavailable("it is still waiting for other ranks")
        # A newcomer can't know how many calls the others have made.
        if self._joiners.get(joiner.rank) != joiner:
            raise Unavailable(f"it has had a rank {joiner.rank}: close all, and open them together")
        return web.Response(body=messages.encode(self._roster))

    async def _get_ending(self, request: web.Request) -> web.Response:
        """Empty while the call goes on."""
        number, sender = await self._await_call(request)
        if not await self._changes.until(lambda: self._has_ended(number), _HOLD_S):
            return web.Response()
        if number == self._call.number:
            self._call.told.add(sender)
            self._changes.announce()
        forgotten = Ending(None, Uncertain.__name__, "it has gone on to later calls")
        return web.Response(body=messages.encode(self._endings.get(number, forgotten)))

    async def _put_letter(self, request: web.Request) -> web.Response:
        """Empty if there is no room yet. A letter that comes twice, or too late, is dropped."""
        letter = await read_body(request, MAX_MANIFEST_BYTES)
        number, sender = await self._await_call(request)
        call, topic = self._call, request.match_info["topic"]

        def is_wanted() -> bool:
            return not self._has_ended(number) and (sender, topic) not in call.delivered

        def has_room() -> bool:
            return (sender, topic) in call.awaited or len(call.unread[sender]) < _UNREAD_LETTERS

        if not await self._changes.until(lambda: has_room() or not is_wanted(), _HOLD_S):
            return web.Response()
        if is_wanted():
            call.delivered.add((sender, topic))
            call.unread[sender][topic] = letter
            self._changes.announce()
        return web.Response(body=b"taken")

    async def _await_call(self, request: web.Request) -> tuple[int, int]:
        number, sender = int(request.match_info["number"]), int(request.match_info["sender"])
        if self._roster and self._roster.name != request.match_info["group"]:
            raise Corrupt("it belongs to a publisher that was opened since")
        if not await self._changes.until(lambda: self._call.number >= number, _HOLD_S):
            raise Unavailable("it has not called publish")
        return number, sender

    def _has_ended(self, number: int) -> bool:
        return number < self._call.number or number in self._endings


def _agreed_port() -> int | None:
    """MASTER_PORT is often any free port, and then the next may be taken."""
    distributed = sys.modules.get("torch.distributed")
    if not (distributed and distributed.is_available() and distributed.is_initialized()):
        return None
    # Its store, because a collective would hang unless every rank called at the same point.
    store = distributed.distributed_c10d._get_default_store()
    key = f"weightrelay/{os.environ.get('TORCHELASTIC_RESTART_COUNT', 0)}/port"
    if distributed.get_rank() == LEADER and not store.check([key]):
        with socket.create_server(("", 0)) as probe:
            store.set(key, str(probe.getsockname()[1]))
    return int(store.get(key))


def _own_host(leader_host: str, port: int) -> str:
    """As the leader's network knows this machine. A datagram socket connects without sending."""
    try:
        family = socket.AF_INET6 if ":" in leader_host else socket.AF_INET
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.connect((leader_host, port))
            host = str(probe.getsockname()[0])
    except OSError as error:
        raise BadConfig(f"no way to {leader_host}: {error.strerror}; check the leader") from None
    return leader_host if ipaddress.ip_address(host).is_loopback else host


def _interface(host: str) -> str:
    """For a name, all of them: a machine often resolves its own name to loopback."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return "127.0.0.1" if host == "localhost" else "0.0.0.0"
