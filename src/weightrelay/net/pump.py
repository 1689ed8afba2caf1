"""This module connects the event loop to the *pump*: native threads that move whole messages.

The loop is woken once for a message, however long it is, and never touches its bodies. See
`native/pump.h`.
"""

import asyncio
import contextlib
import os
import socket
import struct
import threading
from collections.abc import Callable

from weightrelay.net import _pump, tls
from weightrelay.runtime.threads import core_count

Message = tuple[bytes, list[memoryview]]  # A message is its head and its bodies.

_MOST_THREADS = 4
# Most processes never move much, and hundreds may share a machine. So each further thread is
# started only when this much more has been sent or received within one period.
_BYTES_FOR_A_THREAD = 16 << 20
_PERIOD_S = 2.0  # After a period with no body, the pooled buffers are freed.
_WINDOW_BYTES = 4 << 20  # A connection reads this much of whole messages ahead of the loop.


class _Pump:
    """This is one event loop's pump. It lasts for as long as that loop has a connection."""

    def __init__(self) -> None:
        self.native = _pump.Pump(tls.FUNCTIONS)
        self.connections: dict[int, Connection] = {}  # The keys are descriptors.
        self._loop = asyncio.get_running_loop()
        self._threads, self._most_threads = 0, min(_MOST_THREADS, core_count())
        self._moved_bytes = 0
        self._add_thread()
        self._loop.add_reader(self.native.news_fd(), self._spread_news)
        self._timer = self._loop.call_later(_PERIOD_S, self._end_period)
        _PUMPS[self._loop] = self

    def count(self, body_bytes: int) -> None:
        self._moved_bytes += body_bytes
        if self._threads < min(self._most_threads, 1 + self._moved_bytes // _BYTES_FOR_A_THREAD):
            with contextlib.suppress(OSError):  # The existing threads will do.
                self._add_thread()

    def stop_if_unused(self) -> None:
        if not self.connections and _PUMPS.get(self._loop) is self:
            del _PUMPS[self._loop]
            self._timer.cancel()
            self._loop.remove_reader(self.native.news_fd())
            self.native.stop()

    def _add_thread(self) -> None:
        try:
            threading.Thread(target=self.native.run, name="pump", daemon=True).start()
        except RuntimeError as error:
            raise OSError(str(error)) from None
        self._threads += 1

    def _spread_news(self) -> None:
        for _ in range(len(self.connections) + 1):  # Bound the loop, as news may never end.
            if (fd := self.native.next_news()) < 0:
                return
            self.connections[fd].hear_news()

    def _end_period(self) -> None:
        if not self._moved_bytes:
            self.native.empty_pool()
        self._moved_bytes = 0
        self._timer = self._loop.call_later(_PERIOD_S, self._end_period)


class Connection:
    """This class owns one socket. Once the connection has ended, it raises ConnectionError."""

    def __init__(
        self,
        connected: socket.socket,
        context: tls.Context | None,
        server_name: str | None,
        head_bytes: int,
    ) -> None:
        """Takes over a socket. A client gives its `server_name`. The connection accepts heads of up
        to `head_bytes`, and no bodies until `allow_bodies`."""
        self.socket, self._fd = connected, connected.fileno()
        self._has_news = asyncio.Event()
        self.on_news: Callable[[], None] = self._has_news.set
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(connected)
            connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            self._session = tls.Session(context, server_name)
            self._pump = _PUMPS.get(asyncio.get_running_loop()) or _Pump()
            on_failure.callback(self._pump.stop_if_unused)
            owner, addresses = (connected, self._session), self._session.addresses
            native = _pump.Connection(self._pump.native, owner, self._fd, addresses, head_bytes)
            on_failure.pop_all()
        self._native = native
        self.has_room, self.pending_bytes = native.has_room, native.pending_bytes
        self._pump.connections[self._fd] = self

    def allow_bodies(self, body_bytes: int) -> None:
        if body_bytes:
            self._native.allow_bodies(body_bytes, _WINDOW_BYTES)

    def send(self, head: bytes, *bodies: bytes | memoryview, is_ahead: bool = False) -> None:
        """Queues a message, with no limit on the queue: see `has_room`. No body may be empty."""
        self._native.send(head, bodies, is_ahead)
        if bodies:
            self._pump.count(sum(map(len, bodies)))

    def take(self) -> Message | None:
        if (message := self._native.receive()) and message[1]:
            self._pump.count(sum(map(len, message[1])))
        return message

    async def first_head(self) -> tuple[bytes, tls.Peer | None]:
        """Returns the first message's head and its sender. Call it before setting `on_news`."""
        while not (message := self.take()):
            self._has_news.clear()
            await self._has_news.wait()
        return message[0], self._native.while_paused(self._session.peer)

    def hear_news(self) -> None:
        with contextlib.suppress(ConnectionError):
            self.has_room(False)  # This releases the messages that have been sent.
        self.on_news()

    def close(self) -> None:
        """Closes with a reset, or the kernel would go on sending pieces that nobody will read."""
        if self._pump.connections.get(self._fd) is self:
            del self._pump.connections[self._fd]
            self._native.detach()
            with self.socket, contextlib.suppress(OSError):
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self._pump.stop_if_unused()
            self.on_news()


def moved_bytes(plain: socket.socket) -> tuple[int, int]:
    """Returns how much this loop's pump has written to a socket, and how much it has read from it.

    These stand in for the kernel's counts under gVisor, whose TCP_INFO leaves them at zero. They
    differ from the kernel's by what waits in the socket's buffers.
    """
    connection = _PUMPS[asyncio.get_running_loop()].connections[plain.fileno()]
    return connection._native.moved_bytes()


def _close_inherited_sockets() -> None:
    """Closes connections in a trainer's forked child, which would otherwise keep them open."""
    while _PUMPS:
        connections = _PUMPS.popitem()[1].connections
        while connections:
            connections.popitem()[1].socket.close()


_PUMPS: dict[asyncio.AbstractEventLoop, _Pump] = {}
os.register_at_fork(after_in_child=_close_inherited_sockets)
