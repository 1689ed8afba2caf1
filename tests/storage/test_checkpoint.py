"""Which files of a folder are the model, and which folders may be half of two checkpoints."""

import itertools
import json
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from weightrelay.errors import BadConfig, Corrupt, WeightRelayError
from weightrelay.files import deltafile
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.weights import adapter

INDEX = "model.safetensors.index.json"
A, B = (f"model-0000{n}-of-00002.safetensors" for n in (1, 2))
TORCH = {"DCP_SHARDING_INFO": '{"w": {"saved_offsets": [0]}}', "DCP_VERSION": "1.0"}


def tick(folder: Path) -> None:
    """Waits until the file system's clock, which moves in steps, has moved."""
    (clock := folder.parent / "clock").touch()
    before = clock.stat().st_ctime_ns
    while clock.stat().st_ctime_ns == before:
        time.sleep(0.001)
        clock.touch()


def save(folder: Path, *names: str, index: str | None = None, step: int = 1) -> Path:
    """Each file holds one tensor, which has the file's name."""
    folder.mkdir(parents=True, exist_ok=True)
    for name in names:
        save_file({name: np.full(3, step)}, folder / name)
        tick(folder)
    if index:
        (folder / index).write_text(json.dumps({"weight_map": {it: it for it in names}}))
        tick(folder)
    return folder


def copy(source: Path, names: Iterable[str], folder: Path, *, keeps_times: bool = True) -> Path:
    folder.mkdir(exist_ok=True)
    for name in names:
        Path((shutil.copy2 if keeps_times else shutil.copy)(source / name, folder / "next")).rename(
            folder / name
        )
        tick(folder)
    return folder


def read(path: Path, known_hash: str | None = None) -> list[str]:
    with TensorFiles(path) as files:
        deltafile.check_finished(files, known_hash)
        return [tensor.name for tensor in files.layout.tensors]


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    return tmp_path / "model"


@pytest.mark.parametrize("is_sharded", [False, True])
def test_other_formats_and_variants_are_left_out_and_named(
    folder: Path, is_sharded: bool, caplog: pytest.LogCaptureFixture
) -> None:
    save(folder, "consolidated.safetensors", index="consolidated.safetensors.index.json")
    variant = "model.fp16-00001-of-00001.safetensors"
    save(folder, variant, index="model.safetensors.index.fp16.json")
    (folder / "._model.safetensors").write_bytes(b"left by macOS")
    names = [A, B] if is_sharded else ["model.safetensors"]
    save(folder, *names, index=INDEX if is_sharded else None)
    assert read(folder) == names
    assert f"leaves out consolidated.safetensors, {variant}" in caplog.text
    assert read(folder / "model.safetensors.index.fp16.json") == [variant]


def test_an_adapter_is_read_with_its_base_and_the_hash_covers_its_scale(folder: Path) -> None:
    factor, hashes = f"{adapter.PREFIX}up.lora_A.weight", set()
    save_file({factor: np.ones(3)}, save(folder) / adapter.ADAPTER_FILE)
    with pytest.raises(BadConfig, match="without its base"):
        read(folder)
    with pytest.raises(BadConfig, match=f"no {adapter.CONFIG_FILE}"):
        read(save(folder, A, B, index=INDEX))
    for alpha in (8, 16):
        config = {"peft_type": "LORA", "r": 4, "lora_alpha": alpha}
        (folder / adapter.CONFIG_FILE).write_text(json.dumps(config))
        assert set(read(folder)) == {A, B, factor, adapter.CONFIG_TENSOR}
        hashes.add(deltafile.hash_files(folder))
    assert len(hashes) == 2


def test_the_configuration_may_name_the_weights(folder: Path) -> None:
    save(folder, "model.safetensors", "ema.safetensors")
    (folder / "config.json").write_text('{"transformers_weights": "ema.safetensors"}')
    assert read(folder) == ["ema.safetensors"]


def test_an_index_whose_shards_a_later_save_deleted_is_passed_over(folder: Path) -> None:
    save(folder, A, B, index=INDEX)
    for name in (A, B):
        (folder / name).unlink()
    assert read(save(folder, "model.safetensors")) == ["model.safetensors"]


@pytest.mark.parametrize(
    "name", ["model.fp16.safetensors", "consolidated.safetensors", "lora_rank16.safetensors"]
)
def test_a_folder_s_only_model_may_have_another_name(folder: Path, name: str) -> None:
    assert read(save(folder, name)) == [name]


@pytest.mark.parametrize(
    ("names", "reason"),
    [
        (["model.fp16.safetensors", "model.bf16.safetensors"], "name the file or index"),
        ([A, B], "without their index"),
        (["a.safetensors", "b.safetensors"], "save it with one"),
        ([A], "without their index"),
        (["value_head.safetensors", "pytorch_model.bin"], "as pytorch_model.bin"),
        (["consolidated.safetensors", "config.json"], "but no model.safetensors"),
        (["model.fp16.safetensors", "config.json"], "but no model.safetensors"),
        (["reward_model.safetensors", "config.json"], "but no model.safetensors"),
        (["example-lora.safetensors", "model_index.json"], "a pipeline of several models"),
        (["model.safetensors", "adapter_model.bin"], "adapter"),
        (["__0_0.distcp", "__1_0.distcp"], "one rank's shard"),
        (["model_world_size_2_rank_0.pt"], "one rank's shard"),
    ],
)
def test_a_folder_that_leaves_a_doubt_is_refused(
    folder: Path, names: list[str], reason: str
) -> None:
    with pytest.raises(WeightRelayError, match=reason):
        read(save(folder, *names))


@pytest.mark.parametrize(
    "name",
    [
        "shard-00001-model-00001-of-00001.safetensors",
        "model-rank-0-part-0.safetensors",
        "rank1.safetensors",
        "model0-mp8.safetensors",
        "tp0_sharded_checkpoint.safetensors",
        "consolidated.00.safetensors",
    ],
)
def test_one_rank_s_file_is_refused_by_its_name(folder: Path, name: str) -> None:
    save(folder, name)
    (link := folder.parent / "latest.safetensors").symlink_to(folder / name)
    for path in (folder, folder / name, link):
        with pytest.raises(BadConfig, match="one rank's shard"):
            read(path)


def test_one_rank_s_folder_is_refused(tmp_path: Path) -> None:
    for name in ("mp_rank_00", "mp_rank_01", "llama-tp4", "llama-tp8"):
        save(tmp_path / name, "model.safetensors")
    with pytest.raises(BadConfig, match="one rank's shard"):
        read(tmp_path / "mp_rank_00")
    assert read(tmp_path / "llama-tp8")


def test_a_file_of_torch_s_is_whole_only_if_its_index_counts_no_other_bytes(folder: Path) -> None:
    folder.mkdir()
    save_file({"w": np.ones(3)}, path := folder / "model.safetensors", TORCH)
    for size_bytes in (None, 48, 24):
        if size_bytes:
            index = {"metadata": {"total_size": size_bytes}, "weight_map": {"w": path.name}}
            (folder / INDEX).write_text(json.dumps(index))
        if size_bytes != 24:
            with pytest.raises(BadConfig, match="one rank's shard"):
                read(path)
    assert read(path) == read(folder) == ["w"]


def test_one_shard_of_several_is_refused(tmp_path: Path) -> None:
    indexed = save(tmp_path / "indexed", "a.safetensors", "b.safetensors", index=INDEX)
    with pytest.raises(BadConfig, match="one of the 2 shards"):
        read(indexed / "a.safetensors")
    for name in (A, "model-00000-of-00001.safetensors"):
        with pytest.raises(BadConfig, match="one shard of several"):
            read(save(tmp_path / "bare", name) / name)


def test_a_tensor_that_the_index_lists_must_be_in_a_shard(folder: Path) -> None:
    save(folder, A, B)
    (folder / INDEX).write_text(json.dumps({"weight_map": {A: A, B: B, "lost": B}}))
    with pytest.raises(Corrupt, match="lists lost, which no shard has"):
        read(folder)


def test_a_clone_without_its_large_files_says_how_to_get_them(folder: Path) -> None:
    save(folder)
    (folder / "model.safetensors").write_text("version https://git-lfs.github.com/spec/v1\n")
    with pytest.raises(Corrupt, match="git lfs pull"):
        read(folder)


@pytest.mark.parametrize("keeps_times", [True, False])
@pytest.mark.parametrize("first", list(itertools.permutations([A, B, INDEX])))
def test_half_of_a_copy_over_an_older_checkpoint_is_refused(
    tmp_path: Path, first: list[str], keeps_times: bool
) -> None:
    old = save(tmp_path / "old", A, B, index=INDEX)
    for number, second in enumerate([[A], [B], [INDEX, A], [INDEX, B], [A, INDEX]]):
        folder = copy(old, first, tmp_path / str(number), keeps_times=keeps_times)
        new = save(tmp_path / "new", A, B, index=INDEX, step=2)
        copy(new, second, folder, keeps_times=keeps_times)
        with pytest.raises(Corrupt, match="half copied"):
            read(folder)
        with pytest.raises(Corrupt, match="half copied"):
            deltafile.diff(old, folder, tmp_path / "delta")
        with pytest.raises(Corrupt, match="has the hash"):
            read(folder, deltafile.hash_files(new))


@pytest.mark.parametrize("keeps_times", [True, False])
def test_a_finished_copy_needs_one_step_at_most(tmp_path: Path, keeps_times: bool) -> None:
    source = save(tmp_path / "source", A, B, index=INDEX)
    assert read(copy(source, [A, B, INDEX], tmp_path / "in order", keeps_times=keeps_times))
    folder = copy(source, [A, INDEX, B], tmp_path / "any", keeps_times=keeps_times)
    assert read(folder, deltafile.hash_files(source))
    follow_the_advice(folder)
    assert read(folder)


def follow_the_advice(folder: Path) -> None:
    with pytest.raises(Corrupt, match=r"half copied.*`touch ") as refusal:
        read(folder)
    subprocess.run(str(refusal.value).split("`")[1], shell=True, check=True)


@pytest.mark.parametrize("keeps_times", [True, False])
def test_a_copy_in_the_directory_s_order_that_stops_after_the_index_is_refused(
    tmp_path: Path, keeps_times: bool
) -> None:
    names = [f"model-{n}-of-11.safetensors" for n in range(1, 12)]
    old, new = (save(tmp_path / str(step), *names, index=INDEX, step=step) for step in (1, 2))
    assert read(old)
    folder = copy(old, [*sorted(names), INDEX], tmp_path / "a copy", keeps_times=keeps_times)
    assert read(folder)
    copy(new, [names[4], names[10], INDEX], folder, keeps_times=keeps_times)
    with pytest.raises(Corrupt, match="half copied"):
        read(folder)
    follow_the_advice(copy(new, [*reversed(names), INDEX], folder, keeps_times=keeps_times))
    assert read(folder)


@pytest.mark.parametrize("is_sharded", [False, True])
def test_the_older_checkpoint_is_not_taken_for_one_with_more_shards_that_is_arriving(
    folder: Path, is_sharded: bool
) -> None:
    names = [A, B] if is_sharded else ["model.safetensors"]
    save(folder, *names, index=INDEX if is_sharded else None)
    follow_the_advice(save(folder, "model-00001-of-00003.safetensors"))
    assert read(folder) == names


def test_links_of_which_only_some_lead_to_another_checkpoint_are_refused(folder: Path) -> None:
    old, new = (save(folder.parent / str(step), A, B, index=INDEX, step=step) for step in (1, 2))
    for name in (A, B, INDEX):
        (save(folder) / name).symlink_to(new / name)
    assert read(folder)
    tick(folder)
    (folder / A).unlink()
    (folder / A).symlink_to(old / A)
    with pytest.raises(Corrupt, match="half copied"):
        read(folder)


def publish(
    folder: Path, last_labels: dict[str, str], known_hash: str | None = None
) -> dict[str, str]:
    """Make a publisher's checks, and return the labels that it would give the version."""
    with TensorFiles(folder) as files:
        deltafile.check_finished(files, known_hash)
        files.check_all_replaced(last_labels)
        labels = files.arrivals.labels_after(last_labels)
    tick(folder)
    return labels


@pytest.mark.parametrize("keeps_times", [True, False])
def test_no_part_of_a_copy_over_a_published_checkpoint_passes_in_any_order(
    tmp_path: Path, keeps_times: bool
) -> None:
    names = [A, B, INDEX]
    parts = [it for count in (1, 2) for it in itertools.permutations(names, count)]
    for number, part in enumerate(parts):
        labels = publish(folder := save(tmp_path / str(number), A, B, index=INDEX), {})
        new = save(tmp_path / "new", A, B, index=INDEX, step=2)
        with pytest.raises(Corrupt, match="half copied"):
            publish(copy(new, part, folder, keeps_times=keeps_times), labels)
        assert publish(copy(new, names, folder, keeps_times=keeps_times), labels) != labels


def test_a_trainer_may_save_frozen_layers_into_one_folder_at_each_step(folder: Path) -> None:
    labels: dict[str, str] = {}
    for step in range(3):
        save(save(folder, A), B, step=step)
        (folder / INDEX).write_text(json.dumps({"weight_map": {A: A, B: B}}))
        labels = publish(folder, labels)
        assert publish(folder, labels) == labels


def test_a_copy_that_skips_a_frozen_shard_needs_one_step(folder: Path) -> None:
    labels = publish(save(folder, A, B, index=INDEX), {})
    copy(save(folder.parent / "new", A, B, index=INDEX), [B, INDEX], folder, keeps_times=False)
    assert publish(folder, labels, deltafile.hash_files(folder.parent / "new"))
    with pytest.raises(Corrupt, match=f"{B} is new since .* and {A} is not") as refusal:
        publish(folder, labels)
    subprocess.run(str(refusal.value).split("`")[1], shell=True, check=True)
    assert publish(folder, labels)


def test_folders_that_are_published_in_turn_are_each_remembered(tmp_path: Path) -> None:
    labels: dict[str, str] = {}
    for name in "abcdefg":
        labels = publish(save(tmp_path / name, A, B, index=INDEX), labels)
    labels = publish(save(tmp_path / "single", "model.safetensors"), labels)
    assert len(labels["folders"].split()) == 7
    (link := tmp_path / "latest").symlink_to("d")
    with pytest.raises(Corrupt, match="half copied"):
        publish(copy(tmp_path / "g", [B, INDEX], link, keeps_times=False), labels)


@pytest.mark.parametrize("size", [5, 17, 24])
def test_a_half_copy_is_refused_in_a_ring_of_folders(tmp_path: Path, size: int) -> None:
    labels: dict[str, str] = {}
    for number in range(size):
        labels = publish(save(tmp_path / str(number), A, B, index=INDEX), labels)
    new = save(tmp_path / "new", A, B, index=INDEX, step=2)
    with pytest.raises(Corrupt, match="half copied") as refusal:
        publish(copy(new, [B, INDEX], tmp_path / "0", keeps_times=False), labels)
    subprocess.run(str(refusal.value).split("`")[1], shell=True, check=True)
    assert publish(tmp_path / "0", labels)


def test_a_half_copy_is_refused_in_a_folder_that_is_reused_under_a_new_name(tmp_path: Path) -> None:
    labels = publish(save(tmp_path / "1", A, B, index=INDEX), {})
    folder = (tmp_path / "1").rename(tmp_path / "2")
    assert publish(folder, labels)
    new = save(tmp_path / "new", A, B, index=INDEX, step=2)
    with pytest.raises(Corrupt, match="half copied"):
        publish(copy(new, [B, INDEX], folder, keeps_times=False), labels)
    assert publish(copy(new, [A, B, INDEX], folder, keeps_times=False), labels)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W9: it looks like a save")
def test_a_copy_of_the_last_shard_and_the_index_over_what_was_never_published_is_refused(
    folder: Path,
) -> None:
    save(folder, A, B, index=INDEX)
    new = save(folder.parent / "new", A, B, index=INDEX, step=2)
    with pytest.raises(Corrupt, match="half copied"):
        read(copy(new, [B, INDEX], folder, keeps_times=False))


def test_shards_may_lie_in_a_subfolder(folder: Path) -> None:
    save(folder, A)
    save(folder / "mtp", B)
    (folder / INDEX).write_text(json.dumps({"weight_map": {A: f"./{A}", B: f"mtp/{B}"}}))
    assert read(folder) == [A, B]


def into_the_cache(source: Path, name: str, commit: str) -> Path:
    repository = source.parent / "models--lab--policy"
    blob = save(repository / "blobs") / (commit + str(len(name)) + name[10])
    shutil.copy(source / name, blob)
    (folder := repository / "snapshots" / commit).mkdir(parents=True, exist_ok=True)
    (folder / name).symlink_to(f"../../blobs/{blob.name}")
    return folder


def into_a_local_dir(source: Path, name: str, commit: str) -> Path:
    folder = copy(source, [name], source.parent / "local", keeps_times=False)
    (notes := folder / ".cache/huggingface/download").mkdir(parents=True, exist_ok=True)
    (notes / f"{name}.metadata").write_text(f"{commit}\netag\n{time.time()}\n")
    return folder


@pytest.mark.parametrize("download", [into_the_cache, into_a_local_dir])
def test_a_download_of_one_commit_is_whole_in_any_order(
    tmp_path: Path, download: Callable[[Path, str, str], Path]
) -> None:
    source = save(tmp_path / "hub", A, B, index=INDEX)
    for name in (INDEX, B, A):
        tick(folder := download(source, name, "first"))
    assert read(folder) == [A, B]
    (folder / A).write_bytes((source / A).read_bytes())
    with pytest.raises(Corrupt, match="half copied"):
        read(folder)
    for name in (INDEX, A):
        tick(folder := download(source, name, "second"))
    with pytest.raises(WeightRelayError):
        read(folder)


def test_a_download_of_the_next_commit_may_leave_a_frozen_shard_alone(tmp_path: Path) -> None:
    source = save(tmp_path / "hub", A, B, index=INDEX)
    for name in (A, B, INDEX):
        tick(folder := into_a_local_dir(source, name, "first"))
    labels = publish(folder, {})
    for name in (B, INDEX):
        tick(into_a_local_dir(source, name, "second"))
    with pytest.raises(Corrupt, match="half copied"):
        publish(folder, labels)
    (folder / f".cache/huggingface/download/{A}.metadata").write_text("second\n")
    assert publish(folder, labels)


def test_an_index_that_leaves_out_one_of_its_shards_is_refused(folder: Path) -> None:
    with pytest.raises(Corrupt, match=f"leaves out {B}"):
        read(save(save(folder, B), A, index=INDEX))


@pytest.mark.parametrize("name", ["sft-ep1-step40.safetensors", "step_5_of_10.safetensors"])
def test_a_name_may_count_epochs_and_steps(folder: Path, name: str) -> None:
    assert read(save(folder, name)) == read(folder / name) == [name]


def test_folders_of_epochs_are_no_ranks(tmp_path: Path) -> None:
    first, _ = (save(tmp_path / name, "model.safetensors") for name in ("ep1", "ep2"))
    assert read(first) == ["model.safetensors"]


@pytest.mark.xfail(strict=True, raises=Corrupt, reason="K97: it looks like half of a second copy")
def test_a_whole_copy_whose_index_came_first_is_read(folder: Path) -> None:
    source = save(folder.parent / "source", A, B, index=INDEX)
    assert read(copy(source, [INDEX, B, A], folder, keeps_times=False)) == [A, B]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K13: it is a whole base")
def test_a_copy_that_its_adapter_has_yet_to_reach_is_refused(folder: Path) -> None:
    names = "model.safetensors", adapter.ADAPTER_FILE, adapter.CONFIG_FILE
    with pytest.raises(WeightRelayError):
        read(copy(save(folder.parent / "source", *names), names[:1], folder))


@pytest.mark.parametrize(
    "names", [("rank8", "rank16"), ("rank1", "rank2", "rank4"), ("tp4", "tp8")]
)
def test_folders_of_a_sweep_are_no_ranks(tmp_path: Path, names: tuple[str, ...]) -> None:
    for folder in [save(tmp_path / name, "model.safetensors") for name in names]:
        assert read(folder) == ["model.safetensors"]


@pytest.mark.parametrize(
    "names", [("rank8", "rank9"), ("rank0", "rank4"), ("tp_rank_2", "tp_rank_4")]
)
def test_the_folders_of_some_of_the_ranks_are_refused(
    tmp_path: Path, names: tuple[str, ...]
) -> None:
    for folder in [save(tmp_path / name, "model.safetensors") for name in names]:
        with pytest.raises(BadConfig, match="by its name"):
            read(folder)
