"""A relay's routes, when it or one of its workers is stopping, and what it seeds."""

import asyncio
from operator import itemgetter
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

import pytest

from weightrelay.codec import packing
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.codec.placement import MAX_PIECES
from weightrelay.config import Cluster, RegionNode, StoreNode
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.net.keyring import Role
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import (
    PeerList,
    PendingVersion,
    Series,
    Stalled,
    bitmap_of,
    pack,
    unpack,
)
from weightrelay.protocol.reports import Condition, RegistryReport, Report
from weightrelay.protocol.signed_head import NONCE_BYTES, HeadAnswer, HeadQuery, SignedHead
from weightrelay.protocol.sources import SERVER
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.relay.node import Relay
from weightrelay.transfer.uploader import Subscriber

NONCE = bytes(NONCE_BYTES)


@pytest.fixture
def relay(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Relay:
    """It holds each question for one turn of the event loop."""

    async def answer(*_: object, **__: object) -> HeadAnswer:
        await asyncio.sleep(0)
        return HeadAnswer(SignedHead(b"", NONCE, b""), 0, [])

    monkeypatch.setattr(HeadWatcher, "answer", answer)
    node = RegionNode(name="relay", address="relay:1", region="us")
    stores = [StoreNode(name="store", address="store:1")]
    cluster = Cluster(cluster="test", etcd=[], stores=stores, relays=[node], root_dir=str(tmp_path))
    keys = Mock(role_of=itemgetter("role"), name_of_hosts=lambda _: Role.WORKER.host_name)
    return Relay(cluster, node, Mock(cluster=cluster, keys=keys))


async def call(relay: Relay, path: str, message: object = None, role: str = "worker") -> bytes:
    routes = {route.path: route for routes in relay.routes().values() for route in routes}
    handler: Any = routes[path].handler
    read = AsyncMock(return_value=messages.encode(message))
    connection = {"peercert": {"role": role}}
    reply = await handler(SimpleNamespace(read=read, query={}, get_extra_info=connection.get))
    return bytes(reply.body or b"")


def condition(name: str, state: str = "serving") -> Condition:
    return Condition(name, 9, "hash", state, None, False, 99)


async def ask_for_the_head(relay: Relay, name: str, role: str = "worker") -> None:
    query = HeadQuery(NONCE, 9, False, f"{name}:1", report=Report(condition(name)))
    await call(relay, "/head", query, role)


async def conditions(relay: Relay) -> list[Condition]:
    report = packing.unpack(await call(relay, "/report"), 1 << 20, "the registry")
    return [row.condition for row in messages.decode(report, RegistryReport).rows]


def test_only_a_worker_s_certificate_can_report_a_worker(relay: Relay) -> None:
    async def scenario() -> None:
        await ask_for_the_head(relay, "invented", role="relay")
        assert await conditions(relay) == []

    asyncio.run(scenario())


def test_a_question_that_a_goodbye_overtakes_does_not_revive_the_worker(relay: Relay) -> None:
    async def scenario() -> None:
        await ask_for_the_head(relay, "leaver")
        goodbye = call(relay, "/goodbye", condition("leaver", "stopped"))
        await asyncio.gather(ask_for_the_head(relay, "leaver"), goodbye)
        assert await conditions(relay) == [condition("leaver", "stopped")]
        await ask_for_the_head(relay, "leaver")  # It has been started again.
        assert await conditions(relay) == [condition("leaver")]

    asyncio.run(scenario())


def test_a_relay_that_drains_takes_the_report_of_a_worker_that_it_sends_away(relay: Relay) -> None:
    """The worker takes a refusal to mean that it was heard, and no other relay will count it."""

    async def scenario() -> None:
        await relay.drain()
        with pytest.raises(Unavailable, match="draining"):
            await ask_for_the_head(relay, "worker")
        assert await conditions(relay) == [condition("worker")]

    asyncio.run(scenario())


def test_an_old_piece_is_seeded_only_if_a_worker_has_asked_for_its_version(relay: Relay) -> None:
    """A compaction fetches old deltas slowly. Workers that lacked them would take that for
    progress, never report a stall, and so catch up at the compaction's pace."""
    relay._cache = AsyncMock(accept_pack=AsyncMock(return_value=[]))
    relay._watcher.first_version = 5
    old, new = (PieceName(Attempt(version, 1, 1), 0) for version in (5, 6))

    async def is_seeded(name: PieceName) -> bool:
        seeder = relay._seeder = Mock()
        await relay._keep({name: b""}, True)
        return bool(seeder.seed.called)

    async def scenario() -> None:
        assert await is_seeded(new)
        assert not await is_seeded(old)
        relay._prefetcher.fetch_for_worker(Series(old.attempt), 1)
        assert await is_seeded(old)

    asyncio.run(scenario())


@pytest.mark.parametrize(("source", "is_believed"), [("store:1", True), ("sibling:1", False)])
def test_only_a_store_is_believed_about_a_pending_version(
    relay: Relay, source: str, is_believed: bool
) -> None:
    prefetcher = relay._prefetcher = Mock()
    relay._link.fetcher.on_message(source, PendingVersion(Attempt(9, 1, 1), None))
    assert prefetcher.fetch_pending_version.called == is_believed


def test_a_relay_refuses_another_clusters_folder(tmp_path: Path) -> None:
    node = RegionNode(name="relay", address="relay:1", region="us")

    def start(name: str) -> None:
        cluster = Cluster(cluster=name, etcd=[], stores=[], relays=[node], root_dir=str(tmp_path))
        cluster.data_dir(node).mkdir(parents=True, exist_ok=True)
        Relay(cluster, node, Mock(cluster=cluster))

    start("old")
    with pytest.raises(BadConfig, match="belongs to cluster 'old'"):
        start("new")
    start("old")


@pytest.mark.parametrize(("head", "fetches_later"), [(12, False), (13, True)])
def test_a_laggard_gets_no_whole_chain_over_the_link_while_another_worker_is_serving(
    relay: Relay, head: int, fetches_later: bool
) -> None:
    series, prefetcher = Series(Attempt(2, 1, 1)), Mock()
    relay._prefetcher = prefetcher
    asyncio.run(ask_for_the_head(relay, "ninth"))
    with patch.object(relay._registry, "_watcher", Mock(**{"state.version": head})):
        relay._seeder._on_lacking(series, 1, True)
    prefetcher.fetch_for_worker.assert_called_once_with(series, 1, fetches_later)


def test_a_whole_chain_is_fetched_only_once_most_workers_have_said_that_they_need_it(
    relay: Relay,
) -> None:
    prefetcher, workers = Mock(), [Subscriber() for _ in range(4)]
    relay._prefetcher = prefetcher
    relay._seeder._subscribers = dict.fromkeys(workers, Mock())
    for worker in [workers[0], *workers[:3]]:
        relay._seeder._on_message(worker, Stalled(Series(Attempt(2, 1, 1)), b"\1", True))
    asked = prefetcher.fetch_for_worker.call_args_list
    assert [call.args[2] for call in asked] == [False, False, False, True]


def test_a_waiting_worker_s_bitmap_is_not_read_again_for_each_piece(relay: Relay) -> None:
    """It may have 64 kB, and one worker may wait on thousands of connections."""
    attempt, worker, last = Attempt(2, 1, 1), Subscriber(), MAX_PIECES - 1
    relay._prefetcher = Mock()
    with patch("weightrelay.relay.seeder.unpack", wraps=unpack) as read:
        relay._seeder._on_message(worker, Stalled(Series(attempt), pack(1 << last + 1)))
        for index in range(20):
            relay._cache.held.add(PieceName(attempt, index))
        assert not worker.outbox
        relay._cache.held.add(PieceName(attempt, last))
    assert PeerList in worker.outbox
    assert read.call_count == 1


@pytest.mark.parametrize(("uncopied", "crosses"), [(10, False), (200, True)])
def test_a_manifest_does_not_wait_for_a_long_copy_from_the_sibling(
    relay: Relay, uncopied: int, crosses: bool
) -> None:
    attempt, scheduler = Attempt(2, 1, 1), relay._link.scheduler
    scheduler.connected("sibling:1", SERVER)
    scheduler.announced("sibling:1", Series(attempt), bitmap_of(range(uncopied)))

    async def assemble(*_: object) -> None:
        for _turn in range(100):
            await asyncio.sleep(0)
        relay._cache.held.add(attempt)

    relay._assembler = Mock(wait_for=assemble, __contains__=Mock(return_value=True))
    with patch.object(relay._link.fetcher, "fetch") as fetch:
        asyncio.run(relay._fetch(attempt, 0))
    assert fetch.called == crosses
