"""A version's bytes as torch tensors, with no copy. Torch is imported only when one is made."""

from collections.abc import Iterator, Mapping
from typing import Any

from weightrelay.weights.layout import Layout, Tensor


class TorchViews(Mapping[str, Any]):
    """Each is made when it is asked for, since one rank wants few of a model's 140,000.

    Torch has no read-only tensors, so `data` must be memory that may be written.
    """

    def __init__(self, layout: Layout, data: memoryview) -> None:
        self._layout, self._data = layout, data

    def __getitem__(self, name: str) -> Any:
        tensor = self._layout.tensors[self._layout.numbers[name]]
        return as_torch(tensor, self._data[self._layout.starts_bytes[name] :][: tensor.size_bytes])

    def __iter__(self) -> Iterator[str]:
        return iter(self._layout.numbers)

    def __len__(self) -> int:
        return len(self._layout.tensors)


def as_torch(tensor: Tensor, data: memoryview) -> Any:
    """A view of `data`, which holds this tensor and nothing else."""
    import torch

    dtype, shape = _in_torch(tensor)
    if not tensor.size_bytes:
        return torch.empty(shape, dtype=dtype, device="cpu")
    return torch.frombuffer(data, dtype=dtype).view(shape)


def _in_torch(tensor: Tensor) -> tuple[Any, tuple[int, ...]]:
    """Its dtype and shape. What torch has no dtype for comes as flat bytes."""
    import torch

    name, shape = tensor.dtype.array_name, tensor.shape
    if tensor.dtype.name == "F4" and shape[-1] % 2 == 0:
        name, shape = "float4_e2m1fn_x2", (*shape[:-1], shape[-1] // 2)
    if name and hasattr(torch, name):
        return getattr(torch, name), shape
    return torch.uint8, (tensor.size_bytes,)
