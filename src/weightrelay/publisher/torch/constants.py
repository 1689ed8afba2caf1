"""Finds constants that were edited by hand, such as the scale of Gemma's embeddings.

They are buffers that no checkpoint holds, so an engine computes its own from the configuration.
Rotary frequencies are of this kind too, but `late_edits.py` can trace those back to their settings.
See journal/unsaved-buffers.md.
"""

import dis
import hashlib
import inspect
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial
from itertools import chain
from types import FunctionType
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from weightrelay.publisher.torch.blanks import (
    Settings,
    architecture_of,
    blank_of,
    frequencies_of,
    layers_of,
    remote_class,
)
from weightrelay.publisher.torch.draws import OwnDraws
from weightrelay.publisher.torch.origins import is_own
from weightrelay.publisher.torch.policy import is_from_transformers

_FP32_ERROR = 1e-5  # Devices differ in the last digits of a power or a logarithm.
_SMALL_VALUES = 1 << 12  # Parameters of up to this size cost too little to leave out.


def constant_names(layer: Any) -> list[str]:
    """Return the names of a layer's unsaved buffers, without those of `frequencies_of`."""
    names = sorted(layer._non_persistent_buffers_set)
    names = [it for it in names if torch.is_tensor(layer._buffers.get(it))]
    if any("inv_freq" in it for it in names) and frequencies_of(layer):
        return [it for it in names if "inv_freq" not in it]
    return names


def digest_of(buffer: Any) -> object:
    """Return a small value that changes whenever the buffer does."""
    if not torch.is_tensor(buffer) or buffer.is_meta:
        return type(buffer)
    values = _on_cpu(buffer).flatten().clone(memory_format=torch.contiguous_format)
    return buffer.shape, buffer.dtype, hashlib.sha256(values.view(torch.uint8).numpy()).digest()


def is_same(own: Any, fresh: Any) -> bool:
    """Return whether a buffer holds the fresh values, either as they are or after a cast."""
    if own.shape != fresh.shape:
        return False
    own = _on_cpu(own)
    if own.dtype == fresh.dtype and own.equal(fresh):
        return True
    if own.is_complex() and fresh.is_complex():
        own, fresh = torch.view_as_real(own), torch.view_as_real(fresh)
    if not (own.is_floating_point() and fresh.is_floating_point()):
        return bool((own == fresh).all())
    own, exact = own.double(), fresh.double()
    error = exact.abs().nan_to_num(posinf=0) * _FP32_ERROR
    if own.dim() > 1 and torch.accelerator.is_available():
        # The error of a sine that another device computed grows with the position.
        error += max(own.shape) * torch.finfo(torch.float32).eps
    for dtype in (torch.float64, torch.bfloat16, torch.float16):
        low, high = (exact - error).to(dtype), (exact + error).to(dtype)
        if ((low <= own) & (own <= high) & (own.to(dtype) == own)).all():
            return True
    return False


def edited_constants(model: Any, blank: Any, settings: Settings) -> list[str]:
    """Return the names of the model's constants that a fresh model would not hold.

    `from_pretrained` fills such buffers in `_init_weights`, and `from_config` may leave them as the
    constructor made them under any default dtype. A buffer is unedited if it has such a value.
    """
    live, edited = layers_of(model), []
    constructed = cache(partial(_as_constructed, model, blank, settings))  # slow, and seldom needed

    def fresh_values(path: str, name: str, loaded: dict[str, Any]) -> Iterator[Any]:
        if name in loaded:
            yield loaded[name]
        for dtype in (torch.float32, torch.bfloat16, torch.float16):
            made = getattr(constructed(dtype).get(path), name, None)
            if made is not None and not made.is_meta:
                yield made

    for path, layer, loaded in _as_loaded(blank, blank, ""):
        for name in constant_names(layer) if path in live else ():
            # Until its layer fills it, `from_pretrained` leaves arbitrary values in such a cache.
            if remote_class(model) and name not in loaded and _is_a_cache(layer, name):
                continue
            if _is_edited(live[path], layer, name, fresh_values(path, name, loaded)):
                edited += [f"{path}.{name}".removeprefix(".")]
    return edited


def _is_edited(layer: Any, blank_layer: Any, name: str, fresh_values: Iterator[Any]) -> bool:
    own: Any = getattr(layer, name, None)
    if not torch.is_tensor(own):
        return hasattr(layer, name)  # `replaced_layers.py` judges a layer of another class.
    is_resized = own.shape != blank_layer._buffers[name].shape
    if own.is_meta or (is_resized and _is_a_cache(blank_layer, name)):
        return False
    first = next(fresh_values, None)
    return first is not None and not any(is_same(own, it) for it in chain([first], fresh_values))


def _as_loaded(layer: Any, model: Any, path: str) -> Iterator[tuple[str, Any, dict[str, Any]]]:
    """Yield each layer of a blank model that has constants, and those that transformers fills."""
    model = layer if is_from_transformers(layer) else model
    if names := constant_names(layer):
        # A buffer that is not filled keeps what it held before, so the two results differ.
        first, second = (_filled(layer, model, names, before) for before in (0, 1))
        yield path, layer, {name: it for name, it in first.items() if it.equal(second[name])}
    for name, part in layer.named_children():
        yield from _as_loaded(part, model, f"{path}.{name}".removeprefix("."))


def _filled(layer: Any, model: Any, names: list[str], before: int) -> dict[str, Any]:
    empty = {name: layer._buffers[name] for name in names}
    made = {
        n: torch.full(it.shape, before, dtype=it.dtype, device="cpu") for n, it in empty.items()
    }
    layer._buffers.update(made)
    if not is_own(model._init_weights):
        with suppress(Exception), OwnDraws(), torch.no_grad():  # transformers may raise anything.
            model._init_weights(layer)
    layer._buffers.update(empty)
    return made


def _as_constructed(model: Any, blank: Any, settings: Settings, dtype: Any) -> dict[str, Any]:
    """Return the layers of a fresh model in which buffers have values, and weights no memory."""
    shapes = {tuple(it.shape) for it in blank.parameters() if it.numel() > _SMALL_VALUES}
    try:
        return layers_of(
            blank_of(
                remote_class(model) or architecture_of(model), settings, _OnMeta(shapes, dtype)
            )
        )
    except Exception:  # transformers may raise anything.
        return {}


class _OnMeta(TorchDispatchMode):  # type: ignore[misc]
    """Within it, this thread makes tensors of these shapes on the meta device.

    It also gives this thread a default dtype, since torch's own setting is for the whole process.
    """

    def __init__(self, shapes: set[tuple[int, ...]], dtype: Any) -> None:
        super().__init__()
        self._shapes, self._dtype = shapes, dtype

    def __torch_dispatch__(self, kernel: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if "device" in kwargs and not any(map(torch.is_tensor, args)):
            is_left_out = any(isinstance(it, list) and tuple(it) in self._shapes for it in args)
            kwargs = kwargs | {"device": torch.device("meta" if is_left_out else "cpu")}
        result = kernel(*args, **kwargs)
        has_dtype = kwargs.get("dtype") or any(
            torch.is_tensor(it) and it.is_floating_point() for it in tree_leaves(args)
        )
        is_default = not has_dtype and getattr(result, "dtype", None) == torch.float32
        return result.to(self._dtype) if is_default else result


def _is_a_cache(layer: Any, name: str) -> bool:
    """Return whether the layer replaces the buffer by itself, as it does for a longer prompt."""
    methods = (
        inspect.unwrap(it)
        for kind in type(layer).__mro__
        for key, it in vars(kind).items()
        if isinstance(it, FunctionType) and key != "__init__"
    )
    return any(
        step.argval == name and step.opname in ("STORE_ATTR", "LOAD_CONST")
        for method in methods
        for step in dis.get_instructions(method)
    )


def _on_cpu(buffer: Any) -> Any:
    local = buffer.to_local() if hasattr(buffer, "to_local") else buffer
    return local.detach().cpu().to_dense()
