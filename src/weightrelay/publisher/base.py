"""The base is a rank's copy of its chunks of the last version, which each delta is coded against.

Each chunk has a hash that says which bits it holds. Chunks that don't hold the head's bits are
discarded before a delta is coded. So a failed publish or a flipped bit can cost extra bytes, but
can't produce a wrong delta.
"""

import contextlib
import mmap

import numpy as np

from weightrelay.codec.tables import (
    ABSENT,
    SHORT_CHECK_BYTES,
    ByteRows,
    Captured,
    Places,
    capture_rows,
    check_rows,
    decode_rows,
    digest_rows,
    encode_rows,
)
from weightrelay.errors import Unavailable
from weightrelay.publisher.extents import Extents, Selection
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Column, Layout

_MADV_WIPEONFORK = 18  # Python has no name for this constant of Linux.
_CACHE_LINE_BYTES = 64  # The coding kernel is slower if its vectors straddle two cache lines.


class Base:
    """Holds the base, with a row for each extent. Threads may work on different rows at once."""

    def __init__(self, extents: Extents | None = None) -> None:
        self.extents = extents = Extents.whole(Layout([]), []) if extents is None else extents
        self.hashes = np.zeros((len(extents), HASH_BYTES), np.uint8)  # An empty row's hash is zero.
        # These checksums are several times cheaper to verify than the hashes.
        self._checks = np.zeros((len(extents), SHORT_CHECK_BYTES), np.uint8)
        rooms_bytes = -(-extents.sizes_bytes // _CACHE_LINE_BYTES) * _CACHE_LINE_BYTES
        self._slabs = [new_slab(int(rooms_bytes.sum()))]
        self._numbers = np.zeros(len(extents), np.int64)  # the index of each row's slab
        self._starts_bytes = rooms_bytes.cumsum() - rooms_bytes

    def inherit(self, old: "Base") -> None:
        """Takes over the chunks that `old` has too, without copying, and frees the rest of it."""
        old_rows = np.full(old.extents.layout.chunk_count + 1, ABSENT)
        old_rows[old.extents.chunks] = np.arange(len(old.extents))
        theirs = old_rows[self.extents.layout.chunks_in(old.extents.layout)[self.extents.chunks]]
        ours = np.flatnonzero(theirs != ABSENT)
        theirs = theirs[ours]
        self.note(ours, old.hashes[theirs], old._checks[theirs])
        self._starts_bytes[ours] = old._starts_bytes[theirs]
        for number, slab in enumerate(old._slabs):
            if len(rows := ours[old._numbers[theirs] == number]):
                _free_all_but(slab, self._starts_bytes[rows], self.extents.sizes_bytes[rows])
                self._numbers[rows] = len(self._slabs)
                self._slabs.append(slab)

    def places(self, rows: Selection) -> Places:
        sizes_bytes = self.extents.sizes_bytes[rows]
        return Places(self._slabs, self._starts_bytes[rows], sizes_bytes, self._numbers[rows])

    def view(self, row: int) -> memoryview:
        slab, start_bytes = self._slabs[self._numbers[row]], self._starts_bytes[row]
        return memoryview(slab)[start_bytes : start_bytes + self.extents.sizes_bytes[row]]

    def checked_view(self, row: int) -> memoryview:
        self._check(slice(row, row + 1))
        return self.view(row)

    def note(self, rows: Selection, hashes: ByteRows, checks: ByteRows) -> None:
        """Records the hashes and checksums of the bits that were written to these rows."""
        self.hashes[rows], self._checks[rows] = hashes, checks[:, :SHORT_CHECK_BYTES]

    def forget(self, rows: Selection) -> None:
        self.hashes[rows] = self._checks[rows] = 0

    def hash_again(self, rows: Selection) -> None:
        self.note(rows, *digest_rows(self.places(rows)))

    def load(self, rows: Selection, source: Places) -> None:
        """Copies bits into these rows, and hashes them. Only the hashes identify the bits."""
        made = decode_rows([], source, self.places(rows), self.extents[rows].dtypes)
        self.note(rows, made.hashes, made.checks)

    def advance(self, rows: Selection, source: Places, *, delta: bool) -> Captured:
        """Codes the new bits in `source`, and overwrites the base's rows with them."""
        checks = self._checks[rows].copy() if delta else None
        self.forget(rows)
        made = capture_rows(source, self.places(rows), self.extents[rows].dtypes, checks)
        self.note(rows, made.hashes, made.checks)
        return made

    def repeat(self, rows: Selection, *, delta: bool) -> Captured:
        """Codes the bits that these rows already hold, as `advance` would if given them again."""
        places, zeros = self.places(rows), np.zeros_like(self._numbers[rows])
        coded = (b"", zeros) if delta else encode_rows(places, None, self.extents[rows].dtypes)
        self._check(rows)
        return Captured(*coded, self.hashes[rows], self._checks[rows], zeros)

    def _check(self, rows: Selection) -> None:
        if (check_rows(self.places(rows))[:, :SHORT_CHECK_BYTES] != self._checks[rows]).any():
            raise Unavailable("the publisher's copy of the weights has rotted: publish again")


def new_slab(size_bytes: int) -> mmap.mmap:
    """Maps anonymous memory, whose pages are allocated as they are first written.

    A forked child doesn't inherit the pages. Otherwise a data loader's idle worker processes would
    keep an old copy of the model in memory.
    """
    slab = mmap.mmap(-1, max(size_bytes, 1), mmap.MAP_PRIVATE)
    for advice in (_MADV_WIPEONFORK, mmap.MADV_HUGEPAGE):
        with contextlib.suppress(OSError):
            slab.madvise(advice)
    return slab


def _free_all_but(slab: mmap.mmap, starts_bytes: Column, sizes_bytes: Column) -> None:
    page = mmap.PAGESIZE
    firsts = np.append(0, -(-np.sort(starts_bytes + sizes_bytes) // page))
    stops = np.append(np.sort(starts_bytes), len(slab)) // page
    for gap in np.flatnonzero(firsts < stops):
        slab.madvise(mmap.MADV_DONTNEED, firsts[gap] * page, (stops[gap] - firsts[gap]) * page)
