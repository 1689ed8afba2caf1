"""This module finds the bytes of the caller's tensors, without torch and without a full copy."""

import ctypes
import math
import operator
import sys
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from functools import cache, partial
from itertools import groupby, islice
from types import EllipsisType
from typing import Any, TypeVar

import msgspec
import numpy as np
import numpy.typing as npt

from weightrelay.codec.tables import Buffer, Places
from weightrelay.errors import BadWeights
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.publisher.casting import carrier_of, convert, dtype_of, rules_of
from weightrelay.publisher.description import Kind, describe
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.lora_targets import adds_only_others_layers
from weightrelay.publisher.ranks.ownership import Holding, Sampled
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.threads import Latch
from weightrelay.weights.adapter import CONFIG_TENSOR
from weightrelay.weights.difference import some_of
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import Column

T = TypeVar("T")
Box = tuple[int | slice | EllipsisType, ...]  # A box is an index that selects a part of a tensor.
Read = Callable[[], None]

_NUMPY_TYPES = np.ndarray, np.generic
# This array covers the whole address space from address 1. A slice of it is the cheapest view of
# another library's memory, and the only kind of view that the garbage collector doesn't track.
_MEMORY = np.frombuffer(memoryview((ctypes.c_ubyte * sys.maxsize).from_address(1)), np.uint8)
# A call of numpy costs more than casting a tensor this small, so such tensors are cast in batches.
_SMALL_BYTES, _SMALL_AT_ONCE = 16 << 10, 32


@dataclass(frozen=True, slots=True)
class Rows:
    """Stands for a shard of a tensor: its rows from `start` on, out of `total` rows in all."""

    array: Any
    _: KW_ONLY
    start: int
    total: int


class _Staging(threading.local):
    """Holds a thread's buffer for copies. It is reused, since new memory faults at every 4 kB."""

    bits = np.empty(0, np.uint8)


class Tensors(ABC):
    """Gives access to the tensors that one rank is to publish. Many threads may read at once."""

    # tensors that the model's configuration calls for, but that are absent
    lacking = frozenset[str]()
    elsewhere: tuple[str, ...] = ()  # sharded tensors of which this rank has no part
    # This is set for a stream that every rank is said to have in full.
    sampled: Sampled | None = None

    def __init__(self, holdings: list[Holding], is_in_place: bool) -> None:
        self.holdings = holdings
        self.is_in_place = is_in_place  # If True, `places` copies nothing.
        self.released = Latch()
        self._staging = _Staging()

    @property
    def weights(self) -> "Tensors":
        """Returns these tensors without the model's files."""
        return self

    def places(self, extents: Extents) -> Places:
        """Returns where the extents' bytes are in memory. Any bytes that had to be copied stay
        valid only until this thread's next call."""
        tensors, numbers = np.unique(extents.tensors, return_inverse=True)
        buffers, held_from_bytes = self.locate(extents.names_of(tensors))
        starts_bytes = extents.tensor_offsets_bytes - held_from_bytes[numbers]
        if not self.is_in_place:
            rows = np.array([it is None for it in buffers], np.bool_)[numbers]
            if len(self._staging.bits) < (copied := extents[rows]).size_bytes:
                self._staging.bits = np.empty(copied.size_bytes, np.uint8)
            for read in self.reads(copied, self._staging.bits.data):
                read()
            starts_bytes[rows] = copied.sizes_bytes.cumsum() - copied.sizes_bytes
            numbers[rows] = len(buffers)
            buffers.append(self._staging.bits)
        return Places(buffers, starts_bytes, extents.sizes_bytes, numbers)

    @abstractmethod
    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        """Returns each tensor's bytes, and the offset at which they start in the whole tensor.

        A tensor's buffer is None unless its bytes lie in memory just as they are published. `names`
        must be in a layout's order.
        """

    @abstractmethod
    def reads(self, extents: Extents, out: memoryview) -> Iterable[Read]:
        """Returns calls that copy the extents into `out`, end to end."""

    def lazy(self) -> Mapping[str, "Lazy"]:
        """Returns the tensors outside this process's memory. Read them only within `watched`."""
        return {}

    def watched(self, read: Callable[[], T]) -> T:
        return read()

    def adapter_config(self) -> bytes:
        """Returns the LoRA configuration, which may cover only this rank's layers, or b""."""
        return b""

    def widen_adapter_config(self, whole: bytes) -> None:
        """Replaces the LoRA configuration with one that covers the other ranks' layers too."""
        raise NotImplementedError

    def forget(self, chunks: Extents) -> None:  # noqa: B027
        """Notes that these chunks are in the base, and will not be read again."""

    def let_trainer_go(self) -> None:  # noqa: B027
        """Notes that the publisher will read nothing of the model but these tensors. If they are a
        snapshot, the trainer may then continue."""

    def release(self) -> None:
        """Gives the tensors back to the trainer. They will not be read again."""
        self._staging = _Staging()
        self.released.set()


class Timed(Tensors):
    """Times each read of the tensors. A copy from a device may hang for ever while the rest of the
    process keeps answering, and `stuck_s` detects that."""

    def __init__(self, tensors: Tensors) -> None:
        super().__init__(tensors.holdings, tensors.is_in_place)
        self._tensors, self.lacking, self.elsewhere = tensors, tensors.lacking, tensors.elsewhere
        self._began_s: dict[int, float] = {}  # when each thread's current read began

    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        return self._tensors.locate(names)

    def reads(self, extents: Extents, out: memoryview) -> Iterable[Read]:
        return (partial(self.watched, read) for read in self._tensors.reads(extents, out))

    def stuck_s(self) -> float:
        return now_s() - min(self._began_s.copy().values(), default=math.inf)

    def release(self) -> None:
        self._tensors.release()
        super().release()

    def lazy(self) -> Mapping[str, "Lazy"]:
        return self._tensors.lazy()

    def watched(self, read: Callable[[], T]) -> T:
        self._began_s[thread := threading.get_ident()] = now_s()
        try:
            return read()
        finally:
            del self._began_s[thread]


class OnDisk(Tensors):
    """Reads the tensors from safetensors files."""

    def __init__(self, files: TensorFiles) -> None:
        files.check_finished()
        files.prove_whole()
        holdings = [Holding(t.name, t.dtype.name, t.shape) for t in files.layout.tensors]
        super().__init__(holdings, is_in_place=False)
        self._files = files

    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        return [None] * len(names), np.zeros(len(names), np.int64)

    def reads(self, extents: Extents, out: memoryview) -> Iterable[Read]:
        chunks = extents.layout.chunks_in(self._files.layout)[extents.chunks]
        return [partial(self._files.read_chunks, chunks, out)]


class Lazy(ABC):
    """A lazy tensor is outside this process's memory, and is fetched one box at a time."""

    shape: tuple[int, ...]
    array_name: str  # the name of its dtype
    has_sums = False

    @abstractmethod
    def fetch(self, box: Box, dtype: DType) -> npt.NDArray[Any]:
        """Fetches a box, from any thread. The caller may still have to cast it to `dtype`."""

    def sums(self, elements: range) -> Column:
        """Returns the checksums of `codec.cells` for these elements, without fetching them."""
        raise NotImplementedError


class InMemory(msgspec.Struct, frozen=True, gc=False):
    """Describes another library's tensor that is contiguous in this process's memory. For a small
    tensor, making a numpy array would take longer than all the other work on it."""

    shape: tuple[int, ...]
    array_name: str  # the name of its dtype
    address: int
    size_bytes: int
    owner: object  # This reference keeps the memory alive.

    def bits(self) -> npt.NDArray[np.uint8]:
        return _MEMORY[self.address - 1 : self.address - 1 + self.size_bytes]


Source = npt.NDArray[Any] | InMemory | Lazy


class Arrays(Tensors):
    """Reads numpy arrays, InMemory or Lazy tensors, or Rows of any of those.

    The tensors named in `uncast` keep their dtype. A mixture of experts has over 100,000 tensors,
    so the work for each tensor is kept to a minimum.
    """

    def __init__(
        self,
        tensors: Mapping[str, object],
        dtype: object = None,
        uncast: Collection[str] = (),
        statistics: Collection[str] = (),
    ) -> None:
        if not isinstance(tensors, Mapping):
            raise BadWeights("publish takes tensors by name: pass a module, a dict or a stream")
        self._sources: list[Source] = []
        # This is `_sources`, with None for each tensor that must be copied.
        self._in_place: list[Any] = []
        kinds: dict[Kind, int] = {}  # Most tensors share their kind with many others.
        numbers = [kinds.setdefault(self._add(*it), len(kinds)) for it in tensors.items()]
        marked = frozenset(uncast), frozenset(statistics)
        self._about = describe(
            tuple(tensors), tuple(kinds), tuple(numbers), rules_of(dtype), *marked
        )
        for number in self._about.casts:
            self._in_place[number] = None
        super().__init__(self._about.holdings, all(it is not None for it in self._in_place))

    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        numbers = list(map(self._about.numbers.__getitem__, names))
        sources = map(self._in_place.__getitem__, numbers)
        buffers = [it.bits() if type(it) is InMemory else it for it in sources]
        return buffers, self._about.starts_bytes[numbers]

    def reads(self, extents: Extents, out: memoryview) -> Iterator[Read]:
        for cast, rows in groupby(extents, self._small_cast):
            while some := list(islice(rows, _SMALL_AT_ONCE if cast else 1)):
                names, offsets_bytes, sizes_bytes = zip(*some, strict=True)
                into, out = out[: sum(sizes_bytes)], out[sum(sizes_bytes) :]
                if cast:
                    yield partial(self._read_small, names, *cast, into)
                else:
                    yield partial(self._read, names[0], offsets_bytes[0], into)

    def lazy(self) -> Mapping[str, Lazy]:
        named = () if self.is_in_place else zip(self._about.numbers, self._sources, strict=True)
        return {name: it for name, it in named if isinstance(it, Lazy)}

    def adapter_config(self) -> bytes:
        number = self._about.numbers.get(CONFIG_TENSOR)
        source = None if number is None else self._sources[number]
        return source.bits().tobytes() if isinstance(source, InMemory) else b""

    def widen_adapter_config(self, whole: bytes) -> None:
        if adds_only_others_layers(whole, self.adapter_config(), self._about.numbers):
            number = self._about.numbers[CONFIG_TENSOR]
            self._sources[number] = self._in_place[number] = np.frombuffer(whole, np.uint8)
            # Copy the list, because later calls share the cached description's.
            self.holdings = [*self.holdings]
            self.holdings[number] = Holding(CONFIG_TENSOR, "U8", (len(whole),))

    def release(self) -> None:
        # The sources may be copies that the caller made, and that should now be freed.
        self._sources, self._in_place = [], []
        super().release()

    def _add(self, name: str, value: object) -> Kind:
        source, kind = source_of(name, value)
        is_in_order = isinstance(source, InMemory) or (
            isinstance(source, np.ndarray) and source.flags.c_contiguous
        )
        self._sources.append(source)
        self._in_place.append(source if is_in_order else None)
        return kind

    def _small_cast(self, extent: tuple[str, int, int]) -> tuple[str, str] | None:
        """Returns the given and published dtypes, if the extent is all of a small InMemory."""
        name, _, size_bytes = extent
        source = self._sources[number := self._about.numbers[name]]
        if type(source) is not InMemory or source.size_bytes > _SMALL_BYTES:
            return None
        dtype = self.holdings[number].dtype
        is_all = 8 * size_bytes == math.prod(source.shape) * DTYPES[dtype].bits
        return (source.array_name, dtype) if is_all else None

    def _read_small(self, names: Sequence[str], given: str, dtype: str, out: memoryview) -> None:
        sources: list[Any] = [self._sources[self._about.numbers[name]] for name in names]
        # Numpy would release the GIL for each tensor.
        joined = b"".join([it.bits() for it in sources])
        into = np.frombuffer(out, carrier_of(DTYPES[dtype]))
        convert(np.frombuffer(joined, carrier_of(dtype_of(names[0], given))), into)

    def _read(self, name: str, offset_bytes: int, out: memoryview) -> None:
        number = self._about.numbers[name]
        source, dtype = self._sources[number], DTYPES[self.holdings[number].dtype]
        into = np.frombuffer(out, carrier_of(dtype))
        start = (offset_bytes - self._about.starts_bytes.item(number)) // into.itemsize
        read_elements(name, source, dtype, start, into)


def source_of(name: str, value: object) -> tuple[Source, Kind]:
    rows = None
    if isinstance(value, Rows):
        value, rows = value.array, (operator.index(value.start), operator.index(value.total))
    if isinstance(value, InMemory | Lazy):
        return value, (value.array_name, value.shape, rows)
    if not isinstance(value, _NUMPY_TYPES):
        kind = type(value).__name__
        raise BadWeights(f"{name!r} is a {kind}: pass a numpy array or a torch tensor")
    array = np.asarray(value)
    if array.dtype.byteorder == ">":
        array = array.byteswap().view(array.dtype.newbyteorder())
    return array, (_name_of(array.dtype), array.shape, rows)


def bits_in_place(source: Source) -> npt.NDArray[np.uint8] | None:
    """Returns the source's bytes if they are contiguous in this process's memory. The view doesn't
    keep the source alive."""
    if isinstance(source, np.ndarray) and source.flags.c_contiguous:
        return _MEMORY[source.ctypes.data - 1 :][: source.nbytes]
    return source.bits() if isinstance(source, InMemory) else None


def read_elements(
    name: str, source: Source, dtype: DType, start: int, into: npt.NDArray[Any]
) -> None:
    """Fills `into` with the source's elements from `start` on, cast to `dtype`."""
    if isinstance(source, InMemory):
        source = np.frombuffer(source.bits(), carrier_of(dtype_of(name, source.array_name)))
    if isinstance(source, np.ndarray) and source.flags.c_contiguous:
        convert(source.reshape(-1)[start : start + len(into)], into)
        return
    for box in _boxes(source.shape, start, start + len(into)):
        part = source.fetch(box, dtype) if isinstance(source, Lazy) else source[box]
        convert(part, into[: part.size].reshape(part.shape))
        into = into[part.size :]


def check_lacks_nothing(by_rank: Sequence[frozenset[str]]) -> None:
    if missing := sorted(frozenset.intersection(*by_rank)):
        raise BadWeights(
            f"this model lacks {some_of(missing)}, which its configuration calls for: publish from"
            " all of a pipeline's ranks, or make model.config describe the model. To send the"
            " tensors as they are, publish its state_dict()"
        )


@cache
def _name_of(dtype: np.dtype[Any]) -> str:
    """Caches a dtype's name, which numpy computes anew each time."""
    return dtype.name


def _boxes(shape: tuple[int, ...], start: int, stop: int) -> Iterator[Box]:
    """Cuts a run of elements into a few boxes, each of which one strided copy can read."""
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
