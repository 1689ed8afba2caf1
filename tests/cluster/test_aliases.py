"""A store that two entries of `cluster.toml` lead to is one copy, wherever two are counted.
Nor does an entry count that leads to another cluster."""

import asyncio
import socket
import subprocess

import pytest
from msgspec.structs import replace

from tests.cluster.kit import Train
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings, split_address
from weightrelay.errors import Unavailable
from weightrelay.log.etcd import Log
from weightrelay.machine import etcd
from weightrelay.monitor.collector import read_fleet_status
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.operations.restore import restore
from weightrelay.protocol.messages import Replicate
from weightrelay.runtime.retries import retry
from weightrelay.storage.chain import named_manifest
from weightrelay.storage.stores import Stores


def test_a_store_that_is_listed_twice_counts_once(
    launch: Launch, train: Train, monkeypatch: pytest.MonkeyPatch
) -> None:
    local = launch()
    train(local, size_bytes=1_000_000).publish()
    first, second, third = local.cluster.stores
    ip, port = split_address(first.address)
    look_up, hosts = socket.getaddrinfo, {"alias.lab": ip}
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda at, *a, **k: look_up(hosts.get(at, at), *a, **k)
    )
    cluster = replace(
        local.cluster,
        stores=[first, second, replace(third, address=f"alias.lab:{port}")],
        settings=Settings(cutoff_s=3.0, publish_timeout_s=2.0),
        source=None,
    )

    async def count_two() -> None:
        async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
            stores = Stores(cluster, client)
            head = (await stores.quorum_read(60)).head  # The first and the second are enough.
            assert head
            manifest = await named_manifest(stores.supply, head)
            local.kill(second.name)
            outcomes = await asyncio.gather(
                stores.put(head.attempt, manifest.encoded),
                stores.replicate(Replicate(head.attempt)),
                stores.quorum_read(2.0),
                stores.confirm(head, 2.0),
                return_exceptions=True,
            )
            assert ["too few stores" in str(each) for each in outcomes] == [True] * 4
            await stores.close()

    asyncio.run(count_two())
    found = asyncio.run(read_fleet_status(cluster))
    assert found.copies <= 1 and "safe" in {risk.promise for risk in found.risks}
    assert first.name in str(found.stores[2].reason)
    with pytest.raises(Unavailable, match="start all but one"):
        asyncio.run(restore(cluster))


def test_an_etcd_that_is_a_cluster_of_its_own_is_no_member(launch: Launch, train: Train) -> None:
    """It had run before it was told to join, and so kept to its own data."""
    local = launch(regions=0)
    train(local, size_bytes=1_000_000).publish()
    stray = local.address("etcd-1")
    local.wipe("etcd-1")
    member = local._members["etcd-1"]

    async def ask() -> None:
        async with Client(local.cluster, Keyring(local.cluster, Role.TRAINER)) as client:
            log = Log(local.cluster, client)
            assert (await retry(log.read, 60)).version == 1
            for _ in range(20):
                assert [state.version for state in await log.read_from_most()] == [1, 1]
            troubles = await log.troubles(30)
            assert "another cluster" in str(troubles.pop(stray)) and not any(troubles.values())

    with subprocess.Popen(etcd.command(member, [member], "other", joining=False)) as alone:
        try:
            wait_until(lambda: all(local.probe(f"etcd-{n}").answers("/health") for n in (1, 2, 3)))
            asyncio.run(ask())
        finally:
            alone.kill()
