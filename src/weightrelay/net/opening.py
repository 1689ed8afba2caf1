"""This module opens a channel, at both ends.

Channels share the node's port with HTTP: a channel's connection begins with `CHANNEL_PREAMBLE`, and
then TLS. The caller's first message is a greeting, and the reply admits or refuses it as HTTP
would.
"""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Annotated

import msgspec

from weightrelay.config import split_address
from weightrelay.errors import Missing, WeightRelayError
from weightrelay.net.access import OWN_REPLICA, Routes, check_hosts, forbidden
from weightrelay.net.channel import MAX_CALLER_FRAME_BYTES, MAX_FRAME_BYTES, Channel, ChannelRoute
from weightrelay.net.compatibility import check_caller, check_server
from weightrelay.net.keyring import Keyring
from weightrelay.net.pump import Connection
from weightrelay.net.refusals import STATUS_OF, error_of
from weightrelay.net.tls import Peer
from weightrelay.net.transport import CHANNEL_PREAMBLE
from weightrelay.protocol import messages
from weightrelay.release import PROTOCOL
from weightrelay.runtime import metrics, unexpected

_ADMITTED = 200
_REASON_LENGTH = 2048


class _Numbered(msgspec.Struct, frozen=True, array_like=True):
    """Every release must be able to read this much of a first message."""

    protocol: int


class Greeting(_Numbered, frozen=True):
    path: Annotated[str, msgspec.Meta(max_length=200)]


class Answer(_Numbered, frozen=True):
    status: int = _ADMITTED
    reason: Annotated[str, msgspec.Meta(max_length=_REASON_LENGTH)] = ""


class Unanswered(ConnectionError):
    """The server accepted the connection, but the handshake or the greeting failed."""


async def dial(
    connect: Callable[[], Awaitable[socket.socket]],
    keys: Keyring,
    server_name: str,
    address: str,
    path: str,
    data_bytes: int,
) -> Channel:
    identity, context = keys.identity, keys.channel_context()
    with contextlib.ExitStack() as on_failure:
        try:
            connected = on_failure.enter_context(await connect())
        except OSError as error:
            raise ConnectionError(f"can't connect ({type(error).__name__})") from None
        connected.send(CHANNEL_PREAMBLE, socket.MSG_MORE)
        connection = Connection(connected, context, server_name, MAX_FRAME_BYTES)
        on_failure.callback(connection.close)
        connection.allow_bodies(data_bytes)
        try:
            connection.send(messages.encode(Greeting(PROTOCOL, path)))
            head, peer = await connection.first_head()
        except ConnectionError as error:
            raise Unanswered(str(error)) from None
        check_server(address, messages.decode(head, _Numbered).protocol)
        if (answer := messages.decode(head, Answer)).status != _ADMITTED:
            raise error_of(address, answer.status, answer.reason)
        on_failure.pop_all()
    return Channel(
        connection,
        split_address(address)[0],
        lambda: not keys.is_secure or bool(keys.role_of_peer(peer)),
        lambda: keys.identity == identity,
    )


class Acceptor:
    def __init__(self, keys: Keyring, routes: Routes) -> None:
        self._keys = keys
        self._routes = {
            route.path: (callers, route)
            for callers, group in routes.items()
            for route in group
            if isinstance(route, ChannelRoute)
        }

    async def serve(self, connected: socket.socket, host: str, left_s: float) -> None:
        """Serves a connection whose preamble has been read, and which has `left_s` to greet."""
        identity, context = self._keys.identity, self._keys.channel_context()
        try:
            connection = Connection(connected, context, None, MAX_CALLER_FRAME_BYTES)
            with contextlib.closing(connection):
                async with asyncio.timeout(left_s):
                    head, peer = await connection.first_head()
                    async with _refusing(connection):
                        path = self._check(head, peer, host)
                # Nothing is awaited between the check and the handler, so a check can limit
                # handlers.
                await self._run(connection, path, host, peer, identity)
        except (OSError, WeightRelayError):
            pass  # The caller finds its connection reset.
        except Exception as error:
            unexpected.report("serve a channel", error)

    def _check(self, head: bytes, peer: Peer | None, host: str) -> str:
        if role := self._keys.role_of_peer(peer):
            metrics.REQUESTS.labels(role).inc()
        check_caller(host, messages.decode(head, _Numbered).protocol)
        greeting = messages.decode(head, Greeting)
        if greeting.path not in self._routes:
            raise Missing("this node has no such channel")
        callers, route = self._routes[greeting.path]
        if self._keys.is_secure and role not in callers:
            raise forbidden(role, callers)
        if peer and OWN_REPLICA in callers:
            check_hosts(self._keys, self._keys.replica, peer.names)
        route.check()
        return greeting.path

    async def _run(
        self,
        connection: Connection,
        path: str,
        host: str,
        peer: Peer | None,
        identity: bytes | None,
    ) -> None:
        keys, (callers, route) = self._keys, self._routes[path]
        channel = Channel(
            connection,
            host,
            lambda: not keys.is_secure or keys.role_of_peer(peer) in callers,
            lambda: keys.identity == identity,
        )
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
        # Wait for the caller to hang up, since a reset would drop the answer.
        await connection.first_head()
        raise
