"""Computes a `reference`, with transformers on the CPU. It runs in a process of its own.

The model is laid over the version's file. What needs a copy is made for one layer at a time: FP32
weights, stacked experts, and dequantized ones. Even that may be more than a container has, so the
process limits its own memory.
"""

import base64
import json
import resource
import sys
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import torch
from safetensors.torch import load, load_file, save
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import convert_and_load_state_dict_in_model
from transformers.modeling_layers import GradientCheckpointingLayer
from transformers.modeling_utils import LoadStateDictConfig

from weightrelay.integrations.fit import blank_model
from weightrelay.integrations.reference import Question, Reference
from weightrelay.integrations.reference_formats import Unknown, format_of
from weightrelay.runtime.host import memory_limits
from weightrelay.weights.adapter import PREFIX, is_adapter
from weightrelay.weights.layout import layer_of

_SHARE_OF_ROOM = 0.75  # The engine and the worker may grow meanwhile.


class _StageEnded(Exception):
    """Carries the hidden states for the next host."""


def reference_of(asked: Question) -> Reference:
    return _computed(asked, load_file(asked.path))


def main() -> None:
    asked = msgspec.convert(json.load(sys.stdin), Question)
    mapped = load_file(asked.path)  # The limit would count this mapping, which takes no memory.
    _limit_memory()
    print("\n" + msgspec.json.encode(_computed(asked, mapped)).decode(), flush=True)


def _limit_memory() -> None:
    """Makes an allocation fail in this process before its container or its host runs out.

    Kubernetes and systemd answer a lack of memory by killing every process of the container or the
    unit. That includes the engine, and each restart would try the comparison again.
    """
    rooms = [it.limit_bytes - it.used_bytes for it in memory_limits()]
    room_bytes = min([*rooms, _bytes_in("/proc/meminfo", "MemAvailable")])
    own_bytes = _bytes_in("/proc/self/status", "VmData")
    limit_bytes = own_bytes + int(_SHARE_OF_ROOM * max(room_bytes, 0))
    soft, hard = resource.getrlimit(resource.RLIMIT_DATA)
    if soft == resource.RLIM_INFINITY or limit_bytes < soft:
        resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, hard))


def _bytes_in(path: str, field: str) -> int:
    return 1024 * int(Path(path).read_text().partition(f"{field}:")[2].split()[0])


def _computed(asked: Question, mapped: dict[str, Any]) -> Reference:
    try:
        model = _Model(asked, mapped)
        given = load(base64.b64decode(asked.states)) if asked.states else {}
        found = {it: model.run(it == "exact", given.get(it)) for it in ("rounded", "exact")}
    except Unknown as error:
        return Reference(unknown=str(error))
    if not asked.is_last:
        return Reference(states=base64.b64encode(save(found)).decode())
    return Reference(found["exact"].tolist(), found["rounded"].tolist())


class _Model:
    def __init__(self, asked: Question, mapped: dict[str, Any]) -> None:
        self._asked, config = asked, dict(asked.config)
        scheme = config.pop("quantization_config", None) or config.get("compression_config") or {}
        self._format = format_of(scheme)
        tensors = {name: it for name, it in mapped.items() if not is_adapter(name)}
        self._model = model = _without_weights(config, _dtype_of(tensors))
        self._numbers = {
            it: layer_of(f"{path}.weight")
            for path, it in model.named_modules()
            if isinstance(it, GradientCheckpointingLayer)
        }
        self._own_numbers = {it for it in map(layer_of, tensors) if it is not None}
        # By their layer. Those under None are loaded for good.
        self._tensors = defaultdict[int | None, dict[str, Any]](dict)
        for name, tensor in tensors.items():
            is_copied = "experts." in name or self._format.is_quantized(name, tensors)
            self._tensors[layer_of(name) if is_copied and self._numbers else None][name] = tensor
        self._load(self._tensors.pop(None, {}))
        for one, other in model.all_tied_weights_keys.items():
            for name, source in (one, other), (other, one):
                if model.get_parameter(name).is_meta:
                    path, _, own = name.rpartition(".")
                    setattr(model.get_submodule(path), own, model.get_parameter(source))
        self._add_hooks()
        self._is_wide = False
        self._states: Any = None  # for this host's first layer
        self._before: list[tuple[Any, dict[str, Any]]] = []  # the running layer's parameters

    def run(self, is_wide: bool, states: Any) -> Any:
        """Gives logprobs, or hidden states for the next host. A run in FP32 must be the last."""
        self._is_wide, self._states, tokens = is_wide, states, self._asked.tokens
        if is_wide:
            in_layers = {it for layer in self._numbers for it in layer.parameters()}
            for parameter in set(self._model.parameters()) - in_layers:
                parameter.data = parameter.data.float()
        try:
            with torch.no_grad():
                logits = self._model(input_ids=torch.tensor([tokens]), use_cache=False).logits
        except _StageEnded as ended:
            return ended.args[0].contiguous()
        return logits[0, :-1].float().log_softmax(-1)[range(len(tokens) - 1), tokens[1:]]

    def _add_hooks(self) -> None:
        asked, model, others = self._asked, self._model, set()
        for layer, number in self._numbers.items():
            if (asked.states or not asked.is_last) and number not in self._own_numbers:
                others.add(layer)
                layer.forward = partial(self._skip, number or 0)
                continue
            layer.register_forward_pre_hook(self._enter)
            layer.register_forward_hook(self._leave)
            for part in layer.modules():
                if self._format.input_dtype and isinstance(part, torch.nn.Linear):
                    part.register_forward_pre_hook(self._round_input)
        if asked.states and (embedding := model.get_input_embeddings()).weight.is_meta:
            # NaN, so that a model which uses more of it than its shape gives no answer.
            unknown = torch.full((), torch.nan, dtype=embedding.weight.dtype)
            embedding.weight = torch.nn.Parameter(unknown.expand_as(embedding.weight))
        for part in set(model.modules()) - others:
            part.register_forward_pre_hook(lambda it, _: _check_is_loaded(it, it in self._numbers))
        factors = load_file(asked.adapter) if asked.adapter else {}
        for name, a in factors.items():
            path, _, half = name.removeprefix(PREFIX).partition(".lora_")
            if (
                "A" in half
                and (b := factors[name.removesuffix(half) + half.replace("A", "B")]).any()
            ):
                model.get_submodule(path).register_forward_hook(partial(_add_lora, a, b))

    def _load(self, tensors: dict[str, Any]) -> None:
        model, plain = self._model, self._format.dequantized(tensors)
        how = LoadStateDictConfig(
            dtype=(dtype := model.config.dtype),
            dtype_plan=model._get_dtype_plan(dtype),
            weight_mapping=get_model_conversion_mapping(model),
        )
        convert_and_load_state_dict_in_model(model, plain, how)

    def _enter(self, layer: Any, given: tuple[Any, ...]) -> tuple[Any, ...]:
        self._before = [(it, dict(it._parameters)) for it in layer.modules()]
        if tensors := self._tensors.get(self._numbers[layer]):
            self._load(tensors)
        for part in layer.modules() if self._is_wide else ():
            for name, parameter in list(part.named_parameters(recurse=False)):
                setattr(part, name, torch.nn.Parameter(parameter.float()))
        states, self._states = self._states, None
        return given if states is None else (states, *given[1:])

    def _leave(self, *_: object) -> None:
        for part, parameters in self._before:
            part._parameters.update(parameters)

    def _skip(self, number: int, states: Any, *_: object, **__: object) -> Any:
        """Another host has this layer."""
        if number > max(self._own_numbers):
            raise _StageEnded(states)
        return states

    def _round_input(self, _: object, given: tuple[Any, ...]) -> Any:
        """As an engine does for quantized weights, so that this counts as rounding."""
        return None if self._is_wide else self._format.rounded(given[0])


def _dtype_of(tensors: dict[str, Any]) -> Any:
    """As an engine picks its own."""
    counts = Counter[Any]()
    for tensor in tensors.values():
        counts[tensor.dtype] += tensor.numel() * (
            tensor.itemsize > 1 and tensor.is_floating_point()
        )
    return counts.most_common(1)[0][0]


def _without_weights(config: dict[str, Any], dtype: Any) -> Any:
    """Its buffers, such as rotary frequencies, have their values."""

    def to_meta(_module: object, _name: str, parameter: Any) -> Any:
        return None if parameter.is_meta else torch.nn.Parameter(parameter.to("meta"), False)

    try:
        blank = blank_model(config)
    except Exception as error:  # transformers may raise anything.
        raise Unknown(f"it has no such model: {error!r}"[:300]) from None
    with torch.nn.modules.module.register_module_parameter_registration_hook(to_meta):
        # The default attention leaves out a cap on the scores.
        model = type(blank)._from_config(blank.config, dtype=dtype, attn_implementation="eager")
    model.config.dtype = dtype
    return model.eval()


def _check_is_loaded(module: Any, with_parts: bool) -> None:
    for name, parameter in module.named_parameters(recurse=with_parts):
        if parameter.is_meta:
            raise Unknown(f"its {type(module).__name__} also has {name}")


def _add_lora(a: Any, b: Any, layer: Any, given: tuple[Any, ...], output: Any) -> Any:
    if isinstance(layer, torch.nn.Embedding):
        low = a.T[given[0]] * getattr(layer, "embed_scale", 1)
    else:
        low = given[0].float() @ a.T
    return output + (low @ b.T).to(output.dtype)


if __name__ == "__main__":
    main()
