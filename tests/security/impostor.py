"""A relay in an attacker's hands: its real credentials and address, and whatever code they like."""

import asyncio
import secrets
import threading
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import AsyncExitStack, contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar

from aiohttp import web

from weightrelay.config import split_address
from weightrelay.errors import WeightRelayError
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.io.net.client import Client
from weightrelay.io.pieces.stores import ask_head
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol import messages
from weightrelay.protocol.heads import Batch, HeadQuery

T = TypeVar("T")

_HOLD_S = 0.05  # A worker asks for the head again as soon as it has an answer.
_LIMIT_BYTES = 1 << 30


@dataclass(frozen=True)
class Exchange:
    request: web.Request
    asked: bytes
    truth: bytes  # what an honest relay would answer

    @property
    def kind(self) -> str:
        """head, manifests, pieces, folded or chunks"""
        parts = self.request.path.split("/")
        return "folded" if parts[-1].startswith("k") else parts[1]


Lie = Callable[[Exchange], Awaitable[bytes | web.StreamResponse]]


async def honesty(exchange: Exchange) -> bytes:
    return exchange.truth


class Impostor:
    """Always says that it is ready. It fetches the truth from a store, and answers with `lie`."""

    def __init__(self, local: LocalCluster, name: str, role: Role) -> None:
        self.lie: Lie = honesty
        self.asked, self.lies = Counter[str](), Counter[str]()  # by kind
        self.requests = 0
        self.stock: dict[str, bytes] = {}  # by path, what it offers that no store has
        self._local = local
        self._address = local.address(name)
        self._store = local.address("store-1")
        self._shown = Keyring(local.cluster, role)

    async def start(self, resources: AsyncExitStack) -> None:
        cluster = self._local.cluster
        client = Client(cluster, Keyring(cluster, Role.RELAY))
        self._client = await resources.enter_async_context(client)
        server = web.Server(self._handle, handler_cancellation=True, access_log=None)
        runner = web.ServerRunner(server, shutdown_timeout=0.1)
        await runner.setup()
        resources.push_async_callback(runner.cleanup)
        tls = self._shown.server_context()
        await web.TCPSite(runner, *split_address(self._address), ssl_context=tls).start()

    async def _handle(self, request: Any) -> web.StreamResponse:
        self.requests += 1
        if request.path == "/readyz":
            return web.Response()
        if request.path in self.stock:
            return web.Response(body=self.stock[request.path])
        try:
            asked = await request.read()
            exchange = Exchange(request, asked, await self._truth(request.path, asked))
        except WeightRelayError:
            return web.Response(status=503)
        self.asked[exchange.kind] += 1
        answer = await self.lie(exchange)
        self.lies[exchange.kind] += answer != exchange.truth
        return web.Response(body=answer) if isinstance(answer, bytes) else answer

    async def _truth(self, path: str, asked: bytes) -> bytes:
        if path != "/head":
            reply = self._client.transfer(self._store, "GET", path, limit_bytes=_LIMIT_BYTES)
            return bytes(await reply)
        await asyncio.sleep(_HOLD_S)
        batch = Batch([messages.decode(asked, HeadQuery).nonce, secrets.token_bytes(32)])
        head, _ = await ask_head(self._client, self._store, batch.root, 5.0)
        return messages.encode(batch.answer(head, 0))


@contextmanager
def take_over(local: LocalCluster, name: str, role: Role = Role.RELAY) -> Iterator[Impostor]:
    """Replaces a relay, showing the certificate of `role`."""
    local.kill(name)
    impostor, resources = Impostor(local, name, role), AsyncExitStack()
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever, daemon=True)

    def run(work: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, loop).result()

    thread.start()
    try:
        run(impostor.start(resources))
        yield impostor
    finally:
        run(resources.aclose())
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
