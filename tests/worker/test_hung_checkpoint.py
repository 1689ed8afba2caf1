"""`worker --from` on a mount that stops answering."""

import asyncio
import threading
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from safetensors.numpy import save_file

from weightrelay.config import Settings
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building import checkpoints
from weightrelay.worker.building.passes import Passes


@pytest.mark.parametrize("call", ["__init__", "read_chunks"])
@pytest.mark.parametrize("is_stopped", [False, True], ids=["given up", "stopped"])
def test_a_call_that_hangs_is_left_behind_and_writes_nothing_later(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, call: str, is_stopped: bool
) -> None:
    save_file({"w": np.ones(999, np.uint8)}, path := tmp_path / "saved.safetensors")
    hangs, wakes, has_returned = (threading.Event() for _ in range(3))
    real = getattr(TensorFiles, call)

    def hang(*arguments: Any, **options: Any) -> None:
        hangs.set()
        wakes.wait()
        try:
            arguments[2][:1] = b"\1"
        except IndexError:
            real(*arguments, **options)
        has_returned.set()

    monkeypatch.setattr(TensorFiles, call, hang)

    async def run() -> None:
        layout = Layout([Tensor("w", DTYPES["U8"], (999,))])
        standby = await Buffers(tmp_path, Settings()).claim_standby(layout)
        read = checkpoints.read_checkpoint(path, Passes(1), standby, np.arange(1))
        reading = asyncio.create_task(read)
        try:
            assert await asyncio.to_thread(hangs.wait, 30)
            if is_stopped:
                reading.cancel()
            else:
                monkeypatch.setattr(checkpoints, "now_s", lambda: 1e18)
            await asyncio.wait([reading], timeout=10)
            assert reading.cancelled() if is_stopped else reading.done() and not reading.result()
        finally:
            wakes.set()
        await asyncio.to_thread(has_returned.wait)
        assert not any(standby.data)

    asyncio.run(run())
