"""Hosts that each hold a part of the model."""

import re
from collections.abc import Callable
from typing import Any

import numpy as np
import numpy.typing as npt
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

import weightrelay
from tests.cluster.kit import flip_byte, metric
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.local import topology
from weightrelay.local.launcher import LocalCluster

Weights = dict[str, npt.NDArray[np.uint16]]
Split = Callable[..., LocalCluster]

FILES = {"config.json": b"{}"}
HALVES = [{"part": "1/2"}, {"part": "2/2"}]
EMBEDDING, NORM, HEAD = "model.embed_tokens.weight", "model.norm.weight", "lm_head.weight"


@pytest.fixture
def split(launch: Launch, monkeypatch: pytest.MonkeyPatch) -> Split:
    """Starts replicas whose hosts have these settings."""

    def start(hosts: list[dict[str, str]], replicas: int = 1, **settings: Any) -> LocalCluster:
        def plan(*arguments: Any) -> Any:
            cluster, members = topology.plan_cluster(*arguments)
            workers = [
                replace(worker, replica=f"r{n // len(hosts)}", **hosts[n % len(hosts)])
                for n, worker in enumerate(cluster.workers)
            ]
            return replace(cluster, workers=workers), members

        monkeypatch.setattr("weightrelay.local.launcher.plan_cluster", plan)
        return launch(workers=replicas * len(hosts), settings=Settings(cutoff_s=6.0, **settings))

    return start


def layers(*numbers: int) -> list[str]:
    return [
        f"model.layers.{number}.{kind}.weight" for number in numbers for kind in ("attn", "mlp")
    ]


def model(layer_count: int, elements: int) -> Weights:
    sizes = dict.fromkeys(layers(*range(layer_count)), elements)
    sizes |= {EMBEDDING: elements // 3, HEAD: elements // 3, NORM: 100}
    rng = np.random.default_rng(layer_count)
    return {name: rng.integers(1 << 16, size=size, dtype=np.uint16) for name, size in sizes.items()}


def step(weights: Weights) -> Weights:
    for tensor in weights.values():
        tensor[np.random.default_rng(tensor[:9]).random(tensor.size) < 0.1] += 1
    return weights


def assert_holds(local: LocalCluster, host: int, version: int, wanted: Weights) -> None:
    """As a pin shows it, and as an engine would find it in the folder."""
    name = f"us-worker-{host}"

    def is_checked() -> bool:
        local.wait_for_version(version, [name])
        try:
            with weightrelay.attach(local.config_path, name).pin() as pinned:
                assert (pinned.version, pinned.files) == (version, FILES)
                for held in pinned.tensors, load_file(pinned.folder / "model.safetensors"):
                    assert held.keys() == wanted.keys()
                    assert all(np.array_equal(held[key], wanted[key]) for key in wanted)
        except (weightrelay.Stale, weightrelay.PinRevoked):
            return False
        return True

    wait_until(is_checked, f"a pin on {name}")


def only(weights: Weights, names: list[str]) -> Weights:
    return {name: weights[name] for name in names}


def size_bytes(weights: Weights) -> int:
    return sum(tensor.nbytes for tensor in weights.values())


def received_bytes(local: LocalCluster, host: int) -> int:
    log = local.log_path(f"us-worker-{host}").read_text()
    return sum(map(int, re.findall(r"received \S+ from \S+: (\d+) bytes", log)))


def relays_sent_bytes(local: LocalCluster) -> float:
    return sum(
        metric(local, it.name, "weightrelay_sent_bytes_total") for it in local.cluster.relays
    )


def test_a_stage_keeps_and_fetches_little_more_than_its_part(split: Split) -> None:
    local = split([{"part": f"{number}/3"} for number in (1, 2, 3)])
    weights = model(12, 1_100_000)
    # In order of their names, layers 10 and 11 come between 1 and 2.
    parts = {
        1: [EMBEDDING, *layers(0, 1, 2, 3)],
        2: layers(4, 5, 6, 7),
        3: [*layers(8, 9, 10, 11), NORM, HEAD],
    }
    shares = {
        host: size_bytes(only(weights, it)) / size_bytes(weights) for host, it in parts.items()
    }
    with weightrelay.Publisher(local.config_path) as publisher:
        for missed in 0, 0, 2:  # a keyframe, a delta as it is published, and a chain
            before = {host: received_bytes(local, host) for host in parts}
            if missed:
                local.pause("us-worker-2")
            versions = [publisher.publish(step(weights), files=FILES) for _ in range(missed or 1)]
            local.resume("us-worker-2")
            for host, names in parts.items():
                assert_holds(local, host, versions[-1].number, only(weights, names))
                share_bytes = shares[host] * sum(version.size_bytes for version in versions)
                assert 0.9 < (received_bytes(local, host) - before[host]) / share_bytes <= 1.2
    for host in parts:
        files = local.cluster.shm_dir(f"us-worker-{host}").rglob("*")
        kept_bytes = sum(file.lstat().st_blocks * 512 for file in files)
        assert kept_bytes <= 1.2 * 2 * shares[host] * size_bytes(weights)  # in its two buffers


def test_a_new_host_is_fed_by_its_peer_though_every_span_crosses_its_edge(split: Split) -> None:
    local = split([{"tensors": "mlp"}, {"tensors": "^(?!.*mlp)"}], replicas=2)
    weights = model(20, 50_000)
    mlp = [name for name in weights if "mlp" in name]
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(weights, files=FILES)
        publisher.publish(step(weights))
        local.wait_for_version(2)
        local.wipe("us-worker-1")
        before_bytes = relays_sent_bytes(local)
        local.start("us-worker-1")
        assert_holds(local, 1, 2, only(weights, mlp))
        assert "version 2, by peers" in local.log_path("us-worker-1").read_text()
        assert relays_sent_bytes(local) - before_bytes < 20_000
        publisher.publish(step(weights))
    for host in 1, 3:
        assert_holds(local, host, 3, only(weights, mlp))
        assert_holds(local, host + 1, 3, only(weights, [it for it in weights if it not in mlp]))
        assert not metric(local, f"us-worker-{host}", "weightrelay_bad_chunks_total")


def test_layers_that_move_to_another_stage_come_in_pieces_and_not_as_repairs(split: Split) -> None:
    local = split(HALVES)
    weights = model(4, 300_000)
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(weights, files=FILES)
        publisher.publish(step(weights))
        local.wait_for_version(2)
        weights = step(model(8, 300_000) | weights)
        assert not publisher.publish(weights).keyframe
        assert_holds(local, 1, 3, only(weights, [EMBEDDING, *layers(0, 1, 2, 3)]))
        del weights[HEAD]  # So the embedding is tied, and the last stage needs it too.
        publisher.publish(step(weights), new_layout=True, files=FILES)
        assert_holds(local, 2, 4, only(weights, [EMBEDDING, *layers(4, 5, 6, 7), NORM]))
    for worker in local.cluster.workers:
        assert not metric(local, worker.name, "weightrelay_bad_chunks_total")


def test_rot_in_a_part_is_found_and_repaired(split: Split) -> None:
    local = split(HALVES, scrub_pause_s=0.5)
    weights = model(4, 300_000)
    own = only(weights, [*layers(2, 3), NORM, HEAD])
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(weights, files=FILES)
    assert_holds(local, 2, 1, own)
    for path in local.cluster.shm_dir("us-worker-2").glob("*.safetensors"):
        flip_byte(path, path.stat().st_size - 1000)
    found = 'weightrelay_bad_chunks_total{found_by="scrub"}'
    wait_until(lambda: metric(local, "us-worker-2", found), "the scrubber to find it")
    assert_holds(local, 2, 1, own)
