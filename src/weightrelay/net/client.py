"""This module sends requests to other nodes, any of which may be dead, frozen, slow or wrong."""

import asyncio
import contextlib
import io
import itertools
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import partial
from typing import Protocol, Self, TypeVar

import aiohttp
from aiohappyeyeballs import start_connection
from aiohttp.http import HttpProcessingError

from weightrelay.config import Cluster, Node
from weightrelay.errors import Corrupt, Declined, Unavailable
from weightrelay.net import rationing
from weightrelay.net.channel import Channel
from weightrelay.net.channel_pool import ChannelPool, Talk
from weightrelay.net.compatibility import HEADERS, check_reply
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.liveness import Liveness
from weightrelay.net.membership import follow
from weightrelay.net.opening import Unanswered, dial
from weightrelay.net.refusals import error_in
from weightrelay.net.resolver import Resolver
from weightrelay.net.transport import HANDSHAKE_S, make_control_socket, make_socket
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import cancel, mark_seen
from weightrelay.runtime.waiting import Notifier

T = TypeVar("T")
Post = Callable[[str, bytes], Awaitable[bytearray]]  # The arguments are a path and a body.


class PostWithHeaders(Protocol):
    def __call__(
        self, path: str, body: bytes, /, headers: dict[str, str] | None = None
    ) -> Awaitable[bytearray]: ...


_SMALL_REPLY_BYTES = 4 << 20
_LINGER_S, _MOST_LINGERING = 5.0, 16
_LARGE_BODY_BYTES = 1 << 20  # aiohttp sends a larger body a block at a time.


class Client:
    """This holds a process's connections. While open, it reloads its members and keys from disk."""

    def __init__(
        self, cluster: Cluster, keys: Keyring, node: Node | None = None, *, needs_ready: bool = True
    ) -> None:
        """Makes a client. `node` is the node that this process runs, if any.

        Without `needs_ready`, a long request is waited for as long as its server is running, even
        if the server is not ready.
        """
        self.keys = keys
        self.cluster = cluster  # This always has the current members.
        self.member_changes = Notifier()
        self._node = node
        self._roles = _roles_in(cluster)
        self._resolver = resolver = Resolver(self._is_worker)
        self._pool = _ConnectionPool(make_socket, resolver)
        self._control_pool = _ConnectionPool(make_control_socket, resolver)
        self._replica_pool = _ConnectionPool(make_socket, resolver)
        self._pools = [self._pool, self._control_pool, self._replica_pool]
        probe = partial(self.request, method="GET", path="/readyz" if needs_ready else "/healthz")
        self._liveness = Liveness(self._roles, probe)
        # The keys are address and path.
        self._channel_pools: dict[tuple[str, str], ChannelPool] = {}
        self._lingering: list[asyncio.Future[bytearray]] = []
        self._is_closed = False

    async def __aenter__(self) -> Self:
        self._following = [asyncio.create_task(forever("follow the members", self._follow_members))]
        if self.keys.is_secure:
            self._following.append(asyncio.ensure_future(forever("renew keys", self.keys.follow)))
        return self

    async def __aexit__(self, *_: object) -> None:
        await cancel([*self._following, *self._liveness.watches, *self._lingering])
        self._is_closed = True
        for channels in list(self._channel_pools.values()):
            await channels.close()
        for pool in self._pools:
            await pool.close()

    async def _follow_members(self) -> None:
        async for cluster in follow(self.cluster, self._node):
            self.cluster = cluster
            # Former members keep their roles, or a worker could answer a retry in their place.
            self._roles |= _roles_in(cluster)
            self.member_changes.announce()
        await asyncio.Event().wait()  # The configuration came from no file.

    def introduce(self, address: str, role: Role) -> None:
        """Records the role of a peer that the configuration doesn't list."""
        self._roles[address] = role

    def role_at(self, address: str) -> Role:
        """Returns the role whose certificate an address must show. Unlisted ones are workers."""
        return self._roles.get(address, Role.WORKER)

    def _name_of(self, peer: Role, in_replica: bool) -> str:
        return self.keys.name_of_hosts(self.keys.replica) if in_replica else peer.host_name

    def _is_worker(self, host: str, port: int) -> bool:
        """Returns whether an address is a worker's. A URL's host is always in lower case."""
        return f"{host}:{port}" not in map(str.lower, self._roles)

    def url(self, address: str) -> str:
        return f"{'https' if self.keys.is_secure else 'http'}://{address}"

    async def request(
        self,
        address: str,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        timeout_s: float | None,
        limit_bytes: int = _SMALL_REPLY_BYTES,
        in_replica: bool = False,
        keep_alive: bool = True,
    ) -> bytearray:
        """Sends a request. With `in_replica`, the server must be a host of this node's replica."""
        pool = self._replica_pool if in_replica else self._pool
        headers = None if keep_alive else {"Connection": "close"}
        return await self._send(pool, address, method, path, body, timeout_s, limit_bytes, headers)

    async def ask(
        self, address: str, method: str, path: str, body: bytes | None = None, *, timeout_s: float
    ) -> bytearray:
        """Sends a small control request, on a separate connection that is marked as low-latency.

        If the caller gives up, the answer is still read, since that keeps the connection. A node
        that is late for lack of CPU would otherwise have to do a handshake for each request.
        """
        sent = self._send(
            self._control_pool,
            address,
            method,
            path,
            body,
            timeout_s + _LINGER_S,
            _SMALL_REPLY_BYTES,
        )
        reply = asyncio.ensure_future(sent)
        reply.add_done_callback(mark_seen)
        try:
            await asyncio.wait([reply], timeout=timeout_s)
        finally:
            if not reply.done():
                self._let_linger(reply)
        if not reply.done():
            raise Unavailable(f"{address}: no answer in time")
        return reply.result()

    def apart(self, address: str) -> PostWithHeaders:
        """Returns a function for requests that have their own connections, and no timeout."""
        self._pools.append(pool := _ConnectionPool(make_socket, self._resolver))
        return lambda path, body, headers=None: self._send(
            pool, address, "POST", path, body, None, _SMALL_REPLY_BYTES, headers
        )

    def _let_linger(self, reply: asyncio.Future[bytearray]) -> None:
        self._lingering = [*(each for each in self._lingering if not each.done()), reply]
        if len(self._lingering) > _MOST_LINGERING:
            self._lingering.pop(0).cancel()

    async def _send(
        self,
        pool: "_ConnectionPool",
        address: str,
        method: str,
        path: str,
        body: bytes | None,
        timeout_s: float | None,
        limit_bytes: int,
        headers: dict[str, str] | None = None,
    ) -> bytearray:
        if self._is_closed:  # A probe or a shared fetch may outlive its callers.
            raise Unavailable(f"{address}: this client has been closed")
        peer = self.role_at(address)
        tls = self.keys.client_context(peer)
        with self._blaming(address), pool.session_for(address) as session:
            async with (
                asyncio.timeout(timeout_s),
                session.request(
                    method,
                    self.url(address) + path,
                    data=io.BytesIO(body) if body and len(body) > _LARGE_BODY_BYTES else body,
                    headers=headers,
                    allow_redirects=False,
                    ssl=tls or True,
                    server_hostname=self._name_of(peer, pool is self._replica_pool)
                    if tls
                    else None,
                ) as response,
            ):
                if peer is not Role.ETCD:
                    check_reply(address, response.headers)
                if response.status != 200:
                    raise error_in(address, response.status, await response.content.read(2048))
                # Chunked replies can be made costly to parse, and only stores and etcd need them.
                if response.content_length is None and peer in (Role.RELAY, Role.WORKER):
                    raise Corrupt(f"{address}: its reply has no length")
                return await self._read(address, response, limit_bytes)

    async def transfer(
        self,
        address: str,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        limit_bytes: int = _SMALL_REPLY_BYTES,
    ) -> bytearray:
        """Sends a request that may take long. It fails within seconds if the node falls silent."""
        async with self._liveness.watched(address):
            return await self.request(
                address, method, path, body, timeout_s=None, limit_bytes=limit_bytes
            )

    async def exchange(self, address: str, path: str, talk: Talk[T], data_bytes: int = 0) -> T:
        """Acts like `transfer`, but over a pooled channel: see `ChannelPool`."""
        if (address, path) not in self._channel_pools:
            connect = partial(self.connect, address, path, HANDSHAKE_S, data_bytes=data_bytes)
            self._channel_pools[address, path] = ChannelPool(address, connect)
        async with self._liveness.watched(address):
            try:
                reply = await self._channel_pools[address, path].use(talk)
            except Unavailable:
                self._liveness.blame(address)
                raise
        self.hear(address)
        return reply

    def hear(self, address: str) -> None:
        """Records that bytes have come from a node, so that it needs no liveness probe."""
        self._liveness.hear(address)

    @contextlib.asynccontextmanager
    async def connect(
        self,
        address: str,
        path: str,
        timeout_s: float,
        *,
        data_bytes: int = 0,
        in_replica: bool = False,
    ) -> AsyncIterator[Channel]:
        """Opens a channel within `timeout_s`. Closing it doesn't wait for the other node.

        `data_bytes` is the longest `data` that the other node may send.
        """
        if self._is_closed:
            raise Unavailable(f"{address}: this client has been closed")
        peer = self._name_of(self.role_at(address), in_replica)
        with self._blaming(address):
            async with asyncio.timeout(timeout_s):
                places = await self._resolver.places_of(address)
                call = partial(
                    start_connection, places, happy_eyeballs_delay=0.25, socket_factory=make_socket
                )
                try:
                    channel = await dial(call, self.keys, peer, address, path, data_bytes)
                except Unanswered:  # HTTP can tell why, since any release answers it.
                    await self.request(address, "GET", "/healthz", timeout_s=None, keep_alive=False)
                    raise
                except Declined:
                    self._liveness.blame(address)
                    raise
        with contextlib.closing(channel):
            yield channel

    def is_suspect(self, address: str) -> bool:
        return self._liveness.is_suspect(address)

    async def _read(self, address: str, response: aiohttp.ClientResponse, limit: int) -> bytearray:
        body = bytearray()
        self._liveness.hear(address)
        async for block in response.content.iter_any():
            self._liveness.hear(address)
            body += block
            if len(body) > limit:
                raise Corrupt(f"{address}: its reply is longer than {limit} bytes")
        return body

    @contextlib.contextmanager
    def _blaming(self, address: str) -> Iterator[None]:
        """Turns network errors into Unavailable. Those include UnicodeError, which Python's
        resolver raises for a host with an empty or overlong label."""
        try:
            yield
        except (aiohttp.ClientError, HttpProcessingError, OSError, UnicodeError) as error:
            self._liveness.blame(address)
            reason = "no answer in time" if isinstance(error, TimeoutError) else _brief(error)
            raise Unavailable(f"{address}: {reason}") from None
        except RuntimeError as error:
            # aiohttp says this if the connection is closed on our side between two reads.
            if str(error) != "Connection closed.":
                raise
            raise Unavailable(f"{address}: the connection has been closed") from None


class _ConnectionPool:
    """This pool lets the extra connections that a burst opened expire.

    An aiohttp session uses its idle connections in turn, so it keeps as many as were ever needed at
    once. Here a session has at most one to each address, and the first free session is used.
    """

    def __init__(self, sockets: aiohttp.SocketFactoryType, resolver: Resolver) -> None:
        self._sockets, self._resolver = sockets, resolver
        self._sessions: list[aiohttp.ClientSession] = []
        self._busy: set[tuple[str, int]] = set()

    @contextlib.contextmanager
    def session_for(self, address: str) -> Iterator[aiohttp.ClientSession]:
        index = next(n for n in itertools.count() if (address, n) not in self._busy)
        if index == len(self._sessions):
            self._sessions.append(_new_session(self._sockets, self._resolver))
        self._busy.add((address, index))
        try:
            yield self._sessions[index]
        finally:
            self._busy.remove((address, index))

    async def close(self) -> None:
        for session in self._sessions:
            await session.close()


def _roles_in(cluster: Cluster) -> dict[str, Role]:
    return {
        **{node.address: Role.RELAY for node in cluster.relays},
        **{node.address: Role.STORE for node in cluster.stores},
        **dict.fromkeys(cluster.etcd, Role.ETCD),
    }


def _new_session(sockets: aiohttp.SocketFactoryType, resolver: Resolver) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        headers=HEADERS,
        connector=rationing.connector(sockets, resolver),
        timeout=aiohttp.ClientTimeout(),
        skip_auto_headers=("User-Agent", "Accept", "Accept-Encoding", "Content-Type"),
        auto_decompress=False,
        cookie_jar=aiohttp.DummyCookieJar(),  # A hostile node could fill a real jar.
        read_bufsize=1 << 20,
    )


def _brief(error: Exception) -> str:
    if isinstance(error, aiohttp.ClientSSLError | ssl.SSLCertVerificationError):
        return "its certificate is not one that this node trusts for that role"
    if isinstance(error, aiohttp.ClientConnectorError):
        return f"can't connect ({type(error.os_error).__name__})"
    return " ".join(str(error).split())[:120] or type(error).__name__
