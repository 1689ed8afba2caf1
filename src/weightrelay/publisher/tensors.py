"""Finds the bytes of the caller's tensors, without a copy of the whole and without torch."""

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
Box = tuple[int | slice | EllipsisType, ...]  # an index that leaves a part of a tensor
Read = Callable[[], None]

_NUMPY_TYPES = np.ndarray, np.generic
# Every address from 1 on. A slice of it is the cheapest view of another library's memory, and the
# only kind that the garbage collector doesn't count.
_MEMORY = np.frombuffer(memoryview((ctypes.c_ubyte * sys.maxsize).from_address(1)), np.uint8)
# A call of numpy costs more than casting a tensor this small, so many are cast in one.
_SMALL_BYTES, _SMALL_AT_ONCE = 16 << 10, 32


@dataclass(frozen=True, slots=True)
class Rows:
    """In place of a tensor: its rows from `start` on, out of `total` along its first dimension."""

    array: Any
    _: KW_ONLY
    start: int
    total: int


class _Staging(threading.local):
    """Kept from call to call, since fresh memory costs a page fault for every 4 kB."""

    bits = np.empty(0, np.uint8)


class Tensors(ABC):
    """What one rank was given to publish. Many threads may read it at once."""

    lacking = frozenset[str]()  # what its model's configuration calls for besides
    elsewhere: tuple[str, ...] = ()  # sharded tensors of which it has no part
    sampled: Sampled | None = None  # of a stream that every rank is said to have

    def __init__(self, holdings: list[Holding], is_in_place: bool) -> None:
        self.holdings = holdings
        self.is_in_place = is_in_place  # so `places` copies nothing
        self.released = Latch()
        self._staging = _Staging()

    @property
    def weights(self) -> "Tensors":
        """These without the model's files."""
        return self

    def places(self, extents: Extents) -> Places:
        """Where their bytes are. Those that had to be copied last until this thread's next call."""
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
        """The published bytes of each tensor, if they lie in memory in that order, and where they
        start in the whole tensor. The names are in a layout's order."""

    @abstractmethod
    def reads(self, extents: Extents, out: memoryview) -> Iterable[Read]:
        """Calls that copy the extents into `out`, end to end."""

    def lazy(self) -> Mapping[str, "Lazy"]:
        """Those that aren't in this process's memory. Use them only within `watched`."""
        return {}

    def watched(self, read: Callable[[], T]) -> T:
        return read()

    def adapter_config(self) -> bytes:
        """Empty unless it has one that may be of this rank's layers alone."""
        return b""

    def widen_adapter_config(self, whole: bytes) -> None:
        """Takes the one that has the other ranks' layers too."""
        raise NotImplementedError

    def forget(self, chunks: Extents) -> None:  # noqa: B027
        """These chunks are in the base, and will not be read again."""

    def let_trainer_go(self) -> None:  # noqa: B027
        """Nothing but these tensors will be read of the model. If they are a snapshot, the trainer
        may go on."""

    def release(self) -> None:
        """They will not be read again."""
        self._staging = _Staging()
        self.released.set()


class Timed(Tensors):
    """A copy from a device may never return, while the rest of the process goes on answering."""

    def __init__(self, tensors: Tensors) -> None:
        super().__init__(tensors.holdings, tensors.is_in_place)
        self._tensors, self.lacking, self.elsewhere = tensors, tensors.lacking, tensors.elsewhere
        self._began_s: dict[int, float] = {}  # by thread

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
    """The tensors of safetensors files."""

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
    """A tensor that is not in this process's memory, and is fetched a box at a time."""

    shape: tuple[int, ...]
    array_name: str  # of its dtype
    has_sums = False

    @abstractmethod
    def fetch(self, box: Box, dtype: DType) -> npt.NDArray[Any]:
        """Called from many threads. The result may have a dtype that has yet to be converted."""

    def sums(self, elements: range) -> Column:
        """Return the checksums of `codec.cells` for these elements, without fetching them."""
        raise NotImplementedError


class InMemory(msgspec.Struct, frozen=True, gc=False):
    """Another library's tensor that lies in this process's memory, in order. Making a numpy array
    of it would take longer than all else that is done for a small tensor."""

    shape: tuple[int, ...]
    array_name: str  # of its dtype
    address: int
    size_bytes: int
    owner: object  # which keeps that memory

    def bits(self) -> npt.NDArray[np.uint8]:
        return _MEMORY[self.address - 1 : self.address - 1 + self.size_bytes]


Source = npt.NDArray[Any] | InMemory | Lazy


class Arrays(Tensors):
    """Numpy arrays, InMemory or Lazy tensors, or Rows of any. Those in `uncast` keep their dtype.

    A mixture of experts has over 100,000, so as little as possible is done for each.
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
        self._in_place: list[Any] = []  # the same, or None for those that must be copied
        kinds: dict[Kind, int] = {}  # Most tensors share theirs with many others.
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
            self.holdings = [*self.holdings]  # Later calls share the description's.
            self.holdings[number] = Holding(CONFIG_TENSOR, "U8", (len(whole),))

    def release(self) -> None:
        # They may be copies that the caller made, and would now be rid of.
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
        """Its array's dtype and the published one, if it is all of a small tensor in memory."""
        name, _, size_bytes = extent
        source = self._sources[number := self._about.numbers[name]]
        if type(source) is not InMemory or source.size_bytes > _SMALL_BYTES:
            return None
        dtype = self.holdings[number].dtype
        is_all = 8 * size_bytes == math.prod(source.shape) * DTYPES[dtype].bits
        return (source.array_name, dtype) if is_all else None

    def _read_small(self, names: Sequence[str], given: str, dtype: str, out: memoryview) -> None:
        sources: list[Any] = [self._sources[self._about.numbers[name]] for name in names]
        joined = b"".join([it.bits() for it in sources])  # Numpy would give up the GIL for each.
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
    """Return its bytes if they lie in order in this process's memory. They don't keep it alive."""
    if isinstance(source, np.ndarray) and source.flags.c_contiguous:
        return _MEMORY[source.ctypes.data - 1 :][: source.nbytes]
    return source.bits() if isinstance(source, InMemory) else None


def read_elements(
    name: str, source: Source, dtype: DType, start: int, into: npt.NDArray[Any]
) -> None:
    """Fill `into` with the source's elements from `start` on, cast to that dtype."""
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
    """Numpy works this out anew each time."""
    return dtype.name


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
