"""Large request bodies, each sent by a thread on a blocking socket.

An event loop encrypts on one core, and needs the GIL for every block. In a trainer that goes on
running Python after `submit`, it would upload at a twentieth of the speed (journal/transport.md).
A blocking `ssl` socket sends a whole body in one call, without the GIL.
"""

import asyncio
import contextlib
import http.client
import select
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor

from weightrelay.net.compatibility import HEADERS

# Otherwise the kernel would go on sending an abandoned upload to a node that is already behind.
_RESET_ON_CLOSE = struct.pack("ii", True, 0)


class BlockingConnection:
    """One connection, for one request at a time. It closes if a request fails or is cancelled."""

    def __init__(self, connected: socket.socket, tls: ssl.SSLContext | None, host: str) -> None:
        self.tls = tls
        # The thread has a descriptor of its own, so neither side closes one that the other uses.
        self._socket = connected
        try:
            connected.setblocking(True)
            connected.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            self._http = _Connection(connected.dup(), tls, host)
        except OSError:
            connected.close()
            raise
        self._thread = ThreadPoolExecutor(1, "upload")

    @property
    def is_open(self) -> bool:
        """Nobody reads from an idle connection, so this looks whether the other end has left."""
        if self._socket.fileno() < 0:
            return False
        poll = select.poll()
        poll.register(self._socket, select.POLLRDHUP)
        return not poll.poll(0)

    @property
    def reply_headers(self) -> dict[str, str]:
        """Of the last reply."""
        return self._http.reply_headers

    async def send(self, method: str, path: str, body: bytes, limit: int) -> tuple[int, bytes]:
        """Returns the reply's status and its body, of at most `limit` bytes, or raises OSError."""
        try:
            sending = self._thread.submit(self._http.exchange, method, path, body, limit)
            status, reply = await asyncio.wrap_future(sending)
        except http.client.HTTPException as error:
            self.close()
            raise ConnectionAbortedError(f"its reply is malformed ({error!r})") from None
        except BaseException:
            self.close()
            raise
        if status != 200 or self._http.sock is None:  # The body may not have been read.
            self.close()
        return status, reply

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            with self._socket, contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)  # This wakes the thread.
            self._thread.submit(self._http.release)
            self._thread.shutdown(wait=False)


class _Connection(http.client.HTTPConnection):
    """HTTP over a socket that is connected already. Only the thread uses it."""

    def __init__(self, connected: socket.socket, tls: ssl.SSLContext | None, host: str) -> None:
        super().__init__(host)
        self._connected, self._tls = connected, tls
        self.reply_headers: dict[str, str] = {}

    def connect(self) -> None:
        self._connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        self.sock = self._connected
        if self._tls:
            # If the other end has left already, `ssl` skips its own handshake and would send in
            # the clear. An explicit handshake fails instead.
            self.sock = self._tls.wrap_socket(
                self._connected, server_hostname=self.host, do_handshake_on_connect=False
            )
            self.sock.do_handshake()

    def exchange(self, method: str, path: str, body: bytes, limit: int) -> tuple[int, bytes]:
        if self.sock is None:
            self.connect()
        # Without the cork, each TLS record would end in a short packet.
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        self.request(method, path, body, HEADERS)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)
        with self.getresponse() as response:
            if response.length is None or response.length > limit:
                raise ConnectionAbortedError("its reply is malformed, or too long")
            self.reply_headers = dict(response.getheaders())
            return response.status, response.read()

    def release(self) -> None:
        self.close()
        self._connected.close()
