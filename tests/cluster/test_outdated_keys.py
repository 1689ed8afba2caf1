"""Nodes whose files of keys don't load."""

import asyncio
import shutil
from pathlib import Path

import pytest

from tests.cluster.kit import Trainer, assert_one_clear_line, cli
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Cluster, Security, load_cluster
from weightrelay.local.launcher import LocalCluster
from weightrelay.monitor.collector import open_collector
from weightrelay.monitor.fleet import FleetStatus
from weightrelay.monitor.settling import with_other_keys
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.reports import Condition


@pytest.mark.parametrize(("role", "name"), [("worker", "us-worker-1"), ("store", "store-1")])
def test_a_rotation_does_not_go_past_a_node_that_cannot_load_its_keys(
    launch: Launch, role: str, name: str
) -> None:
    local = launch()
    trainer, config = Trainer(local), f"--config={local.config_path}"
    with trainer.publisher:
        local.wait_for_version(trainer.publish().number)
    (dangling := local.dir / "keys" / role / "dangling").symlink_to("nowhere")
    wait_until(lambda: "can't load the keys" in cli("status", config).stdout)
    assert_one_clear_line(cli("wait", config, "--timeout=0"), "can't load the keys")
    assert_one_clear_line(cli("rotate", "retire", config), name)
    assert cli("rotate", "trust", config).returncode == 0
    assert_one_clear_line(cli("rotate", "switch", config), name)
    dangling.unlink()
    wait_until(lambda: not local.status(name)["has_outdated_keys"])
    dangling.symlink_to("nowhere")
    wait_until(lambda: local.status(name)["has_outdated_keys"])
    assert cli("rotate", "switch", config, "--force").returncode == 0


def test_a_worker_tells_its_relay_of_outdated_keys() -> None:
    status = {"version": 1, "hash": None, "state": "serving", "has_outdated_keys": True}
    status |= {"delay": None, "staging": False, "connected_s": 0, "members_tag": 1, "part": None}
    told = messages.encode(Condition.of("worker", status, None))
    assert messages.decode(told, Condition).has_outdated_keys


def test_wait_names_a_monitor_whose_keys_were_never_copied(tmp_path: Path) -> None:
    with LocalCluster(tmp_path / "cluster", 0, 0, monitor=True) as local:
        shutil.copytree(local.dir / "keys", tmp_path / "keys")
        config = f"--config={shutil.copy(local.config_path, tmp_path)}"
        assert cli("rotate", "trust", config).returncode == 0

        async def lacks() -> list[str]:
            async with open_collector(load_cluster(tmp_path / "cluster.toml")) as collector:
                monitors = await collector.monitors()
                return list(with_other_keys(FleetStatus(), collector.keys_tag, monitors))

        wait_until(lambda: "monitor has the keys of another stage" in str(asyncio.run(lacks())))


def test_wait_names_a_worker_of_a_small_region_whose_keys_were_never_copied(
    launch: Launch, tmp_path: Path
) -> None:
    local, desk = launch(), tmp_path / "desk"
    shutil.copytree(local.dir / "keys", desk / "keys")
    Authority(cluster := load_cluster(shutil.copy(local.config_path, desk))).add_generation()

    async def lacks() -> list[str]:
        async with open_collector(cluster) as collector:
            return list(with_other_keys(await collector.collect(), collector.keys_tag))

    wait_until(lambda: "us-worker-1 has the keys of another stage" in str(asyncio.run(lacks())))


@pytest.mark.parametrize(
    "file",
    [
        "trust/store.pub",
        "trust/trainer.pub",
        "trust/api-keys.sha256",
        "trust/shared-keys.sha256",
        "store/signing.key",
    ],
)
def test_a_copy_that_lacks_one_file_does_not_pass_for_its_stage(tmp_path: Path, file: str) -> None:
    cluster = Cluster(
        cluster="lab", etcd=[], stores=[], security=Security(keys_dir=str(tmp_path / "keys"))
    )
    (authority := Authority(cluster)).create()
    path, changed = tmp_path / "keys" / file, 0
    for stage in (authority.add_generation, authority.issue, authority.retire):
        old = path.read_bytes()
        stage()
        tag, new = Keyring(cluster, Role.OPERATOR).tag, path.read_bytes()
        assert Keyring(cluster, Role.STORE).tag == tag
        path.write_bytes(old)
        assert (Keyring(cluster, Role.STORE).tag == tag) == (old == new)
        path.write_bytes(new)
        changed += old != new
    assert changed
