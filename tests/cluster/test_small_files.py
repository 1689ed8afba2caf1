"""A model's configuration and tokenizer, carried by its versions."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

import weightrelay
from tests.cluster.kit import QUICK, assert_one_clear_line, cli, flip_byte, versions_on_disk
from tests.conftest import Launch
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.errors import BadWeights
from weightrelay.local.launcher import LocalCluster

WORKER = "us-worker-1"
# Random bytes don't compress, and these fill more than two chunks.
FILES = {
    "additional_chat_templates/tool_use.jinja": b"{{ tools }}",
    "config.json": b"{}",
    "empty": b"",
    "tokenizer.json": np.random.default_rng(1).bytes(2_500_001),
}


def weights(step: int) -> dict[str, np.ndarray]:
    # Bytes, under names on both sides of the files' prefix.
    return {
        "A": np.full(3, step, np.uint8),
        "w": np.ones(999, np.float32),
        "z": np.ones(5, np.uint8),
    }


def files_served(local: LocalCluster, version: int, name: str = WORKER) -> dict[str, bytes]:
    found: list[dict[str, bytes]] = []

    def look() -> bool:
        local.wait_for_version(version, [name])
        try:
            with weightrelay.attach(local.config_path, name).pin() as pinned:
                tensors = load_file(pinned.folder / "model.safetensors")
                assert tensors.keys() == pinned.tensors.keys() == weights(0).keys()
                found.append(pinned.files)
        except (weightrelay.Stale, weightrelay.PinRevoked):
            return False
        return True

    wait_until(look)
    return found[-1]


def test_files_cost_nothing_until_they_change_and_leave_the_hash_alone(launch: Launch) -> None:
    local = launch(settings=QUICK)
    with weightrelay.Publisher(local.config_path) as publisher:
        first = publisher.publish(weights(1), files=FILES)
        assert files_served(local, 1) == FILES
        assert publisher.publish(weights(2), files=FILES).size_bytes < 2000
        assert files_served(local, 2) == FILES
        for changed in (FILES | {"config.json": b"[]"}, FILES | {"config.json": b"[1]"}, {}):
            version = publisher.publish(weights(1), files=changed)
            assert version.hash == first.hash and version.size_bytes < 2000
            assert files_served(local, version.number) == changed
        for bad in ({"../escape": b""}, {"config.json": "text"}, "/no/such/folder"):
            with pytest.raises(BadWeights):
                publisher.publish(weights(1), files=bad)  # type: ignore[arg-type]
    shared = local.cluster.shm_dir(WORKER)
    assert sum(path.is_dir() for path in shared.iterdir()) == 2


def test_files_outlast_the_version_that_brought_them(launch: Launch) -> None:
    local = launch(workers=2, settings=replace(QUICK, keyframe_every=2))
    with weightrelay.Publisher(local.config_path) as publisher:
        version = publisher.publish(weights(0), files=FILES)
        while 1 in versions_on_disk(local, "store-1") or version.number < 5:
            assert version.number < 100
            version = publisher.publish(weights(version.number), files=FILES)
    with weightrelay.Publisher(local.config_path) as publisher:
        version = publisher.publish(weights(0), files=FILES)
    assert version.size_bytes < 2000
    assert files_served(local, version.number) == FILES

    local.wipe("us-worker-2")
    local.start("us-worker-2")
    assert files_served(local, version.number, "us-worker-2") == FILES
    assert "by peers" in local.log_path("us-worker-2").read_text()

    assert cli("restore", "--config", local.config_path).returncode == 0
    assert files_served(local, version.number + 1) == FILES


def test_of_many_ranks_the_first_gives_the_files(launch: Launch) -> None:
    local = launch(settings=QUICK)
    leader = f"127.0.0.1:{reserved_port()}"

    def train(rank: int) -> int:
        ranks, files = weightrelay.Ranks(rank, 2, leader), {"other": b"!"} if rank else FILES
        with weightrelay.Publisher(local.config_path, ranks=ranks) as publisher:
            publisher.publish(weights(1), step=1, files=files)
            return publisher.publish(weights(2), step=2, files=files).size_bytes

    with ThreadPoolExecutor(2) as pool:
        assert max(pool.map(train, range(2))) < 2000
    assert files_served(local, 2) == FILES


def test_a_file_that_rots_in_memory_is_repaired(launch: Launch) -> None:
    local = launch(settings=Settings(cutoff_s=3.0, scrub_pause_s=0.2))
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(weights(1), files=FILES)
    local.wait_for_version(1)
    for path in local.cluster.shm_dir(WORKER).glob("*/tokenizer.json"):
        flip_byte(path, 2_000_000)
    wait_until(lambda: files_served(local, 1) == FILES)


def test_a_folder_is_published_and_exported_whole(launch: Launch, tmp_path: Path) -> None:
    local, model, out = launch(settings=QUICK), tmp_path / "model", tmp_path / "out"
    config = ("--config", local.config_path)
    model.mkdir()
    save_file(weights(1), model / "model.safetensors")
    wanted = {name: FILES[name] for name in ("config.json", "tokenizer.json")}
    for name, data in (wanted | {"trainer_state.json": b"{}", "modeling.py": b""}).items():
        (model / name).write_bytes(data)
    known = cli("hash", model).stdout.strip()
    assert known and known in cli("publish", model, *config).stdout
    assert files_served(local, 1) == wanted

    assert cli("export", "--folder", "-o", out, *config).returncode == 0
    assert {path.name for path in out.iterdir()} == {*wanted, "model.safetensors"}
    assert {name: (out / name).read_bytes() for name in wanted} == wanted
    assert cli("hash", out).stdout.strip() == known
    assert_one_clear_line(cli("export", "--folder", "-o", out, *config), "new or empty")
    shutil.rmtree(out)
    assert "--folder" in cli("export", "-o", out, *config).stdout
    assert cli("hash", out).stdout.strip() == known

    assert known in cli("publish", model, "--no-files", *config).stdout
    assert files_served(local, 2) == {}


def test_new_files_are_no_change_of_the_weights(launch: Launch) -> None:
    local, weights = launch(workers=0, settings=QUICK), np.ones(100, np.float32)
    with weightrelay.Publisher(local.config_path) as publisher:
        for size_bytes in (2_000_000, 3_000_000):
            version = publisher.publish({"w": weights}, files={"tokenizer.json": bytes(size_bytes)})
        assert version.changed == 0
        wait_until(lambda: "0.00%" in cli("log", "--config", local.config_path).stdout)
        weights[:25] = 2
        assert publisher.publish({"w": weights}).changed == 0.25
