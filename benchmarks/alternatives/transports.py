"""Event loops and HTTP clients, by what it costs them to move pieces over mutual TLS.

`python -m benchmarks.alternatives.transports` runs on loopback, so only CPU and memory count.
A way whose library is not installed (aiofastnet, pycurl) is left out. The HTTP pipeline that called
OpenSSL through `ctypes` is measured by this command at commit 334e68c. journal/transport.md has the
figures.
"""

import asyncio
import contextlib
import http.client
import importlib
import importlib.util
import multiprocessing
import os
import socket
import tempfile
import threading
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import typer
import uvloop
from aiohttp import web

from benchmarks.process import loop_cpu_s, memory_status
from weightrelay.config import Cluster, Security
from weightrelay.net.authority import Authority
from weightrelay.net.bodies import read_body
from weightrelay.net.keyring import Keyring, Role

T = TypeVar("T")

HOST, NAME = "127.0.0.1", Role.STORE.host_name
# The size of a piece, how many are fetched, and how many requests are outstanding.
DOWNLOADS = [(11_000_000, 100, 32), (1_500_000, 700, 32), (47_000, 5000, 1), (100, 10_000, 1)]
MESSAGE_BYTES, BLOCK_BYTES = 2 << 20, 256 << 10
IDLE_CONNECTIONS = 200
STORES, UPLOADS_AT_ONCE, UPLOAD_BYTES, UPLOAD_S = 3, 4, 11_000_000, 2.0

LOOPS: dict[str, Callable[[], asyncio.AbstractEventLoop]] = {
    "asyncio": asyncio.new_event_loop,
    "uvloop": uvloop.new_event_loop,
    "aiofastnet": lambda: importlib.import_module("aiofastnet").loop_factory()(),
}
PROCESSES = multiprocessing.get_context("spawn")


def run_on(loop: str, work: Coroutine[Any, Any, T]) -> T:
    with asyncio.Runner(loop_factory=LOOPS[loop]) as runner:
        return runner.run(work)


def serve(cluster: Cluster, loop: str, listener: socket.socket) -> None:
    noise = memoryview(os.urandom(MESSAGE_BYTES))

    async def handle(request: Any) -> web.StreamResponse:
        if request.method == "PUT":
            return web.Response(text=str(len(await read_body(request, UPLOAD_BYTES))))
        channel = web.WebSocketResponse(compress=False)
        await channel.prepare(request)
        async for message in channel:
            for left_bytes in range(int(message.data), 0, -MESSAGE_BYTES):
                await channel.send_frame(noise[:left_bytes], aiohttp.WSMsgType.BINARY)  # type: ignore[arg-type]
        return channel

    async def listen() -> None:
        tls = Keyring(cluster, Role.STORE).server_context()
        await asyncio.get_running_loop().create_server(web.Server(handle), sock=listener, ssl=tls)
        await asyncio.Event().wait()

    run_on(loop, listen())


@contextlib.contextmanager
def server(cluster: Cluster, loop: str) -> Iterator[tuple[int, int]]:
    """Gives its port and its process id."""
    with socket.create_server((HOST, 0)) as listener:
        process = PROCESSES.Process(target=serve, args=(cluster, loop, listener))
        process.start()
        try:
            assert process.pid
            yield listener.getsockname()[1], process.pid
        finally:
            process.kill()


async def download(cluster: Cluster, port: int, server_pid: int) -> list[str]:
    tls = Keyring(cluster, Role.RELAY).client_context(Role.STORE)

    async def fetch(size_bytes: int, count: int, outstanding: int) -> None:
        """On a new connection, which stays open."""
        url = f"https://{HOST}:{port}/"
        channel = await session.ws_connect(url, ssl=tls or True, server_hostname=NAME)
        channels.append(channel)
        for number in range(-outstanding, count):
            if number >= 0:
                parts = [await channel.receive_bytes() for _ in range(0, size_bytes, MESSAGE_BYTES)]
                assert len(b"".join(parts)) == size_bytes
            if number + outstanding < count:
                await channel.send_str(str(size_bytes))

    def resident_kb() -> list[int]:
        return [memory_status(pid)["VmRSS"] // 1000 for pid in (os.getpid(), server_pid)]

    cells, channels = [], list[aiohttp.ClientWebSocketResponse]()
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await fetch(1, 1, 1)
        cells.append(f"{resident_kb()[0] / 1000:.1f}")
        for size_bytes in (47_000, 1_500_000):
            before = resident_kb()
            for _ in range(IDLE_CONNECTIONS):
                await fetch(size_bytes, 3, 1)
            grown = (new - old for new, old in zip(resident_kb(), before, strict=True))
            cells.append(", ".join(str(kb // IDLE_CONNECTIONS) for kb in grown))
        for size_bytes, count, outstanding in DOWNLOADS:
            began_s, ours_s, theirs_s = (
                time.monotonic(),
                time.process_time(),
                loop_cpu_s(server_pid),
            )
            await fetch(size_bytes, count, outstanding)
            used_s = time.process_time() - ours_s, loop_cpu_s(server_pid) - theirs_s
            cells.append(", ".join(f"{1e6 * each_s / count:.0f}" for each_s in used_s))
            if outstanding > 1:
                cells[-1] += (
                    f"; {8e-9 * size_bytes * count / (time.monotonic() - began_s):.1f} Gbit/s"
                )
    return cells


def measure_downloads(cluster: Cluster, loop: str) -> list[str]:
    with server(cluster, loop) as (port, pid):
        return run_on(loop, download(cluster, port, pid))


class Uploads:
    """Sends a keyframe's pieces to three stores for a while, and counts those that arrive."""

    def __init__(self, cluster: Cluster, ports: list[int]) -> None:
        assert cluster.keys_dir
        self._keys_dir = cluster.keys_dir
        self._tls = Keyring(cluster, Role.TRAINER).client_context(Role.STORE)
        self._ports, self._body = ports * UPLOADS_AT_ONCE, os.urandom(UPLOAD_BYTES)
        self._began_s, self._replies = time.monotonic(), list[bytes]()

    def gbit_per_s(self) -> float:
        assert set(self._replies) == {str(UPLOAD_BYTES).encode()}
        return 8e-9 * UPLOAD_BYTES * len(self._replies) / (time.monotonic() - self._began_s)

    def with_aiohttp(self, loop: str) -> None:
        async def blocks() -> AsyncIterator[memoryview]:
            for start in range(0, UPLOAD_BYTES, BLOCK_BYTES):
                yield memoryview(self._body)[start : start + BLOCK_BYTES]

        async def send(port: int) -> None:
            async with aiohttp.ClientSession() as session:
                while self._has_time():
                    url, tls = f"https://{HOST}:{port}/", self._tls or True
                    reply = await session.put(url, data=blocks(), ssl=tls, server_hostname=NAME)
                    self._replies.append(await reply.read())

        async def send_all() -> None:
            await asyncio.gather(*map(send, self._ports))

        run_on(loop, send_all())

    def with_ssl(self) -> None:
        def send(port: int) -> None:
            assert self._tls
            with contextlib.closing(http.client.HTTPConnection(HOST, port)) as connection:
                connection.connect()
                connection.sock = self._tls.wrap_socket(connection.sock, server_hostname=NAME)
                while self._has_time():
                    connection.request("PUT", "/", self._body)
                    self._replies.append(connection.getresponse().read())

        self._on_threads(send)

    def with_curl(self) -> None:
        pycurl = importlib.import_module("pycurl")

        def send(port: int) -> None:
            curl = pycurl.Curl()
            curl.setopt(pycurl.URL, f"https://{NAME}/")
            curl.setopt(pycurl.CONNECT_TO, [f"::{HOST}:{port}"])
            curl.setopt(pycurl.PROXY, "")
            curl.setopt(pycurl.SSLCERT, str(self._keys_dir / "trainer/tls.pem"))
            curl.setopt(pycurl.CAINFO, str(self._keys_dir / "trust/ca.pem"))
            curl.setopt(pycurl.CUSTOMREQUEST, "PUT")
            curl.setopt(pycurl.HTTPHEADER, ["Expect:"])
            while self._has_time():
                curl.setopt(pycurl.POSTFIELDS, self._body)
                self._replies.append(curl.perform_rb())

        self._on_threads(send)

    def _has_time(self) -> bool:
        return time.monotonic() < self._began_s + UPLOAD_S

    def _on_threads(self, send: Callable[[int], None]) -> None:
        with ThreadPoolExecutor(len(self._ports)) as pool:
            list(pool.map(send, self._ports))


UPLOADERS: dict[str, Callable[[Uploads], None]] = {
    "aiohttp on asyncio": lambda uploads: uploads.with_aiohttp("asyncio"),
    "aiohttp on uvloop": lambda uploads: uploads.with_aiohttp("uvloop"),
    "aiohttp on aiofastnet": lambda uploads: uploads.with_aiohttp("aiofastnet"),
    "threads and ssl": Uploads.with_ssl,
    "threads and pycurl": Uploads.with_curl,
}


@contextlib.contextmanager
def busy_thread() -> Iterator[None]:
    """The worst that a trainer can do after `submit`: run Python, and never release the GIL."""
    done, until_s = threading.Event(), time.monotonic() + 5 * UPLOAD_S

    def spin() -> None:
        while not done.is_set() and time.monotonic() < until_s:
            pass

    threading.Thread(target=spin).start()
    try:
        yield
    finally:
        done.set()


def measure_uploads(cluster: Cluster, ports: list[int], name: str) -> list[str]:
    cells = []
    for trainer in (contextlib.nullcontext(), busy_thread()):
        uploads = Uploads(cluster, ports)
        with trainer:
            UPLOADERS[name](uploads)
        cells.append(f"{uploads.gbit_per_s():.2f}")
    return cells


def is_installed(way: str) -> bool:
    return importlib.util.find_spec(way.split()[-1]) is not None


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        security = Security(keys_dir=str(Path(folder, "keys")))
        cluster = Cluster(cluster="transports", etcd=[f"{HOST}:1"], security=security, stores=[])
        Authority(cluster).create()
        print("Pairs are the receiver's and the sender's.")
        print("| Loop | Process, MB | Idle connection after 47 kB, kB | after 1.5 MB", end=" | ")
        print(" | ".join(f"{size:,} bytes, µs of CPU" for size, *_ in DOWNLOADS), "|")
        for loop in filter(is_installed, LOOPS):
            with ProcessPoolExecutor(1, PROCESSES) as fresh:
                cells = fresh.submit(measure_downloads, cluster, loop).result()
            print(f"| {loop} | {' | '.join(cells)} |", flush=True)
        ports = [stack.enter_context(server(cluster, "uvloop"))[0] for _ in range(STORES)]
        time.sleep(2.0)  # The servers import their modules.
        print("| Uploads | Gbit/s | Beside a busy thread |")
        for name in filter(is_installed, UPLOADERS):
            print(f"| {name} | {' | '.join(measure_uploads(cluster, ports, name))} |", flush=True)


if __name__ == "__main__":
    typer.run(main)
