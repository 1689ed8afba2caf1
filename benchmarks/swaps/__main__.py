"""Swaps patches into vLLM through a real worker, under traffic, and then full loads.

    .venv/bin/python -m benchmarks.swaps

It writes results/swaps.json. A pause is the worker's own `swap_pause_s`: from when it stops
admitting rollouts until it admits them on the new version. The traffic goes on across versions, so
no drain is part of that. After the last patch, every parameter and the logprobs are compared with
those of a server that was started on the same weights. The full loads go to a new server that takes
no patches. vLLM runs from .venv-engines, on the CPU, with its linear layers unpacked as on a GPU.

With `--servers` the worker feeds that many, and each of them is compared. A pause is then the
longest of theirs. `staging_s` has how long the worker's proof took while the delta arrived, and how
much later the last server had staged it.
"""

import contextlib
import json
import os
import random
import secrets
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from operator import itemgetter
from pathlib import Path
from statistics import median
from typing import Annotated, Any
from unittest.mock import patch

import typer

import weightrelay
from benchmarks import command
from benchmarks.swaps.engine import STAGING
from benchmarks.swaps.model import VOCABULARY, Model
from tests.ports import reserved_port
from weightrelay.config import EngineSettings
from weightrelay.engines.patches import PATCHED
from weightrelay.errors import Unavailable
from weightrelay.integrations import patch_reserve
from weightrelay.integrations.vllm.wire import RANK
from weightrelay.local.launcher import LocalCluster
from weightrelay.runtime.threads import core_count

_ROOT = Path(__file__).parents[2]
_PYTHON = _ROOT / ".venv-engines/bin/python"
_WORKER, _START_S = "us-worker-1", 900.0
_ARGUMENTS = [
    *("--enforce-eager", "--kv-cache-memory-bytes", "128M", "--max-num-seqs", "16"),
    *("--worker-cls", "benchmarks.swaps.rank.WatchedWorker"),
]
_PROBE = {"prompt": list(range(100, 164)), "max_tokens": 32, "temperature": 0, "logprobs": 5}
_PROBE |= {"model": "policy", "prompt_logprobs": 0, "ignore_eos": True}
_PROMPT_COUNT = 50


@dataclass
class Swaps:
    """The swaps of one server."""

    pauses_s: list[float] = field(default_factory=list)
    loads: list[str] = field(default_factory=list)  # each one's `last_load`
    shares: list[float] = field(default_factory=list)
    rank_s: list[float] = field(default_factory=list)  # the rank's own part of each pause
    stagings: list[dict[str, float]] = field(default_factory=list)  # the slowest server's
    token_count: int = 0
    failures: list[str] = field(default_factory=list)  # of the traffic
    memory_bytes: int = 0


@dataclass
class _Client:
    url: str
    tls: ssl.SSLContext | None = None
    headers: dict[str, str] = field(default_factory=dict)

    def complete(self, body: dict[str, Any]) -> Any:
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
        headers = self.headers | {"Content-Type": "application/json"}
        request = urllib.request.Request(
            f"{self.url}/v1/completions", json.dumps(body).encode(), headers
        )
        with urllib.request.build_opener(*handlers).open(request, timeout=_START_S) as reply:
            return json.load(reply)


def _environment(folder: Path, threads: int) -> dict[str, str]:
    (folder / "watched").mkdir(parents=True, exist_ok=True)
    own = {"VLLM_CPU_OMP_THREADS_BIND": "nobind", "OMP_NUM_THREADS": str(threads)}
    own |= {"PYTHONPATH": str(_ROOT), "STEP_LOG": str(folder / "watched/steps")}
    return own | {"VLLM_NO_USAGE_STATS": "1", "GLOO_SOCKET_IFNAME": "lo", "HF_HUB_OFFLINE": "1"}


def _examine(http: _Client, folders: list[Path]) -> list[object]:
    """Returns the logprobs of a prompt and of 32 tokens after it, and each parameter's hash, for
    each server. Requests that come together go to different servers, and a missing file shows if
    they did not."""
    for folder in folders:
        (folder / "watched/asked").touch()
    with ThreadPoolExecutor(len(folders)) as pool:
        choices = [it["choices"][0] for it in pool.map(http.complete, [_PROBE] * len(folders))]
    hashes = [json.loads((it / "watched/hashes").read_text()) for it in folders]
    return [
        (choice["prompt_logprobs"], choice["logprobs"]["top_logprobs"], own)
        for choice, own in zip(choices, hashes, strict=True)
    ]


def _examine_fresh(folder: Path, threads: int) -> object:
    port = str(reserved_port())
    arguments = [str(_PYTHON), "-m", "vllm.entrypoints.launchers.api_server.entry", *_ARGUMENTS]
    arguments += ["--model", f"{folder}/model", "--served-model-name", "policy"]
    arguments += ["--host", "127.0.0.1", "--port", port]
    arguments += ["--worker-extension-cls", RANK, "--generation-config", "vllm"]
    environment = (
        os.environ | _environment(folder / "fresh", threads) | {patch_reserve.VARIABLE: "0"}
    )
    with (
        (folder / "fresh.log").open("wb") as log,
        subprocess.Popen(arguments, stdout=log, stderr=log, env=environment, process_group=0) as it,
    ):
        try:
            while it.poll() is None:
                try:
                    return _examine(_Client(f"http://127.0.0.1:{port}"), [folder / "fresh"])[0]
                except urllib.error.URLError as error:
                    if not isinstance(error.reason, ConnectionRefusedError):
                        raise
                time.sleep(0.2)
            raise Unavailable(
                f"the fresh server died: {(folder / 'fresh.log').read_text()[-2000:]}"
            )
        finally:
            it.terminate()  # so that it removes its shared memory
            with contextlib.suppress(subprocess.TimeoutExpired):
                it.wait(30)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(it.pid, signal.SIGKILL)


def _memory_bytes(local: LocalCluster) -> int:
    """Returns what the worker holds: its own pages, and its files in shared memory."""
    status = Path(f"/proc/{local.pid(_WORKER)}/status").read_text()
    files = {}
    for path in local.cluster.shm_dir(_WORKER).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            found = path.lstat()
            files[found.st_ino] = 512 * found.st_blocks
    return 1024 * int(status.partition("RssAnon:")[2].split()[0]) + sum(files.values())


@contextlib.contextmanager
def _under_traffic(
    local: LocalCluster, http: _Client, clients: int, swaps: Swaps
) -> Iterator[None]:
    stop, zipf = threading.Event(), [1 / (it + 1) for it in range(_PROMPT_COUNT)]

    def keep_asking() -> int:
        count = 0
        while not stop.is_set():
            words = random.Random(random.choices(range(_PROMPT_COUNT), zipf)[0])
            body = {"prompt": [words.randrange(VOCABULARY) for _ in range(16)], "ignore_eos": True}
            body |= {"max_tokens": random.randint(8, 64), "across_versions": True}
            try:
                count += (made := http.complete(body)["usage"]["completion_tokens"])
                swaps.failures += ["a rollout was cut"] * (made != body["max_tokens"])
            except urllib.error.HTTPError as error:
                swaps.failures.append(error.read(200).decode(errors="replace"))
                stop.wait(1)
        return count

    def watch_memory() -> int:
        while not stop.wait(0.05):
            swaps.memory_bytes = max(swaps.memory_bytes, _memory_bytes(local))
        return 0

    with ThreadPoolExecutor(clients + 1) as pool:
        running = [pool.submit(it) for it in [watch_memory, *[keep_asking] * clients]]
        try:
            yield
        finally:
            stop.set()
    swaps.token_count = sum(it.result() for it in running)


@dataclass
class _Lab:
    local: LocalCluster
    publisher: weightrelay.Publisher
    http: _Client
    model: Model
    folder: Path

    def publish(self) -> int:
        return self.publisher.publish(self.model.tensors, files=self.folder / "model").number

    def wait_for_start(self, version: int) -> float:
        began_s = time.monotonic()
        self._wait_for(version)
        return round(time.monotonic() - began_s, 1)

    def _wait_for(self, version: int) -> list[dict[str, Any]]:
        """Returns the status of each server, once they all have that version."""
        self.local.wait_for_version(version, timeout_s=_START_S)
        deadline_s = time.monotonic() + _START_S
        while time.monotonic() < deadline_s:
            servers: list[Any] = (status := self.local.status(_WORKER)).get("servers", [status])
            if all(it["version"] == version for it in servers):
                return servers
            time.sleep(0.05)
        raise Unavailable(f"a server has not loaded version {version}: {servers}")

    def swap(self, count: int, share: float, clients: int) -> tuple[int, Swaps]:
        """Returns the last version, and the swaps."""
        swaps, began_s = Swaps(), time.monotonic()
        with _under_traffic(self.local, self.http, clients, swaps):
            for _ in range(count):
                swaps.shares.append(self.model.step(share))
                servers = self._wait_for(version := self.publish())
                swaps.pauses_s.append(max(it["swap_pause_s"] for it in servers))
                swaps.loads.append(min(it["last_load"] for it in servers))  # "full" comes first.
                noted = (it.read_text() for it in self.local.data_dir(_WORKER).rglob(STAGING))
                swaps.stagings += sorted(map(json.loads, noted), key=itemgetter("after_s"))[-1:]
                print(
                    f"version {version}: {swaps.pauses_s[-1]:.3f} s, {swaps.loads[-1]}", flush=True
                )
        logged = map(json.loads, (self.folder / "0/watched/steps").read_text().splitlines())
        swaps.rank_s = [end - start for start, end, step in logged if start > began_s and not step]
        return version, swaps


def main(
    gb: Annotated[float, typer.Option(min=0.1, help="The model has at least this size.")] = 1.5,
    changed: Annotated[float, typer.Option(min=0.001, max=0.1)] = 0.03,
    patches: Annotated[int, typer.Option(min=1)] = 20,
    full_loads: Annotated[int, typer.Option(min=1)] = 5,
    clients: Annotated[int, typer.Option(min=0)] = 4,
    threads: Annotated[int, typer.Option(min=1, help="vLLM's.")] = max(1, min(8, core_count() - 1)),
    servers: Annotated[int, typer.Option(min=1, help="Behind the one worker.")] = 1,
    seed: Annotated[int | None, typer.Option(show_default="a new one")] = None,
    out: Path = Path("results/swaps.json"),
) -> None:
    if not _PYTHON.with_name("vllm").exists():
        subprocess.run(["make", "engines"], cwd=_ROOT, check=True)
    seed = secrets.randbits(32) if seed is None else seed
    model = Model(gb * 1e9, seed)
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        model.write_files((folder := Path(name)) / "model")
        options = {"python": str(_PYTHON), "arguments": _ARGUMENTS, "self_check": False}
        options["trusted_settings"] = ["--worker-cls"]
        folders = [folder / str(number) for number in range(servers)]
        own = [{"environment": _environment(it, threads)} for it in folders]
        kind = "benchmarks.swaps.engine:TimedVllm"
        engine = EngineSettings(kind, options=options, servers=own, load_timeout_s=_START_S)
        local = stack.enter_context(LocalCluster(folder / "cluster", 1, 1, relays=1, engine=engine))
        # Versions would come 5 s apart, lest a worker fall behind. Here each is awaited.
        stack.enter_context(
            patch("weightrelay.publisher.session.earliest_commit_s", lambda *_: 0.0)
        )
        publisher = stack.enter_context(weightrelay.Publisher(local.config_path))
        http = _Client(local.url(_WORKER), *local.rollout_credentials())
        lab = _Lab(local, publisher, http, model, folder)

        start_s = lab.wait_for_start(lab.publish())
        version, patched = lab.swap(patches, changed, clients)
        found = _examine(http, folders)
        local.stop(_WORKER)
        model.write_weights(folder / "model")
        with patch.dict(os.environ, {patch_reserve.VARIABLE: "0"}):
            local.start(_WORKER)
        with ThreadPoolExecutor(1) as pool:
            fresh = pool.submit(_examine_fresh, folder, threads)
            full_start_s = lab.wait_for_start(version)
        is_exact = found == [fresh.result()] * servers
        (folder / "model/model.safetensors").unlink()
        _, full = lab.swap(full_loads, changed, clients)

    def for_both(figure: Any) -> dict[str, Any]:
        return {"patched": figure(patched), "full": figure(full)}

    failures = patched.failures + full.failures
    results = {
        "pause_s": for_both(lambda it: round(median(it.pauses_s), 4)),
        "worst_pause_s": for_both(lambda it: round(max(it.pauses_s), 4)),
        "rank_s": for_both(lambda it: round(median(it.rank_s), 4)),
        "staging_s": {
            name: round(median(it[name] for it in patched.stagings), 4)
            for name in ("proof_s", "after_s")
        },
        "start_s": {"patched": start_s, "full": full_start_s},
        "tokens": for_both(lambda it: it.token_count),
        "model_bytes": model.size_bytes,
        "host_memory_bytes": patched.memory_bytes,
        "changed": round(median(patched.shares), 4),
        "patch_count": patched.loads.count(PATCHED),
        "failed_rollouts": len(failures),
        "all_exact": is_exact and not failures,
        **{"cores": core_count(), "threads": threads, "servers": servers, "seed": seed},
    }
    out.parent.mkdir(parents=True, exist_ok=True)
    out.write_text(json.dumps(results | {"pauses_s": for_both(lambda it: it.pauses_s)}, indent=1))
    print(json.dumps(results))
    if not results["all_exact"]:
        raise Unavailable(next(iter(failures), "the patched server differs from a fresh one"))
    if patched.loads.count(PATCHED) < patches or PATCHED in full.loads:
        raise Unavailable(f"the swaps were not of the kinds that were meant: {set(patched.loads)}")


if __name__ == "__main__":
    command.run(main)
