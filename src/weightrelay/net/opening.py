"""How a channel is opened, at both ends.

It shares the node's port with HTTP: each connection begins with `CHANNEL_PREAMBLE`, and then TLS.
The caller's first message is a greeting, and the reply admits or refuses it as HTTP would.
"""

import asyncio
import contextlib
import secrets
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import Annotated

import msgspec

from weightrelay.config import split_address
from weightrelay.errors import Corrupt, Missing, WeightRelayError
from weightrelay.net.access import Routes, forbidden
from weightrelay.net.channel import MAX_CALLER_FRAME_BYTES, MAX_FRAME_BYTES, Channel, ChannelRoute
from weightrelay.net.compatibility import check_caller, check_server
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.pump import Connection
from weightrelay.net.refusals import STATUS_OF, error_of
from weightrelay.net.tls import Peer
from weightrelay.net.transport import CHANNEL_PREAMBLE, HANDSHAKE_S
from weightrelay.protocol import messages
from weightrelay.release import PROTOCOL
from weightrelay.runtime import metrics, unexpected
from weightrelay.runtime.tasks import gather_or_cancel

MOST_STRIPES = 16
_ADMITTED = 200
_REASON_LENGTH = 2048


class _Numbered(msgspec.Struct, frozen=True, array_like=True):
    """All that any release must be able to read of a first message."""

    protocol: int


class Greeting(_Numbered, frozen=True):
    path: Annotated[str, msgspec.Meta(max_length=200)]
    # This is connection `index` of `count`, which share a name that nobody else can guess.
    index: Annotated[int, msgspec.Meta(ge=0)] = 0
    count: Annotated[int, msgspec.Meta(le=1 + MOST_STRIPES)] = 1
    name: Annotated[bytes, msgspec.Meta(max_length=16)] = b""


class Answer(_Numbered, frozen=True):
    status: int = _ADMITTED
    reason: Annotated[str, msgspec.Meta(max_length=_REASON_LENGTH)] = ""


class Unanswered(ConnectionError):
    """It took the connection, but the handshake or the greeting came to nothing."""


async def dial(
    connect: Callable[[], Awaitable[socket.socket]],
    keys: Keyring,
    server: Role,
    address: str,
    path: str,
    data_bytes: int,
    stripes: int,
) -> Channel:
    identity, context = keys.identity, keys.channel_context()
    count, name = (1 + stripes, secrets.token_bytes(16)) if stripes > 1 else (1, b"")
    connections: dict[int, Connection] = {}
    peers: set[Peer] = set()

    async def open_one(index: int) -> None:
        try:
            connected = on_failure.enter_context(await connect())
        except OSError as error:
            raise ConnectionError(f"can't connect ({type(error).__name__})") from None
        connected.send(CHANNEL_PREAMBLE, socket.MSG_MORE)
        connections[index] = it = Connection(connected, context, server.host_name, MAX_FRAME_BYTES)
        on_failure.callback(it.close)
        it.allow_bodies(data_bytes)
        try:
            it.send(messages.encode(Greeting(PROTOCOL, path, index, count, name)))
            head, peer = await it.first_head()
        except ConnectionError as error:
            raise Unanswered(str(error)) from None
        check_server(address, messages.decode(head, _Numbered).protocol)
        if (answer := messages.decode(head, Answer)).status != _ADMITTED:
            raise error_of(address, answer.status, answer.reason)
        if peer:
            peers.add(peer)

    with contextlib.ExitStack() as on_failure:
        await gather_or_cancel(*map(open_one, range(count)))
        on_failure.pop_all()
    return Channel(
        [connections[index] for index in range(count)],
        split_address(address)[0],
        lambda: all(map(keys.role_of_peer, peers)),
        lambda: keys.identity == identity,
    )


@dataclass
class _Gathering:
    """The connections of one channel. The last to come serves it, and the others wait."""

    identity: bytes | None  # this node's, when the first came
    connections: dict[int, Connection] = field(default_factory=dict)
    is_whole: asyncio.Event = field(default_factory=asyncio.Event)


class Acceptor:
    def __init__(self, keys: Keyring, routes: Routes) -> None:
        self._keys = keys
        self._routes = {
            route.path: (callers, route)
            for callers, group in routes.items()
            for route in group
            if isinstance(route, ChannelRoute)
        }
        self._gatherings: dict[object, _Gathering] = {}

    async def serve(self, connected: socket.socket, host: str) -> None:
        """A connection whose preamble has been read."""
        identity, context = self._keys.identity, self._keys.channel_context()
        try:
            with contextlib.ExitStack() as closing:
                connection = Connection(connected, context, None, MAX_CALLER_FRAME_BYTES)
                closing.callback(connection.close)
                async with asyncio.timeout(HANDSHAKE_S):
                    head, peer = await connection.first_head()
                    async with _refusing(connection):
                        greeting = self._check(head, peer, host)
                        gathering = await self._gather(connection, greeting, peer, identity)
                        if gathering is None:
                            closing.pop_all()
                            return
                        for each in gathering.connections.values():
                            closing.callback(each.close)
                        # Nothing waits between this and the handler, so it can limit their number.
                        self._routes[greeting.path][1].check()
                await self._run(gathering, greeting.path, host, peer)
        except (OSError, WeightRelayError):
            pass  # The caller finds its connection reset.
        except Exception as error:
            unexpected.report("serve a channel", error)

    def _check(self, head: bytes, peer: Peer | None, host: str) -> Greeting:
        if role := self._keys.role_of_peer(peer):
            metrics.REQUESTS.labels(role).inc()
        check_caller(host, messages.decode(head, _Numbered).protocol)
        greeting = messages.decode(head, Greeting)
        if greeting.path not in self._routes:
            raise Missing("this node has no such channel")
        callers, _ = self._routes[greeting.path]
        if self._keys.is_secure and role not in callers:
            raise forbidden(role, callers)
        return greeting

    async def _gather(
        self, connection: Connection, greeting: Greeting, peer: Peer | None, identity: bytes | None
    ) -> _Gathering | None:
        key = greeting.name, greeting.count, greeting.path, peer
        gathering = self._gatherings.get(key) or _Gathering(identity)
        if greeting.index >= greeting.count or greeting.index in gathering.connections:
            raise Corrupt("it has no place among its channel's connections")
        self._gatherings[key] = gathering
        gathering.connections[greeting.index] = connection
        try:
            if len(gathering.connections) == greeting.count:
                gathering.is_whole.set()
                return gathering
            await gathering.is_whole.wait()
            return None
        finally:
            if self._gatherings.get(key) is gathering:
                del self._gatherings[key]

    async def _run(self, gathering: _Gathering, path: str, host: str, peer: Peer | None) -> None:
        keys, (callers, route) = self._keys, self._routes[path]
        connections = [connection for _, connection in sorted(gathering.connections.items())]
        channel = Channel(
            connections,
            host,
            lambda: not keys.is_secure or keys.role_of_peer(peer) in callers,
            lambda: keys.identity == gathering.identity,
        )
        for connection in connections:
            connection.allow_bodies(route.data_bytes)
            connection.send(messages.encode(Answer(PROTOCOL)), is_ahead=True)
        await route.handler(channel)


@contextlib.asynccontextmanager
async def _refusing(connection: Connection) -> AsyncIterator[None]:
    try:
        yield
    except WeightRelayError as error:
        status, reason = STATUS_OF.get(type(error), 503), str(error)[:_REASON_LENGTH]
        connection.send(messages.encode(Answer(PROTOCOL, status, reason)))
        await connection.first_head()  # until it hangs up, as a reset would drop the answer
        raise
