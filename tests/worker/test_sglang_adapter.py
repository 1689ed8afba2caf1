"""Which adapters an SGLang is given. The real server's tests show that it applies those."""

import json

import numpy as np
import pytest
from ml_dtypes import bfloat16

from tests.worker.test_sglang_fitness import load_of
from weightrelay.engines.sglang.adapter import Lora
from weightrelay.engines.sglang.settings import Settings
from weightrelay.errors import BadConfig, BadWeights
from weightrelay.weights.adapter import CONFIG_TENSOR, PREFIX
from weightrelay.worker.engine import Json

SERVER = {"enable_lora": True, "max_lora_rank": 2, "lora_target_modules": ["q_proj", "down_proj"]}


def lora_of(
    model: str, layer: str, server: Json = SERVER, rank: int = 2, dtype: str = "float32"
) -> Lora | None:
    config = json.dumps({"peft_type": "LORA", "r": 2, "lora_alpha": 4}).encode()
    others = (f"self_attn.{it}_proj" for it in "qkv")
    arrays: Json = {f"model.layers.0.{it}.weight": np.ones((4, 8), "f4") for it in (layer, *others)}
    arrays[CONFIG_TENSOR] = np.frombuffer(config, "u1")
    for factor, shape in ("A", (rank, 8)), ("B", (4, rank)):
        arrays[f"{PREFIX}model.layers.0.{layer}.lora_{factor}.weight"] = np.full(shape, 1 / 3, "f4")
    (load := load_of(arrays)).token = "a"
    return Lora.of(load, {"architectures": [model]}, Settings(server), dtype)


def test_a_part_of_a_group_is_filled_with_zeros() -> None:
    lora = lora_of("Qwen3MoeForCausalLM", "self_attn.v_proj")
    assert lora and (len(lora.layout.tensors), len(lora.data)) == (6, 2)
    assert lora.config["target_modules"] == ["k_proj", "q_proj", "v_proj"]


@pytest.mark.parametrize(
    ("model", "layer"),
    [
        ("Qwen3MoeForCausalLM", "mlp.experts"),
        ("Qwen3MoeForCausalLM", "mlp.gate"),
        ("Qwen3MoeForCausalLM", "mlp.down_proj"),
        ("GPT2LMHeadModel", "attn.c_attn"),
        ("FalconForCausalLM", "self_attention.dense"),
    ],
)
def test_what_sglang_might_skip_is_refused_with_what_to_do(model: str, layer: str) -> None:
    with pytest.raises(BadWeights, match="merge_lora=True"):
        lora_of(model, layer)


@pytest.mark.parametrize(
    "server", [{}, SERVER | {"max_lora_rank": 1}, SERVER | {"lora_target_modules": ["o_proj"]}]
)
def test_a_server_without_room_for_the_adapter_is_told_its_arguments(server: Json) -> None:
    with pytest.raises(BadConfig, match=r"--max-lora-rank 2 --lora-target-modules down_proj$"):
        lora_of("LlamaForCausalLM", "mlp.down_proj", server)


def test_factors_of_another_rank_than_their_configurations_are_refused() -> None:
    with pytest.raises(BadWeights, match="don't fit"):
        lora_of("LlamaForCausalLM", "mlp.down_proj", rank=3)


def test_fp32_factors_are_not_rounded_to_the_servers_dtype() -> None:
    with pytest.raises(BadConfig, match="--max-lora-rank 6"):
        lora_of("LlamaForCausalLM", "mlp.down_proj", dtype="bfloat16")
    server = SERVER | {"max_lora_rank": 6}
    lora = lora_of("LlamaForCausalLM", "mlp.down_proj", server, dtype="bfloat16")
    assert lora
    a, b = (
        np.frombuffer(lora.data[it.name], bfloat16).reshape(it.shape).astype("f4")
        for it in lora.layout.tensors
    )
    assert lora.config["lora_alpha"] / lora.config["r"] * b @ a == pytest.approx(4 / 9, rel=1e-4)


def test_ranks_and_scales_that_differ_become_one_with_nothing_rounded() -> None:
    config = {"peft_type": "LORA", "r": 2, "lora_alpha": 1, "rank_pattern": {"o_proj": 3}}
    arrays: Json = {CONFIG_TENSOR: np.frombuffer(json.dumps(config).encode(), "u1")}
    for layer, rank in ("model.layers.0.mlp.down_proj", 2), ("model.layers.0.self_attn.o_proj", 3):
        arrays[f"{layer}.weight"] = np.ones((4, 8), bfloat16)
        for factor, shape in ("A", (rank, 8)), ("B", (4, rank)):
            arrays[f"{PREFIX}{layer}.lora_{factor}.weight"] = np.ones(shape, bfloat16)
    (load := load_of(arrays)).token = "a"
    server = Settings(SERVER | {"max_lora_rank": 9, "lora_target_modules": ["all"]})
    lora = Lora.of(load, {"architectures": ["LlamaForCausalLM"]}, server, "bfloat16")
    assert lora and lora.config["r"] == lora.config["lora_alpha"] == 9
    factors = [
        np.frombuffer(bytes(lora.data[it.name]).ljust(it.size_bytes, b"\0"), bfloat16)
        .reshape(it.shape)
        .astype("f4")
        for it in lora.layout.tensors
    ]
    for a, b in factors[:2], factors[2:]:
        assert b @ a == pytest.approx(1, rel=1e-4)
