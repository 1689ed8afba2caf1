"""A server's large bodies, read and sent a block at a time."""

import asyncio
import contextlib

from aiohttp import web

from weightrelay.errors import Unavailable
from weightrelay.io.process import metrics

_BLOCK_BYTES = 256 << 10


async def send_bytes(request: web.Request, data: bytes | bytearray) -> web.StreamResponse:
    """TLS encrypts all that it is given at once, so much is given a block at a time."""
    metrics.SENT_BYTES.inc(len(data))
    if len(data) <= _BLOCK_BYTES:
        return web.Response(body=data)
    response = web.StreamResponse(headers={"Content-Length": str(len(data))})
    await response.prepare(request)
    with contextlib.suppress(OSError):
        for start in range(0, len(data), _BLOCK_BYTES):
            await response.write(memoryview(data)[start : start + _BLOCK_BYTES])
    return response


async def read_body(request: web.Request, limit_bytes: int, stalled_s: float = 60.0) -> bytes:
    """aiohttp's own copies a large one three times, and keeps one that is cut short in a cycle."""
    blocks, size_bytes = list[bytes](), 0
    try:
        async with asyncio.timeout(stalled_s) as deadline:
            async for block in request.content.iter_any():
                blocks.append(block)
                if (size_bytes := size_bytes + len(block)) > limit_bytes:
                    raise web.HTTPRequestEntityTooLarge(limit_bytes, size_bytes)
                deadline.reschedule(asyncio.get_running_loop().time() + stalled_s)
        return b"".join(blocks)
    except TimeoutError:
        raise Unavailable("the request's body stopped coming: send it again") from None
    finally:
        blocks.clear()
