"""This module sends random bytes, by which `weightrelay doctor` measures a link's bandwidth."""

import asyncio
import contextlib
import os
from functools import cache

import aiohttp
from aiohttp import web

from weightrelay.errors import Declined, Unavailable
from weightrelay.net.compatibility import HEADERS, check_reply
from weightrelay.net.keyring import Keyring, Role
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import cancel

_STREAMS = 4
_WARM_UP_S, _MEASURE_S = 1.0, 2.0
_LONGEST_S = 6.0


class Filler:
    """This class serves one doctor at a time, so that many at once can't crowd out the versions."""

    def __init__(self) -> None:
        self._room = asyncio.Semaphore(_STREAMS)

    async def get(self, request: web.Request) -> web.StreamResponse:
        if self._room.locked():
            raise Declined("another host is measuring its link")
        response = web.StreamResponse()
        async with self._room:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(_LONGEST_S):
                    await response.prepare(request)
                    while True:
                        await response.write(_noise())
                        await asyncio.sleep(0)
        return response


@cache
def _noise() -> bytes:
    # Like pieces, random bytes gain nothing from a link that compresses.
    return os.urandom(256 << 10)


async def measure_bits_per_s(
    address: str, keys: Keyring, peer: Role, limit_bits_per_s: float
) -> float:
    received_bytes, began_s = 0, now_s()

    async def receive() -> None:
        nonlocal received_bytes
        tls = keys.client_context(peer)
        url, name = f"{'https' if tls else 'http'}://{address}/filler", peer.host_name
        async with (
            aiohttp.ClientSession(headers=HEADERS) as session,
            session.get(url, ssl=tls or True, server_hostname=name if tls else None) as response,
        ):
            check_reply(address, response.headers)
            if response.status != 200:
                raise Declined("it is being measured by another host")
            # The reads grow with the speed, so the count is fine enough for slow and fast links.
            while block := await response.content.read(max(4096, received_bytes >> 8)):
                received_bytes += len(block)
                await asyncio.sleep(began_s + 8 * received_bytes / limit_bits_per_s - now_s())
        raise ConnectionResetError("the connection was lost")

    streams = [asyncio.create_task(receive()) for _ in range(_STREAMS)]
    try:
        await asyncio.wait(streams, timeout=_WARM_UP_S)
        warm_bytes, warm_s = received_bytes, now_s()
        await asyncio.wait(streams, timeout=_MEASURE_S)
        for failed in filter(asyncio.Task.done, streams):
            failed.result()
        return 8 * (received_bytes - warm_bytes) / (now_s() - warm_s)
    except (aiohttp.ClientError, OSError) as error:
        raise Unavailable(f"{address}: {error}") from None
    finally:
        await cancel(streams)
