"""This module holds one buffer's files in shared memory. `buffers.py` swaps and pins buffers."""

import asyncio
import contextlib
import errno
import secrets
import shutil
import sys
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from weightrelay.codec.tables import ByteRows
from weightrelay.errors import NoSpace
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.folder import place_for
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import WEIGHTS_FILE, Chunk, Layout
from weightrelay.weights.parts import Selection
from weightrelay.worker.contents import Contents
from weightrelay.worker.loans import Loans
from weightrelay.worker.mapping import MappedFile, delete_mapped, is_reserved, pins_file
from weightrelay.worker.room import advice, header_of

if TYPE_CHECKING:
    from weightrelay.worker.buffers import Pin

_COPIED_BYTES = 32 << 20  # This is copied at a time, and is a multiple of `take_pages`' unit.


class Buffer:
    """A buffer is a valid safetensors file, in a Hugging Face folder with the small files.

    It holds this host's part. Methods that take a span of the whole model deal only with the part's
    chunks in that span.

    A file name is never reused, so a reader's old mapping stays valid. Making and removing a buffer
    take time in proportion to its size, so they belong on a thread.
    """

    def __init__(
        self,
        folder: Path,
        selection: Selection,
        replaces: "Buffer | None" = None,
        spare: Path | None = None,
        pages: MappedFile | None = None,
        *,
        is_single: bool = False,
    ) -> None:
        """Makes the files.

        The buffer takes over the weights' file, and the known hashes, of the buffer that it
        `replaces`, which must have the same tensors. Otherwise it reuses any `spare` file, and that
        file's `pages`.
        """
        self.layout = layout = selection.layout  # This is the part's layout.
        self.folder: Path = replaces.folder if replaces else folder / secrets.token_hex(8)
        self.path = self.folder.with_suffix(".safetensors")
        self._is_single = is_single
        self.header = header_of(layout)
        self.header_hash = hash_chunk(self.header)
        self.manifest: Manifest | None = None  # This is set from staging until the next claim.
        self.scrubbed_at_s = 0.0  # The hashing before its swap counts as a scrub.
        self.pins: set[Pin] = set()
        self.pins_taken = 0
        self.pins_checked = 0  # This many pins had ended when the last search for rot began.
        # If true, an engine may still hold what it read here, even if that was corrupt.
        self.was_loaded = False
        # This is clear only while the buffer is patched after its swap.
        self.written = asyncio.Event()
        self.written.set()
        self.patch_count = 0  # This counts the patches that have finished.
        self.loans = Loans(self.path)
        self.is_deleted = False  # `look_for_files` has found that another program deleted a file.
        self._is_edited = False
        self.is_overdue = False  # This is true once the pins' time limit has passed.
        self._weights_file: MappedFile | None = None
        self._private: MappedFile | None = None
        self._small_files: dict[str, MappedFile] = {}
        self._named: dict[str, MappedFile] = {}  # A reader must find these files in a folder.
        # The small files' rows come later.
        weights, known = slice(layout.weights.chunk_count), None
        try:
            if replaces:
                known = replaces.contents.hashes[weights].copy(), replaces.contents.checks[weights]
                self._take_over(replaces)
            self._file = self._allocate(spare, pages)
        except BaseException:
            self._remove_folder()
            self._remove_weights()
            raise
        self.data = self._file[len(self.header) :]  # This has the weights, but no small files.
        files = [file.view for file in self._small_files.values()]
        self.contents: Contents = Contents(selection, self.data, files)
        if known:
            self.contents.note(weights, *known)
        self.write_header()

    @property
    def selection(self) -> Selection:
        return self.contents.selection

    def _take_over(self, old: "Buffer") -> None:
        self._weights_file, old._weights_file = old._weights_file, None
        self._private, old._private = old._private, None
        old._forget_and_remove_folder()

    def _allocate(self, spare: Path | None, pages: MappedFile | None) -> memoryview:
        self._weights_file = self._weights_file or MappedFile.create(
            self.path, len(self.header) + self.layout.weights.size_bytes, spare, pages
        )
        self._weights_file.take_pages(0, len(self.header))
        pins_file(self.path).touch(0o640)
        self.folder.mkdir(0o750)
        (self.folder / WEIGHTS_FILE).symlink_to(Path("..", self.path.name))
        self._named = {WEIGHTS_FILE: self._weights_file}
        for name, file in self.layout.files.items():
            path = place_for(self.folder, name, 0o750)
            mapped = MappedFile.create(path, file.size_bytes)
            self._small_files[file.name] = self._named[name] = mapped
            mapped.take_pages(0, file.size_bytes)
        return self._weights_file.view

    def lacks_pages(self, rows: slice) -> bool:
        return bool(self._weights_file and self._weights_file.lacks_pages(*self._in_file(rows)))

    def take_pages(self, rows: slice) -> None:
        """Allocates these rows' pages, which must be done before their first read or write."""
        with as_no_space(self.folder.parent, self.layout, is_single=self._is_single):
            if file := self._weights_file:
                file.take_pages(*self._in_file(rows))

    @property
    def untaken_bytes(self) -> int:
        return max(0, len(self._file) - _taken_bytes(self.path))

    def _in_file(self, rows: slice) -> tuple[int, int]:
        edges, start = self.layout.chunk_edges_bytes, len(self.header)
        return start + int(edges[rows.start]), min(start + int(edges[rows.stop]), len(self._file))

    def look_for_files(self) -> bool:
        """Returns whether every file that a reader opens is still there, and unedited."""
        in_folder = (self.folder / name for name in (WEIGHTS_FILE, *self.layout.files))
        self.is_deleted |= not all(map(Path.exists, (self.path, pins_file(self.path), *in_folder)))
        self.is_deleted |= self.look_for_edits()
        return not self.is_deleted

    @property
    def pins_ended(self) -> int:
        return self.pins_taken - len(self.pins)

    def can_be_reused(self) -> bool:
        """Returns whether the unpinned buffer can be written again, or else must be replaced."""
        self.loans.notice_returns()
        return self.look_for_files() and not is_reserved(self.path)

    def look_for_edits(self) -> bool:
        """Returns whether one of the buffer's paths may have led a reader to other bytes."""
        folders = self.folder, *self.loans.folders
        for name, file in self._named.items():
            for path in [it / name for it in folders] + [self.path] * (name == WEIGHTS_FILE):
                self._is_edited |= file.notice_edit(path)
        return self._is_edited

    def map_privately(self) -> MappedFile:
        """Maps the weights copy-on-write for an engine, whose code must not change them."""
        self.was_loaded = True
        self._private = self._private or MappedFile.open_private(self.path)
        return self._private

    def remove(self, keep_bytes: int = 0) -> MappedFile | None:
        """Deletes the buffer, but keeps `keep_bytes` of the weights' file as a spare.

        Returns the spare's pages, if any, which the caller must release.
        """
        self._forget_and_remove_folder()
        return self._remove_weights(keep_bytes)

    def _remove_weights(self, keep_bytes: int = 0) -> MappedFile | None:
        weights = self._weights_file
        pages = weights.hand_over(self.path) if weights and keep_bytes else None
        for file in filter(None, (weights, self._private)):
            file.release()
        delete_mapped([self.path], keep_bytes)
        return pages

    def _forget_and_remove_folder(self) -> None:
        # Forget first, so that a reader without a pin finds afterwards that its read is void.
        self.contents.forget(self.contents.all_rows)
        self._remove_folder()

    def _remove_folder(self) -> None:
        self._named = {}
        for folder in (self.folder, *self.loans.folders):
            shutil.rmtree(folder, ignore_errors=True)
        for file in self._small_files.values():
            file.release()

    def view(self, chunk: Chunk) -> memoryview:
        """Returns a chunk's bytes. It may be numbered as in the whole model or as in the part."""
        if file := self._small_files.get(chunk.tensor.name):
            return file.view[chunk.in_tensor]
        return self.data[self.layout.starts_bytes[chunk.tensor.name] :][chunk.in_tensor]

    def read_small_files(self) -> dict[str, bytes]:
        files = self.layout.files.items()
        return {name: bytes(self._small_files[file.name].view) for name, file in files}

    def write_small_files(self, files: list[bytes]) -> None:
        for file, data in zip(self._small_files.values(), files, strict=True):
            file.view[:] = data

    def move_bytes(self, moves: Iterable[tuple[int, int, int]]) -> None:
        """Makes (from, to, size) moves within the weights' file, and forgets all the hashes."""
        assert self._weights_file and self.manifest is None and not self.pins
        self.contents.forget(self.contents.all_rows)
        for move in moves:
            self._weights_file.move(*move)

    def move_to_new_files(self, own: Callable[["Buffer"], None]) -> None:
        """Replaces this buffer with a copy, which it hands to `own` as soon as the copy exists.

        Each slice passes through private memory, and its pages are freed before the copy allocates
        any. So the move needs no extra shared memory. This buffer is removed even if the move
        fails.
        """
        assert self._weights_file is not None
        old, hashes, new = self._weights_file, self.contents.hashes.copy(), None
        try:
            files = list(self.read_small_files().values())
            self._forget_and_remove_folder()
            for start in range(0, len(old.view), _COPIED_BYTES):
                stop = min(start + _COPIED_BYTES, len(old.view))
                old.take_pages(start, stop)
                part = np.array(old.view[start:stop])
                old.free_pages(start, stop)
                if new is None:
                    own(new := Buffer(self.folder.parent, self.selection, is_single=True))
                assert new._weights_file is not None
                new._weights_file.take_pages(start, stop)
                np.asarray(new._file)[start:stop] = part
        finally:
            self.remove()
        assert new is not None
        new.write_header()
        new.write_small_files(files)
        new.contents.note(new.contents.all_rows, hashes, self.contents.checks)

    def write_header(self) -> None:
        self._file[: len(self.header)] = self.header

    def header_is_intact(self) -> bool:
        return self._file[: len(self.header)] == self.header

    def chunks(self, span: range) -> list[Chunk]:
        return self.selection.chunks(span)

    def has(self, manifest: Manifest, span: range) -> bool:
        return self.contents.has(manifest, span)

    @contextlib.asynccontextmanager
    async def writing(self, rows: slice, *, takes_pages: bool = True) -> AsyncIterator[ByteRows]:
        """Acts as `Contents.writing`. Without `takes_pages`, the writer must call `take_pages`."""
        async with self.contents.writing(rows) as held:
            assert self.manifest is None and not self.pins
            if takes_pages and self.lacks_pages(rows):
                await in_thread(None, self.take_pages, rows)
            yield held


def _taken_bytes(path: Path) -> int:
    with contextlib.suppress(FileNotFoundError):
        return 512 * path.stat().st_blocks
    return sys.maxsize  # A deleted file will be replaced, and will take no more pages.


@contextlib.contextmanager
def as_no_space(folder: Path, layout: Layout, *, is_single: bool) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.ENOMEM):
            raise
        # There was room at the earlier check, but pages are allocated lazily.
        hint = "if it has that room, look for other files there"
        raise NoSpace(f"{advice(folder, layout, is_single=is_single)}; {hint}") from None
