"""Whether this host has the memory for one more buffer, and what to tell the operator if not."""

import asyncio
import math
import mmap
import shutil
from functools import lru_cache
from pathlib import Path

from weightrelay.errors import BadConfig, NoSpace
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.host import (
    MODELS_IN_A_WORKER,
    PAGE_TABLE_SHARE,
    is_in_memory,
    memory_limits,
)
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout

_LOOK_FOR_ROOM_S = 0.1
_PROCESS_BYTES = 100_000_000  # that a worker needs, whatever the model's size

header_of = lru_cache(maxsize=2)(encode_header)


class Room:
    def __init__(self, folder: Path, patience_s: float) -> None:
        self._folder, self._patience_s = folder, patience_s

    async def wait_for(self, layout: Layout, reused_bytes: int, *, has_version: bool) -> None:
        """Raises NoSpace, or BadConfig if a worker with no version could never have the room."""
        await self._wait_for_shared_memory(layout, reused_bytes, has_version)
        if is_in_memory(self._folder):  # Pages of a disk can be dropped.
            self._check_memory_limits(layout, reused_bytes, has_version)

    async def _wait_for_shared_memory(
        self, layout: Layout, reused_bytes: int, has_version: bool
    ) -> None:
        """Readers take a moment to unmap a deleted buffer, be it this process's or the last's."""
        need_bytes, deadline_s = footprint_bytes(layout), now_s() + self._patience_s
        usage = shutil.disk_usage(self._folder)
        if not usage.total:  # A tmpfs without a limit.
            return
        is_too_small = usage.total < 2 * need_bytes
        if is_too_small and not has_version:  # With a version, it serves on.
            raise BadConfig(advice(self._folder, layout))
        while shutil.disk_usage(self._folder).free + reused_bytes < need_bytes:
            if is_too_small:
                raise NoSpace(advice(self._folder, layout))
            if now_s() > deadline_s:
                raise NoSpace(
                    f"too little shared memory is free in {self._folder.parent}, though it is large"
                    " enough: look for other files there, or a process that holds a deleted buffer"
                )
            await asyncio.sleep(_LOOK_FOR_ROOM_S)

    def _check_memory_limits(self, layout: Layout, reused_bytes: int, has_version: bool) -> None:
        """Beyond one of these no allocation fails. The kernel kills the worker instead."""
        need_bytes = footprint_bytes(layout)
        all_bytes = MODELS_IN_A_WORKER * need_bytes + _PROCESS_BYTES
        for limit_bytes, used_bytes in memory_limits():
            limit = f"the memory limit of this container or unit, {limit_bytes // 10**6:,} MB,"
            if limit_bytes < all_bytes:  # With a version, it serves on.
                raise (NoSpace if has_version else BadConfig)(
                    f"{limit} is too low for two buffers: raise it to"
                    f" {math.ceil(all_bytes / 1e6):,} MB, and whatever the engine needs,"
                    f" with {math.ceil(2 * PAGE_TABLE_SHARE * need_bytes / 1e6):,} MB of page"
                    " tables for each reader but the first"
                )
            if limit_bytes - used_bytes + reused_bytes < need_bytes:
                raise NoSpace(
                    f"{limit} leaves no room for a buffer beside the {used_bytes // 10**6:,} MB"
                    " in use: raise it, or look for a process that holds a deleted buffer"
                )


def advice(folder: Path, layout: Layout) -> str:
    return (
        f"too little shared memory: give {folder.parent} room for two buffers of"
        f" {math.ceil(footprint_bytes(layout) / 1e6):,} MB, or set shm_dir"
    )


def file_bytes(layout: Layout) -> int:
    return len(header_of(layout)) + layout.weights.size_bytes


def footprint_bytes(layout: Layout) -> int:
    """What a buffer takes of shared memory, where each file fills whole pages."""
    sizes_bytes = [file.size_bytes for file in layout.files.values()]
    sizes_bytes.append(file_bytes(layout))
    return sum(size + -size % mmap.PAGESIZE for size in sizes_bytes)
