"""Many GETs on one connection, each sent without waiting for the reply to the last (HTTP/1.1).

A long link holds a thousand small pieces, and aiohttp's client would need a connection for each.
Here they share one, arrive in order, and are decrypted straight into the buffer that is returned.
Large uploads come this way too, one to a connection, for the sake of its thread.
"""

import asyncio
import ctypes
import re
import ssl
from collections.abc import Awaitable, Callable

from weightrelay.io.net.stream import Stream
from weightrelay.io.net.transport import connect
from weightrelay.io.process.clock import now_s

# Told how many bytes have just been read. No more are read until it returns.
Pace = Callable[[int], Awaitable[None]]

_HEAD = re.compile(rb"HTTP/1\.1 ([0-9]{3}).*?\r\ncontent-length: *([0-9]{1,12})\r\n", re.I | re.S)
_HEAD_BYTES = 4096
_LEAST_READ_BYTES, _MOST_READ_BYTES = 16 << 10, 4 << 20
_CLAMP_EVERY_S = 0.02  # Again and again, since the kernel widens the window as it sees fit.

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
        self._stream: Stream | None = None
        self._early = bytearray()  # what came along with the last reply's head
        self._connecting = asyncio.Lock()
        self._reading = asyncio.Lock()  # It is fair, so replies are read in the order asked.
        self._open_requests = 0
        self._retired = self._is_closed = False
        self._window_bytes = 0
        self._is_bound = False
        self._clamped_at_s = 0.0

    @property
    def is_closed(self) -> bool:
        """Nobody reads from an idle one, so this looks whether the other end has left."""
        if self._stream and self.is_idle and self._stream.has_hung_up():
            self.close()
        return self._is_closed

    @property
    def is_idle(self) -> bool:
        return not self._open_requests

    @property
    def arrived_bytes(self) -> int:
        return self._stream.arrived_bytes if self._stream else 0

    async def get(self, path: str, limit_bytes: int, pace: Pace) -> tuple[int, bytearray]:
        """Returns the status and the body, or raises OSError."""
        return await self._exchange(f"GET {path} HTTP/1.1", b"", limit_bytes, pace)

    async def upload(
        self, method: str, path: str, body: bytes, limit_bytes: int
    ) -> tuple[int, bytearray]:
        """Likewise, but for a connection that is idle."""
        head = f"{method} {path} HTTP/1.1\r\nContent-Length: {len(body)}"
        reply = await self._exchange(head, body, limit_bytes, lambda _: asyncio.sleep(0))
        if self._stream and not self._stream.has_sent_all:  # It was refused unread.
            self.close()
        return reply

    async def _exchange(
        self, head: str, body: bytes, limit_bytes: int, pace: Pace
    ) -> tuple[int, bytearray]:
        self._open_requests += 1
        try:
            async with self._connecting:
                stream = self._stream or await self._connect()
            stream.write(f"{head}\r\nHost: {self.address}\r\n\r\n".encode(), body)
            async with self._reading:
                return await self._read_reply(stream, limit_bytes, pace)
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
        if self._is_bound and is_due and self._stream:
            self._clamped_at_s = now_s()
            self._stream.clamp_window(size_bytes)

    def retire(self) -> None:
        """Closes it once its requests have been answered."""
        self._retired = True
        if not self._open_requests:
            self.close()

    def close(self) -> None:
        if self._stream:
            self._stream.close()
        self._stream, self._is_closed = None, True

    async def _connect(self) -> Stream:
        if not self._is_closed:
            self._stream = stream = Stream(await connect(self.address), self.tls, self._host_name)
        if self._is_closed:
            raise ConnectionResetError("the connection was lost")
        await stream.shake_hands()
        self.opened_at_s = now_s()
        return stream

    async def _read_reply(
        self, stream: Stream, limit_bytes: int, pace: Pace
    ) -> tuple[int, bytearray]:
        head = _HEAD.match(await self._read_head(stream))
        if head is None or int(head[2]) > limit_bytes:
            raise ConnectionAbortedError("its reply is malformed, or too long")
        body: bytearray = _allocate(None, int(head[2]))
        unread = memoryview(body)
        while unread:
            # In small steps beside the window, or a paced flow would come in bursts.
            step_bytes = min(max(self._window_bytes // 16, _LEAST_READ_BYTES), _MOST_READ_BYTES)
            step, unread = unread[:step_bytes], unread[step_bytes:]
            early = self._take_early(len(step))
            step[: len(early)] = early
            if rest := step[len(early) :]:
                await stream.read(rest, len(rest))
            await pace(len(step))
        return int(head[1]), body

    async def _read_head(self, stream: Stream) -> bytearray:
        block = memoryview(bytearray(_HEAD_BYTES))
        while (end := self._early.find(b"\r\n\r\n")) < 0 and len(self._early) < _HEAD_BYTES:
            self._early += block[: await stream.read(block, 1)]
        return self._take_early(end + 4)

    def _take_early(self, most_bytes: int) -> bytearray:
        taken, self._early = self._early[:most_bytes], self._early[most_bytes:]
        return taken
