"""Reads the caller's tensors a chunk at a time, without a copy of the whole and without torch."""

import math
import operator
import threading
from abc import ABC, abstractmethod
from collections.abc import Container, Iterator, Mapping
from dataclasses import KW_ONLY, dataclass
from types import EllipsisType
from typing import Any, NamedTuple, Protocol

import numpy as np
import numpy.typing as npt

from weightrelay.errors import BadWeights
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.casting import Cast, carrier_of, convert, dtype_of
from weightrelay.publisher.ranks.ownership import Holding
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.threads import Latch
from weightrelay.weights.dtypes import DType
from weightrelay.weights.layout import FILE_PREFIX, Chunk, Tensor

Box = tuple[int | slice | EllipsisType, ...]  # an index that leaves a part of a tensor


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
        self.released = Latch()

    def release(self) -> None:
        """They will not be read again."""
        self.released.set()


class Timed(Tensors):
    """A copy from a device may never return, while the rest of the process goes on answering."""

    def __init__(self, tensors: Tensors) -> None:
        super().__init__(tensors.holdings)
        self._tensors = tensors
        self._began_s: dict[int, float] = {}  # by thread

    def view(self, chunk: Chunk) -> memoryview | None:
        return self._tensors.view(chunk)

    def read(self, chunk: Chunk, out: memoryview) -> None:
        self._began_s[thread := threading.get_ident()] = now_s()
        try:
            self._tensors.read(chunk, out)
        finally:
            del self._began_s[thread]

    def stuck_s(self) -> float:
        return now_s() - min(self._began_s.copy().values(), default=math.inf)

    def release(self) -> None:
        self._tensors.release()
        super().release()


class OnDisk(Tensors):
    """The tensors of safetensors files."""

    def __init__(self, files: TensorFiles) -> None:
        files.check_finished()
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


class _Array(NamedTuple):
    source: npt.NDArray[Any] | Lazy
    dtype: DType  # as it is published
    run: memoryview | None  # the published bytes, if they lie in memory in that order
    start_bytes: int  # within the whole tensor


class Arrays(Tensors):
    """Numpy arrays, Lazy tensors or Rows of either. Those named in `uncast` keep their dtype."""

    def __init__(
        self,
        tensors: Mapping[str, object],
        dtype: object = None,
        uncast: Container[str] = (),
        statistics: Container[str] = (),
    ) -> None:
        if not isinstance(tensors, Mapping):
            raise BadWeights("publish takes tensors by name: pass a module or a state dict")
        super().__init__([])
        self._arrays: dict[str, _Array] = {}
        self._statistics = statistics
        own, sources = {}, {}
        for name, value in tensors.items():
            if not isinstance(name, str):
                raise BadWeights(f"name every tensor with a string, unlike {name!r}")
            if name.startswith(FILE_PREFIX):
                raise BadWeights(f"{FILE_PREFIX} is reserved for files: rename tensor {name!r}")
            own[name], sources[name] = _source(name, value)
        cast = Cast(dtype, uncast, [Tensor(name, own[name], sources[name].shape) for name in own])
        for name, value in tensors.items():
            self._add(name, value, sources[name], own[name], cast)

    def view(self, chunk: Chunk) -> memoryview | None:
        _, _, run, start_bytes = self._arrays[chunk.tensor.name]
        start = chunk.offset_bytes - start_bytes
        return None if run is None else run[start : start + chunk.size_bytes]

    def read(self, chunk: Chunk, out: memoryview) -> None:
        source, dtype, _, start_bytes = self._arrays[chunk.tensor.name]
        into = np.frombuffer(out, carrier_of(dtype))
        start = (chunk.offset_bytes - start_bytes) // into.itemsize
        for box in _boxes(source.shape, start, start + len(into)):
            part = source.fetch(box, dtype) if isinstance(source, Lazy) else source[box]
            convert(part, into[: part.size].reshape(part.shape))
            into = into[part.size :]

    def release(self) -> None:
        self._arrays.clear()  # They may be copies that the caller made, and would now be rid of.
        super().release()

    def _add(
        self, name: str, value: object, source: npt.NDArray[Any] | Lazy, own: DType, cast: Cast
    ) -> None:
        dtype = cast.of(name)
        shape, rows, start_bytes, run = source.shape, None, 0, None
        if isinstance(value, Rows):
            start, total = operator.index(value.start), operator.index(value.total)
            # A rank that is left no rows may well count its start beyond the end.
            if not shape or start < 0 or total < 0 or (shape[0] and start + shape[0] > total):
                raise BadWeights(
                    f"{name!r} has the shape {shape}, which doesn't fit from row {start} of"
                    f" {total}: check its Rows"
                )
            shape, rows = (total, *shape[1:]), (start, start + shape[0])
            start_bytes = start * math.prod(shape[1:]) * carrier_of(dtype).itemsize
        if (per_byte := 8 // dtype.bits) > 1:
            if len(shape) < (2 if rows else 1):
                raise BadWeights(f"{name!r} packs its elements along a last dimension: add one")
            shape = (*shape[:-1], shape[-1] * per_byte)
        if isinstance(source, np.ndarray) and source.flags.c_contiguous:
            source = source.reshape(-1)
            run = source.view(np.uint8).data if dtype == own else None
        self._arrays[name] = _Array(source, dtype, run, start_bytes)
        marks = cast.is_by_default(name), name in self._statistics
        self.holdings.append(Holding(name, dtype.name, shape, rows, *marks))


def _source(name: str, value: object) -> tuple[DType, npt.NDArray[Any] | Lazy]:
    if isinstance(value, Rows):
        value = value.array
    if isinstance(value, Lazy):
        return dtype_of(name, value.array_name), value
    if isinstance(value, np.ndarray | np.generic):
        array = np.asarray(value)
        if array.dtype.byteorder == ">":
            array = array.byteswap().view(array.dtype.newbyteorder())
        return dtype_of(name, array.dtype.name), array
    raise BadWeights(f"{name!r} is a {type(value).__name__}: pass a numpy array or a torch tensor")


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
