"""How fast a worker allocates and frees its buffers, and the longest that its event loop stalls."""

import asyncio
import mmap
import tempfile
import time
from pathlib import Path

from benchmarks.command import run
from weightrelay.config import Settings
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import FILE_PREFIX, Layout, Tensor
from weightrelay.worker.buffers import Buffers

_TICK_S = 0.001


async def _claim(buffers: Buffers, layout: Layout) -> tuple[float, float]:
    """How long it took, and the longest time between two ticks of the loop."""

    async def claim() -> None:
        await buffers.claim_standby(layout)
        await buffers.take_standbys_pages()

    claiming = asyncio.ensure_future(claim())
    began_s = ticked_s = time.monotonic()
    stall_s = 0.0
    while not claiming.done():
        await asyncio.sleep(_TICK_S)
        mmap.mmap(-1, 1).close()  # A real loop maps memory too, which needs a lock in the kernel.
        stall_s, ticked_s = max(stall_s, time.monotonic() - ticked_s), time.monotonic()
    await claiming
    return time.monotonic() - began_s, stall_s


async def _measure(folder: Path, size_bytes: int) -> None:
    def layout(name: str, config_bytes: int) -> Layout:
        sizes_bytes = {name: size_bytes, f"{FILE_PREFIX}config.json": config_bytes}
        return Layout(Tensor(name, DTYPES["U8"], (size,)) for name, size in sizes_bytes.items())

    buffers = Buffers(folder, Settings())
    for case, wanted in [
        ("a start: allocate the first", layout("a", 2)),
        ("other tensors: free one, allocate one", layout("b", 2)),
        ("config.json grows", layout("b", 3)),
    ]:
        took_s, stall_s = await _claim(buffers, wanted)
        print(f"{case:40}{took_s:8.3f} s, longest stall {1000 * stall_s:7.1f} ms")


def main(size_gb: float = 4.0, shm_dir: Path = Path("/dev/shm")) -> None:
    with tempfile.TemporaryDirectory(dir=shm_dir) as folder:
        asyncio.run(_measure(Path(folder), int(size_gb * 1e9)))


if __name__ == "__main__":
    run(main)
