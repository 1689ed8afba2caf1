"""How a disk's room is shared between required writes and a compaction."""

import errno
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.errors import NoSpace
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry, Manifest, PieceInfo
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.disk_files import DiskFiles
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

CHUNKS = 2
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (CHUNKS * CHUNK_BYTES,))])
ATTEMPT = Attempt(1, 1, 1)
INFOS = [PieceInfo(index, 1, 1, b"") for index in range(CHUNKS)]
STEP = Step(Manifest.make(ATTEMPT, None, LAYOUT, bytes(HASH_BYTES * CHUNKS), INFOS, {}), True)
FIRST, LAST = STEP.pieces()
OWN_DELTA, NEXT_DELTA = PieceName(ATTEMPT, 0), PieceName(Attempt(2, 1, 1), 0)


@pytest.fixture
def blobs(tmp_path: Path, request: pytest.FixtureRequest) -> DiskBlobStore:
    """With 900 bytes free, and 300 of those taken by the first half of a keyframe."""
    blobs = DiskBlobStore(tmp_path, 1000, durable=getattr(request, "param", "store") == "store")
    blobs.put(OWN_DELTA, bytes(100))
    blobs.reservations.reserve(STEP, 600)
    blobs.reservations.put(FIRST, bytes(300))
    return blobs


def assert_only_the_keyframe_is_gone(blobs: DiskBlobStore) -> None:
    assert blobs.items(ATTEMPT) == [OWN_DELTA]
    with pytest.raises(NoSpace):
        blobs.reservations.reserve(STEP, 600)  # Or it would be made and deleted for ever.


on_a_relay = pytest.mark.parametrize("blobs", ["relay"], indirect=True)


def test_on_a_store_a_delta_waits_for_an_unfinished_keyframe(blobs: DiskBlobStore) -> None:
    with pytest.raises(NoSpace, match="let the compaction"):
        blobs.put(NEXT_DELTA, bytes(290))
    blobs.put(NEXT_DELTA, bytes(280))
    blobs.reservations.put(LAST, bytes(310))  # It is a little larger than was guessed.
    blobs.put(PieceName(NEXT_DELTA.attempt, 1), bytes(10))
    assert not blobs.missing_pieces(STEP)


def test_a_store_s_unfinished_keyframe_gives_way_to_what_it_is_made_of(
    blobs: DiskBlobStore,
) -> None:
    blobs.put(PieceName(Attempt(0, 1, 1), 0), bytes(900))
    assert_only_the_keyframe_is_gone(blobs)


@on_a_relay
def test_an_unfinished_keyframe_gives_way_to_a_required_write(blobs: DiskBlobStore) -> None:
    blobs.put(NEXT_DELTA, bytes(900))
    assert (blobs.files.used_bytes, blobs.files.free_bytes()) == (1000, 0)
    assert_only_the_keyframe_is_gone(blobs)


@on_a_relay
def test_a_keyframe_is_deleted_once_the_rest_of_it_no_longer_fits(blobs: DiskBlobStore) -> None:
    blobs.put(NEXT_DELTA, bytes(400))
    with pytest.raises(NoSpace, match="compaction needs"):
        blobs.reservations.put(LAST, bytes(1))
    assert_only_the_keyframe_is_gone(blobs)


def test_a_keyframe_that_outgrows_the_disk_is_not_begun_again(blobs: DiskBlobStore) -> None:
    with pytest.raises(NoSpace):
        blobs.reservations.put(LAST, bytes(610))
    assert_only_the_keyframe_is_gone(blobs)


def test_what_a_crash_left_of_a_keyframe_is_deleted_if_the_rest_does_not_fit(
    blobs: DiskBlobStore, tmp_path: Path
) -> None:
    restarted = DiskBlobStore(tmp_path, 1000, durable=True)
    restarted.reservations.reserve(STEP, 600)
    assert restarted.holds(FIRST)
    restarted = DiskBlobStore(tmp_path, 600, durable=True)
    with pytest.raises(NoSpace):
        restarted.reservations.reserve(STEP, 600)
    assert_only_the_keyframe_is_gone(restarted)


def test_a_finished_keyframe_stays_since_the_store_may_have_vouched_for_it(
    blobs: DiskBlobStore,
) -> None:
    blobs.reservations.put(LAST, bytes(300))
    with pytest.raises(NoSpace, match="disk_limit_bytes"):
        blobs.put(NEXT_DELTA, bytes(400))
    assert not blobs.missing_pieces(STEP)


def test_a_reservation_counts_against_other_optional_work(blobs: DiskBlobStore) -> None:
    assert blobs.files.free_bytes() == 600
    assert (blobs.reservations.shortfall_bytes(250), blobs.reservations.shortfall_bytes(260)) == (
        0,
        10,
    )


def test_a_keyframe_that_has_run_into_a_quota_is_not_begun_again(blobs: DiskBlobStore) -> None:
    over_quota = Mock(side_effect=OSError(errno.EDQUOT, "over quota"))
    with patch("weightrelay.storage.disk_files.write_file", over_quota):
        with pytest.raises(NoSpace):
            blobs.reservations.put(LAST, bytes(300))
        assert_only_the_keyframe_is_gone(blobs)


def test_it_is_begun_again_once_the_quota_has_room_for_all_of_it(blobs: DiskBlobStore) -> None:
    over_quota = Mock(side_effect=OSError(errno.EDQUOT, "over quota"))
    with patch("weightrelay.storage.disk_files.write_file", over_quota), pytest.raises(NoSpace):
        blobs.reservations.put(LAST, bytes(300))
    with patch("os.posix_fallocate", over_quota), pytest.raises(NoSpace, match="quota"):
        blobs.reservations.reserve(STEP, 600)
    assert over_quota.call_args.args[1:] == (0, 600)
    blobs.reservations.reserve(STEP, 600)
    blobs.reservations.put(FIRST, bytes(300))


def test_what_could_not_be_deleted_still_counts(blobs: DiskBlobStore) -> None:
    read_only = Mock(side_effect=OSError(errno.EROFS, "read-only"))
    with patch("os.rename", read_only), patch("os.unlink", read_only):
        blobs.remove(ATTEMPT)
    assert blobs.files.used_bytes == 400
    blobs.remove(ATTEMPT)
    assert blobs.files.used_bytes == 0


@pytest.mark.xfail(strict=True, raises=NoSpace, reason="H15: each node keeps its own accounts")
def test_an_unfinished_keyframe_gives_way_to_another_node_on_its_file_system(
    blobs: DiskBlobStore, tmp_path: Path
) -> None:
    other = DiskBlobStore(tmp_path / "other", 1000, durable=True)

    def free_bytes(_: DiskFiles) -> int:
        return 1000 - blobs.files.used_bytes - other.files.used_bytes

    with patch.object(DiskFiles, "_free_on_file_system", free_bytes):
        other.put(NEXT_DELTA, bytes(900))


def test_a_keyframe_that_is_recorded_in_mid_write_does_not_make_the_disk_seem_full(
    blobs: DiskBlobStore,
) -> None:
    older = Keyframe(Entry(Attempt(0, 1, 1), "", b"", 0), 600, compacted=False)
    states, put_reserved = [LogState("test", keyframes=(older,))], blobs.reservations.put
    cache = PieceCache(blobs, Mock(), Mock(), lambda: states[-1], may_compact=lambda *_: False)

    def overtaken(name: PieceName, data: bytes) -> None:
        recorded = Keyframe(STEP.manifest.entry, 600, compacted=True)
        states.append(LogState("test", keyframes=(older, recorded)))
        cache._write(FIRST, bytes(300))  # as another thread would
        put_reserved(name, data)

    with patch.object(blobs.reservations, "put", overtaken):
        cache._write(LAST, bytes(300))
    assert not blobs.missing_pieces(STEP)


@pytest.mark.parametrize(("disk_gb", "slack_bytes"), [(10, 200_000_000), (4000, 1_000_000_000)])
def test_a_cache_leaves_some_of_its_file_system_to_other_programs(
    tmp_path: Path, disk_gb: int, slack_bytes: int
) -> None:
    disk = Mock(f_blocks=disk_gb * 10**6, f_bavail=5 * 10**6, f_frsize=1000)
    with patch("os.statvfs", return_value=disk):
        store, relay = (DiskFiles(tmp_path, 1 << 40, durable=it) for it in (True, False))
        assert store.free_bytes() - relay.free_bytes() == slack_bytes
