"""Gives a new worker memory that costs what it does on a real machine.

The host of a virtual machine may take free memory back within seconds, and then provides each page
up to ten times as slowly. So this holds enough memory beforehand, and frees it just ahead of need.
The worker still takes every page itself, and the kernel still clears it.
"""

import contextlib
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from weightrelay.worker.mapping import MappedFile

_STEP_BYTES, _AHEAD_BYTES = 32 << 20, 1 << 30
_THREADS, _POLL_S = 16, 0.01


@contextlib.contextmanager
def used_memory_for(shm_dir: Path, size_bytes: int) -> Iterator[None]:
    """Frees this much memory as the files in a worker's folder grow."""
    size_bytes += _AHEAD_BYTES
    held, is_over = (
        MappedFile.create(path := shm_dir.with_name("held"), size_bytes),
        threading.Event(),
    )
    path.unlink()
    starts = range(0, size_bytes, _STEP_BYTES)
    stops = [*starts[1:], size_bytes]

    def taken_bytes() -> int:
        with contextlib.suppress(FileNotFoundError):
            return sum(512 * it.stat().st_blocks for it in shm_dir.glob("*.safetensors"))
        return 0

    def free() -> None:
        for start, stop in zip(starts, stops, strict=True):
            while not is_over.is_set() and not 0 < taken_bytes() > start - _AHEAD_BYTES:
                time.sleep(_POLL_S)
            held.free_pages(start, stop)

    with ThreadPoolExecutor(_THREADS) as pool:
        list(pool.map(held.take_pages, starts, stops))
        freeing = pool.submit(free)
        try:
            yield
        finally:
            is_over.set()
        freeing.result()
    held.release()
