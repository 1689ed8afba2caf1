"""This module copies the log's links to the bucket, so that they outlive etcd and every disk.

Each store writes its own object for a segment, `links/SEGMENT/STORE`, so that a store that lags
can't overwrite what another store has added. Links are verified by their hashes, so they are not
signed.
"""

import contextlib

from weightrelay.errors import Corrupt, Missing
from weightrelay.log.link_files import LinkFiles
from weightrelay.protocol import messages
from weightrelay.protocol.log import Link
from weightrelay.store.async_bucket import AsyncBucket


class BucketLinks:
    def __init__(self, bucket: AsyncBucket, files: LinkFiles, store: str) -> None:
        self._bucket, self._objects, self._files, self._store = bucket, bucket.objects, files, store

    async def read(self, segment: int) -> list[Link]:
        return await self._bucket.ask(self._read, segment)

    async def upload(self, segments: set[int]) -> None:
        """Uploads this store's copy of each segment, and removes it from `segments` when done."""
        for segment in sorted(segments, reverse=True):
            segments.remove(segment)  # A segment that changes during the upload is added again.
            try:
                await self._bucket.ask(self._upload, segment)
            except BaseException:
                segments.add(segment)
                raise

    def _read(self, segment: int) -> list[Link]:
        links: list[Link] = []
        for store in self._objects.sizes_in(f"links/{segment}"):
            with contextlib.suppress(Missing, Corrupt):
                key = f"links/{segment}/{store}"
                links += messages.unseal(self._objects.get(key), list[Link], key)
        return links

    def _upload(self, segment: int) -> None:
        key, held = f"links/{segment}/{self._store}", list[Link]()
        with contextlib.suppress(Missing, Corrupt):
            held = messages.unseal(self._objects.get(key), list[Link], key)
        if (links := list(dict.fromkeys([*held, *self._files.read(segment)]))) != held:
            self._objects.put(key, messages.seal(links))
