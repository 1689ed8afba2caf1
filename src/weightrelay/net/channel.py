"""A connection that carries messages both ways for as long as it lasts: a WebSocket."""

import contextlib
import socket
import struct
from collections.abc import AsyncIterator, Callable, Sequence
from typing import TypeVar

import aiohttp
from aiohttp import web

from weightrelay.errors import Unavailable
from weightrelay.net.access import IS_STILL_ALLOWED
from weightrelay.protocol import messages

T = TypeVar("T")

MAX_FRAME_BYTES = 8 << 20

_BYTES_RECEIVED = struct.Struct("128xQ")  # in Linux's `tcp_info`


class Channel:
    """Every method raises Unavailable once the connection has ended."""

    def __init__(
        self,
        connection: aiohttp.ClientWebSocketResponse | web.WebSocketResponse,
        is_trusted: Callable[[], bool],
    ) -> None:
        """It may outlast the other end's certificate, so `is_trusted` is asked at every message."""
        self._connection = connection
        self._is_trusted = is_trusted

    async def send(self, batch: Sequence[object]) -> None:
        """Waits while the other end is slow to read."""
        try:
            await self._connection.send_bytes(messages.encode(batch))
        except (aiohttp.ClientError, OSError):
            raise Unavailable("the connection was lost") from None

    async def receive(self, kind: type[T]) -> T:
        frame = await self._connection.receive()
        if frame.type is not aiohttp.WSMsgType.BINARY:
            raise Unavailable("the connection was lost")
        if not self._is_trusted():
            raise Unavailable("the keys have changed since the connection was made")
        return messages.decode(frame.data, kind)

    def arrived_bytes(self) -> int:
        """By the kernel's count, which shows progress in the middle of a frame too."""
        if plain := self._connection.get_extra_info("socket"):
            with contextlib.suppress(OSError):
                info = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_RECEIVED.size)
                return int(_BYTES_RECEIVED.unpack(info)[0])
        return 0


@contextlib.asynccontextmanager
async def accept(request: web.Request, response: web.WebSocketResponse) -> AsyncIterator[Channel]:
    await response.prepare(request)
    try:
        yield Channel(response, request.get(IS_STILL_ALLOWED, lambda: True))
    finally:
        if request.transport:
            reset_on_close(request.transport.get_extra_info("socket"))
            request.transport.abort()


def new_response() -> web.WebSocketResponse:
    return web.WebSocketResponse(autoclose=False, compress=False, max_msg_size=1 << 20)


def reset_on_close(plain: socket.socket | None) -> None:
    """Otherwise the kernel would go on sending pieces that nobody will read."""
    if plain:
        with contextlib.suppress(OSError):
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", True, 0))
