"""Stores in several groups, each of which keeps a share of the model."""

import json
import re
from collections.abc import Sequence
from typing import Any

import numpy as np
import pytest
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import Train, Trainer, cli, files_of, flatten, metric, served_by
from tests.cluster.test_status import status_until
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings, StoreNode, load_cluster
from weightrelay.errors import Unavailable
from weightrelay.local.folder import write_config
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol.placement import group_of

SIZE_BYTES = 24_000_000  # several ranges for each group
SETTINGS = Settings(cutoff_s=1.5)
WORKER = "us-worker-1"
MEMBERS = ("etcd-1", "etcd-2", "etcd-3")


def pieces_on(local: LocalCluster, name: str, version: int | str) -> set[int]:
    return {int(path.name[1:]) for path in files_of(local, name, version, "p*")}


def run(local: LocalCluster, *arguments: object) -> str:
    result = cli(*arguments, "--config", local.config_path)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def assert_exported(local: LocalCluster, version: weightrelay.Version, *options: object) -> None:
    run(local, "export", "--output", path := local.dir / f"{version.number}.safetensors", *options)
    assert version.hash in cli("hash", path).stdout
    path.unlink()


def assert_a_new_worker_joins(local: LocalCluster, version: int, bits: bytes) -> None:
    """In a region that has lost everything, so that all of it comes from the stores."""
    names = [WORKER, *(relay.name for relay in local.cluster.relays)]
    for name in names:
        local.wipe(name)
    for name in names:
        local.start(name)
    assert served_by(local, WORKER, version) == (version, bits)


def test_each_group_keeps_its_share_through_a_new_tensor_a_compaction_and_a_rollback(
    launch: Launch, train: Train
) -> None:
    local = launch(stores=9, settings=replace(SETTINGS, keyframe_every=4))
    trainer = train(local, size_bytes=SIZE_BYTES)
    good = trainer.publish(2)
    trainer.assert_served(2)
    run(local, "wait")
    for store in local.cluster.stores:
        for version in (1, 2):
            held = pieces_on(local, store.name, version)
            assert {group_of(index, 3) for index in held} == {store.group}

    # It sorts first, and so moves every other chunk along by more than a range.
    added = {"a": np.arange(1_300_000, dtype=np.float32)}
    for _ in range(3):
        trainer.synth.step()
        head = trainer.publisher.publish(added | trainer.synth.tensors)
        assert not head.keyframe
    bits = flatten(added | trainer.synth.tensors)
    assert served_by(local, WORKER, 5) == (5, bits)
    stores = [store.name for store in local.cluster.stores]
    wait_until(lambda: all(files_of(local, name, 5, "k*") for name in stores), "a compaction")
    status_until(local, lambda it: [group.head_copies for group in it.groups] == [3, 3, 3])
    assert_exported(local, head)
    assert_exported(local, good, "--version", 2)
    assert_a_new_worker_joins(local, 5, bits)

    assert f"as version 6 {good.hash}" in run(local, "rollback", 2)
    assert served_by(local, WORKER, 6) == (6, trainer.history[2].tobytes())
    assert re.search(r"^0-2 +active +3 ", run(local, "status"), re.MULTILINE)
    assert "keyframe" in run(local, "log")
    assert "version 5:" in run(local, "explain", 5)
    assert (
        "version 6 is"
        in cli("doctor", "store", "--name=store-9", "--config", local.config_path).stdout
    )


def test_a_lost_log_is_restored_from_all_the_groups(launch: Launch, train: Train) -> None:
    local = launch(stores=6, settings=SETTINGS)
    trainer = train(local, size_bytes=SIZE_BYTES)
    head = trainer.publish(3)
    trainer.assert_served(3)
    for name in MEMBERS:
        local.wipe(name)
    for name in MEMBERS:
        local.start(name, wait=False)
    outdated = local.dir / "one-group.toml"
    cluster = load_cluster(local.config_path)
    outdated.write_text(replace(cluster, stores=cluster.groups[0]).to_toml())
    assert "list them all" in cli("restore", "--config", outdated).stderr
    assert f"restored version 3 as version 4 {head.hash}" in run(local, "restore")
    assert_a_new_worker_joins(local, 4, trainer.history[3].tobytes())
    trainer.restart()
    assert not trainer.publish().keyframe
    trainer.assert_served(5)
    assert status_until(local, lambda it: it.copies == 3 and not it.risks).groups_in_use == 2


def test_a_new_store_copies_only_its_share_while_publishing_goes_on(
    launch: Launch, train: Train
) -> None:
    local = launch(stores=6, regions=0, settings=SETTINGS)
    trainer = train(local, size_bytes=SIZE_BYTES)
    whole_bytes = trainer.publish().size_bytes
    run(local, "wait")
    others = [store.name for store in local.cluster.stores if store.name != "store-5"]

    def sent_bytes(names: Sequence[str]) -> float:
        return sum(metric(local, name, "weightrelay_sent_bytes_total") for name in names)

    before = sent_bytes(others[:3]), sent_bytes(others[3:])
    share_bytes = sum(path.stat().st_size for path in files_of(local, "store-5", 1))
    local.wipe("store-5")
    trainer.publish()
    found = status_until(local, lambda it: it.groups[1].warning)
    assert [group.copies for group in found.groups] == [3, 2]
    local.start("store-5", wait=False)
    head = trainer.publish(2)
    run(local, "wait")

    assert 0.3 * whole_bytes < share_bytes < 0.7 * whole_bytes
    assert sent_bytes(others[:3]) - before[0] < 0.05 * whole_bytes  # manifests
    assert 0.9 * share_bytes < sent_bytes(others[3:]) - before[1] < 1.3 * share_bytes
    local.kill("store-4")
    local.kill("store-6")
    assert_exported(local, head)


def test_a_group_with_two_stores_down_stops_publishing_and_is_named(
    launch: Launch, train: Train
) -> None:
    local = launch(stores=6, settings=replace(SETTINGS, publish_timeout_s=5.0))
    trainer = train(local, size_bytes=SIZE_BYTES)
    local.kill("store-1")
    local.kill("store-4")
    trainer.assert_served(trainer.publish().number)
    local.kill("store-5")
    with pytest.raises(Unavailable, match="group 1"):
        trainer.publish()
    result = cli("status", "--config", local.config_path)
    assert result.returncode == 1 and "fewer than 2 machines are up in group 1" in result.stdout
    trainer.assert_served(1)

    local.start("store-4")
    version = trainer.publish()
    assert (version.number, version.keyframe) == (2, False)
    trainer.assert_served(2)


def list_stores(trainer: Trainer, stores: list[StoreNode]) -> None:
    """Edits the file, and waits for everyone to go by it. A trainer shows that by publishing."""
    local = trainer.local
    write_config(local.config_path, replace(load_cluster(local.config_path), stores=stores))
    for store in stores:
        if not local.running(store.name):
            local.start(store.name)

    def has_settled() -> bool:
        assert not trainer.publish().keyframe or len(trainer.history) == 1
        return cli("wait", "--timeout=2", "--config", local.config_path).returncode == 0

    wait_until(has_settled, "the edit to reach everyone")


def publish_a_keyframe(trainer: Trainer) -> int:
    version = trainer.publisher.publish(trainer.synth.tensors, keyframe=True)
    trainer.history[version.number] = trainer.synth.data.copy()
    return version.number


def groups(local: LocalCluster) -> list[Any]:
    return [group["state"] for group in json.loads(run(local, "status", "--json"))["groups"]]


def test_a_group_is_added_and_retired_with_no_restart(launch: Launch, train: Train) -> None:
    """By the steps in docs/operations.md."""
    local = launch(stores=6, settings=SETTINGS)
    first, second = local.cluster.groups
    write_config(local.config_path, replace(local.cluster, stores=first))
    for store in second:
        local.wipe(store.name)
    trainer = train(local, size_bytes=SIZE_BYTES)
    list_stores(trainer, first)

    list_stores(trainer, first + second)
    assert groups(local) == ["active", "waiting"]
    assert not any(pieces_on(local, store.name, "*") for store in second)
    keyframe = publish_a_keyframe(trainer)
    trainer.assert_served(trainer.publish().number)
    run(local, "wait")
    assert groups(local) == ["active", "active"]
    for store in first + second:
        held = pieces_on(local, store.name, keyframe)
        assert {group_of(index, 2) for index in held} == {store.group}

    list_stores(trainer, first + [replace(store, retiring=True) for store in second])
    assert groups(local) == ["active", "retiring"]
    publish_a_keyframe(trainer)
    assert groups(local) == ["active", "removable"]
    for store in second:
        local.wipe(store.name)
    trainer.assert_served(trainer.publish().number)
    list_stores(trainer, first)
    assert groups(local) == ["active"]
    head = max(trainer.history)
    assert_a_new_worker_joins(local, head, trainer.history[head].tobytes())


def test_a_group_that_is_taken_out_too_soon_costs_a_keyframe(launch: Launch, train: Train) -> None:
    local = launch(stores=6, regions=0, settings=SETTINGS)
    trainer = train(local, size_bytes=SIZE_BYTES)
    trainer.publish()
    write_config(local.config_path, replace(local.cluster, stores=local.cluster.groups[0]))
    result = cli("status", "--config", local.config_path)
    assert result.returncode == 1 and "put it back" in result.stdout

    trainer.restart()
    version = trainer.publish()
    assert (version.number, version.keyframe) == (2, True)
    assert_exported(local, version)


def test_no_disk_needs_room_for_a_whole_keyframe(launch: Launch, train: Train) -> None:
    settings = replace(SETTINGS, keyframe_every=2, disk_limit_bytes=40_000_000)
    local = launch(stores=9, relays=6, settings=settings)
    trainer = train(local, size_bytes=64_000_000)
    assert trainer.publish().size_bytes > settings.disk_limit_bytes

    def has_released_the_first_keyframe() -> bool:
        assert not trainer.publish().keyframe
        return status_until(local, lambda it: it.floor).floor > 1

    wait_until(has_released_the_first_keyframe, "compaction")
    status_until(local, lambda it: not any(s.compaction_shortfall_bytes for s in it.stores))
    head = max(trainer.history)
    assert_a_new_worker_joins(local, head, trainer.history[head].tobytes())
