"""The longest that a worker's event loop stalls over a model of 1 TB in 140,000 tensors.

No byte of the weights is touched, so the buffers take no memory.
"""

import asyncio
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import TypeVar
from unittest.mock import AsyncMock, patch

import numpy as np

from benchmarks.command import run
from weightrelay.codec.piece import Attempt
from weightrelay.codec.placement import all_spans
from weightrelay.config import Settings
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.matching import starts_among
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.weights.parts import Part
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.room import Room

T = TypeVar("T")


async def _watch(case: str, work: Awaitable[T]) -> T:
    task, stall_s = asyncio.ensure_future(work), 0.0
    began_s = ticked_s = time.monotonic()
    while not task.done():
        await asyncio.sleep(0.001)
        stall_s, ticked_s = max(stall_s, time.monotonic() - ticked_s), time.monotonic()
    print(f"{case:32}{ticked_s - began_s:6.2f} s, longest stall {stall_s:5.2f} s")
    return task.result()


async def _measure(folder: Path, part: Part, head: Manifest) -> None:
    buffers = Buffers(folder, Settings(), part)
    contents = (await _watch("making both buffers", buffers.claim_standby(head.layout))).contents

    async def find_lacking() -> None:
        contents.lacking(head, head.spans)

    await _watch("finding that all is lacking", find_lacking())
    contents.hashes[:] = head.hashes[contents.chunks]
    await _watch("finding that nothing is", find_lacking())
    at_hand = head, contents.chunks, contents.hashes
    await _watch("matching it with a version", in_thread(None, starts_among, [head], *at_hand))
    heir = Buffers(folder, Settings(), part)
    await _watch("taking up both buffers", in_thread(None, heir.take_up_leftovers))


def main(tensors: int = 140_000, part: str = "1/1") -> None:
    names = (f"model.layers.{n % 60}.mlp.experts.{n // 180}.w{n // 60 % 3}" for n in range(tensors))
    layout = Layout(Tensor(name, DTYPES["F8_E4M3"], (7, 1 << 20)) for name in names)
    pieces = [PieceInfo(n, len(span), 1, b"") for n, span in enumerate(all_spans(layout))]
    hashes = np.random.default_rng(1).bytes(HASH_BYTES * layout.chunk_count)
    head = Manifest.make(Attempt(1, 1, 1), None, layout, hashes, pieces, {})
    with tempfile.TemporaryDirectory() as folder, patch.object(Room, "wait_for", AsyncMock()):
        asyncio.run(_measure(Path(folder), Part.parse(part), head))


if __name__ == "__main__":
    run(main)
