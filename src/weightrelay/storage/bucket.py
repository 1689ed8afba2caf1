"""Pieces, manifests and word of the log in an S3 bucket, which all of a cluster's stores share.

    PREFIX/CLUSTER/attempts/ATTEMPT/{manifest,p0,k0,...}
    PREFIX/CLUSTER/seen/EPOCH-REVISION-VERSION[-prepared]    if the next version is
    PREFIX/CLUSTER/links/SEGMENT/STORE
    PREFIX/CLUSTER/trials/NAME

An object appears whole, by one PUT, and no listing is remembered. Every method blocks, and may be
called from any thread.
"""

import contextlib
import random
import re
import secrets
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from typing import Any, NamedTuple, TypeVar

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Item, attempt_of, is_compacted
from weightrelay.config import Cluster
from weightrelay.errors import BadConfig, Corrupt, Forbidden, Missing, Unavailable
from weightrelay.protocol import messages
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import LogState
from weightrelay.runtime import metrics
from weightrelay.runtime.logging import logger
from weightrelay.storage.blobs import MANIFEST, BlobStore, items_named, key_of
from weightrelay.storage.bucket_hedging import Hedger
from weightrelay.storage.bucket_options import client_options, s3_config
from weightrelay.storage.checks import is_misnamed

T = TypeVar("T")

# A request that hangs must leave `publish` the time to try it again.
_TIMEOUT_SHARE = 1 / 3
_SILENCES = {"Timeout": "no answer in time", "Connect": "no connection"}
_THROTTLED = re.compile(r"status code: 429|<Code>SlowDown<")
_THROTTLED_PAUSE_S = (1.0, 1.5)  # Some buckets take one write a second to a key.
_MAX_REQUESTS = 256  # at once, including those that have lost to a hedge
_PAGE_KEYS = 1000  # S3 lists no more in one reply.
_PAGES_AT_ONCE = 32
_MARKS_KEPT = 8
_MARK_KEY = re.compile(r"seen/(0[0-9]{18})-(0[0-9]{18})-([0-9]{19})(-prepared)?")


class Stamp(NamedTuple):
    """What a listing shows of an object's contents."""

    size_bytes: int
    e_tag: str

    @classmethod
    def of(cls, meta: Any) -> "Stamp":
        return cls(meta["size"], (meta["e_tag"] or "").removeprefix("W/").strip('"'))


Stamps = dict[str, dict[str, Stamp | None]]  # by attempt, and then by the object's own name


class Bucket:
    """The objects under a cluster's own prefix. Credentials come from the environment."""

    def __init__(self, cluster: Cluster) -> None:
        from obstore.store import S3Store  # Most nodes never need it.

        assert cluster.bucket is not None
        self.cluster_name = cluster.cluster
        self.url = f"{cluster.bucket.url.rstrip('/')}/{cluster.cluster}"
        name, _, prefix = self.url.removeprefix("s3://").partition("/")
        self.timeout_s = cluster.settings.publish_timeout_s * _TIMEOUT_SHARE
        timeout = timedelta(seconds=self.timeout_s)
        with self._asking(BadConfig):
            self._store = S3Store(
                name,
                prefix=prefix,
                config=s3_config(cluster.bucket),
                client_options=client_options(cluster.bucket) | {"timeout": timeout},
                retry_config={"max_retries": 2, "retry_timeout": timeout / 2},
            )
        self._requests = ThreadPoolExecutor(_MAX_REQUESTS, "bucket-request")
        self._hedgers: dict[tuple[str, str], Hedger] = {}

    def get(self, key: str) -> bytes:
        return self.get_stamped(key)[0]

    def get_stamped(self, key: str) -> tuple[bytes, Stamp]:
        def get() -> tuple[bytes, Stamp]:
            stamp = Stamp.of((reply := self._store.get(key)).meta)
            return bytes(reply.bytes()), stamp

        with self._asking(Missing):
            return self._hedged("GET", key, get)

    def size_bytes(self, key: str) -> int:
        """An answer to HEAD has no body, so a bucket that has gone is Missing too. The upload that
        follows tells the two apart."""
        with self._asking(Missing):
            return self._hedged("HEAD", key, partial(self._store.head, key))["size"]

    def put(self, key: str, data: bytes, is_there: Callable[[], bool] = lambda: False) -> None:
        """Uploads an object in one part, since the parts of an upload that is cut short stay.

        A write that meets the bucket's rate limit is retried after a pause, unless `is_there` finds
        that another writer has stored the same thing.
        """
        from obstore.exceptions import BaseError

        put = partial(self._store.put, key, data, use_multipart=False)
        # An object of links grows, so a request that lost to a hedge could undo a later write.
        send = put if key.startswith("links/") else partial(self._hedged, "PUT", key, put)
        deadline_s = time.monotonic() + self.timeout_s / 2
        while True:
            with self._asking():
                try:
                    send()
                    return
                except BaseError as error:
                    if not _THROTTLED.search(str(error)) or time.monotonic() > deadline_s:
                        raise
            if is_there():
                return
            time.sleep(random.uniform(*_THROTTLED_PAUSE_S))

    def delete(self, keys: list[str]) -> None:
        with self._asking():
            self._store.delete(keys)

    def sizes_in(self, folder: str) -> dict[str, int]:
        return {leaf: stamp.size_bytes for leaf, stamp in self.stamps_in(folder).items()}

    def stamps_in(self, folder: str) -> dict[str, Stamp]:
        objects = self._list(folder)["objects"]
        return {each["path"].rpartition("/")[2]: Stamp.of(each) for each in objects}

    def stamps_of(self, folder: str, leaves: list[str]) -> dict[str, Stamp]:
        """Lists a folder that is expected to hold `leaves`, and returns at least those that it has.

        Each page of a listing normally waits for the one before. The names tell where each page
        starts, so the pages are requested at once. If they don't show every name, the ordinary
        listing decides, since other objects or an unsorted listing may have displaced some.
        """
        if len(leaves) <= _PAGE_KEYS:
            return self.stamps_in(folder)
        leaves = sorted(leaves)

        def list_page(start: int) -> list[Any]:
            after = f"{folder}/{leaves[start - 1] if start else leaves[0][:-1]}"
            count = min(_PAGE_KEYS, len(leaves) - start)
            pages = partial(self._store.list, folder, offset=after, chunk_size=count)
            with self._asking():
                return self._hedged("PAGE", folder, lambda: list(next(iter(pages()), [])))

        with ThreadPoolExecutor(_PAGES_AT_ONCE, "bucket-page") as pool:
            stamps = {
                each["path"].removeprefix(f"{folder}/"): Stamp.of(each)
                for page in pool.map(list_page, range(0, len(leaves), _PAGE_KEYS))
                for each in page
            }
        return stamps if stamps.keys() >= set(leaves) else self.stamps_in(folder)

    def folders_in(self, folder: str) -> list[str]:
        return [path.rpartition("/")[2] for path in self._list(folder)["common_prefixes"]]

    def probe(self) -> None:
        """Raises unless it can be written, listed and read. A server may manage only some."""
        self.put("trials/probe", bytes(1))
        self.sizes_in("trials")
        self.get("trials/probe")

    def _list(self, folder: str) -> Any:
        with self._asking():
            return self._hedged("LIST", folder, partial(self._store.list_with_delimiter, folder))

    def _hedged(self, method: str, key: str, request: Callable[[], T]) -> T:
        """Keeps a hedger for each method and top folder, since their latencies differ. A delete is
        never hedged: the request that lost could remove an object that was uploaded since."""
        kind = method, key.partition("/")[0]
        hedger = self._hedgers.get(kind) or self._hedgers.setdefault(kind, Hedger(self._requests))
        return hedger.call(request)

    @contextlib.contextmanager
    def _asking(self, if_not_found: type[Exception] = Unavailable) -> Iterator[None]:
        from obstore.exceptions import BaseError

        try:
            yield
        except (BaseError, OSError, ValueError) as error:
            text, _, details = str(error).partition("Debug source")
            reason = _reason(text, details)
            if re.search(r"status code: 40[13]", text):
                advice = "check the stores' AWS credentials and clocks"
                raise Forbidden(f"the bucket {self.url} refuses ({reason}): {advice}") from None
            if reason.startswith("NoSuchBucket"):  # No object of it may be taken for lost.
                raise Unavailable(f"the bucket {self.url} does not exist ({reason})") from None
            kind = if_not_found if isinstance(error, FileNotFoundError) else Unavailable
            raise kind(f"the bucket {self.url} fails: {reason}") from None


def _reason(text: str, details: str) -> str:
    """obstore's error in a few words. Only its details tell a silent server from a dead one."""
    said = re.search(r"<Code>(\w{1,60})<", text)
    said = said or re.search(r"(?:HTTP error|status code): ([^:\n]{1,60})", text)
    if not said:
        return " ".join(text.split())[:200]
    kind = re.search(r"kind: (Timeout|Connect),", details)
    reason = _SILENCES[kind[1]] if kind else said[1].strip()
    method = re.search(r"performing ([A-Z]+) ", text)
    return f"{reason}, on a {method[1]}" if method else reason


class BucketBlobStore(BlobStore):
    """A damaged object is never deleted: the fault may be the read's, and this the last copy.

    This store just takes it for missing, until it has been read intact or put again.
    """

    def __init__(self, bucket: Bucket) -> None:
        self._bucket = bucket
        self.damaged: set[Item] = set()
        self.intact: Stamps = {}  # as each object was when it was last read
        self.change_count = 0  # of those

    def unproven_items(self, step: Step) -> list[Item]:
        """Those that are missing, or have not been read intact since they last changed."""
        attempt = step.manifest.attempt
        items: list[Item] = [attempt, *step.pieces()]
        stamps = self._bucket.stamps_of(f"attempts/{attempt}", list(map(_leaf_of, items)))
        intact = self.intact.get(str(attempt), {})

        def is_proven(leaf: str) -> bool:
            read = intact.get(leaf)
            return read is not None and stamps.get(leaf) in (read, Stamp(read.size_bytes, ""))

        return [item for item in items if not is_proven(_leaf_of(item))]

    def proven_items(self, is_wanted: Callable[[int], bool]) -> Iterator[Item]:
        """Those of the wanted versions that were intact when they were last read."""
        for name, stamps in self.intact.copy().items():
            if is_wanted((attempt := Attempt.parse(name)).version):
                yield from items_named(attempt, [it for it, read in stamps.copy().items() if read])

    def forget(self, is_doomed: Callable[[Attempt], bool]) -> None:
        self.damaged -= {it for it in self.damaged.copy() if is_doomed(attempt_of(it))}
        for name in list(self.intact):
            if is_doomed(Attempt.parse(name)):
                self.intact.pop(name, None)

    def _note(self, item: Item, stamp: Stamp | None) -> None:
        stamps = self.intact.setdefault(str(attempt_of(item)), {})
        if stamps.get(_leaf_of(item)) != stamp:
            stamps[_leaf_of(item)] = stamp
            self.change_count += 1

    def holds(self, item: Item) -> bool:
        with contextlib.suppress(Missing):
            return self.length(item) > 0 and item not in self.damaged
        return False

    def length(self, item: Item) -> int:
        return self._bucket.size_bytes(f"attempts/{key_of(item)}")

    def size_bytes(self, step: Step) -> int:
        sizes = self._bucket.sizes_in(f"attempts/{step.manifest.attempt}")
        return sum(sizes.get(name.leaf, 0) for name in step.pieces())

    def put(self, item: Item, data: bytes | bytearray) -> None:
        self._bucket.put(f"attempts/{key_of(item)}", bytes(data))
        metrics.UPLOADED_BYTES.inc(len(data))
        self.damaged.discard(item)

    def read(self, item: Item) -> bytes:
        data, stamp = self._bucket.get_stamped(f"attempts/{key_of(item)}")
        try:
            envelope.unseal(data, str(item))
            if is_misnamed(item, data):
                raise Corrupt(f"another item is in place of {item}")
        except Corrupt:
            self.discard(item)
            raise Missing(f"{item} is damaged in the bucket") from None
        self.damaged.discard(item)
        self._note(item, stamp)
        return data

    def discard(self, item: Item) -> None:
        if item not in self.damaged:
            metrics.DAMAGED_FILES.inc()
            logger.warning("%s is damaged in the bucket", item)
        self.damaged.add(item)
        self._note(item, None)

    def remove(self, attempt: Attempt) -> None:
        """The manifest goes first, so that `restore` can't take what is left for a version."""
        folder = f"attempts/{attempt}"
        self._bucket.delete([f"{folder}/{MANIFEST}"])
        self._bucket.delete([f"{folder}/{leaf}" for leaf in self._bucket.sizes_in(folder)])
        self._bucket.delete([folder])  # Some servers have real folders, and list empty ones.

    def remove_compacted(self, attempt: Attempt) -> None:
        leaves = list(self._bucket.sizes_in(f"attempts/{attempt}"))
        if names := list(filter(is_compacted, items_named(attempt, leaves))):
            self._bucket.delete([f"attempts/{key_of(it)}" for it in names])

    def _folders(self) -> list[str]:
        return self._bucket.folders_in("attempts")

    def _leaves(self, attempt: Attempt) -> list[str]:
        damaged = set(map(key_of, self.damaged.copy()))
        leaves = self._bucket.sizes_in(f"attempts/{attempt}")
        return [leaf for leaf in leaves if f"{attempt}/{leaf}" not in damaged]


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
