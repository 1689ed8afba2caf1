"""Reads the caller's tensors a chunk at a time, without a copy of the whole and without torch."""

import math
import operator
import threading
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterator, Mapping
from dataclasses import KW_ONLY, dataclass
from types import EllipsisType
from typing import Any, Protocol

import msgspec
import numpy as np
import numpy.typing as npt

from weightrelay.errors import BadWeights
from weightrelay.publisher.casting import choose_casts, convert, dtype_of, name_of
from weightrelay.publisher.ranks.ownership import Holding
from weightrelay.storage.tensorfile import TensorFiles
from weightrelay.weights.arrays import numpy_dtype
from weightrelay.weights.dtypes import DType
from weightrelay.weights.layout import Chunk

Box = tuple[int | slice | EllipsisType, ...]  # an index that leaves a part of a tensor

_BYTE, _NUMPY_TYPES = np.dtype(np.uint8), (np.ndarray, np.generic)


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


class OnDisk(Tensors):
    """The tensors of safetensors files."""

    def __init__(self, files: TensorFiles) -> None:
        super().__init__([Holding(t.name, t.dtype.name, t.shape) for t in files.layout.tensors])
        self._files = files

    def view(self, chunk: Chunk) -> None:
        return None

    def read(self, chunk: Chunk, out: memoryview) -> None:
        self._files.read(chunk, out)


class Lazy(ABC):
    """A tensor that is not in this process's memory, and is fetched a box at a time."""

    shape: tuple[int, ...]
    array_name: str  # of its dtype

    @abstractmethod
    def fetch(self, box: Box, dtype: DType) -> npt.NDArray[Any]:
        """Called from many threads. The result may have a dtype that has yet to be converted."""


class _Array(msgspec.Struct, frozen=True, gc=False):
    source: npt.NDArray[Any] | Lazy
    dtype: DType  # as it is published
    is_cast: bool
    start_bytes: int  # within the whole tensor


class Arrays(Tensors):
    """Numpy arrays, Lazy tensors or Rows of either. Those named in `uncast` keep their dtype.

    A mixture of experts has about 100,000, so as little as possible is done for each.
    """

    def __init__(
        self, tensors: Mapping[str, object], dtype: object = None, uncast: Collection[str] = ()
    ) -> None:
        if not isinstance(tensors, Mapping):
            raise BadWeights("publish takes tensors by name: pass a module or a state dict")
        super().__init__([])
        self._arrays: dict[str, _Array] = {}
        names, values = list(tensors), list(tensors.values())
        sources = list(map(_source, names, values))
        dtypes = list(map(_dtype_of, names, sources))
        casts = choose_casts(dtype, uncast, names, dtypes)
        for name, value, source, own, (published, is_by_default) in zip(
            names, values, sources, dtypes, casts, strict=True
        ):
            shape, rows, start_bytes = source.shape, None, 0
            if isinstance(value, Rows):
                shape, rows = _place_rows(name, value, shape)
                start_bytes = rows[0] * math.prod(shape[1:]) * published.bits // 8
            self._arrays[name] = _Array(source, published, published is not own, start_bytes)
            self.holdings.append(Holding(name, published.name, shape, rows, is_by_default))

    def view(self, chunk: Chunk) -> memoryview | None:
        array = self._arrays[chunk.tensor.name]
        source = array.source
        if array.is_cast or not (isinstance(source, np.ndarray) and source.flags.c_contiguous):
            return None
        start = chunk.offset_bytes - array.start_bytes
        return np.frombuffer(source, _BYTE, chunk.size_bytes, start).data

    def read(self, chunk: Chunk, out: memoryview) -> None:
        array = self._arrays[chunk.tensor.name]
        source, dtype = array.source, array.dtype
        if isinstance(source, np.ndarray) and source.flags.c_contiguous:
            source = source.reshape(-1)
        into = np.frombuffer(out, numpy_dtype(dtype))
        start = (chunk.offset_bytes - array.start_bytes) // into.itemsize
        for box in _boxes(source.shape, start, start + len(into)):
            part = source.fetch(box, dtype) if isinstance(source, Lazy) else source[box]
            convert(part, into[: part.size].reshape(part.shape))
            into = into[part.size :]

    def release(self) -> None:
        self._arrays.clear()  # They may be copies that the caller made, and would now be rid of.
        super().release()


def _source(name: str, value: object) -> npt.NDArray[Any] | Lazy:
    if not isinstance(name, str):
        raise BadWeights(f"name every tensor with a string, unlike {name!r}")
    if isinstance(value, Rows):
        value = value.array
    if isinstance(value, _NUMPY_TYPES):
        array = np.asarray(value)
        if array.dtype.byteorder == ">":
            array = array.byteswap().view(array.dtype.newbyteorder())
        return array
    if isinstance(value, Lazy):
        return value
    raise BadWeights(f"{name!r} is a {type(value).__name__}: pass a numpy array or a torch tensor")


def _dtype_of(name: str, source: npt.NDArray[Any] | Lazy) -> DType:
    if isinstance(source, np.ndarray):
        return dtype_of(name, name_of(source.dtype))
    return dtype_of(name, source.array_name)


def _place_rows(
    name: str, rows: Rows, shape: tuple[int, ...]
) -> tuple[tuple[int, ...], tuple[int, int]]:
    """The whole tensor's shape, and where rows of this shape start and stop in it."""
    start, total = operator.index(rows.start), operator.index(rows.total)
    # A rank that is left no rows may well count its start beyond the end.
    if not shape or start < 0 or total < 0 or (shape[0] and start + shape[0] > total):
        raise BadWeights(
            f"{name!r} has the shape {shape}, which doesn't fit from row {start} of"
            f" {total}: check its Rows"
        )
    return (total, *shape[1:]), (start, start + shape[0])


def _boxes(shape: tuple[int, ...], start: int, stop: int) -> Iterator[Box]:
    """Cuts a run of elements into few enough pieces that each can be copied by its strides."""
    if not shape:
        yield (...,)
        return
    row_size = math.prod(shape[1:])
    while start < stop:
        row, within = divmod(start, row_size)
        if not within and (count := (stop - start) // row_size):
            yield (slice(row, row + count),)
            start += count * row_size
        else:
            end = min(stop - row * row_size, row_size)
            yield from ((row, *box) for box in _boxes(shape[1:], within, end))
            start += end - within
