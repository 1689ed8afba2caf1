"""Runs in each of vLLM's ranks, and notices when a load quantizes the published weights again.

Some kernels need other scales than a checkpoint has: powers of two for DeepGEMM, or one scale for
matrices that vLLM joins. vLLM then dequantizes the weights and rounds them to FP8 a second time.
Whether that changes them depends on their values, so this compares the input of each such rounding
with its result. A version whose scales already suit the kernel passes.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode

FAULT = (
    "vLLM would quantize its weights a second time, and so compute with other values. For blocks of"
    ' FP8, publish with quantize="fp8_block_ue8m0", or start vLLM with VLLM_USE_DEEP_GEMM_E8M0=0'
    " (on Blackwell, with VLLM_USE_DEEP_GEMM=0). For one scale per tensor, give the same scale to"
    " the matrices that vLLM joins, or publish a scale per channel"
)
_aten = torch.ops.aten
# Dequantizing and scaling round the input's last bit, so a difference of that bit is no change.
# In FP32 they may do so several times.
_LEAST_TOLERANCE = 2.0**-20


class Requantizing(TorchDispatchMode):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self._changes: list[Any] = []  # They stay on the device, so that nothing waits for it.

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        with torch.compiler.set_stance("force_eager"), self:  # A compiled quantizer can't be seen.
            yield

    @property
    def has_quantized(self) -> bool:
        return bool(self._changes)

    @property
    def has_changed_values(self) -> bool:
        return any(map(bool, self._changes))

    def __torch_dispatch__(self, op: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        result, kind = op(*args, **(kwargs or {})), op.overloadpacket
        if kind is _aten._to_copy:
            self._compare(result, args[0])
        elif kind is _aten.copy_:
            self._compare(result, args[1])
        elif kind.__name__.endswith("_scaled_fp8_quant"):  # vLLM's own kernels
            rounded, given, scales = args[:3]
            self._compare(rounded, given, scales.reshape(-1, 1) if scales.numel() > 1 else scales)
        return result

    def _compare(self, rounded: Any, given: Any, scales: Any = 1.0) -> None:
        if not (_is_float(rounded) and _is_float(given) and rounded.itemsize == 1 < given.itemsize):
            return
        limits, exact = torch.finfo(given.dtype), given.to(rounded.device, torch.float32)
        allowed = exact.abs().clamp(min=limits.tiny) * max(limits.eps, _LEAST_TOLERANCE)
        is_kept = ((rounded.float() * scales - exact).abs() <= allowed) | ~exact.isfinite()
        self._changes.append(~is_kept.all())


def _is_float(value: Any) -> bool:
    return bool(torch.is_tensor(value) and value.is_floating_point() and not value.is_meta)
