"""`publish` judges a folder as transformers' real loader does, and reads the same weights."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from tests.publisher.reading import bits_of, published
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.files import dry_load, whole
from weightrelay.files.tensorfile import TensorFiles

Tensors = dict[str, Any]
Edit = Callable[[Path], object]

SINGLE, INDEX = "model.safetensors", "model.safetensors.index.json"
SIZES = {"hidden_size": 32, "num_hidden_layers": 4, "vocab_size": 64}
ATTENTION = {"intermediate_size": 48, "num_attention_heads": 4, "num_key_value_heads": 2}
KINDS: dict[str, dict[str, Any]] = {
    "llama": ATTENTION,
    "gemma3_text": ATTENTION | {"head_dim": 16},  # Its head is tied.
    "qwen3_moe": ATTENTION
    | {"num_experts": 4, "moe_intermediate_size": 8, "num_experts_per_tok": 2},
    "gpt2": {"n_head": 4},
    "mamba2": {"num_heads": 8, "head_dim": 8, "n_groups": 2, "state_size": 4},
    "rwkv": {},
}


def save(folder: Path, kind: str = "llama", seed: int = 0, **options: Any) -> Path:
    torch.manual_seed(seed)
    config = transformers.AutoConfig.for_model(kind, **SIZES, **KINDS[kind])
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(folder, **options)
    return folder


def loaded(folder: Path) -> Tensors | None:
    """Return what transformers loads, or None if it fails or would make up a part of the model."""
    try:
        model, report = transformers.AutoModelForCausalLM.from_pretrained(
            folder, output_loading_info=True
        )
    except Exception:
        return None
    return None if report["missing_keys"] else bits_of(model.state_dict())


def served(folder: Path, scratch: Path) -> Tensors | None:
    """Return what transformers loads from the version that the folder makes, or None if refused."""
    try:
        with TensorFiles(folder) as files:
            files.has_known_hash = True  # The edits have put the files' times out of order.
            version = published(files)
    except WeightRelayError:
        return None
    scratch.mkdir()
    shutil.copy(folder / "config.json", scratch)
    edit_json(scratch / "config.json", lambda it: it.pop("transformers_weights", None))
    tensors = {
        name: torch.frombuffer(bytearray(data), dtype=getattr(torch, kind)).reshape(shape)
        for name, (kind, shape, data) in version.items()
    }
    save_file(tensors, scratch / SINGLE)
    weights = loaded(scratch)
    assert weights, "it was published, but is no whole model"
    return weights


@pytest.fixture
def in_this_process(monkeypatch: pytest.MonkeyPatch) -> None:
    """A process for each case would take minutes."""
    monkeypatch.setattr(whole, "faults_in_loading", dry_load.dry_load)


def edit_json(path: Path, change: Callable[[Any], object]) -> None:
    change(content := json.loads(path.read_text()))
    path.write_text(json.dumps(content))


def edit_tensors(path: Path, change: Callable[[Tensors], Tensors]) -> None:
    tensors = {name: it.clone().contiguous() for name, it in change(load_file(path)).items()}
    path.unlink()
    save_file(tensors, path)


def shards(folder: Path) -> list[Path]:
    return sorted(folder.glob("model-*.safetensors"))


def relist(folder: Path, paths: list[Path], index: str = INDEX) -> None:
    places = {name: str(it.relative_to(folder)) for it in paths for name in load_file(it)}
    (folder / index).write_text(json.dumps({"metadata": {}, "weight_map": places}))


def configured(**settings: object) -> Edit:
    return lambda folder: edit_json(folder / "config.json", lambda it: it.update(settings))


def listing(name: str) -> Edit:
    def add(folder: Path) -> None:
        edit_json(
            folder / INDEX, lambda it: it["weight_map"].update({name: shards(folder)[0].name})
        )

    return add


def without_shards(*numbers: int, deletes: bool = True) -> Edit:
    def drop(folder: Path) -> None:
        lost = [shards(folder)[it] for it in numbers]
        relist(folder, [it for it in shards(folder) if it not in lost])
        for path in lost if deletes else ():
            path.unlink()

    return drop


def renamed(name_of: Callable[[int, int], str], skips: int = 0) -> Edit:
    def rename(folder: Path) -> None:
        (folder / "sub").mkdir()
        old = shards(folder)
        moved = [it.rename(folder / name_of(at, len(old))) for at, it in enumerate(old)]
        relist(folder, moved[skips:])

    return rename


def named_by_the_configuration(folder: Path) -> None:
    (folder / "sub").mkdir()
    (folder / INDEX).rename(folder / "sub/ema.safetensors.index.json")
    shutil.copy(save(folder.parent / "other", seed=1) / SINGLE, folder)
    configured(transformers_weights="sub/ema.safetensors.index.json", limit=float("inf"))(folder)


def as_in_the_hub_s_cache(folder: Path) -> None:
    (blobs := folder.parent / "blobs").mkdir()
    for number, path in enumerate(sorted(folder.iterdir())):
        path.rename(blobs / f"{number:040x}")
        path.symlink_to(f"../blobs/{number:040x}")


def with_a_lost_blob(folder: Path) -> None:
    as_in_the_hub_s_cache(folder)
    shards(folder)[1].resolve().unlink()


def with_leftovers(folder: Path) -> None:
    for path in shards(save(folder.parent / "other", seed=1, max_shard_size="50KB")):
        shutil.copy(path, folder)


def with_a_stale_index(folder: Path) -> None:
    save(folder, seed=1)
    relist(other := save(folder.parent / "other", max_shard_size="50KB"), shards(other))
    shutil.copy(other / INDEX, folder)


def with_a_broken_index_beside_a_single_file(folder: Path) -> None:
    (save(folder, seed=1) / INDEX).write_text("{")


def with_only_a_variant(folder: Path) -> None:
    (folder / INDEX).rename(folder / "model.safetensors.index.fp16.json")


SOUND: dict[str, Edit] = {
    "as saved": lambda _: None,
    "hub's cache": as_in_the_hub_s_cache,
    "leftover shards": with_leftovers,
    "stale index": with_a_stale_index,
    "broken index": with_a_broken_index_beside_a_single_file,
    "variant beside": lambda it: save(it, seed=1, variant="fp16"),
    "model in a subfolder": lambda it: save(it / "checkpoint-1", seed=1),
    "named weights": named_by_the_configuration,
    "index lists more": listing("model.rotary_emb.inv_freq"),
    "index lists less": lambda it: edit_json(it / INDEX, lambda x: x["weight_map"].popitem()),
    "shards in a subfolder": renamed(lambda at, _: f"sub/{at}.safetensors"),
    "counted from 0": renamed(lambda at, count: f"model-{at}-of-{count - 1}.safetensors"),
    "miscounted": renamed(lambda at, count: f"model-{at + 1}-of-{count + 5}.safetensors"),
    "named as ranks": renamed(lambda at, _: f"rank{at}.safetensors"),
    "fewer layers": configured(num_hidden_layers=3),
    "tied too": configured(tie_word_embeddings=True),
    "a subclass": configured(architectures=["LabPolicy"]),
}
BROKEN: dict[str, Edit] = {
    "no first and last shards": without_shards(0, -1),
    "no middle shard": without_shards(2),
    "unlisted shard": without_shards(-1, deletes=False),
    "unlisted and unnumbered": renamed(lambda at, _: f"part{at}.safetensors", skips=1),
    "deleted shard": lambda it: shards(it)[1].unlink(),
    "short shard": lambda it: shards(it)[1].write_bytes(shards(it)[1].read_bytes()[:-1]),
    "lost blob": with_a_lost_blob,
    "no index": lambda it: (it / INDEX).unlink(),
    "empty index": lambda it: (it / INDEX).write_text(""),
    "only a variant": with_only_a_variant,
    "empty configuration": lambda it: (it / "config.json").write_text(""),
    "lost named weights": configured(transformers_weights="ema.safetensors"),
    "more layers": configured(num_hidden_layers=5),
    "more tokens": configured(vocab_size=65),
    "more heads of keys": configured(num_key_value_heads=4),
    "biases": configured(attention_bias=True),
}


@pytest.mark.usefixtures("in_this_process")
@pytest.mark.parametrize("case", [*SOUND, *BROKEN])
def test_a_folder_is_judged_as_transformers_judges_it(tmp_path: Path, case: str) -> None:
    (SOUND | BROKEN)[case](folder := save(tmp_path / "model", max_shard_size="20KB"))
    expected = loaded(folder)
    assert (expected is not None) == (case in SOUND)
    assert served(folder, tmp_path / "version") == expected


def quarter(tensors: Tensors) -> Tensors:
    """Cut each matrix along its longer side, as tensor parallelism does."""
    return {
        name: it.chunk(4, it.shape.index(max(it.shape)))[0] if it.dim() == 2 else it
        for name, it in tensors.items()
    }


def first_stage(tensors: Tensors) -> Tensors:
    return {name: it for name, it in tensors.items() if ".2." not in name and ".3." not in name}


def first_rows(tensors: Tensors) -> Tensors:
    return {name: it.chunk(2)[0] for name, it in tensors.items()}


@pytest.mark.usefixtures("in_this_process")
@pytest.mark.parametrize("kind", KINDS)
def test_other_tensors_are_judged_as_transformers_judges_them(tmp_path: Path, kind: str) -> None:
    names = sorted(load_file((original := save(tmp_path / "original", kind)) / SINGLE))
    changes: list[Callable[[Tensors], Tensors]] = [dict, quarter, first_stage, first_rows]
    changes.append(lambda it: it | {"v_head.weight": torch.ones(1, 32)})
    changes.append(lambda it: {f"_orig_mod.{name}": each for name, each in it.items()})
    changes.append(lambda it: {name.partition(".")[2]: each for name, each in it.items()})
    for lost in [*names[:: len(names) // 6], names[-1]]:
        changes.append(lambda it, lost=lost: {n: it[n] for n in it.keys() - {lost}})  # type: ignore[misc]
    verdicts = set()
    for number, change in enumerate(changes):
        edit_tensors(shutil.copytree(original, folder := tmp_path / str(number)) / SINGLE, change)
        expected = loaded(folder)
        assert served(folder, tmp_path / f"version {number}") == expected, number
        verdicts.add(expected is None)
    assert verdicts == {False, True}


@pytest.mark.parametrize("kind", KINDS)
def test_without_transformers_no_share_passes_and_ordinary_models_do(
    tmp_path: Path, kind: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(whole, "faults_in_loading", lambda *_: None)
    original = save(tmp_path / "original", kind)
    assert (served(original, tmp_path / "version") is None) == (kind == "rwkv")
    for change in (quarter, first_stage, first_rows):
        folder = shutil.copytree(original, tmp_path / change.__name__)
        edit_tensors(folder / SINGLE, change)
        assert served(folder, tmp_path / "never") is None


def test_a_single_file_beside_live_shards_is_refused_since_engines_would_take_those(
    tmp_path: Path,
) -> None:
    folder = save(save(tmp_path / "model"), seed=1, max_shard_size="20KB")
    assert loaded(folder) == loaded(save(tmp_path / "older"))
    assert served(folder, tmp_path / "version") is None


def test_transformers_is_asked_in_another_process_and_only_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    edit_tensors((folder := save(tmp_path / "model", "rwkv")) / SINGLE, quarter)
    for _ in range(2):
        with pytest.raises(BadConfig, match="has the shape"), TensorFiles(folder) as files:
            files.prove_whole()
        monkeypatch.setattr(dry_load, "_ask", None)


@pytest.mark.usefixtures("in_this_process")
def test_a_model_with_its_own_code_and_the_stock_names_is_judged_by_the_loader(
    tmp_path: Path,
) -> None:
    folder = save(tmp_path / "model")
    configured(auto_map={"AutoModelForCausalLM": "modeling.Own"})(folder)
    edit_tensors(folder / SINGLE, lambda all: {n: it for n, it in all.items() if "k_proj" not in n})
    with pytest.raises(BadConfig, match=r"k_proj\.weight is missing"), TensorFiles(folder) as files:
        published(files)


@pytest.mark.usefixtures("in_this_process")
def test_a_subclass_with_another_head_is_whole(tmp_path: Path) -> None:
    config = transformers.LlamaConfig(**SIZES, **ATTENTION, tie_word_embeddings=False)
    transformers.LlamaForSequenceClassification(config).save_pretrained(tmp_path)
    configured(architectures=["RewardModel"])(tmp_path)
    with TensorFiles(tmp_path) as files:
        assert "score.weight" in published(files)
