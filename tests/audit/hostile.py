"""What a node or a client in the wrong hands sends, with no keys but its own role's.

Each message is within the protocol's limits. It is no error here if the other side hangs up on it.
"""

import asyncio
import contextlib

import aiohttp

from weightrelay.codec.piece import Attempt
from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import Due, Hello, Series, Stalled, StandingRequest
from weightrelay.protocol.log import LogState
from weightrelay.protocol.signed_head import HeadAnswer, HeadQuery

EVERY_PIECE = b"\xff" * (1 << 16)
REFUSALS = (WeightRelayError, aiohttp.ClientError, OSError, TimeoutError)


async def _send(r, role, node, path, frame, hold_s=2):
    async with Client(r.c.cluster, Keyring(r.c.cluster, role)) as client:
        with contextlib.suppress(*REFUSALS):
            async with client.connect(r.c.address(node), path, 10, data_bytes=1 << 30) as channel:
                await channel.send(frame)
                await asyncio.sleep(hold_s)


async def ask_for_everything(r, store):
    """A relay asks for half a million pieces of a version that doesn't exist."""
    series = Series(Attempt(999, 1, 1), compacted=True)
    frame = [StandingRequest(series, EVERY_PIECE), Due(series, EVERY_PIECE)] * 4
    await _send(r, Role.RELAY, store, "/subscribe/relay", frame)


async def claim_to_be_stalled(r, relays):
    """A worker says that it lacks half a million pieces of the head."""
    async with Client(r.c.cluster, Keyring(r.c.cluster, Role.WORKER)) as client:
        query = messages.encode(HeadQuery(b"n" * 32, 0, True))
        reply = await client.request(r.c.address(relays[0]), "POST", "/head", query, timeout_s=10)
    head = messages.decode(messages.decode(reply, HeadAnswer).head.state, LogState).head
    frame = [Stalled(Series(head.attempt), EVERY_PIECE)]
    await asyncio.gather(*(_send(r, Role.WORKER, it, "/subscribe/worker", frame) for it in relays))


async def join_many_times(r, relays, count, hold_s):
    """One worker takes many seats, and feeds nobody."""
    await asyncio.gather(
        *(
            _send(r, Role.WORKER, relay, "/subscribe/worker", [Hello(f"127.0.0.1:{n + 1}")], hold_s)
            for relay in relays
            for n in range(count)
        )
    )


async def post(r, worker, path, body, limit_s):
    """A client with an API key, which hangs up after `limit_s`."""
    with contextlib.suppress(*REFUSALS):
        async with r.http.post(
            r.c.url(worker) + path,
            data=body,
            headers=r.key,
            ssl=r.tls,
            timeout=aiohttp.ClientTimeout(limit_s),
        ) as reply:
            await reply.read()


async def trickle():
    """A body that never ends."""
    while True:
        yield b" "
        await asyncio.sleep(1)


def nested(megabytes):
    padding = b"[[[[[[[]]]]]]]," * (megabytes * 10**6 // 15)
    return b'{"prompt": "hi", "min_weights_version": 99, "metadata": [%b[]]}' % padding
