"""Reads the caller's tensors a chunk at a time, without a copy of the whole and without torch."""

import math
import operator
import sys
import threading
from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass
from typing import Any, NamedTuple, Protocol

import numpy as np
import numpy.typing as npt

from weightrelay.errors import BadWeights
from weightrelay.io.tensorfile import TensorFiles
from weightrelay.publisher.ownership import Holding
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import Chunk

_BY_ARRAY_NAME = {dtype.array_name: dtype for dtype in DTYPES.values()}


@dataclass(frozen=True, slots=True)
class Rows:
    """In place of a tensor: its rows from `start` on, out of `total` along its first dimension."""

    array: Any
    _: KW_ONLY
    start: int
    total: int


class Readable(Protocol):
    def view(self, chunk: Chunk) -> memoryview | None:
        """The chunk where it lies, if it lies in one run."""

    def read(self, chunk: Chunk, out: memoryview) -> None: ...


class Tensors(Readable):
    """What one rank was given to publish."""

    def __init__(self, holdings: list[Holding]) -> None:
        self.holdings = holdings
        self.released = threading.Event()

    def release(self) -> None:
        """They will not be read again."""
        self.released.set()


class Files(Tensors):
    def __init__(self, files: TensorFiles) -> None:
        super().__init__([Holding(t.name, t.dtype.name, t.shape) for t in files.layout.tensors])
        self._files = files

    def view(self, chunk: Chunk) -> None:
        return None

    def read(self, chunk: Chunk, out: memoryview) -> None:
        self._files.read(chunk, out)


class _Array(NamedTuple):
    bits: npt.NDArray[Any]
    run: memoryview | None  # the same as bytes, if they are contiguous
    start_bytes: int  # within the whole tensor


class Arrays(Tensors):
    def __init__(self, tensors: Mapping[str, object]) -> None:
        if not isinstance(tensors, Mapping):
            raise BadWeights("publish takes tensors by name: pass a state dict")
        super().__init__([])
        self._arrays: dict[str, _Array] = {}
        for name, value in tensors.items():
            if not isinstance(name, str):
                raise BadWeights(f"name every tensor with a string, unlike {name!r}")
            self._add(name, value)

    def view(self, chunk: Chunk) -> memoryview | None:
        _, run, start_bytes = self._arrays[chunk.tensor.name]
        start = chunk.offset_bytes - start_bytes
        return None if run is None else run[start : start + chunk.size_bytes]

    def read(self, chunk: Chunk, out: memoryview) -> None:
        bits, run, start_bytes = self._arrays[chunk.tensor.name]
        into = np.frombuffer(out, bits.dtype)
        start = (chunk.offset_bytes - start_bytes) // bits.itemsize
        flat = bits.flat if run is None else bits.reshape(-1)
        np.copyto(into, flat[start : start + len(into)])

    def release(self) -> None:
        self._arrays.clear()  # They may be copies that the caller made, and would now be rid of.
        super().release()

    def _add(self, name: str, value: object) -> None:
        dtype, bits = _as_bits(name, value.array if isinstance(value, Rows) else value)
        shape, rows, start_bytes = bits.shape, None, 0
        if isinstance(value, Rows):
            start, total = operator.index(value.start), operator.index(value.total)
            # A rank that is left no rows may well count its start beyond the end.
            if not shape or start < 0 or total < 0 or (shape[0] and start + shape[0] > total):
                raise BadWeights(
                    f"{name!r} has the shape {shape}, which doesn't fit from row {start} of"
                    f" {total}: check its Rows"
                )
            shape, rows = (total, *shape[1:]), (start, start + shape[0])
            start_bytes = start * math.prod(shape[1:]) * bits.itemsize
        run = bits.reshape(-1).view(np.uint8).data if bits.flags.c_contiguous else None
        self._arrays[name] = _Array(bits, run, start_bytes)
        self.holdings.append(Holding(name, dtype.name, shape, rows))


def _as_bits(name: str, value: Any) -> tuple[DType, npt.NDArray[Any]]:
    """A view as integers, through which no NaN is ever quieted."""
    torch = sys.modules.get("torch")  # If it was never imported, this is not one of its tensors.
    if torch is not None and isinstance(value, torch.Tensor):
        dtype = _dtype(name, str(value.dtype).removeprefix("torch."))
        if value.device.type != "cpu" or value.layout != torch.strided:
            raise BadWeights(f"tensor {name!r} is not a dense CPU tensor: call .cpu() on it")
        plain = value.detach().resolve_conj().resolve_neg()
        return dtype, plain.view(getattr(torch, f"int{dtype.bits}")).numpy()
    if isinstance(value, np.ndarray | np.generic):
        array = np.asarray(value)
        dtype = _dtype(name, array.dtype.name)
        if array.dtype.byteorder == ">":
            array = array.byteswap()
        return dtype, array.view(f"<i{dtype.bits // 8}")
    raise BadWeights(f"{name!r} is a {type(value).__name__}: pass a numpy array or a torch tensor")


def _dtype(name: str, array_name: str) -> DType:
    if array_name not in _BY_ARRAY_NAME:
        raise BadWeights(f"safetensors has no dtype {array_name}: convert tensor {name!r}")
    return _BY_ARRAY_NAME[array_name]
