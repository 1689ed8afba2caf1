"""A relay in an attacker's hands: its real credentials and address, and whatever code they like."""

import asyncio
import secrets
import threading
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from contextlib import AbstractContextManager, AsyncExitStack, contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar

from aiohttp import web

from tests.net.stand_in import standing_in
from weightrelay.codec.piece import Item, PieceName
from weightrelay.config import addresses_of
from weightrelay.errors import WeightRelayError
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import Advice, ItemSet, PendingVersion
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.signed_head import Batch, HeadQuery
from weightrelay.protocol.sources import SERVER
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import cancel, gather_or_cancel
from weightrelay.storage import requests
from weightrelay.storage.paths import path_of
from weightrelay.storage.stores import ask_head
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.uploader import Subscriber, Uploader, in_blocks

T = TypeVar("T")

_HOLD_S = 0.05  # A worker asks for the head again as soon as it has an answer.
_LIMIT_BYTES = 1 << 30


@dataclass(frozen=True)
class Exchange:
    path: str  # An item has the one at which a store serves it.
    asked: bytes
    truth: bytes  # what an honest relay would answer

    @property
    def kind(self) -> str:
        """head, manifests, pieces, compacted or chunks"""
        parts = self.path.split("/")
        return "compacted" if parts[-1].startswith("k") else parts[1]


# An item may be given a block at a time.
Lie = Callable[[Exchange], Awaitable[bytes | AsyncIterator[bytes]]]


async def honesty(exchange: Exchange) -> bytes:
    return exchange.truth


class _LivelyUploader(Uploader):
    """Its heartbeats and announcements go on however long it sits on a request."""

    has_queued_pieces = False  # which it is then sitting on too

    async def _answer(self, connection: Channel, subscriber: Subscriber) -> None:
        async def keep_talking() -> None:
            while True:
                await asyncio.sleep(TIMING.announce_s)
                self.has_queued_pieces |= any(isinstance(it, PieceName) for it in subscriber.deltas)
                if subscriber.outbox:
                    await connection.send_ahead(subscriber.take_outbox())

        await gather_or_cancel(super()._answer(connection, subscriber), keep_talking())


class Impostor:
    """It always says that it is ready, and announces to everyone all that the stores announce.
    It fetches the truth from a store, and answers with `lie`."""

    def __init__(self, local: LocalCluster, address: str, role: Role) -> None:
        self.lie: Lie = honesty
        self.asked, self.lies = Counter[str](), Counter[str]()  # by kind
        self.requests = 0
        self.stock: dict[Item, bytes] = {}  # what it also announces, and sends instead of the truth
        self.read = Counter[Item]()
        self.pending_versions: list[PendingVersion] = []  # that it is yet to tell of
        self.only_promises = False  # It then says that each item is still crossing the link.
        self._held, self._crossing = ItemSet(), ItemSet()
        self._uploader = _LivelyUploader(self._held, self._read, self._crossing)
        self._local = local
        self.address = address
        self._store = local.address("store-1")
        self._shown = Keyring(local.cluster, role)

    @property
    def was_asked_for_pieces(self) -> bool:
        return bool(self.asked["pieces"]) or self._uploader.has_queued_pieces

    async def start(self, resources: AsyncExitStack) -> None:
        cluster = self._local.cluster
        client = Client(cluster, Keyring(cluster, Role.RELAY))
        self._client = await resources.enter_async_context(client)
        reader = Client(cluster, Keyring(cluster, Role.OPERATOR))  # simpler than a subscription
        self._reader = await resources.enter_async_context(reader)
        resources.push_async_callback(cancel, [asyncio.create_task(self._mirror_the_stores())])
        routes = [ChannelRoute(f"/subscribe/{role}", self._serve) for role in Role]
        await resources.enter_async_context(
            standing_in(self.address, self._shown, self._handle, *routes)
        )

    async def _serve(self, channel: Channel) -> None:
        self.requests += 1
        await self._uploader.handle(channel)

    async def _mirror_the_stores(self) -> None:
        async def accept(*_: object) -> None:
            raise AssertionError("it requests nothing on its subscriptions")

        def on_message(_source: str, message: Advice) -> None:
            if isinstance(message, PendingVersion):
                self.pending_versions.append(message)

        async def copy_announcements() -> None:
            await asyncio.sleep(TIMING.announce_s)
            while self.pending_versions:
                self._uploader.pass_on(self.pending_versions.pop(0))
            stock = ItemSet(list(self.stock))
            for series in {*scheduler.announced_series(), *stock.series, *self._held.series}:
                shown = self._crossing if self.only_promises else self._held
                shown[series] = scheduler.announced_by_any(series) | stock[series]

        scheduler = Scheduler()
        fetcher = Fetcher(self._client, scheduler, accept, sources_show_all=True)
        fetcher.on_message = on_message
        await gather_or_cancel(
            fetcher.follow(lambda now: addresses_of(now.stores), SERVER),
            forever("send heartbeats", fetcher.tick),
            forever("copy announcements", copy_announcements),
            forever("announce", self._uploader.send_announcements),
        )

    async def _handle(self, request: Any) -> web.StreamResponse:
        self.requests += 1
        if request.path == "/readyz":
            return web.Response()
        try:
            return web.Response(body=await self._answer(request.path, await request.read()))
        except WeightRelayError:
            return web.Response(status=503)

    async def _read(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        self.read[item] += 1
        answer = self.stock.get(item) or await self._answer(path_of(item), b"")
        if not isinstance(answer, bytes):
            async for data in answer:
                yield memoryview(data), False
            yield memoryview(b""), True
        else:
            async for block in in_blocks(answer):
                yield block

    async def _answer(self, path: str, asked: bytes) -> bytes | AsyncIterator[bytes]:
        exchange = Exchange(path, asked, await self._truth(path, asked))
        self.asked[exchange.kind] += 1
        answer = await self.lie(exchange)
        self.lies[exchange.kind] += answer != exchange.truth
        return answer

    async def _truth(self, path: str, asked: bytes) -> bytes:
        if path.startswith("/pieces/"):
            name = PieceName.parse(*path.split("/")[2:])
            return bytes(await requests.get(self._reader, self._store, name))
        if path != "/head":
            reply = self._client.transfer(self._store, "GET", path, limit_bytes=_LIMIT_BYTES)
            return bytes(await reply)
        await asyncio.sleep(_HOLD_S)
        batch = Batch([messages.decode(asked, HeadQuery).nonce, secrets.token_bytes(32)])
        head, _ = await ask_head(self._client, self._store, batch.root, 5.0)
        return messages.encode(batch.answer(head, 0))


def take_over(
    local: LocalCluster, name: str, role: Role = Role.RELAY
) -> AbstractContextManager[Impostor]:
    """Replaces a relay, showing the certificate of `role`."""
    local.kill(name)
    return running(Impostor(local, local.address(name), role))


@contextmanager
def running(impostor: Impostor) -> Iterator[Impostor]:
    resources = AsyncExitStack()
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
