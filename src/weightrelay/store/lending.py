"""This module serves older versions from the bucket, if this store's disk has no room for them.

A relay requests only what a store announces, so such a store announces those versions too.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable

from weightrelay.codec.piece import Item, attempt_of
from weightrelay.codec.placement import MAX_SPAN_BYTES
from weightrelay.errors import Declined, WeightRelayError
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.announcements import ItemSet, Series
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.store.async_bucket import AsyncBucket
from weightrelay.store.replicator import Replicator
from weightrelay.transfer.uploader import in_blocks

_REVIEW_EVERY_S = 1.0


class Lender:
    def __init__(
        self,
        cache: PieceCache,
        bucket: AsyncBucket | None,
        high_water: HighWaterMark,
        replicator: Replicator,
        is_on_another: Callable[[Item], bool],
    ) -> None:
        self._cache, self._bucket, self._high_water = cache, bucket, high_water
        self._replicator, self._is_on_another = replicator, is_on_another
        self._in_bucket = ItemSet()
        self._reviewed: object = None  # the inputs from which `_in_bucket` was computed
        self.on_offer = ItemSet() if bucket else cache.held  # what is announced to relays
        if bucket:
            cache.held.listeners.append(self._offer)
            for series in cache.held.series:
                self._offer(series)

    async def obtain(self, item: Item) -> bytes | None:
        """Returns an older item from the bucket, or else puts the item in the cache and returns
        None. A reader must not fill a small disk with versions that the head doesn't need."""
        if attempt_of(item).version < self._lacking_before() and not self._cache.blobs.holds(item):
            if self._is_on_another(item):
                raise Declined(f"another store has {item}")
            if self._bucket:
                # A quarantined file on the disk may still be readable.
                with contextlib.suppress(WeightRelayError):
                    return await _read(self._bucket, item)
        await self._cache.obtain(item)
        return None

    async def blocks(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        """Yields the blocks of an item that is on offer. See `uploader.Read`."""
        if self._bucket and item in self._in_bucket and item not in self._cache.held:
            source = in_blocks(await _read(self._bucket, item))
        else:
            source = self._cache.blocks(item)
        async with contextlib.aclosing(source) as blocks:
            async for block in blocks:
                yield block

    async def review_the_offer(self) -> None:
        assert self._bucket is not None
        blobs, before = self._bucket.blobs, self._lacking_before()
        state = self._high_water.seen

        def is_older(version: int) -> bool:
            return version < before and not state.has_released(version)

        if (facts := (before, state.revision, blobs.change_count)) != self._reviewed:
            found = await in_thread(None, lambda: ItemSet(blobs.proven_items(is_older)))
            changed = [*self._in_bucket.series, *found.series]
            self._in_bucket, self._reviewed = found, facts
            for series in changed:
                self._offer(series)
        await asyncio.sleep(_REVIEW_EVERY_S)

    def _lacking_before(self) -> int:
        keyframes = self._high_water.seen.keyframes
        return keyframes[-1].version if keyframes and self._replicator.lacks_room_for_older else 0

    def _offer(self, series: Series) -> None:
        self.on_offer[series] = self._cache.held[series] | self._in_bucket[series]


async def _read(bucket: AsyncBucket, item: Item) -> bytes:
    async with bucket.reading.claim(MAX_SPAN_BYTES):
        return await bucket.ask(bucket.blobs.read, item)
