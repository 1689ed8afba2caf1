"""An upload's connection, over real TLS."""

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
import uvloop
from aiohttp import web

from weightrelay.config import Cluster, Security, split_address
from weightrelay.net.authority import Authority
from weightrelay.net.bodies import read_body
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.transport import connect, listening
from weightrelay.net.upload import BlockingConnection

BODY = random.Random(1).randbytes(20_000_000)  # more than the kernel's buffers hold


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
        return web.Response(body=await read_body(request, len(BODY)))

    async def connect(self, address: str = "", role: Role = Role.STORE) -> BlockingConnection:
        tls = Keyring(self.cluster, Role.TRAINER).client_context(role)
        return BlockingConnection(await connect(address or self.address), tls, role.host_name)


def against_a_store(folder: Path, scenario: Callable[[Store], Awaitable[None]]) -> None:
    async def run() -> None:
        store = Store(folder)
        keys = Keyring(store.cluster, Role.STORE)
        server = web.Server(store.handle, handler_cancellation=True)
        async with asyncio.timeout(30), listening("127.0.0.1:0", keys, server) as port:
            store.address = f"127.0.0.1:{port}"
            await scenario(store)

    uvloop.run(run())


async def put(
    connection: BlockingConnection, path: str = "/", body: bytes = BODY
) -> tuple[int, bytes]:
    return await connection.send("PUT", path, body, len(BODY))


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
        await asyncio.gather(carry(reader, far_writer, at_byte), carry(far_reader, writer, -1))

    async with await asyncio.start_server(join, "127.0.0.1") as proxy:
        yield f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"


def test_uploads_and_replies_arrive_whole_on_one_connection(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        with contextlib.closing(await store.connect()) as connection:
            for body in (BODY, BODY[7:20_000], BODY[:1]):
                assert await put(connection, body=body) == (200, body)
        assert len(set(store.callers)) == 1

    against_a_store(tmp_path, scenario)


def test_an_upload_that_is_refused_unread_gives_the_reason(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        assert await put(await store.connect(), "/refusal") == (403, b"no")

    against_a_store(tmp_path, scenario)


def test_a_reply_that_is_too_long_ends_the_connection(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        connection = await store.connect()
        with pytest.raises(OSError, match="too long"):
            await connection.send("PUT", "/", bytes(100), 99)
        assert not connection.is_open

    against_a_store(tmp_path, scenario)


def test_a_bit_flipped_on_the_way_ends_the_connection(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        async with flipping_a_bit(store.address, 1_000_000) as address:
            connection = await store.connect(address)
            with pytest.raises(OSError):
                await put(connection)
            assert store.callers
            assert not connection.is_open

    against_a_store(tmp_path, scenario)


def test_a_node_of_another_role_is_sent_nothing(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        with pytest.raises(OSError, match="mismatch"):
            await put(await store.connect(role=Role.WORKER))
        assert not store.callers

    against_a_store(tmp_path, scenario)


def test_an_idle_connection_notices_that_the_other_end_has_left(tmp_path: Path) -> None:
    async def scenario(store: Store) -> None:
        with contextlib.closing(await store.connect()) as connection:
            await put(connection)
            assert connection.is_open
            store.callers[0].abort()
            await until(lambda: not connection.is_open)

    against_a_store(tmp_path, scenario)


def test_a_cancelled_upload_leaves_no_thread_and_no_descriptor(tmp_path: Path) -> None:
    def held() -> set[object]:
        threads = (each for each in threading.enumerate() if each.name.startswith("upload"))
        return {*threads, *os.listdir("/proc/self/fd")}  # noqa: PTH208

    async def scenario(store: Store) -> None:
        await put(first := await store.connect())  # libuv opens a spare descriptor on first use.
        before = held()
        sending = asyncio.create_task(put(await store.connect(), "/silence", b"small"))
        await until(lambda: len(store.callers) == 2)
        sending.cancel()
        await until(lambda: held() <= before)
        first.close()

    against_a_store(tmp_path, scenario)


def test_a_cancelled_upload_is_reset_rather_than_left_for_the_kernel_to_finish() -> None:
    async def give_up(listener: socket.socket) -> None:
        connection = BlockingConnection(
            socket.create_connection(listener.getsockname()), None, "anyone"
        )
        with listener.accept()[0] as far:  # It never reads.
            sending = asyncio.create_task(put(connection))
            await until(lambda: select.select([far], [], [], 0)[0])
            sending.cancel()
            await until(lambda: far.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(asyncio.wait_for(give_up(listener), 30))


def test_a_node_that_leaves_before_the_handshake_is_only_a_lost_connection() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        plain = socket.create_connection(listener.getsockname())
        with listener.accept()[0] as far:  # An orderly end, and then a reset.
            far.shutdown(socket.SHUT_WR)
            far.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", True, 0))
    poll = select.poll()
    poll.register(plain, select.POLLERR)
    assert poll.poll(30_000)
    with pytest.raises(OSError, match="not connected"):
        uvloop.run(put(BlockingConnection(plain, ssl.create_default_context(), "anyone")))
