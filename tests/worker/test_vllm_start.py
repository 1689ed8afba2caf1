"""What a failed start of vLLM is blamed on."""

import asyncio
import socket
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from weightrelay.engines.vllm.self_check import probe
from weightrelay.engines.vllm.server import Options, Server, first_error
from weightrelay.errors import Unavailable
from weightrelay.worker.engine import Setup

WARNING = (
    "(APIServer pid=7) WARNING 01-08 12:00:00 [system_utils.py:312] Found ulimit of 4096 and failed"
    " to automatically increase with error not allowed to raise maximum limit. This can cause fd"
    " limit errors like `OSError: [Errno 24] Too many open files`. Consider increasing with ulimit"
)
RANK = "(Worker pid=9) ERROR 01-08 12:00:09 [multiproc_executor.py:900] "
LATER = "(APIServer pid=7) RuntimeError: Engine core initialization failed."


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        ([f"{RANK}ValueError: no memory", LATER], "ValueError: no memory"),
        (
            [f"{RANK}    assert rows == size", f"{RANK}    ^^^", f"{RANK}AssertionError", LATER],
            "AssertionError assert rows == size",
        ),
        (
            ["pydantic_core.ValidationError: 1 error", "  Value error, too long"],
            "pydantic_core.ValidationError: 1 error Value error, too long",
        ),
        (["usage: launch.py", "launch.py: error: no --such"], "launch.py: error: no --such"),
        (["!!! Segfault encountered !!!", LATER], "!!! Segfault encountered !!!"),
        ([], "it gave no error"),
    ],
)
def test_it_is_the_first_error_and_no_warning(tmp_path: Path, lines: list[str], cause: str) -> None:
    earlier = "OSError: of another start\n"
    (log := tmp_path / "server.log").write_text(earlier + "\n".join([WARNING, *lines]))
    assert first_error(log, len(earlier)) == cause


def test_a_death_at_the_first_step_is_explained_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run() -> None:
        server = Server(Setup("worker", "policy", {}, tmp_path), Options(), {}, "bfloat16")
        (tmp_path / "vllm/server.log").write_text(f"{WARNING}\n{RANK}RuntimeError: no kernel")
        try:
            await probe(server, "token")
        finally:
            await server.close()

    monkeypatch.setattr(Server, "_start", AsyncMock())
    with pytest.raises(Unavailable, match="first steps: RuntimeError: no kernel"):
        asyncio.run(run())


def test_the_port_of_a_pipeline_is_kept_until_vllm_listens_there(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run() -> None:
        server = Server(Setup("worker", "policy", {}, tmp_path), Options(), {}, "bfloat16")
        address = "127.0.0.1", server.rendezvous.port
        try:
            with socket.socket() as other, pytest.raises(OSError, match="in use"):
                other.bind(address)
            socket.create_server(address).close()  # as torch does, with SO_REUSEADDR
        finally:
            await server.close()

    monkeypatch.setattr(Server, "_start", AsyncMock())
    asyncio.run(run())
