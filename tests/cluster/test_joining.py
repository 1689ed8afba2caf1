"""Workers that no configuration lists."""

import asyncio
import json
import shutil
import signal
import ssl
from pathlib import Path
from unittest.mock import patch
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

import aiohttp
import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import Train, assert_one_clear_line, cli, flatten, joined, send
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.cli import wait
from weightrelay.client.trust import WORKER_HOST_NAME
from weightrelay.codec import packing
from weightrelay.config import Cluster, RegionNode, StoreNode, WorkerNode
from weightrelay.errors import BadConfig
from weightrelay.local.launcher import LocalCluster
from weightrelay.machine.probe import Probe
from weightrelay.monitor.collector import read_fleet_status
from weightrelay.net.keyring import Role
from weightrelay.protocol.reports import MAX_REPORT_BYTES
from weightrelay.worker.unlisted import default_name, find_worker

LISTED = WorkerNode(name="listed", region="eu", address="w.lab:1")
CLUSTER = Cluster(
    cluster="lab",
    etcd=[],
    stores=[StoreNode(name="store", address="s.lab:1")],
    relays=[RegionNode(name="relay", region="eu", address="127.0.0.1:1")],
    workers=[LISTED],
)


@pytest.mark.parametrize(
    ("given", "address"),
    [
        (None, "127.0.0.1:7402"),
        (":9", "127.0.0.1:9"),
        ("w.lab", "w.lab:7402"),
        ("w.lab:9", "w.lab:9"),
        ("fd00::7", "[fd00::7]:7402"),
        ("[fd00::7]:9", "[fd00::7]:9"),
    ],
)
def test_what_is_left_out_of_an_address_is_filled_in(given: str | None, address: str) -> None:
    assert find_worker(CLUSTER, "new", "eu", given).address == address


@pytest.mark.parametrize(
    ("name", "region", "address", "words"),
    [
        ("new", None, None, "give --region"),
        ("new", "mars", None, r"join one that has some \(eu\)"),
        ("new", "eu", "0.0.0.0", "can't reach"),
        ("new", "eu", "w.lab:70000", "can't reach"),
        ("../new", "eu", None, "fix --name"),
        ("relay", "eu", None, "another --name"),
    ],
)
def test_a_worker_that_cannot_join_is_told_why(
    name: str, region: str | None, address: str | None, words: str
) -> None:
    with pytest.raises(BadConfig, match=words):
        find_worker(CLUSTER, name, region, address)


def test_a_listed_worker_keeps_its_listing() -> None:
    assert find_worker(CLUSTER, "listed", "eu", None) == LISTED


def test_long_names_that_differ_only_at_the_end_stay_apart(monkeypatch: pytest.MonkeyPatch) -> None:
    names = set()
    for pod in "ab":
        monkeypatch.setenv("WEIGHTRELAY_NAME", "worker-" * 8 + pod)
        names.add(find_worker(CLUSTER, None, "eu", None).name)
    assert len(names) == 2


def states(local: LocalCluster) -> dict[str, str]:
    return {
        worker.name: worker.state
        for worker in asyncio.run(read_fleet_status(local.cluster)).workers
    }


def test_a_dead_worker_outlasts_its_relays_restart_until_it_is_forgotten(launch: Launch) -> None:
    local = launch()
    relays, config = [it.name for it in local.cluster.relays], ("--config", local.config_path)
    with joined(local, "--name", "doomed") as (process, _):
        for relay in relays:
            saved = local.data_dir(relay) / "workers"
            wait_until(lambda at=saved: at.exists() and b"doomed" in at.read_bytes())  # type: ignore[misc]
        assert_one_clear_line(cli("forget", "doomed", *config), "is not unreachable")
        process.kill()
    shutil.rmtree(local.cluster.shm_dir("doomed"))
    for act in (local.kill, local.start):
        for relay in relays:
            act(relay)
    assert states(local)["doomed"] == "unreachable"
    assert_one_clear_line(cli("forget", "us-worker-1", *config), "is listed")
    assert_one_clear_line(cli("forget", "nobody", *config), "no relay knows")
    assert cli("forget", "--unreachable", *config).stdout == "forgot doomed\n"
    assert "doomed" not in states(local)


def test_a_silent_worker_is_shown_after_every_relay_has_lost_its_disk(launch: Launch) -> None:
    local, relays = launch(workers=0), ("us-relay-1", "us-relay-2")
    copies = [local.data_dir(it.name) / "registries" for it in local.cluster.stores]
    with joined(local, "--name", "silent") as (process, _):
        wait_until(lambda: all(it.exists() for it in copies), "the stores to be told")
        process.kill()
    shutil.rmtree(local.cluster.shm_dir("silent"))
    local.wipe("store-1")
    local.kill("store-2")
    local.start("store-2")
    for act in (local.wipe, local.start):
        for relay in relays:
            act(relay)
    wait_until(lambda: states(local) == {"silent": "unreachable"}, "it to be shown")
    assert cli("forget", "silent", "--config", local.config_path).stdout == "forgot silent\n"
    wait_until(lambda: not states(local), "it to be forgotten")


def test_a_worker_joins_and_a_later_one_takes_over_its_address(
    launch: Launch, train: Train, tmp_path: Path
) -> None:
    local = launch()
    trainer, config = train(local), local.config_path.read_bytes()
    with joined(local, "--data-root", str(tmp_path)) as (first, probe):
        version = trainer.publish().number
        wait_until(lambda: probe.answers("/readyz"), "the worker to serve")
        with weightrelay.attach(local.config_path).pin() as weights:
            assert flatten(weights.tensors) == trainer.history[version].tobytes()
        assert (tmp_path / default_name()).is_dir()
        twin = cli("worker", "--config", local.config_path, "--region", "us", "--address", ":9")
        assert_one_clear_line(twin, "already running")
        first.kill()
    shutil.rmtree(local.cluster.shm_dir(default_name()))
    with joined(local, "--name", "later") as (_, probe):
        version = trainer.publish().number
        trainer.assert_served(version)
        wait_until(lambda: probe.answers("/readyz"), "the later worker to serve")
        body = json.dumps({"prompt": "hi"}).encode()
        reply = send(probe, "POST", "/rollout", body, local.rollout_credentials()[1]).json
        assert reply["worker"] == "later"
        expected = {"us-worker-1": "serving", "later": "serving", default_name(): "unreachable"}
        wait_until(lambda: states(local) == expected, "the first not to be taken for the later")
        assert reply["tokens"] == trainer.expected_tokens(reply["version"], "hi", 16)
    assert "later" not in states(local)  # It has said goodbye.
    assert local.config_path.read_bytes() == config


def test_two_hosts_workers_of_one_name_both_serve_and_are_both_shown(
    launch: Launch, train: Train, tmp_path: Path
) -> None:
    local = launch(workers=0)
    train(local).publish()
    elsewhere = replace(
        local.cluster, settings=replace(local.cluster.settings, shm_dir=str(tmp_path))
    )
    (tmp_path / "other.toml").write_text(elsewhere.to_toml())
    other_host = [f"--config={tmp_path}/other.toml", f"--data-root={tmp_path}"]
    with (
        joined(local, "--name=twin") as (_, first),
        joined(local, "--name=twin", *other_host, port=7404) as (_, second),
    ):
        expected = {f"twin@{probe.address}": "serving" for probe in (first, second)}
        wait_until(lambda: states(local) == expected, "both to be shown")


def test_clients_can_verify_a_worker_that_no_certificate_names(launch: Launch) -> None:
    local = launch(workers=0)
    authority = local.dir / "keys/trust/ca.pem"
    tls = weightrelay.worker_tls(authority)
    assert Role.WORKER.host_name == WORKER_HOST_NAME

    async def ask_with_aiohttp(url: str) -> int:
        async with aiohttp.ClientSession() as session, session.get(url, ssl=tls) as reply:
            return reply.status

    with joined(local) as (_, probe):
        url = f"https://{probe.address}/healthz"
        assert build_opener(ProxyHandler({}), HTTPSHandler(context=tls)).open(url).status == 200
        assert asyncio.run(ask_with_aiohttp(url)) == 200
    # It has a certificate for this very host, from the same authority.
    relay = Probe(local.address("us-relay-1"), tls)
    with pytest.raises(ssl.SSLCertVerificationError):
        send(relay, "GET", "/healthz")


def test_a_silent_worker_is_remembered_while_the_relays_restart_in_turn(launch: Launch) -> None:
    local, relays = launch(workers=0), ("us-relay-1", "us-relay-2")

    def knows_it(relay: str) -> bool:
        reply = memoryview(local.probe(relay).ask("/report"))
        return b"sleeper" in bytes(packing.unpack(reply, MAX_REPORT_BYTES, "a report"))

    with joined(local, "--name=sleeper") as (worker, _):
        wait_until(lambda: any(map(knows_it, relays)), "a relay to hear from it")
        worker.send_signal(signal.SIGSTOP)
        try:
            for relay in relays:
                wait_until(lambda: all(map(knows_it, relays)), "both relays to know of it")
                local.kill(relay)
                local.start(relay)
                wait_until(local.probe(relay).listens, "the relay")
            assert states(local) == {"sleeper": "unreachable"}
        finally:
            worker.send_signal(signal.SIGCONT)


def test_wait_knows_of_a_worker_from_the_moment_that_its_relay_is_gone(launch: Launch) -> None:
    """To `wait` the relay is gone. The other relay can't tell that for some seconds."""
    local = launch(workers=0)

    def knows_it(relay: RegionNode) -> bool:
        cluster = replace(local.cluster, relays=[relay], source=None)
        with patch.object(wait, "unsettled", return_value=[]) as unsettled:
            asyncio.run(wait._settle(cluster, 0, checks_members=False, lost_workers=0))
        return [it.name for it in unsettled.call_args.args[0].workers] == ["joiner"]

    with joined(local, "--name=joiner"):
        wait_until(lambda: all(map(knows_it, local.cluster.relays)), "either relay to be enough")
