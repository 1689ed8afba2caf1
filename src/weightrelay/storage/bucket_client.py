"""This module sends requests to an S3 bucket, and turns failures into this package's errors.

Every method blocks, and may be called from any thread.
"""

import contextlib
import random
import re
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from typing import Any, NamedTuple, TypeVar

from weightrelay.config import Cluster
from weightrelay.errors import BadConfig, Forbidden, Missing, Unavailable
from weightrelay.storage.bucket_hedging import Hedger
from weightrelay.storage.bucket_options import client_options, s3_config

T = TypeVar("T")

# A request that hangs must leave `publish` the time to retry it.
_TIMEOUT_SHARE = 1 / 3
_SILENCES = {"Timeout": "no answer in time", "Connect": "no connection"}
_THROTTLED = re.compile(r"status code: 429|<Code>SlowDown<")
_THROTTLED_PAUSE_S = (1.0, 1.5)  # Some buckets allow one write a second to a key.
_MAX_REQUESTS = 256  # This many may be in flight, including those that have lost to a hedge.
_PAGE_KEYS = 1000  # S3 lists no more in one reply.
_PAGES_AT_ONCE = 32


class Stamp(NamedTuple):
    """This is what a listing shows of an object's contents."""

    size_bytes: int
    e_tag: str

    @classmethod
    def of(cls, meta: Any) -> "Stamp":
        return cls(meta["size"], (meta["e_tag"] or "").removeprefix("W/").strip('"'))


class Bucket:
    """This class accesses the objects under a cluster's prefix, with credentials from the
    environment."""

    def __init__(self, cluster: Cluster) -> None:
        from obstore.store import S3Store  # Most nodes never need this import.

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

    def get_range(self, key: str, start_bytes: int, size_bytes: int) -> bytes:
        get = partial(self._store.get_range, key, start=start_bytes, length=size_bytes)
        with self._asking(Missing):
            return bytes(self._hedged("GET", key, get))

    def size_bytes(self, key: str) -> int:
        """Returns an object's size. A reply to HEAD has no body, so a deleted bucket raises Missing
        too. The upload that follows tells the two cases apart."""
        with self._asking(Missing):
            return self._hedged("HEAD", key, partial(self._store.head, key))["size"]

    def put(self, key: str, data: bytes, is_there: Callable[[], bool] = lambda: False) -> None:
        """Uploads an object in one part, since the parts of an upload that is cut short stay.

        A write that meets the bucket's rate limit is retried after a pause, unless `is_there` finds
        that another writer has stored the same thing.
        """
        from obstore.exceptions import BaseError

        put = partial(self._store.put, key, data, use_multipart=False)
        # An object under links/ grows, so a request that lost to a hedge could undo a later write.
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
        """Raises unless the bucket can be written, listed and read, each of which may fail
        alone."""
        self.put("trials/probe", bytes(1))
        self.sizes_in("trials")
        self.get("trials/probe")

    def _list(self, folder: str) -> Any:
        with self._asking():
            return self._hedged("LIST", folder, partial(self._store.list_with_delimiter, folder))

    def _hedged(self, method: str, key: str, request: Callable[[], T]) -> T:
        """Sends a hedged request. Each method and top folder has its own latency estimate.

        A delete is never hedged, since the losing request could remove an object uploaded later.
        """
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
            # This must not be taken for the loss of an object.
            if reason.startswith("NoSuchBucket"):
                raise Unavailable(f"the bucket {self.url} does not exist ({reason})") from None
            kind = if_not_found if isinstance(error, FileNotFoundError) else Unavailable
            raise kind(f"the bucket {self.url} fails: {reason}") from None


def _reason(text: str, details: str) -> str:
    """Summarizes obstore's error. Only `details` tells a silent server from a dead server."""
    said = re.search(r"<Code>(\w{1,60})<", text)
    said = said or re.search(r"(?:HTTP error|status code): ([^:\n]{1,60})", text)
    if not said:
        return " ".join(text.split())[:200]
    kind = re.search(r"kind: (Timeout|Connect),", details)
    reason = _SILENCES[kind[1]] if kind else said[1].strip()
    method = re.search(r"performing ([A-Z]+) ", text)
    return f"{reason}, on a {method[1]}" if method else reason
