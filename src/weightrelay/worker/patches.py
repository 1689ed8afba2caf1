"""This module holds the patch of a worker that has one buffer, and the proof that fills it.

A *proof* decodes a version against the buffer without writing the buffer. It keeps the hash and the
checksum of each chunk of the result, and lists the changed elements in a patch (`codec/patch.py`).
There is shared memory for one patch, so each proof replaces the last. See journal/one-copy.md.
"""

import secrets
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from weightrelay.codec.patch import PatchWriter, least_bytes
from weightrelay.codec.piece import Attempt
from weightrelay.codec.tables import CHECK_BYTES, LEFT_OUT, SHORT_CHECK_BYTES, Places
from weightrelay.errors import NoSpace
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.matching import differ
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Column, Layout, as_column
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.engine import PatchFile
from weightrelay.worker.mapping import MappedFile
from weightrelay.worker.room import PATCH_SHARE, Room

# Each chunk that is left out of the patch is decoded twice, so a proof stops at this share.
_MOST_LEFT_OUT = 1 / 8


class Proof:
    """This holds one attempt's weights, as far as they have been proved. Its rows are those of the
    buffer, without the small files' rows, which come last."""

    def __init__(self, buffer: Buffer, attempt: Attempt, path: Path, memory: memoryview) -> None:
        assert buffer.manifest is not None
        self.buffer, self.base, self.attempt = buffer, buffer.manifest, attempt
        self._layout = layout = buffer.layout.weights
        self._writer = PatchWriter(memory, layout)
        self.file = PatchFile(path, self._writer.identity, layout, self.base.hash)
        self.row_count = layout.chunk_count
        # A row is zeros until it is proved.
        self._hashes = np.zeros((self.row_count, HASH_BYTES), np.uint8)
        self._checks = np.zeros((self.row_count, CHECK_BYTES), np.uint8)
        self._left_out_bytes: list[int] = []  # Threads append to this list.
        self.has_rotten_base = False
        self.pins_ended = buffer.pins_ended  # This is read before the proof checks any chunk.
        # This is the hash of the version that the patch gives, once that has been verified.
        self.gives: str | None = None

    @property
    def is_too_dense(self) -> bool:
        return sum(self._left_out_bytes) > _MOST_LEFT_OUT * self._layout.size_bytes

    def own(self, rows: slice) -> slice:
        """Returns these rows of the buffer without those of the small files."""
        return slice(min(rows.start, self.row_count), min(rows.stop, self.row_count))

    def unproved(self, rows: slice) -> Column:
        rows = self.own(rows)
        return np.flatnonzero(~self._hashes[rows].view(np.uint64).any(axis=1)) + int(rows.start)

    def without_record(self) -> Column:
        """Returns the rows of the buffer that the patch can't bring to the new version."""
        files = np.arange(self.row_count, self.buffer.layout.chunk_count)
        unproved = self.unproved(slice(0, self.row_count))
        return np.concatenate([np.union1d(unproved, self._writer.left_out()), files])

    def prove(self, rows: range | Column, links: Sequence[Places], base: Places) -> None:
        """Proves these rows and publishes them to the engine. It blocks, so call it on a thread.

        A right result doesn't show that the base was intact, since a coding may replace elements
        without reading them. The patch would then lack a change, so the native kernel checks the
        base in the same pass. Only the rows that fail that check are read again.
        """
        proved, contents = self._writer.prove(rows, links, base), self.buffer.contents
        own = slice(rows.start, rows.stop) if isinstance(rows, range) else rows
        held = contents.checks[own, :SHORT_CHECK_BYTES]
        if held.tobytes() != proved.base_checks.tobytes():
            doubtful = as_column(rows)[(held != proved.base_checks).any(axis=1)]
            if len(contents.changed(doubtful)):
                self.has_rotten_base = True
        self._writer.publish(rows, proved)
        self._checks[own], self._hashes[own] = proved.checks, proved.hashes
        if LEFT_OUT in proved.record_starts.tolist():
            is_left_out = proved.record_starts == LEFT_OUT
            self._left_out_bytes.append(int(self._layout.chunk_sizes_bytes[own][is_left_out].sum()))

    def contradicts(self, target: Manifest) -> bool:
        """Returns whether any proved chunk has another hash than the target gives it."""
        wanted = target.hashes.take(self.buffer.contents.chunks[: self.row_count], axis=0)
        return bool(self._hashes[differ(self._hashes, wanted)].any())

    def apply(self, rows: slice) -> None:
        """Patches these rows of the buffer, reads them back, and forgets those that are wrong.

        The rows that the patch leaves out must be built already. It blocks, so call it on a thread.
        """
        contents, rows = self.buffer.contents, self.own(rows)
        is_proved = self._hashes[rows].any(axis=1, keepdims=True)
        hashes = np.where(is_proved, self._hashes[rows], contents.hashes[rows])
        checks = np.where(is_proved, self._checks[rows], contents.checks[rows])
        contents.forget(rows)  # Forget first, so that a reader without a pin finds its read void.
        is_right = self._writer.apply(range(rows.start, rows.stop), contents.places(rows), checks)
        contents.note(rows, hashes * is_right[:, None], checks)


class Patches:
    def __init__(self, folder: Path, room: Room, announce: Callable[[], None]) -> None:
        self._folder, self._room, self._announce = folder, room, announce
        self._path = folder / "none.patch"
        self._file: MappedFile | None = None
        self._layout: Layout | None = None  # The file was made for this layout.
        self.proof: Proof | None = None
        self.why_none = "the version was not built from the engine's by deltas"
        # This is the reason for a full load as of the last swap, since the next proof may have
        # begun.
        self.why_full = self.why_none

    @property
    def size_bytes(self) -> int:
        return len(self._file.view) if self._file else 0

    def note_swap(self) -> None:
        self.why_full = "the engine did not have the patch's base" if self.proof else self.why_none

    def drop(self, why: str) -> None:
        """Withdraws the patch from the engine, which then needs a full load for this reason."""
        self.proof, self.why_none = None, why
        self._announce()

    async def begin(self, buffer: Buffer, attempt: Attempt) -> Proof | None:
        """Starts a proof, if there is memory for it. No thread may still use the last proof."""
        self.drop("its proof was interrupted")
        await self.reserve(buffer.layout.weights)
        if self._file:
            self.proof = Proof(buffer, attempt, self._path, self._file.view)
            self._announce()
        return self.proof

    async def reserve(self, layout: Layout) -> None:
        """Allocates the memory for a patch, or does so again if its file has been deleted."""
        file, path = self._file, self._path
        if file and layout == self._layout and path.exists() and not file.notice_edit(path):
            return
        await self.free("its memory was replaced")
        size_bytes = least_bytes(layout) + int(PATCH_SHARE * layout.size_bytes)
        try:
            self._room.check_for_patch(size_bytes)
            await in_thread(None, self._allocate, layout, size_bytes)
        except (NoSpace, OSError) as error:
            logger.warning("the engine gets full loads, since a patch has no room: %s", error)
            self.why_none = "there was no memory for a patch"

    async def free(self, why: str) -> None:
        self.drop(why)
        file, self._file = self._file, None
        if file:
            self._path.unlink(missing_ok=True)
            await in_thread(None, file.release)

    def _allocate(self, layout: Layout, size_bytes: int) -> None:
        """Makes the file, and stores it from the thread so that a cancelled caller leaks none."""
        path, file = self._folder / f"{secrets.token_hex(8)}.patch", None
        try:
            file = MappedFile.create(path, size_bytes)
            file.take_pages(0, size_bytes)
        except OSError:
            path.unlink(missing_ok=True)
            if file:
                file.release()
            raise
        self._path, self._file, self._layout = path, file, layout
