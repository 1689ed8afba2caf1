"""Reloads each quantized format in SGLang's own loader, under our launcher's hooks, with no server.

SGLang takes this CPU for a GPU, so it builds and repacks its layers for Marlin, CUTLASS and
DeepGEMM. Only the repacking kernels are stand-ins, which give the real shapes. No token is made.
Some formats, and some models that derive or copy their weights, then take patches too.
"""

import importlib
import json
import math
import runpy
import sys
import sysconfig
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock, patch

import torch
from safetensors.torch import load_file, save_file

from tests.engines import models
from tests.engines.patch_kit import GrowingPatch, copy_of, step
from tests.ports import reserved_port
from weightrelay.integrations.patch_orders import Offer, Order
from weightrelay.integrations.sglang import patching
from weightrelay.integrations.sglang.wire import Manifest

Json = dict[str, Any]
FP8 = torch.float8_e4m3fn
EXPERTS: Any = {"num_experts": 2, "num_experts_per_tok": 2, "moe_intermediate_size": 256}
LATENT: Json = {
    **{"n_routed_experts": 4, "num_experts_per_tok": 2, "n_group": 1, "topk_group": 1},
    **{"first_k_dense_replace": 1, "moe_intermediate_size": 128, "num_key_value_heads": 4},
    **{
        "q_lora_rank": 64,
        "moe_layer_freq": 1,
        "topk_method": "noaux_tc",
        "scoring_func": "sigmoid",
    },
    "rope_parameters": {"rope_type": "yarn", "factor": 2, "original_max_position_embeddings": 1024},
}
PATCHED = "powers of two", "fp8 rows", "w8a8", "gptq"


def _compressed(form: str, weights: Json, inputs: Json | None = None) -> Json:
    group = {"targets": ["Linear"], "weights": weights | {"symmetric": True}}
    group["input_activations"] = inputs and weights | inputs  # type: ignore[assignment]
    how = {"quant_method": "compressed-tensors", "ignore": ["lm_head", "re:.*mlp.gate$"]}
    return how | {"format": form, "config_groups": {"group_0": group}}


_BY_TOKEN = {"strategy": "token", "dynamic": True}
_BY_ROW = {"num_bits": 8, "strategy": "channel"}
_BY_GROUP = {"num_bits": 4, "type": "int", "strategy": "group", "group_size": 128}
_FP8 = {"quant_method": "fp8", "activation_scheme": "dynamic"}
_FOUR_BITS = {"bits": 4, "group_size": 128}
CONFIGS: dict[str, Json] = {
    "blocks": _FP8 | {"weight_block_size": [128, 128]},
    "powers of two": _FP8 | {"weight_block_size": [128, 128]},
    "one scale": _FP8,
    "fp8 rows": _compressed("float-quantized", _BY_ROW | {"type": "float"}, _BY_TOKEN),
    "w8a8": _compressed("int-quantized", _BY_ROW | {"type": "int"}, _BY_TOKEN),
    "w4a16": _compressed("pack-quantized", _BY_GROUP),
    "gptq": _FOUR_BITS | {"quant_method": "gptq", "sym": True, "desc_act": True},
    "awq": _FOUR_BITS | {"quant_method": "awq", "zero_point": True},
}


def _made_up(form: str, rows: int, columns: int) -> Json:
    """Returns a layer's tensors in that format, with random values."""

    def words(*shape: int) -> Any:
        return torch.randint(-(2**31), 2**31, shape, dtype=torch.int32)

    weight, groups = (torch.randn(rows, columns) * 50).to(FP8), columns // 128
    if form in ("blocks", "powers of two"):
        scales = torch.rand(rows // 128, groups) / 100 + 0.001
        scales = scales if form == "blocks" else scales.log2().ceil().exp2()
        return {"weight": weight, "weight_scale_inv": scales}
    if form in ("one scale", "fp8 rows", "w8a8"):
        scales = torch.rand(1) if form == "one scale" else torch.rand(rows, 1)
        return {
            "weight": weight.view(torch.int8 if form == "w8a8" else FP8),
            "weight_scale": scales,
        }
    if form == "w4a16":
        packed = words(rows, columns // 8)
        parts = {"weight_packed": packed, "weight_scale": torch.rand(rows, groups).bfloat16()}
        return parts | {"weight_shape": torch.tensor([rows, columns])}
    parts = {"qzeros": words(groups, rows // 8), "scales": torch.rand(groups, rows).bfloat16()}
    if form == "awq":
        return parts | {"qweight": words(columns, rows // 8)}
    order = torch.randperm(columns, dtype=torch.int32) // 128
    return parts | {"qweight": words(columns // 8, rows), "g_idx": order}


def quantized(plain: Path, form: str, seed: int) -> Path:
    def quantize(tensors: Json) -> None:
        torch.manual_seed(seed)
        for name in [it for it in tensors if it.endswith("_proj.weight")]:
            parts = _made_up(form, *tensors.pop(name).shape)
            tensors |= {name.removesuffix("weight") + part: it for part, it in parts.items()}

    folder = models.edited(plain, plain.with_name(f"{plain.name} {form} {seed}"), quantize)
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | {"quantization_config": CONFIGS[form]}))
    return folder


def _for_marlin(packed: Any, perm: Any = None, size_k: int = 0, *_: Any, **__: Any) -> Any:
    return packed.flatten().roll(1).view(size_k // 16, -1)


def _experts_for_marlin(packed: Any, perm: Any, size_k: int, **_: Any) -> Any:
    return torch.stack([_for_marlin(it, None, size_k) for it in packed])


def _for_deep_gemm(scales: Any, mn: int) -> Any:
    exponents = (scales.view(torch.int32) >> 23).byte().repeat_interleave(128, -2)[..., :mn, :]
    padded = torch.nn.functional.pad(exponents, (0, -scales.shape[-1] % 4))
    return padded.view(torch.int32).mT.contiguous().mT


def _to_fp8(values: Any, scale: Any) -> tuple[Any, Any]:
    return (values / scale).to(FP8), scale


def _pose_as_blackwell() -> None:
    kinds = "sglang.srt.layers.quantization"
    kernels = "sglang.srt.hardware_backend.gpu.quantization"
    stand_ins = {
        "torch.cuda.get_device_capability": lambda *_: (10, 0),
        "torch.cuda.get_device_properties": lambda _: SimpleNamespace(multi_processor_count=8),
        f"{kinds}.marlin_utils.get_device_capability": lambda: (10, 0),
        f"{kinds}.awq.awq._is_cuda": True,
        f"{kinds}.fp8.scaled_fp8_quant": _to_fp8,
        f"{kinds}.fp8.cutlass_fp8_supported": lambda: False,
        f"{kernels}.awq_kernels.awq_marlin_moe_repack": _experts_for_marlin,
        f"{kinds}.utils.scaled_fp8_quant": _to_fp8,
        f"{kinds}.compressed_tensors.schemes.compressed_tensors_wNa16.gptq_marlin_repack": (
            _for_marlin
        ),
        f"{kernels}.gptq_kernels.gptq_marlin_repack": _for_marlin,
        f"{kernels}.awq_kernels.awq_marlin_repack": _for_marlin,
        f"{kinds}.fp8_utils.transform_scale_ue8m0": _for_deep_gemm,
        f"{kinds}.fp8.Fp8MoEMethod.is_deepgemm_moe_runner_backend_enabled": lambda *_: True,
        "sglang.srt.layers.deep_gemm_wrapper.ENABLE_JIT_DEEPGEMM": True,
        "sglang.srt.layers.deep_gemm_wrapper.DEEPGEMM_SCALE_UE8M0": True,
        "sglang.srt.model_loader.utils.get_device_sm": lambda: 100,
    }
    for name, stand_in in stand_ins.items():
        patch(name, stand_in, create=True).start()


class Started:
    """A model that SGLang has started on a folder."""

    def __init__(self, folder: Path) -> None:
        from sglang.srt.configs.device_config import DeviceConfig
        from sglang.srt.configs.load_config import LoadConfig
        from sglang.srt.configs.model_config import ModelConfig
        from sglang.srt.model_executor.model_runner_components.weight_updater import WeightUpdater
        from sglang.srt.model_loader import get_model

        config = ModelConfig(str(folder), dtype="bfloat16")
        how = {"load_config": LoadConfig(), "device_config": DeviceConfig("cpu")}
        self._model = get_model(model_config=config, **how)
        unused = ("update_model_fields", "recapture_cuda_graph", "get_model_runner")
        self._updater = WeightUpdater(
            **{"tp_rank": 0, "device": "cpu", "gpu_id": 0, "custom_weight_loaders": {}},
            **dict.fromkeys(unused, Mock()),
            model_config=config,
            get_model=lambda: self._model,
        )

    def load(self, folder: Path) -> str:
        """Returns why it has failed, if it has."""
        is_done, message = self._updater.update_weights_from_disk(str(folder), "safetensors")
        return "" if is_done else str(message)

    def try_patches(self, folder: Path) -> Any:
        """Takes the rank through its part of the trial. Returns the rank, or why it has refused."""
        rank = patching.Patching(self._model, torch.bfloat16, math.inf)
        rank.note_full_load(Order("layout"), "")
        for order in Order("layout", trial="begin"), Order("layout", trial="end"):
            if refusal := rank.carry_out(order, Manifest(), str(folder), ""):
                return refusal
        rank.forget()
        assert not self.load(folder)
        rank.note_full_load(Order("layout", verdict=""), "0")
        return rank

    def tensors(self) -> Iterator[tuple[str, Any]]:
        """Yields all that a kernel is given, which is what a CUDA graph would capture."""
        yield from self._model.named_parameters()
        yield from self._model.named_buffers()
        for name, layer in self._model.named_modules():
            scheme = getattr(layer, "scheme", None)
            for holder in layer, scheme, getattr(scheme, "kernel", None):
                for key, it in getattr(holder, "__dict__", {}).items():
                    if isinstance(it, torch.Tensor):
                        yield f"{name}.{key}", it


def _stored(tensor: Any) -> tuple[Any, ...]:
    data = tensor.data.contiguous().flatten().view(torch.uint8).numpy().tobytes()
    return tensor.shape, tensor.stride(), tensor.dtype, data


def outcome(plain: Path, form: str) -> str:
    first, second = quantized(plain, form, 1), quantized(plain, form, 2)
    broken = models.edited(
        second, second.with_name(f"{second.name} broken"), lambda it: it.update(_MISSHAPEN)
    )
    server = Started(first)
    captured = {name: it.data for name, it in server.tensors()}
    if not server.load(broken):
        return "a misshapen tensor was loaded"
    if any(it.shape != captured[name].shape for name, it in server.tensors()):
        return "a failed load has left it unpacked"
    for folder in second, first, second:
        if failure := server.load(folder):
            return failure
        fresh = {name: _stored(it) for name, it in Started(folder).tensors()}
        for held in captured, dict(server.tensors()):
            if odd := [name for name, it in fresh.items() if _stored(held[name]) != it]:
                return f"{odd[0]} differs from a fresh server's"
    return "exact"


def patched(folder: Path) -> str:
    """Returns "exact" and what is reloaded with each patch, or why the rank takes no patches."""
    server = Started(folder)
    captured = {name: it.data for name, it in server.tensors()}
    rank, weights = server.try_patches(folder), copy_of(load_file(folder / "model.safetensors"))
    if isinstance(rank, str):
        assert not server.load(folder)
    for number in range(0 if isinstance(rank, str) else 3):
        update = step(weights, number, 0.01)
        save_file(weights, folder / "next")
        (folder / "next").replace(folder / "model.safetensors")
        patch = GrowingPatch(folder / "patch", *update, str(number)).publish()
        order = Order("layout", Offer.of(patch))
        assert not (why := rank.carry_out(order, Manifest(), str(folder), str(number + 1))), why
    fresh = {name: _stored(it) for name, it in Started(folder).tensors()}
    for held in captured, dict(server.tensors()):
        if odd := [name for name, it in fresh.items() if _stored(held[name]) != it]:
            return f"{odd[0]} differs from a fresh server's"
    if isinstance(rank, str):
        return rank
    return " ".join(["exact", *sorted({it.split(".")[-2] for it in rank._reloaded_tensors})])


_MISSHAPEN = {"model.norm.weight": torch.ones(3)}


def _begin(folder: Path) -> None:
    from sglang.srt.configs.model_config import ModelConfig
    from sglang.srt.distributed import bootstrap
    from sglang.srt.runtime_context import SpawnRanks, publish
    from sglang.srt.server_args import ServerArgs

    arguments = ServerArgs(model_path=str(folder), device="cpu", attention_backend="torch_native")
    arguments.resolve_once()
    publish(arguments, role="scheduler", ranks=SpawnRanks(world_rank=0, gpu_id=0))
    bootstrap.init_parallel_runtime(server_args=arguments, device="cpu", dist_port=reserved_port())
    bootstrap.init_layer_runtime(model_config=ModelConfig.from_server_args(arguments))


def main(root: Path) -> Json:
    # SGLang's kernels define these types, and vLLM's package has the same module.
    path = Path(sysconfig.get_path("purelib"), "vllm/scalar_type.py")
    types: Any = SimpleNamespace(**runpy.run_path(str(path)))
    sys.modules["sgl_kernel.scalar_type"] = types
    importlib.import_module("tests.engines.sglang_launch")
    dense = models.save(models.tiny_model(1, "qwen3"), root / "dense")
    experts = models.save(models.tiny_model(1, "qwen3_moe", **EXPERTS), root / "experts")
    _begin(dense)
    _pose_as_blackwell()
    found = {form: outcome(dense, form) for form in CONFIGS}
    for form in "blocks", "powers of two", "one scale", "fp8 rows", "w4a16", "gptq", "awq":
        found[f"experts, {form}"] = outcome(experts, form)
    patches = {form: patched(quantized(dense, form, 3)) for form in PATCHED}
    patches["experts, fp8 rows"] = patched(quantized(experts, "fp8 rows", 3))
    with patch.object(patching, "_MOST_RELOADED_SHARE", 1):
        patches["requantized"] = patched(quantized(dense, "powers of two", 4))
    for kind, config in ("gemma2", {"hidden_act": "gelu_pytorch_tanh"}), ("deepseek_v3", LATENT):
        patches[kind] = patched(models.save(models.tiny_model(1, kind, **config), root / kind))
    return found | {"patches": patches}


if __name__ == "__main__":
    print(json.dumps(main(Path(sys.argv[1]))))
