"""This module pools channels, each of which carries one request at a time.

So a request is cancelled by closing its channel, which frees what both ends hold for it.
"""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, suppress
from typing import TypeVar

from weightrelay.errors import Unavailable
from weightrelay.net.channel import Channel

T = TypeVar("T")

Talk = Callable[[Channel], Awaitable[T]]  # A `Talk` sends one request and reads all of its reply.


class ChannelPool:
    """This pool holds the channels to one route of one node."""

    def __init__(
        self, address: str, connect: Callable[[], AbstractAsyncContextManager[Channel]]
    ) -> None:
        self._address, self._connect = address, connect
        self._idle: list[Channel] = []
        self._closings: dict[Channel, AsyncExitStack] = {}

    async def use(self, talk: Talk[T]) -> T:
        """Runs `talk`, which must be idempotent, since it is retried if an idle channel was
        closed."""
        while self._idle:
            if (channel := self._idle.pop()).is_outdated():
                await self._close(channel)
            else:
                with suppress(Unavailable):
                    return await self._talk_on(channel, talk)
        closing = AsyncExitStack()
        channel = await closing.enter_async_context(self._connect())
        self._closings[channel] = closing
        try:
            return await self._talk_on(channel, talk)
        except Unavailable as error:
            raise Unavailable(f"{self._address}: {error}") from None

    async def close(self) -> None:
        for channel in list(self._closings):
            await self._close(channel)

    async def _talk_on(self, channel: Channel, talk: Talk[T]) -> T:
        try:
            reply = await talk(channel)
        except BaseException:
            await self._close(channel)
            raise
        self._idle.append(channel)
        return reply

    async def _close(self, channel: Channel) -> None:
        if closing := self._closings.pop(channel, None):
            await closing.aclose()
