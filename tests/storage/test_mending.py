"""A file that has only failed a read may be intact, so a full disk must not cost it."""

import errno
from pathlib import Path
from unittest.mock import patch

import pytest

from weightrelay.codec.piece import Attempt, PieceName, encode_piece
from weightrelay.errors import NoSpace
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.storage.disk import DiskBlobStore


def test_a_file_is_replaced_though_another_program_takes_all_free_room(tmp_path: Path) -> None:
    blobs, name = DiskBlobStore(tmp_path, 1 << 20, durable=True), PieceName(Attempt(1, 1, 1), 0)
    blobs.put(name, data := encode_piece(name, 0, [bytes(500)]))
    blobs.discard(name)
    with patch("weightrelay.storage.disk_files.write_file", side_effect=OSError(errno.ENOSPC, "")):
        blobs.put(name, data)
    assert blobs.read(name) == data and not blobs.set_aside(name.attempt)
    assert blobs.files.used_bytes == len(data)


def test_a_file_that_can_be_neither_read_nor_rewritten_stays(tmp_path: Path) -> None:
    """A full file system that copies on write refuses even to write over a file."""
    blobs, name = DiskBlobStore(tmp_path, 1 << 20, durable=True), PieceName(Attempt(1, 1, 1), 0)
    blobs.put(name, data := encode_piece(name, 0, [bytes(500)]))
    blobs.discard(name)
    with (
        patch("os.fsync", side_effect=OSError(errno.ENOSPC, "")),
        patch("weightrelay.storage.damage.open", side_effect=OSError(errno.EIO, ""), create=True),
        pytest.raises(NoSpace),
    ):
        blobs.put(name, data)
    assert blobs.recover(name) and blobs.read(name) == data


def test_a_mark_that_can_t_be_read_is_taken_for_lost(tmp_path: Path) -> None:
    with patch.object(Path, "read_bytes", side_effect=OSError(errno.EIO, "")):
        assert not HighWaterMark("test", tmp_path, of_store=True).caught_up


def test_a_folder_that_can_t_be_listed_is_done_without_until_it_can(tmp_path: Path) -> None:
    """A link to itself stands for it: every call that goes through that fails."""
    blobs, attempt = DiskBlobStore(tmp_path, 1 << 20, durable=True), Attempt(1, 1, 1)
    names = [PieceName(attempt, index) for index in range(2)]
    pieces = [encode_piece(name, name.index, [bytes(500)]) for name in names]
    for name, data in zip(names, pieces, strict=True):
        blobs.put(name, data)
    folder = blobs.files.root / str(attempt)
    folder.rename(tmp_path / "out of reach")
    folder.symlink_to(folder)

    assert not blobs.items(attempt) and blobs.damage.rot.is_suspected
    blobs.put(names[0], pieces[0])
    blobs.files.sync([attempt])
    blobs = DiskBlobStore(tmp_path, 1 << 20, durable=True)
    assert blobs.items(attempt) == names[:1] and blobs.read(names[0]) == pieces[0]

    folder.unlink()
    (tmp_path / "out of reach").rename(folder)
    assert set(blobs.items(attempt)) == set(names) and list(map(blobs.read, names)) == pieces
