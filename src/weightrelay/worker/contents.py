"""This module records where each chunk of a buffer lies, and what it is known to hold.

A model may have a million chunks, so this is a table with a *row* for each chunk of the host's
part. Manifests and pieces number the chunks of the whole model, and `rows` translates.

A row has two digests, made in one pass over the same bytes. Its *hash* identifies the bytes. Its
*check* is a keyed checksum, as fast as memory can be read, that shows whether they have changed. A
row has one writer at a time, so its digests always describe what it holds.
"""

import contextlib
from collections.abc import AsyncIterator, Sequence
from itertools import pairwise

import numpy as np

from weightrelay.codec.tables import ABSENT, CHECK_BYTES, ByteRows, Places, check_rows, digest_rows
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.matching import differ, numbers_of
from weightrelay.storage.rebuild import Held
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Column, Layout
from weightrelay.weights.parts import Selection

_LEAST_SHARE_BYTES = 4 << 20  # A smaller share is not worth waking a thread for.


class Contents:
    def __init__(self, selection: Selection, data: memoryview, files: list[memoryview]) -> None:
        self._layout = layout = selection.layout
        self._memory = [data, *files]
        self._numbers = np.maximum(0, layout.chunk_tensors + 1 - len(layout.weights.tensors))
        in_data, in_file = layout.chunk_edges_bytes[:-1], layout.chunk_offsets_bytes
        self._starts_bytes = np.where(self._numbers, in_file, in_data)
        self.all_rows = slice(0, layout.chunk_count)
        self.hashes = np.zeros((layout.chunk_count, HASH_BYTES), np.uint8)  # Zeros mean unknown.
        self.checks = np.zeros((layout.chunk_count, CHECK_BYTES), np.uint8)
        self._being_written: list[slice] = []
        self._write_ends = Notifier()
        self._rows_for: tuple[Layout, Column] | None = None
        self.place_in(selection)

    def place_in(self, selection: Selection) -> None:
        """Renumbers the same part within a model whose other parts may have changed."""
        assert selection.layout == self._layout
        runs = [np.arange(run.start, run.stop) for run in (range(0), *selection.runs)]
        self.chunks: Column = np.concatenate(runs)  # This is each row's index in the whole model.
        self.selection = selection
        self._is_whole = len(self.chunks) == selection.whole.chunk_count

    def rows(self, span: range) -> slice:
        """Returns the rows of the part's chunks among these."""
        if self._is_whole:  # A search releases the GIL, which is slow to regain during a join.
            return slice(min(span.start, len(self.chunks)), min(span.stop, len(self.chunks)))
        return slice(*self.chunks.searchsorted((span.start, span.stop)).tolist())

    def chunks_of(self, rows: slice) -> range | Column:
        """Returns these rows' chunks, as a range if possible, whose lookup keeps the GIL."""
        chunks = self.chunks[rows]
        run = range(chunks[0], chunks[-1] + 1) if len(chunks) else range(0)
        return run if len(run) == len(chunks) else chunks

    def places(self, rows: slice | Column) -> Places:
        sizes_bytes = self._layout.chunk_sizes_bytes[rows]
        return Places(self._memory, self._starts_bytes[rows], sizes_bytes, self._numbers[rows])

    def share_out(self, rows: slice, count: int) -> list[slice]:
        """Cuts these rows into at most `count` runs of about the same size."""
        edges = self._layout.chunk_edges_bytes[rows.start : rows.stop + 1]
        if (count := min(count, int(edges[-1] - edges[0]) // _LEAST_SHARE_BYTES)) <= 1:
            return [rows]
        cuts = edges.searchsorted(edges[0] + np.arange(count + 1) * (edges[-1] - edges[0]) // count)
        return [slice(*run) for run in pairwise(dict.fromkeys((rows.start + cuts).tolist()))]

    # These methods are for writers.

    @contextlib.asynccontextmanager
    async def writing(self, rows: slice) -> AsyncIterator[ByteRows]:
        """Locks these rows against other writers, and yields the hashes of what they held.

        Two attempts at one version have pieces for the same chunks. Without the lock, one could
        overwrite a chunk that the other had hashed but not yet recorded.
        """

        def overlaps(other: slice) -> bool:
            return bool(other.start < rows.stop and rows.start < other.stop)

        await self._write_ends.until(lambda: not any(map(overlaps, self._being_written)))
        held = self.hashes[rows].copy()
        self.forget(rows)
        self._being_written.append(rows)
        try:
            yield held
        finally:
            self._being_written.remove(rows)
            self._write_ends.announce()

    def note(self, rows: slice | Column, hashes: ByteRows, checks: ByteRows) -> None:
        """Records the digests that a writer has made of what it wrote."""
        self.checks[rows], self.hashes[rows] = checks, hashes

    def forget(self, rows: slice | Column | int) -> None:
        self.hashes[rows] = 0

    # These methods read every byte, and so belong on a thread.

    def find_out(self, rows: slice | Column) -> None:
        """Hashes these rows, and records their digests. Nothing may be writing them."""
        self.note(rows, *digest_rows(self.places(rows)))

    def changed(self, rows: Column) -> Column:
        """Returns those of these rows whose bytes have changed since they were hashed."""
        return rows[differ(check_rows(self.places(rows)), self.checks[rows])]

    # These methods consult only the recorded hashes.

    def unknown(self, rows: Column) -> Column:
        return rows[~self.hashes.view(np.uint64)[rows].any(axis=1)]

    def has(self, manifest: Manifest, span: range) -> bool:
        if self.selection.whole != manifest.layout:
            return False
        rows = self.rows(span)
        wanted = manifest.hashes[rows if self._is_whole else self.chunks[rows]]
        return self.hashes[rows].tobytes() == wanted.tobytes()

    def unlike(self, manifest: Manifest, rows: slice) -> Column:
        """Returns those of these rows that don't have this version's hash."""
        assert self.selection.whole == manifest.layout
        wanted = manifest.hashes.take(self.chunks[rows], axis=0)
        return np.flatnonzero(differ(self.hashes[rows], wanted)) + int(rows.start)

    def lacking(self, manifest: Manifest, runs: Sequence[range]) -> list[range]:
        """Returns the runs that differ from this version. They must be in order and cover the
        model."""
        if not len(rows := self.unlike(manifest, self.all_rows)):
            return []
        counts = np.bincount(numbers_of(runs, self.chunks[rows]))
        return [runs[number] for number in np.flatnonzero(counts).tolist()]

    def rows_for(self, other: "Contents") -> Column:
        """Returns, for each row of another buffer, the row of the same chunk here, or -1."""
        if not self._rows_for or self._rows_for[0] != other._layout:
            self._rows_for = other._layout, other._layout.chunks_in(self._layout)
        return self._rows_for[1]

    def held_for(self, other: "Contents", rows: slice) -> Held:
        """Returns this buffer's copies of the chunks that are in these rows of another buffer."""
        if other._layout == self._layout:
            return Held(self.places(rows), self.hashes[rows].copy())
        here = self.rows_for(other)[rows]
        is_here = here >= 0
        starts_bytes, numbers = np.zeros_like(here), np.full_like(here, ABSENT)
        hashes = np.zeros((len(here), HASH_BYTES), np.uint8)
        starts_bytes[is_here] = self._starts_bytes[here := here[is_here]]
        numbers[is_here], hashes[is_here] = self._numbers[here], self.hashes[here]
        sizes_bytes = other._layout.chunk_sizes_bytes[rows]
        return Held(Places(self._memory, starts_bytes, sizes_bytes, numbers), hashes)
