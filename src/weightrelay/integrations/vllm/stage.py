"""One life of vLLM's processes on one host: a group that never outlives the worker.

They start on random weights and read no buffer until they are told to, so a start can take its
time. On a replica of several hosts, each host's processes are one stage of a pipeline.
"""

import asyncio
import contextlib
import fcntl
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path
from typing import BinaryIO, Self

import msgspec

from weightrelay.config import Seconds
from weightrelay.integrations.vllm import heartbeat
from weightrelay.integrations.vllm.gate import STEP_TIMEOUT
from weightrelay.runtime.logging import logger
from weightrelay.worker.engine import Setup

POLL_S = 0.1
_ERROR = re.compile(r"error(: |$)", re.IGNORECASE)
_ENVIRONMENT = {
    "VLLM_NO_USAGE_STATS": "1",
    "VLLM_API_KEY": "",  # The gateway checks the clients' keys.
    # Longer than aiohttp keeps an idle connection, so that vLLM never closes one as it is reused.
    "VLLM_HTTP_TIMEOUT_KEEP_ALIVE": "120",
}


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # More for vLLM's command line, as `vllm serve` takes them.
    arguments: list[str] = []
    environment: dict[str, str] = {}
    # One that has vLLM and weightrelay installed.
    python: str = sys.executable
    # Where the configuration and the tokenizer are, for versions that don't carry them.
    model_dir: str | None = None
    start_timeout_s: Seconds = 1800.0
    # After this a step is taken to hang. One that compiles a kernel is slow, and is no fault.
    step_timeout_s: Seconds = 60.0


class Rendezvous(msgspec.Struct, frozen=True):
    """Where the stages of one server find each other. No other server has the same."""

    host: str
    port: int
    server_id: str

    @classmethod
    def on(cls, host: str) -> Self:
        with socket.socket() as unused:
            unused.bind(("", 0))
            return cls(host, unused.getsockname()[1], secrets.token_hex(8))


class Stage:
    def __init__(
        self, setup: Setup, options: Options, files: dict[str, bytes], rendezvous: Rendezvous
    ) -> None:
        self.files = files
        self.rendezvous = rendezvous
        self._setup = setup
        self._options = options
        self._folder = setup.data_dir / "vllm"
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._log_path = self._folder / "server.log"
        self._heartbeats = self._folder / "ranks"
        self._logged_bytes = 0  # before this life
        self._process: subprocess.Popen[bytes] | None = None
        self._killed = False
        self._starting = asyncio.create_task(self._start())

    @property
    def running(self) -> bool:
        """It is reaped only in `close`, so that until then no other group can have its number."""
        if self._process is None or self._killed:
            return False
        return not os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)

    def fault(self) -> str | None:
        """Why it is of no more use. One that is still starting has no fault."""
        has_tried = self._starting.done() and not self._starting.cancelled()
        if has_tried and (error := self._starting.exception()):
            return str(error)
        if self._killed:
            return "vLLM has been stopped"
        if self._process is None:
            return None
        if not self.running:
            return self._last_words()
        return heartbeat.fault(self._heartbeats, self._options.step_timeout_s)

    def kill(self) -> None:
        if self._process is not None and not self._killed:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._process.pid, signal.SIGKILL)  # It may not have made its group yet.
                os.killpg(self._process.pid, signal.SIGKILL)
        self._killed = True

    async def close(self) -> None:
        self.kill()
        self._starting.cancel()
        await asyncio.gather(self._starting, return_exceptions=True)
        if self._process is not None:
            # Not `in_thread`: a process that hangs in a driver would hold up a cancellation.
            await asyncio.to_thread(self._process.communicate)
            self._process = None

    async def _start(self) -> None:
        await self._spawn(["--headless"], [])

    async def _spawn(self, arguments: list[str], pass_fds: list[int]) -> None:
        with self._log_path.open("ab") as log:
            await _lock(log)
            logger.info("starting vLLM, which logs to %s", self._log_path)
            self._logged_bytes = log.seek(0, os.SEEK_END)
            (self._folder / "socket").unlink(missing_ok=True)
            shutil.rmtree(self._heartbeats, ignore_errors=True)
            self._heartbeats.mkdir()
            self._process = subprocess.Popen(
                [*self._command(), *arguments],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=os.environ | self._environment() | self._options.environment,
                pass_fds=pass_fds,
            )

    def _command(self) -> list[str]:
        part, rendezvous = self._setup.part, self.rendezvous
        pipeline = [
            *("--pipeline-parallel-size", str(part.count), "--distributed-executor-backend", "mp"),
            *("--nnodes", str(part.count), "--node-rank", str(part.number - 1)),
            *("--master-addr", rendezvous.host, "--master-port", str(rendezvous.port)),
        ]
        return [
            *(self._options.python, "-m", "weightrelay.integrations.vllm.launch"),
            "--disable-uvicorn-access-log",
            *self._options.arguments,
            *(pipeline if part.count > 1 else ()),
            *("--model", self._model_dir(), "--served-model-name", self._setup.model),
            *("--load-format", "dummy"),
            *("--worker-extension-cls", "weightrelay.integrations.vllm.rank.Rank"),
        ]

    def _environment(self) -> dict[str, str]:
        reachable = {"VLLM_HOST_IP": self._setup.host} if self._setup.part.count > 1 else {}
        return {
            **_ENVIRONMENT,
            **reachable,
            STEP_TIMEOUT: str(self._options.step_timeout_s),
            heartbeat.FOLDER: str(self._heartbeats.absolute()),
        }

    def _last_words(self) -> str:
        cause = _first_error(self._log_path, self._logged_bytes)
        return f"vLLM has died: {cause} (see {self._log_path})"

    def _model_dir(self) -> str:
        if "config.json" not in self.files and self._options.model_dir:
            return self._options.model_dir
        folder = self._folder / "model"
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        for name, content in self.files.items():
            (folder / name).write_bytes(content)
        return str(folder.absolute())


async def _lock(log: BinaryIO) -> None:
    """All of a server's processes share the lock on their log. So this waits until the last of an
    earlier server has gone and given back its device, even if another worker process started it."""
    while True:
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        await asyncio.sleep(POLL_S)


def _first_error(path: Path, offset: int) -> str:
    """The later ones only say that some other process has died."""
    with path.open("rb") as log:
        log.seek(offset)
        lines = log.read().decode(errors="replace").splitlines() or ["it said nothing"]
    errors = (line for line in lines if _ERROR.search(line) and " WARNING " not in line)
    return next(errors, lines[-1]).strip()[-300:]
