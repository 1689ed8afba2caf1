"""For servers that stand in for a node, which clients believe only with the protocol's number."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from aiohttp import web

from weightrelay.net.compatibility import HEADERS, add_number

Handler = Callable[[Any], Awaitable[web.StreamResponse]]

NUMBER_LINE = "".join(f"{name}: {value}\r\n" for name, value in HEADERS.items()).encode()


def as_a_node(handler: Handler) -> Handler:
    async def handle(request: Any) -> web.StreamResponse:
        request._prepare_hook = partial(add_number, request)
        return await handler(request)

    return handle
