"""Which versions an SGLang with no `--dtype` is given, by what it makes of config.json."""

import json
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from ml_dtypes import bfloat16, float8_e4m3fn

from weightrelay.errors import BadConfig, BadWeights
from weightrelay.integrations.sglang.engine import _check_folder, _check_precision
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json

BF16, FP32 = {"dtype": "bfloat16"}, {"dtype": "float32"}
PLAIN = {"w": np.ones(64, bfloat16)}


def load_of(arrays: Json) -> Any:
    dtypes = {it.array_name: it for it in DTYPES.values()}
    layout = Layout([Tensor(n, dtypes[it.dtype.name], it.shape) for n, it in arrays.items()])
    data = bytearray(layout.size_bytes)
    for name, array in arrays.items():
        memoryview(data)[layout.starts_bytes[name] :][: array.nbytes] = array.tobytes()
    return SimpleNamespace(layout=layout, data=memoryview(data), version=1, read_files=dict)


def check(config: Json, more: Json | None = None, **server: str) -> None:
    _check_precision(load_of(PLAIN | (more or {})), config, {"dtype": "auto", **server})


@pytest.mark.parametrize(
    "config",
    [
        BF16 | {"text_config": FP32},
        BF16 | {"text_config": BF16, "llm_config": {"torch_dtype": "float16"}},
        BF16 | {"thinker_config": FP32 | {"text_config": BF16}},
        BF16 | {"architectures": ["LlavaQwenForCausalLM"]},
    ],
)
def test_bf16_is_refused_where_sglang_picks_fp16(config: Json) -> None:
    with pytest.raises(BadConfig, match="would round bfloat16 weights to float16"):
        check(config)


@pytest.mark.parametrize(
    "config", [{"text_config": BF16}, BF16 | {"text_config": {}}, FP32 | {"model_type": "gemma2"}]
)
def test_bf16_is_taken_where_sglang_picks_it(config: Json) -> None:
    check(config)


def test_a_dtype_among_the_overrides_is_not_guessed() -> None:
    with pytest.raises(BadConfig, match="--dtype"):
        check(BF16, json_model_override_args=json.dumps(FP32))


def test_a_wide_tensor_is_refused_only_if_it_is_read_and_would_lose_bits() -> None:
    third = np.array([1, 1 / 3], "f4")
    check(BF16, {"self_attn.rotary_emb.inv_freq": third, "layer_scalar": np.array([1, 0.5], "f4")})
    with pytest.raises(BadWeights, match="may round layer_scalar"):
        check(BF16, {"layer_scalar": third})


def check_against_folder(folder: Path, own: Json, given: Json) -> None:
    """The version carries no files, so the server's count."""
    started_on = load_of(own)
    (folder / "model.safetensors").write_bytes(encode_header(started_on.layout) + started_on.data)
    _check_folder(load_of(given), folder)


@pytest.mark.parametrize("name", ["hf_quant_config.json", "config.json"])
def test_plain_weights_are_refused_if_sglang_s_folder_says_they_are_quantized(
    tmp_path: Path, name: str
) -> None:
    (tmp_path / "config.json").write_text("{}")
    (tmp_path / name).write_text(json.dumps({"quantization_config": {"quant_algo": "FP8"}}))
    with pytest.raises(BadWeights, match=f"not quantized, but SGLang's {name}"):
        check_against_folder(tmp_path, PLAIN, PLAIN)
    scale = {"w.weight_scale": np.ones(1, "f4")}
    quantized = scale | {"w": np.ones(64, float8_e4m3fn)}
    check_against_folder(tmp_path, quantized, quantized)
    with pytest.raises(BadWeights, match="would round w to F8_E4M3"):
        check_against_folder(tmp_path, quantized, scale | PLAIN)
