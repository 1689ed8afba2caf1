"""This module lets the event loop use the S3 bucket.

The bucket has its own thread pool, so a bucket that hangs blocks nothing else.
"""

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

BUCKET_WIDTH = 32  # One job works on this many items at once.
_IN_FLIGHT_BYTES = 6 * MAX_SPAN_BYTES  # Reads and writes each have this limit.
# The pause before a probe keeps a fault visible in the status even if the probe doesn't meet that
# fault, and it limits the number of requests.
_PROBE_PAUSE_S = 1.0


class AsyncBucket:
    def __init__(self, cluster: Cluster, sign: Sign) -> None:
        self.objects = bucket = Bucket(cluster)
        self.blobs, self.marks = BucketBlobStore(bucket), BucketHighWaterMarks(bucket, sign)
        self.pool = ThreadPoolExecutor(2 * BUCKET_WIDTH, "bucket")
        self.writing = _AdaptiveByteSemaphore(bucket.timeout_s)
        self.reading = _AdaptiveByteSemaphore(bucket.timeout_s)
        self.trouble: str | None = None  # the last failure, until a probe succeeds
        self._changes = Notifier()

    async def ask(self, work: Callable[..., T], *args: object) -> T:
        """Runs `work`, which uses `objects`, `blobs` or `marks`, on the bucket's threads."""
        try:
            return await in_thread(self.pool, work, *args)
        except (Unavailable, Forbidden) as error:
            self.trouble = str(error)
            self._changes.announce()
            raise

    async def end_trouble(self) -> None:
        """Waits for a failure, and then clears `trouble` once a probe succeeds. Other requests
        don't clear it, because a server that is starting or is full answers reads but no upload."""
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
    except Corrupt as error:  # The object is intact, but is not the item that its name says.
        bucket.blobs.discard(item)
        raise Missing(f"the bucket has no good {item}: {error}") from None


class _AdaptiveByteSemaphore:
    """Adapts the limit on bytes in flight to what the bucket can handle well within its timeout.

    Without this backpressure, a slow bucket would divide its bandwidth among so many requests that
    all of them timed out.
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
