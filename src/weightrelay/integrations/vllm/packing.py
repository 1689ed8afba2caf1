"""Renews what vLLM's layers have packed for their kernels, where its own reload doesn't."""

from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from vllm.model_executor.layers.fused_moe import UnquantizedFusedMoEMethod
from vllm.model_executor.layers.vocab_parallel_embedding import (
    ParallelLMHead,
    VocabParallelEmbedding,
)
from vllm.model_executor.model_loader.reload import layerwise
from vllm.platforms import current_platform


class KernelScales(TorchFunctionMode):  # type: ignore[misc]
    """Keeps alive the scales that oneDNN's INT8 kernels point at. vLLM's reload makes each kernel
    from a temporary tensor, and then frees that."""

    def __init__(self) -> None:
        super().__init__()
        self._kept: list[Any] = []

    def __torch_function__(self, op: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(op, "__name__", "").startswith("create_onednn_scaled_mm_handler"):
            self._kept.append(args[1])
        return op(*args, **(kwargs or {}))


def add_head_bias(model: Any, tensors: dict[str, Any]) -> None:
    """A model that vLLM takes from transformers gets one only as it is loaded, and a reload would
    take it away again."""
    head = getattr(model, "lm_head", None)
    if isinstance(head, ParallelLMHead) and head.bias is None and "lm_head.bias" in tensors:
        with head.weight.device:
            head._register_bias()
        if hasattr(head, "cpu_linear"):  # With AMX, packing gives the bias the dtype that it needs.
            repack(head)


def renew_convolutions(model: Any) -> None:
    """Mamba-2 computes from a view of its convolution. On a CPU, packing has parted the two."""
    for layer in model.modules():
        unpacked = getattr(getattr(layer, "conv1d", None), "_cpu_unpacked_conv_weight", None)
        if unpacked is not None and hasattr(layer, "conv_weights"):
            layer.conv_weights.copy_(unpacked)


def forget_expert_kernels(model: Any) -> None:
    """On a CPU, vLLM packs the experts only as it makes their kernel, and reads them as packed."""
    for layer in model.modules():
        method = getattr(layer, "quant_method", None)
        if current_platform.is_cpu() and isinstance(method, UnquantizedFusedMoEMethod):
            method.moe_kernel = None


def restore_freed_projections(model: Any) -> None:
    """With AMX, latent attention packs a projection's weight and frees it. A reload would put the
    new one into no memory, and then try to pack that."""
    for layer in model.modules():
        if getattr(layer, "is_amx_bmm_enabled", False):
            as_built, _ = layerwise.get_layerwise_info(layer.kv_b_proj).restore_metadata
            if (like := as_built.get("weight")) is not None:
                room = torch.zeros(like.shape, dtype=like.dtype, device="cpu")
                layer.kv_b_proj.weight = torch.nn.Parameter(room, requires_grad=False)


def repack(layer: Any) -> None:
    """On a CPU a tied head computes from a packed copy, which vLLM renews only if it is loaded."""
    if isinstance(layer, VocabParallelEmbedding):
        layer.quant_method.process_weights_after_loading(layer)
