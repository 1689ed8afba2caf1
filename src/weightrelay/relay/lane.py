"""A relay's connections to the stores, for one kind of piece. Pieces cross in the order they came.

A slow link gets one connection, and a fast one more as each proves full, spread over the stores.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass, field

from weightrelay.codec.piece import Attempt, Item
from weightrelay.errors import Corrupt, Unavailable, WeightRelayError
from weightrelay.io.client import Client, summarize
from weightrelay.io.pipeline import Pipeline
from weightrelay.io.remote import limit_of, path_of
from weightrelay.io.tasks import Changes, in_thread, now_s
from weightrelay.protocol.window import RateLimit, Window

# Each holds one piece in memory while it arrives.
_MOST_CONNECTIONS = 9
# In a round trip. Linux's usual send buffer lets a connection carry little more.
_BYTES_PER_CONNECTION = 2 << 20
# Of pieces that have arrived, and wait for their check or for the disk.
_BACKLOG_BYTES = 96 << 20
_SHUT_WINDOW_BYTES = 4096
_LOOK_AGAIN_S = 0.05


@dataclass(eq=False)
class _Connection:
    store: str
    window: Window = field(default_factory=Window)
    pipeline: Pipeline | None = None


class Turn:
    """Room for one piece in a connection's window."""

    def __init__(self, connection: _Connection, size_bytes: int) -> None:
        self.connection = connection
        self._owed_bytes = size_bytes
        connection.window.ask(size_bytes)

    def settle(self, size_bytes: int) -> None:
        size_bytes = min(size_bytes, self._owed_bytes)
        self._owed_bytes -= size_bytes
        self.connection.window.settle(size_bytes)

    def end(self) -> None:
        self.settle(self._owed_bytes)


class Lane:
    def __init__(
        self,
        client: Client,
        stores: Sequence[str],
        limit: RateLimit,
        gives_way: Callable[[], bool] = lambda: False,
    ) -> None:
        """While `gives_way` says so, the lane stands still, even in the middle of a piece."""
        self._client = client
        self._stores = stores
        self._limit = limit
        self._gives_way = gives_way
        count = max(_MOST_CONNECTIONS, len(stores))
        self._connections = [_Connection(stores[n % len(stores)]) for n in range(count)]
        self._line = asyncio.Lock()
        self._room = Changes()
        self._backlog_bytes = 0
        self._checked = Changes()
        self._usual_bytes = 1

    @contextlib.asynccontextmanager
    async def turn(self, item: Item, size_bytes: int) -> AsyncIterator[Turn]:
        """A manifest doesn't stand in line. A piece of unknown size counts as the last one did."""
        if isinstance(item, Attempt):
            connection = self._best_first()[0]
        else:
            async with self._line:
                while (roomy := self._with_room()) is None:
                    await self._room.next()
                connection = roomy
        turn = Turn(connection, size_bytes or self._usual_bytes)
        try:
            yield turn
        finally:
            turn.end()
            self._room.announce()

    async def cross(self, turn: Turn, item: Item, take: Callable[[bytearray], None]) -> int:
        """Returns the item's size. If the turn's store fails, the others are asked at once."""
        errors: list[WeightRelayError] = []
        asked: list[str] = []
        while True:
            try:
                return await self._get(turn, item, take)
            except WeightRelayError as error:
                errors.append(error)
            finally:
                turn.end()
            asked.append(turn.connection.store)
            others = [each for each in self._best_first() if each.store not in asked]
            if not others:
                raise summarize(errors)
            turn = Turn(others[0], self._usual_bytes)

    def _best_first(self) -> list[_Connection]:
        suspect = {store: self._client.is_suspect(store) for store in self._stores}
        return sorted(self._connections, key=lambda c: (suspect[c.store], -c.window.carried_bytes))

    def _with_room(self) -> _Connection | None:
        carried_bytes = sum(each.window.carried_bytes for each in self._connections)
        best, *others = self._best_first()[: 1 + int(carried_bytes / _BYTES_PER_CONNECTION)]
        in_use = [best, *(each for each in others if not self._client.is_suspect(each.store))]
        emptiest = min(in_use, key=lambda c: c.window.owed_bytes / c.window.limit_bytes)
        return emptiest if emptiest.window.has_room else None

    async def _get(self, turn: Turn, item: Item, take: Callable[[bytearray], None]) -> int:
        data = await self._receive(turn, item)
        turn.end()
        self._room.announce()
        if not isinstance(item, Attempt):
            self._usual_bytes = len(data)
        self._backlog_bytes += len(data)
        try:
            await in_thread(None, take, data)
        except Corrupt as error:
            raise Corrupt(f"{turn.connection.store}: {error}") from None
        finally:
            self._backlog_bytes -= len(data)
            self._checked.announce()
        return len(data)

    async def _receive(self, turn: Turn, item: Item) -> bytearray:
        await self._let_pass()
        connection, window, asked_at_s = turn.connection, turn.connection.window, now_s()
        pipeline = self._client.pipeline(connection.store, connection.pipeline)
        if pipeline is not connection.pipeline:
            connection.pipeline = pipeline
            window.forget()

        async def pace(size_bytes: int) -> None:
            window.answered(now_s() - asked_at_s)
            window.arrived(size_bytes, now_s())
            turn.settle(size_bytes)
            self._room.announce()
            await self._hold_back(pipeline, window, size_bytes)

        try:
            return await self._client.get_through(pipeline, path_of(item), limit_of(item), pace)
        except Unavailable:
            if pipeline.is_closed and pipeline is connection.pipeline:
                window.forget()
            raise

    async def _hold_back(self, pipeline: Pipeline, window: Window, read_bytes: int) -> None:
        """Not reading is what slows the store: TCP does the rest."""
        if pause_s := self._limit.spend(read_bytes, now_s()):
            await asyncio.sleep(pause_s)
        while self._backlog_bytes > _BACKLOG_BYTES:
            await self._checked.next()
        if self._gives_way():
            pipeline.set_window(_SHUT_WINDOW_BYTES)  # or the kernel would fill its whole buffer
            await self._let_pass()
            window.resume(now_s())
        pipeline.set_window(window.limit_bytes)

    async def _let_pass(self) -> None:
        while self._gives_way():
            await asyncio.sleep(_LOOK_AGAIN_S)
