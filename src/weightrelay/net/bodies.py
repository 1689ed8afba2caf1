"""A server's large bodies, read and sent a block at a time."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable

from aiohttp import web

from weightrelay.errors import Unavailable, WeightRelayError
from weightrelay.runtime import metrics


async def send_blocks(
    request: web.Request, blocks: AsyncGenerator[tuple[memoryview, bool], None]
) -> web.StreamResponse:
    """An error before the first block is the reply. After that, the reply can only be cut short."""
    async with contextlib.aclosing(blocks):
        block, is_last = await anext(blocks)
        metrics.SENT_BYTES.inc(len(block))
        if is_last:
            return web.Response(body=bytes(block))
        response = web.StreamResponse()
        await response.prepare(request)
        try:
            await response.write(block)
            async for block, _ in blocks:
                metrics.SENT_BYTES.inc(len(block))
                await response.write(block)
        except (WeightRelayError, OSError):
            if request.transport:
                request.transport.abort()
        return response


async def read_body(
    request: web.Request,
    limit_bytes: int,
    stalled_s: float = 60.0,
    take_room: Callable[[int], None] = lambda _: None,
) -> bytes:
    """aiohttp's own copies a large one three times, and keeps one that is cut short in a cycle."""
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
