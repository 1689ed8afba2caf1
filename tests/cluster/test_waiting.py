"""`weightrelay wait` and `status` say that a machine can be spared only if they know so."""

import asyncio
import resource

import pytest
from msgspec.structs import replace

from tests.cluster.kit import QUICK, Train, cli, files_of, flip_byte
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.errors import Unavailable
from weightrelay.monitor.collector import read_fleet_status


def test_a_store_that_has_found_rot_says_so_until_it_is_whole(launch: Launch, train: Train) -> None:
    local = launch(regions=0, settings=QUICK)
    train(local, size_bytes=1_000_000).publish(2)
    assert cli("wait", "--config", local.config_path).returncode == 0
    good = {path: path.read_bytes() for path in files_of(local, "store-1", "*", "p*")}
    for store in ("store-1", "store-2", "store-3"):
        local.kill(store)
    for path in good:
        flip_byte(path, 50)
    local.start("store-1")
    wait_until(lambda: local.status("store-1")["is_rotting"], "the rot to be found")
    for store in ("store-2", "store-3"):
        local.start(store)
    assert cli("wait", "--config", local.config_path).returncode == 0
    assert {path: path.read_bytes() for path in good} == good


def test_a_store_whose_disk_takes_no_write_is_out(launch: Launch, train: Train) -> None:
    local = launch(regions=0, settings=QUICK)
    trainer, config = train(local, size_bytes=1_000_000), ("--config", local.config_path)
    pid = local.pid("store-3")
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    trainer.publish()
    wait_until(lambda: str(local.status("store-3")["reason"]).startswith("can't"), "its reason")
    status = cli("status", *config)
    assert status.returncode == 1 and "stores are out: store-3" in " ".join(status.stdout.split())
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    assert cli("wait", *config).returncode == 0


def test_a_store_is_back_once_its_disk_is_mended_though_it_has_nothing_to_write(
    launch: Launch, train: Train
) -> None:
    local = launch(regions=0, settings=replace(QUICK, publish_timeout_s=6.0))
    trainer, pid = train(local, size_bytes=1_000_000), local.pid("store-3")
    local.kill("store-2")
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    with pytest.raises(Unavailable):
        trainer.publish()
    assert local.status("store-3")["state"] == "unready"
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    wait_until(lambda: local.status("store-3")["state"] == "up", "the store to be back")


def test_a_listed_worker_that_joined_under_its_host_s_name_is_one_worker(launch: Launch) -> None:
    local = launch(regions=1, workers=1)
    [worker] = local.cluster.workers
    listing = replace(local.cluster, workers=[replace(worker, name="listed")], source=None)

    def names() -> set[str]:
        return {it.name for it in asyncio.run(read_fleet_status(listing)).workers}

    wait_until(lambda: names() == {worker.name}, "one worker")
