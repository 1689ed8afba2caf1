"""A connection that carries messages both ways for as long as it lasts: a WebSocket."""

import contextlib
import socket
import struct
from collections.abc import AsyncIterator, Callable, Sequence
from typing import TypeVar

import aiohttp
from aiohttp import web

from weightrelay.errors import Unavailable
from weightrelay.net.access import IS_CURRENT, IS_STILL_ALLOWED
from weightrelay.protocol import messages
from weightrelay.runtime.clock import now_s

T = TypeVar("T")

MAX_FRAME_BYTES = 8 << 20

_BYTE_COUNTS = struct.Struct("120xQQ")  # acknowledged and received, in Linux's `tcp_info`
_IDLE_S, _IDLE_BYTES_PER_S = 3.0, 2000  # room for heartbeats


class Channel:
    """Every method raises Unavailable once the connection has ended."""

    def __init__(
        self,
        connection: aiohttp.ClientWebSocketResponse | web.WebSocketResponse,
        is_trusted: Callable[[], bool],
        is_current: Callable[[], bool],
    ) -> None:
        """It may outlast the other end's certificate, so `is_trusted` is asked at every message.

        Whatever is on its way when it ends is sent again. So if this end has a new certificate,
        and `is_current` is false, it ends at an idle moment, before the old one is retired.
        """
        self._connection = connection
        self._is_trusted, self._is_current = is_trusted, is_current
        self._counted: tuple[float, int] | None = None  # when, and the bytes carried by then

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
        if not self._is_trusted() or (not self._is_current() and self._is_idle()):
            raise Unavailable("the keys have changed since the connection was made")
        return messages.decode(frame.data, kind)

    def is_outdated(self) -> bool:
        """Whether this end has been given a new certificate since the connection was made."""
        return not self._is_current()

    def arrived_bytes(self) -> int:
        """By the kernel's count, which shows progress in the middle of a frame too."""
        return self._delivered_and_arrived_bytes()[1]

    def delivered_bytes(self) -> int:
        """Those that the other end's kernel has acknowledged."""
        return self._delivered_and_arrived_bytes()[0]

    def _is_idle(self) -> bool:
        now, carried_bytes = now_s(), sum(self._delivered_and_arrived_bytes())
        then, before_bytes = self._counted = self._counted or (now, carried_bytes)
        if now - then < _IDLE_S:
            return False
        self._counted = now, carried_bytes
        return carried_bytes - before_bytes < _IDLE_BYTES_PER_S * (now - then)

    def _delivered_and_arrived_bytes(self) -> tuple[int, ...]:
        if plain := self._connection.get_extra_info("socket"):
            with contextlib.suppress(OSError, ValueError):  # uvloop's, if it has just closed
                info = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTE_COUNTS.size)
                return _BYTE_COUNTS.unpack(info)
        return 0, 0


@contextlib.asynccontextmanager
async def accept(request: web.Request, response: web.WebSocketResponse) -> AsyncIterator[Channel]:
    await response.prepare(request)
    try:
        is_trusted = request.get(IS_STILL_ALLOWED, lambda: True)
        yield Channel(response, is_trusted, request.get(IS_CURRENT, lambda: True))
    finally:
        if request.transport:
            reset_on_close(request.transport.get_extra_info("socket"))
            request.transport.abort()


def new_response() -> web.WebSocketResponse:
    return web.WebSocketResponse(autoclose=False, compress=False, max_msg_size=1 << 20)


def reset_on_close(plain: socket.socket | None) -> None:
    """Otherwise the kernel would go on sending pieces that nobody will read."""
    if plain:
        with contextlib.suppress(OSError, ValueError):
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", True, 0))
