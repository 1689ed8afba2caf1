"""An adapter's factors for an engine that computes them in the dtype of its base.

PEFT trains them in FP32, and rounding them to 16 bits would blur a small update of a trained
adapter. So each is split into its rounded value and the rest, and the three products that count
become one adapter of thrice the rank. See journal/lora.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from weightrelay.errors import BadWeights
from weightrelay.weights.adapter import Adapter
from weightrelay.weights.arrays import as_array, numpy_dtype
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor

_DTYPES = {it.array_name: it for it in DTYPES.values()}

Array = NDArray[Any]


def terms_in(dtype: str, adapter: Adapter) -> int:
    """What `in_dtype` multiplies its ranks by."""
    own = {tensor.dtype.array_name for tensor in adapter.layout.tensors}
    return 1 if dtype == "float32" or own == {dtype} else 3


def in_dtype(dtype: str, adapter: Adapter) -> Adapter:
    """The same plain adapter, with each scale within its B. It blocks."""
    terms, narrow, arrays = (
        terms_in(dtype, adapter),
        numpy_dtype(_DTYPES[dtype]),
        dict[str, Array](),
    )
    for layer in adapter.layers:
        rank, scale = adapter.rank_and_scale(target_of(adapter, layer))
        tensors = adapter.factors(layer)
        a, b = (as_array(it, adapter.data[it.name]).astype(np.float32) for it in tensors)
        if len(a) % rank or (len(a) != rank and not is_experts(layer)):
            raise BadWeights(f"the LoRA on {layer} hasn't the rank of its configuration, {rank}")
        pair = (a, b * scale) if terms == 1 else _split(a, b * scale, rank, narrow)
        arrays |= {it.name: array.astype(narrow) for it, array in zip(tensors, pair, strict=True)}
    rank = adapter.config["r"] * terms
    ranks = {key: it * terms for key, it in (adapter.config.get("rank_pattern") or {}).items()}
    config = adapter.config | {"r": rank, "rank_pattern": ranks}
    config |= {"lora_alpha": rank, "alpha_pattern": ranks, "use_rslora": False}
    layout = Layout(Tensor(name, _DTYPES[dtype], it.shape) for name, it in arrays.items())
    data = {name: memoryview(it.tobytes()) for name, it in arrays.items()}
    return Adapter(config, layout, data, adapter.base)


def is_experts(layer: str) -> bool:
    return layer.endswith((".experts", ".experts.base_layer"))


def target_of(adapter: Adapter, layer: str) -> str:
    """The name by which the configuration gives its rank: a parameter's, or the layer's own."""
    path = layer.removesuffix(".base_layer")
    names = ("gate_up_proj", "up_proj", "down_proj") if is_experts(layer) else ("weight",)
    wanted = tuple(f".{it}" for it in adapter.config.get("target_parameters") or ())
    # PEFT wraps a layer for each of its parameters in turn, so the last is the outermost.
    targets = [f"{path}.{name}" for name in reversed(names) if f".{path}.{name}".endswith(wanted)]
    return [*targets[layer != path :], layer][0]


def _split(a: Array, b: Array, rank: int, narrow: np.dtype[Any]) -> tuple[Array, Array]:
    """Experts have their rows of A one after another, and their columns of B interleaved."""
    a = a.reshape(-1, rank, a.shape[-1])
    high_a, high_b = (it.astype(narrow).astype(np.float32) for it in (a, b))
    a = np.concatenate([high_a, a - high_a, high_a], 1)
    return a.reshape(-1, a.shape[-1]), np.concatenate([high_b, high_b, b - high_b], 1)
