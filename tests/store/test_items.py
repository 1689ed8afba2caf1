"""Packs to a real store, and single pieces from it."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from unittest.mock import patch

import pytest

from tests.stored import Stored
from weightrelay.codec.pack import Pack
from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, Item, PieceName, encode_piece
from weightrelay.config import Settings, split_address
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.channel import Channel
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.runtime.retries import retry
from weightrelay.runtime.tasks import cancel
from weightrelay.storage import requests

DRAWS = random.Random(1)
STORE, ATTEMPT = "store-1", Attempt(1, 1, 1)


@pytest.fixture(scope="module")
def local(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path_factory.mktemp("items"), 0, 0, Settings()) as local:
        yield local


def as_the_trainer(local: LocalCluster, work: Callable[[Client, str], Awaitable[None]]) -> None:
    async def run() -> None:
        async with Client(local.cluster, Keyring(local.cluster, Role.TRAINER)) as client:
            await work(client, local.address(STORE))

    with patch("weightrelay.net.liveness._QUIET_S", 120):  # A starved store is not given up.
        asyncio.run(run())


def piece(client: Client, index: int, chunks: int = 1) -> tuple[PieceName, bytes]:
    name, coded = PieceName(ATTEMPT, index), [DRAWS.randbytes(500_000) for _ in range(chunks)]
    return name, encode_piece(name, 0, coded, client.keys.sign)


def pack_of(client: Client, index: int, chunks: int = 1) -> Pack:
    return Pack.of(dict([piece(client, index, chunks)]))


async def put(client: Client, address: str, name: PieceName, data: bytes) -> str:
    """As the publisher does, since a store refuses an item that is two seconds late."""
    return await retry(lambda: requests.put(client, address, Pack.of({name: data})), 60)


def test_pieces_come_back_whole_and_each_route_needs_one_connection(local: LocalCluster) -> None:
    async def work(client: Client, address: str) -> None:
        with patch.object(client, "connect", wraps=client.connect) as connect:
            for index, chunks in enumerate([1, 11, 1]):
                name, data = piece(client, index, chunks)
                assert await put(client, address, name, data) == STORE
                assert await requests.get(client, address, name) == data
                with pytest.raises(Corrupt, match="not the trainer's piece"):
                    await put(client, address, PieceName(ATTEMPT, 99), data)
        assert connect.call_count == 2

    as_the_trainer(local, work)


def test_every_piece_of_a_pack_is_kept_unless_one_of_them_is_bad(local: LocalCluster) -> None:
    async def work(client: Client, address: str) -> None:
        async def upload(items: dict[Item, bytes]) -> str:
            return await retry(lambda: requests.put(client, address, Pack.of(items)), 60)

        good = dict[Item, bytes](piece(client, index) for index in (96, 64, 80))
        last = PieceName(ATTEMPT, 80)
        for data, reason in (
            (good[last][:-1], "checksum does not match"),
            (encode_piece(last, 0, [b"unsigned"]), "sign"),
            (piece(client, 81)[1], f"not the trainer's piece {last}"),
        ):
            with pytest.raises(Corrupt, match=reason):
                await upload({**good, last: data})
            assert not any(
                Stored(local.data_dir(STORE) / "attempts" / str(it)).exists() for it in good
            )
        assert await upload(good) == STORE
        local.kill(STORE)
        local.start(STORE)
        for name, data in good.items():
            assert isinstance(name, PieceName)
            assert await requests.get(client, address, name) == data

    as_the_trainer(local, work)


def test_a_store_that_has_restarted_costs_no_request(local: LocalCluster) -> None:
    async def work(client: Client, address: str) -> None:
        name, data = piece(client, 10)
        await put(client, address, name, data)
        await asyncio.gather(*(requests.get(client, address, name) for _ in range(3)))
        local.kill(STORE)
        local.start(STORE)
        assert await requests.get(client, address, name) == data

    as_the_trainer(local, work)


def test_the_reply_to_an_upload_that_was_given_up_answers_no_other(local: LocalCluster) -> None:
    async def work(client: Client, address: str) -> None:
        receive, has_room = requests.receive, asyncio.Event()

        async def never_read_the_last_reply(channel: Channel) -> object:
            if has_room.is_set():
                await asyncio.Future()
            reply = await receive(channel)
            has_room.set()
            return reply

        with patch.object(requests, "receive", never_read_the_last_reply):
            upload = asyncio.ensure_future(requests.put(client, address, pack_of(client, 20)))
            await has_room.wait()
            await cancel([upload])
        with pytest.raises(Corrupt):
            await put(client, address, PieceName(ATTEMPT, 21), bytes(1000))

    as_the_trainer(local, work)


@pytest.mark.parametrize(
    ("size_bytes", "reason"), [(MAX_PIECE_BYTES + 1, "is longer than"), (1000, "as was said")]
)
def test_an_item_takes_no_more_room_than_it_was_given(
    local: LocalCluster, size_bytes: int, reason: str
) -> None:
    async def work(client: Client, address: str) -> None:
        name, data = piece(client, 30)
        false_put = requests.Put.of([(name, size_bytes)])
        with (
            patch.object(requests.Put, "of", lambda _: false_put),
            pytest.raises(Corrupt, match=reason),
        ):
            await put(client, address, name, data)
        assert not Stored(local.data_dir(STORE) / "attempts" / str(name)).exists()

    as_the_trainer(local, work)


@contextlib.asynccontextmanager
async def spoiling(address: str, at_byte: int, *, stalls: bool = False) -> AsyncIterator[str]:
    """A proxy that flips a bit of what is sent, or else drops all from there on."""

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, left: int) -> None:
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while block := bytearray(await source.read(1 << 16)):
                if 0 <= left < len(block):
                    while stalls and await source.read(1 << 16):
                        pass
                    block[left] ^= 1
                left -= len(block)
                sink.write(block)

    async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(*split_address(address))
        await asyncio.gather(carry(reader, far_writer, at_byte), carry(far_reader, writer, -1))

    async with await asyncio.start_server(join, "127.0.0.1") as proxy:
        yield f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"


def test_a_bit_flipped_on_the_way_ends_the_connection(local: LocalCluster) -> None:
    """A store that had read the piece would refuse it as Corrupt."""

    async def work(client: Client, address: str) -> None:
        async with spoiling(address, 3_000_000) as proxy:
            with patch.object(client, "role_at", return_value=Role.STORE):
                assert await put(client, proxy, *piece(client, 40)) == STORE
                with pytest.raises(Unavailable):
                    await requests.put(client, proxy, pack_of(client, 41, 11))

    as_the_trainer(local, work)


def test_an_upload_that_stalls_keeps_no_bytes_once_its_room_is_freed(local: LocalCluster) -> None:
    """Only hanging up frees them."""

    async def work(client: Client, address: str) -> None:
        async with spoiling(address, 3_000_000, stalls=True) as proxy:
            with (
                patch.object(client, "role_at", return_value=Role.STORE),
                pytest.raises(Unavailable, match="connection was lost"),
            ):
                await asyncio.wait_for(requests.put(client, proxy, pack_of(client, 50, 11)), 60)

    as_the_trainer(local, work)
