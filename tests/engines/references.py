"""The self-check's reference for a folder, and folders in a format that it must dequantize."""

import json
from functools import partial
from pathlib import Path
from typing import Any

import torch
from compressed_tensors.compressors.pack_quantized.helpers import pack_to_int32  # type: ignore[import-not-found]

from tests.engines import models
from weightrelay.integrations.reference import Question, Reference
from weightrelay.integrations.reference_model import reference_of

TOKENS = list(range(5, 25))


def reference(folder: Path, more: Any = (), **asked: Any) -> Reference:
    config = json.loads((folder / "config.json").read_text()) | dict(more)
    return reference_of(Question(config, str(folder / "model.safetensors"), TOKENS, **asked))


def packed(root: Path, method: str) -> tuple[Path, Path]:
    """As GPTQ or AWQ has them, by vLLM's own packers, and the same weights in BF16."""
    from vllm.model_executor.layers.quantization.utils import quant_utils as by
    from vllm.scalar_type import scalar_types

    def quantize(tensors: dict[str, Any], keeps: bool) -> None:
        for layer in [it[:-7] for it in tensors if it.endswith("_proj.weight")]:
            weight, is_awq = tensors.pop(f"{layer}.weight").T, method == "awq"
            kind = scalar_types.uint4 if is_awq else scalar_types.uint4b8
            rounded, whole, scales, zeros = by.quantize_weights(weight, kind, 128, is_awq)
            if is_awq:
                parts = {"qweight": by.awq_pack(whole, 4, *whole.shape)}
                parts["qzeros"] = by.awq_pack(zeros, 4, *zeros.shape)
            else:
                parts = {"qweight": by.gptq_pack(whole, 4, *whole.shape)}
                parts["qzeros"] = by.pack_cols(torch.full(scales.shape, 7), 4, *scales.shape)
                parts["g_idx"] = torch.arange(len(whole), dtype=torch.int32) // 128
            parts = {"weight": rounded.T} if keeps else parts | {"scales": scales}
            tensors |= {f"{layer}.{name}": it.contiguous() for name, it in parts.items()}

    plain = models.save(models.tiny_model(1), root / "plain")
    path = models.edited(plain, root / method, partial(quantize, keeps=False)) / "config.json"
    how = {"quant_method": method, "bits": 4, "group_size": 128}
    how |= {"zero_point": True} if method == "awq" else {"sym": True, "desc_act": False}
    path.write_text(json.dumps(json.loads(path.read_text()) | {"quantization_config": how}))
    return path.parent, models.edited(plain, root / "rounded", partial(quantize, keeps=True))


def in_integers(seed: int, root: Path, bits: int = 8) -> Path:
    """With 8 bits its inputs are quantized too. With fewer, its weights are packed."""

    def quantize(tensors: dict[str, Any]) -> None:
        for name in [it for it in tensors if it.endswith("_proj.weight")]:
            scale = tensors[name].float().abs().amax(1, True) / (2 ** (bits - 1) - 1)
            tensors[f"{name}_scale"], whole = scale, (tensors.pop(name) / scale).round().char()
            if bits == 8:
                tensors[name] = whole
            else:
                tensors[f"{name}_packed"] = pack_to_int32(whole, bits)
                tensors[f"{name}_shape"] = torch.tensor(whole.shape)

    kind = {"num_bits": bits, "type": "int", "symmetric": True}
    group = {"targets": ["Linear"], "weights": kind | {"strategy": "channel", "dynamic": False}}
    how = {"quant_method": "compressed-tensors", "format": "pack-quantized", "ignore": ["lm_head"]}
    if bits == 8:
        group["input_activations"] = kind | {"strategy": "token", "dynamic": True}
        how["format"] = "int-quantized"
    plain = models.save(models.tiny_model(seed), root / f"plain-{seed}")
    path = models.edited(plain, root / f"int{bits}-{seed}", quantize) / "config.json"
    added = {"quantization_config": how | {"config_groups": {"group_0": group}}}
    path.write_text(json.dumps(json.loads(path.read_text()) | added))
    return path.parent
