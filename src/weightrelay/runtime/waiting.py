"""Waiting for a condition, or for room."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable


class Notifier:
    """Wakes whoever waits for a condition to become true."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def announce(self) -> None:
        self._event.set()
        self._event.clear()

    async def next(self) -> None:
        await self._event.wait()

    async def until(self, condition: Callable[[], object], timeout_s: float | None = None) -> bool:
        if condition():
            return True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._event.wait()
        return bool(condition())


class Turns:
    """Reading what has already arrived never suspends a task, and nor does writing to a socket with
    room. So a loop that another node feeds must give the other tasks their turn by itself.

    Loops that share one of these share its turns, so that many cost no more than one.
    """

    _STEPS_PER_TURN = 16

    def __init__(self) -> None:
        self._steps = 0
        self._queue = asyncio.Lock()

    async def step(self) -> None:
        self._steps += 1
        if self._steps % self._STEPS_PER_TURN == 0 or self._queue.locked():
            async with self._queue:
                await asyncio.sleep(0)


class ByteSemaphore:
    """Bounds the bytes in flight, first come first served. One oversized claim may go alone."""

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._used_bytes = 0
        self._queue = asyncio.Lock()
        self._changes = Notifier()

    @contextlib.asynccontextmanager
    async def claim(self, size_bytes: int) -> AsyncIterator[None]:
        size_bytes = min(size_bytes, self._limit_bytes)
        async with self._queue:
            await self._changes.until(lambda: self._used_bytes + size_bytes <= self._limit_bytes)
            self._used_bytes += size_bytes
        try:
            yield
        finally:
            self._used_bytes -= size_bytes
            self._changes.announce()
