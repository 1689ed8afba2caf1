"""A rank's one copy of its chunks of the last version, which each delta is coded against.

It is known for each chunk which bits it holds. Those that aren't the head's are dropped before a
delta is coded, so a failed publish or a flipped bit can cost bytes, but can't make a wrong delta.
"""

import contextlib
import mmap
import weakref
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from weightrelay.codec.chunk import Capture, capture_chunks, checksum
from weightrelay.errors import Unavailable
from weightrelay.publisher.tensors import Readable
from weightrelay.storage.rebuild import Slot
from weightrelay.weights.layout import CHUNK_BYTES, Chunk, ChunkKey

_SLAB_BYTES = 64 * CHUNK_BYTES
_MADV_WIPEONFORK = 18  # of Linux, which Python doesn't name
_SPARE_SIZES = 8  # Fresh memory costs a page fault for every 4 kB. Most models have few sizes.
_SAMPLE_SIZE = 480  # numpy keeps the GIL for under 500 elements, which saves two handovers.


class _Held(NamedTuple):
    bits: memoryview
    hash: bytes
    checksum: int  # several times cheaper to check than the hash


class _Slabs:
    """Memory for whole chunks that a forked child doesn't get.

    Otherwise a data loader's idle workers would hold on to an old copy of the model. A mapping for
    each chunk would be more than the kernel allows.
    """

    def __init__(self) -> None:
        self._free: list[tuple[mmap.mmap, int]] = []

    def take(self) -> memoryview:
        try:
            slab, start = self._free.pop()
        except IndexError:
            slab, start = mmap.mmap(-1, _SLAB_BYTES, mmap.MAP_PRIVATE), 0
            with contextlib.suppress(OSError):
                slab.madvise(_MADV_WIPEONFORK)
            self._free += [(slab, at) for at in range(_SLAB_BYTES - CHUNK_BYTES, 0, -CHUNK_BYTES)]
        bits = np.frombuffer(slab, np.uint8, CHUNK_BYTES, start)
        weakref.finalize(bits, self._give_back, slab, start).atexit = False
        return bits.data

    def _give_back(self, slab: mmap.mmap, start: int) -> None:
        slab.madvise(mmap.MADV_DONTNEED, start, CHUNK_BYTES)
        self._free.append((slab, start))


class Base:
    """Threads may work on different chunks at once."""

    def __init__(self) -> None:
        self._chunks: dict[ChunkKey, _Held] = {}
        self._spares: dict[int, list[memoryview]] = {}  # by size
        self._slabs = _Slabs()

    def keep_only(self, hashes: Mapping[ChunkKey, bytes | None]) -> None:
        """The chunks with these keys, and where a hash is given, with that hash."""
        self._spares = {}
        self._chunks = {
            key: held
            for key, held in self._chunks.items()
            if key in hashes and hashes[key] in (None, held.hash)
        }

    def lacks(self, chunk: Chunk) -> bool:
        return chunk.key not in self._chunks

    def open_slot(self, chunk: Chunk) -> Slot:
        held = self._chunks.pop(chunk.key, None)
        return Slot(chunk, held.bits if held else self._blank(chunk))

    def close_slot(self, slot: Slot, chunk_hash: bytes) -> None:
        self._chunks[slot.chunk.key] = _Held(slot.out, chunk_hash, checksum(slot.out))

    def view(self, chunk: Chunk) -> memoryview:
        held = self._chunks[chunk.key]
        if checksum(held.bits) != held.checksum:
            raise Unavailable("the publisher's copy of the weights has rotted: publish again")
        return held.bits

    def read(self, chunk: Chunk, out: memoryview) -> None:
        out[:] = self.view(chunk)

    def sample(self, chunk: Chunk) -> npt.NDArray[Any] | None:
        """A copy of a few of its elements, the same ones each time."""
        if (held := self._chunks.get(chunk.key)) is None:
            return None
        words = np.frombuffer(held.bits, f"u{max(chunk.tensor.dtype.bits // 8, 1)}")
        return words[:: (len(words) // _SAMPLE_SIZE + 1) | 1].copy()  # odd, to cross the columns

    def advance(
        self, weights: Readable, chunks: Sequence[Chunk], *, delta: bool
    ) -> tuple[list[bytes], list[bytes]]:
        """Codes chunks, and keeps them in place of their bases. Returns the codings and hashes.

        Each is hashed and coded from one private copy, so the two agree even if the trainer writes
        on. The kernel takes them in order, so it may copy one into an earlier one's old base.
        """
        keys = [chunk.key for chunk in chunks]
        jobs: list[Capture] = []
        spent = defaultdict[int, list[memoryview]](list)  # old bases, by size
        for chunk, key in zip(chunks, keys, strict=True):
            reusable = spent[chunk.size_bytes]
            if (source := weights.view(chunk)) is not None:
                copy = reusable.pop() if reusable else self._blank(chunk)
            else:  # It is copied now, while the kernel still needs every old base.
                source = copy = self._blank(chunk)
                weights.read(chunk, copy)
            old = self._chunks.pop(key, None)
            base, base_checksum = (old.bits, old.checksum) if old and delta else (None, 0)
            jobs.append(Capture(source, copy, base, base_checksum, chunk.tensor.dtype))
            if old:
                reusable.append(old.bits)
        made = capture_chunks(jobs)
        for key, job, (_, chunk_hash, summed) in zip(keys, jobs, made, strict=True):
            self._chunks[key] = _Held(job.copy, chunk_hash, summed)
        self._keep_spares(spent)
        return [coded for coded, _, _ in made], [chunk_hash for _, chunk_hash, _ in made]

    def _keep_spares(self, by_size: Mapping[int, list[memoryview]]) -> None:
        for size_bytes, buffers in by_size.items():
            if size_bytes in self._spares or len(self._spares) < _SPARE_SIZES:
                self._spares.setdefault(size_bytes, []).extend(buffers)

    def _blank(self, chunk: Chunk) -> memoryview:
        try:
            return self._spares[chunk.size_bytes].pop()
        except LookupError:
            if chunk.size_bytes == CHUNK_BYTES:
                return self._slabs.take()
            return np.empty(chunk.size_bytes, np.uint8).data
