"""`status`, `log` and `explain`, as the person on call uses them."""

import asyncio
import json
import time
from collections.abc import Callable

import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import Train, assert_one_clear_line, cli
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.errors import BadLog
from weightrelay.local.launcher import LocalCluster
from weightrelay.monitor.collector import history, read_fleet_status
from weightrelay.monitor.fleet import FleetStatus, WorkerReport

FIRST, SECOND = "us-worker-1", "us-worker-2"


def status_until(local: LocalCluster, condition: Callable[[FleetStatus], object]) -> FleetStatus:
    deadline_s = time.monotonic() + 60
    while not condition(found := asyncio.run(read_fleet_status(local.cluster))):
        assert time.monotonic() < deadline_s, found
        time.sleep(0.2)
    return found


def worker(found: FleetStatus, name: str) -> WorkerReport:
    return next(worker for worker in found.workers if worker.name == name)


@pytest.fixture(autouse=True)
def _as_in_a_large_fleet(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("weightrelay.monitor.collector._FEW_WORKERS", 0)


def test_a_pin_that_holds_a_version_up_is_named_at_the_time_and_afterwards(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=2, settings=Settings(cutoff_s=4.0, drain_s=60.0, keyframe_every=1))
    trainer, config = train(local, size_bytes=1_000_000), ("--config", local.config_path)
    local.wait_for_version(trainer.publish().number)
    with weightrelay.attach(local.config_path, SECOND).pin():
        local.wait_for_version(trainer.publish().number)
        began_s = time.monotonic()
        trainer.synth.step()
        trainer.publisher.publish(trainer.synth.tensors, step=70)
        found = status_until(local, lambda it: "draining a pin" in str(worker(it, SECOND).reason))
        assert (found.regions[0].lag_versions, worker(found, SECOND).version) == (1, 2)
        assert "spreading" in cli("log", *config).stdout
        held_s = time.monotonic() - began_s
    local.wait_for_version(3)
    served_s = time.monotonic() - began_s
    wait_until(lambda: asyncio.run(history(local.cluster, 1))[0].time_to_fleet_s, "its account")
    manifest_bytes = max(it.stat().st_size for it in local.dir.glob("data/*/attempts/3-*/manifest"))

    # The history outlasts the version's pieces, and every node that keeps it.
    for name in (node.name for node in [*local.cluster.relays, *local.cluster.stores]):
        local.stop(name)
        local.start(name)
    status_until(local, lambda it: it.floor > 1 and not it.risks)
    record = json.loads(cli("explain", 3, *config, "--json").stdout)
    assert held_s - 0.5 < record["time_to_fleet_s"] < served_s + 0.5
    took_s = {stage["name"]: stage["took_s"] for stage in record["stages"]}
    assert sum(took_s.values()) == pytest.approx(record["time_to_fleet_s"], abs=0.002)
    assert took_s["drain"] > 0 and record["last_worker"] == SECOND
    # Relays assemble the manifest, unless the pieces are slow to come.
    assert record["size_bytes"] - record["regions"][0]["link_bytes"] in (manifest_bytes, 0)
    assert (record["step"], record["changed"]) == ("70", pytest.approx(0.03, abs=0.02))
    assert "keyframe" in cli("log", *config).stdout.splitlines()[3]
    assert_one_clear_line(cli("explain", 4, *config), "no node remembers version 4")


def test_status_tells_a_goodbye_from_a_crash_and_goes_on_without_etcd(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=3)
    local.wait_for_version(train(local, size_bytes=1_000_000).publish().number)
    status_until(local, lambda it: it.regions[0].serving == 3 and it.copies == 3)

    local.stop(FIRST)
    found = status_until(local, lambda it: not it.risks)
    assert worker(found, FIRST).state == "stopped"
    local.kill(SECOND)
    found = status_until(local, lambda it: worker(it, SECOND).state == "unreachable")
    assert "silent for" in str(worker(found, SECOND).reason) and found.risks

    local.pause("etcd-1")
    local.kill("etcd-2")
    local.kill("store-1")
    found = status_until(local, lambda it: worker(it, "us-worker-3").state == "stale")
    assert "cut off" in str(worker(found, "us-worker-3").reason)
    assert found.log_error and found.head and (found.head.version, found.copies) == (1, 2)
    assert [member.state for member in found.etcd] == ["unreachable", "unreachable", "unready"]
    result = cli("status", "--config", local.config_path)
    assert result.returncode == 1 and "version 1" in result.stdout


def test_an_etcd_that_takes_no_write_is_not_said_to_be_up(launch: Launch) -> None:
    local = launch(regions=0)
    member = local.probe("etcd-1")
    header = member.ask_json("/v3/maintenance/status", {})["header"]
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": header["member_id"]}
    member.ask("/v3/maintenance/alarm", alarm)
    found = status_until(local, lambda it: all("alarm" in str(m.reason) for m in it.etcd))
    assert "publishable" in {risk.promise for risk in found.risks}


def test_a_region_whose_relays_are_silent_is_not_said_to_have_no_workers(launch: Launch) -> None:
    local = launch()
    (config := local.dir / "unlisted.toml").write_text(replace(local.cluster, workers=[]).to_toml())

    def counts() -> list[str]:
        rows = map(str.split, cli("status", "--config", config).stdout.splitlines())
        return next(row[1:4] for row in rows if row[:1] == ["us"])

    wait_until(lambda: counts()[0] == "1", "a relay to speak for the worker")
    for relay in local.cluster.relays:
        local.kill(relay.name)
    assert counts() == ["unknown"] * 3


def test_a_wrong_cluster_name_is_refused_with_both_names(launch: Launch, train: Train) -> None:
    local = launch()
    train(local, size_bytes=1_000_000).publish()
    (config := local.dir / "other.toml").write_text(replace(local.cluster, cluster="x").to_toml())
    words = f"the log belongs to cluster {local.cluster.cluster!r}, but this configuration says 'x'"

    result = cli("status", "--config", config, "--json")
    assert result.returncode == 1 and words in json.loads(result.stdout)["log_error"]
    with pytest.raises(BadLog, match=words):
        weightrelay.Publisher(config)
    export = ["export", "-o", local.dir / "out"]
    for command in (export, ["rollback", 1], ["restore"], ["log"], ["explain", 1]):
        assert_one_clear_line(cli(*command, "--config", config), words)


def test_the_log_says_that_it_lacks_the_workers_of_a_relay_that_lost_its_disk(
    launch: Launch, train: Train
) -> None:
    local = launch(workers=0)
    train(local).publish()
    local.wipe("us-relay-1")
    local.start("us-relay-1")
    wait_until(lambda: local.status("us-relay-1")["version"] == 1, "it to read the head")
    printed = cli("log", "--config", local.config_path).stdout
    assert " 0+" in printed and "any workers of us-relay-1" in printed
