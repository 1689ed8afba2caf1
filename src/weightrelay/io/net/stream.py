"""A connection with a thread of its own, so that several do TLS at once, and none on the loop.

Only that thread touches the TLS session. It reads when it is asked to, straight into the asker's
buffer, and sends what has been written whenever it is reading.
"""

import asyncio
import contextlib
import os
import select
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from weightrelay.io.net.openssl import NOT_YET, in_bulk

T = TypeVar("T")

# With this much still to come, a pause saves waking, and taking the GIL, for every packet.
_BULK_BYTES, _GATHER_S = 128 << 10, 0.002
# Or the kernel would go on sending an upload that was given up, to a node that is already behind.
_RESET_ON_CLOSE = struct.pack("ii", True, 0)
_BYTES_RECEIVED = struct.Struct("128xQ")  # in Linux's `tcp_info`


class Stream:
    """One `await` at a time. After one that fails or is cancelled, it must be closed."""

    def __init__(self, plain: socket.socket, tls: ssl.SSLContext | None, host_name: str) -> None:
        with contextlib.ExitStack() as owned:
            self._socket = owned.enter_context(plain)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            if tls:
                self._socket = owned.enter_context(_wrap(plain, tls, host_name))
            self._read_into = owned.enter_context(in_bulk(self._socket))
            self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
            owned.callback(os.close, self._bell)
            self._owned = owned.pop_all()
        self._thread = ThreadPoolExecutor(1, "stream")
        self._unsent = deque[memoryview]()
        self._is_closed = False

    async def shake_hands(self) -> None:
        if isinstance(self._socket, ssl.SSLSocket):
            await self._in_thread(self._when_ready, self._socket.do_handshake)

    def write(self, *parts: bytes) -> None:
        self._check_open()
        self._unsent.extend(map(memoryview, filter(None, parts)))
        os.eventfd_write(self._bell, 1)

    async def read(self, target: memoryview, least_bytes: int) -> int:
        return await self._in_thread(self._read, target, least_bytes)

    @property
    def has_sent_all(self) -> bool:
        return not self._unsent

    @property
    def arrived_bytes(self) -> int:
        """By the kernel's count, so whether or not they have been read."""
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_RECEIVED.size)
        return int(_BYTES_RECEIVED.unpack(info)[0])

    def has_hung_up(self) -> bool:
        poll = select.poll()
        poll.register(self._socket, select.POLLRDHUP)
        return bool(poll.poll(0))

    def clamp_window(self, size_bytes: int) -> None:
        with contextlib.suppress(OSError):
            # A sender sits on its data, rather than send into less than a whole packet.
            least_bytes = 4 * self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
            clamp_bytes = max(size_bytes, least_bytes)
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, clamp_bytes)

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            os.eventfd_write(self._bell, 1)
            self._thread.submit(self._owned.close)
            self._thread.shutdown(wait=False)

    def _check_open(self) -> None:
        if self._is_closed:
            raise ConnectionResetError("the connection was closed")

    async def _in_thread(self, work: Callable[..., T], *args: object) -> T:
        self._check_open()
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, *args)

    # In the thread.

    def _read(self, target: memoryview, least_bytes: int) -> int:
        read_bytes = 0
        while read_bytes < least_bytes:
            if read_bytes and least_bytes - read_bytes > _BULK_BYTES:
                select.select([], [], [], _GATHER_S)  # Under libfaketime, time.sleep fails.
            if not (size_bytes := self._when_ready(self._send_and_read, target[read_bytes:])):
                raise ConnectionResetError("the connection was lost")
            read_bytes += size_bytes
        return read_bytes

    def _send_and_read(self, target: memoryview) -> int:
        if self._unsent:
            with contextlib.suppress(*NOT_YET):  # The other end may not read until we have.
                self._send()
        return self._read_into(target)

    def _send(self) -> None:
        """Corked, or each record would go out as a packet of its own."""
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        while self._unsent:
            self._unsent[0] = self._unsent[0][self._socket.send(self._unsent[0]) :]
            if not self._unsent[0]:
                self._unsent.popleft()
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)

    def _when_ready(self, attempt: Callable[..., T], *args: object) -> T:
        while True:
            self._check_open()
            try:
                return attempt(*args)
            except NOT_YET as error:
                self._wait(to_send=bool(self._unsent) or isinstance(error, ssl.SSLWantWriteError))

    def _wait(self, *, to_send: bool) -> None:
        poll = select.poll()
        poll.register(self._socket, select.POLLIN | (select.POLLOUT if to_send else 0))
        poll.register(self._bell, select.POLLIN)
        if self._bell in dict(poll.poll()):
            os.eventfd_read(self._bell)


def _wrap(plain: socket.socket, tls: ssl.SSLContext, host_name: str) -> ssl.SSLSocket:
    """`ssl` takes a socket whose other end has left for one that is yet to connect, and gives it
    no session. Nothing has been authenticated by then, so anyone can bring that about."""
    wrapped = tls.wrap_socket(plain, server_hostname=host_name, do_handshake_on_connect=False)
    if vars(wrapped)["_sslobj"] is None:
        wrapped.close()
        raise ConnectionResetError("the connection was lost")
    return wrapped
