"""Carries batches of messages both ways, on one connection or several, for as long as it lasts.

A batch is one message of the pump. Its head is the batch in MessagePack. If the batch's last
message has a field `data` that is a memoryview, as a `Block` has, then that travels as the body,
which neither end copies.
"""

import contextlib
import socket
import struct
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from weightrelay.errors import Corrupt, Unavailable
from weightrelay.net.pump import Connection, Message
from weightrelay.net.transport import use_bbr
from weightrelay.protocol import messages
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.waiting import Notifier

T = TypeVar("T")

# Of a batch without its `data`.
MAX_FRAME_BYTES, MAX_CALLER_FRAME_BYTES = 8 << 20, 1 << 20

_BYTE_COUNTS = struct.Struct("120xQQ")  # acknowledged and received, in Linux's `tcp_info`
_SO_MAX_PACING_RATE = 47
_IDLE_S, _IDLE_BYTES_PER_S = 3.0, 2000  # room for heartbeats
# Before a head on a stripe: how many batches had been sent in order, and how many ahead.
_PLACE = struct.Struct("<QQ")


class Channel:
    """Sending and receiving raise Unavailable once any of its connections has ended."""

    def __init__(
        self,
        connections: Sequence[Connection],
        host: str,
        is_trusted: Callable[[], bool],
        is_current: Callable[[], bool],
    ) -> None:
        """Of several connections, the first is for `send_ahead`, and the others are stripes.

        It may outlast the other end's certificate, so `is_trusted` is asked at every message.

        Whatever is on its way when it ends is sent again. So if this end has a new certificate,
        and `is_current` is false, it ends at an idle moment, before the old one is retired.
        """
        self.host = host  # of the other end
        self._connections = connections
        self._first, *self._stripes = connections
        self.width = max(1, len(self._stripes))  # how many connections `send` uses
        self.sockets = [connection.socket for connection in connections]
        self._is_trusted, self._is_current = is_trusted, is_current
        self._counted: tuple[float, int] | None = None  # when, and the bytes carried by then
        self._sent_in_order = self._sent_ahead = self._taken_in_order = self._taken_ahead = 0
        self._early: dict[Connection, Message] = {}  # a stripe's next, until it is its turn
        self._news = Notifier()
        for connection in connections:
            connection.on_news = self._news.announce

    async def send(self, batch: Sequence[object]) -> None:
        """Queues it whole, and then waits while the other end is slow to read."""
        last: Any = batch[-1] if batch else None
        data = getattr(last, "data", None)
        if isinstance(data, memoryview):
            head = messages.encode([*batch[:-1], replace(last, data=b"")])
        else:
            head, data = messages.encode(batch), b""
        try:
            connection = self._first
            if self._stripes:
                connection = self._least_busy_stripe()
                head = _PLACE.pack(self._sent_in_order, self._sent_ahead) + head
            connection.send(head, data)
            self._sent_in_order += 1
            await self._until_room(self._stripes[: self.width] or [self._first])
        except ConnectionError as error:
            raise Unavailable(str(error)) from None

    async def send_ahead(self, batch: Sequence[object]) -> None:
        """For a small batch. It overtakes what `send` has queued, and nothing overtakes it."""
        try:
            self._first.send(messages.encode(batch), is_ahead=True)
            self._sent_ahead += 1
            await self._until_room([self._first], is_ahead=True)
        except ConnectionError as error:
            raise Unavailable(str(error)) from None

    async def receive(self, kind: type[T]) -> T:
        try:
            while not (message := self._take()):
                await self._news.next()
        except ConnectionError as error:
            self.close()  # The other connections end with it.
            raise Unavailable(str(error)) from None
        if not self._is_trusted() or (not self._is_current() and self._is_idle()):
            raise Unavailable("the keys have changed since the connection was made")
        head, data = message
        batch = messages.decode(head, kind)
        if data is not None:
            if not (isinstance(batch, list) and batch and _has_data(batch[-1])):
                raise Corrupt("it has sent data with a message that takes none")
            batch[-1] = replace(batch[-1], data=data)
        return batch

    def close(self) -> None:
        """What is unsent is dropped. Whoever opened or accepted it does this at the end."""
        for connection in self._connections:
            connection.close()
        self._early.clear()

    def is_outdated(self) -> bool:
        """Whether this end has been given a new certificate since the connection was made."""
        return not self._is_current()

    def use_for_link(self) -> None:
        """Across the link, BBR rides out loss. Within a region it would only cost CPU."""
        for each in self.sockets:
            use_bbr(each)

    def set_pace(self, bytes_per_s: float) -> None:
        """Limits what this end sends, over its present `width`. Infinity lifts the limit."""
        share = struct.pack("Q", int(min(max(bytes_per_s / self.width, 1), (1 << 64) - 1)))
        for each in self.sockets:
            with contextlib.suppress(OSError):  # It has just been closed.
                each.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, share)

    def arrived_bytes(self) -> int:
        """By the kernel's count, which shows progress in the middle of a frame too."""
        return self._delivered_and_arrived_bytes()[1]

    def delivered_bytes(self) -> int:
        """Those that the other end's kernel has acknowledged."""
        return self._delivered_and_arrived_bytes()[0]

    def pending_bytes(self) -> int:
        """Of `data` that has arrived, whole or in part, and that `receive` has yet to give."""
        early_bytes = sum(len(data or b"") for _, data in self._early.values())
        return early_bytes + sum(connection.pending_bytes() for connection in self._connections)

    def _least_busy_stripe(self) -> Connection:
        """Equals take turns, so that each one's congestion window stays open."""
        used = self._stripes[: self.width]
        turn = self._sent_in_order % len(used)
        return min(used[turn:] + used[:turn], key=lambda stripe: stripe.backlog(False)[0])

    async def _until_room(self, among: Sequence[Connection], is_ahead: bool = False) -> None:
        while not any(connection.backlog(is_ahead)[1] for connection in among):
            await self._news.next()

    def _take(self) -> Message | None:
        for stripe in self._stripes:
            if message := self._early.pop(stripe, None) or stripe.take():
                head, data = message
                if len(head) < _PLACE.size:
                    raise Corrupt("it has sent a batch without its place in the order")
                in_order, ahead = _PLACE.unpack_from(head)
                if in_order == self._taken_in_order and ahead <= self._taken_ahead:
                    self._taken_in_order += 1
                    return head[_PLACE.size :], data
                self._early[stripe] = message
        if message := self._first.take():
            self._taken_ahead += 1
        return message

    def _is_idle(self) -> bool:
        now, carried_bytes = now_s(), sum(self._delivered_and_arrived_bytes())
        then, before_bytes = self._counted = self._counted or (now, carried_bytes)
        if now - then < _IDLE_S:
            return False
        self._counted = now, carried_bytes
        return carried_bytes - before_bytes < _IDLE_BYTES_PER_S * (now - then)

    def _delivered_and_arrived_bytes(self) -> tuple[int, ...]:
        counts = [
            _BYTE_COUNTS.unpack(
                it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTE_COUNTS.size)
            )
            for it in self.sockets
            if it.fileno() >= 0
        ]
        return tuple(map(sum, zip((0, 0), *counts, strict=True)))


def _has_data(message: object) -> bool:
    return isinstance(getattr(message, "data", None), memoryview)


class ChannelRoute(NamedTuple):
    """A route at which callers open a channel, which lasts as long as `handler`."""

    path: str
    handler: Callable[[Channel], Awaitable[None]]
    data_bytes: int = 0  # the longest `data` that a caller may send
    check: Callable[[], None] = lambda: None  # If it raises, the caller is refused with that.
