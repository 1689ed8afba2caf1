"""Which dtype each tensor is published as, and the rounding to it.

`dtype=torch.bfloat16` is meant for FP32 master weights. A quantised model's scales are FP32 too,
but rounding one changes every weight that it scales. So a scale keeps its dtype, unless the caller
names it. No format marks its scales, so they are told by name and by neighbour. A tensor that is
wrongly taken for one is merely published exactly.
"""

import re
from collections.abc import Collection, Mapping, Sequence
from fnmatch import fnmatchcase
from functools import cache, lru_cache
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from weightrelay.errors import BadWeights
from weightrelay.weights.dtypes import DTYPES, DType

_BY_ARRAY_NAME = {dtype.array_name: dtype for dtype in DTYPES.values()}
# Narrower floats mean something only with their scales, so they are neither cast nor cast to.
_CASTABLE = {it.array_name: it for it in DTYPES.values() if it.exponent_bits and it.bits >= 16}

_ALWAYS_A_SCALE = re.compile(r"(^|[._])(weight|input|q|k|v|kv|prob)_scale|scale_inv")
_SCALE_IF_QUANTISED = re.compile(r"scal(e|ing)|amax|absmax|zero_?point", re.IGNORECASE)

_Rules = tuple[tuple[str, DType | None], ...]  # patterns of names, and what each is cast to


class Cast(NamedTuple):
    dtype: DType  # as the tensor is published
    is_by_default: bool = False  # It is cast, and would not be if it were known to be a scale.


def choose_casts(
    wanted: object, uncast: Collection[str], names: Sequence[str], own: Sequence[DType]
) -> Sequence[Cast]:
    """`wanted` is a dtype, None, or either by patterns of names. The first that fits counts."""
    by_pattern = wanted if isinstance(wanted, Mapping) else {"*": wanted}
    rules = tuple((pattern, _target(dtype)) for pattern, dtype in by_pattern.items())
    return _choose_casts(rules, frozenset(uncast), tuple(names), tuple(it.name for it in own))


@lru_cache(maxsize=2)  # Each step has the same tensors, and matching 100,000 names takes seconds.
def _choose_casts(
    rules: _Rules, uncast: frozenset[str], names: tuple[str, ...], own: tuple[str, ...]
) -> Sequence[Cast]:
    if not any(dtype for _, dtype in rules):
        return tuple(map({name: Cast(it) for name, it in DTYPES.items()}.__getitem__, own))
    caster = _Caster(rules, uncast, dict(zip(names, map(DTYPES.__getitem__, own), strict=True)))
    return tuple(Cast(caster.of(name), caster.is_by_default(name)) for name in names)


class _Caster:
    def __init__(self, rules: _Rules, uncast: frozenset[str], own: Mapping[str, DType]) -> None:
        self._rules, self._uncast, self._own = rules, uncast, own
        self._scales = find_scales(own)

    def of(self, name: str) -> DType:
        own = self._own[name]
        if own.array_name not in _CASTABLE or name in self._uncast:
            return own
        fitting = ((pattern, to) for pattern, to in self._rules if fnmatchcase(name, pattern))
        if name in self._scales:
            fitting = ((pattern, to) for pattern, to in fitting if _singles_out(pattern, name))
        return next((to for _, to in fitting), None) or own

    def is_by_default(self, name: str) -> bool:
        is_named = any(_singles_out(pattern, name) for pattern, _ in self._rules)
        return not is_named and self.of(name) != self._own[name]


def find_scales(dtypes: Mapping[str, DType]) -> set[str]:
    """The names of the tensors that say what a quantised tensor's numbers mean."""
    quantised = {name for name, dtype in dtypes.items() if _is_quantised(name, dtype)}
    # The top level is one layer only if it is named as a torch module is.
    layers = {name.rpartition(".")[0] for name in quantised if "." in name or "weight" in name}

    def is_scale(name: str) -> bool:
        layer, _, leaf = name.rpartition(".")
        if not quantised:
            return bool(_ALWAYS_A_SCALE.search(name))
        return (
            bool(_SCALE_IF_QUANTISED.search(name))
            or (layer in layers and leaf not in ("weight", "bias"))
            or any(name[: end.start()] in quantised for end in re.finditer(r"[._]", name))
        )

    return set(filter(is_scale, dtypes))


def _is_quantised(name: str, dtype: DType) -> bool:
    """Wide integers may be packed weights, but are more often counters or indexes."""
    if dtype.array_name in _CASTABLE or dtype.name in ("BOOL", "C64"):
        return False
    return dtype.bits <= 8 or "weight" in name.rpartition(".")[2]


def _singles_out(pattern: str, scale: str) -> bool:
    is_about_scales = pattern == scale or _SCALE_IF_QUANTISED.search(pattern)
    return bool(is_about_scales) and fnmatchcase(scale, pattern)


def convert(source: npt.NDArray[Any], out: npt.NDArray[Any]) -> None:
    """Rounds as torch does, but on this thread alone. See journal/trainers.md."""
    if source.dtype == out.dtype:  # As integers, through which no NaN is ever quieted.
        np.copyto(out.view(f"i{out.itemsize}"), source.view(f"i{out.itemsize}"))
        return
    with np.errstate(all="ignore"):
        # torch goes by way of FP32, so it rounds FP64 twice.
        np.copyto(out, source.astype(np.float32, copy=False), casting="unsafe")


def dtype_of(name: str, array_name: str) -> DType:
    if array_name not in _BY_ARRAY_NAME:
        raise BadWeights(f"safetensors has no dtype {array_name}: convert tensor {name!r}")
    return _BY_ARRAY_NAME[array_name]


@cache
def name_of(dtype: np.dtype[Any]) -> str:
    """Numpy works this out anew each time, which takes longer than all else for a small tensor."""
    return dtype.name


def _target(dtype: object) -> DType | None:
    """From torch's, numpy's, or a name."""
    if dtype is None:
        return None
    name = getattr(dtype, "__name__", str(dtype)).removeprefix("torch.")
    if name not in _CASTABLE:
        raise BadWeights(f"can't cast to {name}: choose from {', '.join(map(str, _CASTABLE))}")
    return _CASTABLE[name]
