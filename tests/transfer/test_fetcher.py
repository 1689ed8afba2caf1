"""A fetcher, over real TLS, against two stores' uploaders that read as each test says."""

import asyncio
import contextlib
import random
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.net.stand_in import say_ok, standing_in
from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, Item, PieceName
from weightrelay.config import Cluster, Security, StoreNode
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.net.authority import Authority
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import ItemSet
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import ACROSS_LINK
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import cancel
from weightrelay.transfer.fetcher import Fetcher, Presence
from weightrelay.transfer.link_uploader import LinkUploader
from weightrelay.transfer.uploader import in_blocks

Blocks = AsyncGenerator[tuple[memoryview, bool], None]
PIECES = [PieceName(Attempt(1, 1, 1), index) for index in range(400)]
UNANNOUNCED = PieceName(Attempt(2, 1, 1), 0)


def body_of(item: Item) -> bytes:
    """Sizes fall on both sides of every buffer's."""
    rng = random.Random(str(item))
    return rng.randbytes(round(2 ** rng.uniform(0, 20.5)))


class Store:
    def __init__(self) -> None:
        self.send: Callable[[Store, Item], Blocks] = honestly
        self.is_up = True
        self.held = ItemSet(PIECES)
        self.requested: list[Item] = []
        self.connections: list[Channel] = []
        self.uploader = LinkUploader(self.held, self._read)

    def check_is_up(self) -> None:
        if not self.is_up:
            raise Unavailable("it is down")

    async def handle(self, channel: Channel) -> None:
        self.connections.append(channel)
        await self.uploader.handle(channel)

    def hang_up(self) -> None:
        self.connections[-1].close()

    def _read(self, item: Item) -> Blocks:
        self.requested.append(item)
        return self.send(self, item)


def honestly(_: Store, item: Item) -> Blocks:
    return in_blocks(body_of(item))


async def refuse(*_: object) -> Blocks:
    yield memoryview(b"the first block"), False
    raise Missing("the rest has rotted")


async def freeze(*_: object) -> Blocks:
    yield await asyncio.Future()


async def cut_short(store: Store, _: Item) -> Blocks:
    yield memoryview(bytes(500)), False
    store.hang_up()
    yield await asyncio.Future()


async def overrun(*_: object) -> Blocks:
    for _block in range(MAX_PIECE_BYTES // (1 << 20) + 1):
        yield memoryview(bytes(1 << 20)), False
    yield await asyncio.Future()


async def forge(*_: object) -> Blocks:
    yield memoryview(b"forged"), True


async def check(_source: str, item: Item, data: memoryview) -> None:
    if data != body_of(item):
        raise Corrupt("these are not its bytes")


@contextlib.asynccontextmanager
async def two_stores(folder: Path) -> AsyncIterator[tuple[Fetcher[None], list[Store]]]:
    security = Security(keys_dir=str(folder / "keys"))
    cluster = Cluster(cluster="test", etcd=["127.0.0.1:1"], security=security, stores=[])
    Authority(cluster).create()
    stores, addresses = [Store(), Store()], []
    async with asyncio.timeout(60), contextlib.AsyncExitStack() as stack:
        for store in stores:
            route = ChannelRoute("/subscribe/relay", store.handle, check=store.check_is_up)
            listener = standing_in("127.0.0.1:0", Keyring(cluster, Role.STORE), say_ok, route)
            addresses.append(f"127.0.0.1:{await stack.enter_async_context(listener)}")
        nodes = [StoreNode(name=f"s{n}", address=address) for n, address in enumerate(addresses)]
        cluster = replace(cluster, stores=nodes)
        client = await stack.enter_async_context(Client(cluster, Keyring(cluster, Role.RELAY)))
        fetcher = Fetcher(client, Scheduler(), check, sources_show_all=True)
        loops = [
            fetcher.follow(lambda _: addresses, ACROSS_LINK),
            forever("tick", fetcher.tick),
            *(forever("announce", store.uploader.send_announcements) for store in stores),
        ]
        stack.push_async_callback(cancel, list(map(asyncio.create_task, loops)))
        stores[1].is_up = False  # Of two equals, the scheduler asks the one that it reached first.
        await fetcher.changes.until(lambda: fetcher.sources)
        stores[1].is_up = True
        await fetcher.changes.until(lambda: {*map(fetcher.presence_of, addresses)} == {Presence.UP})
        yield fetcher, stores


def test_many_pieces_share_a_connection_to_each_store_and_each_is_sent_once(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with two_stores(tmp_path) as (fetcher, stores):
            await asyncio.gather(*map(fetcher.fetch, PIECES * 2))
            assert [len(store.connections) for store in stores] == [1, 1]
            assert sum(len(store.requested) for store in stores) == len(PIECES)

    asyncio.run(scenario())


@pytest.mark.parametrize("fault", [refuse, freeze, cut_short, overrun, forge])
def test_another_store_brings_all_that_one_was_asked_for(tmp_path: Path, fault: Any) -> None:
    async def scenario() -> None:
        async with two_stores(tmp_path) as (fetcher, stores):
            stores[0].send = fault
            await asyncio.gather(*map(fetcher.fetch, PIECES[:60]))
            assert stores[0].requested

    asyncio.run(scenario())


@pytest.mark.parametrize(("fault", "error"), [(refuse, Missing), (cut_short, Unavailable)])
def test_it_carries_on_after_every_store_has_failed(
    tmp_path: Path, fault: Any, error: type[Exception]
) -> None:
    async def scenario() -> None:
        async with two_stores(tmp_path) as (fetcher, stores):
            for store in stores:
                store.send, store.is_up = fault, False
            with pytest.raises(error):
                await fetcher.fetch(PIECES[0])
            for store in stores:
                store.send, store.is_up = honestly, True
            await fetcher.changes.until(lambda: fetcher.sources)
            await asyncio.gather(*map(fetcher.fetch, PIECES[:20]))

    asyncio.run(scenario())


def test_a_piece_that_is_wanted_too_early_is_requested_only_from_the_store_that_gets_it(
    tmp_path: Path,
) -> None:
    async def scenario() -> None:
        async with two_stores(tmp_path) as (fetcher, stores):
            with pytest.raises(Missing):
                await fetcher.fetch(UNANNOUNCED)
            stores[1].held.add(UNANNOUNCED)
            await fetcher.fetch(UNANNOUNCED)
            assert [store.requested for store in stores] == [[], [UNANNOUNCED]]

    asyncio.run(scenario())


_QUEUE_IS_FULL = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="T3: it finds no room")


@pytest.mark.parametrize("count", [2, pytest.param(4, marks=_QUEUE_IS_FULL)])
@pytest.mark.parametrize(
    ("urgent", "compacted"), [(UNANNOUNCED, True), (UNANNOUNCED.attempt, False)]
)
def test_a_delta_overtakes_snapshot_pieces_and_a_manifest_overtakes_any(
    tmp_path: Path, urgent: Item, compacted: bool, count: int
) -> None:
    earlier = [PieceName(Attempt(3, 1, 1), index, compacted) for index in range(count)]

    async def scenario() -> None:
        fetching: list[asyncio.Task[None]] = []

        async def send_once_it_is_requested(store: Store, item: Item) -> Blocks:
            if not fetching:
                fetching.append(asyncio.create_task(fetcher.fetch(urgent)))
                [subscriber] = store.uploader._subscribers
                while urgent not in subscriber.deltas:
                    await asyncio.sleep(0.01)
            async for block in honestly(store, item):
                yield block

        async with two_stores(tmp_path) as (fetcher, [store, _]):
            store.send = send_once_it_is_requested
            for item in [urgent, *earlier]:
                store.held.add(item)
            async with asyncio.timeout(1 if count == 4 else None):
                await asyncio.gather(*map(fetcher.fetch, earlier))
            assert store.requested == [earlier[0], urgent, *earlier[1:]]

    asyncio.run(scenario())


def test_a_source_does_not_send_what_it_has_stopped_showing(tmp_path: Path) -> None:
    """As a relay does when it chokes a worker, whose requests would keep it busy."""

    async def scenario() -> None:
        async with two_stores(tmp_path) as (fetcher, stores):
            with patch.object(stores[0].uploader, "_shown_to", return_value=0):
                await asyncio.gather(*map(fetcher.fetch, PIECES[:60]))
            assert not stores[0].requested

    asyncio.run(scenario())


def test_a_checked_piece_is_handed_over_though_its_source_is_dropped_before_its_turn(
    tmp_path: Path,
) -> None:
    async def scenario() -> None:
        async def check_out_of_order(source: str, item: Item, _: memoryview) -> None:
            if item == PIECES[0]:
                await asyncio.Future()
            for store in stores:
                store.send = refuse
            fetcher._subscriptions[source].given_up.set_result(Unavailable("it is replaced"))

        async with two_stores(tmp_path) as (fetcher, stores):
            fetcher._accept = check_out_of_order
            slow, quick = (asyncio.create_task(fetcher.fetch(piece)) for piece in PIECES[:2])
            await quick
            await cancel([slow])

    asyncio.run(scenario())
