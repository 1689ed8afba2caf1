"""A file that has only failed a read may be intact, so a full disk must not cost it."""

import errno
from pathlib import Path
from unittest.mock import patch

from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.storage.disk import DiskBlobStore


def test_a_file_is_replaced_though_another_program_takes_all_free_room(tmp_path: Path) -> None:
    blobs, name = DiskBlobStore(tmp_path, 1 << 20, durable=True), PieceName(Attempt(1, 1, 1), 0)
    blobs.put(name, data := encode_piece(name, 0, [bytes(500)]))
    blobs.discard(name)
    with patch("weightrelay.storage.disk_files.write_file", side_effect=OSError(errno.ENOSPC, "")):
        blobs.put(name, data)
    assert blobs.read(name) == data and not blobs.set_aside(name.attempt)
    assert blobs.files.used_bytes == len(data)
