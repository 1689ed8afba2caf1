"""Gives vLLM versions that its model would not be, and notes what is said of each.

Servers take long to start, so these engines all run in this one process.
"""

import json
import os
import sys
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load_file
from vllm import ModelRegistry
from vllm.model_executor.models.qwen2 import Qwen2ForCausalLM

from tests.engines import models
from tests.engines.vllm_reloads import answer, load, start_on_dummies

EMBEDDING, ATTENTION = "model.embed_tokens.weight", "model.layers.1.self_attn"
BIAS = "model.layers.1.mlp.gate.e_score_correction_bias"


class _Own(Qwen2ForCausalLM):  # type: ignore[misc]
    """transformers has no such model. Its loader moves a tensor into a parameter of 8 bits, cuts a
    copy of another, and narrows a third once it is loaded."""

    def __init__(self, *, vllm_config: Any, prefix: str = "") -> None:
        super().__init__(vllm_config=vllm_config, prefix=prefix)
        self.register_buffer("table", torch.zeros(2, 2, dtype=torch.float8_e4m3fn))
        self.register_buffer("rows", torch.zeros(2))
        self.register_buffer("wide", torch.zeros(2, dtype=torch.float32))

    def load_weights(self, weights: Any) -> Any:
        def changed(name: str, it: Any) -> Any:
            if name == "table":
                return it.t().contiguous()
            return it.float()[:2] if name == "rows" else it

        loaded = super().load_weights((name, changed(name, it)) for name, it in weights)
        self.for_kernel = self.wide.bfloat16()
        return loaded


class _Requantizing(Qwen2ForCausalLM):  # type: ignore[misc]
    """It scales a tensor and rounds it to FP8, as vLLM does for some kernels on a GPU."""

    def load_weights(self, weights: Any) -> Any:
        loaded = super().load_weights(weights)
        self.for_kernel = (self.model.norm.weight * 4).to(torch.float8_e4m3fn)
        return loaded


class Stale(Qwen2ForCausalLM):  # type: ignore[misc]
    """It keeps a number that it has derived from its first weights, which no reload renews."""

    gain: float | None = None

    def compute_logits(self, hidden_states: Any) -> Any:
        self.gain = self.gain or float(self.model.norm.weight.abs().mean())
        return super().compute_logits(hidden_states * self.gain)


class Otherwise(Qwen2ForCausalLM):  # type: ignore[misc]
    """It has a constant where the configuration has a setting."""

    def __init__(self, *, vllm_config: Any, prefix: str = "") -> None:
        vllm_config.model_config.hf_config.rms_norm_eps = 1e-6
        super().__init__(vllm_config=vllm_config, prefix=prefix)


def _findings(root: Path) -> dict[str, str]:
    def begin(folder: Path, **options: object) -> tuple[Any, Path, dict[str, Any]]:
        return start_on_dummies(folder, **options), folder, load_file(folder / "model.safetensors")

    def give(case: str, changes: dict[str, Any]) -> None:
        def change(it: dict[str, Any]) -> None:
            it.update(changes)
            for name in [name for name, tensor in changes.items() if tensor is None]:
                del it[name]

        found[case] = load(engine, models.edited(folder, root / case, change))

    found: dict[str, str] = {}
    # Only if the first has experts can any.
    experts = {"n_routed_experts": 8, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
    model = models.tiny_model(1, "glm4_moe", n_group=1, topk_group=1, **experts)
    engine, folder, tensors = begin(models.save(model, root / "glm"), model_impl="transformers")
    give("no small buffer", {BIAS: None})
    give("a padded vocabulary", {EMBEDDING: torch.zeros(384, 256)})
    give("with its buffer", {})
    right = answer(engine)
    give("a layer for drafts", {"mtp_block.fc.weight": torch.ones(4, 4)})
    give("a layer for drafts, and more", {"mtp_block.fc.weight": torch.ones(4, 4), BIAS: None})
    give("a layer for drafts again", {"mtp_block.fc.weight": torch.ones(4, 4)})
    assert answer(engine) == right

    model = models.tiny_model(1, "cohere2", tie_word_embeddings=False, pad_token_id=None)
    engine, folder, tensors = begin(models.save(model, root / "cohere2"))
    give("a copy for a head", {"lm_head.weight": tensors[EMBEDDING].clone()})
    give("a trained head", {})
    give(
        "a bias of zeros",
        {
            "lm_head.weight": tensors[EMBEDDING].clone(),
            f"{ATTENTION}.o_proj.bias": torch.zeros(256),
        },
    )
    give(
        "a trained bias",
        {"lm_head.weight": tensors[EMBEDDING].clone(), f"{ATTENTION}.o_proj.bias": torch.ones(256)},
    )

    ModelRegistry.register_model("Own", _Own)
    plain = models.save(models.tiny_model(1), root / "plain")
    engine, folder, tensors = begin(plain, hf_overrides={"architectures": ["Own"]})
    table = {"table": torch.ones(2, 2, dtype=torch.bfloat16)}
    give("whole", table)
    right, keys = answer(engine), tensors[f"{ATTENTION}.k_proj.weight"]
    give("too fine", {"table": table["table"] + 2**-6})
    give("integers", table | {"model.norm.weight": torch.full([256], 1001)})
    give("more rows", table | {f"{ATTENTION}.k_proj.weight": torch.cat([keys, keys])})
    for case, count in ("a copy", 2), ("a copy with more rows", 3):
        give(case, table | {"rows": torch.ones(count, dtype=torch.bfloat16)})
    for case, value in ("narrowed", 0.5), ("narrowed and rounded", 0.3):
        give(case, table | {"wide": torch.full([2], value)})
    give("a value head", table | {"v_head.weight": torch.ones(1, 256)})
    give("another layer", table | {"model.layers.2.input_layernorm.weight": torch.ones(256)})
    give("whole again", table | {f"{ATTENTION}.rotary_emb.inv_freq": torch.rand(32)})
    assert answer(engine) == right

    ModelRegistry.register_model("Requantizing", _Requantizing)
    engine, folder, _ = begin(plain, hf_overrides={"architectures": ["Requantizing"]})
    for case, value in {"kept by FP8": 1.5, "changed by FP8": 1.55, "kept again": 1.25}.items():
        give(case, {"model.norm.weight": torch.full([256], value, dtype=torch.bfloat16)})

    # SHAPE has fewer heads of keys than of queries, which GPT-NeoX can't have.
    engine, folder, _ = begin(models.save(models.tiny_model(1, "gpt_neox"), root / "neox"))
    give("a foreign setting", {})
    unscaled = models.tiny_model(1, "gpt2", scale_attn_weights=False)
    engine, folder, _ = begin(models.save(unscaled, root / "gpt2"))
    give("an unheeded setting", {})
    return found


if __name__ == "__main__":
    Path(sys.argv[1], "findings.json").write_text(json.dumps(_findings(Path(sys.argv[1]))))
    os._exit(0)  # vLLM's engines are slow to shut down.
