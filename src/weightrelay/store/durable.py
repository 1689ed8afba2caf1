"""This module gives a store's disk and the shared bucket one interface, `DurableStore`.

A store *vouches* for a version when it tells the publisher that it holds the version durably. If
the cluster has a bucket, the version must be both on the disk and in the bucket, because the bucket
may be a single machine. Pieces still pass through the disk from the trainer to the relays, so only
the commit waits for the bucket. A *mark* is a high-water mark of the log. See docs/bucket.md.
"""

import asyncio
import contextlib
from abc import ABC, abstractmethod
from collections.abc import Sequence
from concurrent.futures import Executor
from functools import partial

from msgspec.structs import replace

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.errors import BadLog, Corrupt, Missing, Unavailable, WeightRelayError
from weightrelay.log.etcd import Log
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.net.keyring import Keyring
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import (
    RESTORE_ADVICE,
    Chain,
    Keyframe,
    LogState,
    check_follows,
    foreign_bucket,
    gone_backwards,
)
from weightrelay.protocol.messages import Inventory, encode
from weightrelay.protocol.retention import is_superseded
from weightrelay.runtime.tasks import SingleFlight, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import ByteSemaphore
from weightrelay.storage.blobs import BlobStore
from weightrelay.storage.bucket_objects import BucketObject
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.checks import is_untrusted, open_manifest
from weightrelay.storage.scrubbing import scrub
from weightrelay.store.async_bucket import BUCKET_WIDTH, AsyncBucket
from weightrelay.store.reader import Reader
from weightrelay.store.uploads import Uploads

_DISK_WIDTH = 8
_REFILL_PIECES, _REFILL_BYTES = 256, 256 << 20
_RENEW_S = 1.0


class DurableStore(ABC):
    def __init__(self, blobs: BlobStore, pool: Executor | None, width: int) -> None:
        self.blobs = blobs
        self.pool = pool  # the threads that may block on this storage
        self.width = width  # how many items one job works on at once
        # The last repair found every version from `oldest_version` to `whole_version` complete.
        self.oldest_version = self.whole_version = 0
        self.whole_keeps: set[Chain] = set()  # It also found these keeps complete.

    @abstractmethod
    async def read_log(self) -> LogState:
        """Reads the log, and saves the read in this storage's high-water mark. Raises BadLog if the
        log has gone backwards."""

    @abstractmethod
    async def missing(self, steps: Sequence[Step]) -> list[Item]: ...

    def was_whole(self, step: Step) -> bool:
        """Says whether a recent listing, which is slow to repeat, found this step complete."""
        return False

    @abstractmethod
    async def fill(self, items: list[Item]) -> None: ...

    @abstractmethod
    async def sync(self, steps: Sequence[Step]) -> None:
        """Makes the stored items of these steps survive a power cut."""

    @abstractmethod
    async def collect(self, state: LogState, spared: range) -> None:
        """Deletes what `state` shows to be garbage, except for the `spared` versions."""


class DurableDisk(DurableStore):
    def __init__(self, cache: PieceCache, reader: Reader) -> None:
        super().__init__(cache.blobs, None, _DISK_WIDTH)
        self._cache = cache
        self._reader = reader

    async def read_log(self) -> LogState:
        return await self._reader.read()

    async def missing(self, steps: Sequence[Step]) -> list[Item]:
        missing_items = self.blobs.missing_items
        return await in_thread(None, lambda: [it for step in steps for it in missing_items(step)])

    async def fill(self, items: list[Item]) -> None:
        """Fetches the items. It awaits many at once, so that other stores send them in packs."""
        room = ByteSemaphore(_REFILL_BYTES)

        async def obtain(item: Item) -> None:
            size_bytes = 0
            if isinstance(item, PieceName) and (it := self._cache.manifest_at_hand(item.attempt)):
                size_bytes = Step(it, item.compacted).size_bytes(item.index)
            async with room.claim(size_bytes):
                await self._cache.obtain(item)

        await map_bounded(items, obtain, width=min(len(items), _REFILL_PIECES))

    async def sync(self, steps: Sequence[Step]) -> None:
        await in_thread(
            None, self._cache.blobs.files.sync, [step.manifest.attempt for step in steps]
        )

    async def collect(self, state: LogState, spared: range) -> None:
        await self._cache.collect(state, spared)


class DurableBucket(DurableStore):
    def __init__(
        self,
        bucket: AsyncBucket,
        uploads: Uploads,
        cache: PieceCache,
        reader: Reader,
        high_water: HighWaterMark,
        log: Log,
        keys: Keyring,
    ) -> None:
        super().__init__(bucket.blobs, bucket.pool, BUCKET_WIDTH)
        self.uploads = uploads
        self._bucket = bucket
        self._cache = cache
        self._reader = reader
        self._high_water = high_water
        self._log, self._keys = log, keys
        self._proving = SingleFlight[BucketObject, None]()
        self._marking = SingleFlight[bytes, None]()  # by the encoded state
        # These attempts belong to keeps, and their needless compacted keyframes have been deleted.
        self._thinned: set[Attempt] = set()
        self._is_own = False  # This becomes True once the bucket is known to be this log's.
        # This holds the error if the bucket has been found to belong to another cluster.
        self._refusal: str | None = None
        # The bucket's mark has agreed with the log since this store started and caught up.
        self._has_agreed = False
        # This holds the error if the bucket has a mark that the log is behind, or doesn't descend
        # from.
        self._doubt: str | None = None

    def status(self) -> dict[str, object]:
        return {
            "bucket_version": self.whole_version,
            "bucket_oldest": self.oldest_version,
            "bucket_trouble": self._refusal or self._doubt or self._bucket.trouble,
            "has_old_mark": self._has_old_mark(),
        }

    @property
    def is_of_this_log(self) -> bool:
        """Says whether the bucket is known to belong to this log. Until it is, nothing but a
        restore's mark is written to the bucket."""
        return self._is_own and not self._doubt

    def _has_old_mark(self) -> bool:
        """Says whether the bucket's mark is signed with an old key. Once that key is retired,
        `restore` can no longer learn the keeps or a hold from the mark."""
        seal = self._bucket.marks.seal
        return seal is not None and not self._keys.is_up_to_date(*seal)

    async def renew_the_mark(self) -> None:
        await asyncio.sleep(_RENEW_S)
        if self._has_old_mark() and not (self._refusal or self._doubt):
            await self.read_log()

    async def end_trouble(self) -> None:
        await self._bucket.end_trouble()

    async def with_marks(self, inventory: Inventory) -> Inventory:
        owner = await self._check_may_restore()
        mark, marks = await self._read_mark(), self._bucket.marks
        return replace(
            inventory,
            marked_version=max(mark.version, marks.highest_version),
            marked_epoch=max(mark.epoch, marks.highest_epoch),
            signed_mark=await self._bucket.ask(marks.newest_signed, self._keys.verify_store),
            marked_origin=owner.origin if owner else None,
        )

    async def read_log(self) -> LogState:
        try:
            owner = None if self._is_own else await self._read_owner()
            mark = await self._read_mark()
        except WeightRelayError:
            self._high_water.note_bucket_failure()
            raise
        state = await self._read_past(mark, self._bucket.marks.highest_version)
        if owner and not await self._is_past_of(owner, state):
            raise self._refuse()
        if mark.links and not await self._reader.descent.descends(state, mark):
            self._doubt = (
                f"the log does not descend from version {mark.version} of the bucket's mark, whose"
                f" versions it would delete: {RESTORE_ADVICE}, or else delete that mark"
            )
            raise BadLog(self._doubt)
        self._is_own, self._refusal, self._doubt = True, None, None
        self._has_agreed = self._reader.has_caught_up
        # A store writes no mark until it has caught up, since the log may have gone backwards.
        is_news = state.is_after(mark) or state.prepared != mark.prepared
        if self._high_water.caught_up and (is_news or self._has_old_mark()):
            add = partial(self._bucket.ask, self._bucket.marks.add, state)
            await self._marking.join(encode(state), add)
        return state

    async def mark_epoch(self, epoch: int, origin: Attempt | None) -> None:
        await self._check_may_restore()
        await self._bucket.ask(self._bucket.marks.add_epoch, epoch, origin)

    async def _read_past(self, mark: LogState, highest_version: int) -> LogState:
        """Reads the log, and raises BadLog if the log is behind the bucket's `mark`.

        Any such mark stops publishing. It stops this store's reads for workers only if the mark is
        signed, or if the store may have started on an old disk. Stores that have kept running
        remember what was served, so they need not trust a mark that anyone could have written.
        """
        if not self._has_agreed:
            self._high_water.note_bucket_mark(mark, highest_version)
            return await self._reader.read()
        state = await self._reader.read()
        try:
            check_follows(state, mark)
            if state.decided_version < highest_version:
                raise gone_backwards(state, highest_version)
        except BadLog as error:
            self._doubt = f"if a mark in the bucket is true, {error}; or else delete that mark"
            newest_signed = self._bucket.marks.newest_signed
            if signed := await self._bucket.ask(newest_signed, self._keys.verify_store):
                self._high_water.note_bucket_mark(signed, signed.decided_version)
            raise BadLog(self._doubt) from None
        self._high_water.note_bucket_mark(mark, highest_version)
        return state

    async def _read_mark(self) -> LogState:
        """Returns the bucket's mark, the latest state of the log that any store has seen."""
        mark = await self._bucket.ask(self._bucket.marks.newest, self._high_water.seen)
        return self._unless_foreign(mark) or LogState(self._high_water.seen.cluster)

    # The next methods detect a bucket that belongs to another log of the same name. By its numbers
    # alone, that log would look like this log's past, or like commits that this log has lost. One
    # of the two logs would then have all its versions deleted as garbage.

    async def _read_owner(self) -> LogState | None:
        return self._unless_foreign(await self._bucket.ask(self._bucket.marks.owner))

    def _unless_foreign(self, mark: LogState | None) -> LogState | None:
        if mark and mark.is_another_log(self._high_water.seen):
            raise self._refuse()
        return mark

    async def _is_past_of(self, mark: LogState, state: LogState) -> bool:
        """Says whether the bucket's `mark` is of the same log as `state`. A mark from before logs
        had an origin must name a commit that this log has too."""
        if mark.origin:
            return mark.origin == state.origin
        if mark.head is None or mark.named & state.named:
            return True
        return await self._log.committed(mark.version) == mark.head

    async def _check_may_restore(self) -> LogState | None:
        """Returns the mark of the bucket's owner. Raises BadLog if the owner is another cluster,
        whose mark a restore's mark would hide."""
        owner = await self._read_owner()
        if owner and self._refusal:
            raise BadLog(self._refusal)
        return owner

    def _refuse(self) -> BadLog:
        error = foreign_bucket(self._high_water.seen.cluster)
        self._is_own, self._refusal = False, str(error)
        return error

    async def missing(self, steps: Sequence[Step]) -> list[Item]:
        """Returns the items that this store has not yet read back intact from the bucket."""
        lacking: dict[Step, list[Item]] = {}

        async def look(step: Step) -> None:
            lacking[step] = await self._bucket.ask(self._bucket.blobs.unproven_items, step)

        await map_bounded(steps, look, width=self.width)
        return [item for step in steps for item in lacking[step]]

    async def fill(self, items: list[Item]) -> None:
        async def prove(name: BucketObject) -> None:
            await self._proving.join(name, partial(self._prove, name))

        names = await in_thread(
            None, self._bucket.blobs.objects_of, items, self._cache.blobs.pack_of
        )
        await map_bounded(names, prove, width=self.width)

    def was_whole(self, step: Step) -> bool:
        return self._bucket.blobs.was_whole(step)

    async def _prove(self, name: BucketObject) -> None:
        """Makes sure that an object is in the bucket, and reads it back. If another store's upload
        arrived corrupt, this store uploads its own copy."""
        for upload in self.uploads.have_uploaded, self.uploads.put:
            if await self._is_intact(name):
                return
            name = await upload(name)
        if not await self._is_intact(name):
            raise Unavailable(f"the bucket doesn't give {name} back as it was uploaded")

    async def _is_intact(self, name: BucketObject) -> bool:
        blobs = self._bucket.blobs
        with contextlib.suppress(Missing):
            size_bytes = await self._bucket.ask(blobs.object_bytes, name)
            # Some servers report a corrupt object as unavailable.
            with contextlib.suppress(Unavailable):
                async with self._bucket.reading.claim(size_bytes):
                    await self._bucket.ask(blobs.read_object, name)
                return name not in blobs.damaged
        return False

    async def sync(self, steps: Sequence[Step]) -> None:
        """Does nothing, because an object is already durable once the bucket lists it."""

    async def collect(self, state: LogState, spared: range) -> None:
        """Deletes garbage by a new listing, so the next pass finds any upload that landed late."""
        is_doomed = await self._cache.find_garbage(state, spared)
        for attempt in await self._bucket.ask(self.blobs.attempts):
            # A keep needs its chain's deltas, but no later keyframe that was compacted from them.
            is_in_a_keep = attempt.version < state.oldest_kept and attempt.version not in spared
            if is_doomed(attempt):
                remove = self.blobs.remove
            elif is_in_a_keep and is_superseded(attempt, state) and attempt not in self._thinned:
                remove = self._bucket.blobs.remove_compacted
            else:
                continue
            # Garbage stays garbage within an epoch, but a restore may build on any of it.
            if (await self._reader.read()).epoch != state.epoch:
                return
            await self._bucket.ask(remove, attempt)
            self._thinned.add(attempt)
        self._thinned = {it for it in self._thinned if not is_doomed(it)}
        self.uploads.forget(is_doomed)
        await in_thread(self.pool, self._bucket.blobs.forget, is_doomed)
        await self._bucket.ask(self._bucket.marks.prune)

    async def scrub(self, pause_s: float) -> None:
        async def check(name: BucketObject) -> None:
            try:
                await self._bucket.ask(blobs.read_object, name)
            except Unavailable:  # Some servers report a corrupt object as unavailable.
                await self.uploads.put(name)

        blobs = self._bucket.blobs

        def sound_objects(attempt: Attempt) -> list[BucketObject]:
            return [it for it in blobs.objects(attempt) if it not in blobs.damaged]

        await scrub(blobs, self.pool, sound_objects, check)
        await asyncio.sleep(pause_s)


async def take_stock(durable: DurableStore, keys: Keyring, inventory: Inventory) -> None:
    """Adds the durable store's contents to `inventory`. Storage that doesn't answer raises an
    error, so that it is never mistaken for storage that holds less."""
    blobs = durable.blobs

    def add(attempt: Attempt) -> None:
        for item in blobs.set_aside(attempt):
            blobs.recover(item)
        with contextlib.suppress(Missing, Corrupt):
            data = blobs.read(attempt)
            try:
                manifest = open_manifest(keys, attempt, data)
            except Corrupt:
                inventory.untrusted.extend([attempt] if is_untrusted(keys, attempt, data) else [])
                return
            if not blobs.missing_pieces(Step(manifest)):
                inventory.whole.append(attempt)
            step = Step(manifest, compacted=manifest.base is not None)
            if not blobs.missing_pieces(step):
                size_bytes = blobs.size_bytes(step)
                inventory.keyframes.append(Keyframe(manifest.entry, size_bytes, step.compacted))

    attempts = await in_thread(durable.pool, blobs.attempts)
    inventory.attempts.extend(attempts)
    await map_bounded(
        attempts, lambda attempt: in_thread(durable.pool, add, attempt), width=durable.width
    )
