"""What a worker should notice about its host: a limit on memory, and a device that hangs."""

import asyncio
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest

from weightrelay.config import Settings
from weightrelay.errors import BadConfig
from weightrelay.integrations.vllm import gate
from weightrelay.integrations.vllm.server import Options
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.buffers import Buffers


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="H15: it asks only the file system"
)
def test_buffers_that_a_container_s_memory_cannot_hold_are_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The kernel would kill the worker, at each start."""
    size_bytes, read_text = 1 << 20, Path.read_text

    def with_room_for_one(path: Path, *arguments: Any) -> str:
        is_limit = path.name in ("memory.max", "memory.limit_in_bytes")
        return str(size_bytes) if is_limit else read_text(path, *arguments)

    monkeypatch.setattr(Path, "read_text", with_room_for_one)
    layout = Layout([Tensor("w", DTYPES["U8"], (size_bytes,))])
    with pytest.raises(BadConfig, match="memory"):
        asyncio.run(Buffers(tmp_path, Settings()).claim_standby(layout))


def test_a_vllm_whose_core_has_hung_for_30_seconds_is_not_said_to_be_ready(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv(gate.STEP_TIMEOUT, str(Options().step_timeout_s))
    monkeypatch.setattr(gate, "time", clock := Mock())
    door, engine = gate.Gate(Mock()), Mock(errored=False, is_paused=asyncio.Event().wait)

    async def ask() -> list[int]:
        answers = []
        for now_s in (0, 30, 60):
            clock.monotonic.return_value = now_s
            answers.append(door._health(engine))
        return answers

    assert asyncio.run(ask()) == [200, gate.STALLED, 503]
