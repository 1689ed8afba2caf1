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

import pytest
import torch
from safetensors.torch import load_file
from vllm import LLM, ModelRegistry, SamplingParams
from vllm.model_executor.models.qwen2 import Qwen2ForCausalLM

from tests.engines import models
from tests.engines.references import TOKENS, in_integers, reference
from weightrelay.integrations.vllm import rank
from weightrelay.integrations.vllm.wire import HALVED, OWN_FOLDER, RANK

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
_WINDOWED = {"sliding_window": 8, "layer_types": ["sliding_attention", "full_attention"]}
_SCALED = {"llama_4_scaling_beta": 0.1, "original_max_position_embeddings": 8}
_CORRECTED: dict[str, dict[str, Any]] = {
    "apertus": {},
    "cohere2": _WINDOWED | {"pad_token_id": None},
    "qwen2_moe": _WINDOWED | {"use_sliding_window": True, "mlp_only_layers": [0, 1]},
    "ministral3": {"rope_parameters": {"rope_type": "default", "rope_theta": 1e4} | _SCALED},
    "llama4_text": {
        **{"floor_scale": 8, "no_rope_layers": [1, 0], "intermediate_size_mlp": 512},
        **{"moe_layers": [], "interleave_moe_layer_step": 4},
    },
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


class _OfAPlugin(torch.nn.Module):  # type: ignore[misc]
    """A layer that is not vLLM's."""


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


def logprobs_of(engine: Any, tokens: list[int]) -> list[float]:
    asked = SamplingParams(max_tokens=1, prompt_logprobs=0)
    rows = engine.generate([{"prompt_token_ids": tokens}], asked)[0].prompt_logprobs
    return [it.logprob for row in rows[1:] for it in row.values()]


def _is_exact(root: Path, kind: str, **config: Any) -> bool:
    folder = models.save(models.tiny_model(1, kind, **config), root / kind)
    engine = start_on_dummies(folder, dtype="float32")
    assert not load(engine, folder)
    return logprobs_of(engine, TOKENS) == pytest.approx(reference(folder).exact, abs=1e-4)


def _first_sample(folder: Path) -> object:
    load(engine := start_on_dummies(folder), folder)
    asked = SamplingParams(max_tokens=16, ignore_eos=True)
    return engine.generate([{"prompt_token_ids": TOKENS}], asked)[0].outputs[0].token_ids


def _rot_that_is_seen(engine: Any) -> list[str]:
    def damage(model: Any) -> None:
        layer = model.model.layers[0].mlp.down_proj
        layer.lora_b_stacked[0].data.view(-1)[0] = 1
        layer.base_layer.weight = torch.nn.Parameter(torch.ones(256, 512).bfloat16(), False)
        layer.base_layer.quant_method.process_weights_after_loading(layer.base_layer)

    [before] = engine.collective_rpc("weightrelay_checksums")
    answer(engine)
    engine.apply_model(damage)
    [after] = engine.collective_rpc("weightrelay_checksums")
    # With AMX, the packed weight is also listed as a tensor of the layer's `cpu_linear`.
    changed = (it for it in before if before[it] != after[it] and ".cpu_linear." not in it)
    return sorted(it.partition("0.mlp.")[2] for it in changed)


def _differences(reloaded: Any, fresh: Any) -> list[str]:
    """Compares their answers, and their tensors as the self-check does."""

    def examine(engine: Any) -> tuple[object, dict[str, int]]:
        [before], said = engine.collective_rpc("weightrelay_tensors"), answer(engine)
        [after] = engine.collective_rpc("weightrelay_tensors")
        return said, {name: it for name, it in after.items() if before.get(name, it) == it}

    (one, own), (other, right) = examine(reloaded), examine(fresh)
    return ["answer"] * (one != other) + [it for it in right if own.get(it, right[it]) != right[it]]


def _slight_staleness(plain: Path) -> list[str]:
    """Copies that no answer depends on stand for a small error, or one in a sound encoder."""

    def derive(model: Any) -> None:
        norm = model.model.norm
        decay = norm.weight.data.float().exp()
        norm.mean, norm.decayed = float(decay.mean()), lambda given: given * decay

    reloaded, fresh = start_on_dummies(plain), start(plain, worker_extension_cls=RANK)
    for engine in reloaded, fresh:
        engine.apply_model(derive)
    assert not load(reloaded, plain)
    return sorted(_differences(reloaded, fresh))


def _rot_beside_the_parameters(engine: Any, folder: Path) -> list[str]:
    def damage(model: Any) -> None:
        layer = model.model.layers[0]
        layer.mamba.mamba.conv_weights.data[0, 0] *= -1
        layer.self_attn.rotary_emb.cos_sin_cache[1, 0] *= -1

    [before] = engine.collective_rpc("weightrelay_checksums")
    answer(engine)
    assert engine.collective_rpc("weightrelay_checksums") == [before]
    engine.apply_model(damage)
    [after] = engine.collective_rpc("weightrelay_checksums")
    with pytest.raises(MemoryError, match="rotary table"):
        load(engine, folder)
    engine.apply_model(damage)  # This undoes it, since the engines here share their tables.
    # Only on some processors is the convolution's copy apart from its parameter.
    changed = (it for it in before if before[it] != after[it])
    return sorted("convolution" if "conv" in it else it for it in changed)


def _draft_keeps_its_weights(plain: Path, draft: Path) -> bool:
    own = load_file(draft / "model.safetensors")["model.norm.weight"]
    asked = {"method": "draft_model", "model": str(draft), "num_speculative_tokens": 2}
    engine = start_on_dummies(plain, speculative_config=asked)
    assert not load(engine, plain)
    [held] = engine.collective_rpc(lambda it: it.model_runner.drafter.model.model.norm.weight)
    return bool(held.equal(own))


def _findings(root: Path) -> dict[str, object]:
    found: dict[str, object] = {}
    for kind, config in KINDS.items():
        first, second = (
            models.save(models.tiny_model(seed, kind, **config), root / f"{kind}-{seed}")
            for seed in (1, 2)
        )
        engine = start_on_dummies(first)
        fault = load(engine, first) or load(engine, second)
        fresh = start(second, worker_extension_cls=RANK)
        found[kind] = fault or _differences(engine, fresh) or True
        if kind == "falcon_h1":
            found["rot in buffers"] = _rot_beside_the_parameters(engine, second)

    first, second = (in_integers(seed, root) for seed in (1, 2))
    fault = load(engine := start_on_dummies(first), first) or load(engine, second)
    found["int8"] = fault or _differences(engine, start(second, worker_extension_cls=RANK)) or True
    known = reference(second)
    found["int8 by transformers"] = known.unknown or known.departure(logprobs_of(engine, TOKENS))
    found |= {kind: _is_exact(root, kind, **config) for kind, config in _CORRECTED.items()}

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

    found["slightly stale"] = _slight_staleness(plain)
    found["draft"] = _draft_keeps_its_weights(plain, root / "plain-2")
    found["samples differ"] = _first_sample(plain) != _first_sample(plain)
    engine = start_on_dummies(plain, enable_lora=True)
    found["rot"] = load(engine, plain) or _rot_that_is_seen(engine)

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
    (engine := start_on_dummies(plain)).apply_model(lambda it: it.add_module("own", _OfAPlugin()))
    found["untested with a plugin's layer"] = bool(engine.collective_rpc("weightrelay_untested")[0])
    return found


if __name__ == "__main__":
    Path(sys.argv[1], "findings.json").write_text(json.dumps(_findings(Path(sys.argv[1]))))
    os._exit(0)  # vLLM's engines are slow to shut down.
