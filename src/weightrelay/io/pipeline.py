"""Many GETs on one connection, each sent without waiting for the reply to the last (HTTP/1.1).

A long link holds a thousand small pieces, and aiohttp's client would need a connection for each.
Here they share one, arrive in order, and are decrypted straight into the buffer that is returned.
"""

import asyncio
import contextlib
import ctypes
import re
import socket
import ssl
from collections.abc import Awaitable, Callable
from typing import cast

from weightrelay.io.tasks import now_s
from weightrelay.io.transport import connect

# Told how many bytes have just been read. No more are read until it returns.
Pace = Callable[[int], Awaitable[None]]

_HEAD = re.compile(rb"HTTP/1\.1 ([0-9]{3}).*?\r\ncontent-length: *([0-9]{1,12})\r\n", re.I | re.S)
_HEAD_BYTES = 4096
_LEAST_READ_BYTES, _MOST_READ_BYTES = 16 << 10, 4 << 20
_READ_AHEAD_BYTES = 256 << 10
_CLAMP_EVERY_S = 0.02  # Again and again, since the kernel widens the window as it sees fit.
_SCRATCH_BYTES = 64 << 10

# `bytearray(n)` would first zero what is about to be overwritten, for a tenth of all the CPU.
_allocate = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t)(
    ("PyByteArray_FromStringAndSize", ctypes.pythonapi)
)


class Pipeline:
    """One connection, made by the first request. A request that fails or is cancelled takes the
    others with it, since their replies stand behind its own."""

    def __init__(self, address: str, tls: ssl.SSLContext | None, host_name: str) -> None:
        self.address, self.tls = address, tls
        self.opened_at_s = 0.0
        self._host_name = host_name
        self._stream = _Stream()
        self._connecting = asyncio.Lock()
        self._reading = asyncio.Lock()  # It is fair, so replies are read in the order asked.
        self._open_requests = 0
        self._retired = False
        self._window_bytes = 0
        self._is_bound = False
        self._clamped_at_s = 0.0

    @property
    def is_closed(self) -> bool:
        return self._stream.is_lost

    @property
    def is_idle(self) -> bool:
        return not self._open_requests

    async def get(self, path: str, limit_bytes: int, pace: Pace) -> tuple[int, bytearray]:
        """Returns the status and the body, or raises OSError."""
        self._open_requests += 1
        try:
            async with self._connecting:
                if not (self._stream.transport or self.is_closed):
                    await connect(self._stream, self.address, self.tls, self._host_name)
                    self.opened_at_s = now_s()
            self._stream.write(f"GET {path} HTTP/1.1\r\nHost: {self.address}\r\n\r\n".encode())
            async with self._reading:
                return await self._read_reply(limit_bytes, pace)
        except BaseException:
            self.close()
            raise
        finally:
            self._open_requests -= 1
            if self._retired:
                self.retire()

    def set_window(self, size_bytes: int, *, binding: bool = True) -> None:
        """Bounds what the other end may have on its way. What it was allowed still comes.

        Until one has been `binding`, a window only sets how much is read at a time.
        """
        self._is_bound |= binding
        is_far_off = not self._window_bytes / 2 < size_bytes < 2 * self._window_bytes
        is_due = is_far_off or now_s() - self._clamped_at_s > _CLAMP_EVERY_S
        self._window_bytes = size_bytes
        if self._is_bound and is_due and self._stream.transport and not self.is_closed:
            self._clamped_at_s = now_s()
            with contextlib.suppress(OSError):
                connection = self._stream.transport.get_extra_info("socket")
                # A sender sits on its data, rather than send into less than a whole packet.
                least_bytes = 4 * connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
                clamp_bytes = max(size_bytes, least_bytes)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, clamp_bytes)

    def retire(self) -> None:
        """Closes it once its requests have been answered."""
        self._retired = True
        if not self._open_requests:
            self.close()

    def close(self) -> None:
        self._stream.abort()

    async def _read_reply(self, limit_bytes: int, pace: Pace) -> tuple[int, bytearray]:
        head = _HEAD.match(await self._stream.read_head())
        if head is None or int(head[2]) > limit_bytes:
            raise ConnectionAbortedError("its reply is malformed, or too long")
        body: bytearray = _allocate(None, int(head[2]))
        unread = memoryview(body)
        while unread:
            # In small steps beside the window, or a paced flow would come in bursts.
            step_bytes = min(max(self._window_bytes // 16, _LEAST_READ_BYTES), _MOST_READ_BYTES)
            step, unread = unread[:step_bytes], unread[step_bytes:]
            await self._stream.fill(step)
            await pace(len(step))
        return int(head[1]), body


class _Stream(asyncio.BufferedProtocol):
    """Reads into its caller's buffer. With none given, it reads a little ahead, and stops."""

    def __init__(self) -> None:
        self.transport: asyncio.Transport | None = None
        self.is_lost = False
        self._target: memoryview | None = None
        self._scratch = memoryview(bytearray(_SCRATCH_BYTES))
        self._early = bytearray()  # what came before anybody asked
        self._news = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self.is_lost:
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_lost = True
        self._news.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._target or self._scratch

    def buffer_updated(self, nbytes: int) -> None:
        assert self.transport is not None
        if self._target:
            self._target = self._target[nbytes:]
        else:
            self._early += self._scratch[:nbytes]
            # After a full scratch more may be waiting, which a pause would strand.
            if len(self._early) > _READ_AHEAD_BYTES and nbytes < _SCRATCH_BYTES:
                self.transport.pause_reading()
        if not self._target:
            self._news.set()

    def abort(self) -> None:
        if self.transport and not self.is_lost:
            self.transport.abort()
        self.connection_lost(None)

    def write(self, data: bytes) -> None:
        self._open_transport().write(data)

    async def read_head(self) -> bytes:
        while (end := self._early.find(b"\r\n\r\n")) < 0 and len(self._early) < _HEAD_BYTES:
            await self._await_news()
        head = bytes(self._early[: end + 4])
        del self._early[: end + 4]
        return head

    async def fill(self, target: memoryview) -> None:
        early_bytes = min(len(target), len(self._early))
        target[:early_bytes] = memoryview(self._early)[:early_bytes]
        del self._early[:early_bytes]
        self._target = target[early_bytes:]
        try:
            while self._target:
                await self._await_news()
        finally:
            self._target = None
        if not (self._early or self.is_lost):
            self._open_transport().resume_reading()

    async def _await_news(self) -> None:
        self._news.clear()
        self._open_transport().resume_reading()
        await self._news.wait()

    def _open_transport(self) -> asyncio.Transport:
        if self.is_lost or self.transport is None:
            raise ConnectionResetError("the connection was lost")
        return self.transport
