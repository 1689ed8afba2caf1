"""The pump against hostile and slow peers, and inside a trainer's process."""

import asyncio
import contextlib
import math
import mmap
import os
import shutil
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import AsyncMock, patch

import pytest
import uvloop

from tests.net.by_hand import BODY, BODY_SIZE, FRAME_BYTES, HEAD_PART, body_size, frame, greeted
from tests.net.stand_in import say_ok, standing_in
from tests.net.test_channel import DATA_BYTES, SERIES, Batch, block, real
from weightrelay.config import Cluster, Security
from weightrelay.errors import Unavailable
from weightrelay.net.authority import Authority
from weightrelay.net.channel import ChannelRoute
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.pump import Connection
from weightrelay.net.transport import CHANNEL_PREAMBLE, HANDSHAKE_S, listening
from weightrelay.protocol.announcements import Block, ItemSet, Ping, Request
from weightrelay.release import PROTOCOL
from weightrelay.transfer.tcp import Counts
from weightrelay.transfer.uploader import Uploader, in_blocks

HEAD_BYTES, BODY_BYTES = 40_000, 100_000
NO_KEYS = Keyring(Cluster(cluster="c", etcd=["127.0.0.1:1"], stores=[]), Role.WORKER)
BAD = {
    "an empty message": frame(b""),
    "a head in small parts": frame(b"a", HEAD_PART),
    "a body in small parts": body_size(2) + frame(b"a", BODY),
    "an empty body": body_size(0),
    "a body of no size": frame(b"a", BODY),
    "a body longer than it said": body_size(1) + frame(b"ab", BODY),
    "a body within a body": body_size(5) * 2,
    "a long size": frame(bytes(5), BODY_SIZE),
    "a long frame": frame(bytes(FRAME_BYTES + 1)),
    "a long head": frame(bytes(FRAME_BYTES), HEAD_PART) * 3,
    "a long body": body_size(BODY_BYTES + 1),
    "bodies that are too long together": body_size(1) + frame(b"a", BODY) + body_size(BODY_BYTES),
    "too many bodies": (body_size(1) + frame(b"a", BODY)) * 33,
}


@contextlib.contextmanager
def facing_a_bare_socket() -> Iterator[tuple[Connection, socket.socket]]:
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket() as bare:
        bare.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)  # So little is ever in flight.
        bare.connect(server.getsockname())
        with contextlib.closing(Connection(server.accept()[0], None, None, HEAD_BYTES)) as it:
            it.allow_bodies(BODY_BYTES)
            yield it, bare


@pytest.mark.parametrize("what", BAD)
def test_it_hangs_up_at(what: str) -> None:
    async def scenario() -> None:
        with facing_a_bare_socket() as (connection, bare):
            bare.sendall(frame(b"before") + BAD[what] + frame(b"after"))
            assert (await connection.first_head())[0] == b"before"
            with pytest.raises(ConnectionAbortedError, match=r"malformed|too long"):
                await connection.first_head()

    uvloop.run(scenario())


@pytest.mark.parametrize("body_bytes", [1, FRAME_BYTES])
def test_a_flood_is_left_in_the_kernel_while_the_loop_is_busy(body_bytes: int) -> None:
    message = body_size(body_bytes) + frame(bytes(body_bytes), BODY) + frame(b"a")

    async def scenario() -> None:
        with facing_a_bare_socket() as (connection, bare):
            bare.settimeout(0.5)
            with pytest.raises(TimeoutError):
                for _ in range(1000):
                    bare.sendall(message * ((1 << 20) // len(message)))
            assert connection.pending_bytes() // body_bytes * (128 + body_bytes) < 5 << 20

    uvloop.run(scenario())


def test_a_message_sent_ahead_waits_for_three_frames_of_a_piece_at_most() -> None:
    async def scenario() -> None:
        with facing_a_bare_socket() as (connection, bare):
            connection.send(b"piece", bytes(DATA_BYTES))
            arrived = bare.recv(1)
            connection.send(b"heartbeat", is_ahead=True)
            while b"heartbeat" not in arrived:
                arrived += bare.recv(1000)
            assert len(arrived) < 4 * FRAME_BYTES

    uvloop.run(scenario())


@pytest.mark.parametrize("info_bytes", [104, 232])
def test_the_pump_counts_where_the_kernel_does_not(tmp_path: Path, info_bytes: int) -> None:
    """gVisor answers TCP_INFO with zeros for its counts of bytes. A reply may also be short."""

    def zeros(_socket: object, _level: int, _option: int, most_bytes: int) -> bytes:
        return bytes(min(info_bytes, most_bytes))

    async def scenario() -> None:
        async with real(tmp_path) as ends:
            sending = ends.server.send([block(0, DATA_BYTES)])
            await asyncio.gather(sending, ends.client.receive(Batch))
            with patch.object(socket.socket, "getsockopt", zeros):
                arrived_bytes = ends.client.arrived_bytes()
                assert DATA_BYTES < arrived_bytes < 1.01 * DATA_BYTES
                assert Counts.of(ends.client.sockets).received_bytes == arrived_bytes
                while ends.server.delivered_bytes() < arrived_bytes:
                    await asyncio.sleep(0.01)
                assert ends.server.delivered_bytes() == arrived_bytes

    uvloop.run(scenario())


def test_a_source_answers_a_heartbeat_in_mid_piece(tmp_path: Path) -> None:
    async def scenario() -> None:
        uploader = Uploader(ItemSet([SERIES.item_at(1)]), lambda _: in_blocks(bytes(DATA_BYTES)))
        uploader.heartbeat_s = 200
        async with real(tmp_path) as ends:
            ends.server.set_pace(100_000)
            serving = asyncio.ensure_future(uploader.handle(ends.server))
            await ends.client.receive(Batch)
            await ends.client.send([Request(SERIES, 1)])
            while not ends.client.pending_bytes():
                await asyncio.sleep(0.01)
            await ends.client.send([Ping()])
            assert await ends.client.receive(Batch) == [Ping()]
            ends.server.set_pace(math.inf)
            assert isinstance((await ends.client.receive(Batch))[0], Block)
        await serving

    uvloop.run(scenario())


def test_a_sender_waits_for_a_peer_that_never_reads() -> None:
    async def scenario() -> None:
        async with real(None) as ends:
            for send, batch in [
                (ends.server.send, [block(0, 1 << 20)]),
                (ends.server.send_ahead, [block(0, 1 << 16)]),
            ]:
                with pytest.raises(TimeoutError):
                    for _ in range(500):
                        await asyncio.wait_for(send(batch), 0.3)

    uvloop.run(scenario())


def test_a_quiet_process_has_one_thread_which_ends_with_its_last_connection() -> None:
    async def scenario() -> threading.Thread:
        before = set(threading.enumerate())
        async with contextlib.AsyncExitStack() as stack:
            for _ in range(9):
                ends = await stack.enter_async_context(real(None))
            await asyncio.gather(ends.server.send([block(0, 1 << 20)]), ends.client.receive(Batch))
            [thread] = [it for it in set(threading.enumerate()) - before if it.name == "pump"]
        return thread

    (thread := uvloop.run(scenario())).join(200)
    assert not thread.is_alive()


async def keep_a_body_from_each_of_many_pumps() -> None:
    def resident_bytes() -> int:
        return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE

    piece, kept, used = block(0, DATA_BYTES), [], []
    for _ in range(6):
        async with real(None) as ends:
            batches = [
                await asyncio.gather(ends.server.send([it]), ends.client.receive(Batch))
                for it in [block(0, 1), *[piece] * 8]
            ]
            del batches[5:]  # Some go back before the pump stops, and some after.
        kept.append(batches[0])
        batches.clear()
        for thread in threading.enumerate():
            if thread.name == "pump":
                thread.join()
        used.append((resident_bytes(), len(list(Path("/proc/self/fd").iterdir()))))
    assert used[-1][0] - used[0][0] < 4 * DATA_BYTES
    assert used[-1][1] == used[0][1]


def test_a_body_that_outlives_its_pump_keeps_no_memory_or_descriptors_of_it() -> None:
    script = "import asyncio, tests.net.test_pump as it;"
    script += "asyncio.run(it.keep_a_body_from_each_of_many_pumps())"
    environment = os.environ | {"MALLOC_MMAP_THRESHOLD_": "131072"}  # What is freed shows at once.
    subprocess.run([sys.executable, "-c", script], env=environment, check=True, timeout=200)


@pytest.mark.parametrize("shown", ["another role", "another authority"])
def test_a_channel_is_opened_only_to_the_role_that_was_meant(tmp_path: Path, shown: str) -> None:
    ours, foreign = (
        Cluster(cluster="c", etcd=["127.0.0.1:1"], stores=[], security=Security(keys_dir=str(it)))
        for it in (tmp_path / "ours", tmp_path / "foreign")
    )
    for cluster in (ours, foreign):
        Authority(cluster).create()
    shutil.copy(tmp_path / "ours/trust/ca.pem", tmp_path / "foreign/trust")  # It would admit us.
    keys = Keyring(ours, Role.RELAY) if shown == "another role" else Keyring(foreign, Role.WORKER)
    route = ChannelRoute("/", handler := AsyncMock())

    async def scenario() -> None:
        async with (
            standing_in("127.0.0.1:0", keys, say_ok, route) as port,
            Client(ours, Keyring(ours, Role.WORKER)) as client,
        ):
            with pytest.raises(Unavailable, match="its certificate is not one that this node"):
                async with client.connect(f"127.0.0.1:{port}", "/", 200):
                    pass

    uvloop.run(scenario())
    assert not handler.called


def test_a_forged_record_ends_the_channel(tmp_path: Path) -> None:
    async def scenario() -> None:
        async with real(tmp_path) as ends:
            ends.server.sockets[0].send(b"\x17\3\3\0\x20" + bytes(32))
            with pytest.raises(Unavailable, match="TLS failed"):
                await ends.client.receive(Batch)

    uvloop.run(scenario())


def test_a_caller_of_another_release_is_told_so() -> None:
    def call(address: str) -> str:
        with greeted(address, None, [PROTOCOL + 1, {"unknown": "fields"}]) as (_, answer):
            return answer.reason

    async def scenario() -> str:
        async with standing_in("127.0.0.1:0", NO_KEYS, say_ok) as port:
            return await asyncio.to_thread(call, f"127.0.0.1:{port}")

    assert uvloop.run(scenario()).startswith("incompatible releases, so upgrade the server")


def test_no_greeting_can_have_a_connection_wait_for_others() -> None:
    """Limits count channels, so they hold only if each connection is one."""

    def call(address: str) -> int:
        with greeted(address, None, [PROTOCOL, "/", 0, 2, b"a name"]) as (_, answer):
            return answer.status

    async def scenario() -> int:
        route = ChannelRoute("/", lambda _: asyncio.Future())
        async with standing_in("127.0.0.1:0", NO_KEYS, say_ok, route) as port:
            return await asyncio.to_thread(call, f"127.0.0.1:{port}")

    assert uvloop.run(scenario()) == 200


@pytest.mark.parametrize("said", [b"", CHANNEL_PREAMBLE, CHANNEL_PREAMBLE + frame(b"ab")[:-1]])
def test_a_caller_that_never_greets_is_dropped(
    monkeypatch: pytest.MonkeyPatch, said: bytes
) -> None:
    monkeypatch.setattr("weightrelay.net.transport.HANDSHAKE_S", 0.1)

    async def scenario() -> None:
        async with standing_in("127.0.0.1:0", NO_KEYS, say_ok) as port:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                writer.write(said)
                assert await asyncio.wait_for(reader.read(), 50) == b""

    uvloop.run(scenario())


def test_the_wait_for_a_first_byte_counts_towards_the_greeting() -> None:
    async def scenario() -> float:
        left = asyncio.Queue[float]()

        async def serve(connection: socket.socket, _host: str, left_s: float) -> None:
            connection.close()
            left.put_nowait(left_s)

        async with listening("127.0.0.1:0", NO_KEYS, asyncio.Protocol, serve) as port:
            address = ("127.0.0.1", port)
            with socket.create_connection(address) as slow, socket.create_connection(address) as it:
                it.send(CHANNEL_PREAMBLE)
                await left.get()  # So the slow one, which came first, has been accepted.
                await asyncio.sleep(0.2)
                slow.send(CHANNEL_PREAMBLE)
                return await left.get()

    assert uvloop.run(scenario()) < HANDSHAKE_S - 0.15


async def fork_and_exit_in_mid_transfer(folder: str) -> None:
    piece, (wait, keep) = block(0, DATA_BYTES), os.pipe()
    async with real(Path(folder)) as ends:
        for lingers in (False, True):
            sending = asyncio.gather(*(ends.server.send([piece]) for _ in range(5)))
            await ends.client.receive(Batch)
            if (child := os.fork()) == 0:
                os.close(keep)
                if lingers:
                    os.read(wait, 1)
                ends.server.close()
                os._exit(0)
            assert lingers or os.waitpid(child, 0)[1] == 0
            assert [await ends.client.receive(Batch) for _ in range(4)] == [[piece]] * 4
            await sending
        ends.server.close()
        with pytest.raises(Unavailable, match="was lost"):  # The child doesn't keep it open.
            await ends.client.receive(Batch)

    async def for_ever() -> None:
        async with real(Path(folder) / "again") as ends:
            while True:
                await asyncio.gather(ends.server.send([piece]), ends.client.receive(Batch))
                has_begun.set()

    has_begun = threading.Event()
    threading.Thread(target=asyncio.run, args=[for_ever()], daemon=True).start()
    has_begun.wait()


def test_a_trainer_may_fork_and_exit_in_mid_transfer(tmp_path: Path) -> None:
    script = "import asyncio, sys, tests.net.test_pump as it;"
    script += "asyncio.run(it.fork_and_exit_in_mid_transfer(sys.argv[1]))"
    subprocess.run([sys.executable, "-c", script, tmp_path], check=True, timeout=200)
