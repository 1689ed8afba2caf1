import asyncio
import time
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest
from rich.console import Console

from weightrelay.cli import status
from weightrelay.config import Cluster, RegionNode, StoreNode
from weightrelay.errors import Unavailable
from weightrelay.monitor.collector import StatusCollector, make_readable
from weightrelay.monitor.fleet import FleetStatus, StoreReport, conclude
from weightrelay.protocol.log import LogState
from weightrelay.protocol.reports import (
    MAX_TEXT,
    Publication,
    Spread,
    Spreads,
)


def test_nothing_that_a_store_writes_can_command_a_terminal() -> None:
    text = "\x1b[2J\x9b2J" * MAX_TEXT
    store = StoreReport(name="store-1", hash=text, state=text, reason=text, bucket_trouble=text)
    make_readable(FleetStatus(stores=[store]), {})
    for shown in (store.hash, store.state, store.reason, store.bucket_trouble):
        assert shown and shown.isprintable() and len(shown) <= MAX_TEXT


@pytest.mark.parametrize("mark", ":[")
def test_no_text_costs_much_more_to_show_than_plain_words(mark: str) -> None:
    def cost_s(text: str) -> float:
        stores = [StoreReport(name="store-1", reason=text) for _ in range(50)]
        began_s = time.thread_time()
        make_readable(FleetStatus(stores=stores), {})
        return time.thread_time() - began_s

    hostile_s, plain_s = (min(cost_s(it * MAX_TEXT) for _ in range(9)) for it in (mark, "a"))
    assert hostile_s < 5 * plain_s


@pytest.mark.parametrize(
    ("head", "up_to", "wanted"), [(5, None, [4, 5]), (None, None, [3, 4]), (5, 4, [3, 4])]
)
def test_versions_that_a_relay_invents_crowd_no_true_one_out_of_the_history(
    head: int | None, up_to: int | None, wanted: list[int]
) -> None:
    """`wait` finds the trainer's tag there. No store has an account of version 5 yet."""
    store = StoreNode(name="store", address="store:1")
    relay = RegionNode(name="relay", region="eu", address="relay:1")
    cluster = Cluster(cluster="test", etcd=[], stores=[store], relays=[relay])
    published = [Publication(version, "", None, 0, False, None, 1, 1, {}) for version in (4, 3)]
    told = Spreads([Spread(version) for version in (99, 98, 5)], {}, 99, 0)
    collector: Any = StatusCollector(cluster, Mock(cluster=cluster))
    collector._ask.reports = AsyncMock(side_effect=[{store: published}, {relay: told}])
    state = Mock(LogState, version=head) if head else Unavailable("etcd is out")
    collector._read_head = AsyncMock(side_effect=[state])
    assert [it.version for it in asyncio.run(collector.history(2, up_to))] == wanted


@pytest.mark.parametrize(("machine", "count"), [(None, 2), ("its own", 3)])
def test_stores_under_one_kernel_are_one_copy_and_a_hold_is_shown(
    machine: str | None, count: int
) -> None:
    stores = [
        StoreNode(name=it, address=f"{it}:1", machine=machine and f"{machine} {it}") for it in "abc"
    ]
    cluster, found = Cluster(cluster="test", etcd=[], stores=stores), FleetStatus()
    collector: Any = StatusCollector(cluster, Mock(cluster=cluster))
    said = [StoreReport(name=name, boot_id=it) for name, it in zip("abc", "xyx", strict=True)]
    collector._ask.status = AsyncMock(side_effect=said)
    collector._ask.reports = AsyncMock(return_value={})
    collector._read_head = AsyncMock(return_value=LogState("test", hold=7))
    asyncio.run(collector._collect_log(found, {}))
    assert conclude(found, {}).copies == count
    with (screen := Console(width=200)).capture() as shown:
        screen.print(status.screen(found))
    assert "--after-rollback 7" in shown.get()
