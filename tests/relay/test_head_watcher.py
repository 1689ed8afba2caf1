import asyncio
from types import SimpleNamespace
from typing import Any, cast

import pytest

from weightrelay.config import Cluster, RegionNode, Settings, StoreNode
from weightrelay.errors import Unavailable
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.runtime.clock import now_s


def test_a_relay_whose_store_has_died_looks_for_another_before_its_next_read_is_due() -> None:
    relay = RegionNode(name="relay", address="relay:1", region="us")
    stores = [StoreNode(name=name, address=f"{name}:1") for name in "ab"]
    hourly = Settings(cutoff_s=12 * 3600)
    cluster = Cluster(cluster="test", etcd=[], settings=hourly, stores=stores, relays=[relay])
    asked: set[str] = set()

    async def request(address: str, *_: object, **__: object) -> bytearray:
        asked.add(address)
        raise Unavailable("the connection broke")

    async def lose_the_store() -> None:
        watcher = HeadWatcher(
            cluster, relay, cast(Any, SimpleNamespace(cluster=cluster, request=request))
        )
        watcher._read_at_s = now_s()  # It has just read.
        for step in (watcher._listen("/notifications/0"), watcher.read_in_a_hurry()):
            with pytest.raises(Unavailable):
                await asyncio.wait_for(step, 30)

    asyncio.run(lose_the_store())
    assert asked == {"a:1", "b:1"}
