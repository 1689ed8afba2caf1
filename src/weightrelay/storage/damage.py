"""Checked reads of a disk's files, and what becomes of one that fails.

It may be the last copy, and the fault may pass. So it is set aside under another name, where it
doesn't count, until it is read intact or a good copy has come. A cache just deletes it.
"""

import contextlib
import os
from collections.abc import Generator
from pathlib import Path

from blake3 import blake3

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt, Item, attempt_of
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.runtime import metrics
from weightrelay.runtime.disk_calls import READS, WRITES
from weightrelay.runtime.logging import logger
from weightrelay.storage.blobs import items_named
from weightrelay.storage.checks import NAMING_BYTES, is_misnamed
from weightrelay.storage.disk_files import NOT_THE_DISKS_FAULT, DiskFiles

BLOCK_BYTES = 2 << 20
_SET_ASIDE = "damaged-"  # before the name of a file that has failed a read


class Unreadable(Unavailable):
    """The disk has failed a read. It may hold the file all the same, so this is never Missing."""


class Damage:
    def __init__(self, files: DiskFiles) -> None:
        self._files = files
        self.rot = files.rot

    def blocks(self, item: Item, block_bytes: int = BLOCK_BYTES) -> Generator[bytes, None, None]:
        """A file's bytes. If it is damaged or unreadable, it is no longer held, and this raises
        Missing or Unreadable before its last block is given."""
        try:
            yield from _checked_blocks(self._files.name(item), item, block_bytes)
        except (FileNotFoundError, NotADirectoryError):
            raise Missing(f"{item} is not held") from None
        except Corrupt as error:
            self.discard(item)
            raise Missing(str(error)) from None
        except OSError as error:
            if error.errno in NOT_THE_DISKS_FAULT:
                raise
            self.discard(item)
            raise Unreadable(f"can't read {self._files.name(item)}: {error.strerror}") from None

    def discard(self, item: Item) -> None:
        if self._files.durable:
            self.rot.note_damage()
        version = attempt_of(item).version
        metrics.DAMAGED_FILES.inc()
        logger.warning("dropping %s, which is damaged on disk", item, extra={"version": version})
        if not self._files.durable:
            self._files.unlink(self._files.path(item))
        else:
            self._files.move(self._files.path(item), self._aside(item))

    def set_aside(self, attempt: Attempt) -> list[Item]:
        leaves = (leaf for leaf in self._files.leaves(attempt) if leaf.startswith(_SET_ASIDE))
        return items_named(attempt, [leaf.removeprefix(_SET_ASIDE) for leaf in leaves])

    def is_set_aside(self, item: Item) -> bool:
        return self._files.durable and os.access(self._aside(item), os.F_OK)

    def recover(self, item: Item) -> bool:
        try:
            for _ in _checked_blocks(self._aside(item), item):
                pass
        except (FileNotFoundError, NotADirectoryError, Corrupt):
            return False
        except OSError as error:
            raise Unreadable(
                f"can't read {self._aside(item)} ({error.strerror}): mend the disk, or give the"
                " file up by deleting it"
            ) from None
        self._files.move(self._aside(item), self._files.path(item))
        return self._files.holds(item)

    def mend(self, item: Item, data: bytes | bytearray | memoryview) -> bool:
        """Writes a good copy over one of its length that is set aside, which needs no room. That
        may be intact, and if it were deleted another program might take its room first."""
        if self.aside_bytes(item) != len(data):
            return False
        try:
            with WRITES.watched(), self._aside(item).open("r+b") as file:
                file.write(data)
                file.flush()
                os.fsync(file.fileno())
        except OSError:  # A file system that copies on write needs room all the same.
            return False
        self._files.move(self._aside(item), self._files.path(item))
        return True

    def aside_bytes(self, item: Item) -> int:
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            return self._aside(item).stat().st_size
        return 0

    def delete_aside(self, item: Item) -> bool:
        """Returns whether there was such a file."""
        return self._files.unlink(self._aside(item))

    def was_never_written(self, item: Item) -> bool:
        """A power cut leaves a file that was not synced empty, or zeros. One at a time, as each is
        asked for, a region would take minutes to find that out."""
        with contextlib.suppress(OSError, Missing):
            if self._files.length(item) <= envelope.TRAILER_BYTES:
                return True
            if not self._files.durable:
                with self._files.path(item).open("rb", buffering=0) as file:
                    file.seek(-envelope.CHECKSUM_BYTES, os.SEEK_END)
                    return not any(file.read())
        return False

    def _aside(self, item: Item) -> Path:
        path = self._files.path(item)
        return path.with_name(_SET_ASIDE + path.name)


def _checked_blocks(
    path: str | Path, item: Item, block_bytes: int = BLOCK_BYTES
) -> Generator[bytes, None, None]:
    """Raises Corrupt before the last block, unless the file is intact and is this item."""
    with READS.watched():
        file = open(path, "rb")  # noqa: PTH123, SIM115
    with file:
        hasher, first = blake3(), b""
        left_bytes = os.fstat(file.fileno()).st_size - envelope.TRAILER_BYTES
        while left_bytes > block_bytes:
            with READS.watched():
                block = file.read(block_bytes)
            hasher.update(block)
            left_bytes -= block_bytes
            first = first or block[:NAMING_BYTES]
            yield block
        with READS.watched():
            block = file.read()
    hasher.update(memoryview(block)[: -envelope.TRAILER_BYTES])
    is_intact = envelope.is_intact(hasher.digest(), block[-envelope.TRAILER_BYTES :])
    if not is_intact or is_misnamed(item, first or block):
        raise Corrupt(f"{item} was damaged on disk")
    yield block
