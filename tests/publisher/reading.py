"""What a publisher would code, without a cluster."""

from typing import Any

from weightrelay.publisher.blocking import _plan_tensors
from weightrelay.publisher.ranks.ownership import make_plan
from weightrelay.publisher.tensors import Tensors

Bits = dict[str, tuple[str, tuple[int, ...], bytes]]


def tensors_of(weights: Any, dtype: object, merge_lora: bool = False) -> Tensors:
    return _plan_tensors(weights, dtype, merge_lora)()


def published(weights: Any, dtype: object = None, merge_lora: bool = False) -> Bits:
    """Each tensor's dtype, shape and bytes."""
    tensors = tensors_of(weights, dtype, merge_lora)
    layout = make_plan([tensors.holdings]).layout
    data = {tensor.name: bytearray(tensor.size_bytes) for tensor in layout.tensors}
    for chunk in layout.chunks:
        out = memoryview(data[chunk.tensor.name])[chunk.in_tensor]
        if (view := tensors.view(chunk)) is None:
            tensors.read(chunk, out)
        else:
            out[:] = view
    return {t.name: (str(t.dtype.array_name), t.shape, bytes(data[t.name])) for t in layout.tensors}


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
