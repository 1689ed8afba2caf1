"""Whatever a message's type admits is harmless wherever it ends up, on that node or a later one."""

import asyncio
import contextlib
import json
import random
import socket
from collections import Counter
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any, get_args
from unittest.mock import patch

import msgspec
import pytest
from hypothesis import example, given
from hypothesis import strategies as st
from msgspec.structs import replace
from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.parser import text_string_to_metric_families

from tests.cluster.kit import Trainer
from tests.fuzz.examples import SCALE, examples
from tests.fuzz.hostile import LIED, LYING
from tests.fuzz.metered import Metered, stay_on_loopback
from tests.fuzz.test_routes import tiny_cluster
from tests.fuzz.values import TEXTS, draw
from weightrelay.cli import explain, log, status
from weightrelay.cli.tables import show
from weightrelay.config import Cluster, Node, RegionNode, Settings, parse_cluster
from weightrelay.errors import BadConfig, Corrupt, WeightRelayError
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.topology import MONITOR
from weightrelay.monitor import metrics
from weightrelay.monitor.collector import StatusCollector, open_collector
from weightrelay.monitor.fleet import FleetStatus, WorkerReport
from weightrelay.monitor.node import Monitor
from weightrelay.monitor.questions import Questions
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.address import Address
from weightrelay.protocol.announcements import FromSource, FromSubscriber
from weightrelay.protocol.log import LogState
from weightrelay.storage.stores import Stores

ADDRESS: Any = msgspec.inspect.type_info(Address)
# Names fail as they would for a resolver, without one being asked.
_RESOLVE = partial(socket.getaddrinfo, flags=socket.AI_NUMERICHOST)


def assert_is_one_clean_line_each(text: str) -> None:
    assert [line for line in text.split("\n") if not line.isprintable()] == []


async def call_in_both_ways(address: str) -> None:
    """Every socket is refused, since the address may be anyone's."""
    cluster = tiny_cluster("a:1")
    async with Client(cluster, Keyring(cluster, Role.WORKER)) as client:
        with (
            patch("socket.getaddrinfo", lambda host, port, *_, **__: _RESOLVE(host, port)),
            patch("socket.socket.connect", side_effect=ConnectionRefusedError),
        ):
            with pytest.raises(WeightRelayError):
                await client.request(address, "GET", "/", timeout_s=5)
            with pytest.raises(WeightRelayError):
                async with client.connect(address, "/", timeout_s=5):
                    pass


@examples(150)
@given(st.from_regex(ADDRESS.pattern).filter(lambda it: len(it) <= ADDRESS.max_length))
@example("[..]:1")
@example(f"[{'a' * 64}]:1")
@example("a..b:1")  # should the type ever admit it
def test_every_address_that_is_admitted_can_be_called_and_scraped(address: str) -> None:
    asyncio.run(call_in_both_ways(address))
    fleet_status = FleetStatus(workers=[WorkerReport(name="a", url=f"https://{address}")])
    assert metrics.targets(fleet_status, "worker")[0]["targets"] == [address]


def test_a_configuration_with_such_an_address_is_refused() -> None:
    with pytest.raises(BadConfig, match=r"'\.\.'"):
        parse_cluster(tiny_cluster("[..]:1").to_toml(), Path("cluster.toml"))


async def status_of_liars(cluster: Cluster, rng: random.Random) -> Monitor:
    """Each question gets an answer of the type that it asks for."""
    names = {node.address: node.name for node in [*cluster.stores, *cluster.relays]}

    async def reports(
        _: object, nodes: Sequence[Node], path: str, kind: Any, *__: float
    ) -> dict[Node, Any]:
        return {node: draw(kind, rng) for node in nodes}

    async def get_status(_: object, address: str, kind: Any) -> Any:
        said = replace(draw(kind, rng), name=names.get(address, "us-worker-1"))
        with contextlib.suppress(msgspec.ValidationError):  # JSON can't spell every number.
            return msgspec.json.decode(msgspec.json.encode(said), type=kind)
        raise Corrupt(rng.choice(TEXTS))

    async def read_head(_: object) -> Any:
        while True:  # Field by field, since two lists of chains are seldom valid in one draw.
            with contextlib.suppress(Corrupt):
                return LogState(*(draw(it.type, rng) for it in msgspec.structs.fields(LogState)))

    with (
        patch.object(Questions, "reports", reports),
        patch.object(Questions, "_get_status", get_status),
        patch.object(Stores, "read_head", read_head),
    ):
        async with Client(cluster, Keyring(cluster, Role.OPERATOR)) as client:
            monitor = Monitor(cluster, collector := StatusCollector(cluster, client))
            monitor.found, monitor.history = await collector.collect(), await collector.history(9)
            return monitor


def test_no_report_harms_the_commands_or_the_monitor(capsys: pytest.CaptureFixture[str]) -> None:
    relays = [RegionNode(name=f"relay-{n}", address=f"relay:{n}", region="us") for n in (1, 2)]
    cluster = replace(tiny_cluster("store:1"), relays=relays)
    cluster.stores[1] = replace(cluster.stores[1], address="store:2")

    @examples(60)
    @given(st.integers(0, 1 << 64))
    def look(seed: int) -> None:
        monitor = asyncio.run(status_of_liars(cluster, random.Random(seed)))
        assert monitor.found is not None
        for every in (False, True):
            show(status.screen(monitor.found, every))
        for record in monitor.history:
            print(*log._row(record))
            show(explain._title(record), explain._outcome(record))
            show(explain._stages(record), explain._regions(record))
        assert_is_one_clean_line_each(capsys.readouterr().out)
        json.loads(msgspec.json.encode([monitor.found, monitor.history]))  # for the page
        for role in ("store", "relay", "worker"):
            metrics.targets(monitor.found, role)
        (registry := CollectorRegistry()).register(monitor)
        assert list(text_string_to_metric_families(generate_latest(registry).decode()))

    look()


class WithLiars(Metered):
    liars: Sequence[str] = ()

    def module_of(self, name: str) -> str:
        return "tests.fuzz.hostile" if name in self.liars else super().module_of(name)

    def lies(self) -> list[str]:
        logs = (self.log_path(name).read_text().splitlines() for name in self.liars)
        return [line.removeprefix(LIED) for log in logs for line in log if line.startswith(LIED)]

    def has_lied_enough(self, kinds: list[str]) -> bool:
        """Subscriptions carry so many messages that their lies are not counted with the rest."""
        counts = Counter(lie.partition(".")[0] for lie in self.lies())
        frequent = sum(counts[kind.__name__] for kind in get_args(FromSource | FromSubscriber))
        return counts.total() - frequent >= 400 * SCALE and all(counts[kind] for kind in kinds)


def look_as_an_operator(local: LocalCluster) -> None:
    async def look() -> None:
        async with open_collector(local.cluster) as collector:
            show(status.screen(await collector.collect(), every=True))
            await collector.history(9)

    def connect(link: socket.socket, place: Any) -> None:
        """It calls the workers at the addresses that the liars gave."""
        stay_on_loopback("socket.connect", (link, place))
        socket.SocketType.connect(link, place)

    with (
        patch("socket.getaddrinfo", lambda host, port, *_, **__: _RESOLVE(host, port)),
        patch("socket.socket.connect", connect),
    ):
        asyncio.run(look())
    for path in ("/fleet", "/metrics", "/targets/worker"):
        local.probe(MONITOR).ask(path, timeout_s=30)


# With the messages that each kind of node must have been seen to lie in.
LIARS = {
    ("us-worker-1", "us-worker-2"): "HeadQuery Hello Stalled Request Announcement Block",
    ("us-relay-1",): "HeadAnswer PeerList PendingVersion Request Announcement Block",
    ("store-1", "store-2", "store-3"): "SignedHead PendingVersion Announcement Block",
}


@pytest.mark.parametrize("liars", LIARS, ids=lambda it: it[0])
def test_no_field_that_a_node_lies_in_harms_another(liars: tuple[str, ...], tmp_path: Path) -> None:
    """As for any cluster, an unexpected error in a node's log fails it: see `tests/conftest.py`."""
    local = WithLiars(tmp_path, 1, 4, Settings(cutoff_s=1.0), relays=1, monitor=True)
    local.liars, rng = liars, random.Random(0)
    with local, (trainer := Trainer(local, size_bytes=500_000)).publisher:
        local.read_meters(honest := [name for name in local.metered if name not in liars])
        (tmp_path / LYING).touch()  # from the start, when workers have nothing
        while not local.has_lied_enough(LIARS[liars].split()):
            trainer.synth.step()
            labels = {rng.choice(TEXTS)[:300]: rng.choice(TEXTS)[:300], "step": rng.choice(TEXTS)}
            with contextlib.suppress(WeightRelayError):
                trainer.publisher.publish(trainer.synth.tensors, labels=labels)
            look_as_an_operator(local)
            assert [name for name in local.names if not local.running(name)] == []
        (tmp_path / LYING).unlink()
        trainer.assert_served(trainer.publish().number)
        local.assert_cheap(honest)
    for node in [*local.cluster.stores, *local.cluster.relays, *local.cluster.workers]:
        assert_is_one_clean_line_each(local.log_path(node.name).read_text())
