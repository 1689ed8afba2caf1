"""This module is a node's local blob store. It joins `disk_files`, `damage` and `reservations`.

A blob store that is not `durable` is a cache: when it has no room, it evicts its oldest versions.
"""

import contextlib
import threading
from collections.abc import Collection, Generator, Iterator, Mapping
from pathlib import Path

import numpy as np

from weightrelay.codec.piece import (
    MAX_PIECE_BYTES,
    Attempt,
    Item,
    PieceName,
    attempt_of,
    is_compacted,
)
from weightrelay.errors import Missing, NoSpace
from weightrelay.protocol.catchup import Step
from weightrelay.runtime.logging import logger
from weightrelay.runtime.writing import sync_folder
from weightrelay.storage.blobs import BlobStore, missing_among
from weightrelay.storage.damage import Damage, Unreadable
from weightrelay.storage.disk_files import DiskFiles
from weightrelay.storage.reservations import Reservations


class DiskBlobStore(BlobStore):
    def __init__(self, folder: Path, limit_bytes: int, *, durable: bool) -> None:
        self.durable = durable
        self.files = DiskFiles(folder, limit_bytes, durable=durable)
        self.damage = Damage(self.files)
        self.reservations = Reservations(self.files, self._delete_compacted)
        # Threads are writing the claimed items.
        self._claimed, self._claims_change = set[Item](), threading.Condition()
        for item in [item for attempt in self.attempts() for item in self.items(attempt)]:
            if self.damage.was_never_written(item):
                self.discard(item)

    def holds(self, item: Item) -> bool:
        return self.files.holds(item)

    def length(self, item: Item) -> int:
        return self.files.length(item)

    def size_bytes(self, step: Step) -> int:
        return sum(map(self.length, step.pieces()))

    def missing_items(self, step: Step) -> list[Item]:
        others, packed = self.files.listing(step.manifest.attempt)
        indexes = np.fromiter(step.piece_chunks, np.int64)
        unpacked = indexes if step.compacted else indexes[~np.isin(indexes, packed, kind="table")]
        return missing_among(step, unpacked.tolist(), others)

    def put(self, item: Item, data: bytes | bytearray | memoryview) -> None:
        """Makes a required write. Raises NoSpace only when nothing more can be evicted for it."""
        if is_compacted(item) and attempt_of(item) in self.reservations:
            self.reservations.end(attempt_of(item))
        # Otherwise the damaged bytes would go on taking space.
        if self.damage.mend_pack(item, data):
            return
        with contextlib.suppress(NoSpace):
            self._write({item: data})
            return
        with self.files.rearranging:
            while not self.holds(item):
                try:
                    self._write({item: data})
                except NoSpace:
                    if not (self.damage.mend(item, data) or self._give_way_to(item)):
                        raise

    def put_all(self, items: Mapping[Item, bytes | bytearray | memoryview]) -> None:
        """Writes a pack's items, which are of one attempt, as one file if it can.

        Compacted pieces get files of their own, and a damaged piece is mended where it lies.
        """
        packed = {
            item: data
            for item, data in items.items()
            if not (is_compacted(item) or self.damage.is_set_aside(item))
        }
        if len(packed) > 1:
            with contextlib.suppress(NoSpace):  # Single writes may still succeed, by evicting.
                self._write(packed)
                items = {item: data for item, data in items.items() if item not in packed}
        for item, data in items.items():
            self.put(item, data)

    def read(self, item: Item) -> bytes:
        return b"".join(self.damage.blocks(item, MAX_PIECE_BYTES))

    def blocks(self, item: Item, block_bytes: int) -> Generator[tuple[bytes, bool], None, None]:
        """Yields an item's checked blocks, each with whether it is the last."""
        left_bytes = self.length(item)
        with contextlib.closing(self.damage.blocks(item, block_bytes)) as blocks:
            for block in blocks:  # Even an empty file is read, which finds it damaged.
                left_bytes -= len(block)
                yield block, left_bytes <= 0
        raise Missing(f"{item} has been replaced on disk")

    def pack_of(self, item: Item) -> list[Item]:
        """Returns all the items of this item's file, in order. It doesn't check the disk, so some
        may no longer be held."""
        pack = self.files.pack_of(item)
        return [PieceName(pack.attempt, index) for index in pack.indexes] if pack else [item]

    def discard(self, item: Item) -> None:
        self.damage.discard(item)

    def set_aside(self, attempt: Attempt) -> list[Item]:
        return self.damage.set_aside(attempt)

    def recover(self, item: Item) -> bool:
        return self.damage.recover(item)

    def remove(self, attempt: Attempt) -> None:
        with self.files.rearranging:
            self.reservations.end(attempt)
            self.files.remove(attempt)

    def lacking_bytes(self, step: Step, size_bytes: int) -> int:
        """Returns how many bytes are lacking for the rest of a required keyframe, or 0."""
        missing = set(self.missing_pieces(step))
        held_bytes = sum(self.length(it) for it in step.pieces() if it not in missing)
        # The good copies reuse this space.
        held_bytes += sum(map(self.damage.aside_bytes, missing))
        return max(size_bytes - held_bytes - self.files.free_bytes(), 0) if missing else 0

    def _write(self, items: Mapping[Item, bytes | bytearray | memoryview]) -> None:
        """Writes one file, leaving out the items that are already held.

        The trainer and another store may both send a piece. A second copy in another file would
        take space, and no scrub would read it.
        """
        waits = self._waits_for_compaction(next(iter(items)))
        is_elsewhere = self.files.holds if len(items) > 1 else self.files.pack_to_read
        with self._claim(items):
            held = set(filter(is_elsewhere, filter(self.files.may_hold, items)))
            if lacking := {item: data for item, data in items.items() if item not in held}:
                self.files.write(lacking, self.reservations.reserved_bytes if waits else 0)
        for item in filter(self.damage.is_set_aside, items):
            sync_folder(self.files.path(item).parent)
            self.damage.end_aside(item)
            self.damage.delete_if_replaced(item)

    @contextlib.contextmanager
    def _claim(self, items: Collection[Item]) -> Iterator[None]:
        with self._claims_change:
            self._claims_change.wait_for(lambda: self._claimed.isdisjoint(items))
            self._claimed.update(items)
        try:
            yield
        finally:
            with self._claims_change:
                self._claimed.difference_update(items)
                self._claims_change.notify_all()

    def _waits_for_compaction(self, item: Item) -> bool:
        """Returns whether a write must leave a compaction's reserved space free. On a store, that
        holds for versions after the unfinished keyframe, which is computed from the rest."""
        unfinished, version = self.reservations.unfinished, attempt_of(item).version
        return self.durable and any(it.version < version for it in unfinished)

    def _give_way_to(self, item: Item) -> bool:
        """Evicts whatever is needed least, and returns False if nothing can be evicted."""
        # The good copy may find no space even after this. A file that is set aside may be the last
        # copy, so it is deleted only once a full read has found it wrong.
        with contextlib.suppress(Unreadable):
            if self.damage.recover(item) or self.damage.delete_aside(item):
                return True
        if self._waits_for_compaction(item):
            return False
        for attempt in self.reservations.unfinished:
            logger.warning("deleting an unfinished keyframe, to make room for %s", item)
            self.reservations.give_up(attempt)
            return True
        if self.durable:
            return False
        older = [it for it in self.attempts() if it.version < attempt_of(item).version]
        if older:
            self.remove(older[0])
        return bool(older) and older[0] not in self.attempts()

    def _delete_compacted(self, attempt: Attempt) -> None:
        for name in filter(is_compacted, self.set_aside(attempt)):
            self.damage.delete_aside(name)
        for name in filter(is_compacted, self.items(attempt)):
            self.files.unlink(self.files.path(name))

    def _folders(self) -> list[str]:
        return self.files.folders()

    def _leaves(self, attempt: Attempt) -> list[str]:
        return self.files.leaves(attempt)
