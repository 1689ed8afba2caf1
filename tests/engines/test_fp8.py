"""Engines behind real workers serve the FP8 that a BF16 trainer publishes."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import torch
import transformers
from safetensors.torch import load_file
from vllm.utils.deep_gemm import per_block_cast_to_fp8

import weightrelay
from tests.conftest import Launch
from tests.engines import models, vllm_fp8
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL
from tests.publisher.reading import bits_of, published
from weightrelay.config import EngineSettings

EXPERTS = {"num_experts": 4, "num_experts_per_tok": 4, "moe_intermediate_size": 128}
KEPT = "model.layers.0.self_attn."
PROMPT = list(range(40))


def quantize_as_vllm(tensors: dict[str, Any], kept: tuple[str, ...] = ()) -> None:
    for name in [it for it in tensors if it.endswith("_proj.weight") and not it.startswith(kept)]:
        with torch.compiler.set_stance("force_eager"):
            tensors[name], tensors[f"{name}_scale_inv"] = per_block_cast_to_fp8(tensors[name])


def round_as_vllm(tensors: dict[str, Any]) -> None:
    quantize_as_vllm(tensors, (KEPT,))
    for name in [it for it in tensors if f"{it}_scale_inv" in tensors]:
        tensors[name] = vllm_fp8.dequantized(tensors[name], tensors.pop(f"{name}_scale_inv"))


def joined_digests(folder: Path) -> Iterator[str]:
    """Of the matrices that vLLM must hold."""
    quantize_as_vllm(tensors := load_file(folder / "model.safetensors"))
    mlps = [(f"{n}.mlp", parts) for n in (0, 1) for parts in ("gate up", "down")]
    for module, parts in [*mlps, ("1.self_attn", "q k v"), ("1.self_attn", "o")]:
        names = [f"model.layers.{module}.{it}_proj.weight" for it in parts.split()]
        pair = (torch.cat([tensors[it + end] for it in names]) for end in ("", "_scale_inv"))
        yield vllm_fp8.digest(*pair)


def logprobs_by(folder: Path, tokens: list[int]) -> Any:
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    logits = model(torch.tensor([PROMPT + tokens])).logits[0, len(PROMPT) - 1 : -1]
    return logits.log_softmax(-1)[range(len(tokens)), tokens].detach()


@pytest.mark.parametrize(
    ("kind", "config"), [("qwen2", {}), ("llama", {"hidden_size": 200}), ("qwen3_moe", EXPERTS)]
)
def test_the_bits_are_those_of_vllm_s_quantiser(kind: str, config: Any, tmp_path: Path) -> None:
    (model := models.tiny_model(1, kind, **config)).save_pretrained(tmp_path)
    quantize_as_vllm(expected := load_file(tmp_path / "model.safetensors"))
    assert published(model, quantize="fp8_block") == bits_of(expected)


@pytest.mark.parametrize("engine", ["transformers", "vllm"])
def test_replies_come_from_each_version_s_fp8(launch: Launch, tmp_path: Path, engine: str) -> None:
    options, kind, config = dict[str, Any](), "qwen3_moe", dict[str, Any](EXPERTS)
    (used := tmp_path / "used").mkdir()
    if engine == "vllm":
        options, kind, config = kit.options("--enforce-eager"), "qwen2", {}
        path = f"{kit.ENVIRONMENT['PYTHONPATH']}:{vllm_fp8.install(tmp_path / 'plugin')}"
        options["environment"] = kit.ENVIRONMENT | {"PYTHONPATH": path, "USED_WEIGHTS": str(used)}
    local = launch(engine=EngineSettings(engine, MODEL, options=options))
    body = {"prompt": PROMPT, "temperature": 0, "max_tokens": 64, "logprobs": 0}
    body |= {"ignore_eos": True, "return_token_ids": True}
    how = {f"{KEPT}*": None, "*": "fp8_block"}
    with (
        weightrelay.Publisher(local.config_path) as publisher,
        kit.gateway_client(local, "us-worker-1") as http,
    ):
        for seed in (1, 2):
            model = models.tiny_model(seed, kind, **config)
            plain = models.save(model, tmp_path / str(seed))
            version = publisher.publish(model, files=plain, quantize=how)
            local.wait_for_version(version.number, timeout_s=kit.START_TIMEOUT_S)
            for record in used.iterdir():
                record.unlink()
            reply = http.post("/v1/completions", json=body).raise_for_status().json()
            assert reply["weights_hash"] == version.hash
            if engine == "vllm":
                assert {it.name for it in used.iterdir()} == set(joined_digests(plain))
            [choice] = reply["choices"]
            served = torch.tensor(choice["logprobs"]["token_logprobs"])
            rounded = models.edited(plain, tmp_path / f"{seed}-fp8", round_as_vllm)
            near, far = (
                (logprobs_by(it, choice["token_ids"]) - served).abs().mean()
                for it in (rounded, plain)
            )
            print(f"{engine} is {near:.4f} from FP8's logprobs, and {far:.4f} from BF16's")
            # vLLM computes in BF16, whose noise is about a quarter of what FP8 changes.
            assert near < (far if engine == "vllm" else far / 100)
