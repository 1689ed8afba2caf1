"""Translates a patch into a rank's own cells, and keeps it in reserved memory until the pause.

Staging neither reads nor writes the weights, so the engine goes on serving. It also adds each
change to the checksums of the loaded version, which gives the checksums that the next must have.
"""

import threading
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import torch

from weightrelay.integrations.patching.links import (
    CELL_DTYPES,
    Integers,
    Link,
    Map,
    NeedsFullLoad,
    cells_of,
    index_dtype,
)
from weightrelay.integrations.weight_memory import add_changes

# On a CPU, torch runs an operation of this size on the calling thread and within its cache. A
# larger one waits for all of OpenMP's threads, which compete with the engine's for the cores.
_CPU_BLOCK_CHANGES = 1 << 15
_DEVICE_BLOCK_CHANGES = 1 << 20  # Elsewhere each operation is a kernel launch, so few are better.
_MOST_WAITING_BLOCKS = 4  # This bounds the memory that staging takes beside the reserve.
_ALIGNMENT_BYTES = 8

_Part = tuple[Any, Any, Any]  # some changes' cells, old values and new values
_Target = tuple[str, int]  # a storage, and the width of the cells


@dataclass(frozen=True, slots=True)
class Block:
    """Some changes to one storage. `cells` and `values` are views of the reserve."""

    storage: str
    memory: Any  # the storage, as cells of the values' width
    cells: Any
    values: Any  # The exchange puts the replaced values here, which makes this an undo log.
    old_sum: Any  # of the values that the patch expects to replace, wrapped to their width


@dataclass(slots=True)
class _Waiting:
    parts: list[_Part] = field(default_factory=list)
    count: int = 0


class Staging:
    """One patch, as it streams in. Several threads may call `add` at once."""

    def __init__(
        self,
        learned: Map,
        storages: Mapping[str, Any],
        sums: Mapping[str, Any],
        reserve: Any,
        ignored: Collection[str],
    ) -> None:
        self._map, self._storages, self._reserve, self._ignored = (
            learned,
            storages,
            reserve,
            ignored,
        )
        is_on_cpu = reserve.device.type == "cpu"
        self._block_changes = _CPU_BLOCK_CHANGES if is_on_cpu else _DEVICE_BLOCK_CHANGES
        self._tied = {*learned.ties, *learned.ties.values()}
        self._sums_locks = {name: threading.Lock() for name in sums}
        self.sums = {name: it.clone() for name, it in sums.items()}
        self._lock = threading.Lock()  # It guards all of the following.
        self._waiting: dict[_Target, _Waiting] = {}
        self._digests = defaultdict[str, int](int)  # of each tied tensor's changes
        self._change_count = 0
        self._adding_count = 0  # of calls of `add` that are running
        self._refusal: str | None = None  # why it takes no more changes
        self.blocks: list[Block] = []
        self.used_bytes = 0

    def add(self, name: str, positions: Integers, old: Integers, new: Integers) -> None:
        """Stages some changes to one tensor. Batches may come in any order, and are copied.

        `positions` count the tensor's elements and ascend. `old` and `new` are the elements' bits,
        as integers of their width. If this raises, the whole patch is void.
        """
        with self._lock:
            if self._refusal:
                raise NeedsFullLoad(self._refusal)
            self._adding_count += 1
        try:
            if name in self._map.tensors or name not in self._ignored:
                self._check(name, positions, old, new)
            with torch.inference_mode():
                for link in self._map.links.get(name, ()) if len(positions) else ():
                    self._follow(link, positions, old, new)
            digest = _digest(positions, new) if name in self._tied else 0
            with self._lock:
                self._change_count += len(positions)
                self._digests[name] = (self._digests[name] + digest) % 2**64
        except BaseException as error:
            self._refusal = str(error) or type(error).__name__
            if isinstance(error, RuntimeError | MemoryError):  # The device may be out of memory.
                raise NeedsFullLoad(f"staging failed: {error}") from error
            raise
        finally:
            with self._lock:
                self._adding_count -= 1

    def leave_out(self, name: str) -> None:
        """Raises unless the rank can do without this tensor's changes."""
        if name not in self._ignored or name in self._tied or self._map.links.get(name):
            raise NeedsFullLoad(f"too much of {name} has changed for a patch")

    def finish(self, change_count: int) -> None:
        """Ends the patch. The sender gives its count of changes, so that a lost batch is seen."""
        with self._lock:
            refusal, self._refusal = self._refusal, "this patch has ended"
            if refusal or self._adding_count:
                raise NeedsFullLoad(refusal or "the patch ended while a batch was being staged")
        if self._change_count != change_count:
            raise NeedsFullLoad(f"{self._change_count:,} of {change_count:,} changes have arrived")
        for name, first in self._map.ties.items():
            if self._digests[name] != self._digests[first]:
                raise NeedsFullLoad(f"{name} changes otherwise than {first}, to which it is tied")
        with torch.inference_mode():
            while self._waiting:
                self._store(*self._waiting.popitem())

    def abandon(self) -> bool:
        """Refuses any more batches. Returns False while one is still writing to the reserve."""
        with self._lock:
            self._refusal = "this patch was abandoned"
            return not self._adding_count

    def _check(self, name: str, positions: Integers, old: Integers, new: Integers) -> None:
        if name not in self._map.tensors:
            raise NeedsFullLoad(f"{name} is not in the layout that the map was learned for")
        count, width = self._map.tensors[name]
        is_even = positions.ndim == 1 and positions.shape == old.shape == new.shape
        if not is_even or {old.itemsize, new.itemsize} != {width}:
            raise NeedsFullLoad(
                f"{name}'s changes lack two values of {width} bytes for each position"
            )
        if not len(positions):
            return
        if positions[0] < 0 or positions[-1] >= count or (positions[1:] <= positions[:-1]).any():
            raise NeedsFullLoad(f"{name}'s positions don't ascend within its {count:,} elements")
        if name in self._map.unplaced and name not in self._ignored:
            raise NeedsFullLoad(
                f"{name} has changed, and the engine keeps it where no patch reaches"
            )

    def _follow(self, link: Link, positions: Integers, old: Integers, new: Integers) -> None:
        own, bits, device = link.select(positions), f"i{link.width}", self._reserve.device
        arrays = positions[own], old[own].view(bits), new[own].view(bits)
        kinds = f"i{link.rows.itemsize}", bits, bits
        for at in range(0, len(arrays[0]), self._block_changes):
            places, olds, news = (
                torch.from_numpy(array[at:][: self._block_changes].astype(kind)).to(device)
                for array, kind in zip(arrays, kinds, strict=True)
            )
            cells, kept = link.translate(places)
            if kept is not None:
                olds, news = olds.index_select(0, kept), news.index_select(0, kept)
            if len(cells):
                self._hold((link.storage, link.width), (cells, olds, news))

    def _hold(self, target: _Target, part: _Part) -> None:
        """Lets small batches wait for others of the same storage, so that blocks are few."""
        count, ready = len(part[0]), []
        with self._lock:
            if (
                target in self._waiting
                and self._waiting[target].count + count > self._block_changes
            ):
                ready.append((target, self._waiting.pop(target)))
            waiting = self._waiting.setdefault(target, _Waiting())
            waiting.parts.append(part)
            waiting.count += count
            if waiting.count == self._block_changes:
                ready.append((target, self._waiting.pop(target)))
            most = _MOST_WAITING_BLOCKS * self._block_changes
            while sum(it.count for it in self._waiting.values()) > most:
                oldest = next(iter(self._waiting))
                ready.append((oldest, self._waiting.pop(oldest)))
        for each in ready:
            self._store(*each)

    def _store(self, target: _Target, waiting: _Waiting) -> None:
        name, width = target
        storage = self._storages[name]
        cells = self._take(waiting.count, index_dtype(storage, width))
        values = self._take(waiting.count, CELL_DTYPES[width])
        some_cells, olds, news = zip(*waiting.parts, strict=True)
        torch.cat(some_cells, out=cells)
        torch.cat(news, out=values)
        old = olds[0] if len(olds) == 1 else torch.cat(olds)
        with self._sums_locks[name]:
            add_changes(self.sums[name], cells, old, values)
        block = Block(name, cells_of(storage, width), cells, values, old.sum(dtype=old.dtype))
        with self._lock:
            self.blocks.append(block)

    def _take(self, count: int, dtype: Any) -> Any:
        with self._lock:
            start = self.used_bytes + -self.used_bytes % _ALIGNMENT_BYTES
            end = self.used_bytes = start + count * dtype.itemsize
        if end > len(self._reserve):
            raise NeedsFullLoad(
                f"the changes exceed the {len(self._reserve):,} bytes reserved for them"
            )
        return self._reserve[start:end].view(dtype)


def _digest(positions: Integers, new: Integers) -> int:
    """Returns a hash of these changes that adds up over batches, however they are cut."""
    mixed = positions.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + new.view(
        f"u{new.itemsize}"
    )
    return int(((mixed ^ mixed >> np.uint64(29)) * mixed).sum())
