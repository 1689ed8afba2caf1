"""Whether a checkpoint is all of its model, on a machine that has no transformers."""

import itertools
import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from ml_dtypes import float8_e4m3fn
from safetensors.numpy import save_file

from tests.cluster.kit import assert_one_clear_line, cli
from tests.storage.test_checkpoint import INDEX, read, save
from weightrelay.errors import BadConfig, Corrupt, WeightRelayError
from weightrelay.files import whole
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.tensors import OnDisk

Shapes = dict[str, tuple[int, ...]]

CONFIG = {
    "architectures": ["MixtralForCausalLM"],
    "tie_word_embeddings": False,
    "time_step_limit": [0, float("inf")],  # transformers 4 writes this as Infinity.
    **{"vocab_size": 40, "hidden_size": 8, "intermediate_size": 16, "num_attention_heads": 2},
    **{"num_hidden_layers": 2, "num_local_experts": 4},
}
LAYER: Shapes = {"norm": (8,), "self_attn.q_proj": (8, 8), "self_attn.o_proj": (8, 8)}
LAYER |= {f"mlp.experts.{it}.down_proj": (8, 16) for it in range(4)}
MODEL: Shapes = {"embed.weight": (40, 8), "norm.weight": (8,), "lm_head.weight": (40, 8)}
MODEL |= {f"model.layers.{at}.{n}.weight": it for at in (0, 1) for n, it in LAYER.items()}


@pytest.fixture(autouse=True)
def without_transformers(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(whole, "faults_in_loading", lambda *_: None)


def write(folder: Path, shapes: Shapes, config: Any = CONFIG, dtype: Any = np.float32) -> Path:
    (save(folder) / "config.json").write_text(json.dumps(config))
    arrays = {n: np.ones(it, dtype if ".mlp." in n else np.float32) for n, it in shapes.items()}
    save_file(arrays, folder / "model.safetensors")
    return folder


def publishable(path: Path, **options: bool) -> bool:
    with TensorFiles(path, **options) as files:
        return bool(OnDisk(files).holdings)


def without(*words: str) -> Shapes:
    return {name: it for name, it in MODEL.items() if not any(word in name for word in words)}


def halved(word: str, axis: int, shapes: Shapes = MODEL) -> Shapes:
    chosen = {name: np.empty(it) for name, it in shapes.items() if word in name}
    return shapes | {name: np.array_split(it, 2, axis)[0].shape for name, it in chosen.items()}


@pytest.mark.parametrize(
    ("share", "reason"),
    [
        (halved("_proj", -1), "has 0.5 times the weights"),
        (halved("", 0), "has 0.5 times the weights"),
        (without("layers.1."), "has 1 of the 2 layers"),
        (without("experts.2", "experts.3"), "has 2 of the 4 experts"),
    ],
    ids=["tensors", "FSDP", "pipeline", "experts"],
)
def test_every_reader_refuses_what_is_certainly_a_share(
    tmp_path: Path, share: Shapes, reason: str
) -> None:
    assert publishable(write(tmp_path / "whole", MODEL))
    with pytest.raises(BadConfig, match=f"one rank's shard.*{reason}"):
        read(folder := write(tmp_path / "share", share))
    assert publishable(folder, whole=True)


@pytest.mark.parametrize(
    "shapes",
    [
        *map(without, ["embed", "lm_head", "layers.1.self_attn.q_proj", "0.mlp.experts.3"]),
        without("self_attn"),
        without("experts") | {f"model.layers.{at}.mlp.down_proj.weight": (8, 16) for at in (0, 1)},
        {name: it for name, it in MODEL.items() if name != "norm.weight"},
        *(halved(*it) for it in [("lm_head", 0), ("o_proj", 1), ("down_proj", 1)]),
    ],
)
def test_a_model_that_lacks_a_part_is_not_published(tmp_path: Path, shapes: Shapes) -> None:
    with pytest.raises(BadConfig, match="add --whole"):
        publishable(write(tmp_path / "model", shapes))


def test_a_tied_head_and_a_layer_that_only_drafts_may_be_there_or_not(tmp_path: Path) -> None:
    tied = CONFIG | {"tie_word_embeddings": True}
    for shapes in (MODEL, without("lm_head"), MODEL | {"model.layers.2.eh_proj.weight": (8, 16)}):
        assert publishable(write(tmp_path / "model", shapes, tied))


def test_quantised_weights_are_counted_as_they_are_packed(tmp_path: Path) -> None:
    config = CONFIG | {"quantization_config": {"quant_method": "gptq", "bits": 4}}
    experts = [name.removesuffix("weight") for name in MODEL if ".mlp." in name]
    packed: Shapes = without(".mlp.") | {f"{it}qweight": (2, 8) for it in experts}
    folder = tmp_path / "model"
    assert publishable(write(folder, packed, config, np.int32))
    with pytest.raises(BadConfig, match=r"has 0\.5 times"):
        publishable(write(folder, halved("qweight", 0, packed), config, np.int32))
    scales: Shapes = {f"{it}weight_scale": () for it in experts}
    assert publishable(write(folder, MODEL | scales, config, float8_e4m3fn))
    scales.popitem()
    with pytest.raises(Corrupt, match="no scales for"):
        publishable(write(folder, MODEL | scales, config, float8_e4m3fn))


@pytest.mark.parametrize(
    ("method", "ending", "shape", "dtype"),
    [
        ("bitsandbytes", "weight", (32, 1), np.float16),
        ("w4afp8", "weight", (8, 8), np.int8),
        ("torchao", "_weight_qdata", (8, 16), np.int8),
    ],
)
def test_other_quantised_forms_are_told_from_their_shares(
    tmp_path: Path, method: str, ending: str, shape: tuple[int, int], dtype: Any
) -> None:
    config = CONFIG | {"quantization_config": {"quant_method": method}}
    experts = [name.removesuffix("weight") for name in MODEL if ".mlp." in name]
    shapes: Shapes = without(".mlp.") | {it + ending: shape for it in experts}
    assert publishable(write(tmp_path / "model", shapes, config, dtype))
    with pytest.raises(BadConfig, match=r"has 0\.5 times"):
        publishable(write(tmp_path / "model", halved(".mlp.", 0, shapes), config, dtype))


@pytest.mark.parametrize("names", [("ep1", "ep2"), ("rank0", "rank1")])
def test_shapes_that_prove_a_whole_model_outweigh_its_names(
    tmp_path: Path, names: tuple[str, str]
) -> None:
    first, _ = (write(tmp_path / name, MODEL) for name in names)
    assert publishable(first)
    assert publishable((first / "model.safetensors").rename(first / "llama-tp8.safetensors"))


@pytest.mark.parametrize(("cut", "layers"), [(2, 2), (1, 1)], ids=["tensors", "pipeline"])
@pytest.mark.parametrize(
    "names",
    [
        ("transformer.h", "attn.c_proj", "mlp.c_proj"),
        ("gpt_neox.layers", "attention.dense", "mlp.dense_4h_to_h"),
        ("model.decoder.layers", "self_attn.out_proj", "fc2"),
    ],
)
def test_a_share_is_refused_under_other_names_than_llama_s(
    tmp_path: Path, names: tuple[str, str, str], cut: int, layers: int
) -> None:
    def write_share(cut: int, layers: int) -> Path:
        each = itertools.product(range(layers), zip(names[1:], (8, 32), strict=True))
        shapes: Shapes = {f"{names[0]}.{at}.{n}.weight": (it // cut, 8) for at, (n, it) in each}
        return write(tmp_path / "model", shapes, {"n_embd": 8, "n_head": 2, "n_layer": 2})

    assert publishable(write_share(1, 2))
    with pytest.raises(BadConfig, match="one rank's shard"):
        read(write_share(cut, layers))


@pytest.mark.parametrize("sizes", [{"intermediate_size": 32}, {"expand": 4}])
def test_a_model_without_attention_is_told_from_its_share(tmp_path: Path, sizes: Any) -> None:
    config = {"hidden_size": 8, "num_hidden_layers": 1} | sizes
    shapes: Shapes = {"backbone.layers.0.mixer.out_proj.weight": (8, 32)}
    assert publishable(write(tmp_path / "model", shapes, config))
    with pytest.raises(BadConfig, match=r"has 0\.5 times"):
        publishable(write(tmp_path / "model", halved("", 1, shapes), config))


@pytest.mark.parametrize("widths", [(8, 32), (2, 8), (4, 16), (16,)])
def test_a_model_that_can_t_be_checked_needs_the_user_s_word_to_be_published(
    tmp_path: Path, widths: tuple[int, ...]
) -> None:
    """Only the first is whole, but under unknown names no width proves that."""
    shapes: Shapes = {f"net.cells.{at}.of_{it}": (8, it) for at in (0, 1) for it in widths}
    config = {"hidden_size": 8, "intermediate_size": 32, "num_hidden_layers": 2}
    with pytest.raises(BadConfig, match=r"can't tell whether.*add --whole"):
        publishable(folder := write(tmp_path / "model", shapes, config))
    assert read(folder) and publishable(folder, whole=True)


def test_weights_whose_model_nothing_describes_need_no_word(tmp_path: Path) -> None:
    folder = write(tmp_path / "model", {"w": (3,)}, {"note": "no sizes"})
    assert publishable(folder)
    (folder / "config.json").unlink()
    assert publishable(folder)


@pytest.mark.parametrize("text", ["", '{"hidden_size": 8', "[]", "\ufeff{}"])
def test_a_configuration_that_transformers_can_t_read_is_not_published(
    tmp_path: Path, text: str
) -> None:
    (write(folder := tmp_path / "model", MODEL) / "config.json").write_text(text)
    with pytest.raises(Corrupt, match=r"config\.json as JSON"):
        publishable(folder)
    assert read(folder)


@pytest.mark.parametrize("value", ["2", 0, -1, 1.5, None, [], [1, 2], {}, {"a": 1}, 10**12])
def test_no_odd_setting_crashes_the_check(tmp_path: Path, value: object) -> None:
    verdicts = set()
    for key in [*CONFIG, "text_config", "per_layer_config", "layer_types", "quantization_config"]:
        try:
            verdicts.add(publishable(write(tmp_path / "model", MODEL, CONFIG | {key: value})))
        except WeightRelayError:
            verdicts.add(False)
    assert True in verdicts  # No check reads `time_step_limit`.


@pytest.mark.parametrize(
    ("numbers", "lacking"),
    [
        ((2, 3), "1-of-4.safetensors, m-4-of-4"),
        ((1, 2, 4), "3-of-4"),
        ((0, 1, 3), "2-of-4"),
        ((1, 2, 3, 4), None),
        ((0, 1, 2, 3), None),
        ((0, 1, 2, 3, 4), None),
    ],
)
def test_an_index_must_list_every_number_of_its_shards(
    tmp_path: Path, numbers: tuple[int, ...], lacking: str | None
) -> None:
    folder = save(tmp_path / "model", *(f"m-{it}-of-4.safetensors" for it in numbers), index=INDEX)
    if lacking:
        with pytest.raises(Corrupt, match=f"leaves out m-{lacking}.safetensors:"):
            read(folder)
    else:
        assert len(read(folder)) == len(numbers)


def test_the_commands_take_the_user_s_word(tmp_path: Path) -> None:
    share, delta = write(tmp_path / "model", without("layers.1.")), tmp_path / "delta"
    assert_one_clear_line(cli("hash", share), "add --whole")
    assert cli("diff", share, share, "-o", delta, "--whole").returncode == 0
    patched = cli("patch", share, delta, "-o", tmp_path / "new", "--whole")
    assert cli("hash", share, "--whole").stdout.strip() in patched.stdout.split()
