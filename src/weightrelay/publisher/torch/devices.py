"""This module reads a torch tensor in place if it is in host memory, or else copies its parts."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from typing import Any, TypeVar

import numpy as np
import numpy.typing as npt
import torch

from weightrelay.codec.torch_sums import sums_of
from weightrelay.errors import BadWeights
from weightrelay.publisher.casting import FP4_PAIRS, carrier_of, dtype_of
from weightrelay.publisher.tensors import Box, InMemory, Lazy
from weightrelay.weights.arrays import numpy_dtype
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import Column

T = TypeVar("T")

PLAIN = frozenset({torch.Tensor, torch.nn.Parameter})  # A subclass may do anything.
_ARRAY_NAMES = {
    getattr(torch, name): name
    for dtype in DTYPES.values()
    if (name := dtype.array_name) and hasattr(torch, name)
}
# Shapes are shared. A new tuple for each tensor would trigger collections of the trainer's heap.
_as_tuple = lru_cache(maxsize=1024)(tuple)


class Computed(Lazy):
    """Reads a tensor through torch, which makes each part on the tensor's own device."""

    def __init__(self, name: str, tensor: Any) -> None:
        self.shape, self.array_name = tuple(tensor.shape), _array_name(tensor)
        self._name = name
        # Torch supports almost no operations on pairs of FP4.
        self._tensor = tensor.view(torch.uint8) if self.array_name == FP4_PAIRS else tensor
        self.has_sums = type(self) is Computed and type(tensor) in PLAIN and tensor.is_contiguous()

    def sums(self, elements: range) -> Column:
        run = self._tensor.view(-1)[elements.start : elements.stop]
        sums: Column = sums_of(run.resolve_conj().resolve_neg()).cpu().numpy()
        return sums

    def part(self, box: Box) -> Any:
        return self._tensor[box]

    def fetch(self, box: Box, dtype: DType) -> npt.NDArray[Any]:
        try:
            part = self.part(box)
            # Cast on the device, so that half as many bytes cross the bus. If the trainer has left
            # no memory for that, the caller casts on the host.
            with contextlib.suppress(torch.OutOfMemoryError):
                part = part.to(getattr(torch, carrier_of(dtype).name))
            host = torch.empty(part.shape, dtype=part.dtype, device="cpu")
            host.copy_(part)
        except RuntimeError as error:
            # For example, the device has no memory to make a view contiguous.
            raise BadWeights(f"can't copy {self._name!r} from its device: {error}") from error
        return _as_array(self._name, host)


def check_has_values(name: str, tensor: Any) -> None:
    if tensor.is_meta:
        raise BadWeights(f"{name!r} is on the meta device, and has no values: load it first")
    if tensor.layout != torch.strided or tensor.is_nested:
        raise BadWeights(f"{name!r} is not a dense tensor: convert it")


def in_memory(value: Any) -> InMemory | None:
    """Describes a plain, contiguous CPU tensor, and returns None for anything else. Such a tensor
    passes every check in this module, and its memory holds exactly its values."""
    if type(value) not in PLAIN or not value.is_cpu or value.layout is not torch.strided:
        return None
    if value.is_nested or value.is_conj() or value.is_neg() or value._is_zerotensor():
        return None
    if (array_name := _ARRAY_NAMES.get(value.dtype)) is None or not value.is_contiguous():
        return None
    try:
        storage, address, size_bytes = value.untyped_storage(), value.data_ptr(), value.nbytes
        is_held = address + size_bytes <= storage.data_ptr() + storage.nbytes()
    except RuntimeError:  # The tensor has no storage.
        return None
    if not (address and is_held):
        return None
    return InMemory(_as_tuple(value.shape), array_name, address, size_bytes, storage)


def readable(name: str, tensor: Any) -> npt.NDArray[Any] | Lazy:
    check_has_values(name, tensor)
    tensor = tensor.detach()
    is_in_memory = tensor.device.type == "cpu" and not tensor._is_zerotensor()
    if type(tensor) is torch.Tensor and is_in_memory and _array_name(tensor) != FP4_PAIRS:
        return _as_array(name, tensor.resolve_conj().resolve_neg())
    return Computed(name, tensor)


def check_has_memory(name: str, tensor: Any) -> None:
    """Raises BadWeights if a tensor's storage has been freed. Offloading frees the storage and
    keeps the shape, and torch would read the freed memory regardless."""
    if tensor.layout != torch.strided or tensor.is_nested or not tensor.numel():
        return
    try:
        size_bytes = tensor.untyped_storage().nbytes()
    except RuntimeError:  # Some backends have no storage.
        return
    if size_bytes < (tensor.storage_offset() + reach_of(tensor) + 1) * tensor.itemsize:
        raise BadWeights(f"the memory of {name!r} has been freed: gather or load it first")


def reach_of(tensor: Any) -> int:
    """Returns the distance in memory, in elements, from a tensor's first element to its last."""
    steps = zip(tensor.shape, tensor.stride(), strict=True)
    return int(sum((size - 1) * step for size, step in steps))


def wait_for_devices(tensors: Iterable[Any]) -> None:
    """Waits for the devices to finish their queued work, before the tensors are read.

    The coding threads copy on the default stream, which may not wait for the trainer's streams. A
    tensor in host memory may also be the target of a copy that a device has yet to make, and
    nothing in the tensor says so. So this waits for every device on which the process has held
    memory. It skips the other devices, since waiting for a device would create a context on it.
    """
    if (accelerator := _accelerator_in_use()) is None:
        return
    used = {it.device.index or 0 for it in tensors if it.device.type == accelerator.type}
    used.add(torch.accelerator.current_device_index())
    # `torch.accelerator` has this function only from torch 2.9. If a backend lacks it too, every
    # device counts as used.
    reserved = getattr(torch.get_device_module(accelerator), "max_memory_reserved", lambda _: True)
    for index in range(torch.accelerator.device_count()):
        if index in used or reserved(index):
            torch.accelerator.synchronize(index)


def _accelerator() -> Any:
    try:
        return torch.accelerator.current_accelerator()
    except RuntimeError:  # torch 2.6 raises where later releases return None.
        return None


def _accelerator_in_use() -> Any:
    device = _accelerator()
    module = torch.get_device_module(device) if device else None
    return device if module and getattr(module, "is_initialized", lambda: True)() else None


@contextlib.contextmanager
def outside_autograd() -> Iterator[None]:
    """Turns off both autograd and inference mode. In inference mode a DTensor parameter can't be
    detached, and the state that FSDP1 sets up for its first gather can't be used for training."""
    with torch.inference_mode(False), torch.no_grad():
        yield


def as_on_this_thread(work: Callable[[], T]) -> Callable[[], T]:
    """Wraps `work` to run with this thread's current device and stream, on any thread. Each thread
    has its own current device and stream, and collectives use them."""
    device = _accelerator()
    module = torch.get_device_module(device) if device else None
    is_in_use = module is not None and getattr(module, "is_initialized", lambda: False)()
    stream = torch.accelerator.current_stream() if is_in_use else None

    def run() -> T:
        if stream is not None:
            torch.accelerator.set_device_index(stream.device_index)
            torch.accelerator.set_stream(stream)
        wait_for_devices([])  # `work` may already read tensors, to convert them.
        with outside_autograd():
            return work()

    return run


def _as_array(name: str, tensor: Any) -> npt.NDArray[Any]:
    dtype = dtype_of(name, _array_name(tensor))
    # Use DLPack, because after `tensor.numpy()` the trainer could never free that storage.
    bits: npt.NDArray[Any] = np.from_dlpack(tensor.view(getattr(torch, f"int{dtype.bits}")))
    return bits.view(numpy_dtype(dtype))


def _array_name(tensor: Any) -> str:
    return str(tensor.dtype).removeprefix("torch.")
