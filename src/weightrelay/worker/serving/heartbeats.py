"""This module sends blank lines ahead of a wrapped request's reply, to show that the worker lives.

Behind a router, a client can't probe the worker that has its rollout. A frozen worker would hold
that rollout until the router's timeout. See journal/routers.md.
"""

import asyncio
import contextlib
from collections.abc import Awaitable

import msgspec
from aiohttp import web

from weightrelay.client.envelope import HEARTBEAT_S
from weightrelay.client.progress import LINES, End
from weightrelay.errors import WeightRelayError
from weightrelay.net.refusals import STATUS_OF, openai_error

# This is set if the request is wrapped. Its reply must be written to this response.
BEATING = web.RequestKey("beating", web.StreamResponse)

_HEADERS = {"Content-Type": LINES, "X-Accel-Buffering": "no"}  # nginx would hold the lines back.


def ask_for_heartbeats(http: web.Request) -> None:
    http[BEATING] = web.StreamResponse(headers=_HEADERS)


async def with_heartbeats(
    http: web.Request, answering: Awaitable[web.StreamResponse]
) -> web.StreamResponse:
    """Sends heartbeats while `answering` runs. A refusal after the first becomes the last line."""
    if BEATING not in http:
        return await answering
    response = http[BEATING]
    beating = asyncio.create_task(_beat(http, response))
    try:
        return await answering
    except WeightRelayError as error:
        if not response.prepared:
            raise
        status = STATUS_OF.get(type(error), 503)
        end = End(status, msgspec.Raw(msgspec.json.encode(openai_error(status, error))))
        await response.write_eof(msgspec.json.encode(end) + b"\n")
        return response
    finally:
        beating.cancel()


async def _beat(http: web.Request, response: web.StreamResponse) -> None:
    with contextlib.suppress(OSError, RuntimeError):  # The client has gone, or the reply has ended.
        while True:
            await asyncio.sleep(HEARTBEAT_S)
            await response.prepare(http)
            await response.write(b"\n")
