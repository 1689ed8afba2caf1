"""Runs in each of vLLM's ranks, and copies that rank's share out of the worker's buffer.

vLLM's own reload takes a checkpoint that lacks tensors without an error. So this follows the same
steps, and looks at what each layer has been given before the last.
"""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from safetensors import safe_open
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from vllm.config import set_current_vllm_config
from vllm.model_executor.layers.attention import is_deferred_attention_layer
from vllm.model_executor.layers.fused_moe import UnquantizedFusedMoEMethod
from vllm.model_executor.layers.vocab_parallel_embedding import (
    ParallelLMHead,
    VocabParallelEmbedding,
)
from vllm.model_executor.model_loader.reload import layerwise
from vllm.model_executor.model_loader.reload.meta import (
    SKIP_LOAD_TENSORS,
    SKIP_TENSORS,
    get_numel_loaded,
    materialize_layer,
)
from vllm.model_executor.model_loader.reload.utils import get_tensor_load_numel
from vllm.platforms import current_platform
from vllm.utils.torch_utils import set_default_torch_dtype

from weightrelay.integrations.vllm.defaults import Defaults
from weightrelay.integrations.vllm.leftovers import Leftovers

_SHOWN = 3  # faults, in one error

# The CPU build uses AMX without first asking Linux for it, and dies of an illegal instruction.
if torch.cpu._is_amx_tile_supported():
    torch.cpu._init_amx()


class Rank:
    """Becomes a base of vLLM's Worker, whence the attributes and the long names."""

    weightrelay_reloader: "_Reloader | None" = None

    def weightrelay_pid(self) -> int:
        return os.getpid()

    def weightrelay_load(self: Any, path: str) -> str:
        """Says what is wrong with the weights, if anything. If it raises, the model is broken."""
        if self.model_config.quantization and not _is_quantised(self.model_config):
            return "vLLM would quantize them: leave out --quantization, or publish them quantized"
        if self.weightrelay_reloader is None:
            self.weightrelay_reloader = _Reloader(self.get_model(), self.model_config)
        with safe_open(path, "pt") as file, set_current_vllm_config(self.vllm_config):
            # Views of the mapping, which goes with the last of them.
            tensors = {name: file.get_tensor(name) for name in file.keys()}  # noqa: SIM118
            faults = self.weightrelay_reloader.load(tensors, Path(path).parent)
        self.synchronize_device()
        more = f", and {len(faults) - _SHOWN} more" if len(faults) > _SHOWN else ""
        return ", ".join(faults[:_SHOWN]) + more


class _Reloader:
    def __init__(self, model: Any, model_config: Any) -> None:
        self._model, self._config = model, model_config
        self._defaults, self._leftovers = Defaults(model), Leftovers(model)
        # Parameters that the model writes itself. vLLM's reload sees only those that have a loader,
        # and gives the others no memory to be written to. A first try shows which they are.
        self._direct: set[str] = set()

    def load(self, tensors: dict[str, Any], folder: Path) -> list[str]:
        """Returns what is wrong, if anything."""
        _add_head_bias(self._model, tensors)
        ties, rounding = _ties(self._model), _Rounding(tensors, self._config.dtype)
        self._scales = _KernelScales()
        with (
            torch.no_grad(),
            set_default_torch_dtype(self._config.dtype),  # as at a start: some kernels take it
            rounding if rounding.watched else contextlib.nullcontext(),
            self._scales
            if self._config.quantization and current_platform.is_cpu()
            else contextlib.nullcontext(),
        ):
            known = len(self._direct)
            missing = self._fill(tensors, ties, folder)
            if len(self._direct) > known:
                missing = self._fill(tensors, ties, folder)
        faults = [f"{name} is missing, or a part of it" for name in missing]
        faults += [
            f"{name} would be rounded to {dtype} (name it in the publisher's dtype)"
            for name, dtype in rounding.found.items()
        ]
        faults += [
            f"{name} differs from {first}, to which the configuration ties it"
            for name, first in ties.items()
            if name in tensors and first in tensors and not tensors[name].equal(tensors[first])
        ]
        return faults or [
            f"vLLM's reload leaves {name} at its random start"
            for name in self._leftovers.find(self._model)
        ]

    def _fill(self, tensors: dict[str, Any], ties: dict[str, str], folder: Path) -> list[str]:
        """Returns the parameters that it couldn't."""
        model = self._model
        _forget_expert_kernels(model)
        layerwise.initialize_layerwise_reload(model)
        for name in self._direct:
            materialize_layer(layer := _layer_of(model, name), layerwise.get_layerwise_info(layer))
            model.get_parameter(name).fill_(math.nan)  # to show what is not written
        self._defaults.restore_buffers()
        loaded = model.load_weights(_showing_progress(tensors, folder))
        unfilled = [
            name for name in _unfilled(model, loaded) if not _needs_no_tensor(model, name, ties)
        ]
        written = {name for name in self._direct if not model.get_parameter(name).isnan().any()}
        for layer in {_layer_of(model, name) for name in self._direct}:
            if (waiting := layerwise.get_layerwise_info(layer)).can_load():
                layerwise._layerwise_process(layer, waiting)
        self._direct |= {
            it for it in unfilled if it in (loaded or ()) and _had_no_loader(model, it)
        }
        self._defaults.forget_scales()
        layerwise.finalize_layerwise_reload(model, self._config)
        for name in ties:
            _repack(_layer_of(model, name))
        _renew_convolutions(model)
        return [name for name in unfilled if name not in written]


def _showing_progress(tensors: dict[str, Any], folder: Path) -> Iterator[tuple[str, Any]]:
    """The core answers nothing during a load, so the worker watches this folder's time instead."""
    for item in tensors.items():
        with contextlib.suppress(OSError):
            os.utime(folder)
        yield item


class _KernelScales(TorchFunctionMode):  # type: ignore[misc]
    """Keeps alive the scales that oneDNN's INT8 kernels point at. vLLM's reload makes each kernel
    from a temporary tensor, and then frees that."""

    def __init__(self) -> None:
        super().__init__()
        self._kept: list[Any] = []

    def __torch_function__(self, op: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(op, "__name__", "").startswith("create_onednn_scaled_mm_handler"):
            self._kept.append(args[1])
        return op(*args, **(kwargs or {}))


class _Rounding(TorchDispatchMode):  # type: ignore[misc]
    """Sees which tensors are copied into a dtype that can't hold their values.

    A model keeps a few parameters wider than its own dtype. Only its loaders know which.
    """

    def __init__(self, tensors: dict[str, Any], dtype: Any) -> None:
        super().__init__()
        self.watched = {
            name: range(it.data_ptr(), it.data_ptr() + it.nbytes)
            for name, it in tensors.items()
            if it.is_floating_point() and it.itemsize > 1 and _rounds(dtype, it.dtype)
        }
        self.found: dict[str, Any] = {}

    def __torch_dispatch__(self, op: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = op(*args, **(kwargs or {}))
        if op in (torch.ops.aten.copy_.default, torch.ops.aten._to_copy.default):
            source = args[op is torch.ops.aten.copy_.default]
            if torch.is_tensor(source) and source.is_cpu and _rounds(result.dtype, source.dtype):
                self._note(source, result.dtype)
        return result

    def _note(self, source: Any, dtype: Any) -> None:
        for name, addresses in self.watched.items():
            if source.data_ptr() in addresses and not source.equal(source.to(dtype).to(source)):
                self.found[name] = dtype


def _rounds(dtype: Any, given: Any) -> bool:
    return dtype != given and bool(dtype.itemsize <= given.itemsize)


def _is_quantised(model_config: Any) -> bool:
    """By the checkpoint's own account, and not only by vLLM's arguments."""
    return model_config.model_arch_config.quantization_config is not None


def _ties(model: Any) -> dict[str, str]:
    """For each parameter with more than one name, from the later names to the first."""
    firsts = {id(parameter): name for name, parameter in model.named_parameters()}
    every = model.named_parameters(remove_duplicate=False)
    return {name: firsts[id(each)] for name, each in every if name != firsts[id(each)]}


def _layer_of(model: Any, name: str) -> Any:
    return model.get_submodule(name.rpartition(".")[0])


def _needs_no_tensor(model: Any, name: str, ties: dict[str, str]) -> bool:
    """A tied one doesn't. But if its layer has others to load, vLLM's reload would blank it."""
    is_alone = len(list(_layer_of(model, name).parameters(recurse=False))) == 1
    return name in ties and (is_alone or name.rpartition(".")[2] in SKIP_TENSORS)


def _had_no_loader(model: Any, name: str) -> bool:
    parts = layerwise.get_layerwise_info(_layer_of(model, name)).loaded_weights
    was_given = any(part == name.rpartition(".")[2] for part, _ in parts)
    return not was_given and bool(model.get_parameter(name).is_floating_point())


def _add_head_bias(model: Any, tensors: dict[str, Any]) -> None:
    """A model that vLLM takes from transformers gets one only as it is loaded, and a reload would
    take it away again."""
    head = getattr(model, "lm_head", None)
    if isinstance(head, ParallelLMHead) and head.bias is None and "lm_head.bias" in tensors:
        with head.weight.device:
            head._register_bias()


def _renew_convolutions(model: Any) -> None:
    """Mamba-2 computes from a view of its convolution. On a CPU, packing has parted the two."""
    for layer in model.modules():
        unpacked = getattr(getattr(layer, "conv1d", None), "_cpu_unpacked_conv_weight", None)
        if unpacked is not None and hasattr(layer, "conv_weights"):
            layer.conv_weights.copy_(unpacked)


def _forget_expert_kernels(model: Any) -> None:
    """On a CPU, vLLM packs the experts only as it makes their kernel, and reads them as packed."""
    for layer in model.modules():
        method = getattr(layer, "quant_method", None)
        if current_platform.is_cpu() and isinstance(method, UnquantizedFusedMoEMethod):
            method.moe_kernel = None


def _repack(layer: Any) -> None:
    """On a CPU a tied head computes from a packed copy, which vLLM renews only if it is loaded."""
    if isinstance(layer, VocabParallelEmbedding):
        layer.quant_method.process_weights_after_loading(layer)


def _unfilled(model: Any, loaded: set[str] | None) -> Iterator[str]:
    for prefix, layer in model.named_modules():
        if is_deferred_attention_layer(layer):
            continue  # It has only the scales of a quantized cache, which have defaults.
        for name, parameter in layer.named_parameters(recurse=False):
            full_name = f"{prefix}.{name}".removeprefix(".")
            if name in SKIP_LOAD_TENSORS:  # These are written in place, and not counted.
                if loaded is not None and full_name not in loaded:
                    yield full_name
            elif not _is_filled(layer, name, parameter):
                yield full_name


def _is_filled(layer: Any, name: str, parameter: Any) -> bool:
    """Names would not tell: q, k and v, or a layer's experts, are each a part of one parameter."""
    waiting = layerwise.get_layerwise_info(layer)
    if not waiting.can_load():  # It had all its elements, and is done.
        return True
    parts = [arguments for part, arguments in waiting.loaded_weights if part == name]
    if isinstance(layer, VocabParallelEmbedding):  # It is padded, and its loader checks the shape.
        return bool(parts)
    loader = layerwise._get_original_loader(parameter)
    count = sum(get_numel_loaded(loader, arguments)[0] for arguments in parts)
    return bool(count >= get_tensor_load_numel(parameter))
