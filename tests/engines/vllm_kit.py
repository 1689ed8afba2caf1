"""vLLM's settings for the tests, and its processes as seen from outside."""

import contextlib
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from importlib.metadata import version
from pathlib import Path
from typing import Any, Self

import httpx
import psutil

from tests.engines.contract import MODEL
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay.integrations.vllm.wire import CPU_WORKER, FLAGS
from weightrelay.local.launcher import LocalCluster
from weightrelay.worker.engine import Json

START_TIMEOUT_S = 900.0
ARGUMENTS = ("--kv-cache-memory-bytes", "128M", "--enable-prefix-caching", "--max-num-seqs", "32")
ENVIRONMENT = {
    # Left alone, each server takes all the cores.
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "OMP_NUM_THREADS": "1",
    "VLLM_NO_USAGE_STATS": "1",
    "GLOO_SOCKET_IFNAME": "lo",  # or stages would meet at whatever this machine's name resolves to
    "PYTHONPATH": str(Path(__file__).parents[2]),
}


def options(*arguments: str, sabotage: Path | None = None) -> Json:
    """For `[engine.options]`. See vllm_saboteur for what goes into the folder `sabotage`."""
    environment = ENVIRONMENT
    if sabotage:
        arguments += ("--middleware", "tests.engines.vllm_saboteur.Saboteur")
        environment = environment | {"SABOTAGE": str(sabotage)}
    # The self-check would double each start. It has tests of its own.
    settings = {"self_check": False, "private_network": True}
    return {"arguments": [*ARGUMENTS, *arguments], "environment": environment, **settings}


@contextlib.contextmanager
def fresh_server(folder: Path, arguments: Sequence[str]) -> Iterator[httpx.Client]:
    """vLLM as it comes, started on a folder. Nothing of weightrelay's is in it."""
    with tempfile.TemporaryDirectory() as private, (folder.parent / "fresh.log").open("ab") as log:
        socket = f"{private}/socket"
        command = [
            *(sys.executable, "-m", "vllm.entrypoints.launchers.api_server.entry"),
            *("--model", str(folder), "--served-model-name", MODEL, "--uds", socket),
            *("--worker-extension-cls", "tests.engines.vllm_amx.Nothing", *ARGUMENTS, *arguments),
        ]
        environment = os.environ | ENVIRONMENT
        server = subprocess.Popen(command, stdout=log, stderr=log, env=environment, process_group=0)
        transport = httpx.HTTPTransport(uds=socket)
        client = httpx.Client(transport=transport, base_url="http://vllm", timeout=300)

        try:
            wait_until(lambda: _is_up(server, client), "a fresh server", START_TIMEOUT_S)
            yield client
        finally:
            client.close()
            _end(server)


class UsersServer:
    """`vllm serve` on a port, as docs/engines.md has it."""

    def __init__(self, folder: Path, *arguments: str, **environment: str) -> None:
        self.folder, port, key = folder, reserved_port(), secrets.token_hex(8)
        (key_file := folder.with_name("key")).write_text(key)
        self.options: Json = {"url": f"http://127.0.0.1:{port}", "api_key_file": str(key_file)}
        headers = {"Authorization": f"Bearer {key}", "Connection": "close"}
        self.http = httpx.Client(base_url=self.options["url"], headers=headers, timeout=120)
        self._command = [
            *(sys.executable, "-m", "vllm.entrypoints.cli.main", "serve", str(folder), *FLAGS),
            *("--host", "127.0.0.1", "--port", str(port), "--enforce-eager"),
            *("--worker-cls", CPU_WORKER),
            *ARGUMENTS,
            *arguments,
        ]
        # Its command line asks for the version of a package `vllm`, and the CPU's is `vllm-cpu`.
        (alias := folder.with_name("alias") / "vllm-0.dist-info").mkdir(parents=True, exist_ok=True)
        (alias / "METADATA").write_text(f"Name: vllm\nVersion: {version('vllm-cpu')}+cpu\n")
        path = {"PYTHONPATH": f"{ENVIRONMENT['PYTHONPATH']}:{alias.parent}", "VLLM_API_KEY": key}
        self._environment = os.environ | ENVIRONMENT | path | environment

    def __enter__(self) -> Self:
        """Without waiting."""
        with self.folder.with_name("server.log").open("ab") as log:
            self._process = subprocess.Popen(
                self._command, stdout=log, stderr=log, env=self._environment, process_group=0
            )
        return self

    def __exit__(self, *_: object) -> None:
        _end(self._process)

    def restart(self, *more: str) -> None:
        _end(self._process)
        self._command += more
        self.__enter__()
        self.wait()

    def wait(self) -> None:
        """Fails at once if it has died."""
        wait_until(lambda: _is_up(self._process, self.http), "the server", START_TIMEOUT_S)

    def processes(self) -> dict[str, Any]:
        return processes_of(psutil.Process(self._process.pid))


def _is_up(server: subprocess.Popen[bytes], client: httpx.Client) -> bool:
    assert server.poll() is None, "it died: see its log, beside the model's folder"
    with contextlib.suppress(httpx.TransportError):
        return bool(client.get("/health").is_success)
    return False


def _end(server: subprocess.Popen[bytes]) -> None:
    server.terminate()  # so that it removes its shared memory
    with contextlib.suppress(subprocess.TimeoutExpired):
        server.wait(30)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(server.pid, signal.SIGKILL)
    server.wait()


def mapped_buffers(rank: Any) -> set[str]:
    """By the names that they were made with."""
    maps = Path(f"/proc/{rank.pid}/maps").read_text()
    return set(re.findall(r"/([0-9a-f]{16})(?:\.safetensors|-spare)", maps))


def is_loading(rank: Any) -> bool:
    """From a load's first read of a buffer to its last, it has the file of that buffer's pins."""
    for descriptor in Path(f"/proc/{rank.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if descriptor.readlink().suffix == ".pins":
                return True
    return False


def processes_under(pid: int) -> dict[str, Any]:
    """The server that this process has started: its "api", its "core" and its first "rank"."""
    # By their places in the tree, since in some environments vLLM fails to set their titles.
    [api] = (child for child in psutil.Process(pid).children() if is_server(child))
    return processes_of(api)


def processes_of(api: Any) -> dict[str, Any]:
    for child in api.children():
        if ranks := child.children():
            return {"api": api, "core": child, "rank": ranks[0]}
    return {"api": api}


def is_server(process: Any) -> bool:
    with contextlib.suppress(psutil.Error):
        return "weightrelay.integrations.vllm.launch" in process.cmdline()
    return False


def is_gone(process: Any) -> bool:
    """Only `is_running` notices that another process has since been given its number."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return not process.is_running() or bool(process.status() == psutil.STATUS_ZOMBIE)
    return True


def gateway_client(local: LocalCluster, worker: str) -> httpx.Client:
    tls, headers = local.rollout_credentials()
    # A connection kept from before a fault could fail after it, through no fault of the worker.
    limits = httpx.Limits(max_keepalive_connections=0)
    return httpx.Client(
        base_url=local.url(worker), verify=tls, headers=headers, limits=limits, timeout=120
    )
