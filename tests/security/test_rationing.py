"""What a hostile node can say beneath the level of messages."""

import asyncio
import hashlib
import random
from collections.abc import Awaitable, Callable

import pytest
import uvloop
from aiohttp import web

from tests.net.stand_in import NUMBER_LINE
from tests.security.test_channels import Echo
from weightrelay.config import Cluster, Node, StoreNode
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.net.access import Routes
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving

CLUSTER = Cluster(
    cluster="c",
    etcd=["127.0.0.1:1"],
    stores=[StoreNode(name=f"s{n}", address=f"127.0.0.{n}:2") for n in (1, 2)],
)
REPLY = b"HTTP/1.1 200 OK\r\n" + NUMBER_LINE + b"Content-Length: 1\r\n\r\n"

Script = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]


async def _all_until_it_hangs_up(reader: asyncio.StreamReader) -> bytes:
    try:
        return await asyncio.wait_for(reader.read(), 20)
    except ConnectionResetError:
        return b""


def _call(hostile: Script, honest: Callable[[Client, str], Awaitable[None]]) -> None:
    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            await hostile(reader, writer)
        finally:
            writer.close()

    async def run() -> None:
        async with (
            await asyncio.start_server(answer, "127.0.0.1") as server,
            Client(CLUSTER, Keyring(CLUSTER, Role.WORKER)) as client,
        ):
            await honest(client, f"127.0.0.1:{server.sockets[0].getsockname()[1]}")

    asyncio.run(run())


def test_a_client_hangs_up_at_a_reply_to_nothing() -> None:
    is_idle, has_hung_up = asyncio.Event(), asyncio.Event()

    async def hostile(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(REPLY + b"a")
        await is_idle.wait()
        writer.write(REPLY + b"b")
        await _all_until_it_hangs_up(reader)
        has_hung_up.set()

    async def honest(client: Client, address: str) -> None:
        assert await client.request(address, "GET", "/", timeout_s=60) == b"a"
        is_idle.set()
        await asyncio.wait_for(has_hung_up.wait(), 20)

    _call(hostile, honest)


def test_a_client_does_not_read_through_interim_replies() -> None:
    async def hostile(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 102 Wait\r\n\r\n" * 100 + REPLY + b"a")
        await _all_until_it_hangs_up(reader)

    async def honest(client: Client, address: str) -> None:
        with pytest.raises(Unavailable):
            await client.request(address, "GET", "/", timeout_s=60)

    _call(hostile, honest)


class Sink(Echo):
    """Notes the most of a body that was parsed between two turns of the loop."""

    most_bytes = 0

    def routes(self) -> Routes:
        return {(Role.RELAY,): [web.post("/", self._read)]}

    async def _read(self, request: web.Request) -> web.Response:
        digest = hashlib.sha1()
        async for block in request.content.iter_any():
            self.most_bytes = max(self.most_bytes, len(block))
            digest.update(block)
        return web.Response(text=digest.hexdigest() + ".")


@pytest.mark.parametrize("chunk_bytes", [1, 100_000, None])
def test_only_a_plain_body_is_parsed_in_large_parts(
    monkeypatch: pytest.MonkeyPatch, chunk_bytes: int | None
) -> None:
    monkeypatch.setattr("weightrelay.runtime.logging.FORMAT.version", lambda: None)
    node, sink = Node(name="s", address="127.0.0.1:0"), Sink()
    body = random.Random(1).randbytes(100_000 if chunk_bytes == 1 else 1_000_000)
    request = b"POST / HTTP/1.1\r\nHost: x\r\n" + NUMBER_LINE
    if chunk_bytes:
        chunks = [body[at : at + chunk_bytes] for at in range(0, len(body) + 1, chunk_bytes)]
        request += b"Transfer-Encoding: chunked\r\n\r\n"
        request += b"".join(b"%x\r\n%b\r\n" % (len(it), it) for it in chunks)
    else:
        request += b"Content-Length: %d\r\n\r\n%b" % (len(body), body)

    async def run() -> None:
        async with serving(CLUSTER, node, Keyring(CLUSTER, Role.STORE), sink) as port:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(request * 3)
            for _ in range(3):
                await reader.readuntil(hashlib.sha1(body).hexdigest().encode() + b".")
            writer.close()

    uvloop.run(asyncio.wait_for(run(), 60))
    # A request may begin in the turn before its handler does.
    assert (sink.most_bytes <= 3 * 8192 // (6 if chunk_bytes == 1 else 1)) == bool(chunk_bytes)


def test_a_worker_or_a_relay_may_not_reply_in_chunks() -> None:
    async def hostile(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(
            b"HTTP/1.1 200 OK\r\n"
            + NUMBER_LINE
            + b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"
        )
        await _all_until_it_hangs_up(reader)

    async def honest(client: Client, address: str) -> None:
        with pytest.raises(Corrupt):
            await client.request(address, "GET", "/", timeout_s=60)

    _call(hostile, honest)
