"""This module is the rendezvous: each rank tells rank 0 its address, and learns the others'."""

import contextlib
import ipaddress
import secrets
import socket
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from weightrelay.config import Cluster, Node, join_address, split_address
from weightrelay.errors import BadConfig, Corrupt, Unavailable, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Role
from weightrelay.net.server import Service, serving
from weightrelay.protocol import messages
from weightrelay.protocol.address import Address
from weightrelay.publisher.ranks.place import LEADER, Ranks
from weightrelay.runtime.retries import retry
from weightrelay.runtime.waiting import Notifier

# A rank holds a long poll for at most this long, so that a longer silence means failure.
HOLD_S = 1.0
ANSWER_S = HOLD_S + 2.0


class Hello(msgspec.Struct, frozen=True, array_like=True):
    rank: int
    count: int
    address: Address
    nonce: str  # This distinguishes a retried request from another process's request.
    job: str = ""


class Roster(msgspec.Struct, frozen=True, array_like=True):
    name: str  # This distinguishes the group from an earlier group at the same addresses.
    addresses: list[Address]  # by rank


class Meeting:
    def __init__(self, cluster: Cluster, client: Client, ranks: Ranks) -> None:
        self.roster: Roster | None = None
        self._cluster, self._client, self._ranks = cluster, client, ranks
        self._followers = range(1, ranks.count)
        self._hellos: dict[int, Hello] = {}
        self._changes = Notifier()

    @contextlib.asynccontextmanager
    async def joined(self, service: Service) -> AsyncIterator[None]:
        """Enters the context once every rank has joined. This rank listens until it exits."""
        ranks, rank = self._ranks, self._ranks.rank
        async with contextlib.AsyncExitStack() as stack:
            address = await self._listen(service, stack)
            own = Hello(rank, ranks.count, address, secrets.token_hex(8), ranks.job)
            roster = await (self._await_others(own) if rank == LEADER else self._say_hello(own))
            for address in roster.addresses:
                self._client.introduce(address, Role.TRAINER)
            self.roster = roster
            self._changes.announce()
            yield

    async def _listen(self, service: Service, stack: contextlib.AsyncExitStack) -> str:
        async def at(host: str, port: int) -> str:
            address = join_address(_interface(host), port)
            node = Node(name=f"rank-{self._ranks.rank}", address=address)
            server = serving(self._cluster, node, self._client.keys, service)
            return join_address(host, await stack.enter_async_context(server))

        host, first = split_address(self._ranks.leader)
        if self._ranks.rank != LEADER:
            return await at(_own_host(host, first), 0)
        ports = [first, *self._ranks.spare_ports]
        for port in ports[:-1]:
            with contextlib.suppress(BadConfig):
                return await at(host, port)
        return await at(host, ports[-1])

    async def answer_hello(self, request: web.Request) -> web.Response:
        hello = messages.decode(await request.read(), Hello)
        if hello.job != self._ranks.job:
            raise Unavailable("it is another job's rank 0")
        if self.roster is None:
            if hello.count != self._ranks.count or hello.rank not in self._followers:
                raise Corrupt(f"rank 0 counts {self._ranks.count} ranks: give all the same count")
            self._hellos[hello.rank] = hello
            self._changes.announce()
            if not await self._changes.until(lambda: self.roster, HOLD_S):
                raise Unavailable("it is still waiting for other ranks")
        # A new process can't join later, since it can't know how many calls the others have made.
        if self._hellos.get(hello.rank) != hello:
            raise Unavailable(f"it has had a rank {hello.rank}: close all, and open them together")
        return web.Response(body=messages.encode(self.roster))

    async def _await_others(self, own: Hello) -> Roster:
        def absent() -> list[int]:
            return [rank for rank in self._followers if rank not in self._hellos]

        if not await self._changes.until(lambda: not absent(), self._ranks.join_timeout_s):
            raise Unavailable(
                f"ranks {absent()} did not come to {own.address}: open a publisher on every rank"
            )
        return Roster(own.nonce, [own.address, *(self._hellos[r].address for r in self._followers)])

    async def _say_hello(self, own: Hello) -> Roster:
        try:
            return await retry(lambda: self._ask_each_port(own), self._ranks.join_timeout_s)
        except Unavailable as error:
            raise Unavailable(f"can't join rank 0: open a publisher on each ({error})") from None
        except Corrupt as error:
            raise BadConfig(str(error)) from None

    async def _ask_each_port(self, own: Hello) -> Roster:
        async def ask(leader: str) -> Roster:
            self._client.introduce(leader, Role.TRAINER)
            reply = await self._client.request(leader, "POST", "/join", body, timeout_s=ANSWER_S)
            return messages.decode(reply, Roster)

        ranks, body = self._ranks, messages.encode(own)
        try:
            return await ask(ranks.leader)
        except WeightRelayError as error:
            if not ranks.spare_ports:
                raise
            # Another program may own a spare port, and may give any answer.
            for port in ranks.spare_ports:
                with contextlib.suppress(WeightRelayError):
                    return await ask(join_address(split_address(ranks.leader)[0], port))
            raise Unavailable(str(error)) from None


def _own_host(leader_host: str, port: int) -> str:
    """Returns this machine's address on the route to the leader. A UDP connect sends no packet."""
    try:
        family = socket.AF_INET6 if ":" in leader_host else socket.AF_INET
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.connect((leader_host, port))
            host = str(probe.getsockname()[0])
    except OSError as error:
        raise BadConfig(f"no way to {leader_host}: {error.strerror}; check the leader") from None
    return leader_host if ipaddress.ip_address(host).is_loopback else host


def _interface(host: str) -> str:
    """Returns the interface to listen on. For a host name that is every interface, because a
    machine often resolves its own name to loopback."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return "127.0.0.1" if host == "localhost" else "0.0.0.0"
