"""This module copies a rank's tensors, so that the trainer can continue while they are coded.

Copying is several times quicker than coding, but needs memory for a second copy of the rank's
share. See journal/snapshots.md.
"""

from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from typing import TypeVar

import numpy as np
import numpy.typing as npt

from weightrelay.codec.tables import Buffer
from weightrelay.publisher.base import new_slab
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.ranks.ownership import Holding, layout_of
from weightrelay.publisher.ranks.replicas import extents_of
from weightrelay.publisher.tensors import Read, Tensors
from weightrelay.runtime.host import spare_memory_bytes
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import Column

T = TypeVar("T")

_COPY_BYTES = 16 << 20  # A device may need this much memory for each thread, to cast the bytes.
# The snapshots and the bases of a host's ranks may together take half of the available memory.
_AVAILABLE_PER_BYTE = 4


class Copier:
    """Owns the threads that copy a trainer's tensors, and the memory that they copy into. The
    memory is reused between calls, since faulting in new pages would take longer than the copy."""

    def __init__(self, threads: int, local_ranks: int, *, snapshot: bool | None) -> None:
        self.threads, self._local_ranks = threads, local_ranks
        self._is_forced = bool(snapshot)
        self.pool = ThreadPoolExecutor(threads, "weightrelay-copy")
        self._bits = np.empty(0, np.uint8)
        self._has_warned = False

    def close(self) -> None:
        self.pool.shutdown()
        self._bits = np.empty(0, np.uint8)

    def has_room(self, size_bytes: int) -> bool:
        if self._is_forced or size_bytes <= len(self._bits):
            return True
        fits = _AVAILABLE_PER_BYTE * self._local_ranks * size_bytes <= spare_memory_bytes()
        if not (fits or self._has_warned):
            self._has_warned = True
            logger.warning(
                "this host has little memory to spare for a snapshot of %.1f GB on each rank, so"
                " submit waits until the weights are coded: give Publisher snapshot=True or False",
                size_bytes / 1e9,
            )
        return fits

    def memory(self, size_bytes: int) -> npt.NDArray[np.uint8]:
        """Returns the snapshot's memory. The result of any earlier call must be out of use."""
        if size_bytes > len(self._bits):
            self._bits = np.frombuffer(new_slab(size_bytes), np.uint8)
        return self._bits[:size_bytes]

    async def on_a_snapshot(self, work: Callable[[Tensors], Awaitable[T]], given: Tensors) -> T:
        """Runs `work` on a copy of the tensors, or on the originals if memory is short.

        `work` decides when the trainer may continue, since it may still need to read the model.
        """
        plan = await in_thread(None, _plan, tuple(given.holdings))
        if not self.has_room(plan.runs.size_bytes):
            return await work(given)
        bits = self.memory(plan.runs.size_bytes)

        def copy(rows: slice) -> None:
            for read in given.reads(plan.runs[rows], bits[plan.starts_bytes[rows.start] :].data):
                read()

        await map_bounded(plan.batches, partial(in_thread, self.pool, copy), width=2 * self.threads)
        return await work(_Snapshot(given, plan, bits))


class _Plan:
    """Lays out a rank's bytes in a snapshot: end to end, in runs of many chunks."""

    def __init__(self, holdings: tuple[Holding, ...]) -> None:
        if holdings:
            layout_of([holdings])  # This raises a clear error if the holdings are invalid.
        held = extents_of(holdings)
        groups = held.tensor_offsets_bytes // _COPY_BYTES
        firsts = np.flatnonzero(np.diff(held.tensors, prepend=-1) | np.diff(groups, prepend=-1))
        edges_bytes = np.append(0, held.sizes_bytes.cumsum())
        self.starts_bytes = edges_bytes[firsts]
        sizes_bytes = np.diff(self.starts_bytes, append=edges_bytes[-1])
        heads = held[firsts]
        self.runs = Extents(held.layout, heads.chunks, heads.offsets_bytes, sizes_bytes)
        self.batches = list(self.runs.batches(_COPY_BYTES))
        # For each tensor, this is the offset in the tensor that corresponds to the snapshot's first
        # byte.
        self.origins_bytes = np.zeros(len(holdings), np.int64)
        self.origins_bytes[heads.tensors] = heads.tensor_offsets_bytes - self.starts_bytes


_plan = lru_cache(maxsize=2)(_Plan)  # Each step has the same tensors.


class _Snapshot(Tensors):
    def __init__(self, given: Tensors, plan: _Plan, bits: npt.NDArray[np.uint8]) -> None:
        super().__init__(given.holdings, is_in_place=True)
        self.lacking, self.elsewhere = given.lacking, given.elsewhere
        self._plan, self._bits = plan, bits
        self._release_given = given.release

    def let_trainer_go(self) -> None:
        self._release_given()

    def locate(self, names: list[str]) -> tuple[list[Buffer | None], Column]:
        numbers = list(map(self._plan.runs.layout.numbers.__getitem__, names))
        return [self._bits] * len(names), self._plan.origins_bytes[numbers]

    def reads(self, extents: Extents, out: memoryview) -> Iterable[Read]:
        """Returns calls that copy the extents. FP8 uses this for its unquantised tensors."""
        into, places = np.frombuffer(out, np.uint8), self.places(extents)
        for start, size in zip(places.starts, places.sizes, strict=True):
            yield partial(np.copyto, into[:size], self._bits[start : start + size])
            into = into[size:]
