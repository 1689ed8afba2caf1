"""One life of a vLLM server: a group of processes that never outlives the worker.

It listens on a Unix socket in a folder that only the worker's user may enter, and on no port. It
starts on random weights and reads no buffer until it is told to, so a start can take its time.

On a replica of several hosts each has such a group, which is one stage of a pipeline. Only the
first has the API, and the stages reach each other on ports of vLLM's own.
"""

import asyncio
import contextlib
import fcntl
import json
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from itertools import takewhile
from pathlib import Path
from typing import Annotated, BinaryIO

import aiohttp
import msgspec

from weightrelay.config import Seconds
from weightrelay.engines.vllm.connection import Connection
from weightrelay.errors import Unavailable
from weightrelay.integrations.rotary_lengths import steady_length
from weightrelay.integrations.vllm import heartbeat
from weightrelay.integrations.vllm.share import SHARE, share_path
from weightrelay.integrations.vllm.wire import E8M0_VARIABLE, FLAGS, START_ON
from weightrelay.runtime.logging import logger
from weightrelay.weights.folder import write_files
from weightrelay.worker.engine import Json, Setup

_POLL_S = 0.1
_LOG_PREFIX = re.compile(r"^(\(.*? pid=\d+\) )*(\[rank\d+\]: )?(ERROR .*?\[\S+:\d+\] )?")
_ASIDE = re.compile(r"(DEBUG|INFO|WARNING) |\S+ \w*Warning: ")
_CAUSE = re.compile(r"[\w.]*\w(Error|Exception)(: |$)|\S+: error: |!+ Segfault")
_ENVIRONMENT = {
    "VLLM_NO_USAGE_STATS": "1",
    # Its event loop gives way only between two such chunks of a step's requests. With its default
    # of 128, a backlog of steps keeps it from hearing of a cut for seconds.
    "VLLM_V1_OUTPUT_PROC_CHUNK_SIZE": "16",
    "VLLM_API_KEY": "",  # The gateway checks the clients' keys.
    # Longer than aiohttp keeps an idle connection, so that vLLM never closes one as it is reused.
    "VLLM_HTTP_TIMEOUT_KEEP_ALIVE": "120",
    # With AITER on AMD's GPUs, these would round the projections of latent attention.
    **dict.fromkeys(("VLLM_ROCM_USE_AITER_FP8BMM", "VLLM_ROCM_USE_AITER_FP4BMM"), "0"),
}
# By default its ranks listen for each other wherever the host's name resolves to.
_ON_LOOPBACK = {"VLLM_HOST_IP": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo", "NCCL_SOCKET_IFNAME": "lo"}


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Without `url`. See `attached` for those with it."""

    # More for vLLM's command line, as `vllm serve` takes them.
    arguments: list[str] = []
    environment: dict[str, str] = {}
    # The server's GPUs, as CUDA_VISIBLE_DEVICES lists them. By default it sees the worker's.
    devices: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    # One that has vLLM and weightrelay installed.
    python: str = sys.executable
    # Where the configuration and the tokenizer are, for versions that don't carry them.
    model_dir: str | None = None
    start_timeout_s: Seconds = 1800.0
    # After this a step is taken to hang. One that compiles a kernel is slow, and is no fault.
    step_timeout_s: Seconds = 60.0
    # Compare a reloaded server with a fresh one, once for each configuration. It costs one start.
    self_check: bool = True
    # Patterns of tensors that the self-check would refuse, though they hold no weights.
    scratch_tensors: list[str] = []
    # Arguments and variables that the operator knows to be safe, though weightrelay doesn't.
    trusted_settings: list[str] = []
    # Only a replica's own hosts reach each other's ports. A pipeline needs this promise.
    private_network: bool = False


class Rendezvous(msgspec.Struct, frozen=True):
    """Where the stages of one server find each other. No other server has the same."""

    host: str
    port: int
    server_id: str


class Server(Connection):
    def __init__(
        self,
        setup: Setup,
        options: Options,
        files: dict[str, bytes],
        dtype: str,
        start_on: Path | None = None,
        rendezvous: Rendezvous | None = None,
    ) -> None:
        """With `start_on` it reads those weights as it starts, and takes no others. A later stage
        is given the first one's `rendezvous`."""
        self._files, self._dtype, self.start_on = files, dtype, start_on
        # Until vLLM listens there, this keeps the kernel from giving the port to anyone else.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("", 0))
        port = self._reservation.getsockname()[1]
        self.rendezvous = rendezvous or Rendezvous(setup.host, port, secrets.token_hex(8))
        self._setup = setup
        self._options = options
        self._folder = setup.data_dir / "vllm"
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._log_path = self._folder / "server.log"
        self._heartbeats = self._folder / "ranks"
        self._ticks: dict[str, tuple[int, float]] = {}  # for `heartbeat`
        self._logged_bytes = 0  # by earlier servers
        # A socket's name may have only 107 bytes. The server inherits this descriptor.
        self._folder_fd = os.open(self._folder, os.O_PATH)
        self._socket = f"/proc/self/fd/{self._folder_fd}/socket"
        connector = aiohttp.UnixConnector(self._socket, limit=0)
        super().__init__(
            setup, options.step_timeout_s, "http://vllm", connector, options.trusted_settings
        )
        self._process: subprocess.Popen[bytes] | None = None
        self._killed = False
        self._starting = asyncio.create_task(self._start())

    @property
    def running(self) -> bool:
        """It is reaped only in `close`, so that until then no other group can have its number."""
        if self._process is None or self._killed:
            return False
        return not os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)

    def is_for(self, options: Options, files: dict[str, bytes], dtype: str) -> bool:
        return (options, files, dtype) == (self._options, self._files, self._dtype)

    async def started(self) -> None:
        """The start goes on if this is cancelled: it may well outlast several versions."""
        await asyncio.shield(self._starting)

    @contextlib.contextmanager
    def first_steps(self) -> Iterator[None]:
        """Some kernels fail only once they run, and vLLM's reply then doesn't say how."""
        try:
            yield
        except Unavailable as error:
            raise Unavailable(f"vLLM failed at its first steps: {self._cause()}: {error}") from None

    def _cause(self) -> str:
        return f"{first_error(self._log_path, self._logged_bytes)} (see {self._log_path})"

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
            return f"vLLM has died: {self._cause()}"
        return self.silent_rank()

    def silent_rank(self) -> str | None:
        timeout_s = self._options.step_timeout_s
        return heartbeat.fault(self._heartbeats, timeout_s, self._ticks) if self.running else None

    async def has_failed(self) -> bool:
        """It waits for a busy server's own answer: a load would wait far longer on a hung one."""
        while self._starting.done():
            if await self.held() is None:
                return True
            if self._question is not None and self._question.done():
                break
        return False

    def worked_s(self) -> float:
        return self._loop_ticks() / os.sysconf("SC_CLK_TCK")

    def _loop_ticks(self) -> int:
        """The processor time of its main thread."""
        if self._process is None or not self.running:
            return 0
        return heartbeat.ticks_of(Path(f"/proc/{self._process.pid}/task/{self._process.pid}"))

    def kill(self) -> None:
        if self._process is not None and not self._killed:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()  # It may not have made its group yet.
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
        if not self.session.closed:
            os.close(self._folder_fd)
        self._reservation.close()
        await super().close()

    async def _start(self) -> None:
        try:
            async with asyncio.timeout(self._options.start_timeout_s):
                with self._log_path.open("ab") as log:
                    await _lock(log)
                    self._logged_bytes = log.seek(0, os.SEEK_END)
                    self._spawn(log)
                while self._setup.part.number == 1 and await self.held() is None:
                    if not self.running:
                        raise Unavailable(f"vLLM died at its start: {self._cause()}")
                    await asyncio.sleep(_POLL_S)
        except TimeoutError:
            self.kill()
            raise Unavailable(
                f"vLLM is not up after start_timeout_s: see {self._log_path}"
            ) from None

    def _spawn(self, log: BinaryIO) -> None:
        logger.info("starting vLLM, which logs to %s", self._log_path)
        (self._folder / "socket").unlink(missing_ok=True)
        command = [
            *(self._options.python, "-m", "weightrelay.integrations.vllm.launch"),
            "--disable-uvicorn-access-log",
            *model_arguments(self._options, self._files, self._dtype, self._folder / "model"),
            *("--served-model-name", self._setup.model, "--uds", self._socket),
            *FLAGS,
        ]
        ours = dict(_ENVIRONMENT)
        if has_free_block_scales(json.loads(config_of(self._files, self._options))):
            ours[E8M0_VARIABLE] = "0"
        shutil.rmtree(self._heartbeats, ignore_errors=True)
        if self._setup.part.count > 1:
            self._heartbeats.mkdir()
            command += self._pipeline_arguments()
            ours[heartbeat.FOLDER] = str(self._heartbeats.absolute())
            ours |= {SHARE: str(share_path(self._setup.data_dir)), "VLLM_HOST_IP": self._setup.host}
        else:
            ours |= _ON_LOOPBACK
        if self.start_on:
            command += ("--load-format", START_ON)
            ours[START_ON] = str(self.start_on.absolute())
        devices = {"CUDA_VISIBLE_DEVICES": self._options.devices} if self._options.devices else {}
        self._process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=log,
            stderr=log,
            env=os.environ | ours | self._options.environment | devices,
            pass_fds=[self._folder_fd],
        )

    def _pipeline_arguments(self) -> list[str]:
        part, rendezvous = self._setup.part, self.rendezvous
        return [
            *("--pipeline-parallel-size", str(part.count), "--distributed-executor-backend", "mp"),
            *("--nnodes", str(part.count), "--node-rank", str(part.number - 1)),
            *("--master-addr", rendezvous.host, "--master-port", str(rendezvous.port)),
            *["--headless"] * (part.number > 1),
        ]


def model_arguments(
    options: Options, files: dict[str, bytes], dtype: str, folder: Path
) -> list[str]:
    """For vLLM's command line. It writes the files into that folder, if they are the model's."""
    if "config.json" in files or not options.model_dir:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        write_files(folder, files)
        model_dir = str(folder.absolute())
    else:
        model_dir = options.model_dir
    length = steady_length(json.loads(files.get("config.json", b"{}")))
    return [
        *(("--max-model-len", str(length)) if length else ()),
        # The model's file then gives only the end tokens, and no `top_k` that logprobs would hide.
        *("--generation-config", "vllm"),
        *options.arguments,
        *("--model", model_dir, "--dtype", dtype, "--load-format", "dummy"),
    ]


def config_of(files: dict[str, bytes], options: Options) -> bytes:
    """Returns the config.json that a server reads. A folder in Mistral's format has none."""
    if "config.json" in files or not options.model_dir:
        return files.get("config.json", b"{}")
    path = Path(options.model_dir, "config.json")
    return path.read_bytes() if path.is_file() else b"{}"


def has_free_block_scales(config: Json) -> bool:
    """Tells whether the model has blocks of FP8 whose scales need not be powers of two. By default
    vLLM would quantize those again on Hopper and Blackwell, and its ranks would refuse the load."""
    parts = config, config.get("text_config") or {}
    scheme: Json = next(filter(None, (it.get("quantization_config") for it in parts)), {})
    groups = (it for it in (scheme.get("config_groups") or {}).values() if isinstance(it, dict))
    has_blocks = scheme.get("weight_block_size") or any(
        (it.get("weights") or {}).get("block_structure") for it in groups
    )
    return bool(has_blocks) and scheme.get("scale_fmt") != "ue8m0"


async def _lock(log: BinaryIO) -> None:
    """All of a server's processes share the lock on their log. So this waits until the last of an
    earlier server has gone and given back its device, even if another worker process started it."""
    while True:
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        await asyncio.sleep(_POLL_S)


def first_error(path: Path, offset: int) -> str:
    """The later ones only say that some other process has died. A warning may quote one too."""
    with path.open("rb") as log:
        log.seek(offset)
        logged = log.read().decode(errors="replace").splitlines()
    lines = [_LOG_PREFIX.sub("", it) for it in logged]
    lines = [it for it in lines if it.strip(" ^~") and not _ASIDE.match(it)]
    for at, line in enumerate(lines):
        if _CAUSE.match(line):
            # One without a message is told by its line of code. pydantic's goes on, indented.
            before = [] if " " in line else lines[at - 1 : at]
            after = takewhile(lambda it: it.startswith(" "), lines[at + 1 :])
            return " ".join(" ".join([line, *before, *after]).split())[:400]
    return lines[-1].strip()[-400:] if lines else "it gave no error"
