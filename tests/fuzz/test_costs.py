"""What a message costs a node is bounded by what exists, and not by what the message claims.

Each kind of message comes with every field at its largest, from each role that may send it. The
node's loop must keep turning, and its memory must level off while more of the same comes.
"""

import asyncio
import contextlib
import random
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, get_args

import pytest
from aiohttp import web
from msgspec.structs import replace

from tests.cluster.kit import Trainer, files_of
from tests.fuzz.metered import Metered
from tests.fuzz.values import largest
from tests.net.stand_in import send_raw, standing_in
from tests.ports import reserved_port
from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, PieceName
from weightrelay.codec.placement import MAX_PIECES
from weightrelay.config import Settings
from weightrelay.errors import Forbidden, Unavailable, WeightRelayError
from weightrelay.net.channel import MAX_FRAME_BYTES, Channel, ChannelRoute
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import (
    MAX_FRAME_MESSAGES,
    Block,
    FromSource,
    FromSubscriber,
    Hello,
    Leaving,
    Refusal,
    Request,
    Series,
)
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.messages import Replicate
from weightrelay.protocol.reports import Condition
from weightrelay.protocol.signed_head import HeadQuery
from weightrelay.storage import requests

STORE, RELAY, WORKER = "store-1", "us-relay-1", "us-worker-1"
DEAD = {Role.STORE: "store-3", Role.RELAY: "us-relay-2"}  # whose addresses the test takes over
SUBSCRIBER_FRAME_BYTES = 1 << 20
NOISE_BYTES = 300_000  # less than 100 bytes for each message of a full frame

Send = Callable[[bytes], Awaitable[bool]]


@dataclass
class Fleet:
    local: Metered
    trainer: Trainer
    rng: random.Random

    def head(self) -> Attempt:
        version = max(self.trainer.history)
        paths = (p for n in (1, 2) for p in files_of(self.local, f"store-{n}", version, "manifest"))
        return Manifest(next(paths).read_bytes()).attempt

    def client(self, role: Role) -> Client:
        return Client(self.local.cluster, Keyring(self.local.cluster, role))

    async def assert_levels_off(self, name: str, helping: Callable[[], Awaitable[bool]]) -> None:
        """`helping` returns False if the node has hung up, which frees what it was sent."""
        held_bytes: list[int] = []
        while await helping():
            readings = await asyncio.to_thread(self.local.assert_cheap, [name])
            held_bytes.append(readings[name].held_bytes)
            if held_bytes[1:] and held_bytes[-1] - held_bytes[-2] < NOISE_BYTES:
                return
            assert len(held_bytes) < 8, f"{name} keeps growing: {held_bytes}"

    async def send_every_kind(self, name: str, union: Any, limit_bytes: int, send: Send) -> None:
        """One message may prepare for another, so all kinds first name the same attempt, in both
        orders: one that could be the next, and the head. Then each kind fills frames alone."""
        head, rng = self.head(), self.rng
        samples = [largest(kind, rng) for kind in get_args(union)]

        def naming(attempt: Attempt, message: Any) -> Any:
            named = {"series": Series(attempt), "attempt": attempt, "base": head}
            return replace(message, **{n: it for n, it in named.items() if hasattr(message, n)})

        def following() -> Attempt:
            return Attempt(head.version + 1, head.fence, rng.getrandbits(62))

        def send_many(message: Any, attempt: Callable[[], Attempt]) -> Awaitable[bool]:
            count = min(limit_bytes // (len(messages.encode(message)) + 16), MAX_FRAME_MESSAGES)
            return send(messages.encode([naming(attempt(), message) for _ in range(count)]))

        # The others end a connection.
        mixed = [it for it in samples if not isinstance(it, Block | Refusal | Leaving)]
        for message in mixed:  # A node that hung up on it unread would pass all the rest.
            frame = messages.encode([naming(following(), message)])
            # The first tries may meet connections that had ended already.
            is_taken = await send(frame) or await send(frame) or await send(frame)
            assert is_taken, f"{name} hangs up on one {type(message).__name__}"
        for message in samples:
            await self.assert_levels_off(name, partial(send_many, message, following))
            await send_many(message, lambda: head)
        for order in (mixed, mixed[::-1]):
            for attempt in (following(), head):
                batch = [naming(attempt, message) for message in order]
                if not await send(messages.encode(batch)):  # It has not read the rest.
                    for message in batch:
                        await send(messages.encode([message]))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Metered, Trainer]]:
    with Metered(tmp_path_factory.mktemp("costs"), 1, 1, Settings(cutoff_s=3.0)) as local:
        trainer = Trainer(local, size_bytes=200_000)
        with trainer.publisher:
            trainer.assert_served(trainer.publish(2).number)
            for name in DEAD.values():
                local.kill(name)
            trainer.assert_served(trainer.publish().number)
            yield local, trainer


@pytest.fixture
def fleet(cluster: tuple[Metered, Trainer]) -> Iterator[Fleet]:
    local, trainer = cluster
    local.read_meters()
    yield Fleet(local, trainer, random.Random(0))
    trainer.assert_served(trainer.publish().number)
    local.assert_cheap()


@pytest.mark.parametrize(
    ("name", "role"),
    [
        (STORE, Role.STORE),
        (STORE, Role.RELAY),
        (RELAY, Role.RELAY),
        (RELAY, Role.WORKER),
        (WORKER, Role.WORKER),
    ],
)
def test_a_subscriber_costs_little(fleet: Fleet, name: str, role: Role) -> None:
    last = Request(Series(Attempt(99, 99, 99), compacted=True), 99)
    refusal, address = Refusal(last.series, last.position), fleet.local.address(name)

    async def attack() -> None:
        async with fleet.client(role) as client, contextlib.AsyncExitStack() as stack:
            channel: Channel | None = None

            async def send(frame: bytes) -> bool:
                nonlocal channel
                channel = channel or await stack.enter_async_context(
                    client.connect(address, f"/subscribe/{role}", 30, data_bytes=MAX_PIECE_BYTES)
                )
                try:
                    await send_raw(channel, frame)
                    await channel.send([last])
                    while refusal not in (told := await channel.receive(list[FromSource])):
                        if Leaving() in told:
                            raise Unavailable("it will say no more")
                except (Unavailable, ConnectionError):
                    channel = None
                return channel is not None

            await fleet.send_every_kind(name, FromSubscriber, SUBSCRIBER_FRAME_BYTES, send)

    asyncio.run(attack())


@contextlib.asynccontextmanager
async def listening(
    fleet: Fleet, address: str, role: Role, subscriber: str
) -> AsyncIterator[asyncio.Queue[Channel]]:
    """As a source in that role. It gives the subscriptions of nodes of the subscriber's role."""
    opened = asyncio.Queue[Channel]()

    async def handle(request: web.BaseRequest) -> web.StreamResponse:
        return web.Response(status=200 if request.path == "/readyz" else 503)

    async def keep_open(connection: Channel) -> None:
        opened.put_nowait(connection)
        await asyncio.Future()

    route = ChannelRoute(f"/subscribe/{fleet.local.hosts[subscriber].role}", keep_open)
    async with standing_in(address, Keyring(fleet.local.cluster, role), handle, route):
        yield opened


async def is_handled(frame: bytes, connection: Channel) -> bool:
    """A metered node sends an empty batch back once it is done with the frames before it."""
    with contextlib.suppress(Unavailable):
        await send_raw(connection, frame)
        await connection.send([])
        while await connection.receive(list[object]):
            pass
        return True
    return False


@pytest.mark.parametrize(
    ("name", "role"),
    [
        (STORE, Role.STORE),
        (RELAY, Role.STORE),
        (RELAY, Role.RELAY),
        (WORKER, Role.RELAY),
        (WORKER, Role.WORKER),
    ],
)
def test_a_source_costs_little(fleet: Fleet, name: str, role: Role) -> None:
    local = fleet.local
    address = local.address(DEAD[role]) if role in DEAD else f"127.0.0.1:{reserved_port()}"

    async def attack() -> None:
        async with (
            listening(fleet, address, role, name) as opened,
            fleet.client(Role.WORKER) as client,
            contextlib.AsyncExitStack() as greeting,
        ):
            connections: list[Channel] = []

            async def send(frame: bytes) -> bool:
                while len(connections) < (2 if name == STORE else 1):  # Both stores subscribe.
                    if role is Role.WORKER:  # A peer subscribes back to whoever greets it.
                        await greeting.aclose()
                        call = client.connect(local.address(name), "/subscribe/worker", 30)
                        await (await greeting.enter_async_context(call)).send([Hello(address)])
                    connections.append(await opened.get())
                connections[:] = [it for it in connections if await is_handled(frame, it)]
                return bool(connections)

            await fleet.send_every_kind(name, FromSource, MAX_FRAME_BYTES, send)

    asyncio.run(attack())


NUMBER, ATTEMPT = "9" * 19, Attempt((1 << 63) - 1, (1 << 63) - 1, (1 << 63) - 1)
READS = [f"GET /manifests/{ATTEMPT}", f"GET /chunks/{ATTEMPT}/{'9' * 9}"]
REPORTS = ["GET /report", f"GET /history/{NUMBER}/9999"]
# Each with the type of its body. The trainer's own routes are left out, as it may do anything.
ROUTES: dict[tuple[str, Role], dict[str, Any]] = {
    (STORE, Role.STORE): {
        **dict.fromkeys([*READS, *REPORTS]),
        **dict.fromkeys([f"GET /notifications/{NUMBER}", f"GET /room/{NUMBER}", "POST /head"]),
        "POST /replicate": Replicate,
        "POST /confirm": Entry,
    },
    (RELAY, Role.RELAY): dict.fromkeys(REPORTS),
    (RELAY, Role.WORKER): {
        **dict.fromkeys(READS),
        "POST /head": HeadQuery,
        "POST /goodbye": Condition,
    },
}


@pytest.mark.parametrize(("name", "role"), ROUTES)
def test_a_request_costs_little(fleet: Fleet, name: str, role: Role) -> None:
    async def ask(client: Client, route: str, kind: Any) -> None:
        method, path = route.split()
        body = messages.encode(largest(kind, fleet.rng)) if kind else None
        try:
            await client.request(fleet.local.address(name), method, path, body, timeout_s=1.0)
        except WeightRelayError as error:  # Its handler refuses, or rightly waits.
            is_unhandled = isinstance(error, Forbidden) or re.search("HTTP 40[45]", str(error))
            assert not is_unhandled, f"{route} reaches no handler: {error}"

    async def helping() -> bool:
        async with fleet.client(role) as client:
            routes = [*ROUTES[name, role].items()] * 4
            await asyncio.gather(*(ask(client, route, kind) for route, kind in routes))
        return True

    asyncio.run(fleet.assert_levels_off(name, helping))


@pytest.mark.parametrize("role", [Role.TRAINER, Role.OPERATOR])
def test_a_read_of_one_piece_costs_little(fleet: Fleet, role: Role) -> None:
    address, head = fleet.local.address(STORE), fleet.head()
    bitmaps = [b"", largest(requests.Get, fleet.rng).chunks]  # for all of it, and for an excerpt
    names = [
        PieceName(attempt, index, compacted)
        for attempt in (ATTEMPT, head)
        for index in (0, MAX_PIECES - 1)
        for compacted in (False, True)
    ]

    async def ask(client: Client, name: PieceName, chunks: bytes) -> None:
        with contextlib.suppress(WeightRelayError, TimeoutError):  # It refuses, or rightly waits.
            await asyncio.wait_for(requests.get(client, address, name, chunks), 1.0)

    async def helping() -> bool:
        async with fleet.client(role) as client:
            for chunks in bitmaps:
                # A store that refused every read would pass all the rest.
                assert await requests.get(client, address, PieceName(head, 0), chunks)
                await asyncio.gather(*(ask(client, name, chunks) for name in names * 4))
        return True

    asyncio.run(fleet.assert_levels_off(STORE, helping))
