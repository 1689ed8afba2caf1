"""HTTP and channels over the simulated network. They stand in for aiohttp and the pump, under
the real client and handlers."""

import asyncio
import contextlib
import re
import socket
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, Self, TypeVar, cast
from urllib.parse import parse_qsl

import aiohttp
from aiohttp import web

from tests.simulation.fleet import MEMBERS, Fleet
from tests.simulation.loop import Loop, settle
from tests.simulation.world import Process
from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.net.compatibility import HEADERS
from weightrelay.net.server import Service, _errors_as_statuses
from weightrelay.protocol import messages

T = TypeVar("T")

_RESEND_S = 0.7


@dataclass
class Request:
    sender: str
    receiver: str
    method: str
    path: str
    query: dict[str, str]
    body: bytes
    match_info: dict[str, str] = field(default_factory=dict)
    socket: "Socket | None" = None  # the receiver's end, if it opens a channel

    @property
    def remote(self) -> str:
        return self.sender

    @property
    def content_length(self) -> int:
        return len(self.body)

    async def read(self) -> bytes:
        return self.body

    @property
    def content(self) -> "Reply":
        return Reply(body=self.body)


@dataclass
class Reply:
    """Both what a handler streams and what a client reads."""

    status: int = 200
    body: bytes = b""
    headers: object = field(default_factory=HEADERS.copy)

    @property
    def content_length(self) -> int:
        return len(self.body)

    def force_close(self) -> None: ...

    async def prepare(self, _: Request) -> None: ...

    async def write(self, block: bytes) -> None:
        self.body += block

    @property
    def content(self) -> Self:
        return self

    async def read(self, _limit_bytes: int) -> bytes:
        return self.body

    async def iter_any(self) -> AsyncIterator[bytes]:
        yield self.body


Server = Callable[[Request], Awaitable[Reply]]


def serve(service: Service) -> Server:
    async def readyz(_: web.Request) -> web.Response:
        await service.check_ready()
        return web.Response()

    async def healthz(_: web.Request) -> web.Response:
        return web.Response()

    async def status(_: web.Request) -> web.Response:
        return web.json_response(service.status(ready=True))

    own = [route for group in service.routes().values() for route in group]
    channels = {route.path: route for route in own if isinstance(route, ChannelRoute)}
    routes = [web.get("/readyz", readyz), web.get("/healthz", healthz), web.get("/status", status)]
    routes += [route for route in own if isinstance(route, web.RouteDef)]
    patterns = [re.sub(r"\{(\w+)[^/]*\}", r"(?P<\1>[^/]+)", route.path) for route in routes]

    async def handle(request: Request) -> Reply:
        if request.socket:
            if channel := channels.get(request.path):  # A lie may name any node as a peer.
                with contextlib.suppress(WeightRelayError, OSError):
                    channel.check()
                    request.socket.write(b"accepted")
                    await channel.handler(cast(Channel, request.socket))
            return Reply()
        for route, pattern in zip(routes, patterns, strict=True):
            if route.method == request.method and (match := re.fullmatch(pattern, request.path)):
                request.match_info = match.groupdict()
                reply: Any = await _errors_as_statuses(cast(Any, request), cast(Any, route.handler))
                return Reply(reply.status, bytes(reply.body or b""))
        raise AssertionError(f"no route for {request.path}")

    return handle


class Socket:
    """One end of a connection, in the place of a `Channel`.

    Frames arrive in order. When one is lost, those behind it wait until it has been resent.
    """

    other: "Socket"
    sockets = ()
    path = ""  # that the connection was opened at

    def __init__(self, wire: "Wire", process: Process, *, is_server: bool) -> None:
        self.process, self.name, self.is_server = process, process.name, is_server
        self.is_closed = False
        self._wire, self._generation = wire, wire.generations[-1]
        self._unsent: list[bytes | None] = []  # None is the reset that ends the connection.
        self._sent_segments = self._arrived_segments = self._arrived_bytes = self._whole_bytes = 0
        self._early: dict[int, list[bytes | None]] = {}
        self._frames = deque[bytes | None]()
        self._arrival: asyncio.Future[None] | None = None
        wire.sockets[self.name][self] = None

    async def send(self, batch: Sequence[object]) -> None:
        if self.is_closed:
            raise Unavailable("the connection was lost")
        self.say([told for message in batch for told in self._wire.tamper(self, message)])

    async def send_ahead(self, batch: Sequence[object]) -> None:
        await self.send(batch)

    async def receive(self, kind: type[T]) -> T:
        frame = await self.read()
        if self._generation not in self._wire.generations:
            raise Unavailable("the keys have changed since the connection was made")
        return messages.decode(frame, kind)

    def is_outdated(self) -> bool:
        return self._generation != self._wire.generations[-1]

    @property
    def host(self) -> str:
        return self.other.name

    def allow_data(self, size_bytes: int) -> None: ...

    def use_for_link(self) -> None: ...

    def set_pace(self, bytes_per_s: float) -> None: ...

    def pending_bytes(self) -> int:
        """A test that models a slow NIC counts a frame's bytes before the frame comes."""
        return self._arrived_bytes - self._whole_bytes

    def arrived_bytes(self) -> int:
        return self._arrived_bytes

    def delivered_bytes(self) -> int:
        return self.other._arrived_bytes

    def say(self, batch: Sequence[object]) -> None:
        """Sends messages that nothing may tamper with."""
        if batch and self.process.is_running:
            self.write(messages.encode(batch))

    def write(self, frame: bytes | None) -> None:
        if not self.is_closed:
            self._unsent.append(frame)
            if len(self._unsent) == 1:
                self._transmit()

    async def read(self) -> bytes:
        while not (self._frames or self.is_closed):
            self._arrival = asyncio.get_running_loop().create_future()
            await self._arrival
        if self.is_closed or (frame := self._frames.popleft()) is None:
            self._forget()
            raise Unavailable("the connection was lost")
        return frame

    def close(self) -> None:
        """With a reset, so what has not been sent yet never will be."""
        if self._unsent:
            self._unsent = [None]
        else:
            self.write(None)
        self._forget()

    def _forget(self) -> None:
        self.is_closed = True
        self._wire.sockets[self.name].pop(self, None)
        if self._arrival and self.process.alive:
            settle(self._arrival, None)

    def _transmit(self) -> None:
        other, segment = self.other, (self._sent_segments, self._unsent)
        if other.is_closed or self._wire.network.send(
            self.name, other.process, other._arrive, *segment
        ):
            self._sent_segments, self._unsent = self._sent_segments + 1, []
        else:
            self._wire.resend(self._transmit)

    def _arrive(self, number: int, frames: list[bytes | None]) -> None:
        self._early[number] = frames
        while self._arrived_segments in self._early:
            frames = self._early.pop(self._arrived_segments)
            self._arrived_segments += 1
            size_bytes = sum(len(frame or b"") for frame in frames)
            self._arrived_bytes += size_bytes
            self._whole_bytes += size_bytes
            self._frames += frames
            if self._arrival:
                settle(self._arrival, None)


# Given a message that a node sends, it returns those that go out in its place.
Tamper = Callable[[Socket, object], Iterable[object]]


class Wire:
    """Like TCP, it resends what is lost, and resets the connections of a process that dies."""

    def __init__(self, fleet: Fleet, tamper: Tamper) -> None:
        self._fleet, self._world = fleet, fleet.world
        self.network, self.tamper = fleet.network, tamper
        self.sockets: dict[str, dict[Socket, None]] = {name: {} for name in fleet.processes}
        self.generations = [1]  # of keys: all are trusted, and the last is in use
        self.loops: dict[str, Loop] = {}
        self.servers: dict[str, Server] = {}
        self._resets: dict[str, dict[object, Callable[[], None]]] = {n: {} for n in fleet.processes}

    def hang_up(self, name: str) -> None:
        self.servers.pop(name, None)
        for reset in list(self._resets[name].values()):
            reset()
        for end in list(self.sockets[name]):
            end.close()

    @contextlib.asynccontextmanager
    async def connect(
        self, address: str, path: str, timeout_s: float, **_: int
    ) -> AsyncIterator[Socket]:
        """In the place of `Client.connect`."""
        if (name := address.split(":")[0]) not in self._fleet.processes:
            await asyncio.sleep(timeout_s)
            raise Unavailable(f"{address}: no answer in time")
        server, loop = self.servers.get(name), self.loops.get(name)
        near = Socket(self, self._world.current, is_server=False)
        far = Socket(self, self._fleet.processes[name], is_server=True)
        near.other, far.other, near.path, far.path = far, near, path, path

        async def handle(server: Server, loop: Loop) -> None:
            try:
                with contextlib.suppress(Unavailable):
                    await far.read()
                    await server(Request(near.name, name, "GET", path, {}, b"", socket=far))
            except Exception as error:
                loop.crashed(error)
            far.close()

        if server and loop:
            loop.create_task(handle(server, loop))
            near.write(path.encode())
        else:
            far.close()
        try:
            try:
                async with asyncio.timeout(timeout_s):
                    await near.read()
            except TimeoutError:
                raise Unavailable(f"{address}: no answer in time") from None
            yield near
        finally:
            near.close()

    @contextlib.asynccontextmanager
    async def request(self, method: str, url: str, data: bytes | None) -> AsyncIterator[Reply]:
        client, (address, _slash, target) = self._world.current, url.split("//")[1].partition("/")
        name, (path, _mark, query) = address.split(":")[0], target.partition("?")
        fields = dict(parse_qsl(query, keep_blank_values=True))
        request = Request(client.name, name, method, f"/{path}", fields, bytes(data or b""))
        answer: asyncio.Future[Reply | None] = asyncio.get_running_loop().create_future()
        server, loop = self.servers.get(name), self.loops.get(name)
        process, resets = self._fleet.processes[name], self._resets[name]
        handling: list[asyncio.Task[None]] = []

        def reply(outcome: Reply | None) -> None:
            resets.pop(answer, None)
            self._send(name, client, lambda: settle(answer, outcome))

        async def handle(server: Server, loop: Loop) -> None:
            try:
                reply(await server(request))
            except Exception as error:
                loop.crashed(error)

        if server and loop:
            resets[answer] = lambda: reply(None)
            self._send(
                client.name,
                process,
                lambda: handling.append(loop.create_task(handle(server, loop))),
            )
        else:
            reply(None)
        try:
            outcome = await answer
        except asyncio.CancelledError:
            resets.pop(answer, None)
            self._send(client.name, process, lambda: [task.cancel() for task in handling])
            raise
        if outcome is None:
            raise ConnectionResetError
        yield outcome

    def _send(self, sender: str, receiver: Any, action: Callable[[], object]) -> None:
        if receiver.alive and not self._fleet.network.send(sender, receiver, action):
            self.resend(lambda: self._send(sender, receiver, action))

    def resend(self, send: Callable[[], None]) -> None:
        pause_s = _RESEND_S * (0.3 + 8 * self._world.rng.random() ** 2)
        self._world.after(pause_s, self._world.outside, send)


class Pool:
    """Makes a socket whenever a real pool would: no connection outlives a failure, or a process."""

    def __init__(self, wire: Wire, fleet: Fleet, sockets: aiohttp.SocketFactoryType) -> None:
        self._wire, self._processes, self._sockets = wire, fleet.processes, sockets
        self._idle: dict[str, object] = {}  # the process at the far end of each connection

    async def close(self) -> None: ...

    @contextlib.asynccontextmanager
    async def request(
        self, method: str, url: str, data: bytes | None, **_: object
    ) -> AsyncIterator[Reply]:
        name = url.split("//")[1].split(":")[0]
        process = self._processes.get(name)
        if self._idle.pop(name, None) is not process and name in MEMBERS:  # Nobody else counts.
            self._sockets((socket.AF_INET, socket.SOCK_STREAM, 0, "", ("", 0))).close()
        async with self._wire.request(method, url, data) as reply:
            self._idle[name] = process
            yield reply
