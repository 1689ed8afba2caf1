"""Measuring a disk again, while its files change."""

from pathlib import Path
from unittest.mock import patch

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.storage.disk import DiskBlobStore


def test_a_recount_misses_no_file_that_is_renamed_meanwhile(tmp_path: Path) -> None:
    blobs = DiskBlobStore(tmp_path, 1 << 20, durable=True)
    name = PieceName(Attempt(1, 1, 1), 0, compacted=False)
    blobs.put(name, bytes(1000))

    def miss_it(_: Path) -> int:
        blobs.discard(name)
        return 0

    with patch("weightrelay.storage.disk_files._size_of", miss_it):
        blobs.files.recount()
    assert blobs.files.used_bytes == 1000
