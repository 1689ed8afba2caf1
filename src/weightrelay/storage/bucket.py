"""Pieces, manifests and word of the log in an S3 bucket, which all of a cluster's stores share.

    PREFIX/CLUSTER/attempts/ATTEMPT/{manifest,p0,p16_32_48,k0,...}
    PREFIX/CLUSTER/seen/EPOCH-REVISION-VERSION[-prepared]    if the next version is
    PREFIX/CLUSTER/links/SEGMENT/STORE
    PREFIX/CLUSTER/trials/NAME

An object appears whole, by one PUT. Every method blocks, and may be called from any thread.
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


Stamps = dict[str, dict[str, Stamp | None]]  # by attempt, and then by the object's own name


class BucketBlobStore(BlobStore):
    """A damaged object is never deleted: the fault may be the read's, and this the last copy.

    This store just takes its damaged items for missing, until it has been read intact or put again.
    """

    def __init__(self, bucket: Bucket) -> None:
        self._bucket = bucket
        self.damaged: dict[BucketObject, set[Item]] = {}  # with the items that are hit
        self.intact: Stamps = {}  # as each object was when it was last read
        self.change_count = 0  # of those
        self._packs: dict[Attempt, PackTable] = {}  # that have been listed, or are expected
        self._first_reads = WeakValueDictionary[BucketObject, Any]()  # a lock for each
        # As of each series' last listing: its unproven objects, or that it lacked nothing.
        self._unproven: dict[Series, set[str]] = {}
        self._whole: set[Series] = set()

    # Proving that a version is there.

    def unproven_items(self, step: Step) -> list[Item]:
        """Those that are missing, or are in an object that has not been read intact since it last
        changed."""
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
        """Whether its last listing lacked nothing, and no damage has been found since."""
        return Series(step.manifest.attempt, step.compacted) in self._whole

    def objects_of(
        self, items: list[Item], on_disk: Callable[[Item], list[Item]]
    ) -> list[BucketObject]:
        """Returns the objects to prove for these unproven items: those that were listed, or else
        those to upload. `on_disk` gives the pack in which this store keeps an item."""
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
        """Notes where some pieces are, or are about to be uploaded."""
        self._note_listing(name.attempt, [name.leaf])

    def proven_items(self, is_wanted: Callable[[int], bool]) -> Iterator[Item]:
        """Those of the wanted versions that were intact when they were last read."""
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

    # Objects.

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
        """Returns its intact items, and notes whether it is damaged. Raises Missing."""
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

    # Items.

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
        """Yields the objects that may have it. The folder is listed only after the likely ones."""
        pack = self._pack_of(item)
        likely = [BucketObject(pack.attempt, pack.leaf)] if pack else []
        yield from (likely := [*likely, BucketObject.of([item])])
        if isinstance(item, PieceName) and not item.compacted:
            listed = self.objects(item.attempt)
            yield from (
                it for it in listed if item.index in indexes_in(it.leaf) and it not in likely
            )

    def _read_from(self, name: BucketObject, item: Item) -> bytes | memoryview | None:
        """A pack is read whole once, which proves it and shows where its pieces lie. After that, a
        piece takes a ranged read."""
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
        """The manifest goes first, so that `restore` can't take what is left for a version."""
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
    """How far the log has been seen to go. Each state has its own object, so none undoes another.

    Any mark can make a store refuse a log, and `restore` skip numbers. Only one that a store has
    signed may tell `restore` what was committed.
    """

    def __init__(self, bucket: Bucket, sign: envelope.Sign = envelope.unsigned) -> None:
        self._bucket = bucket
        self._sign = sign
        # By their names, as of the last `newest`. It is all that a damaged mark still tells.
        self.highest_version = self.highest_epoch = 0
        self.seal: tuple[bytes, bytes] | None = None  # that mark's hash and signature

    def newest(self, seen: LogState | None = None) -> LogState | None:
        """A caller that has `seen` the log go as far as any mark replaces one that can't be read.

        Some servers hang on an object that they find damaged. Any other caller has to fail, since
        that can't be told from a timeout, and the mark may be the only word of a lost commit.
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
        # With none intact, a name still says enough that a lost log is not taken for a new one.
        for name in names:
            return LogState(self._bucket.cluster_name, int(name[1]), int(name[2]))
        return None

    def owner(self) -> LogState | None:
        """The newest mark that tells of which log it is. An older one does as well as the newest,
        so a read that fails counts only if none succeeds."""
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
                if key == _mark_key(mark):  # Otherwise it is a copy, which hides newer ones.
                    return mark
        return None

    def add(self, state: LogState) -> None:
        self._put(state, envelope.seal([messages.encode(state)], self._sign))

    def add_epoch(self, epoch: int, origin: Attempt | None = None) -> None:
        """A restore's, which ends every earlier log. It tells of no commit, so it is not signed."""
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
    """A log that has gone back makes up its revisions with new fences, but can't commit."""
    name = _MARK_KEY.fullmatch(key)
    if not name:
        return False
    return seen.decided_version >= _decided_version(name) and _mark_key(seen) >= key


def try_bucket(cluster: Cluster) -> None:
    """Does all that a store needs to, and raises unless the bucket shows each change at once."""
    bucket, name, data = Bucket(cluster), secrets.token_hex(8), secrets.token_bytes(1024)
    bucket.put(f"trials/{name}", data)
    try:
        shown = name in bucket.sizes_in("trials") and bucket.get(f"trials/{name}") == data
    finally:
        bucket.delete([f"trials/{name}"])
    if not shown or name in bucket.sizes_in("trials"):
        raise BadConfig(f"{bucket.url} doesn't show a change at once: use another kind of bucket")
    try:  # Each upload begins so.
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
