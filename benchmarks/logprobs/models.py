"""The real models that are measured, and the changes that are made to them."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import huggingface_hub
import peft
import torch
import transformers

NAMES = {
    "dense": "HuggingFaceTB/SmolLM2-135M-Instruct",
    "experts": "ibm-granite/granite-3.1-1b-a400m-instruct",
}
_FP8_MAX = 448.0
_BLOCK = 128


def folder_of(kind: str) -> Path:
    patterns = ["*.json", "model*.safetensors", "*.txt"]
    return Path(huggingface_hub.snapshot_download(NAMES[kind], allow_patterns=patterns))


def load(kind: str, dtype: str, **config: Any) -> Any:
    return transformers.AutoModelForCausalLM.from_pretrained(folder_of(kind), dtype=dtype, **config)


def with_lora(model: Any) -> Any:
    """Add the same random adapter every time. It moves logprobs by far more than rounding does."""
    model = peft.get_peft_model(model, peft.LoraConfig(r=8, target_modules="all-linear"))
    generator = torch.Generator().manual_seed(0)
    for name, parameter in model.named_parameters():
        if "lora_" in name:
            parameter.data.normal_(0, 0.025, generator=generator)
    return model.eval()


def in_fp8(model: Any, *, inputs_too: bool) -> Any:
    """Round the layers' weights in blocks, and with `inputs_too` their inputs, as on a GPU."""
    for name, weight in model.named_parameters():
        if ".layers." in name and weight.dim() > 1 and "router" not in name:
            for matrix in weight.data.view(-1, *weight.shape[-2:]):
                for rows in matrix.split(_BLOCK):
                    for block in rows.split(_BLOCK, dim=1):
                        block.copy_(_rounded(block, block.abs().max()))
    for name, module in model.named_modules() if inputs_too else ():
        if name.endswith(("_proj", ".experts")):
            module.register_forward_pre_hook(_round_input)
    return model


def _round_input(_: Any, inputs: Any) -> Any:
    groups = inputs[0].split(_BLOCK, dim=-1)
    rounded = [_rounded(it, it.abs().amax(-1, keepdim=True)) for it in groups]
    return torch.cat(rounded, dim=-1), *inputs[1:]


def _rounded(values: Any, largest: Any) -> Any:
    scale = largest.float().clamp(min=1e-12) / _FP8_MAX
    return ((values / scale).to(torch.float8_e4m3fn).float() * scale).to(values.dtype)


def _changing_logits(change: Callable[[Any], Any]) -> Any:
    model = load("dense", "bfloat16")
    model.lm_head.register_forward_hook(lambda _, __, logits: change(logits.float()))
    return model


def _scaled(factor: float, start: int = 0) -> Any:
    def scale(logits: Any) -> Any:
        logits[:, start:] *= factor
        return logits

    return _changing_logits(scale)


def _capped(cap: float) -> Any:
    return _changing_logits(lambda logits: cap * (logits / cap).tanh())


def _with_rope(**parameters: Any) -> Any:
    rope = {"rope_type": "default", "rope_theta": 1e5} | parameters
    return load("dense", "bfloat16", rope_parameters=rope)


def _with_window(tokens: int) -> Any:
    def mask(_: Any, given: Any, named: Any) -> Any:
        length = given[0].shape[1]
        band = torch.ones(length, length, dtype=torch.bool).tril().triu(1 - tokens)
        return given, named | {"attention_mask": band[None, None]}

    model = load("dense", "bfloat16")
    model.register_forward_pre_hook(mask, with_kwargs=True)
    return model


def _without_layer(index: int) -> Any:
    model = load("dense", "bfloat16")
    model.model.layers[index].mlp.down_proj.weight.data.zero_()
    return model


# Each makes a trainer that computes otherwise than the dense model's engines.
FAULTS: dict[str, Callable[[], Any]] = {
    **{f"logits x {it}": partial(_scaled, it) for it in (0.7, 0.9, 0.95, 0.97, 0.99, 1.05)},
    "logits x 0.8 after 128 tokens": partial(_scaled, 0.8, 128),
    "logits x 0.8 after 1,984 tokens": partial(_scaled, 0.8, 1984),
    "logits capped at 30": partial(_capped, 30),
    "GELU for SiLU": partial(load, "dense", "bfloat16", hidden_act="gelu"),
    "RoPE's base / 10": partial(_with_rope, rope_theta=1e4),
    "RoPE's base / 2": partial(_with_rope, rope_theta=5e4),
    "RoPE's base x 1.1": partial(_with_rope, rope_theta=1.1e5),
    "YaRN x 4": partial(_with_rope, rope_type="yarn", factor=4.0),
    "a sliding window of 1,024": partial(_with_window, 1024),
    "one MLP of 30 left out": partial(_without_layer, 15),
    "an adapter on one side": lambda: with_lora(load("dense", "bfloat16")),
    "the norms' epsilon / 10": partial(load, "dense", "bfloat16", rms_norm_eps=1e-6),
}
