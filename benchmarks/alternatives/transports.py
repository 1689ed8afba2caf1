"""Ways to fetch pieces over mutual TLS, by what each costs the receiver's one event loop.

`python -m benchmarks.alternatives.transports`, on loopback, so only CPU counts. Those whose
library is not installed (uvloop, pycurl, pyreqwest) are left out. journal/link.md has the figures.
"""

import asyncio
import importlib
import multiprocessing
import os
import socket
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import aiohttp
import typer
from aiohttp import web

from weightrelay.config import Cluster, Security, StoreNode
from weightrelay.io.keys.authority import Authority
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.io.net.bodies import send_bytes
from weightrelay.io.net.pipeline import Pipeline
from weightrelay.io.net.transport import listening, take_over_connections
from weightrelay.io.process.tasks import each

ADDRESS, NAME = "127.0.0.1:20987", Role.STORE.host_name
COUNT_OF_SIZE = {11_000_000: 120, 180_000: 4000}
CONNECTIONS = 8

Check = Callable[[bytes | bytearray], None]


class Trial:
    def __init__(self, cluster: Cluster, size_bytes: int, check: Check) -> None:
        assert cluster.keys_dir
        self.tls = Keyring(cluster, Role.RELAY).client_context(Role.STORE)
        self.identity, self.trust = (
            cluster.keys_dir / f for f in ("relay/tls.pem", "trust/ca.pem")
        )
        self.path, self.count, self.check = f"/{size_bytes}", COUNT_OF_SIZE[size_bytes], check

    async def repeat(self, get: Callable[[int], Awaitable[Any]], width: int = CONNECTIONS) -> None:
        async def get_and_check(number: int) -> None:
            self.check(await get(number))

        await each(range(self.count), get_and_check, width=width)


async def with_aiohttp(trial: Trial, *, fast: bool = False) -> None:
    async def get(_: int) -> bytearray:
        url, body = f"https://{ADDRESS}{trial.path}", bytearray()
        async with session.get(url, ssl=trial.tls or True, server_hostname=NAME) as response:
            async for block in response.content.iter_any():
                body += block
        return body

    if fast:
        take_over_connections(Role.STORE)
    async with aiohttp.ClientSession(read_bufsize=1 << 20) as session:
        await trial.repeat(get)


async def with_pipelines(trial: Trial) -> None:
    async def go_on(_: int) -> None: ...

    async def get(number: int) -> bytearray:
        return (await pipelines[number % CONNECTIONS].get(trial.path, 1 << 30, go_on))[1]

    pipelines = [Pipeline(ADDRESS, trial.tls, NAME) for _ in range(CONNECTIONS)]
    for pipeline in pipelines:
        pipeline.set_window(1 << 26)
    await trial.repeat(get, 4 * CONNECTIONS)
    for pipeline in pipelines:
        pipeline.close()


async def with_threads(trial: Trial) -> None:
    """Blocking sockets. Each 16 KB record gives up the GIL and must win it back."""

    def fetch(count: int) -> None:
        assert trial.tls
        plain = socket.create_connection(("127.0.0.1", int(ADDRESS.partition(":")[2])))
        with trial.tls.wrap_socket(plain, server_hostname=NAME) as connection:
            reader = connection.makefile("rb")
            for _ in range(count):
                connection.sendall(f"GET {trial.path} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
                while reader.readline().strip():
                    pass
                trial.check(reader.read(int(trial.path[1:])))

    _on_threads(fetch, trial)


async def with_curl(trial: Trial) -> None:
    pycurl = importlib.import_module("pycurl")

    def fetch(count: int) -> None:
        curl = pycurl.Curl()
        curl.setopt(pycurl.URL, f"https://{NAME}{trial.path}")
        curl.setopt(pycurl.CONNECT_TO, [f"::{ADDRESS}"])
        curl.setopt(pycurl.PROXY, "")
        curl.setopt(pycurl.SSLCERT, str(trial.identity))
        curl.setopt(pycurl.CAINFO, str(trial.trust))
        curl.setopt(pycurl.BUFFERSIZE, 1 << 20)
        for _ in range(count):
            trial.check(curl.perform_rb())

    _on_threads(fetch, trial)


async def with_reqwest(trial: Trial) -> None:
    """Rust, with threads of its own."""

    async def get(_: int) -> Any:
        reply = await client.get(f"https://{NAME}:{port}{trial.path}").build().send()
        return memoryview(await reply.bytes())

    port = int(ADDRESS.partition(":")[2])
    builder = importlib.import_module("pyreqwest.client").ClientBuilder().no_proxy()
    builder = builder.resolve(NAME, "127.0.0.1", port).identity_pem(trial.identity.read_bytes())
    async with builder.add_root_certificate_pem(trial.trust.read_bytes()).build() as client:
        await trial.repeat(get)


def _on_threads(fetch: Callable[[int], None], trial: Trial) -> None:
    with ThreadPoolExecutor(CONNECTIONS) as pool:
        list(pool.map(fetch, [trial.count // CONNECTIONS] * CONNECTIONS))


def serve(cluster: Cluster, bodies: dict[int, bytes]) -> None:
    async def handle(request: Any) -> web.StreamResponse:
        return await send_bytes(request, bodies[int(request.path[1:])])

    async def listen() -> None:
        async with listening(ADDRESS, Keyring(cluster, Role.STORE), web.Server(handle)):
            await asyncio.Event().wait()

    asyncio.run(listen())


def measure(cluster: Cluster, body: bytes, way: Any, loop_module: str) -> str:
    def check(data: bytes | bytearray) -> None:
        assert len(data) == len(body) and bytes(data[-4096:]) == body[-4096:]

    trial = Trial(cluster, len(body), check)
    began_s, cpu_s = time.monotonic(), time.process_time()
    importlib.import_module(loop_module).run(way(trial))
    wall_s, cpu_s = time.monotonic() - began_s, time.process_time() - cpu_s
    bits = 8e-9 * len(body) * trial.count
    return f"{bits / wall_s:.1f} | {bits / cpu_s:.1f} | {1e6 * cpu_s / trial.count:.0f}"


WAYS = {
    "aiohttp on asyncio": (with_aiohttp, "asyncio"),
    "aiohttp on uvloop": (with_aiohttp, "uvloop"),
    "aiohttp on aiofastnet": (partial(with_aiohttp, fast=True), "asyncio"),
    "pipelines": (with_pipelines, "asyncio"),
    "pipelines on uvloop": (with_pipelines, "uvloop"),
    "threads and ssl": (with_threads, "asyncio"),
    "threads and libcurl": (with_curl, "asyncio"),
    "reqwest": (with_reqwest, "asyncio"),
}


def main() -> None:
    bodies = {size: os.urandom(size) for size in COUNT_OF_SIZE}
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(
            cluster="transports",
            etcd=["127.0.0.1:1"],
            security=Security(keys_dir=str(Path(folder, "keys"))),
            stores=[StoreNode(name="store", address=ADDRESS)],
        )
        Authority(cluster).create()
        server = multiprocessing.Process(target=serve, args=(cluster, bodies), daemon=True)
        server.start()
        time.sleep(1.0)
        print("| Way" + " | Gbit/s | Gbit for a second of CPU | CPU for a piece, us" * 2 + " |")
        for name, (way, loop_module) in WAYS.items():
            try:
                cells = [measure(cluster, body, way, loop_module) for body in bodies.values()]
            except ModuleNotFoundError:
                continue
            print(f"| {name} | {' | '.join(cells)} |", flush=True)
        server.kill()


if __name__ == "__main__":
    typer.run(main)
