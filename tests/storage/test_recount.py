"""Measuring a disk again, while its files change."""

from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from unittest.mock import patch

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.storage.disk import DiskBlobStore


def test_a_recount_misses_no_file_that_is_renamed_meanwhile(tmp_path: Path) -> None:
    blobs = DiskBlobStore(tmp_path, 1 << 20, durable=True)
    name = PieceName(Attempt(1, 1, 1), 0, compacted=False)
    blobs.put(name, bytes(1000))

    def miss_it(*_: Path) -> int:
        blobs.discard(name)
        return 0

    with patch("weightrelay.storage.disk_files._size_of", miss_it):
        blobs.files.recount()
    assert blobs.files.used_bytes == 1000


def test_other_files_are_named_and_counted_while_one_rename_lingers(tmp_path: Path) -> None:
    blobs, rename = DiskBlobStore(tmp_path, 1 << 20, durable=False), Path.replace
    slow, *others = (PieceName(Attempt(1, 1, 1), index) for index in range(9))

    def linger(source: Path, target: str) -> None:
        if target == blobs.files.name(slow):
            writes = [pool.submit(blobs.put, name, bytes(100)) for name in [slow, *others * 2]]
            next(as_completed(writes, timeout=60)).result()

    def rename_first_slowly(source: Path, target: str) -> None:
        next(delays, lambda *_: None)(source, target)
        rename(source, target)

    delays = iter([linger])
    with patch.object(Path, "replace", rename_first_slowly), ThreadPoolExecutor(17) as pool:
        blobs.put(slow, bytes(100))
    assert blobs.files.used_bytes == 900
