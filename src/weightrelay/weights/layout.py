"""Names, dtypes and shapes, and the chunks that they are cut into.

Tensors have one order whatever order they came in: widest dtype first, then by name. Laid end to
end in that order they form the *data*, in which every tensor is aligned to its elements.

The model's small *files* come last, as byte tensors under a reserved prefix. So they are coded,
signed, compacted and repaired as the weights are. The hash and the safetensors header leave them
out.
"""

import math
import re
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, chain, pairwise, starmap
from typing import overload

import msgspec
from blake3 import blake3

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


@dataclass(frozen=True, slots=True)
class Tensor:
    name: str
    dtype: DType
    shape: tuple[int, ...]

    @property
    def size_bytes(self) -> int:
        return math.prod(self.shape) * self.dtype.bits // 8

    @property
    def is_file(self) -> bool:
        return self.name.startswith(FILE_PREFIX)


class ChunkKey(msgspec.Struct, frozen=True, gc=False):
    """What makes a chunk the same chunk in another layout. A delta's base has the same key."""

    tensor: str
    dtype: str
    offset_bytes: int
    size_bytes: int


class Chunk(msgspec.Struct, frozen=True, gc=False):
    """A large model has over 100,000, so the garbage collector is told to pass them over."""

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
    def __init__(self, tensors: Iterable[Tensor]) -> None:
        """Raises Corrupt if no safetensors file could hold these tensors."""
        self.tensors = tuple(sorted(tensors, key=lambda t: (t.is_file, -t.dtype.bits, t.name)))
        for tensor in self.tensors:
            _check(tensor)
        if len({tensor.name for tensor in self.tensors}) != len(self.tensors):
            raise Corrupt("two tensors have the same name")
        self.files = {t.name.removeprefix(FILE_PREFIX): t for t in self.tensors if t.is_file}
        _check_files(self.files)
        self.size_bytes = sum(tensor.size_bytes for tensor in self.tensors)
        # Known without making the chunks, so that a forged layout is refused before it costs.
        self.chunk_count = sum(-(-tensor.size_bytes // CHUNK_BYTES) for tensor in self.tensors)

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
        starts, start = {}, 0
        for tensor in self.tensors:
            starts[tensor.name] = start
            start += tensor.size_bytes
        return starts

    @cached_property
    def chunks(self) -> "Chunks":
        return Chunks(self)

    def chunks_of(self, name: str) -> range:
        """The indexes of one tensor's chunks."""
        return self._chunks_by_name[name]

    @cached_property
    def _chunks_by_name(self) -> dict[str, range]:
        counts = (-(-tensor.size_bytes // CHUNK_BYTES) for tensor in self.tensors)
        runs = starmap(range, pairwise(accumulate(counts, initial=0)))
        return dict(zip(self.starts_bytes, runs, strict=True))

    def span_bytes(self, span: range) -> int:
        """Of a run of chunks, which is not empty."""
        return self.chunk_edges_bytes[span.stop] - self.chunk_edges_bytes[span.start]

    @cached_property
    def chunk_edges_bytes(self) -> list[int]:
        """Where each chunk begins in the data, and where the last one ends."""
        starts = self.starts_bytes
        runs = (
            range(starts[t.name], starts[t.name] + t.size_bytes, CHUNK_BYTES) for t in self.tensors
        )
        return [*chain.from_iterable(runs), self.size_bytes]

    def find(self, key: ChunkKey) -> Chunk | None:
        indexes, position = (
            self._chunks_by_name.get(key.tensor, ()),
            key.offset_bytes // CHUNK_BYTES,
        )
        chunk = self.chunks[indexes[position]] if position < len(indexes) else None
        return chunk if chunk and chunk.key == key else None

    @cached_property
    def encoded(self) -> bytes:
        """The one spelling of this layout, which the hash covers."""
        return msgspec.msgpack.encode([(t.name, t.dtype.name, t.shape) for t in self.tensors])

    @classmethod
    def decode(cls, encoded: bytes) -> "Layout":
        try:
            rows = msgspec.msgpack.decode(encoded, type=list[tuple[str, str, tuple[int, ...]]])
            layout = cls(Tensor(name, DTYPES[dtype], shape) for name, dtype, shape in rows)
        except (msgspec.DecodeError, UnicodeError, KeyError) as error:
            raise Corrupt(f"malformed layout: {error}") from None
        if layout.encoded != encoded:
            raise Corrupt("malformed layout: not in canonical form")
        return layout


class Chunks(Sequence[Chunk]):
    """A layout's chunks, each made when it is first asked for. Most nodes deal with only a share of
    a large model, and making all of 140 GB would stall an event loop for most of a second."""

    def __init__(self, layout: Layout) -> None:
        self._tensors, self._starts_bytes = layout.tensors, layout.starts_bytes
        self._firsts = [layout.chunks_of(tensor.name).start for tensor in layout.tensors]
        self._made: list[Chunk | None] = [None] * layout.chunk_count

    def __len__(self) -> int:
        return len(self._made)

    def __iter__(self) -> Iterator[Chunk]:
        return map(self._at, range(len(self)))

    @overload
    def __getitem__(self, index: int) -> Chunk: ...

    @overload
    def __getitem__(self, index: slice) -> tuple[Chunk, ...]: ...

    def __getitem__(self, index: int | slice) -> Chunk | tuple[Chunk, ...]:
        if isinstance(index, slice):
            return tuple(map(self._at, range(len(self))[index]))
        return self._made[index] or self._at(index % len(self))

    def _at(self, index: int) -> Chunk:
        if (chunk := self._made[index]) is None:
            number = bisect_right(self._firsts, index) - 1
            tensor, offset = self._tensors[number], (index - self._firsts[number]) * CHUNK_BYTES
            start, size = self._starts_bytes[tensor.name] + offset, tensor.size_bytes - offset
            chunk = self._made[index] = Chunk(index, tensor, offset, start, min(size, CHUNK_BYTES))
        return chunk


def _check(tensor: Tensor) -> None:
    if tensor.name == "__metadata__":
        raise Corrupt("safetensors reserves the name __metadata__: rename that tensor")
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
