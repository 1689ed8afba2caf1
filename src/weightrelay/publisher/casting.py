"""This module chooses the dtype in which each tensor is published, and rounds to that dtype.

`dtype=torch.bfloat16` is meant for FP32 master weights. A quantised model's scales are FP32 too,
but rounding a scale changes every weight that it applies to. So a scale keeps its dtype, unless the
caller names it. No format marks its scales, so in a quantised model every tensor but the plain
weights and biases is treated as a scale. A tensor that is mistaken for a scale is merely published
without rounding.
"""

import re
from collections.abc import Container, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import Any

import numpy as np
import numpy.typing as npt

from weightrelay.errors import BadWeights
from weightrelay.weights.adapter import CONFIG_TENSOR
from weightrelay.weights.arrays import numpy_dtype
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import Tensor

FP4_PAIRS = "float4_e2m1fn_x2"  # One of torch's elements is two of safetensors' elements.
_BY_ARRAY_NAME = {dtype.array_name: dtype for dtype in DTYPES.values()} | {FP4_PAIRS: DTYPES["F4"]}
# Floats narrower than 16 bits are meaningless without their scales, so no cast reads or makes them.
_CASTABLE = {it.array_name: it for it in DTYPES.values() if it.exponent_bits and it.bits >= 16}

_ALWAYS_A_SCALE = re.compile(r"(^|[._])(weight|input|q|k|v|kv|prob)_scale|scale_inv")
_SCALE_IF_QUANTISED = re.compile(r"scal(e|ing)|amax|absmax|zero_?point", re.IGNORECASE)
_INDEX = re.compile(r"(_ids|_index|tid2eid)$")
_PLAIN = ("weight", "bias")

# Each rule is a pattern of names, and the dtype to which matching tensors are cast.
Rules = tuple[tuple[str, DType | None], ...]


class Cast:
    def __init__(self, rules: Rules, uncast: Container[str], own: Sequence[Tensor]) -> None:
        self._rules = rules
        self._uncast, self._own = uncast, {tensor.name: tensor.dtype for tensor in own}
        self._scales = find_scales(own)

    def of(self, name: str) -> DType:
        own = self._own[name]
        if own.array_name not in _CASTABLE:
            return own
        fitting = ((pattern, to) for pattern, to in self._rules if fnmatchcase(name, pattern))
        if name in self._scales or name in self._uncast:
            fitting = ((pattern, to) for pattern, to in fitting if _singles_out(pattern, name))
        return next((to for _, to in fitting), None) or own

    def is_by_default(self, name: str) -> bool:
        """Says whether the tensor is cast, but would not be if it were known to be a scale."""
        is_named = any(_singles_out(pattern, name) for pattern, _ in self._rules)
        return not is_named and self.of(name) != self._own[name]


def casts_to_fp16(wanted: object) -> bool:
    return any(to == DTYPES["F16"] for _, to in rules_of(wanted))


def find_scales(tensors: Sequence[Tensor]) -> set[str]:
    """Returns the names of the tensors that may be needed to dequantise another tensor."""
    names = {tensor.name for tensor in tensors}
    if not (quantised := {tensor.name for tensor in tensors if is_quantised(tensor)}):
        return set(filter(_ALWAYS_A_SCALE.search, names))
    layers = {name.rpartition(".")[0] for name in quantised}

    def is_plain(name: str) -> bool:
        """Says whether this is an ordinary weight or bias. A codebook inside a quantised layer may
        also be called `weight`, and doesn't count."""
        layer, _, leaf = name.rpartition(".")
        outer = (layer[: end.start()] for end in re.finditer(r"\.", layer))
        stems = (name[: end.start()] for end in re.finditer(r"[._]", name))
        return (
            leaf in _PLAIN
            and not _SCALE_IF_QUANTISED.search(name)
            and layers.isdisjoint(outer)
            and quantised.isdisjoint(stems)
        )

    return {name for name in names if not is_plain(name)}


def is_quantised(tensor: Tensor) -> bool:
    """Says whether a tensor may hold quantised weights. Wide integers may be packed weights, so
    they count unless they are plainly counters or indexes."""
    name, dtype = tensor.name, tensor.dtype
    if dtype.array_name in _CASTABLE or dtype.name in ("BOOL", "C64") or name == CONFIG_TENSOR:
        return False
    if dtype.bits <= 8 or "weight" in name.rpartition(".")[2]:
        return True
    are_counters = len(tensor.shape) < (2 if dtype.bits == 64 else 1)
    return not (are_counters or _INDEX.search(name))


def _singles_out(pattern: str, name: str) -> bool:
    """Says whether a pattern names this tensor on purpose. Such a pattern mentions scales or LoRA,
    or ends in the tensor's own name, as "*.norm.weight" does."""
    parts = name.split(".")
    own_name = ".".join(parts[-2 if parts[-1] in _PLAIN else -1 :])
    is_about_it = pattern.endswith(own_name) or _SCALE_IF_QUANTISED.search(pattern)
    return bool(is_about_it or "lora_" in pattern) and fnmatchcase(name, pattern)


def convert(source: npt.NDArray[Any], out: npt.NDArray[Any]) -> None:
    """Casts with the same rounding as torch, but on this thread alone. See journal/trainers.md."""
    # Copy as integers, which never turns a signalling NaN into a quiet NaN.
    if source.dtype == out.dtype:
        np.copyto(out.view(f"i{out.itemsize}"), source.view(f"i{out.itemsize}"))
        return
    with np.errstate(all="ignore"):
        # torch converts by way of FP32, so it rounds FP64 twice, and this does the same.
        np.copyto(out, source.astype(np.float32, copy=False), casting="unsafe")


def dtype_of(name: str, array_name: str) -> DType:
    if array_name not in _BY_ARRAY_NAME:
        raise BadWeights(f"safetensors has no dtype {array_name}: convert tensor {name!r}")
    return _BY_ARRAY_NAME[array_name]


def carrier_of(dtype: DType) -> np.dtype[Any]:
    """Returns the numpy dtype in which these elements are read: bytes, if they are packed."""
    return numpy_dtype(dtype) if dtype.array_name else np.dtype(np.uint8)


def rules_of(wanted: object) -> Rules:
    """Parses `dtype=` into rules. It is a dtype, None, or a mapping from patterns of names to
    either. The first pattern that matches a name applies."""
    rules = wanted if isinstance(wanted, Mapping) else {"*": wanted}
    return tuple((pattern, _target(dtype)) for pattern, dtype in rules.items())


def _target(dtype: object) -> DType | None:
    """Parses a torch dtype, a numpy dtype or a dtype's name."""
    if dtype is None:
        return None
    name = getattr(dtype, "__name__", str(dtype)).removeprefix("torch.")
    if name not in _CASTABLE:
        raise BadWeights(f"can't cast to {name}: choose from {', '.join(map(str, _CASTABLE))}")
    return _CASTABLE[name]
