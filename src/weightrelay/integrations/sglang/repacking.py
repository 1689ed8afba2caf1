"""Runs in SGLang's schedulers, and lets a quantized layer be loaded more than once.

After its first load, SGLang repacks a quantized layer for its kernel. It transposes and permutes
the tensors, and replaces the parameters by others that have no loader. A second load then fails,
or is repacked twice. So this module records what the repacking changed, and undoes that before
each load. SGLang then loads and repacks the layer exactly as it did at its start.

CUDA graphs hold the addresses of the repacked tensors, so each result is moved back to its old
address. Where the sizes agree, that memory also receives the load, and no second copy is needed.
"""

import weakref
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

import torch

# A layer keeps part of its state in objects of these packages, such as its scheme and its kernel.
PACKAGES = ("sglang.srt.layers.", "sglang.srt.hardware_backend.", "triton_kernels.")
# A checkpoint may leave out a small tensor, such as a cache's scale, which then keeps its value.
_MOST_KEPT_ELEMENTS = 4096
_REPACK = "process_weights_after_loading"
_ABSENT = object()

_Path = tuple[Any, ...]


class _Entry(NamedTuple):
    """A value, and the dictionary that holds it. The last part of its path is the key."""

    table: dict[Any, Any] | None  # None within a list or a tensor, which is restored as a whole
    value: Any


def _entries(layer: Any) -> dict[_Path, _Entry]:
    """Returns all of a layer's state by path, without its submodules."""
    found, seen = dict[_Path, _Entry](), {id(layer)}

    def visit(table: Any, path: _Path, is_restorable: bool) -> None:
        for key, value in list(table.items()):
            found[*path, key] = _Entry(table if is_restorable else None, value)
            if id(value) in seen or isinstance(value, torch.nn.Module):
                continue
            seen.add(id(value))
            if isinstance(value, torch.Tensor):
                visit(vars(value), (*path, key), False)
            elif isinstance(value, dict):
                visit(value, (*path, key), is_restorable)
            elif isinstance(value, list | tuple):
                visit(dict(enumerate(value)), (*path, key), False)
            elif type(value).__module__.startswith(PACKAGES) and hasattr(value, "__dict__"):
                visit(vars(value), (*path, key), is_restorable)

    visit(vars(layer), (), True)
    return found


def _form(tensor: Any) -> tuple[Any, ...]:
    return tensor.shape, tensor.stride(), tensor.dtype, tensor.device


def _place(tensor: Any) -> tuple[Any, ...]:
    return tensor.data_ptr(), *_form(tensor)


def _storage(tensor: Any) -> int:
    return int(tensor.untyped_storage().data_ptr())


def _bytes(tensor: Any) -> Any:
    return tensor.data.cpu().contiguous().flatten().view(torch.uint8)


class _Original:
    """Describes a tensor as it was before it was repacked, without holding its memory."""

    def __init__(self, tensor: Any) -> None:
        self._tensor, self._type = weakref.ref(tensor), type(tensor)
        self._attributes, self._place = dict(vars(tensor)), _place(tensor)
        self._form, self._size_bytes = _form(tensor), tensor.untyped_storage().nbytes()
        is_small = tensor.dim() <= 1 or tensor.numel() <= _MOST_KEPT_ELEMENTS
        self._values = tensor.data.to("cpu", copy=True) if is_small else None

    def is_unchanged(self, now: Any) -> bool:
        return (
            now is self._tensor()
            and _place(now) == self._place
            and vars(now).keys() == self._attributes.keys()
            and all(vars(now)[name] is it for name, it in self._attributes.items())
            and (self._values is None or _bytes(now).equal(_bytes(self._values)))
        )

    def remake(self, served: Any) -> Any:
        """Returns the tensor in its first form. It takes the memory of `served` if that fits."""
        shape, strides, dtype, device = self._form
        is_fit = (
            isinstance(served, torch.Tensor)
            and served.device == device
            and served.untyped_storage().nbytes() == served.nbytes == self._size_bytes
        )
        if is_fit:
            data = torch.empty(0, dtype=dtype, device=device)
            data.set_(served.untyped_storage(), 0, shape, strides)
        else:
            data = torch.empty_strided(shape, strides, dtype=dtype, device=device)
        if self._values is None:
            data.untyped_storage().fill_(0)
        else:
            data.copy_(self._values)
        # Some models cache their parameters by name, so the same object is used while it lives.
        if (tensor := self._tensor()) is None:
            tensor = torch.Tensor._make_subclass(self._type, data, False)
            self._tensor = weakref.ref(tensor)
        tensor.data = data
        vars(tensor).clear()
        vars(tensor).update(self._attributes)
        return tensor


class _Layer:
    """Repacks a layer for the first time, and remembers how to undo that."""

    def __init__(self, layer: Any, repack: Callable[[Any], None]) -> None:
        before = _entries(layer)
        originals = {
            path: _Original(value)
            for path, (table, value) in before.items()
            if table is not None and isinstance(value, torch.Tensor)
        }
        repack(layer)
        self._undo: dict[_Path, _Entry] = {}
        for path, (table, value) in before.items():
            if table is not None:
                now, original = table.get(path[-1], _ABSENT), originals.get(path)
                if not (original.is_unchanged(now) if original else now is value):
                    self._undo[path] = _Entry(table, original or value)
        tables = {id(table) for table, _ in before.values() if table is not None}
        tables |= {id(value) for _, value in before.values() if isinstance(value, dict)}
        for path, (table, _) in _entries(layer).items():
            if path not in before and id(table) in tables:
                self._undo[path] = _Entry(table, _ABSENT)
        self._served: dict[_Path, Any] | None = None  # from `unpack` until a sound `repack`
        self.is_unpacked = False

    def unpack(self, layer: Any) -> None:
        if not self._undo:
            return
        if self._served is None:
            self._served = {
                path: value.data if isinstance(value, torch.Tensor) else value
                for path, (_, value) in _entries(layer).items()
                if isinstance(value, torch.Tensor | float)
            }
        self.is_unpacked = True
        for path, (table, value) in self._undo.items():
            assert table is not None
            if value is _ABSENT:
                table.pop(path[-1], None)
            elif isinstance(value, _Original):
                table[path[-1]] = value.remake(self._served.get(path))
            else:
                table[path[-1]] = value

    def repack(self, layer: Any, repack: Callable[[Any], None]) -> None:
        repack(layer)
        self.is_unpacked = False
        if self._served is not None:
            _move_back(self._served, {path: it.value for path, it in _entries(layer).items()})
            self._served = None


def _move_back(served: dict[_Path, Any], repacked: dict[_Path, Any]) -> None:
    """Moves each new tensor to the address of the one that it replaces."""
    storages = {_storage(it) for it in served.values() if isinstance(it, torch.Tensor)}
    moves = []
    for path, old in served.items():
        new = repacked.get(path)
        if isinstance(old, float):
            is_alike = new == old or new is old
        elif is_alike := isinstance(new, torch.Tensor) and _form(new) == _form(old):
            assert new is not None
            if _place(new) != _place(old):  # Another move may overwrite memory that is served.
                moves.append((old, new, new.data.clone() if _storage(new) in storages else new))
        if not is_alike:
            raise RuntimeError(
                f"a layer's {path[-1]} would change, though a CUDA graph may have captured it:"
                " start SGLang on an export of this version"
            )
    for old, _, source in moves:
        old.copy_(source.data)
    for old, new, _ in moves:
        new.data = old


_layers = weakref.WeakKeyDictionary[Any, _Layer]()


def _repack(repack: Callable[[Any], None], layer: Any) -> None:
    if layer in _layers:
        _layers[layer].repack(layer, repack)
    else:
        _layers[layer] = _Layer(layer, repack)


def _recorded(model: Any) -> Iterator[tuple[Any, _Layer]]:
    return ((it, _layers[it]) for it in model.modules() if it in _layers)


def _build(build: Callable[..., Any], *given: Any, **named: Any) -> Any:
    """Watches the repacking of a new model's quantized layers. SGLang can reload the others."""
    model = build(*given, **named)
    for layer in model.modules():
        method = getattr(layer, "quant_method", None)
        is_quantized = hasattr(method, _REPACK) and not type(method).__module__.endswith(".unquant")
        if is_quantized and _REPACK not in vars(method):  # Layers may share a method.
            setattr(method, _REPACK, partial(_repack, getattr(method, _REPACK)))
    return model


def _unpack(restore: Callable[[Any, Any], None], model: Any, device: Any) -> None:
    for layer, record in _recorded(model):
        record.unpack(layer)
    restore(model, device)


def repack_the_rest(model: Any) -> None:
    """Repacks the layers that a failed load left unpacked, since a step would die of those."""
    for layer, record in _recorded(model):
        if record.is_unpacked:
            record.unpack(layer)
            layer.quant_method.process_weights_after_loading(layer)


HOOKS: dict[str, Callable[..., Any]] = {
    "model_loader.loader._initialize_model": _build,
    "model_loader.loader.DefaultModelLoader.restore_weights_before_loading": _unpack,
}
