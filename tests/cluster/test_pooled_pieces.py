"""A delta of many small tensors travels in pooled pieces."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ml_dtypes
import numpy as np
from msgspec.structs import replace

import weightrelay
from tests.cluster.kit import QUICK, cli, files_of, served_by
from tests.conftest import Launch
from tests.ports import reserved_port
from tests.waiting import wait_until


def test_pooled_pieces_of_two_ranks_are_served_rolled_back_compacted_exported_and_restored(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(workers=2, settings=replace(QUICK, keyframe_every=4))
    rng, leader = np.random.default_rng(0), f"127.0.0.1:{reserved_port()}"
    history = {1: rng.integers(0x3C00, 0x3E00, (1500, 2048), np.uint16)}
    for number in 2, 3:
        history[number] = history[number - 1] + (rng.random((1500, 2048)) < 0.03)

    def train(rank: int) -> None:
        ranks = weightrelay.Ranks(rank, 2, leader)
        with weightrelay.Publisher(local.config_path, ranks=ranks) as publisher:
            for bits in history.values():
                rows = bits.view(ml_dtypes.bfloat16)
                publisher.publish({f"{i:04}": rows[i] for i in range(1500) if i // 100 % 2 == rank})

    def assert_served(number: int, bits_of: int) -> None:
        for worker in local.cluster.workers:
            assert served_by(local, worker.name, number) == (number, history[bits_of].tobytes())

    def magics(number: int) -> set[bytes]:
        paths = [path for n in (1, 2, 3) for path in files_of(local, f"store-{n}", number, "p*")]
        return {path.read_bytes()[:4] for path in paths}

    with ThreadPoolExecutor(2) as threads:
        list(threads.map(train, range(2)))
    assert_served(3, bits_of=3)
    assert magics(3) == {b"WRP2"}

    for number, good in (4, 2), (5, 3):
        assert cli("rollback", good, "--config", local.config_path).returncode == 0
        assert_served(number, bits_of=good)
        assert magics(number) == {b"WRP2"}
    wait_until(lambda: any(files_of(local, "us-relay-1", n, "k*") for n in (4, 5)))
    path = tmp_path / "head.safetensors"
    assert cli("export", "--config", local.config_path, "-o", path).returncode == 0
    assert path.read_bytes().endswith(history[3].tobytes())
    assert cli("restore", "--config", local.config_path).returncode == 0
    assert_served(6, bits_of=3)
