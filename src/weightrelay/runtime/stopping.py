"""A planned stop. The first cancellation of a node drains it, and a second ends it at once."""

import asyncio
import contextlib
import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from typing import Protocol, TypeVar

from aiohttp import web

from weightrelay.codec.piece import Item
from weightrelay.errors import Unavailable
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import cancel, first_of
from weightrelay.runtime.waiting import Notifier

R = TypeVar("R")

# The requests of one publish, or of one version's way through a relay, come closer than this.
_LULL_S = 0.3


class Drains(Protocol):
    async def run(self) -> None:
        """Never returns, and may be called again after it has failed."""

    async def drain(self) -> None:
        """Finishes or hands over what it is doing, in bounded time. `run` goes on meanwhile."""


async def run_and_drain(node: Drains) -> None:
    """If an error escapes a node's loops, or one was started bare, they all start again."""
    running, this = asyncio.ensure_future(forever("run", node.run)), asyncio.current_task()
    try:
        await asyncio.shield(running)
    except asyncio.CancelledError:
        if this and this.cancelling() == 1:  # Two that come together are raised as one.
            logger.info("draining: signal again to stop at once")
            await first_of(running, node.drain())
        raise
    finally:
        await cancel([running])


class OpenRequests:
    """The requests that a node sees through before it stops."""

    def __init__(self) -> None:
        self._open = 0
        self._done_at_s = -math.inf
        self._is_draining = False
        self._changes = Notifier()

    def counted(
        self, handler: Callable[[web.Request], Awaitable[R]]
    ) -> Callable[[web.Request], Awaitable[R]]:
        async def count(request: web.Request) -> R:
            with self.counting():
                return await handler(request)

        return count

    def counted_blocks(
        self, read: Callable[[Item], AsyncGenerator[R, None]]
    ) -> Callable[[Item], AsyncGenerator[R, None]]:
        """A subscription never ends by itself, so its replies are counted instead."""

        async def count(item: Item) -> AsyncGenerator[R, None]:
            with self.counting(), contextlib.suppress(GeneratorExit):
                async with contextlib.aclosing(read(item)) as blocks:
                    async for block in blocks:
                        yield block

        return count

    @contextlib.contextmanager
    def counting(self) -> Iterator[None]:
        self._open += 1
        try:
            yield
            self._done_at_s = now_s()  # Not for a refusal, of which there may be no end.
        finally:
            self._open -= 1
            if self._is_draining:
                self._changes.announce()

    def check_staying(self) -> None:
        if self._is_draining:
            raise Unavailable("draining: it has been told to stop")

    async def drain(self, timeout_s: float) -> None:
        """Until none has been under way for a moment."""
        self._is_draining = True
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while self._open or now_s() < self._done_at_s + _LULL_S:
                    await self._changes.until(lambda: not self._open)
                    await asyncio.sleep(self._done_at_s + _LULL_S - now_s())
