"""Patches real vLLM engines, and compares them with engines that started on the patched weights.

Servers take long to start, so these engines all run in this one process, under the worker's own
`Patches`. To try other cases: `python -m tests.engines.vllm_patches FOLDER RANKS CASE...`, which
writes FOLDER/findings.json.
"""

import asyncio
import json
import os
import secrets
import sys
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import torch
from safetensors.torch import load_file, save_file
from vllm import ModelRegistry
from vllm.model_executor.layers import utils as layers
from vllm.model_executor.models.qwen2 import Qwen2ForCausalLM

from tests.engines import models, plain_fp8
from tests.engines.patch_kit import GrowingPatch, copy_of, layout_of, step
from tests.engines.test_fp8 import quantize_as_vllm
from tests.engines.vllm_reloads import KINDS, answer, logprobs_of, start
from weightrelay.engines.patches import Observation, Patches
from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.integrations.vllm.wire import CPU_WORKER, RANK, UNPACKED_CPU_WORKER, Outcome
from weightrelay.publisher.files import read_files
from weightrelay.publisher.fp8.scheme import with_quantization
from weightrelay.worker.engine import Load

PATCHES = 20
_EXPERTS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
CASES: dict[str, tuple[str, dict[str, Any]]] = {
    "experts": ("qwen3_moe", _EXPERTS),  # Only if the first has experts can any.
    "dense": ("qwen2", {"num_key_value_heads": 1}),
    "tied": ("qwen3", {"tie_word_embeddings": True}),
    "llama": ("llama", {}),
    "gemma3": ("gemma3_text", {}),
    "widened": ("qwen2", {}),  # The server computes in FP32.
    "fp8": ("qwen3", {}),  # in blocks, with a kernel that runs on any processor
    "packed": ("qwen2", {}),  # by oneDNN, into memory that can't be seen
    "Hiding": ("qwen2", {}),
    "HidingAtAStep": ("qwen2", {}),
    "FailingOnProbes": ("qwen2", {}),
    "tiled": ("qwen2", {}),  # With AMX, small matrices are packed into ordinary tensors.
    "tiled fp8": ("qwen3", {}),  # with AMX's own kernel
    **{kind: (kind, KINDS[kind]) for kind in ("falcon_h1", "deepseek_v3", "gpt_oss")},
}
_pack = layers.dispatch_cpu_unquantized_gemm
_HIDDEN: dict[int, Any] = {}  # by model. No listing leads here.


class Hiding(Qwen2ForCausalLM):  # type: ignore[misc]
    """Its load keeps a copy of a weight where nothing can find it."""

    def load_weights(self, weights: Any) -> Any:
        def noting() -> Any:
            for name, tensor in weights:
                if name == "model.norm.weight":
                    _HIDDEN[id(self)] = self.hide(tensor)
                yield name, tensor

        return super().load_weights(noting())

    def hide(self, tensor: Any) -> Any:
        return tensor.float().clamp(0.5, 1.5)

    def compute_logits(self, hidden_states: Any) -> Any:
        if _HIDDEN.get(id(self)) is None:
            _HIDDEN[id(self)] = self.model.norm.weight.float().clone()
        return super().compute_logits((hidden_states * _HIDDEN[id(self)]).to(hidden_states.dtype))


class HidingAtAStep(Hiding):
    """Its first step after each load makes that copy."""

    def hide(self, tensor: Any) -> Any:
        return None


class FailingOnProbes(Qwen2ForCausalLM):  # type: ignore[misc]
    """One layer refuses made-up weights only as the reload ends, and leaves it half done."""

    def __init__(self, *, vllm_config: Any, prefix: str = "") -> None:
        super().__init__(vllm_config=vllm_config, prefix=prefix)
        layer = self.model.layers[0].self_attn.attn
        process = layer.process_weights_after_loading

        def check_and_process(dtype: Any) -> None:
            assert self.lm_head.weight.count_nonzero() > self.lm_head.weight.numel() / 2
            process(dtype)

        layer.process_weights_after_loading = check_and_process


class _Ranks:
    """Implements `engines.patches.Ranks` without a server."""

    server_id = "the only one"

    def __init__(self, engine: Any) -> None:
        self._engine, self._call = engine, engine.collective_rpc

    async def verdict(self, layout: str) -> str | None:
        said: str | None = self._call("weightrelay_verdict", args=(layout,))[0]
        return said

    async def load(self, load: Load, order: Order) -> str:
        named = {"hash": load.hash, "order": msgspec.to_builtins(order)}
        assert not any(self._call("weightrelay_load", args=(str(load.path),), kwargs=named))
        return msgspec.json.decode(self._call("weightrelay_outcome")[0], type=Outcome).refusal

    async def observe(self, load: Load) -> Observation:
        return _observe(self._engine)

    async def stage(self, offer: Offer) -> bool:
        return any(self._call("weightrelay_stage", args=(msgspec.to_builtins(offer),)))


def _observe(engine: Any) -> Observation:
    before = engine.collective_rpc("weightrelay_tensors")
    logprobs = logprobs_of(engine, list(range(40, 80)))
    after = enumerate(engine.collective_rpc("weightrelay_tensors"))
    kept = {
        f"{n} {at}": it for at, own in after for n, it in own.items() if before[at].get(n) == it
    }
    return Observation(logprobs, kept)


def _step(weights: dict[str, Any], seed: int) -> None:
    step(weights, seed)
    for tensor in weights.values():
        if tensor.dtype == torch.float8_e4m3fn:  # A step may have made a NaN.
            (bits := tensor.view(torch.uint8))[bits & 0x7F == 0x7F] -= 1


def _folder_for(root: Path, case: str) -> Path:
    kind, config = CASES[case]
    folder = models.save(models.tiny_model(1, kind, **config), root / case)
    if "fp8" not in case:
        return folder
    folder = models.edited(folder, root / f"{case}, quantized", quantize_as_vllm)
    layout = layout_of(load_file(folder / "model.safetensors"))
    files = with_quantization(read_files(folder), layout)
    (folder / "config.json").write_bytes(files["config.json"])
    return folder


def _options_for(root: Path, case: str, ranks: int) -> dict[str, Any]:
    layers.dispatch_cpu_unquantized_gemm = _pack
    options: dict[str, Any] = {"tensor_parallel_size": ranks, "worker_extension_cls": RANK}
    is_packed = case == "packed" or "tiled" in case
    options["worker_cls"] = CPU_WORKER if is_packed else UNPACKED_CPU_WORKER
    if case in globals():
        ModelRegistry.register_model(case, globals()[case])
        options["hf_overrides"] = {"architectures": [case]}
    if case == "widened":
        options["dtype"] = "float32"
    if case == "fp8":
        os.environ["USED_WEIGHTS"] = str(root)
        plain_fp8.register()
    return options


async def _finding(root: Path, case: str, ranks: int) -> object:
    folder, options = _folder_for(root, case), _options_for(root, case, ranks)
    engine = start(folder, load_format="dummy", **options)
    weights = copy_of(load_file(path := folder / "model.safetensors"))
    patches, own = Patches(), _Ranks(engine)
    load = Load("", 0, secrets.token_hex(8), path, layout_of(weights), memoryview(b""), folder, ())
    await patches.load(own, load)
    first, loads = answer(engine), set()
    for seed in range(PATCHES if case[0].islower() and case != "packed" else 2):
        old = copy_of(weights)
        _step(weights, seed)
        patch = GrowingPatch(root / "patch", old, weights, load.hash).publish()
        await patches.stage(own, patch)
        assert seed or answer(engine) == first
        save_file(weights, root / "next", {"format": "pt"})
        with path.open("r+b") as buffer:  # in place, as a worker writes it
            buffer.write((root / "next").read_bytes())
        await patches.load(own, load := replace(load, hash=secrets.token_hex(8), patch=patch))
        loads.add(patches.last_load)
    fresh = start(folder, **options)
    patched, right = _observe(engine), _observe(fresh)
    [reloaded, *_] = engine.collective_rpc(lambda it: it.weightrelay_patching._reloaded_tensors)
    return {
        "bits": patched.checksums.items() >= right.checksums.items(),
        "logprobs": patched.logprobs == right.logprobs and answer(engine) == answer(fresh) != first,
        "loads": sorted(loads),
        "reloaded": reloaded,
    }


def _findings(root: Path, ranks: int, cases: list[str]) -> dict[str, object]:
    found, has_amx = {}, layers.check_cpu_sgl_kernel
    for case in cases:
        takes_tiles = (lambda *_: False) if case == "packed" else has_amx
        with mock.patch.object(layers, "check_cpu_sgl_kernel", takes_tiles):
            found[case] = asyncio.run(_finding(root, case, ranks))
    return found


if __name__ == "__main__":
    _root = Path(sys.argv[1])
    _found = _findings(_root, int(sys.argv[2]), sys.argv[3:])
    (_root / "findings.json").write_text(json.dumps(_found))
    sys.stdout.flush()
    if sys.argv[2] == "1":
        os._exit(0)  # vLLM's engines are slow to shut down.
