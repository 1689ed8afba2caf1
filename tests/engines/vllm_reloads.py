"""Reloads layers that vLLM's own reload gets wrong, and compares them with a stock load.

Servers take long to start, so these engines all run in this one process.
"""

import json
import os
import shutil
import sys
from operator import methodcaller
from pathlib import Path
from typing import Any

import torch
from vllm import LLM, ModelRegistry, SamplingParams
from vllm.model_executor.models.qwen2 import Qwen2ForCausalLM

from tests.engines import models
from weightrelay.integrations.vllm import rank
from weightrelay.integrations.vllm.description import RANK
from weightrelay.integrations.vllm.server import HALVED, OWN_FOLDER

KINDS: dict[str, dict[str, Any]] = {
    "gpt_oss": {"num_local_experts": 4},  # Only if the first has experts can any.
    "falcon_h1": {"mamba_d_ssm": 256, "mamba_n_heads": 4, "mamba_d_state": 64},
    "deepseek_v3": {
        **{"n_routed_experts": 4, "num_experts_per_tok": 2, "n_group": 1, "topk_group": 1},
        **{"first_k_dense_replace": 1, "moe_intermediate_size": 128, "num_key_value_heads": 4},
        **{"q_lora_rank": 64, "topk_method": "noaux_tc", "scoring_func": "sigmoid"},
    },
    "phi": {"num_key_value_heads": 4},
}
_STARTED: list[Any] = []  # The end of one would take the others' process groups with it.


class _WithConstants(Qwen2ForCausalLM):  # type: ignore[misc]
    """One is alone in its layer, as an image's normalisation is. The other is beside a weight."""

    def __init__(self, *, vllm_config: Any, prefix: str = "") -> None:
        super().__init__(vllm_config=vllm_config, prefix=prefix)
        self.register_buffer("gain", torch.tensor(1.5))
        self.model.norm.register_buffer("shift", torch.linspace(-1, 1, 256))

    def compute_logits(self, hidden_states: Any) -> Any:
        return super().compute_logits(hidden_states * self.gain + self.model.norm.shift)


class _WithTrained(Qwen2ForCausalLM):  # type: ignore[misc]
    """One is alone in its layer. The other is beside a weight, and named as a router's bias is."""

    def __init__(self, *, vllm_config: Any, prefix: str = "") -> None:
        super().__init__(vllm_config=vllm_config, prefix=prefix)
        self.register_buffer("table", torch.zeros(64))
        self.model.norm.register_buffer("e_score_correction_bias", torch.zeros(64))


class _Writing(Qwen2ForCausalLM):  # type: ignore[misc]
    """Its loader changes a tensor that it is given."""

    def load_weights(self, weights: Any) -> Any:
        doubled = ((n, it.mul_(2) if n == "model.norm.weight" else it) for n, it in weights)
        return super().load_weights(doubled)


def start(folder: Path, **options: object) -> Any:
    sizes = {"kv_cache_memory_bytes": 1 << 27, "max_num_seqs": 4, "max_model_len": 512}
    engine = LLM(str(folder), enforce_eager=True, enable_prefix_caching=False, **sizes, **options)
    _STARTED.append(engine)
    return engine


def start_on_dummies(folder: Path, **options: object) -> Any:
    extension = f"{rank.__name__}.Rank"
    return start(folder, load_format="dummy", worker_extension_cls=extension, **options)


def load(engine: Any, folder: Path) -> str:
    return str(engine.collective_rpc("weightrelay_load", args=(f"{folder}/model.safetensors",))[0])


def answer(engine: Any) -> object:
    asked = SamplingParams(temperature=0, max_tokens=6, logprobs=0, ignore_eos=True)
    [made] = engine.generate([{"prompt_token_ids": list(range(40, 80))}], asked)[0].outputs
    return made.token_ids, made.cumulative_logprob


def _in_int8(seed: int, root: Path) -> Path:
    def quantize(tensors: dict[str, Any]) -> None:
        for name in [it for it in tensors if it.endswith("_proj.weight")]:
            scale = tensors[f"{name}_scale"] = tensors[name].float().abs().amax(1, True) / 127
            tensors[name] = (tensors[name] / scale).round().char()

    int8 = {"num_bits": 8, "type": "int", "symmetric": True}
    group = {"targets": ["Linear"], "weights": int8 | {"strategy": "channel", "dynamic": False}}
    group["input_activations"] = int8 | {"strategy": "token", "dynamic": True}
    how = {"quant_method": "compressed-tensors", "format": "int-quantized", "ignore": ["lm_head"]}
    plain = models.save(models.tiny_model(seed), root / f"plain-{seed}")
    path = models.edited(plain, root / f"int8-{seed}", quantize) / "config.json"
    added = {"quantization_config": how | {"config_groups": {"group_0": group}}}
    path.write_text(json.dumps(json.loads(path.read_text()) | added))
    return path.parent


def _findings(root: Path) -> dict[str, object]:
    found: dict[str, object] = {}
    for kind, config in KINDS.items():
        first, second = (
            models.save(models.tiny_model(seed, kind, **config), root / f"{kind}-{seed}")
            for seed in (1, 2)
        )
        engine = start_on_dummies(first)
        fault = load(engine, first) or load(engine, second)
        found[kind] = fault or answer(engine) == answer(start(second))

    first, second = (_in_int8(seed, root) for seed in (1, 2))
    fault = load(engine := start_on_dummies(first), first) or load(engine, second)
    found["int8"] = fault or answer(engine) == answer(start(second))

    engine = start_on_dummies(first, kv_cache_dtype="fp8")
    stock = answer(start(first, kv_cache_dtype="fp8"))
    found["fp8 cache"] = load(engine, first) or answer(engine) == stock
    scales = {f"model.layers.0.self_attn.{it}_scale": torch.tensor([0.003]) for it in "kv"}
    scaled = models.edited(first, root / "scaled", lambda it: it.update(scales))
    found["with its scales"] = load(engine, scaled) or answer(engine) != stock
    found["and without again"] = load(engine, first) or answer(engine) == stock

    ModelRegistry.register_model("WithConstants", _WithConstants)
    own, plain = {"hf_overrides": {"architectures": ["WithConstants"]}}, root / "plain-1"
    engine, stock = start_on_dummies(plain, **own), answer(start(plain, **own))
    found["constants"] = load(engine, plain) or answer(engine) == stock
    gained = models.edited(plain, root / "gained", lambda it: it.update(gain=torch.tensor(3.0)))
    found["one given"] = load(engine, gained) or answer(engine) == answer(start(gained, **own))
    found["and not again"] = load(engine, plain) or answer(engine) == stock

    ModelRegistry.register_model("WithTrained", _WithTrained)
    engine = start_on_dummies(plain, hf_overrides={"architectures": ["WithTrained"]})
    bias = {"model.norm.e_score_correction_bias": torch.ones(64)}
    table = {"table": torch.zeros(64)}  # A trained value may equal the default.
    for case, given in {"no bias": table, "no table": bias, "both": bias | table}.items():
        found[case] = load(engine, models.edited(plain, root / case, methodcaller("update", given)))

    sinks = "model.layers.1.self_attn.sinks"
    less = models.edited(root / "gpt_oss-1", root / "less", lambda it: it.pop(sinks))
    found["without sinks"] = load(_STARTED[0], less)

    engine = start_on_dummies(folder := root / "falcon_h1-1")
    engine.apply_model(lambda it: setattr(it, "copy", it.model.embed_tokens.weight.t().clone()))
    found["with a copy"] = load(engine, folder)

    for case, folder in {"unmoved": plain, "unmoved in MLA": root / "deepseek_v3-1"}.items():
        engine = start(folder, worker_extension_cls=RANK)
        engine.apply_model(lambda it: setattr(it, "copy", it.model.norm.weight.clone()))
        [fault] = engine.collective_rpc("weightrelay_load", args=(OWN_FOLDER + HALVED,))
        found[case] = fault or engine.collective_rpc("weightrelay_unmoved")[0]

    ModelRegistry.register_model("Writing", _Writing)
    own, buffer = {"hf_overrides": {"architectures": ["Writing"]}}, root / "buffer"
    engine = start_on_dummies(plain, **own)
    for version in plain, plain, root / "plain-2":  # in place, as in a worker's buffer
        fault = load(engine, shutil.copytree(version, buffer, dirs_exist_ok=True))
    found["writing"] = fault or answer(engine) == answer(start(version, **own))

    ours = (it for it in _STARTED if it.llm_engine.vllm_config.parallel_config.worker_extension_cls)
    untested = {it.collective_rpc("weightrelay_untested")[0].partition(" in ")[0] for it in ours}
    found["untested"] = sorted(it for it in untested if "Qwen2" in it or "Writing" in it)
    return found


if __name__ == "__main__":
    Path(sys.argv[1], "findings.json").write_text(json.dumps(_findings(Path(sys.argv[1]))))
    os._exit(0)  # vLLM's engines are slow to shut down.
