"""The model that engines would build, with made-up weights and none of the trainer's code."""

import copy
import importlib.util
import inspect
import json
import sys
from functools import cache, lru_cache, partial
from types import FunctionType, ModuleType
from typing import Any

import torch

from weightrelay.publisher.torch.blanks import architecture_of, blank_of
from weightrelay.publisher.torch.draws import OwnDraws
from weightrelay.publisher.torch.made_up import made_up
from weightrelay.publisher.torch.own_code import functions_in, home_of, is_library, is_own

_LOGITS_SPREAD = 13  # Some then pass any usual cap.


def served_class(model: Any) -> Any:
    """Its class in transformers, unless it is an architecture in its own right."""
    import transformers

    base, config = architecture_of(model), model.config
    own = next(it for it in type(model).__mro__ if not it.__name__.startswith("FSDP"))
    if remote := [it for it in own.__mro__ if it.__module__.startswith("transformers_modules.")]:
        return remote[0]
    if base is None or base.config_class.model_type != config.model_type:
        return own
    if base.forward is torch.nn.Module.forward:  # as `LlamaPreTrainedModel`
        return transformers.MODEL_FOR_CAUSAL_LM_MAPPING.get(base.config_class, own)
    return base


def patches_of(kind: type) -> list[Any]:
    """The functions and methods in its file that come from elsewhere than transformers."""
    if not kind.__module__.startswith("transformers.models."):
        return []
    values = list(vars(sys.modules[kind.__module__]).values())
    layers = [it for it in values if isinstance(it, type) and issubclass(it, torch.nn.Module)]
    values += [method for it in layers for method in vars(it).values()]
    return [it for it in values if isinstance(it, FunctionType | partial) and _is_a_patch(it)]


def _is_a_patch(function: Any) -> bool:
    """Liger's too, since they can't run on a CPU."""
    homes = map(home_of, functions_in(function))
    return is_own(function) or any(it.startswith("liger_kernel") for it in homes)


def own_attention(config: Any) -> list[Any]:
    """The function that the trainer has registered for it, if any."""
    from transformers import AttentionInterface

    return list(filter(is_own, [AttentionInterface().get(config._attn_implementation)]))


def make_plain(config: Any) -> None:
    """These ways to compute run on any CPU, and leave nothing out."""
    attention = config._attn_implementation if own_attention(config) else "eager"
    vars(config).update(
        _attn_implementation_internal=attention,
        _experts_implementation_internal="eager",
        use_cache=False,
    )


@lru_cache(maxsize=2)
def outline_of(kind: Any, settings: str, is_patched: bool) -> Any:
    """Without weights. None if no such model can be built."""
    try:
        kind = getattr(_read_again(kind.__module__), kind.__name__) if is_patched else kind
        with torch.inference_mode(False):
            return blank_of(kind, json.loads(settings)).eval()
    except Exception:  # transformers may raise anything.
        return None


@lru_cache(maxsize=2)
def with_weights(outline: Any) -> Any:
    with torch.inference_mode(False):
        return None if outline is None else _filled(copy.deepcopy(outline))


@cache
def _read_again(name: str) -> ModuleType:
    """Under another name, as transformers keeps notes by the names of classes."""
    path = inspect.getfile(sys.modules[name])
    spec: Any = importlib.util.spec_from_file_location(f"{name}_unpatched", path)
    sys.modules[spec.name] = module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def _filled(blank: Any) -> Any:
    head = getattr(blank.get_output_embeddings(), "weight", None)
    weights = {
        id(it): made_up(name, it.shape, _LOGITS_SPREAD if it is head else 1)
        for name, it in blank.named_parameters()
    }
    for layer in blank.modules():
        if config := vars(layer).get("config"):
            make_plain(config)
        if hasattr(layer, "A_log") and hasattr(layer, "chunk_size"):
            layer.chunk_size = 4  # Mamba 2 pads a text to one chunk, which may take gigabytes.
        if buffers := dict(layer.named_buffers(recurse=False)):
            layer._buffers |= {n: torch.zeros_like(it, device="cpu") for n, it in buffers.items()}
            with OwnDraws():  # It computes frequencies and the like.
                _owner_of(layer, blank)._init_weights(layer)
    for layer in blank.modules():
        layer._parameters |= {n: weights.get(id(it)) for n, it in layer._parameters.items()}
    return blank


def _owner_of(layer: Any, model: Any) -> Any:
    owners = (it for it in model.modules() if hasattr(it, "_init_weights"))
    return [it for it in owners if layer in it.modules()][-1]


def is_a_library_s_own_form(layer: Any) -> bool:
    """A quantised, sharded or fused layer, which stands for the plain one."""
    home = next(it for it in type(layer).__mro__ if "forward" in vars(it)).__module__
    plain = "torch.nn.", "transformers.models.", "transformers.activations", "transformers_modules"
    return is_library(home) and not home.startswith(plain)
