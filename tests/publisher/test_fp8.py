"""Block-scaled FP8, without a cluster."""

import asyncio
import json
import re
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from ml_dtypes import bfloat16, float8_e4m3fn
from safetensors.numpy import save_file

from tests.codec.test_classes import every_isa
from tests.publisher.fp8_reference import ANY_WIDTH, Array, quantize, quantized
from tests.publisher.reading import Bits, published, read, tensors_of
from weightrelay import BadWeights, Rows
from weightrelay.codec import blocks
from weightrelay.codec.tables import Places
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.files import contents_of, without_quantization
from weightrelay.publisher.fp8.borders import Borders
from weightrelay.publisher.fp8.quantized import Quantized
from weightrelay.publisher.fp8.scheme import Quantize, scheme_of, with_quantization
from weightrelay.publisher.ranks.ownership import layout_of, make_plan
from weightrelay.publisher.ranks.replicas import extents_of
from weightrelay.publisher.torch.devices import Computed
from weightrelay.weights.layout import Layout

LAYER = "model.layers.0."
DOWN = f"{LAYER}mlp.down_proj.weight"
FORMS = ["fp8_block", "fp8_block_ue8m0"]


def matrix(rows: int, columns: int, dtype: Any = bfloat16) -> Array:
    """Its rows differ in size, so that each part of a block has a maximum of its own."""
    rng = np.random.default_rng([rows, columns])
    return (rng.normal(0, 0.02, (rows, columns)) * rng.lognormal(size=(rows, 1))).astype(dtype)


class Elsewhere(torch.Tensor):  # type: ignore[misc]
    """A subclass is read through torch, as a tensor on a device is."""


def on_device(array: Array) -> Any:
    words = torch.from_numpy(array.view(f"i{array.itemsize}"))
    return words.view(getattr(torch, array.dtype.name)).as_subclass(Elsewhere)


def bits(arrays: dict[str, Array]) -> Bits:
    return {name: (it.dtype.name, it.shape, it.tobytes()) for name, it in arrays.items()}


def fp8(weights: Any, dtype: object = None, form: str = "fp8_block") -> Bits:
    return published(weights, dtype, quantize=dict.fromkeys(ANY_WIDTH, form))


def ramps_of_every_bf16() -> Array:
    """Return blocks whose maxima lie at each edge of the arithmetic, above all smaller values."""
    edges = [0, 1, 0x38D1, 0x38D2, 0x38E0, 0x38E8, 0x38E9, 0x43E0, 0x43E1, 0x43E8, 0x43E9]
    maxima = [*edges, *range(0x3000, 0x4800, 97), 0x7F7F]
    ramps = (np.arange(it, it - 8192, -1).clip(0).astype(np.uint16) for it in maxima)
    words = np.concatenate([np.append(it, it | 0x8000) for it in ramps])
    return np.asarray(words.reshape(-1, 128).view(bfloat16))


def layout_from(*ranks: dict[str, tuple[int, ...]], how: Quantize = "fp8_block") -> Layout:
    shards = ({name: np.zeros(it, bfloat16) for name, it in shapes.items()} for shapes in ranks)
    return layout_of([Quantized(tensors_of(it, None), scheme_of(how)).holdings for it in shards])


def chosen(layers: dict[str, tuple[int, ...]], how: Quantize = "fp8_block") -> set[str]:
    layout = layout_from({f"{LAYER}{name}.weight": it for name, it in layers.items()}, how=how)
    names = (it.name for it in layout.tensors if it.dtype.bits == 8)
    return {it.removeprefix(LAYER).removesuffix(".weight") for it in names}


@pytest.mark.parametrize("dtype", [bfloat16, np.float16, np.float32, np.float64])
@pytest.mark.parametrize("shape", [(1, 1), (128, 128), (129, 1), (3, 257), (1111, 1999)])
@pytest.mark.parametrize("form", FORMS)
def test_every_kernel_gives_the_reference_s_bits(
    shape: tuple[int, int], dtype: Any, form: str
) -> None:
    weights = {DOWN: matrix(*shape, dtype), "lm_head.weight": matrix(9, 5, dtype).T}
    expected = bits(quantized(weights, [DOWN], form))
    for _ in every_isa():
        assert fp8(weights, form=form) == expected
    assert fp8({name: on_device(it) for name, it in weights.items()}, form=form) == expected


def test_only_a_full_device_leaves_the_work_to_the_host(monkeypatch: pytest.MonkeyPatch) -> None:
    masters = matrix(300, 300, np.float32)
    expected = bits(quantized({DOWN: masters.astype(bfloat16)}, [DOWN]))
    with monkeypatch.context() as patch:
        patch.delattr(Computed, "fetch")
        assert fp8({DOWN: on_device(masters)}, "bfloat16") == expected
    monkeypatch.setattr(torch.nn.functional, "pad", Mock(side_effect=torch.OutOfMemoryError))
    assert fp8({DOWN: on_device(masters)}, "bfloat16") == expected


@pytest.mark.parametrize("form", FORMS)
def test_every_finite_bf16_is_rounded_rightly_under_any_scale(form: str) -> None:
    """A maximum of 448 gives a scale of 1, and so every tie between two FP8 values."""
    given = {DOWN: ramps_of_every_bf16()}
    for _ in every_isa():
        assert fp8(given, form=form) == bits(quantized(given, [DOWN], form))
    assert fp8({DOWN: on_device(given[DOWN])}, form=form) == fp8(given, form=form)


def test_masters_views_torch_and_files_give_the_bits_of_the_bf16_weights(tmp_path: Path) -> None:
    masters = {DOWN: matrix(700, 1700, np.float32), "norm.weight": matrix(1, 9, np.float32)[0]}
    rounded = {name: it.astype(bfloat16) for name, it in masters.items()}
    expected = bits(quantized(rounded, [DOWN]))
    assert fp8(masters, "bfloat16") == expected
    assert fp8({name: np.asfortranarray(it) for name, it in rounded.items()}) == expected
    assert fp8({name: torch.tensor(it).bfloat16() for name, it in masters.items()}) == expected
    save_file(rounded, tmp_path / "model.safetensors")
    with TensorFiles(tmp_path) as files:
        assert fp8(files) == expected


@pytest.mark.parametrize("place", [np.asarray, on_device])
@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("form", FORMS)
def test_any_sharding_gives_the_same_bits(seed: int, place: Any, form: str) -> None:
    rng = np.random.default_rng(seed)
    whole = matrix(total := int(rng.integers(1, 900)), int(rng.integers(1, 3000)))
    cuts = rng.integers(0, total + 1, rng.integers(1, 12)) // (unit := rng.choice([1, 64])) * unit
    spans = list(pairwise([0, *sorted(cuts.tolist()), total]))
    shards = [{DOWN: Rows(place(whole[a:b]), start=a, total=total)} for a, b in spans]
    shards += [{}, {DOWN: Rows(whole[:0], start=total + 200, total=total)}]
    ranks = [Quantized(tensors_of(it, None), scheme_of({DOWN: form})) for it in shards]
    holdings = [it.holdings for it in ranks]
    make_plan(holdings)  # The scales' rows add up too.
    maxima = Borders(holdings).combine([asyncio.run(it.measure(None, 2)) for it in ranks])
    found = {DOWN: b"", f"{DOWN}_scale_inv": b""}
    for rank, own in zip(ranks, maxima, strict=True):
        rank.settle(own)
        for holding in rank.holdings:
            found[holding.name] += read(rank, extents_of([holding]))
    assert list(found.values()) == [it.tobytes() for it in quantize(whole, form)]


@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf, -np.inf, 3.4e38])
def test_a_weight_that_is_not_finite_is_refused_by_name(value: float) -> None:
    weights = {f"h.{n}.o_proj.weight": matrix(200, 200, np.float32) for n in range(3)}
    weights["h.1.o_proj.weight"][199, 199] = value
    for place in (np.asarray, on_device):
        with pytest.raises(BadWeights, match=r"'h.1.o_proj.weight' has a NaN or an infinity"):
            fp8({name: place(it) for name, it in weights.items()}, "bfloat16")


def test_only_known_projections_of_the_language_model_are_quantised() -> None:
    wanted = {"self_attn.o_proj", "mlp.experts.3.up_proj", "moe.experts.0.w2", "mlp.down_proj"}
    others = {"mlp.gate", "mlp.router", "mixer.x_proj", "o_proj.lora_A", "vision_tower.0.fc1"}
    assert chosen(dict.fromkeys(wanted | others, (128, 128)) | {"fc2": (0, 9)}) == wanted


def test_matrices_that_engines_join_are_quantised_together_or_not_at_all() -> None:
    layers = {f"a.{it}_proj": (128, 128) for it in "qkvo"}
    assert chosen({**layers, "a.v_proj": (70, 128)}) == set(layers)
    assert chosen({**layers, "a.k_proj": (64, 128)}) == {"a.o_proj"}
    assert chosen({**layers}, {"*v_proj*": None, "*": "fp8_block"}) == {"a.o_proj"}
    experts = {"m.experts.0.gate_proj": (192, 128), "m.experts.1.down_proj": (128, 192)}
    assert chosen({**layers, **experts}) == set(layers)
    parted = layout_from({"h.0.q_proj.weight": (128, 128)}, {"h.0.k_proj.weight": (64, 128)})
    with pytest.raises(BadWeights, match="which another rank doesn't quantise"):
        with_quantization({}, parted)


def test_short_blocks_of_columns_are_made_only_where_a_pattern_asks() -> None:
    layers: Any = {"o_proj": (128, 192), "down_proj": (192, 128)}
    assert chosen(layers) == {"down_proj"}
    assert chosen(layers, {"*o_proj*": "fp8_block", "*": "fp8_block"}) == set(layers)


def test_the_configuration_lists_every_matrix_that_is_kept() -> None:
    layout = layout_from({DOWN: (9, 128), f"{LAYER}mlp.gate.weight": (4, 9), "norm.weight": (9,)})
    given = {"config.json": b'{"a": 1}', "hf_quant_config.json": b"{}", "vocab.txt": b"a"}
    files = with_quantization(given, layout)
    config = json.loads(files["config.json"])
    assert (config["a"], set(files)) == (1, {"config.json", "vocab.txt"})
    assert config["quantization_config"]["ignored_layers"] == ["lm_head", f"{LAYER}mlp.gate"]
    assert with_quantization(files, layout) == files  # or each version would have new files
    with pytest.raises(BadWeights, match="not a JSON object"):
        with_quantization({"config.json": b"[]"}, layout)


@pytest.mark.parametrize(
    ("rows", "is_misread"), [(192, True), (960, True), (256, False), (100, False), (576, False)]
)
def test_transformers_is_sent_to_other_scales_only_if_it_would_silently_misread(
    rows: int, is_misread: bool
) -> None:
    """It fails by itself on 576 rows, which don't divide by their 5 scales."""
    files = with_quantization({"config.json": b"{}"}, layout_from({DOWN: (rows, 128)}))
    config = json.loads(files["config.json"])
    assert ("transformers_weights" in config) == is_misread
    assert config["quantization_config"].get("dequantize", False) == is_misread
    assert contents_of(files) == files
    assert json.loads(without_quantization(files)["config.json"]) == {}
    later = with_quantization(files, layout_from({DOWN: (128, 128)}))
    assert "transformers_weights" not in json.loads(later["config.json"])


def test_the_configuration_says_ue8m0_only_while_the_scales_are_powers_of_two() -> None:
    layout, files = layout_from({DOWN: (9, 128)}), {"config.json": b"{}"}
    for form, said in [("fp8_block_ue8m0", "ue8m0"), ("fp8_block", None)]:
        files = with_quantization(files, layout, scheme_of({"*.0.o_proj.*": None, "*": form}))
        assert json.loads(files["config.json"])["quantization_config"].get("scale_fmt") == said
    with pytest.raises(BadWeights, match="one kind of scale for a whole model"):
        scheme_of({DOWN: "fp8_block", "*": "fp8_block_ue8m0"})


@pytest.mark.parametrize(
    ("module", "rest", "shape"),
    [
        ("block_sparse_moe", "input_linear.weight", (2, 128, 128)),  # Granite
        ("moe", "up_proj.weight", (2, 128, 128)),  # Step-3
        ("block_sparse_moe", "experts.0.w2.weight", (128, 128)),  # MiniMax-M2
    ],
)
def test_experts_that_are_kept_are_listed_as_engines_name_them(
    module: str, rest: str, shape: tuple[int, ...]
) -> None:
    shapes = {f"{LAYER}o_proj.weight": (128, 128), f"{LAYER}{module}.{rest}": shape}
    how = {f"*.{module}.*": None, "*": "fp8_block"}
    if len(shape) > 2:
        with pytest.raises(BadWeights, match=re.escape(f"keep them with quantize={how}")):
            layout_from(shapes)
    files = with_quantization({"config.json": b"{}"}, layout_from(shapes, how=how))
    listed = json.loads(files["config.json"])["quantization_config"]["ignored_layers"]
    assert set(listed) == {"lm_head", f"{LAYER}{module}.experts", f"{LAYER}mlp.experts"}


@pytest.mark.parametrize(
    ("module", "names"),
    [
        ("visual.blocks.0.attn", ["qkv", "q_proj", "k_proj", "v_proj", "qkv_proj"]),  # Qwen2.5-VL
        ("vision_tower.layers.0.self_attn", ["out_proj", "proj"]),  # Gemma 3
        ("model.layers.1.self_attn", ["qkv_proj", "q_proj", "k_proj", "v_proj"]),
        ("model.layers.1.mlp", ["gate_up_proj", "gate_proj", "up_proj"]),
    ],
)
def test_a_matrix_that_is_kept_is_listed_as_sglang_looks_it_up(
    module: str, names: list[str]
) -> None:
    shapes: Any = {DOWN: (128, 128), f"{module}.{names[0]}.weight": (128, 128)}
    files = with_quantization({"config.json": b"{}"}, layout_from(shapes, how={DOWN: "fp8_block"}))
    listed = json.loads(files["config.json"])["quantization_config"]["ignored_layers"]
    assert set(listed) == {"lm_head", *(f"{module}.{it}" for it in names)}


@pytest.mark.parametrize(
    ("own", "vllms"),
    [
        (
            "vision_tower.encoder.layers.0.self_attn.q_proj",
            "vision_tower.vision_model.encoder.layers.0.self_attn.qkv_proj",
        ),
        ("model.visual.merger.gate_proj", "model.visual.merger.gate_up_proj"),
        ("thinker.visual.blocks.0.attn.q", "thinker.visual.blocks.0.attn.qkv"),
        ("language_model.model.model.layers.1.o_proj", "language_model.model.layers.1.o_proj"),
        ("model.layers.1.mamba.in_proj", "model.layers.1.mixer.in_proj"),
    ],
)
def test_it_is_also_listed_as_vllm_looks_it_up(own: str, vllms: str) -> None:
    shapes: Any = {DOWN: (128, 128), f"{own}.weight": (128, 128)}
    files = with_quantization({"config.json": b"{}"}, layout_from(shapes, how={DOWN: "fp8_block"}))
    assert vllms in json.loads(files["config.json"])["quantization_config"]["ignored_layers"]


@pytest.mark.parametrize(
    ("kind", "own", "vllms"),
    [
        ("falcon_h1", "model.layers.1.self_attn.o_proj", "model.layers.1.o_proj"),
        ("falcon_h1", "model.layers.1.mamba.in_proj", "model.5.mixer.in_proj"),
        ("zamba2", "model.layers.1.mamba_decoder.mamba.in_proj", "3.mixer.in_proj"),
        (
            "zamba2",
            "model.layers.1.shared_transformer.self_attn.linear_q_adapter_list.0.1",
            "model.linear_q_adapter.B",
        ),
        ("blip-2", "vision_model.encoder.layers.0.mlp.fc1", ".encoder.layers.0.mlp.fc1"),
        ("minicpm3", "model.layers.1.self_attn.q_a_proj", ""),
        ("whisper", "model.decoder.layers.1.fc1", ".decoder.layers.1.layers.mlp.fc1"),
        ("cosmos3_edge", "layers.1.self_attn.to_out", "language_model.model.layers.2.mixer.o_proj"),
    ],
)
def test_a_name_that_only_one_model_has_is_listed_for_it(kind: str, own: str, vllms: str) -> None:
    shapes: Any = {DOWN: (128, 128), f"{own}.weight": (128, 128)}
    for model in kind, "llama":
        config = {"model_type": model, "num_hidden_layers": 4, "hybrid_layer_ids": [1, 3]}
        files = {"config.json": json.dumps(config).encode()}
        files = with_quantization(files, layout_from(shapes, how={DOWN: "fp8_block"}))
        listed = json.loads(files["config.json"])["quantization_config"]["ignored_layers"]
        assert (vllms in listed) == (model == kind)


def test_layers_that_vllm_gives_one_name_are_quantised_alike() -> None:
    one, other = (f"model.layers.{it}.self_attn.q_a_proj.weight" for it in range(2))
    shapes: Any = dict.fromkeys([one, other, DOWN], (128, 128))
    files = {"config.json": b'{"model_type": "minicpm3"}'}
    advice = {"*.self_attn.*": None, "*": "fp8_block"}
    with pytest.raises(BadWeights, match=re.escape(f"quantize={advice}")):
        with_quantization(files, layout_from(shapes, how={one: None, "*": "fp8_block"}))
    for how in advice, "fp8_block":
        with_quantization(files, layout_from(shapes, how=how))


def test_integers_that_are_no_weights_do_not_pass_for_quantised_ones() -> None:
    weights = {"seed": np.ones(9, "u1"), "attn.bias": np.ones((2, 2), "u1"), DOWN: matrix(9, 9)}
    weights["routes"] = np.ones((2, 2), np.int64)
    assert fp8(weights) == bits(quantized(weights, [DOWN]))


def test_what_can_not_be_quantised_is_refused() -> None:
    for weights, words in [
        ({DOWN: matrix(4, 4, float8_e4m3fn)}, "quantised already"),
        ({f"{LAYER}o_proj.qweight": np.zeros((4, 4), np.int32)}, "quantised already"),
        ({f"{LAYER}mlp.experts.down_proj": np.zeros((2, 4, 4))}, "holds several experts"),
    ]:
        with pytest.raises(BadWeights, match=words):
            published(weights, quantize="fp8_block")
    with pytest.raises(BadWeights, match="nothing here can be quantised"):
        with_quantization({}, layout_from({"w": (128, 128)}))
    with pytest.raises(BadWeights, match="can't quantize to 'fp8'"):
        scheme_of("fp8")


@pytest.mark.parametrize(
    "run", [(3, 9, 0, 0, 0), (2, 0, 0, 0, 0), (2, 9, -1, 0, 0), (2, 1, 125, 0, 0), (2, 9, 0, 0, 1)]
)
def test_the_kernel_refuses_a_run_that_would_leave_its_buffers(run: tuple[int, ...]) -> None:
    runs, out = blocks.Runs(*np.array(run)[:, None]), memoryview(bytearray(4))
    with pytest.raises(ValueError, match=r"a run is|outside its buffer"):
        blocks.quantize(Places.whole([bytes(8)]), runs, np.ones(1, np.float32), out)
