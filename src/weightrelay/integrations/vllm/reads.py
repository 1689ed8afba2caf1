"""What a load reads of a version's tensors, and which dtypes it puts them into.

vLLM's loaders skip a bias or a head that their model has no place for, take the first rows of a
tensor that has too many, and round to their parameter's dtype, all without a word. Each has its own
rules, so this watches torch's operations instead. What they read depends only on the tensors'
names, shapes and dtypes, so one load tells for every version that has the same.
"""

import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from math import prod
from typing import Any, Self

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves
from torch.utils.weak import WeakIdKeyDictionary

from weightrelay.integrations.fit import Fit

_aten = torch.ops.aten
_CASTS = (_aten.copy_, _aten._to_copy)
_MOVES = (_aten._to_copy, _aten.clone, _aten.cat, _aten.stack, _aten.index, _aten.index_select)
_HEAD, _EMBEDDING = re.compile(r"(lm_head|output|embed_out)\.weight$"), re.compile("embed|wte")

View = tuple[int, tuple[int, ...], tuple[int, ...], int]  # offset, shape, strides, itemsize


@dataclass
class Reads:
    """By the tensor's name."""

    views: dict[str, set[View]] = field(default_factory=lambda: defaultdict(set))
    narrowed: dict[str, set[Any]] = field(default_factory=lambda: defaultdict(set))  # to dtypes

    @classmethod
    def together(cls, ranks: Iterable[Self]) -> Self:
        whole = cls()
        for rank in ranks:
            for name, views in rank.views.items():
                whole.views[name] |= views
            for name, dtypes in rank.narrowed.items():
                whole.narrowed[name] |= dtypes
        return whole

    def faults(self, tensors: dict[str, Any], fit: Fit) -> list[str]:
        """Where the model is not these tensors."""
        found = [
            f"{name} would be rounded to {dtype} (name it in the publisher's dtype)"
            for name, dtypes in self.narrowed.items()
            for dtype in dtypes
            if not _has_values(dtype, tensors[name])
        ]
        unneeded = {*fit.spare, *fit.towers}
        for name, tensor in tensors.items():
            read_bytes = sum(prod(shape) * size for _, shape, _, size in self.views[name])
            if read_bytes >= tensor.nbytes or name in unneeded:
                continue
            if read_bytes:
                found.append(f"it uses only a part of {name}, of shape {list(tensor.shape)}")
            elif _HEAD.search(name) or name in fit.copies:
                if not self._is_the_embedding(tensor, tensors):
                    found.append(f"{name} differs from the embedding, which it uses in its place")
            elif not name.endswith(".bias") or tensor.any():  # Quantizers add biases of zeros.
                found.append(f"it has no place for {name}")
        return found

    def _is_the_embedding(self, head: Any, tensors: dict[str, Any]) -> bool:
        used = (it for name, it in tensors.items() if self.views[name] and _EMBEDDING.search(name))
        return any(it.dtype == head.dtype and _has_same_bits(it, head) for it in used)


class Watch(TorchDispatchMode):  # type: ignore[misc]
    def __init__(self, tensors: dict[str, Any]) -> None:
        super().__init__()
        self.reads = Reads()
        self._spans = sorted(
            (it.data_ptr(), it.nbytes, n) for n, it in tensors.items() if it.nbytes
        )
        self._copies = WeakIdKeyDictionary()  # by storage: whose values a loader has moved there

    def __torch_dispatch__(self, op: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = op(*args, **(kwargs or {}))
        # A reload first tries each loader on a parameter without memory.
        if op.is_view or getattr(result, "is_meta", False):
            return result
        kind = op.overloadpacket
        for source in tree_leaves(args[1:] if kind is _aten.copy_ else args):
            names = self._note(source) if _has_memory(source) else set()
            if names and kind in _MOVES:
                self._copies.setdefault(result.untyped_storage(), set()).update(names)
            if names and kind in _CASTS and _may_round(result.dtype, source.dtype):
                for name in names:
                    self.reads.narrowed[name].add(result.dtype)
        return result

    def _note(self, source: Any) -> set[str]:
        """Returns the tensors whose values it holds."""
        address = source.data_ptr()
        if at := bisect_right(self._spans, address, key=lambda it: it[0]):
            start, size_bytes, name = self._spans[at - 1]
            if source.is_cpu and address < start + size_bytes:
                view = address - start, tuple(source.shape), source.stride(), source.itemsize
                self.reads.views[name].add(view)
                return {name}
        return set(self._copies.get(source.untyped_storage(), ()))


def _has_memory(value: object) -> bool:
    return isinstance(value, torch.Tensor) and not value.is_meta and value.layout == torch.strided


def _may_round(dtype: Any, given: Any) -> bool:
    is_wider = dtype.is_floating_point and dtype.itemsize > given.itemsize
    return bool(given.is_floating_point and dtype != given and not is_wider)


def _has_values(dtype: Any, tensor: Any) -> bool:
    return _has_same_bits(tensor, tensor.to(dtype).to(tensor.dtype))


def _has_same_bits(one: Any, other: Any) -> bool:
    first, second = (it.reshape(-1).view(torch.uint8) for it in (one, other))
    return bool(one.shape == other.shape and first.equal(second))
