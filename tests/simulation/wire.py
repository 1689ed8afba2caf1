"""HTTP over the simulated network. It stands in for aiohttp under the real client and handlers."""

import asyncio
import contextlib
import re
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from typing import Any, Self, cast
from urllib.parse import parse_qsl

import aiohttp
from aiohttp import web

from tests.simulation.fleet import MEMBERS, Fleet
from tests.simulation.loop import Loop, settle
from weightrelay.io.net.pipeline import Pace
from weightrelay.io.net.server import Service, _errors_as_statuses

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
    headers: object = None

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

    groups: Iterable[Iterable[web.RouteDef]] = service.routes().values()
    routes = [web.get("/readyz", readyz), *(route for group in groups for route in group)]
    patterns = [re.sub(r"\{(\w+)[^/]*\}", r"(?P<\1>[^/]+)", route.path) for route in routes]

    async def handle(request: Request) -> Reply:
        for route, pattern in zip(routes, patterns, strict=True):
            if route.method == request.method and (match := re.fullmatch(pattern, request.path)):
                request.match_info = match.groupdict()
                reply: Any = await _errors_as_statuses(cast(Any, request), cast(Any, route.handler))
                return Reply(reply.status, bytes(reply.body or b""))
        raise AssertionError(f"no route for {request.path}")

    return handle


class Wire:
    """Like TCP, it resends what is lost, and resets the connections of a process that dies."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._world = fleet, fleet.world
        self.loops: dict[str, Loop] = {}
        self.servers: dict[str, Server] = {}
        self._resets: dict[str, dict[object, Callable[[], None]]] = {n: {} for n in fleet.processes}

    def hang_up(self, name: str) -> None:
        self.servers.pop(name, None)
        for reset in list(self._resets[name].values()):
            reset()

    @contextlib.asynccontextmanager
    async def request(self, method: str, url: str, data: bytes | None) -> AsyncIterator[Reply]:
        client, (address, _slash, target) = self._world.current, url.split("//")[1].partition("/")
        name, (path, _mark, query) = address.split(":")[0], target.partition("?")
        if name not in self._fleet.processes:  # A relay's advice may name any address.
            await asyncio.Event().wait()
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
            pause_s = _RESEND_S * (0.3 + 8 * self._world.rng.random() ** 2)
            self._world.after(pause_s, self._world.outside, self._send, sender, receiver, action)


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


class Pipeline:
    """Replies are read in the order asked, and one request that fails takes the rest with it."""

    def __init__(self, wire: Wire, address: str, tls: None, _host_name: str) -> None:
        self.address, self.tls = address, tls
        self.is_closed, self.opened_at_s = False, 0.0
        self._wire = wire
        self._reading = asyncio.Lock()

    @property
    def is_idle(self) -> bool:
        return not self._reading.locked()

    async def get(self, path: str, _limit_bytes: int, pace: Pace) -> tuple[int, bytearray]:
        asking = asyncio.ensure_future(self._ask(path))
        try:
            async with self._reading:
                if self.is_closed:
                    raise ConnectionResetError
                reply = await asking
                await pace(len(reply.body))
                return reply.status, bytearray(reply.body)
        except BaseException:
            self.close()
            asking.cancel()
            raise

    def set_window(self, _size_bytes: int, *, binding: bool = True) -> None: ...

    def retire(self) -> None: ...

    def close(self) -> None:
        self.is_closed = True

    async def _ask(self, path: str) -> Reply:
        async with self._wire.request("GET", f"//{self.address}{path}", None) as reply:
            return reply
