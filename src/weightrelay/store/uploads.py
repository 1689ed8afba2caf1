"""Gets each item from the stores' disks into the bucket, once.

Every item has an order of stores, the same to all of them. The first uploads it as it arrives. Any
other that finds it missing asks those before it, and uploads it itself only if they fail.
"""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from aiohttp import web

from weightrelay.codec.piece import Attempt, Item, attempt_of
from weightrelay.config import addresses_of
from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.hedging import rotated
from weightrelay.runtime.tasks import SingleFlight
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.paths import ITEM_PATHS, item_of, path_of
from weightrelay.store.async_bucket import BUCKET_WIDTH, AsyncBucket


class Uploads:
    def __init__(
        self, bucket: AsyncBucket, cache: PieceCache, client: Client, own_address: str
    ) -> None:
        self._bucket = bucket
        self._cache = cache
        self._client = client
        self._own_address = own_address
        self._flights = SingleFlight[Item, None]()
        self._left_to_others: set[Item] = set()
        self._room = asyncio.Semaphore(BUCKET_WIDTH)

    def routes(self) -> list[web.RouteDef]:
        return [web.post(f"/uploads{path}", self._post_upload) for path in ITEM_PATHS]

    def note(self, item: Item) -> None:
        """The trainer has sent this. It is uploaded now, so that little is left for the commit."""
        if self._uploaders(item)[0] == self._own_address:
            self._flights.start(item, partial(self._put_if_missing, item))

    async def have_uploaded(self, item: Item) -> None:
        # To the others, an object that this store has found damaged still looks whole. And one
        # that is missing after another has answered for it may have gone to another bucket.
        is_ours = item in self._bucket.blobs.damaged or item in self._left_to_others
        others = [] if is_ours else self._uploaders(item)
        for address in others:
            if address == self._own_address:
                break
            if not self._client.is_suspect(address):
                with contextlib.suppress(WeightRelayError):
                    await self._client.transfer(address, "POST", f"/uploads{path_of(item)}")
                    self._left_to_others.add(item)
                    return
        await self._upload(item)

    async def put(self, item: Item) -> None:
        """Over whatever the bucket has under that name."""
        await self._cache.obtain(item)
        bucket, disk = self._bucket, self._cache.blobs
        async with bucket.writing.claim(disk.length(item)):
            await bucket.ask(lambda: bucket.blobs.put(item, disk.read(item)))

    def forget(self, is_doomed: Callable[[Attempt], bool]) -> None:
        self._left_to_others -= {it for it in self._left_to_others if is_doomed(attempt_of(it))}

    def _uploaders(self, item: Item) -> list[str]:
        turn = 0 if isinstance(item, Attempt) else item.turn + 1
        return rotated(addresses_of(self._client.cluster.stores), attempt_of(item).nonce + turn)

    async def _post_upload(self, request: web.Request) -> web.Response:
        await self._upload(item_of(request))
        return web.Response()

    async def _upload(self, item: Item) -> None:
        await self._flights.join(item, partial(self._put_if_missing, item))

    async def _put_if_missing(self, item: Item) -> None:
        async with self._room:
            if not await self._bucket.ask(self._bucket.blobs.holds, item):
                await self.put(item)
