"""This module keeps pieces, manifests and the log's high-water marks in an S3 bucket.

All of a cluster's stores share the bucket. Under PREFIX/CLUSTER, its keys are:

- attempts/ATTEMPT/{manifest,p0,p16_32_48,k0,...}
- seen/EPOCH-REVISION-VERSION, which ends in -prepared if the next version is prepared
- links/SEGMENT/STORE
- trials/NAME

An object appears atomically, by one PUT. It is *proven* once this store has read it back intact.
Every method blocks, and may be called from any thread.
"""

import contextlib
import re
import secrets
import threading
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, filterfalse
from typing import Any
from weakref import WeakValueDictionary

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Item, PieceName, is_compacted
from weightrelay.config import Cluster
from weightrelay.errors import BadConfig, Corrupt, Forbidden, Missing, Unavailable
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import Series, locate
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import LogState
from weightrelay.runtime import metrics
from weightrelay.runtime.logging import logger
from weightrelay.storage.blobs import (
    MANIFEST,
    BlobStore,
    indexes_in,
    items_named,
    key_of,
    leaves_in,
)
from weightrelay.storage.bucket_client import Bucket, Stamp
from weightrelay.storage.bucket_objects import BucketObject
from weightrelay.storage.pack_files import PackFile, PackTable

_MARKS_KEPT = 8
_MARK_KEY = re.compile(r"seen/(0[0-9]{18})-(0[0-9]{18})-([0-9]{19})(-prepared)?")


Stamps = dict[str, dict[str, Stamp | None]]  # The keys are the attempt, and then the object's leaf.


class BucketBlobStore(BlobStore):
    """This blob store keeps its items in the bucket.

    A damaged object is never deleted, since the read may be at fault and the object may be the last
    copy. Its damaged items count as missing until the object is read intact or uploaded again.
    """

    def __init__(self, bucket: Bucket) -> None:
        self._bucket = bucket
        # Each damaged object maps to its affected items.
        self.damaged: dict[BucketObject, set[Item]] = {}
        self.intact: Stamps = {}  # This has each object's stamp as of its last read.
        self.change_count = 0  # This counts the changes to `intact`.
        self._packs: dict[Attempt, PackTable] = {}  # These packs have been listed, or are expected.
        # This holds a lock for each pack's first read.
        self._first_reads = WeakValueDictionary[BucketObject, Any]()
        # As of each series' last listing, these hold its unproven objects, or that it was complete.
        self._unproven: dict[Series, set[str]] = {}
        self._whole: set[Series] = set()

    # These methods prove that a version is in the bucket.

    def unproven_items(self, step: Step) -> list[Item]:
        """Returns the items that are missing, or whose object has changed since it was proven."""
        attempt = step.manifest.attempt
        items: list[Item] = [attempt, *step.pieces()]
        expected = {pack.leaf if (pack := self._pack_of(it)) else _leaf_of(it) for it in items}
        stamps = self._bucket.stamps_of(f"attempts/{attempt}", list(expected))
        self._note_listing(attempt, stamps)
        intact = self.intact.get(str(attempt), {})

        def is_proven(leaf: str) -> bool:
            read = intact.get(leaf)
            return read is not None and stamps[leaf] in (read, Stamp(read.size_bytes, ""))

        unproven = set(filterfalse(is_proven, stamps))
        proven = {own for leaf in stamps.keys() - unproven for own in leaves_in(leaf)}
        proven -= {own for leaf in unproven for own in leaves_in(leaf)}
        lacking = [item for item in items if _leaf_of(item) not in proven]
        series = Series(attempt, step.compacted)
        self._unproven[series] = unproven if lacking else set()
        (self._whole.discard if lacking else self._whole.add)(series)
        return lacking

    def was_whole(self, step: Step) -> bool:
        """Returns whether the step was complete when last listed, with no damage found since."""
        return Series(step.manifest.attempt, step.compacted) in self._whole

    def objects_of(
        self, items: list[Item], on_disk: Callable[[Item], list[Item]]
    ) -> list[BucketObject]:
        """Returns the objects to prove for these unproven items: those that were listed, or else
        those to upload. `on_disk` returns the pack in which this store keeps an item."""
        listed: dict[Item, list[BucketObject]] = {}
        for series in {locate(item)[0] for item in items}:
            for leaf in self._unproven.get(series, ()):
                for item in items_named(series.attempt, leaves_in(leaf)):
                    listed.setdefault(item, []).append(BucketObject(series.attempt, leaf))
        found = (listed.get(it) or [self.object_of(it, on_disk)] for it in items)
        return list(dict.fromkeys(chain.from_iterable(found)))

    def object_of(self, item: Item, on_disk: Callable[[Item], list[Item]]) -> BucketObject:
        pack = self._pack_of(item)
        return BucketObject(pack.attempt, pack.leaf) if pack else BucketObject.of(on_disk(item))

    def expect(self, name: BucketObject) -> None:
        """Records that a pack is in the bucket, or is about to be uploaded."""
        self._note_listing(name.attempt, [name.leaf])

    def proven_items(self, is_wanted: Callable[[int], bool]) -> Iterator[Item]:
        """Yields the wanted versions' items that were intact when they were last read."""
        for name, stamps in self.intact.copy().items():
            if is_wanted((attempt := Attempt.parse(name)).version):
                read = (leaf for leaf, stamp in stamps.copy().items() if stamp)
                yield from items_named(attempt, [own for leaf in read for own in leaves_in(leaf)])

    def forget(self, is_doomed: Callable[[Attempt], bool]) -> None:
        for name in [it for it in self.damaged.copy() if is_doomed(it.attempt)]:
            self.damaged.pop(name, None)
        for folder in [it for it in self.intact.copy() if is_doomed(Attempt.parse(it))]:
            self.intact.pop(folder, None)
        for attempt in list(filter(is_doomed, self._packs.copy())):
            self._packs.pop(attempt, None)
        for series in [it for it in self._unproven.copy() if is_doomed(it.attempt)]:
            self._unproven.pop(series, None)
            self._whole.discard(series)

    # These methods work on whole objects.

    def objects(self, attempt: Attempt) -> list[BucketObject]:
        self._note_listing(attempt, leaves := self._bucket.sizes_in(f"attempts/{attempt}"))
        return [BucketObject(attempt, it) for it in leaves if items_named(attempt, leaves_in(it))]

    def object_bytes(self, name: BucketObject) -> int:
        return self._bucket.size_bytes(name.key)

    def has_object(self, name: BucketObject) -> bool:
        with contextlib.suppress(Missing):
            return self.object_bytes(name) > 0 and name not in self.damaged
        return False

    def put_object(self, name: BucketObject, data: bytes) -> None:
        self._bucket.put(name.key, data)
        metrics.UPLOADED_BYTES.inc(len(data))
        self.damaged.pop(name, None)
        self.expect(name)

    def read_object(self, name: BucketObject) -> dict[Item, memoryview]:
        """Returns an object's intact items, and records any damage. Raises Missing."""
        data, stamp = self._bucket.get_stamped(name.key)
        found = name.intact_in(data)
        sizes_bytes = list(map(len, found.values()))
        if len(found) < len(name.items) or sum(sizes_bytes) != len(data):
            self._note_damage(name, set(name.items) - found.keys())
        else:
            self.damaged.pop(name, None)
            self._note(name, stamp)
            self._note_sizes(name, sizes_bytes)
        return found

    def _note(self, name: BucketObject, stamp: Stamp | None) -> None:
        stamps = self.intact.setdefault(str(name.attempt), {})
        if stamps.get(name.leaf) != stamp:
            stamps[name.leaf] = stamp
            self.change_count += 1

    def _note_damage(self, name: BucketObject, items: set[Item]) -> None:
        if name not in self.damaged:
            metrics.DAMAGED_FILES.inc()
            logger.warning("%s is damaged in the bucket", name)
        self.damaged[name] = items
        self._whole -= {Series(name.attempt), Series(name.attempt, compacted=True)}
        self._note(name, None)
        self._note_sizes(name, [])

    def _note_sizes(self, name: BucketObject, sizes_bytes: list[int]) -> None:
        if name.is_pack:
            pack = PackFile(name.attempt, name.leaf, sizes_bytes)
            self._packs.setdefault(name.attempt, PackTable()).add(pack, is_new=True)

    def _note_listing(self, attempt: Attempt, leaves: Iterable[str]) -> None:
        table = self._packs.setdefault(attempt, PackTable())
        for leaf in (it for it in leaves if it not in table.packs and indexes_in(it)):
            table.add(PackFile(attempt, leaf), is_new=False)

    def _pack_of(self, item: Item) -> PackFile | None:
        if isinstance(item, Attempt) or item.compacted:
            return None
        return table.find(item.index) if (table := self._packs.get(item.attempt)) else None

    # These methods work on items.

    def holds(self, item: Item) -> bool:
        for name in self._copies_of(item):
            with contextlib.suppress(Missing):
                if self.object_bytes(name) > 0 and item not in self.damaged.get(name, ()):
                    return True
        return False

    def length(self, item: Item) -> int:
        with contextlib.suppress(Missing):
            return self.object_bytes(BucketObject.of([item]))
        return len(self.read(item))

    def size_bytes(self, step: Step) -> int:
        if not step.compacted:
            return sum(map(step.size_bytes, step.piece_chunks))
        sizes = self._bucket.sizes_in(f"attempts/{step.manifest.attempt}")
        return sum(sizes.get(name.leaf, 0) for name in step.pieces())

    def put(self, item: Item, data: bytes | bytearray) -> None:
        self.put_object(BucketObject.of([item]), bytes(data))

    def read(self, item: Item) -> bytes:
        trouble = f"{item} is not in the bucket"
        for name in self._copies_of(item):
            with contextlib.suppress(Missing):
                if (data := self._read_from(name, item)) is not None:
                    return bytes(data)
                trouble = f"{item} is damaged in the bucket"
        raise Missing(trouble)

    def _copies_of(self, item: Item) -> Iterator[BucketObject]:
        """Yields the objects that may hold an item. It tries the likely ones before a listing."""
        pack = self._pack_of(item)
        likely = [BucketObject(pack.attempt, pack.leaf)] if pack else []
        yield from (likely := [*likely, BucketObject.of([item])])
        if isinstance(item, PieceName) and not item.compacted:
            listed = self.objects(item.attempt)
            yield from (
                it for it in listed if item.index in indexes_in(it.leaf) and it not in likely
            )

    def _read_from(self, name: BucketObject, item: Item) -> bytes | memoryview | None:
        """Reads an item from an object, or returns None if the item is damaged.

        A pack is read whole once, which proves it and shows its pieces' offsets. After that, a
        piece takes a ranged read.
        """
        if not (name.is_pack and isinstance(item, PieceName)):
            return self.read_object(name).get(item)
        with self._first_reads.setdefault(name, threading.Lock()):
            pack = self._pack_of(item)
            if not (pack and pack.leaf == name.leaf and (extent := pack.known_extent(item.index))):
                return self.read_object(name).get(item)
        data = self._bucket.get_range(name.key, *extent)
        return data if BucketObject.of([item]).intact_in(data) else self.read_object(name).get(item)

    def discard(self, item: Item) -> None:
        name = self.object_of(item, lambda alone: [alone])
        self._note_damage(name, {item, *self.damaged.get(name, ())})

    def remove(self, attempt: Attempt) -> None:
        """Deletes an attempt, manifest first, so `restore` can't take the rest for a version."""
        folder = f"attempts/{attempt}"
        self._bucket.delete([f"{folder}/{MANIFEST}"])
        self._bucket.delete([f"{folder}/{leaf}" for leaf in self._bucket.sizes_in(folder)])
        self._bucket.delete([folder])  # Some servers have real folders, and list empty ones.

    def remove_compacted(self, attempt: Attempt) -> None:
        self._whole.discard(Series(attempt, compacted=True))
        leaves = list(self._bucket.sizes_in(f"attempts/{attempt}"))
        if names := list(filter(is_compacted, items_named(attempt, leaves))):
            self._bucket.delete([f"attempts/{key_of(it)}" for it in names])

    def _folders(self) -> list[str]:
        return self._bucket.folders_in("attempts")

    def _leaves(self, attempt: Attempt) -> list[str]:
        leaves: dict[str, None] = {}
        for name in self.objects(attempt):
            hit = set(map(_leaf_of, self.damaged.get(name, ())))
            leaves |= {own: None for own in leaves_in(name.leaf) if own not in hit}
        return list(leaves)


def _leaf_of(item: Item) -> str:
    return MANIFEST if isinstance(item, Attempt) else item.leaf


class BucketHighWaterMarks:
    """This class records in the bucket how far the stores have seen the log advance.

    Each log state has its own object, so no write undoes another. Any mark can make a store refuse
    a log, and make `restore` skip version numbers. Only a mark that a store has signed may tell
    `restore` what was committed.
    """

    def __init__(self, bucket: Bucket, sign: envelope.Sign = envelope.unsigned) -> None:
        self._bucket = bucket
        self._sign = sign
        # The last `newest` took these from the marks' names, which even a damaged mark still has.
        self.highest_version = self.highest_epoch = 0
        # This is the newest mark's hash and signature.
        self.seal: tuple[bytes, bytes] | None = None

    def newest(self, seen: LogState | None = None) -> LogState | None:
        """Returns the newest mark, or None if there is no mark.

        Some servers hang on an object that they find damaged. If the caller has `seen` the log go
        as far as any mark, such a mark is replaced. Otherwise this raises, since the hang looks
        like any timeout, and the mark may be the only record of a lost commit.
        """
        keys = self._keys()
        names = list(filter(None, map(_MARK_KEY.fullmatch, keys)))
        self.highest_version = max(map(_decided_version, names), default=0)
        self.highest_epoch = max((int(name[1]) for name in names), default=0)
        for key in keys:
            try:
                opened = envelope.unseal(self._bucket.get(key), key)
                mark = messages.decode(bytes(opened.body), LogState)
                can_be_renewed = mark.head and key == _mark_key(mark)
                self.seal = (opened.body_hash, opened.signature) if can_be_renewed else None
                return mark
            except (Missing, Corrupt):
                continue
            except Unavailable:
                if seen is None or not _has_reached(seen, keys[0]):
                    raise
                self.add(seen)
                return seen
        # If no mark is intact, a name alone still keeps a lost log from being taken for a new log.
        for name in names:
            return LogState(self._bucket.cluster_name, int(name[1]), int(name[2]))
        return None

    def owner(self) -> LogState | None:
        """Returns the newest mark that identifies its log. An older mark serves as well as the
        newest, so a failed read is raised only if no read succeeds."""
        failure = None
        for key in self._keys():
            try:
                mark = messages.unseal(self._bucket.get(key), LogState, key)
            except (Missing, Corrupt):
                continue
            except Unavailable as error:
                failure = error
                continue
            if mark.head or mark.origin or mark.prepared:
                return mark
        if failure:
            raise failure
        return None

    def newest_signed(self, verify: envelope.Verify) -> LogState | None:
        for key in self._keys():
            with contextlib.suppress(Missing, Corrupt):
                opened = envelope.unseal(self._bucket.get(key), key)
                verify(opened.body_hash, opened.signature)
                mark = messages.decode(bytes(opened.body), LogState)
                # Under another key it is a copy, which would hide newer marks.
                if key == _mark_key(mark):
                    return mark
        return None

    def add(self, state: LogState) -> None:
        self._put(state, envelope.seal([messages.encode(state)], self._sign))

    def add_epoch(self, epoch: int, origin: Attempt | None = None) -> None:
        """Records a restore's epoch, which ends every earlier log. The mark names no commit, so it
        is not signed."""
        state = LogState(self._bucket.cluster_name, epoch, origin=origin)
        self._put(state, messages.seal(state))

    def _put(self, state: LogState, data: bytes) -> None:
        """Writes a mark. All stores write it under one key, and any one's copy is enough."""
        key = _mark_key(state)

        def is_there() -> bool:
            with contextlib.suppress(Missing, Corrupt, Unavailable):
                return messages.unseal(self._bucket.get(key), LogState, key) == state
            return False

        self._bucket.put(key, data, is_there)

    def prune(self) -> None:
        self._bucket.delete(self._keys()[_MARKS_KEPT:])

    def _keys(self) -> list[str]:
        return sorted((f"seen/{name}" for name in self._bucket.sizes_in("seen")), reverse=True)


def _mark_key(state: LogState) -> str:
    ending = "-prepared" if state.prepared else ""
    return f"seen/{state.epoch:019}-{state.revision:019}-{state.version:019}{ending}"


def _decided_version(name: re.Match[str]) -> int:
    return int(name[3]) + bool(name[4])


def _has_reached(seen: LogState, key: str) -> bool:
    """Returns whether `seen` is as far as a mark. Versions are compared too, since a log that has
    gone back can regain its revisions through new fences, but can't commit."""
    name = _MARK_KEY.fullmatch(key)
    if not name:
        return False
    return seen.decided_version >= _decided_version(name) and _mark_key(seen) >= key


def try_bucket(cluster: Cluster) -> None:
    """Tries each operation that a store needs, and raises unless the bucket is consistent."""
    bucket, name, data = Bucket(cluster), secrets.token_hex(8), secrets.token_bytes(1024)
    bucket.put(f"trials/{name}", data)
    try:
        shown = name in bucket.sizes_in("trials") and bucket.get(f"trials/{name}") == data
    finally:
        bucket.delete([f"trials/{name}"])
    if not shown or name in bucket.sizes_in("trials"):
        raise BadConfig(f"{bucket.url} doesn't show a change at once: use another kind of bucket")
    try:  # Each upload begins with such a request for a missing key.
        bucket.size_bytes(f"trials/{name}")
    except Missing:
        return
    except Forbidden:
        raise Forbidden(
            f"{bucket.url} won't say that a key is missing: allow the stores s3:ListBucket on the"
            " whole bucket"
        ) from None
    raise BadConfig(
        f"{bucket.url} still has an object that was deleted: use another kind of bucket"
    )
