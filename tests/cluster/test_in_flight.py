import asyncio
import time
import tracemalloc
from pathlib import Path

import pytest

from tests.cluster.kit import Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.codec.pack import Pack
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.config import Settings, load_cluster, split_address
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import ShapedProxy
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.storage import requests


def connections_to_stores(local: LocalCluster, relay: str) -> list[int]:
    """How many to each store, the fewest first."""
    stores = load_cluster(local.dir / "cluster-us.toml").stores
    ports = {split_address(store.address)[1] for store in stores}
    process = Path(f"/proc/{local.pid(relay)}")
    own = {fd.resolve().name for fd in (process / "fd").iterdir()}
    rows = [line.split() for line in (process / "net/tcp").read_text().splitlines()[1:]]
    reached = [int(row[2][-4:], 16) for row in rows if f"socket:[{row[9]}]" in own]
    return sorted(map(reached.count, ports))


def test_a_relay_crosses_its_link_on_few_connections(launch: Launch, train: Train) -> None:
    local = launch(settings=Settings(), network=ShapedProxy(200e6))
    local.kill("us-relay-2")
    trainer = train(local, size_bytes=40_000_000)
    trainer.assert_served(trainer.publish().number)
    # One to each store for pieces, one for notifications, one for the head, and one that a hedged
    # read may have left idle. Only a read that is hedged on all stores just now may make more.
    at_once = connections_to_stores(local, "us-relay-1")
    assert 1 <= sum(at_once) <= 6 or at_once == [2, 2, 3]
    # Any that a burst left idle would stay 15 s.
    wait_until(lambda: sum(connections_to_stores(local, "us-relay-1")) <= 6, "6 connections", 5)


def test_stores_that_all_answer_a_hedged_read_at_once_leave_no_idle_connections(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=Settings(), network=ShapedProxy(200e6))
    trainer = train(local)
    trainer.assert_served(trainer.publish().number)
    stores = [store.name for store in local.cluster.stores]
    for store in stores:
        local.pause(store)
    wait_until(lambda: sum(connections_to_stores(local, "us-relay-1")) >= 7, "a read of each store")
    local.pause("us-relay-1")
    for store in stores:
        local.resume(store)
    time.sleep(0.5)  # The length of the pause, in which the answers gather.
    local.resume("us-relay-1")
    trainer.assert_served(trainer.publish().number)
    wait_until(lambda: sum(connections_to_stores(local, "us-relay-1")) <= 6, "6 connections", 5)


def test_sending_a_piece_makes_no_copy_of_it(launch: Launch) -> None:
    cluster, body = launch(regions=0).cluster, bytes(16 << 20)

    async def peak_bytes() -> int:
        async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
            name = PieceName(Attempt(1, 1, 0), 0)
            tracemalloc.start()
            with pytest.raises(Corrupt):  # The store has read all of it by then.
                await requests.put(client, cluster.stores[0].address, Pack.of({name: body}))
            return tracemalloc.get_traced_memory()[1]

    try:
        assert asyncio.run(peak_bytes()) < len(body) / 2
    finally:
        tracemalloc.stop()


def test_a_store_reads_no_more_of_an_upload_than_it_has_given_room_for(launch: Launch) -> None:
    cluster = launch(regions=0).cluster

    async def send_too_much() -> None:
        async with (
            Client(cluster, Keyring(cluster, Role.TRAINER)) as client,
            client.connect(cluster.stores[0].address, requests.PUT_PATH, 60) as channel,
        ):
            await channel.send([requests.Put.of([(PieceName(Attempt(1, 1, 0), 0), 100)])])
            assert await requests.receive(channel) == requests.Room()
            with pytest.raises(Unavailable):  # Corrupt would show that it has read it all.
                await channel.send([requests.Part(memoryview(bytes(16 << 20)))])
                requests.expect(await requests.receive(channel), requests.Stored, "the store")

    asyncio.run(send_too_much())
