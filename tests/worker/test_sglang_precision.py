"""Which versions an SGLang with no `--dtype` is given, by what it makes of config.json."""

import json
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from ml_dtypes import bfloat16

from weightrelay.errors import BadConfig, BadWeights
from weightrelay.integrations.sglang import _check_precision
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Json

BF16, FP32 = {"dtype": "bfloat16"}, {"dtype": "float32"}


def check(config: Json, more: Json | None = None, **server: str) -> None:
    arrays = {"w": np.ones(64, bfloat16), **(more or {})}
    dtypes = {it.array_name: it for it in DTYPES.values()}
    layout = Layout([Tensor(n, dtypes[it.dtype.name], it.shape) for n, it in arrays.items()])
    data = bytearray(layout.size_bytes)
    for name, array in arrays.items():
        memoryview(data)[layout.starts_bytes[name] :][: array.nbytes] = array.tobytes()
    load: Any = SimpleNamespace(layout=layout, data=memoryview(data))
    _check_precision(load, config, {"dtype": "auto", **server})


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
