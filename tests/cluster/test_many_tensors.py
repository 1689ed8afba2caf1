"""A version costs what changed, however many tensors the model has."""

from pathlib import Path

import numpy as np
from msgspec.structs import replace

from tests.cluster.kit import QUICK, cli, flatten, metric, served_by, versions_on_disk
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay import Publisher
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster

COUNT = 4000


class Experts:
    def __init__(self) -> None:
        self.weights = np.random.default_rng(1).random((COUNT, 8), np.float32)
        self.tensors = {f"experts.{number:04}": row for number, row in enumerate(self.weights)}

    def change_one(self, publisher: Publisher) -> int:
        self.weights[17, 0] += 1
        return publisher.publish(self.tensors).number

    def assert_served(self, local: LocalCluster, version: int) -> None:
        for worker in local.cluster.workers:
            assert served_by(local, worker.name, version) == (version, flatten(self.tensors))


def test_no_store_or_relay_sends_the_layout_or_an_unchanged_hash_again(launch: Launch) -> None:
    local, experts = launch(workers=2, settings=Settings(cutoff_s=3.0)), Experts()

    def sent_bytes() -> float:
        nodes = [*local.cluster.stores, *local.cluster.relays]
        return sum(metric(local, node.name, "weightrelay_sent_bytes_total") for node in nodes)

    with Publisher(local.config_path) as publisher:
        for _ in range(2):
            experts.assert_served(local, experts.change_one(publisher))
        before_bytes = sent_bytes()
        experts.assert_served(local, experts.change_one(publisher))
        assert 0 < sent_bytes() - before_bytes < 4 * COUNT  # not even a size for each chunk


def test_a_version_outlives_the_manifests_that_it_was_abridged_from(
    launch: Launch, tmp_path: Path
) -> None:
    local, experts = launch(workers=1, settings=replace(QUICK, keyframe_every=2)), Experts()
    stores, versions = [store.name for store in local.cluster.stores], []

    def is_first_gone() -> bool:
        versions.append(experts.change_one(publisher))
        return all(1 not in versions_on_disk(local, store) for store in stores)

    with Publisher(local.config_path) as publisher:
        wait_until(is_first_gone, "the trainer's keyframe to be deleted")
    others = [node.name for node in (*local.cluster.relays, *local.cluster.workers)]
    for name in stores:
        local.kill(name)
    for name in others:
        local.wipe(name)
    for name in [*stores, *others]:
        local.start(name, wait=False)
    experts.assert_served(local, versions[-1])
    exported = cli("export", "--config", local.config_path, "-o", tmp_path / "head.safetensors")
    assert exported.returncode == 0, exported.stderr
    assert (tmp_path / "head.safetensors").read_bytes().endswith(flatten(experts.tensors))
