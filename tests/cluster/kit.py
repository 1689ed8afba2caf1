"""A small trainer, and the ways in which a test looks at a running cluster from outside."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import tomli_w

import weightrelay
from tests.stored import Stored, stored
from tests.waiting import wait_until
from weightrelay.codec.pack import Pack
from weightrelay.codec.piece import Item
from weightrelay.config import PORTS, Cluster, Settings, split_address
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.synth import Synth
from weightrelay.machine.probe import Probe
from weightrelay.net.client import Client
from weightrelay.net.compatibility import HEADERS
from weightrelay.net.keyring import Keyring, Role
from weightrelay.storage import requests
from weightrelay.worker.standin import generate

# Versions a third of a second apart, for tests that need many and don't mind being refused.
QUICK = Settings(cutoff_s=1.0)


class Trainer:
    """Remembers the bits of every version that it publishes."""

    def __init__(self, local: LocalCluster, size_bytes: int = 5_000_000, seed: int = 1) -> None:
        self.local = local
        self.synth = Synth(size_bytes, 0.03, seed)
        self.history: dict[int, npt.NDArray[np.uint8]] = {}
        self.publisher = weightrelay.Publisher(local.config_path)

    def restart(self) -> None:
        self.publisher.close()
        self.publisher = weightrelay.Publisher(self.local.config_path)

    def publish(self, count: int = 1) -> weightrelay.Version:
        for _ in range(count):
            self.synth.step()
            version = self.publisher.publish(self.synth.tensors)
            self.history[version.number] = self.synth.data.copy()
        return version

    def assert_served(self, version: int, workers: list[str] | None = None) -> None:
        """By the bytes in each worker's memory, not by its word."""
        for name in workers or [worker.name for worker in self.local.cluster.workers]:
            served, data = served_by(self.local, name, version)
            assert served == version
            assert data == self.history[version].tobytes()

    def expected_tokens(self, version: int, prompt: str, count: int) -> list[int]:
        return list(islice(generate(self.history[version].data, prompt), count))


Train = Callable[..., Trainer]


def served_by(local: LocalCluster, name: str, version: int) -> tuple[int, bytes]:
    """A busy machine may cut a worker off for a moment, so a refusal is waited out."""
    for _ in range(20):
        local.wait_for_version(version, [name])
        try:
            with weightrelay.attach(local.config_path, name).pin() as weights:
                return weights.version, flatten(weights.tensors)
        except weightrelay.Stale:
            continue
    raise AssertionError(f"{name} keeps refusing")


def newest_buffer(local: LocalCluster, name: str) -> Path:
    """Returns the file of the buffer that this worker has last swapped to."""
    return (local.cluster.shm_dir(name) / "newest").resolve().with_suffix(".safetensors")


def flatten(tensors: Mapping[str, npt.NDArray[Any]]) -> bytes:
    return b"".join(tensor.tobytes() for tensor in tensors.values())


class Reply(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body)


def send(
    to: Probe,
    method: str,
    path: str,
    body: bytes | None = None,
    headers: dict[str, str] | None = None,
) -> Reply:
    """As a node, unless `headers` are given."""
    with closing(to.connect(timeout_s=120)) as connection:
        connection.request(method, path, body, HEADERS if headers is None else headers)
        reply = connection.getresponse()
        return Reply(reply.status, dict(reply.headers), reply.read())


def http(local: LocalCluster, name: str, path: str, body: bytes | None = None) -> Reply:
    """As a rollout's client: with an API key, and no certificate."""
    tls, headers = local.rollout_credentials()
    method = "GET" if body is None else "POST"
    return send(Probe(local.address(name), tls), method, path, body, headers)


def openai_options(local: LocalCluster, name: str, is_async: bool = False) -> dict[str, Any]:
    """What the official client needs to reach a worker's gateway."""
    import openai  # It takes a second, which most users of this module needn't pay.

    tls, headers = local.rollout_credentials()
    make = openai.DefaultAsyncHttpxClient if is_async else openai.DefaultHttpxClient
    return {
        "base_url": f"{local.url(name)}/v1",
        "api_key": headers.get("Authorization", "none").split()[-1],
        "http_client": make(verify=tls or True, trust_env=False),
    }


def rollout(local: LocalCluster, name: str, prompt: str = "hello", **options: float) -> Reply:
    return http(local, name, "/rollout", json.dumps({"prompt": prompt, **options}).encode())


def metric(local: LocalCluster, name: str, series: str) -> float:
    lines = local.probe(name).ask("/metrics").decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(series))


def exit_code(local: LocalCluster, name: str) -> int:
    ended = os.waitid(os.P_PID, local.pid(name), os.WEXITED | os.WNOWAIT)
    assert ended is not None and ended.si_code == os.CLD_EXITED
    return ended.si_status


def versions_on_disk(local: LocalCluster, name: str) -> list[int]:
    folders = (local.data_dir(name) / "attempts").glob("*")
    return sorted(int(folder.name.split("-")[0]) for folder in folders)


def files_of(
    local: LocalCluster, name: str, version: int | str, pattern: str = "*"
) -> list[Stored]:
    """A pack's pieces are listed as if each were a file."""
    return stored(local.data_dir(name), f"attempts/{version}-*/{pattern}")


@contextmanager
def pieces_stuck(local: LocalCluster) -> Iterator[None]:
    """Two stores go on answering, but can't write a piece, so a publish waits half way."""
    folders = [local.data_dir(store) / "partial" for store in ("store-2", "store-3")]
    for folder in folders:
        while not folder.is_symlink():  # The store makes it whenever it finds it missing.
            shutil.rmtree(folder, ignore_errors=True)
            with suppress(FileExistsError):
                folder.symlink_to("nowhere")
    yield
    for folder in folders:
        folder.unlink()


def flip_byte(path: Path | Stored, offset: int) -> None:
    if isinstance(path, Stored):
        data = bytearray(path.read_bytes())
        data[offset] ^= 0x10
        if path.file != path.path:
            path.write_bytes(bytes(data))
            return
        path = path.path
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0x10]))


def set_machines(config: Path) -> None:
    """Has the stores of a file from `init` count as three machines, though they share a kernel."""
    table = tomllib.loads(config.read_text())
    for store in table["stores"]:
        store["machine"] = store["name"]
    config.write_text(tomli_w.dumps(table))


def cli(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "weightrelay", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


@contextmanager
def joined(
    local: LocalCluster, *options: str, port: int = PORTS["worker"]
) -> Iterator[tuple[subprocess.Popen[bytes], Probe]]:
    """A worker that nothing lists, on the relays' host."""
    host = split_address(local.address("us-relay-1"))[0]
    tls = weightrelay.worker_tls(local.dir / "keys/trust/ca.pem")
    probe = Probe(f"{host}:{port}", tls)
    command = [sys.executable, "-m", "weightrelay", "worker", "--region=us"]
    environment = os.environ | {
        "WEIGHTRELAY_CONFIG": str(local.config_path),
        "WEIGHTRELAY_ADDRESS": probe.address,
    }
    with subprocess.Popen([*command, *options], env=environment) as worker:
        try:
            wait_until(probe.listens, "the worker to listen")
            yield worker, probe
        finally:
            worker.terminate()


def assert_one_clear_line(result: subprocess.CompletedProcess[str], words: str) -> None:
    assert result.returncode != 0
    assert len(result.stderr.splitlines()) == 1, result.stderr
    assert words in result.stderr


def put(cluster: Cluster, item: Item, data: bytes) -> str:
    """On the first store, with the trainer's certificate."""

    async def upload() -> str:
        async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
            return await requests.put(client, cluster.stores[0].address, Pack.of({item: data}))

    return asyncio.run(upload())
