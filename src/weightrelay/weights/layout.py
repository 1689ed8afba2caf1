"""Names, dtypes and shapes, and the chunks that they are cut into.

Tensors have one order whatever order they came in: widest dtype first, then by name. Laid end to
end in that order they form the *data*, in which every tensor is aligned to its elements.

The model's small *files* come last, as byte tensors under a reserved prefix. So they are coded,
signed, compacted and repaired as the weights are. The hash and the safetensors header leave them
out.
"""

import math
import re
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property, lru_cache
from itertools import islice, takewhile
from operator import attrgetter
from typing import TypeVar, overload

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from weightrelay.errors import Corrupt
from weightrelay.weights.dtypes import DTYPES, DType

# Part of the hash's definition. A chunk and its base fit in one core's L2 cache.
CHUNK_BYTES = 1 << 20
MAX_RANK = 32

FILE_PREFIX = "__file__/"
MAX_FILES = 64
MAX_FILES_BYTES = 128 << 20  # together
WEIGHTS_FILE = "model.safetensors"  # beside them, in a Hugging Face folder
TEMPLATES_FOLDER = "additional_chat_templates"  # the only folder that a file may be in

_DTYPE_NUMBERS = {name: number for number, name in enumerate(DTYPES)}
_LAYER = re.compile(r"\.(0|[1-9][0-9]{0,8})\.")
_name_of = attrgetter("name")

T = TypeVar("T", bound=np.generic)
Column = NDArray[np.int64]


class Tensor(msgspec.Struct, frozen=True, gc=False):
    name: str
    dtype: DType
    shape: tuple[int, ...]

    @property
    def size_bytes(self) -> int:
        return math.prod(self.shape) * self.dtype.bits // 8

    @property
    def is_file(self) -> bool:
        return self.name.startswith(FILE_PREFIX)


class _Row(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """A tensor as it is encoded."""

    name: str
    dtype: str
    shape: tuple[int, ...]


class ChunkKey(msgspec.Struct, frozen=True, gc=False):
    """What makes a chunk the same chunk in another layout. A delta's base has the same key."""

    tensor: str
    dtype: str
    offset_bytes: int
    size_bytes: int


class Chunk(msgspec.Struct, frozen=True, gc=False):
    index: int
    tensor: Tensor
    offset_bytes: int  # within the tensor
    start_bytes: int  # within the data
    size_bytes: int

    @property
    def key(self) -> ChunkKey:
        tensor = self.tensor
        return ChunkKey(tensor.name, tensor.dtype.name, self.offset_bytes, self.size_bytes)

    @property
    def in_tensor(self) -> slice:
        return slice(self.offset_bytes, self.offset_bytes + self.size_bytes)

    @property
    def in_data(self) -> slice:
        return slice(self.start_bytes, self.start_bytes + self.size_bytes)


class Layout:
    """A model may have 500,000 tensors and a million chunks. So what is known of each is kept in
    read-only arrays, and whatever is done for each version works on slices of those."""

    def __init__(self, tensors: Iterable[Tensor]) -> None:
        """Raises Corrupt if no safetensors file could hold these tensors."""
        weights, files = _in_order(tensors)
        self.tensors = (*weights, *files)
        sizes_bytes = _sizes_bytes(self.tensors)
        self.files = {file.name.removeprefix(FILE_PREFIX): file for file in files}
        _check_files(self.files)
        # Where each tensor begins, and the last one ends: in the data, and among the chunks.
        self.tensor_edges_bytes = _edges(sizes_bytes)
        self.tensor_chunk_edges = _edges(-(-sizes_bytes // CHUNK_BYTES))
        self.size_bytes = int(self.tensor_edges_bytes[-1])
        # Known without making the chunks, so that a forged layout is refused before it costs.
        self.chunk_count = int(self.tensor_chunk_edges[-1])

    def __eq__(self, other: object) -> bool:
        return self is other or (isinstance(other, Layout) and self._digest == other._digest)

    def __hash__(self) -> int:
        return hash(self._digest)

    @cached_property
    def _digest(self) -> bytes:
        """Layouts are compared for each chunk, and one of 100,000 tensors is megabytes long."""
        return blake3(self.encoded).digest()

    @property
    def weights(self) -> "Layout":
        """Without the files. Its tensors and chunks have the same numbers and places as here."""
        return self._without_files if self.files else self

    @cached_property
    def _without_files(self) -> "Layout":
        return Layout(tensor for tensor in self.tensors if not tensor.is_file)

    @cached_property
    def starts_bytes(self) -> dict[str, int]:
        """Where each tensor begins in the data."""
        return dict(zip(self.numbers, self.tensor_edges_bytes.tolist(), strict=False))

    @cached_property
    def numbers(self) -> dict[str, int]:
        """Each tensor's position in `tensors`."""
        return dict(zip(map(_name_of, self.tensors), range(len(self.tensors)), strict=True))

    @property
    def chunks(self) -> "Chunks":
        return Chunks(self)

    def chunks_of(self, name: str) -> range:
        """The indexes of one tensor's chunks."""
        number, edges = self.numbers[name], self.tensor_chunk_edges
        return range(edges.item(number), edges.item(number + 1))

    def span_bytes(self, span: range) -> int:
        """Of a run of chunks."""
        return self.chunk_edges_bytes.item(span.stop) - self.chunk_edges_bytes.item(span.start)

    @cached_property
    def chunk_tensors(self) -> Column:
        """The position in `tensors` of each chunk's tensor."""
        return _frozen(np.repeat(np.arange(len(self.tensors)), np.diff(self.tensor_chunk_edges)))

    @cached_property
    def chunk_offsets_bytes(self) -> Column:
        """Where each chunk begins in its tensor."""
        firsts = self.tensor_chunk_edges[self.chunk_tensors]
        return _frozen((np.arange(self.chunk_count) - firsts) * CHUNK_BYTES)

    @cached_property
    def chunk_edges_bytes(self) -> Column:
        """Where each chunk begins in the data, and where the last one ends."""
        starts = self.tensor_edges_bytes[self.chunk_tensors] + self.chunk_offsets_bytes
        return _frozen(np.append(starts, self.size_bytes))

    @cached_property
    def chunk_sizes_bytes(self) -> Column:
        return _frozen(np.diff(self.chunk_edges_bytes))

    @cached_property
    def chunk_dtypes(self) -> Column:
        """The position in DTYPES of each chunk's dtype."""
        numbers = map(_DTYPE_NUMBERS.get, map(attrgetter("dtype.name"), self.tensors))
        return _frozen(np.fromiter(numbers, np.int64)[self.chunk_tensors])

    def chunks_in(self, other: "Layout") -> Column:
        """For each chunk here, the index of the one with the same key there, or else -1."""
        return _match_chunks(self, other)

    def some_chunks_in(self, other: "Layout", chunks: Column) -> Column:
        """`chunks_in` for these alone, at a cost that doesn't grow with the rest."""
        if self == other:
            return chunks
        own, rows = np.unique(self.chunk_tensors[chunks], return_inverse=True)
        numbers = [other.numbers.get(self.tensors[it].name, -1) for it in own.tolist()]
        tensors, edges = np.array(numbers, np.int64)[rows], other.tensor_chunk_edges
        indexes = edges[tensors] + self.chunk_offsets_bytes[chunks] // CHUNK_BYTES
        here = np.flatnonzero((tensors >= 0) & (indexes < edges[tensors + 1]))
        here = here[self.chunk_sizes_bytes[chunks[here]] == other.chunk_sizes_bytes[indexes[here]]]
        here = here[self.chunk_dtypes[chunks[here]] == other.chunk_dtypes[indexes[here]]]
        matched = np.full(len(chunks), -1)
        matched[here] = indexes[here]
        return matched

    def find(self, key: ChunkKey) -> Chunk | None:
        indexes = self.chunks_of(key.tensor) if key.tensor in self.numbers else ()
        position = key.offset_bytes // CHUNK_BYTES
        chunk = self.chunks[indexes[position]] if position < len(indexes) else None
        return chunk if chunk and chunk.key == key else None

    @cached_property
    def encoded(self) -> bytes:
        """The one spelling of this layout, which the hash covers."""
        return msgspec.msgpack.encode([_Row(t.name, t.dtype.name, t.shape) for t in self.tensors])

    @classmethod
    def decode(cls, encoded: bytes) -> "Layout":
        try:
            rows = msgspec.msgpack.decode(encoded, type=list[_Row])
            layout = cls([Tensor(row.name, DTYPES[row.dtype], row.shape) for row in rows])
        except (msgspec.DecodeError, UnicodeError, KeyError) as error:
            raise Corrupt(f"malformed layout: {error}") from None
        if layout.encoded != encoded:
            raise Corrupt("malformed layout: not in canonical form")
        return layout


class Chunks(Sequence[Chunk]):
    """A layout's chunks as objects, for work on a few of them. Each is made when asked for."""

    def __init__(self, layout: Layout) -> None:
        self._tensors, self._numbers = layout.tensors, layout.chunk_tensors.data
        self._offsets, self._edges = layout.chunk_offsets_bytes.data, layout.chunk_edges_bytes.data

    def __len__(self) -> int:
        return len(self._numbers)

    def __iter__(self) -> Iterator[Chunk]:
        return map(self._at, range(len(self)))

    @overload
    def __getitem__(self, index: int) -> Chunk: ...

    @overload
    def __getitem__(self, index: slice) -> tuple[Chunk, ...]: ...

    def __getitem__(self, index: int | slice) -> Chunk | tuple[Chunk, ...]:
        if isinstance(index, slice):
            return tuple(map(self._at, range(len(self))[index]))
        return self._at(range(len(self))[index])

    def _at(self, index: int) -> Chunk:
        tensor, start = self._tensors[self._numbers[index]], self._edges[index]
        return Chunk(index, tensor, self._offsets[index], start, self._edges[index + 1] - start)


def layer_of(name: str) -> int | None:
    """The first number among the dotted words of a tensor's name, as in `model.layers.7.mlp`."""
    match = _LAYER.search(name)
    return int(match[1]) if match else None


def as_column(chunks: range | Column) -> Column:
    return np.arange(chunks.start, chunks.stop) if isinstance(chunks, range) else chunks


def _frozen(array: NDArray[T]) -> NDArray[T]:
    array.flags.writeable = False
    return array


def _edges(sizes: Column) -> Column:
    return _frozen(np.concatenate(([0], sizes.cumsum())))


@lru_cache(maxsize=8)
def _match_chunks(layout: Layout, other: Layout) -> Column:
    return _frozen(layout.some_chunks_in(other, np.arange(layout.chunk_count)))


def _in_order(tensors: Iterable[Tensor]) -> tuple[list[Tensor], list[Tensor]]:
    """The weights, and the files."""
    by_name = sorted(tensors, key=_name_of)
    names = set(map(_name_of, by_name))
    if "__metadata__" in names:
        raise Corrupt("safetensors reserves the name __metadata__: rename that tensor")
    if len(names) != len(by_name):
        raise Corrupt("two tensors have the same name")
    first = bisect_left(by_name, FILE_PREFIX, key=_name_of)
    files = list(takewhile(attrgetter("is_file"), islice(by_name, first, None)))
    del by_name[first : first + len(files)]
    return sorted(by_name, key=attrgetter("dtype.bits"), reverse=True), files


def _sizes_bytes(tensors: Sequence[Tensor]) -> Column:
    """Most tensors share their shape with many others, and each shape is checked once."""
    known: dict[tuple[int, tuple[int, ...]], int] = {}
    sizes = []
    for tensor in tensors:
        if (size := known.get(kind := (tensor.dtype.bits, tensor.shape))) is None:
            _check_shape(tensor)
            size = known[kind] = tensor.size_bytes
        sizes.append(size)
    if sum(sizes) >= 1 << 63:
        raise Corrupt("the tensors have an impossible size together")
    return np.array(sizes, np.int64)


def _check_shape(tensor: Tensor) -> None:
    if (
        len(tensor.shape) > MAX_RANK
        or any(size < 0 for size in tensor.shape)
        # Even an empty array must have strides that fit in 63 bits.
        or math.prod(filter(None, tensor.shape)) * tensor.dtype.bits >= 1 << 66
    ):
        raise Corrupt(f"tensor {tensor.name!r} has an impossible shape")
    if math.prod(tensor.shape) * tensor.dtype.bits % 8:
        raise Corrupt(f"tensor {tensor.name!r} does not end on a whole byte")


def _check_files(files: dict[str, Tensor]) -> None:
    """Workers make these files, so a name may neither leave its folder nor pass for the weights."""
    for name, file in files.items():
        is_plain = re.fullmatch(rf"({TEMPLATES_FOLDER}/)?\w[\w.-]{{0,127}}", name, re.ASCII)
        if not is_plain or ".safetensors" in name or name == TEMPLATES_FOLDER:
            raise Corrupt(
                f"a version can't carry a file named {name[:200]!r}: use up to 128 letters, digits"
                f" and '_.-', with no '.safetensors' and no folder but {TEMPLATES_FOLDER}"
            )
        if file.dtype.name != "U8" or len(file.shape) != 1:
            raise Corrupt(f"{FILE_PREFIX} is reserved for files: rename tensor {file.name!r}")
    if len(files) > MAX_FILES or sum(file.size_bytes for file in files.values()) > MAX_FILES_BYTES:
        raise Corrupt(
            f"a version carries at most {MAX_FILES} files, of {MAX_FILES_BYTES >> 20} MiB together:"
            " leave some out"
        )
