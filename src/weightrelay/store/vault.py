"""What a store's word for a version rests on: its own disk, or the bucket that all stores share.

With a bucket the disk is a cache. Pieces still come to it from the trainer and go from it to the
relays, so only the commit waits for the bucket. See docs/bucket.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import partial
from typing import TypeVar

from aiohttp import web

from weightrelay.codec.piece import MAX_SPAN_BYTES, Attempt, Item, attempt_of
from weightrelay.config import Cluster, addresses_of
from weightrelay.errors import Corrupt, Forbidden, Missing, Unavailable, WeightRelayError
from weightrelay.io.log.witness import Witness
from weightrelay.io.net.client import Client
from weightrelay.io.net.sources import rotated
from weightrelay.io.pieces.archive import Archive
from weightrelay.io.pieces.bucket import Bucket, BucketArchive, Marks
from weightrelay.io.pieces.depot import Depot, scrub
from weightrelay.io.pieces.paths import ITEM_PATHS, item_of, path_of
from weightrelay.io.pieces.upstream import Upstream
from weightrelay.io.process.clock import now_s
from weightrelay.io.process.tasks import SingleFlight, each
from weightrelay.io.process.threads import in_thread
from weightrelay.io.process.waiting import Changes
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import LogState
from weightrelay.protocol.retention import is_garbage

T = TypeVar("T")

_DISK_WIDTH, _BUCKET_WIDTH = 8, 32
_IN_FLIGHT_BYTES = 6 * MAX_SPAN_BYTES  # each way


class Vault:
    """A store's own disk."""

    width = _DISK_WIDTH

    def __init__(self, depot: Depot, read_log: Callable[[], Awaitable[LogState]]) -> None:
        self.archive: Archive = depot.archive
        self.pool: Executor | None = None
        self.whole_version = 0
        self.oldest_version = 0  # from which it holds them all
        self._depot = depot
        self._read_log = read_log

    async def read_log(self) -> LogState:
        """Refuses a log that has gone backwards. On return, the vault remembers what was read."""
        return await self._read_log()

    async def missing(self, steps: Sequence[Step]) -> list[Item]:
        return await in_thread(
            None, lambda: [i for s in steps for i in self.archive.missing_items(s)]
        )

    async def fill(self, items: list[Item]) -> None:
        await each(items, self._depot.obtain, width=self.width)

    async def sync(self, steps: Sequence[Step]) -> None:
        await in_thread(None, self._depot.archive.sync, [step.manifest.attempt for step in steps])

    async def collect(self, state: LogState) -> None:
        await self._depot.collect(state)


class _Pace:
    """Bounds the bytes in flight to what the bucket takes in good time.

    Otherwise a slow one would share itself among so many requests that all of them timed out.
    """

    def __init__(self, timeout_s: float) -> None:
        self._good_s = timeout_s / 4
        self._limit_bytes = self._used_bytes = 0
        self._line = asyncio.Lock()
        self._changes = Changes()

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


class Shelf:
    """The bucket, with threads of its own, so that nothing else waits when it hangs.

    As an `Upstream` it comes after the other stores, which are nearer and cost nothing.
    """

    def __init__(self, cluster: Cluster, peers: Upstream) -> None:
        bucket = Bucket(cluster)
        self.archive, self.marks = BucketArchive(bucket), Marks(bucket)
        self.pool = ThreadPoolExecutor(2 * _BUCKET_WIDTH, "bucket")
        self.trouble: str | None = None  # with the last request
        self._peers = peers
        self.writing, self._reading = _Pace(bucket.timeout_s), _Pace(bucket.timeout_s)

    async def ask(self, work: Callable[..., T], *args: object) -> T:
        try:
            answer = await in_thread(self.pool, work, *args)
        except (Unavailable, Forbidden) as error:
            self.trouble = str(error)
            raise
        self.trouble = None
        return answer

    async def fetch(self, item: Item, size_bytes: int, take: Callable[[bytearray], None]) -> None:
        with contextlib.suppress(WeightRelayError):
            return await self._peers.fetch(item, size_bytes, take)
        try:
            async with self._reading.claim(size_bytes):
                await self.ask(lambda: take(bytearray(self.archive.read(item))))
        except Corrupt as error:  # Intact in itself, but not what belongs under this name.
            self.archive.discard(item)
            raise Missing(f"the bucket has no good {item}: {error}") from None

    def fetches_alone(self, item: Item) -> bool:
        return False


class BucketVault(Vault):
    """Each item has one store that uploads it. The others ask that one, and step in if it fails."""

    width = _BUCKET_WIDTH

    def __init__(
        self,
        depot: Depot,
        read_log: Callable[[], Awaitable[LogState]],
        shelf: Shelf,
        witness: Witness,
        client: Client,
        own_address: str,
    ) -> None:
        super().__init__(depot, read_log)
        self.archive, self.pool = shelf.archive, shelf.pool
        self._shelf = shelf
        self._witness = witness
        self._client = client
        self._own_address = own_address
        self._uploads = SingleFlight[Item, None]()
        self._uploading = asyncio.Semaphore(_BUCKET_WIDTH)

    def routes(self) -> list[web.RouteDef]:
        return [web.post(f"/uploads{path}", self._post_upload) for path in ITEM_PATHS]

    def status(self) -> dict[str, object]:
        return {"bucket_version": self.whole_version, "bucket_trouble": self._shelf.trouble}

    async def read_mark(self) -> LogState:
        return await self._shelf.ask(self._shelf.marks.newest) or LogState(
            self._witness.seen.cluster
        )

    async def read_log(self) -> LogState:
        self._witness.note_mark(mark := await self.read_mark())
        if (state := await self._read_log()).is_after(mark):
            await self._shelf.ask(self._shelf.marks.add, state)
        return state

    async def missing(self, steps: Sequence[Step]) -> list[Item]:
        lacking: dict[Step, list[Item]] = {}

        async def look(step: Step) -> None:
            lacking[step] = await self._shelf.ask(self.archive.missing_items, step)

        await each(steps, look, width=self.width)
        return [item for step in steps for item in lacking[step]]

    async def fill(self, items: list[Item]) -> None:
        await each(items, self._have_uploaded, width=self.width)

    async def sync(self, steps: Sequence[Step]) -> None:
        """Whatever a bucket lists, it has promised to keep."""

    def note(self, item: Item) -> None:
        """The trainer has sent this. It is uploaded now, so that little is left for the commit."""
        if self._uploaders(item)[0] == self._own_address:
            self._uploads.start(item, partial(self._upload, item))

    async def collect(self, state: LogState) -> None:
        """By a listing, so that an upload which lands late goes the next time."""
        is_doomed = partial(is_garbage, state=state, chain=await self._depot.chain(state))
        for attempt in filter(is_doomed, await self._shelf.ask(self.archive.attempts)):
            # What is garbage stays so within an epoch, but a restore may build on any of it.
            if (await self._read_log()).epoch != state.epoch:
                return
            await self._shelf.ask(self.archive.remove, attempt)
        damaged = self._shelf.archive.damaged
        damaged -= {item for item in damaged.copy() if is_doomed(attempt_of(item))}
        await self._shelf.ask(self._shelf.marks.prune)

    async def scrub(self, pause_s: float) -> None:
        async def check(item: Item) -> None:
            try:
                await self._shelf.ask(self.archive.read, item)
            except Unavailable:  # Some servers answer so for an object that they find damaged.
                await self._put(item)

        await scrub(self.archive, self.pool, check)
        await asyncio.sleep(pause_s)

    def _uploaders(self, item: Item) -> list[str]:
        index = 0 if isinstance(item, Attempt) else item.index + 1
        return rotated(addresses_of(self._client.cluster.stores), attempt_of(item).nonce + index)

    async def _have_uploaded(self, item: Item) -> None:
        # To the others, an object that this store has found damaged still looks whole.
        others = [] if item in self._shelf.archive.damaged else self._uploaders(item)
        for address in others:
            if address == self._own_address:
                break
            if not self._client.is_suspect(address):
                with contextlib.suppress(WeightRelayError):
                    await self._client.transfer(address, "POST", f"/uploads{path_of(item)}")
                    return
        await self._uploads.join(item, partial(self._upload, item))

    async def _post_upload(self, request: web.Request) -> web.Response:
        item = item_of(request)
        await self._uploads.join(item, partial(self._upload, item))
        return web.Response()

    async def _upload(self, item: Item) -> None:
        async with self._uploading:
            if not await self._shelf.ask(self.archive.holds, item):
                await self._put(item)

    async def _put(self, item: Item) -> None:
        await self._depot.obtain(item)
        disk = self._depot.archive
        async with self._shelf.writing.claim(disk.length(item)):
            await self._shelf.ask(lambda: self.archive.put(item, disk.read(item)))
