"""For servers that stand in for a node, which clients believe only with the protocol's number."""

import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Any

from aiohttp import web

from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.net.compatibility import HEADERS, add_number
from weightrelay.net.keyring import Keyring, Role
from weightrelay.net.opening import Acceptor
from weightrelay.net.transport import listening

Handler = Callable[[Any], Awaitable[web.StreamResponse]]

NUMBER_LINE = "".join(f"{name}: {value}\r\n" for name, value in HEADERS.items()).encode()


def as_a_node(handler: Handler) -> Handler:
    async def handle(request: Any) -> web.StreamResponse:
        request._prepare_hook = partial(add_number, request)
        return await handler(request)

    return handle


@contextlib.asynccontextmanager
async def standing_in(
    address: str, keys: Keyring, handler: Handler, *routes: ChannelRoute
) -> AsyncIterator[int]:
    """Gives the port. `handler` gets every request, and any role may open the channels."""
    server = web.Server(as_a_node(handler), handler_cancellation=True, access_log=None)
    try:
        async with listening(
            address, keys, server, Acceptor(keys, {(*Role,): routes}).serve
        ) as port:
            yield port
    finally:
        await server.shutdown(0.1)


async def say_ok(_: object) -> web.Response:
    return web.Response()


async def send_raw(channel: Channel, frame: bytes) -> None:
    """Bytes that need be no batch."""
    await channel._send(frame or b"\xc1", is_ahead=False)  # The pump has no empty message.
