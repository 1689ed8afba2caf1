"""What a load reads of a version's tensors, and which dtypes it puts them into.

vLLM's loaders skip a bias or a head that their model has no place for, take the first rows of a
tensor that has too many, and round to their parameter's dtype, all without a word. Each has its own
rules, so this watches torch's operations instead. What they read depends only on the tensors'
names, shapes and dtypes, so one load tells for every version that has the same.
"""

import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from fractions import Fraction
from typing import Any, NamedTuple, Self

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves
from torch.utils.weak import WeakIdKeyDictionary

from weightrelay.integrations.fit import Fit
from weightrelay.integrations.vllm.conditions import Conditions

_aten = torch.ops.aten
_CASTS = (_aten.copy_, _aten._to_copy)
_CLONES = (_aten._to_copy, _aten.clone)
_MOVES = (*_CLONES, _aten.cat, _aten.stack, _aten.index, _aten.index_select)
_HEAD, _EMBEDDING = re.compile(r"(lm_head|output|embed_out)\.weight$"), re.compile("embed|wte")

View = tuple[int, tuple[int, ...], tuple[int, ...], int]  # offset, shape, strides, itemsize
# A view of one of the version's tensors, then perhaps a view of a clone of that, and so on.
Path = tuple[View, ...]


class _Part(NamedTuple):
    name: str  # of the tensor
    path: Path
    share: Fraction


@dataclass
class Reads:
    """By the tensor's name."""

    # The parts that are used, each with its share of the tensor.
    parts: dict[str, dict[Path, Fraction]] = field(default_factory=lambda: defaultdict(dict))
    # From one dtype to another, or to the same.
    casts: dict[str, set[tuple[Any, Any]]] = field(default_factory=lambda: defaultdict(set))
    writes: bool = False  # whether the load changes any of the tensors that it is given

    @classmethod
    def together(cls, ranks: Iterable[Self]) -> Self:
        whole = cls()
        for rank in ranks:
            whole.writes |= rank.writes
            for name, parts in rank.parts.items():
                whole.parts[name] |= parts
            for name, casts in rank.casts.items():
                whole.casts[name] |= casts
        return whole

    def faults(self, tensors: dict[str, Any], fit: Fit) -> list[str]:
        """Where the model is not these tensors."""
        found = self.roundings(tensors)
        unneeded = {*fit.spare, *fit.towers}
        for name, tensor in tensors.items():
            share = sum(self.parts[name].values())
            if share >= 1 or not tensor.nbytes or name in unneeded:
                continue
            if share:
                found.append(f"it uses only a part of {name}, of shape {list(tensor.shape)}")
            elif _HEAD.search(name) or name in fit.copies:
                if not self._embedding_like(tensor, tensors):
                    found.append(f"{name} differs from the embedding, which it uses in its place")
            elif not name.endswith(".bias") or tensor.any():  # Quantizers add biases of zeros.
                found.append(f"it has no place for {name}")
        return found

    def roundings(self, tensors: Mapping[str, Any]) -> list[str]:
        """Returns a fault for each of these tensors whose values the load's casts would change."""
        return [
            f"{name} would be rounded to {dtype} (name it in the publisher's dtype)"
            for name in tensors
            for given, dtype in self.casts.get(name, ())
            if _may_round(dtype, given) and not _has_values(dtype, tensors[name])
        ]

    def conditions(self, tensors: dict[str, Any], fit: Fit, dtype: Any) -> Conditions:
        """On which a later version has no `faults`, if this one has none."""
        unneeded = {*fit.spare, *fit.towers}
        unread = [it for it in tensors if not self.parts[it] and it not in unneeded]
        zeros = [it for it in unread if it.endswith(".bias") and it not in fit.copies]
        copies = {it: self._embedding_like(tensors[it], tensors) for it in unread}
        return Conditions(
            copies={name: first for name, first in copies.items() if first},
            zeros=zeros,
            unrounded=[it for it in tensors if {to for _, to in self.casts[it]} != {dtype}],
        )

    def _embedding_like(self, head: Any, tensors: dict[str, Any]) -> str | None:
        for name, it in tensors.items():
            is_used = self.parts[name] and _EMBEDDING.search(name)
            if is_used and it.dtype == head.dtype and _has_same_bits(it, head):
                return name
        return None


class Watch(TorchDispatchMode):  # type: ignore[misc]
    def __init__(self, tensors: dict[str, Any], is_quantized: bool) -> None:
        super().__init__()
        self._reads = Reads()
        self._spans = sorted(
            (it.data_ptr(), it.nbytes, n) for n, it in tensors.items() if it.nbytes
        )
        # A quantized model's kernels take its scales in dtypes of their own.
        self._follows_parameters = not is_quantized
        # These are by storage, and forget one that is freed.
        self._copies = WeakIdKeyDictionary()  # whose values a loader has moved there
        self._parameters = WeakIdKeyDictionary()  # whose values it has put there to stay
        self._clones = WeakIdKeyDictionary()  # the `_Part` that it is a clone of
        self._cloned: set[_Part] = set()
        self._read_through: set[tuple[str, Path]] = set()  # those whose clone has been read

    def reads(self) -> Reads:
        """After the load. Of a clone that is gone, only what was read from it has been used."""
        kept = set(self._clones.values())
        for part in self._cloned:
            if part in kept or (part.name, part.path) not in self._read_through:
                self._reads.parts[part.name][part.path] = part.share
        return self._reads

    def __torch_dispatch__(self, op: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = op(*args, **(kwargs or {}))
        self._reads.writes |= any(map(self._span_of, _written(op, args, kwargs or {})))
        # A reload first tries each loader on a parameter without memory.
        if op.is_view or getattr(result, "is_meta", False):
            return result
        kind = op.overloadpacket
        for source in filter(_has_memory, tree_leaves(args[1:] if kind is _aten.copy_ else args)):
            self._note_part(kind, source, result)
            self._note_dtypes(kind, source, result)
        return result

    def _note_part(self, kind: Any, source: Any, result: Any) -> None:
        if span := self._span_of(source):
            start, size_bytes, name = span
            whole = _Part(name, (), Fraction(1))
        elif whole := self._clones.get(memory := source.untyped_storage()):
            start, size_bytes = memory.data_ptr(), memory.nbytes()
            self._read_through.add((whole.name, whole.path))
        else:
            return
        view = source.data_ptr() - start, tuple(source.shape), source.stride(), source.itemsize
        share = whole.share * Fraction(source.nbytes, size_bytes or 1)
        part = _Part(whole.name, (*whole.path, view), share)
        if kind in _CLONES and _has_memory(result):
            self._clones[result.untyped_storage()] = part
            self._cloned.add(part)
        else:
            self._reads.parts[part.name][part.path] = share

    def _note_dtypes(self, kind: Any, source: Any, result: Any) -> None:
        if kind not in (*_MOVES, *_CASTS):
            return
        span, memory = self._span_of(source), source.untyped_storage()
        given = {span[2]} if span else set(self._copies.get(memory, ()))
        loaded = set(self._parameters.get(memory, ()))
        if given and kind in _MOVES:
            self._copies.setdefault(result.untyped_storage(), set()).update(given)
        staying = loaded | (given if kind is _aten.copy_ else set())
        if staying and self._follows_parameters and _has_memory(result):
            self._parameters.setdefault(result.untyped_storage(), set()).update(staying)
        if kind in _CASTS:
            is_narrowed = result.is_floating_point() and result.itemsize < source.itemsize
            for name in given | (loaded if is_narrowed else set()):
                self._reads.casts[name].add((source.dtype, result.dtype))

    def _span_of(self, tensor: Any) -> tuple[int, int, str] | None:
        """Of the version's tensor that it is a view of."""
        address = tensor.data_ptr()
        if tensor.is_cpu and (at := bisect_right(self._spans, address, key=lambda it: it[0])):
            start, size_bytes, _ = span = self._spans[at - 1]
            if address < start + size_bytes:
                return span
        return None


def _written(op: Any, args: Any, kwargs: dict[str, Any]) -> list[Any]:
    given = [
        args[at] if at < len(args) else kwargs.get(it.name)
        for at, it in enumerate(op._schema.arguments)
        if it.alias_info and it.alias_info.is_write
    ]
    return list(filter(_has_memory, tree_leaves(given)))


def _has_memory(value: object) -> bool:
    return isinstance(value, torch.Tensor) and not value.is_meta and value.layout == torch.strided


def _may_round(dtype: Any, given: Any) -> bool:
    if not given.is_floating_point:  # Bytes may be the bits of a narrow float.
        return bool(dtype.is_floating_point and given.itemsize > 1)
    return bool(
        dtype != given and not (dtype.is_floating_point and dtype.itemsize > given.itemsize)
    )


def _has_values(dtype: Any, tensor: Any) -> bool:
    return _has_same_bits(tensor, tensor.to(dtype).to(tensor.dtype))


def _has_same_bits(one: Any, other: Any) -> bool:
    first, second = (it.reshape(-1).view(torch.uint8) for it in (one, other))
    return bool(one.shape == other.shape and first.equal(second))
