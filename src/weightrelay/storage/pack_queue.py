"""This module batches the pieces that a publisher uploads into packs. See journal/packs.md.

A pack closes when the next piece would not fit, or a moment after its first piece. While several
earlier packs are unconfirmed, it stays open until a confirmation comes. So packs are small and
prompt when the stores keep up, and grow to their full size when the stores fall behind. A rank that
will be encoding for a long time lets each pack wait longer, to save CPU time.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator

from weightrelay.codec.pack import MAX_PACK_BYTES, MAX_PACK_PIECES, Pack
from weightrelay.codec.piece import Item, PieceName
from weightrelay.protocol.announcements import locate
from weightrelay.runtime.tasks import cancel
from weightrelay.runtime.threads import in_thread_if_large
from weightrelay.runtime.waiting import Notifier

_LINGER_S = 0.002
_BUSY_PACKS = 4  # With this many packs unconfirmed, only a full pack is sent.


class _Batch:
    """This holds the items of one pack, and the task that sends them."""

    sending: asyncio.Task[None]

    def __init__(self, first: Item) -> None:
        self._series = locate(first)[0]
        self.items: dict[Item, bytes] = {}
        self.size_bytes = 0
        self.callers = 0

    def has_room(self, item: Item, size_bytes: int) -> bool:
        return (
            isinstance(item, PieceName)
            and locate(item)[0] == self._series
            and item not in self.items
            and len(self.items) < MAX_PACK_PIECES
            and self.size_bytes + size_bytes <= MAX_PACK_BYTES
        )


class PackQueue:
    """This queue holds only the items whose callers are waiting, so callers bound its memory."""

    def __init__(self, send: Callable[[Pack], Awaitable[None]]) -> None:
        self._send = send
        self._open: _Batch | None = None
        self._unconfirmed = 0
        self._gathering_s = 0.0
        self._changes = Notifier()

    @contextlib.contextmanager
    def gathering(self, longest_s: float) -> Iterator[None]:
        """Lets each pack wait up to `longest_s` for more pieces, within the `with` block."""
        self._gathering_s = max(longest_s - _LINGER_S, 0.0)
        try:
            yield
        finally:
            if self._gathering_s:
                self._gathering_s = 0.0
                self._changes.announce()

    async def put(self, item: Item, data: bytes) -> None:
        """Returns once the item's pack has been sent, or raises what sending it raised.

        A pack is given up when all of its callers have been cancelled.
        """
        batch = self._open
        if batch is None or not batch.has_room(item, len(data)):
            batch = self._open = _Batch(item)
            batch.sending = asyncio.create_task(self._send_when_closed(batch))
            self._changes.announce()
        batch.items[item] = data
        batch.size_bytes += len(data)
        batch.callers += 1
        if not isinstance(item, PieceName) or batch.size_bytes >= MAX_PACK_BYTES:
            self._close(batch)
        try:
            await asyncio.shield(batch.sending)
        finally:
            batch.callers -= 1
            if not batch.callers:
                self._close(batch)
                await cancel([batch.sending])

    def _close(self, batch: _Batch) -> None:
        if self._open is batch:
            self._open = None
            self._changes.announce()

    async def _send_when_closed(self, batch: _Batch) -> None:
        def is_closed() -> bool:
            return self._open is not batch

        await self._changes.until(
            lambda: is_closed() or not self._gathering_s, timeout_s=self._gathering_s
        )
        await self._changes.until(is_closed, _LINGER_S)
        await self._changes.until(lambda: is_closed() or self._unconfirmed < _BUSY_PACKS)
        self._close(batch)
        self._unconfirmed += 1
        try:
            copied_bytes = batch.size_bytes if len(batch.items) > 1 else 0
            await self._send(await in_thread_if_large(copied_bytes, None, Pack.of, batch.items))
        finally:
            batch.items.clear()
            self._unconfirmed -= 1
            self._changes.announce()
