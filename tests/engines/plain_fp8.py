"""Lets vLLM and SGLang serve block-scaled FP8 on any processor.

Their own CPU kernels need Intel's AMX. This one multiplies in plain torch. Reading config.json,
building the FP8 layers, and loading and reloading them all stay the engine's. The kernel names a
file in the folder $USED_WEIGHTS after each matrix that it multiplies by.
"""

import hashlib
import importlib
import os
from pathlib import Path
from typing import Any

import torch


def dequantized(weight: Any, scales: Any) -> Any:
    each = scales.repeat_interleave(128, 0).repeat_interleave(128, 1)
    return weight.float() * each[: weight.shape[0], : weight.shape[1]]


def digest(weight: Any, scales: Any) -> str:
    bits = (it.contiguous().view(torch.uint8).numpy().tobytes() for it in (weight, scales))
    return hashlib.sha256(b"".join(bits)).hexdigest()


def install(folder: Path) -> Path:
    """vLLM finds the plugin if this folder is on its path."""
    (record := folder / "plain_fp8-1.dist-info").mkdir(parents=True)
    (record / "METADATA").write_text("Name: plain_fp8\nVersion: 1\n")
    (record / "entry_points.txt").write_text(f"[vllm.general_plugins]\nplain={__name__}:register\n")
    return folder


def register() -> None:
    from vllm.model_executor.kernels import linear
    from vllm.platforms import PlatformEnum

    class Plain(linear.CPUFp8BlockScaledMMKernel):  # type: ignore[misc]
        @classmethod
        def is_supported(cls, compute_capability: object = None) -> tuple[bool, None]:
            return True, None

        def process_weights_after_loading(self, layer: Any) -> None:
            """They need no packing."""

        apply_weights = _multiply

    linear._POSSIBLE_FP8_BLOCK_KERNELS[PlatformEnum.CPU] = [Plain]


def put_in_sglang() -> None:
    method = importlib.import_module("sglang.srt.layers.quantization.fp8").Fp8LinearMethod
    method.apply, method.process_weights_after_loading = _multiply, lambda *_: None


def _multiply(_method: object, layer: Any, x: Any, bias: Any = None, **_: object) -> Any:
    held = layer.weight.data, layer.weight_scale_inv.data
    Path(os.environ["USED_WEIGHTS"], digest(*held)).touch()
    return torch.nn.functional.linear(x, dequantized(*held).to(x.dtype), bias)
