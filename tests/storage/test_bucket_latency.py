"""A stalled request, a rate limit on a key and a long listing cost little time and no safety."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any
from unittest.mock import Mock

import pytest
from obstore.exceptions import GenericError
from obstore.store import MemoryStore

from weightrelay.config import BucketSettings, Cluster
from weightrelay.errors import Unavailable
from weightrelay.protocol.log import LogState
from weightrelay.storage import bucket_client as bucket_module
from weightrelay.storage.bucket import BucketHighWaterMarks
from weightrelay.storage.bucket_client import Bucket
from weightrelay.storage.bucket_hedging import Hedger

THROTTLED = GenericError("Error performing PUT x - status code: 429 Too Many Requests")
LEAVES = ["manifest", *(f"p{index}" for index in range(2500))]


class ScriptedPool:
    """Gives each request the next outcome at once. None is a request that has stalled, and the
    request that follows it ends the stall unless it has an answer of its own."""

    def __init__(self, *outcomes: object) -> None:
        self.outcomes, self.futures = list(outcomes), list[Future[object]]()

    def submit(self, _: object) -> Future[object]:
        self.futures.append(future := Future[object]())
        if isinstance(outcome := self.outcomes.pop(0), Exception):
            future.set_exception(outcome)
            if isinstance(outcome, ConnectionError) and len(self.futures) == 2:
                self.futures[0].set_result("first")
        elif outcome is not None:
            future.set_result(outcome)
        return future


def call_with(*outcomes: object) -> object:
    pool: Any = ScriptedPool(*outcomes)
    return Hedger(pool, min_delay_s=0).call(Mock())


def test_a_hedge_is_sent_only_for_a_stall_and_never_causes_a_failure() -> None:
    assert call_with("first") == "first"
    assert call_with(None, "second") == "second"
    assert call_with(None, ConnectionError()) == "first"
    with pytest.raises(FileNotFoundError):
        call_with(None, FileNotFoundError())
    with pytest.raises(ConnectionError):
        call_with(ConnectionError())


def test_the_delay_follows_a_slow_bucket_but_not_one_stall() -> None:
    hedger = Hedger(Mock())
    for latency_s in (0.05, 9.0, 0.05):
        hedger.note_answer(latency_s)
    assert hedger.delay_s() == 2.0
    for _ in range(3):
        hedger.note_answer(3.0)
    assert hedger.delay_s() == 9.0


def test_a_bucket_that_is_always_late_gets_one_hedge_in_twenty(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("weightrelay.storage.bucket_hedging.wait", lambda *_, **__: Mock(done=()))
    pool: Any = ScriptedPool(*["answer"] * 2000)
    hedger = Hedger(pool)
    for _ in range(1000):
        hedger.call(Mock())
    assert 1050 <= len(pool.futures) <= 1054


@pytest.fixture
def pauses_s(monkeypatch: pytest.MonkeyPatch) -> list[float]:
    pauses_s = list[float]()
    clock = Mock(time, sleep=pauses_s.append, monotonic=lambda: sum(pauses_s))
    monkeypatch.setattr(bucket_module, "time", clock)
    return pauses_s


@pytest.fixture
def server(monkeypatch: pytest.MonkeyPatch) -> Mock:
    server = Mock(wraps=MemoryStore())
    monkeypatch.setattr("obstore.store.S3Store", lambda *_, **__: server)
    return server


@pytest.fixture
def bucket(server: Mock, monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    with ThreadPoolExecutor(8) as pool:
        monkeypatch.setattr(bucket_module, "Hedger", lambda _: Hedger(pool, min_delay_s=600))
        where = BucketSettings("s3://weights", "http://127.0.0.1:9")
        yield Bucket(Cluster(cluster="lab", etcd=[], stores=[], bucket=where))


@pytest.mark.parametrize(
    ("method", "ask"),
    [
        ("put", lambda bucket: bucket.put("attempts/a/p0", b"x")),
        ("get", lambda bucket: bucket.get("attempts/a/p0")),
        ("head", lambda bucket: bucket.size_bytes("attempts/a/p0")),
        ("list_with_delimiter", lambda bucket: bucket.sizes_in("attempts/a")),
    ],
)
def test_a_stalled_request_is_overtaken(
    server: Mock,
    bucket: Bucket,
    monkeypatch: pytest.MonkeyPatch,
    method: str,
    ask: Callable[[Bucket], object],
) -> None:
    server.put("attempts/a/p0", b"x")
    began, released, stub = threading.Event(), threading.Event(), getattr(server, method)

    def stall_once(*args: object, **options: object) -> object:
        if not began.is_set():
            began.set()
            released.wait(30)
            raise GenericError("no answer in time")
        return stub(*args, **options)

    stalled = Mock(wraps=stall_once)
    setattr(server, method, stalled)
    with ThreadPoolExecutor(2) as pool:

        def in_order(request: Callable[[], object]) -> Future[object]:
            future = pool.submit(request)
            began.wait(30)  # The first request must be the one to stall.
            return future

        monkeypatch.setattr(bucket_module, "Hedger", lambda _: Hedger(Mock(submit=in_order), 0))
        ask(bucket)
        released.set()
    assert stalled.call_count == 2


def test_a_mark_that_another_store_has_just_written_is_not_waited_for(
    server: Mock, bucket: Bucket, pauses_s: list[float]
) -> None:
    marks, state = BucketHighWaterMarks(bucket), LogState("lab", 1, 12)
    marks.add(state)
    marks.add_epoch(2)
    server.put.side_effect = THROTTLED
    marks.add(state)
    marks.add_epoch(2)
    assert not pauses_s


@pytest.mark.parametrize("kind", ["missing", "damaged", "different"])
def test_a_throttled_mark_fails_unless_the_bucket_has_that_very_state(
    server: Mock, bucket: Bucket, pauses_s: list[float], kind: str
) -> None:
    marks = BucketHighWaterMarks(bucket)
    if kind != "missing":
        marks.add(LogState("other", 1, 12))
    if kind == "damaged":
        server.put(f"seen/{max(bucket.sizes_in('seen'))}", b"rot")
    server.put.side_effect = THROTTLED
    with pytest.raises(Unavailable, match="429"):
        marks.add(LogState("lab", 1, 12))
    assert 0 < sum(pauses_s) < bucket.timeout_s


@pytest.mark.parametrize("key", ["links/0/store-1", "trials/probe", "attempts/a/p0"])
def test_any_other_throttled_write_is_repeated_after_a_second(
    server: Mock, bucket: Bucket, pauses_s: list[float], key: str
) -> None:
    server.put.side_effect = [THROTTLED, None]
    bucket.put(key, b"x")
    assert server.put.call_count == 2 and len(pauses_s) == 1 and pauses_s[0] >= 1


def test_the_pages_of_a_keyframe_are_requested_at_once(server: Mock, bucket: Bucket) -> None:
    for leaf in [*LEAVES, "k0"]:
        server.put(f"attempts/a/{leaf}", leaf.encode())
    expected, all_pages, real = bucket.stamps_in("attempts/a"), threading.Barrier(3), server.list
    del expected["k0"]

    def list_together(*args: object, **options: object) -> object:
        all_pages.wait(30)
        return real(*args, **options)

    server.list, server.list_with_delimiter = list_together, None
    assert bucket.stamps_of("attempts/a", LEAVES) == expected


@pytest.mark.parametrize("lost", ["manifest", "p0", sorted(LEAVES)[999], "p999"])
def test_a_long_listing_shows_each_loss_and_no_false_one(
    server: Mock, bucket: Bucket, lost: str
) -> None:
    for leaf in [*LEAVES, "p1-notes", "p2-notes", f"nested/{lost}"]:
        server.put(f"attempts/a/{leaf}", b"x")
    server.delete(f"attempts/a/{lost}")
    assert set(LEAVES) - bucket.stamps_of("attempts/a", LEAVES).keys() == {lost}
