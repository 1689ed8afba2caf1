"""How a writer gets two stores to take something."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from weightrelay.config import Cluster, StoreNode
from weightrelay.errors import NoSpace, Unavailable
from weightrelay.storage.stores import Stores


@pytest.mark.parametrize(("is_back", "tries"), [(False, 1), (True, 2)])
def test_a_dead_store_is_not_waited_for_again_after_room_has_been_made(
    is_back: bool, tries: int
) -> None:
    """Each try takes a whole timeout, and so may making room."""
    nodes = [StoreNode(name=name, address=f"{name}:1") for name in ("well", "full", "dead")]
    cluster, asked = Cluster(cluster="test", etcd=[], stores=nodes), list[str]()
    client = Mock(cluster=cluster, transfer=AsyncMock(return_value=b""))
    client.is_suspect = lambda address: address == "dead:1" and not is_back

    async def write(address: str) -> str:
        asked.append(address)
        if address != "well:1":
            raise NoSpace("it is full") if address == "full:1" else Unavailable("it is silent")
        return "well"

    with pytest.raises(NoSpace, match="it is silent"):
        asyncio.run(Stores(cluster, client)._on_two_making_room(write))
    assert (asked.count("full:1"), asked.count("dead:1")) == (2, tries)
