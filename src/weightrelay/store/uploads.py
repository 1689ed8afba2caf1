"""This module uploads each pack from the stores' disks to the bucket, normally only once.

Each object has an order of stores, which every store computes alike. The first store uploads the
object as it arrives. Any other store that finds the object missing asks the stores before it in
that order, and uploads the object itself only if they fail.
"""

import asyncio
import contextlib
import zlib
from collections.abc import Callable, Iterable
from functools import partial

from aiohttp import web

from weightrelay.codec.pack import MAX_PACK_BYTES
from weightrelay.codec.piece import Attempt, Item
from weightrelay.config import addresses_of
from weightrelay.errors import Corrupt, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.hedging import rotated
from weightrelay.runtime.tasks import SingleFlight, gather_or_cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.bucket_objects import BucketObject
from weightrelay.storage.cache import PieceCache
from weightrelay.store.async_bucket import BUCKET_WIDTH, AsyncBucket


class Uploads:
    def __init__(
        self, bucket: AsyncBucket, cache: PieceCache, client: Client, own_address: str
    ) -> None:
        self._bucket = bucket
        self._cache = cache
        self._client = client
        self._own_address = own_address
        self._flights = SingleFlight[BucketObject, None]()
        self._left_to_others: set[BucketObject] = set()
        self._room = asyncio.Semaphore(BUCKET_WIDTH)

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/uploads/{attempt}/{leaf}", self._post_upload)]

    def note(self, items: Iterable[Item]) -> None:
        """Notes a pack from the trainer. The pack's first store uploads it now, so that the commit
        waits less."""
        self._bucket.blobs.expect(name := BucketObject.of(items))
        if self._uploaders(name)[0] == self._own_address:
            self._flights.start(name, partial(self._put_if_missing, name))

    async def have_uploaded(self, name: BucketObject) -> BucketObject:
        """Has some store upload the object's items, and returns the object that holds them. For a
        single piece, that object may be a pack."""
        # This store uploads an object itself in two cases. If it found the object corrupt, the
        # other stores would still see it as present. If the object is missing although another
        # store has uploaded it, that store may be using a different bucket.
        is_ours = name in self._bucket.blobs.damaged or name in self._left_to_others
        # A store that missed the trainer's upload does not know which pack contains a piece.
        may_be_packed = not (name.is_pack or name in self._flights) and name.leaf.startswith("p")
        for address in [] if is_ours else self._uploaders(name):
            if address == self._own_address and not may_be_packed:
                break
            if address != self._own_address and not self._client.is_suspect(address):
                with contextlib.suppress(WeightRelayError):
                    leaf = await self._client.transfer(address, "POST", f"/uploads/{name}")
                    uploaded = BucketObject.parse(name.attempt, leaf.decode(errors="replace"))
                    if set(name.items) <= set(uploaded.items):
                        self._left_to_others.add(name)
                        return uploaded
        await self._upload(name)
        return name

    async def put(self, name: BucketObject) -> BucketObject:
        """Uploads this store's copy, and overwrites any object of the same name."""
        await gather_or_cancel(*map(self._cache.obtain, items := name.items))
        bucket, disk = self._bucket, self._cache.blobs
        size_bytes = await in_thread(None, lambda: sum(map(disk.length, items)))
        if name.is_pack and size_bytes > MAX_PACK_BYTES:
            raise Corrupt(f"{name} is longer than a pack may be")
        async with bucket.writing.claim(size_bytes):
            await bucket.ask(lambda: bucket.blobs.put_object(name, b"".join(map(disk.read, items))))
        return name

    def forget(self, is_doomed: Callable[[Attempt], bool]) -> None:
        self._left_to_others -= {it for it in self._left_to_others if is_doomed(it.attempt)}

    def _uploaders(self, name: BucketObject) -> list[str]:
        """Returns the stores in the order in which they upload this object. A pack's order comes
        from a hash of its name, since all packs' first pieces may have the same `turn`."""
        first = name.items[0]
        turn = 0 if isinstance(first, Attempt) else first.turn + 1
        turn = zlib.crc32(name.leaf.encode()) if name.is_pack else turn
        return rotated(addresses_of(self._client.cluster.stores), name.attempt.nonce + turn)

    async def _post_upload(self, request: web.Request) -> web.Response:
        attempt = Attempt.parse(request.match_info["attempt"])
        name = BucketObject.parse(attempt, request.match_info["leaf"])
        if not name.is_pack:
            name = self._bucket.blobs.object_of(name.items[0], self._cache.blobs.pack_of)
        await self._upload(name)
        return web.Response(text=name.leaf)

    async def _upload(self, name: BucketObject) -> None:
        await self._flights.join(name, partial(self._put_if_missing, name))

    async def _put_if_missing(self, name: BucketObject) -> None:
        async with self._room:
            if not await self._bucket.ask(self._bucket.blobs.has_object, name):
                await self.put(name)
