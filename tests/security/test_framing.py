"""What a hostile node can say beneath the level of messages."""

import asyncio
import base64
import hashlib
import random
import re
from collections.abc import Awaitable, Callable
from unittest.mock import Mock

import pytest
import uvloop
from aiohttp import web
from hypothesis import given
from hypothesis import strategies as st

from tests.net.stand_in import NUMBER_LINE
from tests.security.test_channels import Echo
from weightrelay.config import Cluster, Node, StoreNode
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.net.access import Routes
from weightrelay.net.client import Client
from weightrelay.net.framing import _WholeMessages
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.server import serving

CLUSTER = Cluster(
    cluster="c",
    etcd=["127.0.0.1:1"],
    stores=[StoreNode(name=f"s{n}", address=f"127.0.0.{n}:2") for n in (1, 2)],
)
MESSAGE = b"\x82\x01\x90"  # a frame that holds []
IDLE_FRAMES = {
    "ping": b"\x89\x00",
    "pong": b"\x8a\x00",
    "fragments": b"\x02\x00\x00\x00\x80\x01\x90",
}
UPGRADE = b"Upgrade: websocket\r\nConnection: Upgrade\r\n"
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


@pytest.mark.parametrize("is_early", [False, True])
@pytest.mark.parametrize("kind", IDLE_FRAMES)
def test_a_server_hangs_up_at_a_frame_that_is_no_whole_message(
    monkeypatch: pytest.MonkeyPatch, kind: str, is_early: bool
) -> None:
    monkeypatch.setattr("weightrelay.runtime.logging.FORMAT.version", lambda: None)
    node, frames = Node(name="s", address="127.0.0.1:0"), IDLE_FRAMES[kind] + MESSAGE
    request = b"GET /echo HTTP/1.1\r\nHost: x\r\nSec-WebSocket-Version: 13\r\n" + UPGRADE
    request += NUMBER_LINE
    request += b"Sec-WebSocket-Key: " + base64.b64encode(bytes(16)) + b"\r\n\r\n"

    async def run() -> None:
        async with serving(CLUSTER, node, Keyring(CLUSTER, Role.STORE), Echo()) as port:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            if is_early:
                writer.write(request + frames)
            else:
                writer.write(request + MESSAGE)
                await reader.readuntil(MESSAGE)
                writer.write(frames)
            assert MESSAGE not in await _all_until_it_hangs_up(reader)
            writer.close()

    asyncio.run(run())


@pytest.mark.parametrize("kind", IDLE_FRAMES)
def test_a_client_hangs_up_at_a_frame_that_is_no_whole_message(kind: str) -> None:
    async def hostile(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        (key,) = re.findall(rb"Key: (\S+)", await reader.readuntil(b"\r\n\r\n"), re.IGNORECASE)
        accept = hashlib.sha1(key + b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest()
        writer.write(b"HTTP/1.1 101 OK\r\n" + NUMBER_LINE + UPGRADE + b"Sec-WebSocket-Accept: ")
        writer.write(base64.b64encode(accept) + b"\r\n\r\n" + MESSAGE + IDLE_FRAMES[kind] + MESSAGE)
        await _all_until_it_hangs_up(reader)

    async def honest(client: Client, address: str) -> None:
        async with client.connect(address, "/", 60) as end:
            assert await end.receive(list[bytes]) == []
            with pytest.raises(Unavailable):
                await end.receive(list[bytes])

    _call(hostile, honest)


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


def _frame(size: int, is_masked: bool) -> bytes:
    first, width = (size, 0) if size < 126 else (126, 2) if size < 1 << 16 else (127, 8)
    length = bytes([first | 0x80 * is_masked]) + (size.to_bytes(width) if width else b"")
    return b"\x82" + length + bytes(4 * is_masked + size)


@given(
    frames=st.lists(st.builds(_frame, st.sampled_from([0, 1, 125, 126, 1 << 16]), st.booleans())),
    reads=st.lists(st.integers(0, 20) | st.sampled_from([125, 65_530]), max_size=60),
)
def test_frames_are_told_apart_however_the_reads_cut_them(
    frames: list[bytes], reads: list[int]
) -> None:
    parser, transport, sound = Mock(), Mock(), b"".join(frames)
    checked, rest = _WholeMessages(parser, transport), sound + IDLE_FRAMES["pong"] + MESSAGE
    for size in [*reads, len(rest)]:
        checked.feed_data(rest[:size])
        rest = rest[size:]
    assert b"".join(call.args[0] for call in parser.feed_data.call_args_list) == sound
    assert transport.abort.called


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
