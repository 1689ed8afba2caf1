"""Takes a stream's tensors as they arrive, so that the trainer may free each one at once.

A tensor that was expected is copied into a few blocks of memory, which the publisher's loop codes
and hands back. Most of a large one in host memory is lent instead, and coded where it lies, unless
a snapshot is wanted. Any other tensor is kept whole until the stream ends.
"""

import asyncio
import contextlib
import math
import queue
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import wait
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from weightrelay.codec.placement import MAX_SPAN_CHUNKS
from weightrelay.codec.tables import Buffer, copy_past_caches
from weightrelay.errors import BadWeights, WeightRelayError
from weightrelay.publisher.base import Base, new_slab
from weightrelay.publisher.casting import Rules, carrier_of, dtype_of
from weightrelay.publisher.description import Description, Kind
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.snapshot import Copier
from weightrelay.publisher.stream.pairs import Pairs, Part, Stream, items_of
from weightrelay.publisher.tensors import (
    InMemory,
    Read,
    Rows,
    Tensors,
    bits_in_place,
    read_elements,
)
from weightrelay.runtime.clock import now_s
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.layout import CHUNK_BYTES, Column

_BLOCK_BYTES = 8 * CHUNK_BYTES  # One thread codes a block in one call of the kernel.
_SLICE_BYTES = 2 * CHUNK_BYTES  # One thread copies so much at a time.
# Of a lent tensor, so much for each thread is copied, to be coded while the next item is made.
_TAIL_BYTES = 2 * CHUNK_BYTES
_LENT_BLOCK_BYTES = 16 * CHUNK_BYTES
# The coder would slow a snapshot's copies, so it waits while they take this share of the time.
_BUSY_SHARE, _LOOK_EVERY_S = 1 / 3, 0.02
_CACHE_LINE_BYTES = 64
# A rank may get no tensor for most of a stream. So a wait for the next item counts as a hang only
# after this many times as long as a read does.
_PATIENCE = 20

Bits = npt.NDArray[np.uint8]


class Expected(NamedTuple):
    """What this rank's last stream brought."""

    call: int  # the number of the call that it came in
    rules: Rules
    kinds: dict[str, Kind]
    about: Description
    size_bytes: int
    elsewhere: set[str]


@dataclass(slots=True)
class Block:
    bits: Bits
    used_bytes: int = 0
    # Each run of whole chunks has its tensor, its offset there, its size, and its place in `bits`.
    names: list[str] = field(default_factory=list)
    runs_bytes: list[tuple[int, int, int]] = field(default_factory=list)
    is_lent: bool = False  # `bits` is the trainer's own memory.


class Intake(Tensors):
    """One stream. The trainer's thread calls `feed`, and the loop takes the blocks."""

    def __init__(
        self, pairs: Pairs, expected: Expected | None, copier: Copier, *, snapshots: bool
    ) -> None:
        super().__init__(expected.about.holdings if expected else [], is_in_place=True)
        self.pairs, self.expected, self._copier = pairs, expected, copier
        self.kinds: dict[str, Kind] = {}  # of the parts that have come
        self.base: Base | None = None  # into which the blocks were coded
        self._kept: dict[str, object] = {}
        self._loop = asyncio.get_running_loop()
        self._ended = asyncio.Event()
        self._error: WeightRelayError | None = None
        self._is_dropped = False  # The call has ended, so nothing more is copied.
        self._asked_at_s = self._read_at_s = math.inf
        self._copies: list[Read] = []  # of the present item
        # A block is free, or being filled, or full but not yet copied into, or ready for the loop.
        self._free = queue.SimpleQueue[Bits | None]()
        self._filling: Block | None = None
        self._full: list[Block] = []
        self._ready = asyncio.Queue[Block | None]()
        self._most_full = math.ceil(copier.threads / 2)
        self._lent_count, self._returned = 0, queue.SimpleQueue[bool]()  # False ends all loans.
        self._is_snapshot, self._began_at_s, self._copying_s = False, now_s(), 0.0
        if expected:
            count = copier.threads + 2 * self._most_full + 2
            all_count = count + expected.size_bytes // (_BLOCK_BYTES - CHUNK_BYTES)
            if snapshots and copier.has_room(all_count * _BLOCK_BYTES):
                count = self._most_full = all_count
                self._is_snapshot = True
            for bits in np.split(copier.memory(count * _BLOCK_BYTES), count):
                self._free.put(bits)

    @property
    def is_as_expected(self) -> bool:
        last = self.expected
        return last is not None and (self.kinds, self.pairs.elsewhere) == (
            last.kinds,
            last.elsewhere,
        )

    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        assert not names, "a stream's tensors are read only as they arrive"
        return [], np.zeros(0, np.int64)

    def reads(self, extents: Extents, out: memoryview) -> Iterable[Read]:
        raise AssertionError("a stream's tensors are read only as they arrive")

    def stuck_s(self) -> float:
        return max(now_s() - self._read_at_s, (now_s() - self._asked_at_s) / _PATIENCE)

    # On the trainer's thread.

    def feed(self, stream: Stream) -> None:
        """Read the stream to its end, even after a failure. Its items may come from collectives, in
        which the other ranks would wait for this one."""
        items = items_of(stream)
        while self._take_next(items):
            pass
        self._close_block()
        self._flush()
        self.end(None)

    def end(self, error: WeightRelayError | None) -> None:
        """Only the first call counts. A signal's handler may make it."""
        self._is_dropped |= error is not None
        self._on_the_loop(self._end, error)

    def _take_next(self, items: Iterator[Any]) -> bool:
        """The item lives only in this frame, so it is freed before the next is asked for."""
        self._asked_at_s = now_s()
        try:
            item = next(items)
        except StopIteration:
            return False
        except Exception as error:
            self.end(_stopped(error, self.pairs))
            return False
        finally:
            self._asked_at_s = math.inf
        try:
            parts, self._copies = self.pairs.parts_of(item)
            for part in parts:
                if not self._is_dropped:
                    self._take(part)
            self._flush()
        except Exception as error:
            self._copies, self._full = [], []
            self.end(error if isinstance(error, WeightRelayError) else _stopped(error, self.pairs))
        while self._lent_count:
            self._lent_count = self._lent_count - 1 if self._returned.get() else 0
        return True

    def _take(self, part: Part) -> None:
        self.kinds[part.name] = part.kind
        if self.expected and self.expected.kinds.get(part.name) == part.kind:
            self._take_expected(part, self.expected.about)
        else:
            dtype = dtype_of(part.name, part.kind[0])
            bits = _room_for(part.size * carrier_of(dtype).itemsize)
            self._plan_copies(part, dtype, 0, bits)
            self._kept[part.name] = _as_given(part.kind, part.kind[0], bits)

    def _take_expected(self, part: Part, about: Description) -> None:
        number, threads = about.numbers[part.name], self._copier.threads
        dtype, start_bytes = DTYPES[about.holdings[number].dtype], about.starts_bytes.item(number)
        all_bytes = part.size * carrier_of(dtype).itemsize
        chunks = (all_bytes - threads * _TAIL_BYTES) // CHUNK_BYTES  # that may be lent
        if chunks <= 0 or self._is_snapshot or (bits := _published_bits(part, dtype)) is None:
            self._put_in_blocks(part, dtype, start_bytes, 0, all_bytes)
            return
        count = threads * math.ceil(chunks * CHUNK_BYTES / (threads * _LENT_BLOCK_BYTES))
        edges = sorted({it * chunks // count * CHUNK_BYTES for it in range(count + 1)})
        for start, stop in pairwise(edges):
            run = start_bytes + start, stop - start, 0
            block = Block(bits[start:stop], stop - start, [part.name], [run], is_lent=True)
            self._lent_count += 1
            self._on_the_loop(self._ready.put_nowait, block)
        for start in range(chunks * CHUNK_BYTES, all_bytes, _TAIL_BYTES):
            self._put_in_blocks(
                part, dtype, start_bytes, start, min(start + _TAIL_BYTES, all_bytes)
            )
            self._close_block()

    def _put_in_blocks(
        self, part: Part, dtype: DType, start_bytes: int, done_bytes: int, all_bytes: int
    ) -> None:
        """Copy from `done_bytes` to `all_bytes` of a part at `start_bytes` in its tensor."""
        while done_bytes < all_bytes and (block := self._open_block()):
            at_bytes, size_bytes = block.used_bytes, all_bytes - done_bytes
            if size_bytes > _BLOCK_BYTES - at_bytes:
                size_bytes = (_BLOCK_BYTES - at_bytes) // CHUNK_BYTES * CHUNK_BYTES
            if size_bytes:
                block.names.append(part.name)
                block.runs_bytes.append((start_bytes + done_bytes, size_bytes, at_bytes))
                block.used_bytes += -(-size_bytes // _CACHE_LINE_BYTES) * _CACHE_LINE_BYTES
                self._plan_copies(part, dtype, done_bytes, block.bits[at_bytes:][:size_bytes])
                done_bytes += size_bytes
            is_full = block.used_bytes == _BLOCK_BYTES or len(block.names) == MAX_SPAN_CHUNKS
            if is_full or done_bytes < all_bytes:
                self._close_block()
            if len(self._full) >= self._most_full:
                self._flush()

    def _open_block(self) -> Block | None:
        """Wait for a free block if one is needed. There is none once the call has ended."""
        if self._filling is None and not self._is_dropped:
            if self._free.empty():
                self._flush()
            bits = self._free.get()
            self._filling = None if bits is None else Block(bits)
        return self._filling

    def _close_block(self) -> None:
        if self._filling:
            self._full.append(self._filling)
            self._filling = None

    def _plan_copies(self, part: Part, dtype: DType, offset_bytes: int, out: Bits) -> None:
        carrier = carrier_of(dtype)
        bits = _published_bits(part, dtype) if self._is_snapshot else None
        for start in range(offset_bytes, offset_bytes + len(out), _SLICE_BYTES):
            into = out[start - offset_bytes :][:_SLICE_BYTES]
            if bits is None:
                where = part.first + start // carrier.itemsize, into.view(carrier)
                self._copies.append(partial(read_elements, part.name, part.source, dtype, *where))
            else:
                self._copies.append(partial(copy_past_caches, into, bits[start:][: len(into)]))

    def _flush(self) -> None:
        """Make the planned copies, and hand the full blocks to the loop."""
        copies, full, self._copies, self._full = self._copies, self._full, [], []
        left = deque(() if self._is_dropped else copies)
        helping, self._read_at_s = [], now_s()
        try:
            for _ in range(1, min(self._copier.threads, len(left))):
                helping.append(self._copier.pool.submit(_run_all, left))
            _run_all(left)
        finally:  # The caller may free the tensors next, whatever was raised.
            left.clear()
            wait(helping)
            self._copying_s += now_s() - self._read_at_s
            self._read_at_s = math.inf
        for helper in helping:
            helper.result()
        for block in () if self._is_dropped else full:
            self._on_the_loop(self._ready.put_nowait, block)

    def _on_the_loop(self, call: Callable[[Any], None], argument: object) -> None:
        with contextlib.suppress(RuntimeError):  # A signal's handler has closed the publisher.
            self._loop.call_soon_threadsafe(call, argument)

    # On the loop.

    async def next_block(self) -> Block | None:
        """Return None after the last block, and raise the stream's failure at once."""
        block = await self._ready.get()
        while self._is_snapshot and self._is_busy_copying():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._ended.wait(), _LOOK_EVERY_S)
        if block is None:
            self._ready.put_nowait(None)  # for the other callers
        if self._error:
            raise self._error
        return block

    def give_back(self, block: Block) -> None:
        if block.is_lent:
            self._returned.put(True)
        else:
            self._free.put(block.bits)

    async def await_end(self) -> None:
        await self._ended.wait()
        if self._error:
            raise self._error

    def drop(self) -> None:
        """The call has ended, so the rest of the stream is read and thrown away."""
        self._is_dropped, self.base, self._kept = True, None, {}
        self._free.put(None)
        self._returned.put(False)

    def take_all(self) -> dict[str, object]:
        """Return every part of a stream that has ended. Those that were coded are copied out of
        the base, since that has to become the head's again."""
        kept, self._kept = self._kept, {}
        for name in self.kinds.keys() - kept.keys():
            assert self.expected and self.base
            about, (array_name, shape, _) = self.expected.about, self.kinds[name]
            number, extents = about.numbers[name], self.base.extents
            dtype = DTYPES[about.holdings[number].dtype]
            bits = _room_for(math.prod(shape) * carrier_of(dtype).itemsize)
            chunk = extents.layout.chunks_of(name).start + about.starts_bytes[number] // CHUNK_BYTES
            starts = range(0, len(bits), CHUNK_BYTES)
            for row, start in enumerate(starts, int(extents.chunks.searchsorted(chunk))):
                bits[start : start + CHUNK_BYTES] = self.base.checked_view(row)
            kept[name] = _as_given(self.kinds[name], dtype.array_name or array_name, bits)
        return {name: kept[name] for name in self.kinds}

    def _is_busy_copying(self) -> bool:
        copying_s = self._copying_s + max(now_s() - self._read_at_s, 0)
        is_busy = copying_s > _BUSY_SHARE * (now_s() - self._began_at_s)
        return is_busy and not (self._ended.is_set() or self._free.empty())

    def _end(self, error: WeightRelayError | None) -> None:
        if not self._ended.is_set():
            self._error = error
            self._ended.set()
            self._ready.put_nowait(None)


def _published_bits(part: Part, dtype: DType) -> Bits | None:
    """Return the trainer's memory from the part's start on, if it needs no cast or reordering."""
    bits = bits_in_place(part.source) if dtype.array_name == part.kind[0] else None
    return None if bits is None else bits[part.first * carrier_of(dtype).itemsize :]


def _run_all(copies: deque[Read]) -> None:
    """Several threads take from the same copies. They leave none in the queue, since a pool's
    thread may keep its last job for a moment."""
    while True:
        try:
            copy = copies.popleft()
        except IndexError:
            return
        copy()


def _room_for(size_bytes: int) -> Bits:
    """A large tensor gets its own pages, since glibc might keep them after it is freed."""
    if size_bytes < CHUNK_BYTES:
        return np.empty(size_bytes, np.uint8)
    return np.frombuffer(new_slab(size_bytes), np.uint8)


def _as_given(kind: Kind, array_name: str, bits: Bits) -> object:
    copy = InMemory(kind[1], array_name, bits.ctypes.data, len(bits), bits)
    return copy if kind[2] is None else Rows(copy, start=kind[2][0], total=kind[2][1])


def _stopped(error: Exception, pairs: Pairs) -> BadWeights:
    last = next(reversed(pairs.names), None)
    where = "before its first tensor" if last is None else f"after {last!r}"
    stopped = BadWeights(f"nothing was published: the stream stopped {where}, with {error!r}")
    stopped.__cause__ = error
    return stopped
