"""This module operates on a rank's weights and its *reserve*, the memory for a staged patch.

A CPU uses native loops, and other devices use torch. Both take the same blocks, and give the same
bits and the same sums. Staging itself always runs on the host, so another device receives only its
own cells and values.
"""

import contextlib
import mmap
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from typing import Any, Protocol

import numpy as np
import torch

from weightrelay.codec import cells
from weightrelay.codec.torch_sums import sums_of
from weightrelay.integrations.patching.links import CELL_DTYPES, INDEX_DTYPES, cells_of
from weightrelay.weights.layout import Column

_MAP_NORESERVE = 0x4000  # This is Linux's value, which the mmap module lacks before Python 3.13.
_SPAN_ROWS = 256  # A thread sums 8 MiB of a storage at a time.
_SHARES_PER_THREAD = 8  # This many keep the threads evenly busy, and seldom need the GIL.


class Device(Protocol):
    block_bytes: int  # A block has the changes of at most this much of the checkpoint.
    rest_s: float  # Staging waits this long for a growing patch, so that its blocks are not tiny.

    def room(self, start: int) -> Any:
        """Returns host memory that stands for the reserve from `start` on."""

    def keep(self, start: int, size_bytes: int) -> None:
        """Moves the first bytes of the last `room` to their place in the reserve."""

    def exchange(self, storages: Sequence[Any], blocks: cells.Table) -> None:
        """Writes the blocks, keeps what they replace, and notes which are exchanged or wrong."""

    def undo(self, storages: Sequence[Any], blocks: cells.Table) -> None:
        """Restores the values that the exchanged blocks have replaced."""

    def sums(self, storages: Sequence[Any]) -> Column:
        """Returns `sums_of` each storage, end to end."""


def device_of(reserved: Any) -> Device:
    return Host(reserved) if reserved.device.type == "cpu" else Accelerator(reserved)


class Host:
    block_bytes = 4 << 20  # A usual block then stays in the L2 cache while it grows.
    rest_s = 0.002

    def __init__(self, reserved: Any) -> None:
        self._reserve = reserved.numpy()

    def room(self, start: int) -> Any:
        return self._reserve[start:]

    def keep(self, start: int, size_bytes: int) -> None:
        """Does nothing, since the room is the reserve itself."""

    def exchange(self, storages: Sequence[Any], blocks: cells.Table, wanted: bool = True) -> None:
        arrays = tuple(it.numpy() for it in storages)
        with threads(count := torch.get_num_threads()) as pool:
            shares = split(blocks, blocks["count"], count * _SHARES_PER_THREAD)
            [*pool.map(lambda it: cells.exchange(arrays, it, self._reserve, wanted=wanted), shares)]

    def undo(self, storages: Sequence[Any], blocks: cells.Table) -> None:
        self.exchange(storages, blocks, wanted=False)

    def sums(self, storages: Sequence[Any]) -> Column:
        arrays = tuple(it.numpy() for it in storages)
        spans, sum_count = _spans_of(tuple(map(len, arrays)))
        sums = np.zeros(sum_count, np.int64)
        with threads(count := torch.get_num_threads()) as pool:
            shares = split(spans, spans["row_count"], count * _SHARES_PER_THREAD)
            [*pool.map(lambda it: cells.add_spans(arrays, it, sums), shares)]
        return sums


class Accelerator:
    """This class operates through torch, and waits for the device only once in each call."""

    block_bytes = 64 << 20  # Each operation is a kernel launch, so few blocks are better.
    rest_s = 0.05

    def __init__(self, reserved: Any) -> None:
        self._reserve = reserved
        # Only the pages that one round of staging fills cost memory.
        memory = mmap.mmap(-1, len(reserved) + 1, flags=mmap.MAP_PRIVATE | _MAP_NORESERVE)
        self._room = np.frombuffer(memory, np.uint8, len(reserved))

    def room(self, start: int) -> Any:
        return self._room[: len(self._room) - start]

    def keep(self, start: int, size_bytes: int) -> None:
        with torch.inference_mode():
            self._reserve[start:][:size_bytes].copy_(torch.from_numpy(self._room[:size_bytes]))

    def exchange(self, storages: Sequence[Any], blocks: cells.Table) -> None:
        old_sums = []
        with torch.inference_mode():
            for block, memory, places, values in self._views(storages, blocks):
                new = values.clone()
                torch.index_select(memory, 0, places, out=values)
                # Mark the block before the write, which may stop halfway.
                block["is_exchanged"] = True
                memory.scatter_(0, places.long(), new)
                old_sums.append(values.sum(dtype=torch.int64))
        if old_sums:
            differences = torch.stack(old_sums).cpu().numpy() - blocks["old_sum"]
            blocks["is_wrong"] = differences % (1 << 8 * blocks["width"]) != 0

    def undo(self, storages: Sequence[Any], blocks: cells.Table) -> None:
        with torch.inference_mode():
            for block, memory, places, values in self._views(storages, blocks):
                if block["is_exchanged"]:
                    memory.scatter_(0, places.long(), values)
                    block["is_exchanged"] = False

    def sums(self, storages: Sequence[Any]) -> Column:
        sums: Column = torch.cat([sums_of(it) for it in storages]).cpu().numpy()
        return sums

    def _views(self, storages: Sequence[Any], blocks: cells.Table) -> Iterator[tuple[Any, ...]]:
        """Yields each block, with its storage's cells, its cells' numbers and its values."""
        fields = blocks[["storage", "width", "index_bytes", "start", "count"]].tolist()
        for block, (number, width, index_bytes, start, count) in zip(blocks, fields, strict=True):
            middle = start + count * index_bytes
            places = self._reserve[start:middle].view(INDEX_DTYPES[index_bytes])
            values = self._reserve[middle : middle + count * width].view(CELL_DTYPES[width])
            yield block, cells_of(storages[number], width), places, values


def threads(most: int) -> ThreadPoolExecutor:
    """Returns a pool whose threads may run on any core that a thread of this process may.

    An engine on a CPU pins its main thread to one core, and a new thread would inherit that.
    """
    cores = set[int]()
    for thread in os.listdir("/proc/self/task"):  # noqa: PTH208
        with contextlib.suppress(ProcessLookupError):  # The thread has just ended.
            cores |= os.sched_getaffinity(int(thread))
    count = min(most, len(cores))
    return ThreadPoolExecutor(count, "weightrelay-patch", os.sched_setaffinity, (0, cores))


def split(rows: cells.Table, costs: Column, count: int) -> list[cells.Table]:
    """Splits the rows into at most `count` views of about the same cost."""
    starts = costs.cumsum() - costs
    shares = starts * count // max(1, costs.sum())
    return np.split(rows, np.flatnonzero(np.diff(shares)) + 1)


@lru_cache(maxsize=4)
def _spans_of(sizes_bytes: tuple[int, ...]) -> tuple[cells.Table, int]:
    return cells.spans_of(sizes_bytes, _SPAN_ROWS), int(cells.sums_edges(sizes_bytes)[-1])
