"""Lists the memory that a torch model computes from, and takes checksums of it on any device.

A model's parameters are not all of its weights. Layers keep derived copies in plain attributes, in
closures and in kernel objects, so the listing follows those too. It follows only Python references.
Memory that a library keeps behind a pointer of its own, as oneDNN does, stays unseen.

The listing also has constants and scratch space, which only the engine's own code can tell apart.
This module runs in an engine's process, and imports nothing of any engine.
"""

import contextlib
import types
import zlib
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch

from weightrelay.codec.torch_sums import sums_of

_MOST_DEPTH = 6  # references from a layer


@dataclass(frozen=True, slots=True)
class Listing:
    """The rules for following references through one engine's objects."""

    packages: tuple[str, ...]  # It enters the objects whose class is from one of these modules,
    shunned: tuple[str, ...] = ()  # but not from one of these, such as the engine's configuration.
    skipped: tuple[str, ...] = ()  # It ignores attributes with such a word, such as `kv_cache`.

    def tensors_of(self, model: Any) -> dict[str, Any]:
        """Returns every tensor that the model leads to, by its path, with the parameters first.

        A path is the same in every process that has built the same model. A tensor that can be
        reached from several layers is listed under each.
        """
        layers = [(f"{path}.".lstrip("."), layer) for path, layer in model.named_modules()]
        held = {
            prefix + path: it
            for prefix, layer in layers
            for path, it in self.held_by(layer).items()
        }
        return {name: held[name] for name, _ in model.named_parameters() if name in held} | held

    def held_by(self, layer: Any) -> dict[str, Any]:
        """Returns the tensors that one layer leads to without passing through another layer."""
        own = {name: it for name, it in vars(layer).items() if name not in _MODULE_ATTRIBUTES}
        found: dict[str, Any] = {}
        seen: dict[int, object] = {}  # It keeps each object alive, so no id is used twice.

        def visit(prefix: str, parts: Mapping[Any, Any], depth: int) -> None:
            for name, part in parts.items():
                if isinstance(part, _LEAVES) or any(it in str(name) for it in self.skipped):
                    continue
                if isinstance(part, torch.Tensor):
                    found.update(with_memory({f"{prefix}{name}": part}))
                elif id(part) not in seen and depth < _MOST_DEPTH:
                    seen[id(part)] = part
                    visit(f"{prefix}{name}.", self._parts_of(part), depth + 1)

        visit("", layer._parameters | layer._buffers | own, 0)
        return found

    def _parts_of(self, holder: Any) -> Mapping[Any, Any]:
        if isinstance(holder, dict):
            return {key: it for key, it in holder.items() if isinstance(key, str | int | tuple)}
        if isinstance(holder, list | tuple):
            return dict(enumerate(holder))
        if isinstance(holder, partial):
            return {"func": holder.func, "args": holder.args, "keywords": holder.keywords}
        if isinstance(holder, types.MethodType):
            return {"self": holder.__self__}
        is_function = isinstance(holder, types.FunctionType)
        origin = str((holder if is_function else type(holder)).__module__)
        # Any package's function may hold weights, but torch's own hold only compiled graphs.
        if origin.startswith(("torch.", *self.shunned)):
            return {}
        if is_function:
            return {"defaults": holder.__defaults__, **dict(_closure_of(holder))}
        if not origin.startswith(self.packages):
            return {}
        slots = {name: getattr(holder, name, None) for name in getattr(holder, "__slots__", ())}
        return slots | getattr(holder, "__dict__", {})


_MODULE_ATTRIBUTES = frozenset(vars(torch.nn.Module()))
_LEAVES = (type(None), str, bytes, int, float, type, torch.dtype, torch.nn.Module)


def _closure_of(function: Any) -> Iterator[tuple[str, Any]]:
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # The cell is empty.
            yield name, cell.cell_contents


def with_memory(tensors: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """Yields those that have memory. A subclass for quantized weights has none itself, so its inner
    tensors take its place."""
    for path, tensor in tensors.items():
        if hasattr(tensor, "__tensor_flatten__"):
            names = tensor.__tensor_flatten__()[0]
            yield from with_memory({f"{path}.{name}": getattr(tensor, name) for name in names})
        elif _is_dense(tensor) and tensor.numel() and tensor.untyped_storage().nbytes():
            yield path, tensor


def _is_dense(value: Any) -> bool:
    return bool(torch.is_tensor(value) and value.layout == torch.strided and not value.is_meta)


def storages_of(tensors: Mapping[str, Any]) -> dict[str, Any]:
    """Returns each storage behind these tensors once, as a tensor of bytes that shares its memory.

    A storage is named after the first of its tensors. It may have padding that no tensor covers,
    which can differ between two processes that hold the same weights.
    """
    firsts: dict[object, tuple[str, Any]] = {}
    for name, tensor in with_memory(tensors):
        firsts.setdefault(address_of(tensor), (name, tensor))
    return {
        name: torch.empty(0, dtype=torch.uint8, device=it.device).set_(it.untyped_storage())
        for name, it in firsts.values()
    }


def layer_of(model: Any, path: str) -> str:
    """Returns the name of the innermost layer on a path that `Listing.tensors_of` has given."""
    names, layer = [], model
    for name in path.split("."):
        if (layer := layer._modules.get(name)) is None:
            break
        names.append(name)
    return ".".join(names)


def address_of(tensor: Any) -> tuple[Any, int]:
    """Returns a key that two tensors share exactly if they share their storage."""
    return tensor.device, tensor.untyped_storage().data_ptr()


def checksum(tensor: Any) -> int:
    """Returns `sums_of` as one number, for comparing. It waits for the tensor's device."""
    return folded(sums_of(tensor).cpu().numpy())


def folded(sums: Any) -> int:
    """Returns the `checksum` of the memory that has these `sums_of`, given as numpy's array."""
    return zlib.crc32(sums)
