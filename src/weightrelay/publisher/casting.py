"""Which dtype each tensor is published as, and the rounding to it."""

from collections.abc import Container, Mapping
from fnmatch import fnmatchcase
from typing import Any

import numpy as np
import numpy.typing as npt

from weightrelay.errors import BadWeights
from weightrelay.weights.dtypes import DTYPES, DType

_BY_ARRAY_NAME = {dtype.array_name: dtype for dtype in DTYPES.values()}
# Narrower floats mean something only with their scales, so they are neither cast nor cast to.
_CASTABLE = {it.array_name: it for it in DTYPES.values() if it.exponent_bits and it.bits >= 16}


class Cast:
    def __init__(self, wanted: object, uncast: Container[str]) -> None:
        """`wanted` is a dtype, None, or either by patterns of names. The first that fits counts."""
        rules = wanted if isinstance(wanted, Mapping) else {"*": wanted}
        self._rules = [(pattern, _target(dtype)) for pattern, dtype in rules.items()]
        self._uncast = uncast

    def of(self, name: str, own: DType) -> DType:
        if own.array_name not in _CASTABLE or name in self._uncast:
            return own
        return next((to for pattern, to in self._rules if fnmatchcase(name, pattern)), None) or own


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


def _target(dtype: object) -> DType | None:
    """From torch's, numpy's, or a name."""
    if dtype is None:
        return None
    name = getattr(dtype, "__name__", str(dtype)).removeprefix("torch.")
    if name not in _CASTABLE:
        raise BadWeights(f"can't cast to {name}: choose from {', '.join(map(str, _CASTABLE))}")
    return _CASTABLE[name]
