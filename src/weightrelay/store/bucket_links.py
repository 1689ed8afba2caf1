"""The bucket's copy of the log's links, which outlives etcd and every store's disk.

Each store writes its own object for a segment, `links/SEGMENT/STORE`, so that one that lags can't
overwrite what another has added. Links prove themselves by their hashes, so they are not signed.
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
        """Brings this store's objects up to date, and takes each from `segments` when it is."""
        for segment in sorted(segments, reverse=True):
            segments.remove(segment)  # It is added again if it changes during the upload.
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
