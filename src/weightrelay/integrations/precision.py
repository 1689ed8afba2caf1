"""The dtype that an engine must compute in, if its replies are to carry a version's tag.

Engines round whatever they are given to their own dtype, which they take from config.json. But that
file is often an older checkpoint's, so only the weights can say. A wider dtype loses nothing.
"""

from collections import Counter
from math import prod

import numpy as np

from weightrelay.errors import BadConfig
from weightrelay.weights.adapter import is_adapter
from weightrelay.weights.arrays import as_array, numpy_dtype
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Load

_FLOATS = {it.array_name: it for it in DTYPES.values() if it.exponent_bits and it.bits >= 16}
_ALIASES = {"half": "float16", "float": "float32"}
_UNREAD = "rotary_emb.inv_freq"  # Older checkpoints have it, and engines compute their own.
_VALUES_AT_ONCE = 1 << 20


def dtype_for(layout: Layout, given: str | None) -> str:
    """That of most of the base, unless the operator gave one. Raises if that would round it."""
    sizes = Counter[str]()
    for tensor in _floats(layout):
        if not is_adapter(tensor.name):
            sizes[str(tensor.dtype.array_name)] += prod(tensor.shape)
    own = max(sizes, key=sizes.__getitem__, default=None)
    if given in (None, "auto"):
        return own or "auto"
    dtype = _ALIASES.get(given, given)
    if own and not _holds(dtype, _FLOATS[own]):
        raise BadConfig(
            f"the engine would round {own} weights to {dtype}: give it the dtype {own}, or publish"
            f" them as {dtype}"
        )
    return dtype


def has_wider(dtype: str, layout: Layout) -> bool:
    """Says whether `beyond` may have to read the values of a version with this layout."""
    return not all(_holds(dtype, it.dtype) for it in _floats(layout))


def beyond(dtype: str, load: Load) -> list[Tensor]:
    """The tensors that an engine of this dtype rounds, unless its model keeps them wider."""
    wider = (it for it in _floats(load.layout) if not _holds(dtype, it.dtype))
    return [it for it in wider if not (it.name.endswith(_UNREAD) or _has_values(dtype, load, it))]


def _has_values(dtype: str, load: Load, tensor: Tensor) -> bool:
    """Whether it has those that this tensor holds now."""
    data = load.data[load.layout.starts_bytes[tensor.name] :][: tensor.size_bytes]
    values, narrow = as_array(tensor, data).reshape(-1), numpy_dtype(_FLOATS[dtype])
    parts = (values[at : at + _VALUES_AT_ONCE] for at in range(0, values.size, _VALUES_AT_ONCE))
    with np.errstate(all="ignore"):
        return all(it.astype(narrow).astype(it.dtype).tobytes() == it.tobytes() for it in parts)


def _holds(dtype: str, other: DType) -> bool:
    """Whether it has every value of the other."""
    own = _FLOATS.get(dtype)
    if own is None:
        return False
    return own.exponent_bits >= other.exponent_bits and own.mantissa_bits >= other.mantissa_bits


def _floats(layout: Layout) -> list[Tensor]:
    """Narrower ones are quantised, and an engine takes them as they are or not at all."""
    return [it for it in layout.tensors if it.dtype.array_name in _FLOATS and it.size_bytes]
