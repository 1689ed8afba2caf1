"""This module defines a *channel*, a connection that carries batches of messages both ways.

A batch is one message of the pump (`pump.py`). Its head is the batch in MessagePack. If the batch
ends with messages whose field `data` is a memoryview, as a `Block`'s is, then each such field
travels as a body, which neither end copies. A batch can have 32 bodies.
"""

import contextlib
import socket
import struct
from collections.abc import Awaitable, Callable, Sequence
from itertools import takewhile
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from weightrelay.errors import Corrupt, Unavailable
from weightrelay.net.pump import Connection, moved_bytes
from weightrelay.net.transport import use_bbr
from weightrelay.protocol import messages
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.waiting import Notifier

T = TypeVar("T")

# These limit a batch without its `data`.
MAX_FRAME_BYTES, MAX_CALLER_FRAME_BYTES = 8 << 20, 1 << 20

# These are the acknowledged and received bytes in Linux's `tcp_info`.
_BYTE_COUNTS = struct.Struct("120xQQ")
_SO_MAX_PACING_RATE = 47
_IDLE_S, _IDLE_BYTES_PER_S = 3.0, 2000  # A channel with only heartbeats counts as idle.


class Channel:
    """This is one end of a channel. Sending and receiving raise Unavailable once it has ended."""

    def __init__(
        self,
        connection: Connection,
        host: str,
        is_trusted: Callable[[], bool],
        is_current: Callable[[], bool],
    ) -> None:
        """Wraps a connection. `is_trusted` is asked at every message, since the connection may
        outlast the other end's certificate.

        Whatever is in flight when a channel ends must be sent again. So if this end has a new
        certificate, and `is_current` is false, the channel ends at an idle moment, before the old
        certificate is retired.
        """
        self.host = host  # This is the other end's host.
        self._connection = connection
        self.sockets = [connection.socket]  # A simulated channel has none.
        self._is_trusted, self._is_current = is_trusted, is_current
        # This is the time of the last count, and the bytes carried by then.
        self._counted: tuple[float, int] | None = None
        self._news = Notifier()
        connection.on_news = self._news.announce

    async def send(self, batch: Sequence[object]) -> None:
        """Queues the whole batch, and then waits while the other end is slow (backpressure)."""
        tail: list[Any] = [*takewhile(_fills_a_body, reversed(batch))][::-1]
        emptied = (replace(message, data=b"") for message in tail)
        head = messages.encode([*batch[: len(batch) - len(tail)], *emptied])
        await self._send(head, *(message.data for message in tail), is_ahead=False)

    async def send_ahead(self, batch: Sequence[object]) -> None:
        """Sends a small batch ahead of what `send` has queued. Nothing overtakes such a batch."""
        await self._send(messages.encode(batch), is_ahead=True)

    async def receive(self, kind: type[T]) -> T:
        try:
            while not (message := self._connection.take()):
                await self._news.next()
        except ConnectionError as error:
            self.close()
            raise Unavailable(str(error)) from None
        if not self._is_trusted() or (not self._is_current() and self._is_idle()):
            raise Unavailable("the keys have changed since the connection was made")
        head, bodies = message
        batch = messages.decode(head, kind)
        for index, body in enumerate(bodies, -len(bodies)):
            if not (isinstance(batch, list) and len(batch) >= -index and _has_data(batch[index])):
                raise Corrupt("it has sent data with a message that takes none")
            batch[index] = replace(batch[index], data=body)
        return batch

    def allow_data(self, size_bytes: int) -> None:
        """Limits `data`. A batch with more ends the connection before the excess is read."""
        self._connection.allow_bodies(max(size_bytes, 1))

    def close(self) -> None:
        """Closes the channel, and drops unsent data. Whoever opened or accepted it calls this."""
        self._connection.close()

    def is_outdated(self) -> bool:
        """Returns whether this end has got a new certificate since the connection was made."""
        return not self._is_current()

    def use_for_link(self) -> None:
        """Switches to BBR, which tolerates loss on the link but only costs CPU in a region."""
        use_bbr(self._connection.socket)

    def set_pace(self, bytes_per_s: float) -> None:
        """Rate-limits what this end sends. Infinity lifts the limit."""
        rate = struct.pack("Q", int(min(max(bytes_per_s, 1), (1 << 64) - 1)))
        with contextlib.suppress(OSError):  # The socket has just been closed.
            self._connection.socket.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, rate)

    def arrived_bytes(self) -> int:
        """Returns the kernel's count of received bytes, which grows within a frame too."""
        return self._delivered_and_arrived_bytes()[1]

    def delivered_bytes(self) -> int:
        """Returns the bytes that the other end's kernel has acknowledged."""
        return self._delivered_and_arrived_bytes()[0]

    def pending_bytes(self) -> int:
        """Returns the bytes of `data` that have arrived, and that `receive` has yet to return."""
        return self._connection.pending_bytes()

    async def _send(self, head: bytes, *bodies: memoryview, is_ahead: bool) -> None:
        try:
            self._connection.send(head, *bodies, is_ahead=is_ahead)
            while not self._connection.has_room(is_ahead):
                await self._news.next()
        except ConnectionError as error:
            raise Unavailable(str(error)) from None

    def _is_idle(self) -> bool:
        now, carried_bytes = now_s(), sum(self._delivered_and_arrived_bytes())
        then, before_bytes = self._counted = self._counted or (now, carried_bytes)
        if now - then < _IDLE_S:
            return False
        self._counted = now, carried_bytes
        return carried_bytes - before_bytes < _IDLE_BYTES_PER_S * (now - then)

    def _delivered_and_arrived_bytes(self) -> tuple[int, ...]:
        if (plain := self._connection.socket).fileno() < 0:
            return 0, 0
        info = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTE_COUNTS.size)
        counts = _BYTE_COUNTS.unpack(info.ljust(_BYTE_COUNTS.size, b"\0"))
        # A channel begins with a greeting, so zeros mean that this kernel doesn't count.
        return counts if any(counts) else moved_bytes(plain)


def _has_data(message: object) -> bool:
    return isinstance(getattr(message, "data", None), memoryview)


def _fills_a_body(message: Any) -> bool:
    return _has_data(message) and len(message.data) > 0


class ChannelRoute(NamedTuple):
    """This is a route at which callers open a channel, which lasts as long as `handler`."""

    path: str
    handler: Callable[[Channel], Awaitable[None]]
    data_bytes: int = 0  # This is the longest `data` that a caller may send.
    # If this raises, the caller is refused with that error.
    check: Callable[[], None] = lambda: None
