"""Requests to other nodes, any of which may be dead, frozen, slow or wrong."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import Any, Self, TypeVar

import aiohttp
from aiohttp.http import HttpProcessingError

from weightrelay.config import Cluster, Node
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.io.net.channel import MAX_FRAME_BYTES, Channel, reset_on_close
from weightrelay.io.net.liveness import Liveness
from weightrelay.io.net.membership import follow
from weightrelay.io.net.pipeline import Pipeline
from weightrelay.io.net.refusals import error_in
from weightrelay.io.net.transport import make_control_socket, make_socket, take_over_connections
from weightrelay.io.process.retries import forever
from weightrelay.io.process.tasks import cancel, mark_seen
from weightrelay.io.process.waiting import Changes

T = TypeVar("T")
Post = Callable[[str, bytes], Awaitable[bytearray]]  # of a path and a body


_SMALL_REPLY_BYTES = 4 << 20
_LINGER_S, _MOST_LINGERING = 5.0, 16
_LARGE_BODY_BYTES = 1 << 20


class Client:
    """A process's connections. While it is open, its members and its keys follow their files."""

    def __init__(self, cluster: Cluster, keys: Keyring, node: Node | None = None) -> None:
        """`node` is the one that this process runs, if any."""
        self.keys = keys
        self.cluster = cluster  # with the members of the moment
        self.member_changes = Changes()
        self._node = node
        self._roles = _roles_in(cluster)
        self._session = _new_session(make_socket)
        self._control_session = _new_session(make_control_socket)
        self._channel_session = _new_session(make_socket, middlewares=[_refuse_redirects])
        self._sessions = [self._session, self._control_session, self._channel_session]
        self._liveness = Liveness(self._roles, partial(self.request, method="GET", path="/readyz"))
        self._pipelines: list[Pipeline] = []
        self._idle_uploaders: dict[str, list[Pipeline]] = {}
        self._lingering: list[asyncio.Future[bytearray]] = []
        self._is_closed = False

    async def __aenter__(self) -> Self:
        take_over_connections(self.keys.role)
        self._following = [asyncio.create_task(forever("follow the members", self._follow_members))]
        if self.keys.is_secure:
            self._following.append(asyncio.ensure_future(forever("renew keys", self.keys.follow)))
        return self

    async def __aexit__(self, *_: object) -> None:
        await cancel([*self._following, *self._liveness.watches, *self._lingering])
        self._is_closed = True
        for pipeline in self._pipelines:
            pipeline.close()
        for session in self._sessions:
            await session.close()

    async def _follow_members(self) -> None:
        async for cluster in follow(self.cluster, self._node):
            self.cluster = cluster
            # Those that left keep their roles, or a worker could answer a retry in their place.
            self._roles |= _roles_in(cluster)
            self.member_changes.announce()
        await asyncio.Event().wait()  # The configuration came from no file.

    def introduce(self, address: str, role: Role) -> None:
        """For a peer that the configuration doesn't list."""
        self._roles[address] = role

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
    ) -> bytearray:
        if body and len(body) > _LARGE_BODY_BYTES:
            return await self._upload(address, method, path, body, timeout_s, limit_bytes)
        return await self._send(self._session, address, method, path, body, timeout_s, limit_bytes)

    async def ask(
        self, address: str, method: str, path: str, body: bytes | None = None, *, timeout_s: float
    ) -> bytearray:
        """A small question that controls the rest, on a marked connection of its own.

        If the asker gives up, the answer is still read, since that keeps the connection. A node
        that is late for want of CPU would otherwise be given a handshake to do for each question.
        """
        sent = self._send(
            self._control_session,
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

    def apart(self, address: str, sockets: aiohttp.SocketFactoryType) -> Post:
        """For requests that share no connection with any others, and have no timeout."""
        self._sessions.append(session := _new_session(sockets))
        return lambda path, body: self._send(
            session, address, "POST", path, body, None, _SMALL_REPLY_BYTES
        )

    def _let_linger(self, reply: asyncio.Future[bytearray]) -> None:
        self._lingering = [*(each for each in self._lingering if not each.done()), reply]
        if len(self._lingering) > _MOST_LINGERING:
            self._lingering.pop(0).cancel()

    async def _send(
        self,
        session: aiohttp.ClientSession,
        address: str,
        method: str,
        path: str,
        body: bytes | None,
        timeout_s: float | None,
        limit_bytes: int,
    ) -> bytearray:
        if self._is_closed:  # A probe or a shared fetch may outlive its askers.
            raise Unavailable(f"{address}: this client has been closed")
        peer = self._roles.get(address, Role.WORKER)  # Workers join without being listed.
        tls = self.keys.client_context(peer)
        with self._blaming(address):
            async with (
                asyncio.timeout(timeout_s),
                session.request(
                    method,
                    self.url(address) + path,
                    data=body,
                    allow_redirects=False,
                    ssl=tls or True,
                    server_hostname=peer.host_name if tls else None,
                ) as response,
            ):
                if response.status != 200:
                    raise error_in(address, response.status, await response.content.read(2048))
                return await self._read(address, response, limit_bytes)

    async def _upload(
        self,
        address: str,
        method: str,
        path: str,
        body: bytes,
        timeout_s: float | None,
        limit_bytes: int,
    ) -> bytearray:
        idle = self._idle_uploaders.setdefault(address, [])
        pipeline = self.pipeline(address, idle.pop() if idle else None)
        with self._blaming(address):
            async with asyncio.timeout(timeout_s):
                status, reply = await pipeline.upload(method, path, body, limit_bytes)
        idle.append(pipeline)
        if status != 200:
            raise error_in(address, status, bytes(reply[:2048]))
        self._liveness.hear(address)
        return reply

    async def transfer(
        self,
        address: str,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        limit_bytes: int = _SMALL_REPLY_BYTES,
    ) -> bytearray:
        """A request that may take long. It is given up within seconds if the node falls silent."""
        async with self._liveness.watched(address):
            return await self.request(
                address, method, path, body, timeout_s=None, limit_bytes=limit_bytes
            )

    def pipeline(self, address: str, last: Pipeline | None) -> Pipeline:
        """`last`, unless it is closed or the keys have changed since it was made."""
        peer = self._roles.get(address, Role.WORKER)
        tls = self.keys.client_context(peer)
        if last and not last.is_closed and last.tls is tls:
            return last
        if last:
            last.retire()
        made = Pipeline(address, tls, peer.host_name)
        self._pipelines = [*(each for each in self._pipelines if not each.is_closed), made]
        return made

    @contextlib.asynccontextmanager
    async def connect(self, address: str, path: str, timeout_s: float) -> AsyncIterator[Channel]:
        """`timeout_s` is for opening it. Closing it doesn't wait for the other node."""
        if self._is_closed:
            raise Unavailable(f"{address}: this client has been closed")
        peer = self._roles.get(address, Role.WORKER)
        tls = self.keys.client_context(peer)
        with self._blaming(address):
            async with asyncio.timeout(timeout_s):
                connection = await self._channel_session.ws_connect(
                    self.url(address) + path,
                    ssl=tls or True,
                    server_hostname=peer.host_name if tls else None,
                    timeout=aiohttp.ClientWSTimeout(ws_close=0.001),
                    autoclose=False,
                    max_msg_size=MAX_FRAME_BYTES,
                )
        try:
            yield Channel(connection)
        finally:
            reset_on_close(connection.get_extra_info("socket"))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.01):
                    await connection.close()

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
        """Python's resolver raises UnicodeError for a host with an empty or overlong label."""
        try:
            yield
        except (aiohttp.ClientError, HttpProcessingError, OSError, UnicodeError) as error:
            self._liveness.blame(address)
            reason = "no answer in time" if isinstance(error, TimeoutError) else _brief(error)
            raise Unavailable(f"{address}: {reason}") from None


class _Connector(aiohttp.TCPConnector):
    """Reuses the connection that was last in use, so that those which a burst opened can expire.

    aiohttp takes them in turn, and so would keep as many as were ever needed at once.
    """

    def _release(self, key: Any, protocol: Any, *, should_close: bool = False) -> None:
        super()._release(key, protocol, should_close=should_close)
        if (idle := self._conns.get(key)) and idle[-1][0] is protocol:
            idle.rotate()


def _roles_in(cluster: Cluster) -> dict[str, Role]:
    return {
        **{node.address: Role.RELAY for node in cluster.relays},
        **{node.address: Role.STORE for node in cluster.stores},
        **dict.fromkeys(cluster.etcd, Role.ETCD),
    }


async def _refuse_redirects(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """`ws_connect` would follow one, to wherever a hostile node pleases."""
    response = await send(request)
    if 300 <= response.status < 400:
        response.close()
        raise ConnectionAbortedError("it redirects to another address")
    return response


def _new_session(
    sockets: aiohttp.SocketFactoryType, middlewares: Sequence[aiohttp.ClientMiddlewareType] = ()
) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        middlewares=middlewares,
        connector=_Connector(limit=0, keepalive_timeout=300, socket_factory=sockets),
        timeout=aiohttp.ClientTimeout(),
        skip_auto_headers=("User-Agent", "Accept", "Accept-Encoding", "Content-Type"),
        auto_decompress=False,
        cookie_jar=aiohttp.DummyCookieJar(),  # or a hostile node could fill a real one
        read_bufsize=1 << 20,
    )


def _brief(error: Exception) -> str:
    if isinstance(error, aiohttp.ClientSSLError | ssl.SSLCertVerificationError):
        return "its certificate is not one that this node trusts for that role"
    if isinstance(error, aiohttp.ClientConnectorError):
        return f"can't connect ({type(error.os_error).__name__})"
    return " ".join(str(error).split())[:120] or type(error).__name__
