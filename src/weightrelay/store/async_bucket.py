"""The bucket, for the event loop. It has threads of its own, so nothing else waits if it hangs."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from weightrelay.codec.envelope import Sign
from weightrelay.codec.piece import Item
from weightrelay.codec.placement import MAX_SPAN_BYTES
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt, Forbidden, Missing, Unavailable
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.bucket import BucketBlobStore, BucketHighWaterMarks
from weightrelay.storage.bucket_client import Bucket
from weightrelay.storage.cache import PieceCache

T = TypeVar("T")

BUCKET_WIDTH = 32  # items that one job works on at once
_IN_FLIGHT_BYTES = 6 * MAX_SPAN_BYTES  # each way
_PROBE_PAUSE_S = 1.0  # So a fault that the probe doesn't meet is shown too, and costs few requests.


class AsyncBucket:
    def __init__(self, cluster: Cluster, sign: Sign) -> None:
        self.objects = bucket = Bucket(cluster)
        self.blobs, self.marks = BucketBlobStore(bucket), BucketHighWaterMarks(bucket, sign)
        self.pool = ThreadPoolExecutor(2 * BUCKET_WIDTH, "bucket")
        self.writing = _AdaptiveByteSemaphore(bucket.timeout_s)
        self.reading = _AdaptiveByteSemaphore(bucket.timeout_s)
        self.trouble: str | None = None  # the last failure, until a probe has passed
        self._changes = Notifier()

    async def ask(self, work: Callable[..., T], *args: object) -> T:
        """`work` uses `objects`, `blobs` or `marks`."""
        try:
            return await in_thread(self.pool, work, *args)
        except (Unavailable, Forbidden) as error:
            self.trouble = str(error)
            self._changes.announce()
            raise

    async def end_trouble(self) -> None:
        """Only a probe does: a server that is starting, or full, answers reads but no upload."""
        await self._changes.until(lambda: self.trouble)
        await asyncio.sleep(_PROBE_PAUSE_S)
        await self.ask(self.objects.probe)
        self.trouble = None


async def fetch_from_bucket(
    bucket: AsyncBucket, cache: PieceCache, item: Item, size_bytes: int
) -> None:
    try:
        async with bucket.reading.claim(size_bytes):
            await cache.accept(item, await bucket.ask(bucket.blobs.read, item))
    except Corrupt as error:  # Intact in itself, but not what belongs under this name.
        bucket.blobs.discard(item)
        raise Missing(f"the bucket has no good {item}: {error}") from None


class _AdaptiveByteSemaphore:
    """Bounds the bytes in flight to what the bucket takes in good time.

    Otherwise a slow one would share itself among so many requests that all of them timed out.
    """

    def __init__(self, timeout_s: float) -> None:
        self._good_s = timeout_s / 4
        self._limit_bytes = self._used_bytes = 0
        self._line = asyncio.Lock()
        self._changes = Notifier()

    @contextlib.asynccontextmanager
    async def claim(self, size_bytes: int) -> AsyncIterator[None]:
        async with self._line:
            await self._changes.until(
                lambda: not self._used_bytes or self._used_bytes + size_bytes <= self._limit_bytes
            )
            self._used_bytes += size_bytes
        began_s, is_full = now_s(), 2 * self._used_bytes > self._limit_bytes
        try:
            yield
        finally:
            self._used_bytes -= size_bytes
            if now_s() - began_s > self._good_s:
                self._limit_bytes = max(0, self._limit_bytes - size_bytes)
            elif is_full:
                self._limit_bytes = min(_IN_FLIGHT_BYTES, self._limit_bytes + size_bytes)
            self._changes.announce()
