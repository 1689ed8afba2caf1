"""A relay's lane, over real TLS, against stores that do as each test says."""

import asyncio
import contextlib
import math
import random
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import pytest
from aiohttp import web
from msgspec.structs import replace

from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, PieceName
from weightrelay.config import Cluster, Security, StoreNode
from weightrelay.errors import Missing, Unavailable
from weightrelay.io.keys.authority import Authority
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.io.net.bodies import send_bytes
from weightrelay.io.net.client import Client
from weightrelay.io.net.sources import Sources
from weightrelay.io.net.transport import listening
from weightrelay.protocol.window import RateLimit
from weightrelay.relay.lane import Lane

Fault = Callable[[Any], Awaitable[web.StreamResponse]]


def body_of(index: int) -> bytes:
    """Sizes fall on both sides of every buffer's."""
    rng = random.Random(index)
    return rng.randbytes(round(2 ** rng.uniform(0, 20.5)))


class Stores:
    def __init__(self) -> None:
        self.faults: dict[int, Fault] = {}
        self.connections: Counter[object] = Counter()  # with the requests on each
        self.gives_way = False
        self.lane: Lane

    def server(self, number: int) -> web.Server:
        async def handle(request: Any) -> web.StreamResponse:
            self.connections[request.transport] += 1
            if request.path == "/readyz" and self.faults.get(number) is not freeze:
                return web.Response()
            if number in self.faults:
                return await self.faults[number](request)
            return await send_bytes(request, body_of(int(request.path.rpartition("/p")[2])))

        return web.Server(handle, handler_cancellation=True)

    async def fetch(self, index: int) -> None:
        def take(data: bytearray) -> None:
            assert data == body_of(index)

        name = PieceName(Attempt(1, 1, 1), index)
        async with self.lane.reserve(name, 1000) as reserved:
            await self.lane.cross(reserved, name, take)

    async def fetch_many(self, count: int) -> None:
        await asyncio.gather(*map(self.fetch, range(count)))


@contextlib.asynccontextmanager
async def two_stores(folder: Path) -> AsyncIterator[Stores]:
    security = Security(keys_dir=str(folder / "keys"))
    cluster = Cluster(cluster="lane", etcd=["127.0.0.1:1"], security=security, stores=[])
    Authority(cluster).create()
    stores, addresses = Stores(), []
    async with asyncio.timeout(60), contextlib.AsyncExitStack() as stack:
        for number in range(2):
            listener = listening("127.0.0.1:0", Keyring(cluster, Role.STORE), stores.server(number))
            addresses.append(f"127.0.0.1:{await stack.enter_async_context(listener)}")
        nodes = [StoreNode(name=f"s{n}", address=address) for n, address in enumerate(addresses)]
        cluster = replace(cluster, stores=nodes)
        client = await stack.enter_async_context(Client(cluster, Keyring(cluster, Role.RELAY)))
        stores.lane = Lane(
            Sources(client, lambda _: addresses), RateLimit(math.inf, 1), lambda: stores.gives_way
        )
        yield stores


async def lack(_: Any) -> web.Response:
    return web.json_response({"error": "not here"}, status=404)


async def freeze(_: Any) -> web.Response:
    return await asyncio.Future()


async def cut_short(request: Any) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Length": "1000"})
    await response.prepare(request)
    await response.write(bytes(500))
    response.force_close()
    return response


async def overstate(request: Any) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Length": str(MAX_PIECE_BYTES + 1)})
    await response.prepare(request)
    await response.write(b"x")
    return response


def test_many_pieces_share_few_connections_and_each_gets_its_own_bytes(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with two_stores(tmp_path) as stores:
            await stores.fetch_many(400)
            assert len(stores.connections) <= 12

    asyncio.run(scenario())


@pytest.mark.parametrize("fault", [lack, freeze, cut_short, overstate])
def test_another_store_brings_all_that_one_was_asked_for(tmp_path: Path, fault: Fault) -> None:
    async def scenario() -> None:
        async with two_stores(tmp_path) as stores:
            stores.faults[0] = fault
            await stores.fetch_many(60)

    asyncio.run(scenario())


@pytest.mark.parametrize(("fault", "error"), [(lack, Missing), (cut_short, Unavailable)])
def test_it_carries_on_after_every_store_has_failed(
    tmp_path: Path, fault: Fault, error: type[Exception]
) -> None:
    async def scenario() -> None:
        async with two_stores(tmp_path) as stores:
            stores.faults = {0: fault, 1: fault}
            with pytest.raises(error):
                await stores.fetch(1)
            stores.faults.clear()
            await stores.fetch_many(20)

    asyncio.run(scenario())


def test_a_piece_that_is_asked_for_too_early_is_not_asked_of_every_store(tmp_path: Path) -> None:
    async def scenario() -> None:
        name = PieceName(Attempt(1, 1, 1), 0)
        async with two_stores(tmp_path) as stores:
            stores.faults = {0: lack, 1: lack}
            with pytest.raises(Missing):
                async with stores.lane.reserve(name, 1000) as reserved:
                    await stores.lane.cross(reserved, name, lambda _: None, is_early=True)
            assert stores.connections.total() == 1

    asyncio.run(scenario())


def test_a_lane_that_gives_way_stops_in_mid_piece_and_finishes_later(tmp_path: Path) -> None:
    async def scenario() -> None:
        async def send_as_a_delta_begins(request: Any) -> web.StreamResponse:
            stores.gives_way = True
            return await send_bytes(request, bytes(MAX_PIECE_BYTES))

        async def fetch() -> int:
            async with stores.lane.reserve(name, MAX_PIECE_BYTES) as reserved:
                return await stores.lane.cross(reserved, name, lambda _: None)

        name = PieceName(Attempt(1, 1, 1), 0, folded=True)
        async with two_stores(tmp_path) as stores:
            stores.faults[0] = send_as_a_delta_begins
            fetching = asyncio.create_task(fetch())
            while stores.connections.total() < 2:  # The second asks why the store is so quiet.
                assert not fetching.done()
                await asyncio.sleep(0.01)
            stores.gives_way = False
            assert await fetching == MAX_PIECE_BYTES

    asyncio.run(scenario())
