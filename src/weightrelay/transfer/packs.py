"""This module batches the pieces queued on a fast connection into one message, called a *pack*.

A node's CPU cost is mostly per message, whatever the size. But the first piece of a pack can't be
used until the last has arrived. So a pack holds only pieces that are already requested and held,
and only as many as its connection has recently carried in 20 ms. On a slow connection, and at the
start of a transfer, each piece therefore travels alone. journal/packs-on-the-wire.md has the
numbers.
"""

import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator

from weightrelay.codec.pack import MAX_PACK_BYTES, MAX_PACK_PIECES
from weightrelay.codec.piece import MAX_PIECE_BYTES, Item
from weightrelay.errors import WeightRelayError
from weightrelay.protocol.announcements import Block, FromSource, locate
from weightrelay.protocol.timing import TIMING

_SAMPLE_S = 0.1
# Once a server's queue is longer than 64, its pack may hold one piece for every 8 further requests.
_SHORT_QUEUE, _WAITING_PER_PIECE = 64, 8
# If a connection between servers carries `_FAST_BYTES` in 20 ms, its packs grow by this factor.
_FAST_BYTES, _FAST_GROWTH = 256 << 10, 5


class Allowance:
    """This class computes the size limit of a pack from the connection's acknowledged bytes."""

    def __init__(self) -> None:
        self._counted_bytes, self._counted_at_s = 0, -math.inf
        self._bytes_per_s = 0.0

    def size_bytes(
        self, count_bytes: Callable[[], int], now_s: float, count_others: Callable[[], int] = int
    ) -> int:
        """Returns the size limit of the next pack.

        Idle time counts towards the rate, so an old rate is never reused. The rate is shared
        equally with as many other connections as `count_others` returns.
        """
        if (elapsed_s := now_s - self._counted_at_s) >= _SAMPLE_S:
            counted_bytes = count_bytes()
            self._bytes_per_s = (counted_bytes - self._counted_bytes) / elapsed_s
            self._bytes_per_s /= 1 + count_others()
            self._counted_bytes, self._counted_at_s = counted_bytes, now_s
        return min(int(self._bytes_per_s * TIMING.pack_s), MAX_PACK_BYTES)


def between_servers(allowed_bytes: int) -> int:
    """Enlarges the packs of a fast connection to a relay or a store, which takes a whole version.

    The cost per message may be what limits that connection's rate, and small packs would keep the
    rate low.
    """
    growth = _FAST_GROWTH if allowed_bytes >= _FAST_BYTES else 1
    return min(growth * allowed_bytes, MAX_PACK_BYTES)


class OpenPack:
    """This class gathers the blocks that a source is about to send in one frame."""

    def __init__(
        self, send: Callable[[list[Block]], Awaitable[None]], room_bytes: int, now_s: float
    ) -> None:
        self._send, self._room_bytes = send, room_bytes
        # A slow disk must not delay the blocks that have already been read.
        self._closes_at_s = now_s + TIMING.pack_s
        self._blocks: list[Block] = []
        self._size_bytes = 0

    @property
    def room_bytes(self) -> int:
        return self._room_bytes - self._size_bytes

    @property
    def room_count(self) -> int:
        return MAX_PACK_PIECES - len(self._blocks)

    def widen_for(self, waiting: int, now_s: float) -> None:
        """Enlarges the pack in proportion to a long queue, and extends its closing time.

        On a busy server each read waits long for its thread. The pack would have closed by then, so
        the connection would carry one piece per wait, and that low rate would keep packs small.
        """
        if (count := (waiting - _SHORT_QUEUE) // _WAITING_PER_PIECE) > 0:
            wide_bytes = min((1 + count) * self._size_bytes, MAX_PACK_BYTES)
            self._room_bytes = max(self._room_bytes, wide_bytes)
            self._closes_at_s = now_s + TIMING.pack_s

    def has_room(self, now_s: float) -> bool:
        """Returns whether another piece like the last one could join, and is worth waiting for."""
        return bool(self._blocks) and self._fits(self._blocks[-1]) and now_s < self._closes_at_s

    async def add(self, item: Item, blocks: AsyncIterator[tuple[memoryview, bool]]) -> bool:
        """Reads an item into the pack, and returns False if the read has failed."""
        is_last = False
        while not is_last:
            try:
                data, is_last = await anext(blocks)
            except (WeightRelayError, OSError):
                return False
            await self.add_data(item, data, is_last=is_last)
        return True

    async def add_data(self, item: Item, data: memoryview, *, is_last: bool = True) -> None:
        """Adds data to the pack, after sending the earlier blocks if the data doesn't fit."""
        for start in range(0, len(data), MAX_PIECE_BYTES):  # A manifest may need several blocks.
            stop = start + MAX_PIECE_BYTES
            block = Block(*locate(item), data[start:stop], is_last and stop >= len(data))
            if self._blocks and not self._fits(block):
                await self.send()
            self._blocks.append(block)
            self._size_bytes += len(block.data)
            if not block.is_last:
                await self.send()

    async def send(self) -> None:
        blocks, self._blocks, self._size_bytes = self._blocks, [], 0
        if blocks:
            await self._send(blocks)

    def _fits(self, block: Block) -> bool:
        has_bytes = self._size_bytes + len(block.data) <= self._room_bytes
        return has_bytes and _may_join(self._blocks, block)


def in_packs(frame: list[FromSource]) -> Iterator[FromSource | list[Block]]:
    """Yields a frame's messages in order, with the blocks gathered into packs."""
    pack: list[Block] = []
    for message in frame:
        if pack and not (isinstance(message, Block) and _may_join(pack, message)):
            yield pack
            pack = []
        if isinstance(message, Block):
            pack.append(message)
        else:
            yield message
    if pack:
        yield pack


def _may_join(pack: list[Block], block: Block) -> bool:
    """Returns whether a block may join a pack. Only final blocks of one series' pieces share a
    pack, and a manifest travels alone."""
    first = pack[0]
    are_pieces = all(it.is_last and it.position for it in (first, block))
    return are_pieces and block.series == first.series and len(pack) < MAX_PACK_PIECES
