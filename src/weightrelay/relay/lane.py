"""A relay's connections to the stores, for one kind of piece. Pieces cross in the order they came.

A slow link gets one connection, and a fast one more as each proves full, spread over the stores.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from itertools import cycle, islice

from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, Item
from weightrelay.errors import Corrupt, Missing, WeightRelayError
from weightrelay.io.net.pipeline import Pipeline
from weightrelay.io.net.sources import Sources, summarize
from weightrelay.io.pieces.paths import limit_of, path_of
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.threads import in_thread
from weightrelay.io.process.waiting import Changes
from weightrelay.protocol.window import Meter, RateLimit, Window

# Each holds one piece in memory while it arrives.
_MOST_CONNECTIONS = 9
# In a round trip. Linux's usual send buffer lets a connection carry little more.
_BYTES_PER_CONNECTION = 2_800_000
# Of pieces that have arrived, and wait for their check or for the disk.
_BACKLOG_BYTES = 64 << 20
# A lane that has stopped reading lets the kernel fill its buffer at this share of the usual pace.
# With none at all, BBR would take the trickle for the link's rate, and need many seconds after.
_YIELDING_SHARE = 1 / 8
# TCP finds a link's rate by doubling, and BBR stops that for good at the first window it meets.
_STARTING_ROUNDS = 16
_LOOK_AGAIN_S = 0.05


@dataclass(eq=False)
class _Connection:
    store: str
    meter: Meter = field(default_factory=Meter)
    pipeline: Pipeline | None = None

    @property
    def busy_s(self) -> float:
        return self.meter.owed_bytes / max(self.meter.bytes_per_s, 1.0)


class Reservation:
    """Room in the window for one piece, and the connection that it is to come on."""

    def __init__(self, window: Window, connection: _Connection, size_bytes: int) -> None:
        self.connection = connection
        self._owed_bytes = size_bytes
        self._meters = (window.meter, connection.meter)
        for meter in self._meters:
            meter.owed_bytes += size_bytes

    def settle(self, size_bytes: int) -> None:
        if size_bytes := min(size_bytes, self._owed_bytes):
            self._owed_bytes -= size_bytes
            for meter in self._meters:
                meter.settle(size_bytes)

    def end(self) -> None:
        self.settle(self._owed_bytes)


class Lane:
    def __init__(
        self,
        stores: Sources,
        limit: RateLimit,
        gives_way: Callable[[], bool] = lambda: False,
    ) -> None:
        """While `gives_way` says so, the lane stands still, even in the middle of a piece."""
        self._client = stores.client
        self._stores = stores
        self._limit = limit
        self._gives_way = gives_way
        self._connections: list[_Connection] = []
        self._spread_over(stores.addresses)
        self._window = Window()
        self._queue = asyncio.Lock()
        self._room = Changes()
        self._backlog_bytes = 0
        self._checked = Changes()
        self._usual_bytes = MAX_PIECE_BYTES

    @contextlib.asynccontextmanager
    async def reserve(self, item: Item, size_bytes: int) -> AsyncIterator[Reservation]:
        """A manifest doesn't queue. A piece of unknown size counts as the last one did."""
        if isinstance(item, Attempt):
            connection, size_bytes = self._best_first()[0], 1
        else:
            async with self._queue:
                while (roomy := self._with_room()) is None:
                    await self._room.next()
                connection = roomy
            if item.folded or not size_bytes:
                size_bytes = min(size_bytes or MAX_PIECE_BYTES, self._usual_bytes)
        reserved = Reservation(self._window, connection, size_bytes)
        try:
            yield reserved
        finally:
            reserved.end()
            self._room.announce()

    async def cross(
        self,
        reserved: Reservation,
        item: Item,
        take: Callable[[bytearray], None],
        *,
        is_early: bool = False,
    ) -> int:
        """Returns the item's size. If the reserved store fails, the others are asked at once.

        But not for lacking an item that `is_early`: that store has asked the others itself.
        """
        errors: list[WeightRelayError] = []
        asked: list[str] = []
        while True:
            try:
                return await self._get(reserved, item, take)
            except WeightRelayError as error:
                if is_early and isinstance(error, Missing):
                    raise
                errors.append(error)
            finally:
                reserved.end()
            asked.append(reserved.connection.store)
            others = [each for each in self._best_first() if each.store not in asked]
            if not others:
                raise summarize(errors)
            reserved = Reservation(self._window, others[0], self._usual_bytes)

    def arrived_bytes(self) -> int:
        """On the connections that are open, whole pieces or not."""
        return sum(each.pipeline.arrived_bytes for each in self._connections if each.pipeline)

    def _best_first(self) -> list[_Connection]:
        """Of those that have shown no rate, an open one comes first, to save a handshake."""
        suspect = {store: self._client.is_suspect(store) for store in self._stores.addresses}
        if suspect.keys() != {each.store for each in self._connections}:
            self._spread_over(self._stores.addresses)
        return sorted(
            self._connections,
            key=lambda c: (suspect[c.store], -c.meter.bytes_per_s, c.pipeline is None),
        )

    def _spread_over(self, stores: list[str]) -> None:
        """Connections to a store that stays are kept, with the pace that they have gathered."""
        old, self._connections = self._connections, []
        for store in islice(cycle(stores), max(_MOST_CONNECTIONS, len(stores))):
            kept = (it for it in old if it.store == store and it not in self._connections)
            self._connections.append(next(kept, None) or _Connection(store))
        for dropped in old:
            if dropped.pipeline and dropped not in self._connections:
                dropped.pipeline.retire()

    def _width(self) -> int:
        wanted = 1 + int(self._window.carried_bytes / _BYTES_PER_CONNECTION)
        return min(wanted, len(self._connections))

    def _with_room(self) -> _Connection | None:
        """An idle connection always has room, or large pieces would never try a second one."""
        window, width = self._window, self._width()
        all_busy = sum(each.meter.owed_bytes > 0 for each in self._connections) >= width
        if window.is_draining or (all_busy and not window.has_room):
            return None
        best, *others = self._best_first()[:width]
        in_use = [best, *(each for each in others if not self._client.is_suspect(each.store))]
        soonest = min(in_use, key=lambda each: each.busy_s)
        return soonest if window.has_room or not soonest.meter.owed_bytes else None

    async def _get(
        self, reserved: Reservation, item: Item, take: Callable[[bytearray], None]
    ) -> int:
        data = await self._receive(reserved, item)
        reserved.end()
        self._room.announce()
        if not isinstance(item, Attempt):
            self._usual_bytes = len(data)
        self._backlog_bytes += len(data)
        try:
            await in_thread(None, take, data)
        except Corrupt as error:
            raise Corrupt(f"{reserved.connection.store}: {error}") from None
        finally:
            self._backlog_bytes -= len(data)
            self._checked.announce()
        return len(data)

    async def _receive(self, reserved: Reservation, item: Item) -> bytearray:
        await self._let_pass()
        connection, window, asked_at_s = reserved.connection, self._window, now_s()
        connection.pipeline = pipeline = self._client.pipeline(
            connection.store, connection.pipeline
        )
        is_first = pipeline.is_idle

        async def pace(size_bytes: int) -> None:
            nonlocal is_first
            at_s = now_s()
            if is_first:
                is_first = False
                window.answered(at_s - max(asked_at_s, pipeline.opened_at_s), at_s)
            window.arrived(size_bytes, at_s)
            connection.meter.arrived(size_bytes, at_s, window.round_s)
            reserved.settle(size_bytes)
            self._room.announce()
            await self._hold_back(pipeline, size_bytes)
            has_started = connection.meter.rounds >= _STARTING_ROUNDS
            pipeline.set_window(self._share_bytes(), binding=has_started)

        try:
            return await self._client.get_through(pipeline, path_of(item), limit_of(item), pace)
        finally:
            if pipeline.is_closed:  # The next one will start slowly.
                connection.meter.forget()

    async def _hold_back(self, pipeline: Pipeline, read_bytes: int) -> None:
        """Not reading is what slows the store: TCP does the rest."""
        if pause_s := self._limit.spend(read_bytes, now_s()):
            pipeline.set_window(self._share_bytes())
            await asyncio.sleep(pause_s)
        while self._backlog_bytes > _BACKLOG_BYTES:
            await self._checked.next()
        if self._gives_way():
            pipeline.set_window(int(self._share_bytes() * _YIELDING_SHARE))
            await self._let_pass()
            self._window.meter.look_away(now_s() + self._window.round_s)

    def _share_bytes(self) -> int:
        """Up to twice an even share of the window, as some connections are gathering speed."""
        return int(self._window.limit_bytes * min(1.0, 2 / self._width()))

    async def _let_pass(self) -> None:
        while self._gives_way():
            await asyncio.sleep(_LOOK_AGAIN_S)
