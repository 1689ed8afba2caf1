"""How a writer gets two stores to take something."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from weightrelay.config import Cluster, StoreNode
from weightrelay.errors import NoSpace, Unavailable
from weightrelay.protocol.log import LogState
from weightrelay.storage.stores import Answerer, Stores, count_machines
from weightrelay.store import machine


@pytest.mark.parametrize(("is_back", "tries"), [(False, 1), (True, 3)])
def test_a_dead_store_is_not_waited_for_again_after_room_has_been_made(
    is_back: bool, tries: int
) -> None:
    """Each try takes a whole timeout, and so may making room."""
    nodes = [StoreNode(name=name, address=f"{name}:1") for name in ("well", "full", "dead")]
    cluster, asked = Cluster(cluster="test", etcd=[], stores=nodes), list[str]()
    client = Mock(cluster=cluster, transfer=AsyncMock(return_value=b""))
    client.is_suspect = lambda address: address == "dead:1" and not is_back
    stores = Stores(cluster, client)
    vars(stores)["read_head"] = AsyncMock(return_value=LogState("test"))  # for the error's advice

    async def write(address: str) -> Answerer:
        asked.append(address)
        if address != "well:1":
            raise NoSpace("it is full") if address == "full:1" else Unavailable("it is silent")
        return Answerer("well")

    with pytest.raises(NoSpace, match="it is silent"):
        asyncio.run(stores._on_two_making_room(write))
    assert (asked.count("full:1"), asked.count("dead:1")) == (3, tries)


@pytest.mark.parametrize(
    ("machines", "boot_ids", "count"),
    [
        ("   ", "xyz", 3),
        ("   ", "xxy", 2),
        ("   ", "xxx", 1),
        ("a  ", "xxx", 1),
        ("abc", "xxx", 3),
        ("aab", "xyz", 2),
    ],
)
def test_stores_under_one_kernel_are_one_machine_unless_each_is_given_its_own(
    machines: str, boot_ids: str, count: int
) -> None:
    stores = [
        StoreNode(name=f"s{n}", address=f"s{n}:1", machine=it.strip() or None)
        for n, it in enumerate(machines)
    ]
    assert count_machines(dict(zip(stores, boot_ids, strict=True))) == count


def test_stores_whose_data_is_on_one_file_server_are_one_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (mounts := tmp_path / "mounts").write_text(
        "/dev/vda / ext4 rw 0 0\n"
        "filer:/a /net/lab\\040one nfs4 rw,vers=4.2,clientaddr=10.0.0.1,addr=10.0.0.9 0 0\n"
        "/dev/vdb /net/lab\\040one/own xfs rw 0 0\n"
    )
    monkeypatch.setattr("weightrelay.store.machine._MOUNTS", mounts)
    assert machine.file_servers(Path("/net/lab one/store")) == ["10.0.0.9"]
    assert machine.file_servers(Path("/net/lab one/own/store")) == []
    one, other = (StoreNode(name=it, address=f"{it}:1") for it in "ab")
    assert count_machines({one: "x 10.0.0.9", other: "y 10.0.0.9"}) == 1
    assert count_machines({one: "x 10.0.0.9", other: "y 10.0.0.8"}) == 2


def test_a_store_that_lags_keeps_the_packs_that_it_has_begun() -> None:
    nodes = [StoreNode(name=name, address=f"{name}:1") for name in ("one", "two", "slow")]
    cluster = Cluster(cluster="test", etcd=[], stores=nodes)
    stores, writes = Stores(cluster, Mock(cluster=cluster)), list[asyncio.Future[None]]()

    async def write(address: str) -> Answerer:
        if address == "slow:1":
            writes.append(written := asyncio.Future[None]())
            await written
        return Answerer("")

    async def put_six() -> list[bool]:
        for _ in range(6):
            await stores._on_two(write, 8 << 20)
        are_dropped = [it.cancelled() for it in writes]
        await stores.close()
        return are_dropped

    assert asyncio.run(put_six()) == [False] * 4 + [True] * 2
