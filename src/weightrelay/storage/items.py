"""This module is the server side of `storage/requests.py`. It takes the trainer's uploads of packs,
and serves single pieces from a store or a relay to callers with no subscription."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NoReturn, TypeVar

from weightrelay.codec.pack import Pack, check_index, describe
from weightrelay.codec.piece import Item, PieceName
from weightrelay.errors import Corrupt, Missing, Unavailable, WeightRelayError
from weightrelay.net.channel import MAX_CALLER_FRAME_BYTES, Channel, ChannelRoute
from weightrelay.net.refusals import STATUS_OF
from weightrelay.protocol.catchup import Step
from weightrelay.runtime import metrics
from weightrelay.runtime.stopping import OpenRequests
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import ByteSemaphore
from weightrelay.storage import requests
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.excerpts import make_excerpt
from weightrelay.storage.paths import limit_of
from weightrelay.storage.requests import Get, Part, Put, Refused, Room, Stored, expect, receive

T = TypeVar("T")
_Keep = Callable[[Pack], Awaitable[None]]

# This bounds the uploads in memory, however many ranks send, and however slow the disk is.
_WRITING_BYTES = 96 << 20
_STALLED_S = 2.0  # A frozen trainer must not keep that memory from the next trainer.
_LONGEST_S = 300.0  # A channel may be idle, or spend on one request, this long.


class ItemServer:
    def __init__(
        self,
        cache: PieceCache,
        open_requests: OpenRequests,
        obtain: Callable[[Item], Awaitable[bytes | None]] | None = None,
    ) -> None:
        """Makes a server. `obtain` returns an item's bytes, or ensures that the cache has it."""
        self._obtain = obtain or cache.obtain
        self._cache = cache
        self._open_requests = open_requests
        self._writing = ByteSemaphore(_WRITING_BYTES)

    def put_route(self, name: str, check_and_keep: _Keep) -> ChannelRoute:
        """Returns the route for uploads. The store confirms each pack with its `name`."""
        put = partial(self._put, name, check_and_keep)
        return ChannelRoute(requests.PUT_PATH, partial(self._serve, Put, put))

    def get_route(self) -> ChannelRoute:
        return ChannelRoute(requests.GET_PATH, partial(self._serve, Get, self._get))

    async def _serve(
        self, kind: type[T], answer: Callable[[Channel, T], Awaitable[None]], channel: Channel
    ) -> None:
        while True:
            async with asyncio.timeout(_LONGEST_S):
                request = expect(await receive(channel), kind, channel.host)
            async with asyncio.timeout(_LONGEST_S):
                try:
                    with self._open_requests.counting():
                        await answer(channel, request)
                except (WeightRelayError, OSError) as error:
                    status = STATUS_OF.get(type(error), 503)  # type: ignore[arg-type]
                    await channel.send([Refused(status, str(error)[: requests.REASON_LENGTH])])

    async def _put(self, name: str, check_and_keep: _Keep, channel: Channel, put: Put) -> None:
        check_index(index := put.index)
        for item, size_bytes in index:
            if size_bytes > limit_of(item):
                raise Corrupt(f"{item} is longer than {limit_of(item)} bytes")
        size_bytes = sum(size for _, size in index)
        async with contextlib.AsyncExitStack() as room:
            claim = self._writing.claim(size_bytes)
            await _while_wanted(room.enter_async_context(claim), channel)
            if len(data := await _receive_data(channel, size_bytes)) != size_bytes:
                raise Corrupt(f"{describe(index)} is not as long as was said")
            await _while_wanted(check_and_keep(Pack(index, data)), channel)
        await channel.send([Stored(name)])

    async def _get(self, channel: Channel, get: Get) -> None:
        item = get.series.item_at(get.position)
        if get.chunks:
            excerpt = await _while_wanted(self._make_excerpt(item, get.chunks), channel)
            await channel.send([Part(memoryview(excerpt))])
            return
        if passing := await _while_wanted(self._obtain(item), channel):
            await channel.send([Part(memoryview(passing))])
            return
        async with contextlib.aclosing(self._cache.blocks(item)) as blocks:
            async for data, is_last in blocks:
                metrics.SENT_BYTES.inc(len(data))
                await channel.send([Part(data, is_last)])

    async def _make_excerpt(self, item: Item, chunks: bytes) -> bytes:
        if isinstance(item, PieceName):
            step = Step(await self._cache.manifest(item.attempt), item.compacted)
            if item.index in step.piece_chunks:
                piece = await self._cache.piece(step, item.index)
                return await in_thread(None, make_excerpt, piece, chunks)
        raise Missing(f"there is no piece {item}")


async def _receive_data(channel: Channel, size_bytes: int) -> memoryview:
    """Receives a pack. The channel accepts large frames only during this call, so no caller can
    bypass the memory limit."""

    def put_off() -> None:
        if not deadline.expired():
            deadline.reschedule(asyncio.get_running_loop().time() + _STALLED_S)

    try:
        # Any caller may send that much anyway.
        channel.allow_data(max(size_bytes, MAX_CALLER_FRAME_BYTES))
        await channel.send([Room()])
        async with asyncio.timeout(_STALLED_S) as deadline:
            return expect(await requests.receive_long(channel, put_off), Part, channel.host).data
    except TimeoutError:
        raise Unavailable("the pack stopped coming: send it again") from None
    finally:
        channel.allow_data(0)
        if channel.pending_bytes():  # Those bytes would stay in memory beyond their reservation.
            channel.close()


async def _while_wanted(work: Awaitable[T], channel: Channel) -> T:
    """Awaits `work`, but cancels it if the caller hangs up. A waiting caller sends nothing."""

    async def hang_up() -> NoReturn:
        await receive(channel)
        raise Corrupt("a message came out of turn")

    return await first_of(work, hang_up())
