"""The self-check's reference for a folder, and folders in a format that it must dequantize."""

import json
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
