"""This module verifies each read of a file, and quarantines a file that fails.

The file may be the last copy, and the fault may be transient. So it is *set aside* under another
name, and doesn't count as held until it is read intact or a good copy arrives. A cache just deletes
the file.

A packed piece stays in its pack, and an empty marker file of that other name sets it aside. So the
rest of the pack still counts.
"""

import contextlib
import os
from collections.abc import Generator
from pathlib import Path

from blake3 import blake3

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.runtime import metrics
from weightrelay.runtime.disk_calls import READS, WRITES
from weightrelay.runtime.logging import logger
from weightrelay.runtime.writing import sync_folder
from weightrelay.storage.blobs import items_named
from weightrelay.storage.checks import NAMING_BYTES, is_misnamed
from weightrelay.storage.disk_files import NOT_THE_DISKS_FAULT, SET_ASIDE, DiskFiles
from weightrelay.storage.pack_files import PackFile

BLOCK_BYTES = 2 << 20


class Unreadable(Unavailable):
    """The disk has failed a read. It may hold the file all the same, so this is never Missing."""


class Damage:
    def __init__(self, files: DiskFiles) -> None:
        self._files = files
        self._aside = files.aside_path
        self.rot = files.rot

    def blocks(self, item: Item, block_bytes: int = BLOCK_BYTES) -> Generator[bytes, None, None]:
        """Yields an item's bytes. A damaged or unreadable item is dropped, and this raises Missing
        or Unreadable before the last block."""
        pack = self._files.pack_to_read(item)
        path = self._files.pack_name(pack) if pack else self._files.name(item)
        try:
            yield from _checked_blocks(path, item, pack, block_bytes)
        except (FileNotFoundError, NotADirectoryError):
            raise Missing(f"{item} is not held") from None
        except Corrupt as error:
            self.discard(item)
            raise Missing(str(error)) from None
        except OSError as error:
            if error.errno in NOT_THE_DISKS_FAULT:
                raise
            self.discard(item)
            raise Unreadable(f"can't read {path}: {error.strerror}") from None

    def discard(self, item: Item) -> None:
        if self._files.durable:
            self.rot.note_damage()
        version = attempt_of(item).version
        metrics.DAMAGED_FILES.inc()
        logger.warning("dropping %s, which is damaged on disk", item, extra={"version": version})
        pack = self._pack_of(item)
        self._files.with_damage.add(attempt_of(item))
        if not self._files.durable:
            self._files.unlink(self._files.path(item))
            if pack and isinstance(item, PieceName):
                self._files.unmarked.add(item)
        elif pack and isinstance(item, PieceName) and not self._files.has_file(item):
            try:
                self._aside(item).touch()
                sync_folder(self._aside(item).parent)
            except OSError:
                # A restart loses this mark, but the disk stays suspected, so it is reread.
                self._files.unmarked.add(item)
        else:
            self._files.move(self._files.path(item), self._aside(item))

    def set_aside(self, attempt: Attempt) -> list[Item]:
        leaves = dict.fromkeys(
            it for it in self._files.listing(attempt)[0] if it.startswith(SET_ASIDE)
        )
        return items_named(attempt, [leaf.removeprefix(SET_ASIDE) for leaf in leaves])

    def is_set_aside(self, item: Item) -> bool:
        return self._files.is_set_aside(item)

    def recover(self, item: Item) -> bool:
        pack = self._pack_of(item)
        if self._is_intact(item, self._aside(item), None):
            self._files.move(self._aside(item), self._files.path(item))
        elif pack and self._is_intact(item, self._files.pack_name(pack), pack):
            self.end_aside(item)
        else:
            return False
        return self._files.holds(item)

    def mend(self, item: Item, data: bytes | bytearray | memoryview) -> bool:
        """Overwrites a set-aside file of the same length with a good copy, which needs no space.

        The old file may be intact, and if it were deleted first, another program might take its
        space.
        """
        if self._own_aside_bytes(item) != len(data) or not _overwrite(self._aside(item), 0, data):
            return False
        self._files.move(self._aside(item), self._files.path(item))
        return True

    def mend_pack(self, item: Item, data: bytes | bytearray | memoryview) -> bool:
        """Writes a good copy into the place of a packed piece that is set aside.

        A torn write can't harm its neighbours, since the sectors that they share keep their bytes.
        """
        if not (self.is_set_aside(item) and (pack := self._pack_of(item))):
            return False
        assert isinstance(item, PieceName)
        path = self._files.pack_name(pack)
        with contextlib.suppress(OSError, Unreadable):
            start_bytes = pack.room_of(path, item.index, len(data))
            is_written = start_bytes is not None and _overwrite(Path(path), start_bytes, data)
            if is_written and self._is_intact(item, path, pack):
                self.end_aside(item)
                return True
        return False

    def aside_bytes(self, item: Item) -> int:
        """Returns the size of a copy that is set aside, whose space a good copy can reuse."""
        if not self.is_set_aside(item):
            return 0
        packed_bytes = self._files.packed_bytes(item) if isinstance(item, PieceName) else 0
        return self._own_aside_bytes(item) or packed_bytes

    def delete_aside(self, item: Item) -> bool:
        """Deletes a set-aside file, and returns whether it did. A pack's marker must stay."""
        return not self._pack_of(item) and self._files.unlink(self._aside(item))

    def end_aside(self, item: Item) -> None:
        """Removes an item's set-aside file or marker, because a good copy is held again."""
        self._files.unlink(self._aside(item))
        if isinstance(item, PieceName):
            self._files.unmarked.discard(item)

    def delete_if_replaced(self, item: Item) -> None:
        """Deletes the item's pack once every piece of it has a good copy in a file of its own."""
        if pack := self._pack_of(item):
            names = (PieceName(pack.attempt, index) for index in pack.indexes)
            if all(map(self._files.has_file, names)):
                sync_folder((path := Path(self._files.pack_name(pack))).parent)
                self._files.unlink(path)

    def was_never_written(self, item: Item) -> bool:
        """Returns whether a file is empty or ends in zeros, as an unsynced file does after a power
        cut. Finding those files one request at a time would take a region minutes."""
        pack = self._files.pack_of(item)
        path = self._files.pack_name(pack) if pack else self._files.name(item)
        with contextlib.suppress(OSError):
            if os.stat(path).st_size <= envelope.TRAILER_BYTES:  # noqa: PTH116
                return not (pack and self._files.has_file(item))
            if not self._files.durable:
                with Path(path).open("rb", buffering=0) as file:
                    file.seek(-envelope.CHECKSUM_BYTES, os.SEEK_END)
                    return not any(file.read())
        return False

    def _pack_of(self, item: Item) -> PackFile | None:
        """Returns the piece's pack if its file is there, even if the piece is set aside."""
        pack = self._files.pack_of(item)
        return pack if pack and os.access(self._files.pack_name(pack), os.F_OK) else None

    def _is_intact(self, item: Item, path: str | Path, pack: PackFile | None) -> bool:
        try:
            for _ in _checked_blocks(path, item, pack):
                pass
        except (FileNotFoundError, NotADirectoryError, Corrupt):
            return False
        except OSError as error:
            raise Unreadable(
                f"can't read {path} ({error.strerror}): mend the disk, or give the file up by"
                " deleting it"
            ) from None
        return True

    def _own_aside_bytes(self, item: Item) -> int:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            return self._aside(item).stat().st_size
        return 0


def _overwrite(path: Path, start_bytes: int, data: bytes | bytearray | memoryview) -> bool:
    try:
        with WRITES.watched(), path.open("r+b") as file:
            file.seek(start_bytes)
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
    except OSError:  # A copy-on-write file system needs space even for an overwrite.
        return False
    return True


def _checked_blocks(
    path: str | Path, item: Item, pack: PackFile | None, block_bytes: int = BLOCK_BYTES
) -> Generator[bytes, None, None]:
    """Yields an item's blocks, and raises Corrupt before the last unless the item is intact."""
    with READS.watched():
        file = open(path, "rb")  # noqa: PTH123, SIM115
    with file:
        hasher, first = blake3(), b""
        if pack and isinstance(item, PieceName):
            start_bytes, size_bytes = pack.extent(str(path), item.index)
            file.seek(start_bytes)
        else:
            size_bytes = os.fstat(file.fileno()).st_size
        left_bytes = size_bytes - envelope.TRAILER_BYTES
        while left_bytes > block_bytes:
            with READS.watched():
                block = file.read(block_bytes)
            hasher.update(block)
            left_bytes -= block_bytes
            first = first or block[:NAMING_BYTES]
            yield block
        with READS.watched():
            block = file.read(left_bytes + envelope.TRAILER_BYTES)
    hasher.update(memoryview(block)[: -envelope.TRAILER_BYTES])
    is_intact = envelope.is_intact(hasher.digest(), block[-envelope.TRAILER_BYTES :])
    if not is_intact or is_misnamed(item, first or block):
        raise Corrupt(f"{item} was damaged on disk")
    yield block
