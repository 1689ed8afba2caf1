"""What users of a channel may rely on, whether it is the pump's or the simulator's stand-in."""

import asyncio
import contextlib
import random
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
import uvloop

from tests.net.stand_in import say_ok, standing_in
from tests.simulation.wire import Socket
from tests.simulation.world import Process
from weightrelay.codec.piece import Attempt
from weightrelay.config import Cluster, Security
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.net.authority import Authority
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import Announcement, Block, FromSource, Ping, Series

SERIES, DATA_BYTES = Series(Attempt(1, 1, 1)), 4 << 20
Batch = list[FromSource]


@dataclass
class Ends:
    server: Channel
    client: Channel
    switch: Callable[[], object]  # Both get new certificates,
    retire: Callable[[], object]  # and then stop trusting the old.


@contextlib.asynccontextmanager
async def real(folder: Path | None) -> AsyncIterator[Ends]:
    security = Security(keys_dir=str(folder / "keys")) if folder else Security()
    cluster = Cluster(cluster="c", etcd=["127.0.0.1:1"], security=security, stores=[])
    if folder:
        Authority(cluster).create()
    keys, accepted = Keyring(cluster, Role.WORKER), asyncio.Future[Channel]()

    async def keep_open(channel: Channel) -> None:
        accepted.set_result(channel)
        await asyncio.Future()

    def rotate(*stages: Callable[[Authority], None]) -> None:
        for stage in stages:
            stage(Authority(cluster))
        keys.renew()

    route, client = ChannelRoute("/", keep_open, DATA_BYTES), Client(cluster, keys)
    async with (
        standing_in("127.0.0.1:0", keys, say_ok, route) as port,
        client.connect(f"127.0.0.1:{port}", "/", 60, data_bytes=DATA_BYTES) as opened,
    ):
        yield Ends(
            await accepted,
            opened,
            lambda: rotate(Authority.add_generation, Authority.issue),
            lambda: rotate(Authority.retire),
        )


@contextlib.asynccontextmanager
async def simulated(_folder: Path) -> AsyncIterator[Ends]:
    wire = Mock(sockets=defaultdict(dict), tamper=lambda _, message: [message])
    wire.network.send = lambda _from, _to, *action: asyncio.get_running_loop().call_soon(*action)
    wire.generations = [1]
    process = Process("node", random.Random(0))
    ends: Any = [Socket(wire, process, is_server=is_server) for is_server in (True, False)]
    ends[1].other, ends[0].other = ends
    yield Ends(
        ends[0], ends[1], lambda: wire.generations.append(2), lambda: wire.generations.pop(0)
    )


KINDS: dict[str, Callable[[Path], contextlib.AbstractAsyncContextManager[Ends]]] = {
    "simulated": simulated,
    "plain": lambda _: real(None),
    "tls": real,
}
Run = Callable[[Callable[[Ends], Awaitable[None]]], None]


@pytest.fixture(params=KINDS)
def run(request: pytest.FixtureRequest, tmp_path: Path) -> Run:
    async def with_ends(scenario: Callable[[Ends], Awaitable[None]]) -> None:
        async with asyncio.timeout(200), KINDS[request.param](tmp_path) as ends:
            await scenario(ends)

    return lambda scenario: uvloop.run(with_ends(scenario))


def block(position: int, size_bytes: int) -> Block:
    return Block(SERIES, position, memoryview(random.Random(position).randbytes(size_bytes)), True)


def test_batches_arrive_whole_and_in_order_both_ways_and_nothing_overtakes_one_sent_ahead(
    run: Run,
) -> None:
    edges = [0, 1, 16381, 16382, 16383, 2 * 16382, 1 << 17, DATA_BYTES]
    sizes = [*edges, *(round(2 ** random.Random(n).uniform(0, 20)) for n in range(60))]

    async def send(end: Channel) -> None:
        for n, size_bytes in enumerate(sizes):
            await end.send_ahead([Announcement(SERIES, bytes(size_bytes % 40_000))])
            await end.send([Ping(), block(n, size_bytes)])

    async def receive(end: Channel) -> None:
        ahead = in_order = 0
        while in_order < len(sizes):
            if isinstance((batch := await end.receive(Batch))[0], Announcement):
                assert batch == [Announcement(SERIES, bytes(sizes[ahead] % 40_000))]
                ahead += 1
            else:
                assert batch == [Ping(), block(in_order, sizes[in_order])]
                in_order += 1
                assert in_order <= ahead
        assert end.pending_bytes() == 0

    @run
    async def _(ends: Ends) -> None:
        both = ends.server, ends.client
        await asyncio.gather(*map(send, both), *map(receive, both))


def test_a_pack_s_pieces_arrive_in_buffers_of_their_own_while_heartbeats_overtake_them(
    tmp_path: Path,
) -> None:
    sizes = [1, 16381, 16382, 16383, 2 * 16382, 1 << 17]
    rng = random.Random(0)
    packs = [[block(n, rng.choice(sizes)) for n in range(count)] for count in (2, 32, 7, 32, 3)]

    async def talk(ends: Ends) -> None:
        sending = asyncio.gather(*map(ends.server.send, packs))
        received: list[list[Any]] = []
        while len(received) < len(packs):
            await ends.server.send_ahead([Ping()])
            if (batch := await ends.client.receive(Batch)) != [Ping()]:
                received.append(batch)
        await sending
        assert received == packs
        assert all(len(memoryview(it.data.obj)) == len(it.data) for it in received[1])
        assert ends.client.pending_bytes() == 0

    async def scenario() -> None:
        async with real(tmp_path) as ends:
            await talk(ends)

    uvloop.run(scenario())


def test_the_counts_agree_and_add_under_two_thousandths_to_a_piece(run: Run) -> None:
    @run
    async def _(ends: Ends) -> None:
        before_bytes = ends.client.arrived_bytes()
        await asyncio.gather(ends.server.send([block(0, DATA_BYTES)]), ends.client.receive(Batch))
        assert DATA_BYTES < ends.client.arrived_bytes() - before_bytes < 1.002 * DATA_BYTES
        while ends.server.delivered_bytes() < ends.client.arrived_bytes():
            await asyncio.sleep(0.01)
        assert ends.server.delivered_bytes() == ends.client.arrived_bytes()


@pytest.mark.parametrize("closer", ["server", "client"])
def test_a_reset_ends_every_call_at_both_ends(run: Run, closer: str) -> None:
    @run
    async def _(ends: Ends) -> None:
        waiting = {
            it: asyncio.ensure_future(it.receive(Batch)) for it in (ends.server, ends.client)
        }
        await asyncio.sleep(0)
        getattr(ends, closer).close()
        for end, receiving in waiting.items():
            with pytest.raises(Unavailable):
                await receiving
            for send in (end.send, end.send_ahead):
                with pytest.raises(Unavailable):
                    await send([Ping()])


def test_a_frozen_reader_loses_nothing_even_if_the_calls_that_it_held_up_are_cancelled(
    run: Run,
) -> None:
    @run
    async def _(ends: Ends) -> None:
        blocks = [block(n, 1 << 20) for n in range(30)]
        calls = [ends.client.receive(Batch), *(ends.server.send([it]) for it in blocks)]
        tasks = [asyncio.ensure_future(call) for call in calls]
        await asyncio.sleep(0)
        for task in tasks:
            task.cancel()
        while ends.client.arrived_bytes() < 3 << 20:
            await asyncio.sleep(0.01)
        assert [await ends.client.receive(Batch) for _ in blocks] == [[it] for it in blocks]


def test_a_batch_of_another_kind_is_corrupt(run: Run) -> None:
    @run
    async def _(ends: Ends) -> None:
        await ends.server.send([block(0, 10)])
        with pytest.raises(Corrupt):
            await ends.client.receive(list[Ping])


def test_it_outlasts_a_switch_of_keys_but_not_their_retirement(run: Run, tmp_path: Path) -> None:
    @run
    async def _(ends: Ends) -> None:
        both = ends.server, ends.client
        has_keys = not isinstance(ends.server, Channel) or (tmp_path / "keys").exists()
        assert not any(end.is_outdated() for end in both)
        if has_keys:
            ends.switch()
            for end in both * 2:
                assert end.is_outdated()
                await end.send([Ping()])
            assert [await end.receive(Batch) for end in both] == [[Ping()]] * 2
            ends.retire()
            for end in both:
                with pytest.raises(Unavailable, match="keys have changed"):
                    await end.receive(Batch)
