"""A commit waits for the syncs of folders, so only those with a new name in them are synced."""

from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from unittest.mock import patch

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.storage.disk import DiskBlobStore

CHAIN = [Attempt(version, 1, 1) for version in range(1, 21)]


def with_a_chain(folder: Path) -> DiskBlobStore:
    blobs = DiskBlobStore(folder, 1 << 20, durable=True)
    for attempt in CHAIN:
        blobs.put(PieceName(attempt, 0), bytes(200))
    return blobs


def synced(blobs: DiskBlobStore) -> list[Attempt]:
    with patch("weightrelay.storage.disk_files.sync_folder") as sync:
        blobs.files.sync(CHAIN)
    names = [call.args[0].name for call in sync.call_args_list]
    assert not names or "attempts" in names
    return [attempt for attempt in CHAIN if str(attempt) in names]


def test_a_folder_is_synced_once_after_each_change(tmp_path: Path) -> None:
    blobs = with_a_chain(tmp_path)
    assert (synced(blobs), synced(blobs)) == (CHAIN, [])
    blobs.put(PieceName(CHAIN[3], 1), bytes(200))
    blobs.remove(CHAIN[5])
    blobs.put(PieceName(CHAIN[5], 0), bytes(200))
    assert (synced(blobs), synced(blobs)) == ([CHAIN[3], CHAIN[5]], [])


def test_what_an_earlier_process_wrote_is_synced(tmp_path: Path) -> None:
    with_a_chain(tmp_path)
    assert synced(DiskBlobStore(tmp_path, 1 << 20, durable=True)) == CHAIN


def test_a_file_that_comes_during_a_sync_gets_a_sync_of_its_own(tmp_path: Path) -> None:
    blobs, late = with_a_chain(tmp_path), PieceName(CHAIN[0], 1)
    with patch("weightrelay.storage.disk_files.sync_folder", lambda _: blobs.put(late, bytes(200))):
        blobs.files.sync(CHAIN)
    assert synced(blobs) == [CHAIN[0]]


def test_a_name_that_a_listing_shows_is_synced_though_its_writer_has_not_returned(
    tmp_path: Path,
) -> None:
    blobs, late, rename = with_a_chain(tmp_path), PieceName(CHAIN[0], 1), Path.replace
    syncs: list[Future[list[Attempt]]] = []

    def rename_and_linger(source: Path, target: str) -> None:
        rename(source, target)
        assert blobs.holds(late)
        syncs.append(pool.submit(synced, blobs))
        wait(syncs, timeout=0.2)

    assert synced(blobs) == CHAIN
    with ThreadPoolExecutor() as pool, patch.object(Path, "replace", rename_and_linger):
        blobs.put(late, bytes(200))
    assert [sync.result() for sync in syncs] == [[CHAIN[0]]]
