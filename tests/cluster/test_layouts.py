"""A slip in one publish must not take tensors or files away from the whole fleet."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

import weightrelay
from tests.cluster.kit import QUICK, assert_one_clear_line, cli
from tests.cluster.test_small_files import FILES, files_served, weights
from tests.conftest import Launch
from tests.ports import reserved_port
from weightrelay.errors import BadWeights, Corrupt, Missing
from weightrelay.files.tensorfile import TensorFiles

MORE = weights(1) | {"more": np.ones(2)}


def test_tensors_go_or_change_only_on_request(launch: Launch) -> None:
    config = launch(settings=QUICK).config_path
    mistakes = {
        "drops A, z; adds lora": {"w": weights(1)["w"], "lora": np.ones(2)},
        "reshapes w": weights(1) | {"w": np.ones((333, 3), np.float32)},
        "changes the dtype of w": weights(1) | {"w": np.ones(999)},
    }
    with weightrelay.Publisher(config) as publisher:
        publisher.publish(weights(1))
        with pytest.raises(BadWeights, match="drops"):
            publisher.submit({"lora": np.ones(2)}).result()
    with weightrelay.Publisher(config) as publisher:
        for words, mistake in mistakes.items():
            for keyframe in (False, True):
                with pytest.raises(BadWeights, match=f"{words}.*new_layout=True"):
                    publisher.publish(mistake, keyframe=keyframe)
        version = publisher.publish(MORE)
        assert (version.number, version.keyframe) == (2, False)
        assert publisher.submit({"lora": np.ones(2)}, new_layout=True).result().number == 3
    assert cli("rollback", 1, "--config", config).returncode == 0


def test_a_version_keeps_the_last_ones_files(launch: Launch, tmp_path: Path) -> None:
    local = launch(settings=QUICK)
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(weights(1), files=FILES)
        assert files_served(local, publisher.publish(weights(2)).number) == FILES
    (empty := tmp_path / "empty").mkdir()
    for keyframe in (False, True):
        with weightrelay.Publisher(local.config_path) as publisher:
            version = publisher.publish(weights(3), keyframe=keyframe, files=empty)
        assert files_served(local, version.number) == FILES
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(weights(4), files={})
        assert files_served(local, publisher.publish(weights(5)).number) == {}


def test_a_new_layout_never_keeps_files_silently(
    launch: Launch, caplog: pytest.LogCaptureFixture
) -> None:
    local = launch(settings=QUICK)
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(MORE, files=FILES)
        version = publisher.publish(weights(1), new_layout=True, keep_files=True)
        assert files_served(local, version.number) == FILES
        version = publisher.publish(weights(2), new_layout=True)  # which turns out not to be new
        assert files_served(local, version.number) == FILES
        assert "the files of" not in caplog.text

        assert publisher.publish(MORE).raw_bytes > len(FILES["tokenizer.json"])
        assert "keeping the files of version 3" in caplog.text
        assert files_served(local, publisher.publish(weights(1), new_layout=True).number) == {}
        assert f"leaving out the files of version 4 ({', '.join(sorted(FILES))})" in caplog.text


def test_files_that_the_stores_lost_come_from_memory_or_are_asked_for(launch: Launch) -> None:
    local = launch(settings=QUICK)
    stores = [store.name for store in local.cluster.stores]

    def lose(pattern: str) -> None:
        for store in stores:
            local.kill(store)
        for store in stores:
            for path in local.data_dir(store).glob(f"attempts/*/{pattern}"):
                path.unlink()
        for store in stores:
            local.start(store)

    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(weights(1), files=FILES)
        lose("*")
        assert files_served(local, publisher.publish(weights(2)).number) == FILES
    lose("p*")
    with weightrelay.Publisher(local.config_path) as publisher:
        save_file(weights(3), file := local.dir / "w.safetensors")
        assert_one_clear_line(cli("publish", file, "--config", local.config_path), "give them")
        with pytest.raises(Missing, match="give them again"):  # and not Fenced
            publisher.publish(weights(3))
        assert publisher.publish(weights(3), files=FILES).keyframe


def test_every_rank_hears_the_refusal_and_files_are_kept(launch: Launch) -> None:
    local = launch(settings=QUICK)
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(MORE, files=FILES)
    leader = f"127.0.0.1:{reserved_port()}"

    def train(rank: int) -> int:
        ranks = weightrelay.Ranks(rank, 2, leader)
        own = dict(list(weights(1).items())[rank::2])
        with weightrelay.Publisher(local.config_path, ranks=ranks) as publisher:
            with pytest.raises(BadWeights, match=r"drops more\."):
                publisher.publish(own, step=1)
            publisher.publish(own, step=1, new_layout=True, keep_files=True)
            return publisher.publish(own, step=2).number

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(train, range(2))) == [3, 3]
    assert files_served(local, 3) == FILES


def test_a_refused_command_does_not_fence_off_the_trainer(launch: Launch, tmp_path: Path) -> None:
    local, file = launch(settings=QUICK), tmp_path / "w.safetensors"
    command = ("publish", file, "--config", local.config_path)
    save_file(weights(1), file)
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish(MORE, files=FILES)
        assert_one_clear_line(cli(*command), "drops more. If that is meant")
        save_file({}, empty := tmp_path / "empty.safetensors")
        refused = cli("publish", empty, "--config", local.config_path, "--new-layout")
        assert_one_clear_line(refused, "at least one tensor")
        assert publisher.publish(MORE).number == 2
    assert cli(*command, "--new-layout", "--keep-files").returncode == 0
    assert cli(*command).returncode == 0
    assert files_served(local, 4) == FILES


def test_a_checkpoint_that_is_being_saved_again_is_not_published(
    launch: Launch, tmp_path: Path
) -> None:
    local, shards = launch(settings=QUICK), {name: f"{name}.safetensors" for name in "ab"}
    (folder := tmp_path / "latest").mkdir()
    for name, shard in shards.items():
        save_file({name: np.ones(3)}, folder / shard)
    (folder / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    original = cli("hash", folder).stdout.strip()

    with TensorFiles(folder) as files, weightrelay.Publisher(local.config_path) as publisher:
        with (folder / shards["a"]).open("r+b") as file:
            file.seek(-1, os.SEEK_END)
            file.write(b"!")
        with pytest.raises(Corrupt, match="changed while it was read"):
            publisher.publish(files)
    command = ("publish", folder, "--config", local.config_path)
    assert_one_clear_line(cli(*command), "half saved again")
    assert_one_clear_line(cli(*command, "--hash", original), "has the hash")
    changed = cli("hash", folder).stdout.strip()
    assert f"published version 1 {changed}" in cli(*command, "--hash", changed).stdout

    # A copy that brings only the last shard and the index leaves the order of a finished save.
    save_file({"b": np.zeros(3)}, folder / shards["b"])
    (folder / "model.safetensors.index.json").touch()
    with TensorFiles(folder) as files, weightrelay.Publisher(local.config_path) as publisher:
        assert_one_clear_line(cli(*command), "a.safetensors is not")
        with pytest.raises(Corrupt, match=r"a\.safetensors is not"):
            publisher.publish(files)
        for name, shard in shards.items():
            save_file({name: np.zeros(3)}, folder / shard)
        (folder / "model.safetensors.index.json").touch()
        with TensorFiles(folder) as finished:
            assert publisher.publish(finished).number == 2


def test_a_folder_with_an_adapter_beside_its_model_is_not_published(
    launch: Launch, tmp_path: Path
) -> None:
    (folder := tmp_path / "both").mkdir()
    for name in ("model", "adapter_model"):
        save_file({name: np.ones(3)}, folder / f"{name}.safetensors")
    refusal = cli("publish", folder, "--config", launch(settings=QUICK).config_path)
    assert_one_clear_line(refusal, "an adapter beside a model")
