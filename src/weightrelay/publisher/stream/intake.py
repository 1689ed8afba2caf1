"""This module takes a stream's tensors as they arrive, so that the trainer can free each at once.

An expected tensor is copied into a small pool of blocks, which the publisher's loop codes and then
returns to the pool. Most of a large tensor in host memory is instead *lent*: it is coded in place
while the trainer waits, unless a snapshot is wanted. An unexpected tensor is kept whole until the
stream ends.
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
_SLICE_BYTES = 2 * CHUNK_BYTES  # One thread copies this much at a time.
# The tail of a lent tensor, this much for each thread, is copied. So the threads have something to
# code while the trainer makes the next item.
_TAIL_BYTES = 2 * CHUNK_BYTES
_LENT_BLOCK_BYTES = 16 * CHUNK_BYTES
# Coding would slow a snapshot's copies, so it pauses while they take over this share of the time.
_BUSY_SHARE, _LOOK_EVERY_S = 1 / 3, 0.02
_CACHE_LINE_BYTES = 64
# A rank may get no tensor for most of a stream. So the timeout for the next item is this many times
# the timeout for a read.
_PATIENCE = 20

Bits = npt.NDArray[np.uint8]


class Expected(NamedTuple):
    """Describes this rank's last stream, which the next stream is expected to match."""

    call: int  # the number of the group call that brought it
    rules: Rules
    kinds: dict[str, Kind]
    about: Description
    size_bytes: int
    elsewhere: set[str]


@dataclass(slots=True)
class Block:
    bits: Bits
    used_bytes: int = 0
    # Each run of whole chunks has a tensor's name, and its offset in that tensor, its size and its
    # offset in `bits`.
    names: list[str] = field(default_factory=list)
    runs_bytes: list[tuple[int, int, int]] = field(default_factory=list)
    is_lent: bool = False  # `bits` is the trainer's own memory.


class Intake(Tensors):
    """Receives one stream. The trainer's thread calls `feed`, and the loop takes the blocks."""

    def __init__(
        self, pairs: Pairs, expected: Expected | None, copier: Copier, *, snapshots: bool
    ) -> None:
        super().__init__(expected.about.holdings if expected else [], is_in_place=True)
        self.pairs, self.expected, self._copier = pairs, expected, copier
        self.kinds: dict[str, Kind] = {}  # the kinds of the parts that have arrived
        self.base: Base | None = None  # the base into which the blocks were coded
        self._kept: dict[str, object] = {}
        self._loop = asyncio.get_running_loop()
        self._ended = asyncio.Event()
        self._error: WeightRelayError | None = None
        self._is_dropped = False  # The call has ended, so nothing more is copied.
        self._asked_at_s = self._read_at_s = math.inf
        self._copies: list[Read] = []  # the planned copies of the current item
        # A block is first free, then filling, then full (all its copies are planned), and then
        # ready for the loop (the copies are made).
        self._free = queue.SimpleQueue[Bits | None]()
        self._filling: Block | None = None
        self._full: list[Block] = []
        self._ready = asyncio.Queue[Block | None]()
        self._most_full = math.ceil(copier.threads / 2)
        # The loop puts True in `_returned` for each lent block, or False to end all the loans.
        self._lent_count, self._returned = 0, queue.SimpleQueue[bool]()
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

    # These methods run on the trainer's thread.

    def feed(self, stream: Stream) -> None:
        """Reads the stream to its end, even after a failure. Its items may come from collectives,
        in which the other ranks would wait for this rank."""
        items = items_of(stream)
        while self._take_next(items):
            pass
        self._close_block()
        self._flush()
        self.end(None)

    def end(self, error: WeightRelayError | None) -> None:
        """Ends the stream. Only the first call counts, and a signal handler may make it."""
        self._is_dropped |= error is not None
        self._on_the_loop(self._end, error)

    def _take_next(self, items: Iterator[Any]) -> bool:
        """Takes one item, and returns False at the end of the stream. Only this frame refers to the
        item, so it is freed before the next item is requested."""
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
        chunks = (all_bytes - threads * _TAIL_BYTES) // CHUNK_BYTES  # how many may be lent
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
        """Plans the copy of a part's bytes from `done_bytes` to `all_bytes` into blocks. The part
        begins at `start_bytes` in its tensor."""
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
        """Returns the block to fill, and waits if none is free. It is None once the call ends."""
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
        """Makes the planned copies, and hands the full blocks to the loop."""
        copies, full, self._copies, self._full = self._copies, self._full, [], []
        left = deque(() if self._is_dropped else copies)
        helping, self._read_at_s = [], now_s()
        try:
            for _ in range(1, min(self._copier.threads, len(left))):
                helping.append(self._copier.pool.submit(_run_all, left))
            _run_all(left)
        finally:
            # Wait for the copies whatever was raised, since the caller may free the tensors next.
            left.clear()
            wait(helping)
            self._copying_s += now_s() - self._read_at_s
            self._read_at_s = math.inf
        for helper in helping:
            helper.result()
        for block in () if self._is_dropped else full:
            self._on_the_loop(self._ready.put_nowait, block)

    def _on_the_loop(self, call: Callable[[Any], None], argument: object) -> None:
        with contextlib.suppress(RuntimeError):  # A signal handler has closed the publisher.
            self._loop.call_soon_threadsafe(call, argument)

    # These methods run on the loop.

    async def next_block(self) -> Block | None:
        """Returns the next block, or None after the last. Raises the stream's error at once."""
        block = await self._ready.get()
        while self._is_snapshot and self._is_busy_copying():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._ended.wait(), _LOOK_EVERY_S)
        if block is None:
            self._ready.put_nowait(None)  # The other callers must see the end too.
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
        """Discards the rest of the stream, which is still read, because the call has ended."""
        self._is_dropped, self.base, self._kept = True, None, {}
        self._free.put(None)
        self._returned.put(False)

    def take_all(self) -> dict[str, object]:
        """Returns every part of a stream that has ended. Parts that were already coded are copied
        out of the base, because the base has to be restored to the head's bits."""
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
    """Returns the trainer's memory from the part's start on, unless it must be converted."""
    bits = bits_in_place(part.source) if dtype.array_name == part.kind[0] else None
    return None if bits is None else bits[part.first * carrier_of(dtype).itemsize :]


def _run_all(copies: deque[Read]) -> None:
    """Runs copies from a queue that several threads share. Each is removed from the queue, since a
    pool's thread may keep its last job, and so the tensors, alive for a moment."""
    while True:
        try:
            copy = copies.popleft()
        except IndexError:
            return
        copy()


def _room_for(size_bytes: int) -> Bits:
    """Allocates memory. A large tensor gets its own mapping, since glibc might not return the pages
    to the kernel once the tensor is freed."""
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
