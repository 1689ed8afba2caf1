"""What a publisher would code, without a cluster."""

import asyncio
from typing import Any

import numpy as np

from weightrelay.publisher.arguments import plan_tensors
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.fp8.quantized import Quantized
from weightrelay.publisher.fp8.scheme import Quantize, scheme_of
from weightrelay.publisher.ranks.ownership import make_plan
from weightrelay.publisher.tensors import Tensors

Bits = dict[str, tuple[str, tuple[int, ...], bytes]]


def tensors_of(weights: Any, dtype: object, merge_lora: bool = False) -> Tensors:
    return plan_tensors(weights, dtype, merge_lora)()


def published(
    weights: Any,
    dtype: object = None,
    merge_lora: bool = False,
    quantize: Quantize = None,
    engines_compute_the_same: bool = False,
) -> Bits:
    """Each tensor's dtype, shape and bytes."""
    tensors = plan_tensors(
        weights, dtype, merge_lora, bool(quantize), 1, engines_compute_the_same
    )()
    if quantize:
        tensors = Quantized(tensors, scheme_of(quantize))
        asyncio.run(tensors.measure(None, 2))
    layout = make_plan([tensors.holdings]).layout
    return {
        t.name: (
            str(t.dtype.array_name),
            t.shape,
            read(tensors, Extents.whole(layout, layout.chunks_of(t.name))),
        )
        for t in layout.tensors
    }


def read(tensors: Tensors, extents: Extents) -> bytes:
    """What the kernel would be given."""
    buffers, *columns = tensors.places(extents)
    return b"".join(
        np.frombuffer(buffers[number], np.uint8, size, start).tobytes()
        for start, size, number in np.array(columns).T.tolist()
    )


def bits_of(state: Any) -> Bits:
    """The same of torch tensors, by torch alone."""
    import torch

    return {
        name: (
            str(tensor.dtype).removeprefix("torch."),
            tuple(tensor.shape),
            tensor.detach().contiguous().reshape(-1).view(torch.uint8).numpy().tobytes(),
        )
        for name, tensor in state.items()
    }
