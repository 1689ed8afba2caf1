"""This module reads a large request body, a block at a time."""

import asyncio
from collections.abc import Callable

from aiohttp import web

from weightrelay.errors import Unavailable


async def read_body(
    request: web.Request,
    limit_bytes: int,
    stalled_s: float = 60.0,
    take_room: Callable[[int], None] = lambda _: None,
) -> bytes:
    """Reads a body. aiohttp's own reader copies a large body three times, and keeps a truncated
    body alive in a reference cycle."""
    blocks, size_bytes = list[bytes](), 0
    try:
        async with asyncio.timeout(stalled_s) as deadline:
            async for block in request.content.iter_any():
                blocks.append(block)
                if (size_bytes := size_bytes + len(block)) > limit_bytes:
                    raise web.HTTPRequestEntityTooLarge(limit_bytes, size_bytes)
                take_room(len(block))
                deadline.reschedule(asyncio.get_running_loop().time() + stalled_s)
        return b"".join(blocks)
    except TimeoutError:
        raise Unavailable("the request's body stopped coming: send it again") from None
    finally:
        blocks.clear()
