"""This module checks that a host has the memory for a worker, and says what to change if not.

The worker and `doctor` both use these functions, so that they can't disagree.
"""

import asyncio
import math
import mmap
import shutil
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from weightrelay.config import Cluster
from weightrelay.errors import BadConfig, NoSpace
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.host import (
    PAGE_TABLE_SHARE,
    is_in_memory,
    memory_limits,
)
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout

_LOOK_FOR_ROOM_S = 0.1
_PROCESS_BYTES = 100_000_000  # A worker needs this much, whatever the model's size.
PATCH_SHARE = 0.12  # This share of the weights holds a step in which 4.8% of BF16 weights change.
_CACHE_SHARE = 0.025  # This share of the weights is for cached pieces.
_COPYING_KINDS = ("sglang", "standin", "vllm")
_DEV_SHM = Path("/dev/shm")
# vLLM's queues between its core and a rank take this much, whatever the model's size.
_VLLM_QUEUES_BYTES = (160 + 240) << 20

header_of = lru_cache(maxsize=2)(encode_header)


class Room:
    def __init__(self, folder: Path, patience_s: float, *, is_single: bool = False) -> None:
        self._folder, self._patience_s, self._is_single = folder, patience_s, is_single

    def check_for_patch(self, size_bytes: int) -> None:
        """Raises NoSpace unless a patch fits beside what is in use."""
        if space_in(self._folder).free_bytes < size_bytes:
            raise NoSpace(f"{self._folder.parent} needs {size_bytes // 10**6 + 1:,} MB free for it")
        limits = memory_limits() if is_in_memory(self._folder) else []
        if any(limit_bytes - used_bytes < size_bytes for limit_bytes, used_bytes in limits):
            raise NoSpace("raise the memory limit of this container or unit")

    async def wait_for(self, layout: Layout, reused_bytes: int, *, has_version: bool) -> None:
        """Waits for room for a buffer. Raises NoSpace, or BadConfig if a worker with no version
        could never have the room."""
        await self._wait_for_shared_memory(layout, reused_bytes, has_version)
        if is_in_memory(self._folder):  # Pages of a disk can be dropped.
            self._check_memory_limits(layout, reused_bytes, has_version)

    async def _wait_for_shared_memory(
        self, layout: Layout, reused_bytes: int, has_version: bool
    ) -> None:
        """Waits for free shared memory, since readers take a moment to unmap a deleted buffer."""
        need_bytes, deadline_s = footprint_bytes(layout), now_s() + self._patience_s
        all_bytes = least_shared_bytes(need_bytes, is_single=self._is_single)
        is_too_small = space_in(self._folder).total_bytes < all_bytes
        if is_too_small and not has_version:  # A worker with a version goes on serving.
            raise BadConfig(advice(self._folder, layout, is_single=self._is_single))
        while space_in(self._folder).free_bytes + reused_bytes < need_bytes:
            if is_too_small:
                raise NoSpace(advice(self._folder, layout, is_single=self._is_single))
            if now_s() > deadline_s:
                raise NoSpace(
                    f"too little shared memory is free in {self._folder.parent}, though it is large"
                    " enough: look for other files there, or a process that holds a deleted buffer"
                )
            await asyncio.sleep(_LOOK_FOR_ROOM_S)

    def _check_memory_limits(self, layout: Layout, reused_bytes: int, has_version: bool) -> None:
        """Checks the cgroup limits, beyond which no allocation fails but the worker is killed."""
        need_bytes = footprint_bytes(layout)
        all_bytes = least_memory_bytes(self._folder, need_bytes, is_single=self._is_single)
        shared_bytes = least_shared_bytes(need_bytes, is_single=self._is_single)
        held = "a buffer and a patch" if self._is_single else "two buffers"
        for limit_bytes, used_bytes in memory_limits():
            limit = f"the memory limit of this container or unit, {limit_bytes // 10**6:,} MB,"
            if limit_bytes < all_bytes:  # A worker with a version goes on serving.
                raise (NoSpace if has_version else BadConfig)(
                    f"{limit} is too low for {held}: raise it to"
                    f" {math.ceil(all_bytes / 1e6):,} MB, and whatever the engine needs,"
                    f" with {math.ceil(PAGE_TABLE_SHARE * shared_bytes / 1e6):,} MB of page"
                    " tables for each reader but the first"
                )
            if limit_bytes - used_bytes + reused_bytes < need_bytes:
                raise NoSpace(
                    f"{limit} leaves no room for a buffer beside the {used_bytes // 10**6:,} MB"
                    " in use: raise it, or look for a process that holds a deleted buffer"
                )


class Space(NamedTuple):
    total_bytes: float
    free_bytes: float


def space_in(folder: Path) -> Space:
    """Measures the folder's file system. A tmpfs without a limit reports a size of 0."""
    usage = shutil.disk_usage(folder)
    return Space(usage.total, usage.free) if usage.total else Space(math.inf, math.inf)


def has_single_buffer(cluster: Cluster) -> bool:
    """Returns whether workers are sure to keep one buffer. Only a user's own engine can tell
    whether it takes a copy, and `doctor` doesn't start one."""
    engine = cluster.engine
    return bool(engine and engine.kind in _COPYING_KINDS and not engine.allow_attach)


def least_shared_bytes(buffer_bytes: int, *, is_single: bool) -> int:
    return math.ceil((1 + PATCH_SHARE) * buffer_bytes) if is_single else 2 * buffer_bytes


def least_memory_bytes(folder: Path, buffer_bytes: int, *, is_single: bool) -> int:
    """Returns the memory that a worker needs. Buffers on a disk need none that can't be dropped."""
    if not is_in_memory(folder):
        return _PROCESS_BYTES
    return least_resident_bytes(buffer_bytes, is_single=is_single)


def least_resident_bytes(buffer_bytes: int, *, is_single: bool) -> int:
    """Returns the memory that a worker needs with its buffers in shared memory."""
    # The worker and one reader each have page tables for all of it.
    shared_bytes = least_shared_bytes(buffer_bytes, is_single=is_single)
    mapped_bytes = shared_bytes * (1 + 2 * PAGE_TABLE_SHARE)
    return math.ceil(mapped_bytes + _CACHE_SHARE * buffer_bytes) + _PROCESS_BYTES


def lack_for_engine(cluster: Cluster, name: str, folder: Path, coming_bytes: int) -> str | None:
    """Returns a warning if this worker's vLLM would find too little of /dev/shm, once buffers have
    taken `coming_bytes` more in `folder`. It is no error, since a vLLM with one GPU needs none."""
    engine = cluster.engine
    if not engine or engine.kind != "vllm" or not _DEV_SHM.is_dir():
        return None
    need_bytes = _VLLM_QUEUES_BYTES * sum("url" not in it for it in engine.options_of(name))
    if not need_bytes:
        return None
    is_shared = folder.stat().st_dev == _DEV_SHM.stat().st_dev
    lack_bytes = need_bytes + coming_bytes * is_shared - space_in(_DEV_SHM).free_bytes
    if lack_bytes <= 0:
        return None
    return (
        f"vLLM needs {math.ceil(need_bytes / 1e6)} MB of {_DEV_SHM} for itself, unless it"
        f" runs on a single GPU: make that {math.ceil(lack_bytes / 1e6):,} MB larger"
    )


def advice(folder: Path, layout: Layout, *, is_single: bool) -> str:
    size_mb = footprint_bytes(layout) / 1e6
    room = f"two buffers of {math.ceil(size_mb):,} MB"
    if is_single:
        room = f"a buffer and a patch, of {math.ceil((1 + PATCH_SHARE) * size_mb):,} MB in all"
    return f"too little shared memory: give {folder.parent} room for {room}, or set shm_dir"


def file_bytes(layout: Layout) -> int:
    return len(header_of(layout)) + layout.weights.size_bytes


def footprint_bytes(layout: Layout) -> int:
    """Returns the shared memory that a buffer takes, where each file fills whole pages."""
    sizes_bytes = [file.size_bytes for file in layout.files.values()]
    sizes_bytes.append(file_bytes(layout))
    return sum(size + -size % mmap.PAGESIZE for size in sizes_bytes)
