"""A delta whose changes sit in a few tensors is cut into more pieces there, down to slices."""

from pathlib import Path

import numpy as np
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import QUICK, cli, files_of, flatten, served_by
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.weights.layout import CHUNK_BYTES


def test_an_uneven_delta_is_cut_small_served_rolled_back_compacted_exported_and_restored(
    launch: Launch, tmp_path: Path
) -> None:
    local, rng = (
        launch(workers=2, settings=replace(QUICK, keyframe_every=4)),
        np.random.default_rng(1),
    )
    weights = {name: np.zeros(4 * CHUNK_BYTES, np.uint8) for name in "abc"}  # a range each
    history: dict[int, bytes] = {}

    def publish(changed: str) -> weightrelay.Version:
        weights[changed][:] = rng.integers(0, 256, 4 * CHUNK_BYTES, np.uint8)
        version = publisher.publish(weights)
        history[version.number] = flatten(weights)
        return version

    def assert_served(number: int, bits_of: int) -> None:
        for worker in local.cluster.workers:
            assert served_by(local, worker.name, number) == (number, history[bits_of])

    def stored(number: int) -> dict[int, int]:
        paths = [path for n in (1, 2, 3) for path in files_of(local, f"store-{n}", number, "p*")]
        return {int(path.name[1:]): path.stat().st_size for path in paths}

    with weightrelay.Publisher(local.config_path) as publisher:
        publish("b")
        assert sorted(stored(1)) == list(range(12))
        publish("b")
        assert sorted(stored(2)) == [0, *range(16, 32), 32]
        assert max(stored(2).values()) < 1.01 * CHUNK_BYTES / 4
        assert_served(2, bits_of=2)

    assert cli("rollback", 1, "--config", local.config_path).returncode == 0
    assert sorted(stored(3)) == [0, *range(16, 32), 32]
    assert_served(3, bits_of=1)

    with weightrelay.Publisher(local.config_path, after_rollback=3) as publisher:
        assert not publish("c").keyframe
        publish("a")
        last = publish("b").number
    assert_served(last, bits_of=last)
    wait_until(lambda: any(len(files_of(local, "us-relay-1", n, "k*")) == 12 for n in history))
    path = tmp_path / "head.safetensors"
    assert cli("export", "--config", local.config_path, "-o", path).returncode == 0
    assert path.read_bytes().endswith(history[last])
    assert cli("restore", "--config", local.config_path).returncode == 0
    assert_served(last + 1, bits_of=last)
