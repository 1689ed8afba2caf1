"""A pipeline's connection, over real TLS, with and without OpenSSL's help."""

import asyncio
import contextlib
import os
import random
import select
import socket
import ssl
import struct
import threading
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import pytest
from aiohttp import web

from weightrelay.config import Cluster, Security, split_address
from weightrelay.io.keys.authority import Authority
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.io.net import openssl
from weightrelay.io.net.bodies import read_body, send_bytes
from weightrelay.io.net.pipeline import Pipeline
from weightrelay.io.net.stream import Stream
from weightrelay.io.net.transport import listening

BODY = random.Random(1).randbytes(20_000_000)  # more than the kernel's buffers hold


@pytest.fixture(autouse=True, params=["in bulk", "a record at a time"])
def way(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    if request.param != "in bulk":
        monkeypatch.setattr(openssl, "_OPENSSL", None)


class Store:
    def __init__(self, folder: Path) -> None:
        security = Security(keys_dir=str(folder / "keys"))
        self.cluster = Cluster(cluster="pipe", etcd=["127.0.0.1:1"], security=security, stores=[])
        Authority(self.cluster).create()
        self.address = ""
        self.callers: list[asyncio.Transport] = []

    async def handle(self, request: Any) -> web.StreamResponse:
        self.callers.append(request.transport)
        if request.path == "/silence":
            await asyncio.Future()
        if request.path == "/refusal":
            return web.Response(status=403, text="no")
        return await send_bytes(request, await read_body(request, len(BODY)) or BODY)

    def pipeline(self, address: str = "", role: Role = Role.STORE) -> Pipeline:
        tls = Keyring(self.cluster, Role.RELAY).client_context(role)
        pipeline = Pipeline(address or self.address, tls, role.host_name)
        pipeline.set_window(1 << 26, binding=False)
        return pipeline


def against_a_store(folder: Path, scenario: Callable[[Store], Awaitable[None]]) -> None:
    async def run() -> None:
        store = Store(folder)
        keys = Keyring(store.cluster, Role.STORE)
        server = web.Server(store.handle, handler_cancellation=True)
        async with asyncio.timeout(30), listening("127.0.0.1:0", keys, server) as port:
            store.address = f"127.0.0.1:{port}"
            await scenario(store)

    asyncio.run(run())


async def get(pipeline: Pipeline, path: str = "/") -> tuple[int, bytearray]:
    return await pipeline.get(path, len(BODY), lambda _: asyncio.sleep(0))


async def until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.01)


@contextlib.asynccontextmanager
async def flipping_a_bit(address: str, at_byte: int) -> AsyncIterator[str]:
    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, left: int) -> None:
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while block := bytearray(await source.read(1 << 16)):
                if 0 <= left < len(block):
                    block[left] ^= 1
                left -= len(block)
                sink.write(block)

    async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(*split_address(address))
        await asyncio.gather(carry(reader, far_writer, -1), carry(far_reader, writer, at_byte))

    async with await asyncio.start_server(join, "127.0.0.1") as proxy:
        yield f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"


def test_uploads_and_replies_arrive_whole_on_one_connection(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        with contextlib.closing(store.pipeline()) as pipeline:
            for body in (BODY, BODY[7:20_000], BODY[:1]):
                assert (await pipeline.upload("PUT", "/", body, len(BODY)))[1] == body
            for status, reply in await asyncio.gather(get(pipeline), get(pipeline)):
                assert (status, reply == BODY) == (200, True)
        assert len(set(store.callers)) == 1

    against_a_store(tmp_path, scenario)


def test_an_upload_that_is_refused_unread_gives_the_reason(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        with contextlib.closing(store.pipeline()) as pipeline:
            assert await pipeline.upload("PUT", "/refusal", BODY, 99) == (403, bytearray(b"no"))

    against_a_store(tmp_path, scenario)


def test_a_bit_flipped_on_the_way_ends_the_connection(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        async with flipping_a_bit(store.address, 1_000_000) as address:
            pipeline = store.pipeline(address)
            with pytest.raises(OSError):
                await get(pipeline)
            assert store.callers
            assert pipeline.is_closed

    against_a_store(tmp_path, scenario)


def test_a_node_of_another_role_is_asked_nothing(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        with pytest.raises(OSError, match="mismatch"):
            await get(store.pipeline(role=Role.WORKER))
        assert not store.callers

    against_a_store(tmp_path, scenario)


def test_an_idle_connection_notices_that_the_other_end_has_left(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        await get(pipeline := store.pipeline())
        assert not pipeline.is_closed
        store.callers[0].abort()
        await until(lambda: pipeline.is_closed)

    against_a_store(tmp_path, scenario)


def test_a_cancelled_request_leaves_no_thread_and_no_descriptor(tmp_path: Path) -> None:
    def held() -> set[object]:
        streams = (each for each in threading.enumerate() if each.name.startswith("stream"))
        return {*streams, *os.listdir("/proc/self/fd")}  # noqa: PTH208

    async def scenario(store: Store) -> None:
        pipeline, before = store.pipeline(), held()
        asking = asyncio.create_task(get(pipeline, "/silence"))
        await until(lambda: store.callers)
        asking.cancel()
        await until(lambda: held() <= before)

    against_a_store(tmp_path, scenario)


def test_a_node_that_leaves_before_the_handshake_is_only_a_lost_connection() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        plain = socket.create_connection(listener.getsockname())
        with listener.accept()[0] as far:  # An orderly end, and then a reset.
            far.shutdown(socket.SHUT_WR)
            far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", True, 0))
    poll = select.poll()
    poll.register(plain, select.POLLERR)
    assert poll.poll(30_000)
    with pytest.raises(ConnectionError):
        Stream(plain, ssl.create_default_context(), "anyone")
