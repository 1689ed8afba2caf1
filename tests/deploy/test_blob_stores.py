"""One contract for every blob store: a disk, and a bucket on a real S3 server."""

import fcntl
import secrets
import socket
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from tests.deploy.programs import program
from tests.waiting import wait_until
from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.config import Cluster, Settings
from weightrelay.errors import BadLog, Forbidden, Missing, Unavailable
from weightrelay.local import s3
from weightrelay.local.network import loopback_ip
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Keyframe, LogState, check_follows
from weightrelay.protocol.manifest import Entry, Manifest, PieceInfo
from weightrelay.storage.blobs import BlobStore, key_of
from weightrelay.storage.bucket import BucketBlobStore, BucketHighWaterMarks, try_bucket
from weightrelay.storage.bucket_client import Bucket
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

FIRST, TENTH = Attempt(1, 1, 7), Attempt(10, 1, 7)
PIECE = PieceName(FIRST, 0)


class Place(NamedTuple):
    open: Callable[[], BlobStore]  # as a node that has just started would
    plant: Callable[[str, bytes], object]  # writes behind the blob store's back


def sealed(size_bytes: int = 1000) -> bytes:
    return envelope.seal([secrets.token_bytes(size_bytes)])


@contextmanager
def running(folder: Path, **env: str) -> Iterator[s3.Server]:
    program("weed")
    name = secrets.token_hex(8)
    with s3.reserved(name, loopback_ip(name)) as server, (folder / "log").open("wb") as log:
        process = subprocess.Popen(server.command(folder), stderr=log, env=s3.CREDENTIALS | env)
        try:
            wait_until(server.has_bucket, "the S3 server")
            yield server
        finally:
            process.kill()
            process.wait()


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[s3.Server]:
    with running(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def cluster(server: s3.Server, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    for variable, value in s3.CREDENTIALS.items():
        monkeypatch.setenv(variable, value)
    return Cluster(cluster=secrets.token_hex(4), etcd=[], stores=[], bucket=server.bucket)


@pytest.fixture(params=["disk", "bucket"])
def place(request: pytest.FixtureRequest, tmp_path: Path) -> Place:
    if request.param == "bucket":
        bucket = Bucket(request.getfixturevalue("cluster"))
        return Place(
            lambda: BucketBlobStore(bucket), lambda key, data: bucket.put(f"attempts/{key}", data)
        )

    def plant(key: str, data: bytes) -> None:
        (path := tmp_path / "attempts" / key).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)

    return Place(lambda: DiskBlobStore(tmp_path, 1 << 30, durable=True), plant)


def test_an_empty_one_holds_nothing(place: Place) -> None:
    blobs = place.open()
    assert (blobs.attempts(), blobs.items(FIRST), blobs.holds(PIECE)) == ([], [], False)
    for ask in (blobs.read, blobs.length):
        with pytest.raises(Missing):
            ask(PIECE)
    blobs.remove(FIRST)


@pytest.mark.parametrize("item", [FIRST, PIECE, PieceName(FIRST, 0, compacted=True)], ids=str)
def test_what_is_put_is_there_at_once_and_after_a_restart(place: Place, item: Item) -> None:
    blobs, data = place.open(), sealed(9 << 20)
    assert not blobs.holds(item)
    blobs.put(item, bytearray(data))
    for each in (blobs, place.open()):
        assert (each.attempts(), each.items(FIRST), each.holds(item)) == ([FIRST], [item], True)
        assert each.length(item) == len(data)
        assert each.read(item) == data


def test_it_says_what_a_version_lacks(place: Place) -> None:
    layout = Layout([Tensor("w", DTYPES["U8"], (3 * CHUNK_BYTES,))])
    pieces = [PieceInfo(index, 1, 1096, bytes(32)) for index in (0, 16, 17)]
    step = Step(Manifest.make(FIRST, None, layout, bytes(96), pieces, {}, envelope.unsigned))
    blobs, names = place.open(), step.pieces()
    blobs.put(names[1], sealed())
    blobs.put(PieceName(FIRST, 0, compacted=True), sealed())
    assert blobs.missing_items(step) == [FIRST, names[0], names[2]]
    assert blobs.missing_pieces(step) == [names[0], names[2]]
    for item in blobs.missing_items(step):
        blobs.put(item, sealed())
    assert (blobs.missing_items(step), blobs.size_bytes(step)) == ([], 3 * 1096)


def test_more_pieces_than_fit_a_page_are_listed_and_removed(place: Place) -> None:
    blobs, names = place.open(), {PieceName(FIRST, index) for index in range(1100)}
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: place.plant(key_of(name), b"x"), names))
    assert set(blobs.items(FIRST)) == names
    blobs.remove(FIRST)
    assert (blobs.attempts(), blobs.items(FIRST)) == ([], [])


def test_pages_that_are_requested_at_once_show_what_a_listing_does(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("weightrelay.storage.bucket_client._PAGE_KEYS", 4)
    bucket, leaves = Bucket(cluster), ["manifest", *(f"p{index}" for index in range(12))]
    for leaf in leaves:
        bucket.put(f"attempts/{FIRST}/{leaf}", leaf.encode())
    listed = bucket.stamps_in(f"attempts/{FIRST}")
    monkeypatch.setattr(bucket, "stamps_in", Mock(side_effect=AssertionError))
    assert bucket.stamps_of(f"attempts/{FIRST}", leaves) == listed


def test_removing_an_attempt_touches_nothing_else(place: Place) -> None:
    blobs, alike = place.open(), Attempt(1, 1, 8)
    for item in (TENTH, alike, FIRST, PIECE):
        blobs.put(item, sealed())
    place.plant("notes/p0", b"not ours")
    place.plant(f"{TENTH}/notes", b"not ours")
    blobs.remove(FIRST)
    assert (blobs.attempts(), blobs.items(TENTH)) == ([alike, TENTH], [TENTH])
    blobs.put(PIECE, sealed())  # It came late, and must be seen to be collected.
    assert blobs.attempts() == [FIRST, alike, TENTH]


@pytest.mark.parametrize(
    "spoil",
    [lambda data: b"?" + data[1:-1] + b"!?", lambda data: data[:-1], lambda _: b""],
    ids=["changed", "cut short", "emptied"],
)
def test_damage_is_never_returned_and_is_put_right(
    place: Place, spoil: Callable[[bytes], bytes]
) -> None:
    blobs, data = place.open(), sealed()
    place.plant(key_of(PIECE), spoil(data))
    with pytest.raises(Missing, match="damaged"):
        blobs.read(PIECE)
    assert (blobs.holds(PIECE), blobs.items(FIRST)) == (False, [])
    blobs.put(PIECE, data)
    assert (blobs.holds(PIECE), blobs.read(PIECE)) == (True, data)


def test_what_is_discarded_is_not_held(place: Place) -> None:
    blobs = place.open()
    blobs.put(PIECE, sealed())
    blobs.discard(PIECE)
    assert (blobs.holds(PIECE), blobs.items(FIRST)) == (False, [])


def test_a_reader_gets_one_writers_bytes_whole(place: Place) -> None:
    blobs, rivals = place.open(), [sealed(5 << 20) for _ in range(4)]

    def put_and_read(data: bytes) -> bool:
        blobs.put(PIECE, data)
        return blobs.read(PIECE) in rivals

    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(put_and_read, rivals * 2))


# What only a shared place needs.


def test_a_bad_read_deletes_nothing_from_a_bucket(cluster: Cluster) -> None:
    blobs, data = BucketBlobStore(Bucket(cluster)), sealed()
    blobs.put(PIECE, data)
    blobs.discard(PIECE)
    assert blobs.read(PIECE) == data
    assert blobs.holds(PIECE)


def test_clusters_that_share_a_bucket_see_only_their_own(cluster: Cluster) -> None:
    ours = BucketBlobStore(Bucket(cluster))
    theirs = BucketBlobStore(Bucket(replace(cluster, cluster=f"{cluster.cluster}-2")))
    theirs.put(PIECE, sealed())
    assert ours.attempts() == []
    ours.remove(FIRST)
    assert theirs.holds(PIECE)


def test_the_newest_intact_mark_counts_whatever_came_last(cluster: Cluster) -> None:
    marks = BucketHighWaterMarks(bucket := Bucket(cluster))
    assert marks.newest() is None
    for revision in range(12, 0, -1):
        marks.add(LogState("c", 0, revision))
    marks.prune()
    assert marks.newest() == LogState("c", 0, 12)
    marks.add(LogState("c", 1, 2))
    assert marks.newest() == LogState("c", 1, 2)
    bucket.put(f"seen/{max(bucket.sizes_in('seen'))}", b"rot")
    assert marks.newest() == LogState("c", 0, 12)


def test_marks_that_are_all_damaged_still_refuse_a_lost_log(cluster: Cluster) -> None:
    marks, seen = (
        BucketHighWaterMarks(bucket := Bucket(cluster)),
        LogState(cluster.cluster, 1, 12, fence=3),
    )
    marks.add(seen)
    bucket.put(f"seen/{max(bucket.sizes_in('seen'))}", b"rot")
    mark = marks.newest()
    assert mark
    check_follows(seen, mark)
    with pytest.raises(BadLog):
        check_follows(LogState(cluster.cluster), mark)


def test_a_mark_that_gets_no_answer_is_replaced_only_by_one_who_has_seen_as_much(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def hang(key: str) -> bytes:
        raise Unavailable("no answer in time")

    marks, seen = BucketHighWaterMarks(bucket := Bucket(cluster)), LogState(cluster.cluster, 1, 12)
    marks.add(seen)
    with monkeypatch.context() as patch:
        patch.setattr(bucket, "get", hang)
        for behind in (None, LogState("c"), LogState("c", 1, 11), LogState("c", 0, 13)):
            with pytest.raises(Unavailable):
                marks.newest(behind)
        assert marks.newest(seen) == seen
        assert marks.newest(later := replace(seen, revision=13)) == later
    assert marks.newest() == later


def log_of(cluster: Cluster, revision: int, version: int) -> LogState:
    head = Entry(Attempt(version, 1, 1), "0" * 64, bytes(32), 1)
    keyframes = (Keyframe(head, 1, compacted=False),)
    return LogState(cluster.cluster, 0, revision, head=head, keyframes=keyframes)


@pytest.mark.parametrize("damaged", [1, 2])
def test_a_damaged_mark_still_refuses_a_log_that_lost_its_commit(
    cluster: Cluster, tmp_path: Path, damaged: int
) -> None:
    marks, log = BucketHighWaterMarks(bucket := Bucket(cluster)), partial(log_of, cluster)
    marks.add(log(11, version=2))
    marks.add(log(12, version=3))
    for name in sorted(bucket.sizes_in("seen"))[-damaged:]:
        bucket.put(f"seen/{name}", b"rot")
    high_water, mark = HighWaterMark(cluster.cluster, tmp_path, has_bucket=True), marks.newest()
    assert mark
    high_water.note_bucket_mark(mark, marks.highest_version)
    with pytest.raises(BadLog, match="backwards"):
        high_water.expect()(log(13, version=2))
    high_water.expect()(log(12, version=3))


def test_a_log_that_lost_a_commit_and_made_up_its_revisions_replaces_no_mark(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    log = partial(log_of, cluster)
    marks = BucketHighWaterMarks(bucket := Bucket(cluster))
    marks.add(lost := log(12, version=3))
    with monkeypatch.context() as patch:
        patch.setattr(bucket, "get", Mock(side_effect=Unavailable("no answer in time")))
        for revision in (12, 13):
            with pytest.raises(Unavailable):
                marks.newest(log(revision, version=2))
        assert marks.newest(lost) == lost
    assert marks.newest() == lost


def test_a_trial_tells_a_good_bucket_from_wrong_keys_and_a_dead_server(
    cluster: Cluster, server: s3.Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    try_bucket(cluster)
    dead = replace(cluster, bucket=s3.Server(server.ip, 9).bucket, settings=Settings())
    with pytest.raises(Unavailable, match=r"^the bucket s3://\S+ fails: .{1,80}$"):
        BucketBlobStore(Bucket(dead)).holds(PIECE)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(Forbidden, match="SignatureDoesNotMatch"):
        try_bucket(cluster)


def test_an_error_names_the_request_and_tells_a_silent_server_from_a_dead_one(
    cluster: Cluster,
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        where = s3.Server(*silent.getsockname()).bucket
        bucket = Bucket(replace(cluster, bucket=where, settings=Settings(publish_timeout_s=3.0)))
        with pytest.raises(Unavailable, match=r"fails: no answer in time, on a PUT$"):
            bucket.put("key", b"data")
    with pytest.raises(Unavailable, match=r"fails: no connection, on a GET$"):
        bucket.get("key")


def test_a_server_that_is_not_running_keeps_its_ports() -> None:
    name = secrets.token_hex(8)
    with s3.reserved(name, "127.0.0.2") as dead, s3.reserved(name, "127.0.0.3") as other:
        assert other.port != dead.port


def test_ports_that_are_let_go_during_a_claim_get_only_one_new_owner() -> None:
    name, flock = secrets.token_hex(8), fcntl.flock
    with ExitStack() as last, ExitStack() as stack:
        last.enter_context(s3.reserved(name, "127.0.0.2"))

        def lock_late(file: Any, operation: int) -> None:
            last.close()
            flock(file, operation)

        with patch("fcntl.flock", lock_late):
            first = stack.enter_context(s3.reserved(name, "127.0.0.3"))
        assert stack.enter_context(s3.reserved(name, "127.0.0.4")).port != first.port


def test_the_server_leaves_no_log_files_outside_its_folder(tmp_path: Path) -> None:
    (elsewhere := tmp_path / "tmp").mkdir()
    with running(tmp_path, TMPDIR=str(elsewhere)):
        assert not list(elsewhere.glob("weed.*"))
    assert "Start Seaweed" in (tmp_path / "log").read_text()
