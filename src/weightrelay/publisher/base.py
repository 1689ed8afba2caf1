"""A rank's one copy of its chunks of the last version, which each delta is coded against.

It is known for each chunk which bits it holds. Those that aren't the head's are forgotten before a
delta is coded, so a failed publish or a flipped bit can cost bytes, but can't make a wrong delta.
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

_MADV_WIPEONFORK = 18  # of Linux, which Python doesn't name
_CACHE_LINE_BYTES = 64  # The kernel is slower where each of its vectors lies in two lines.


class Base:
    """It has a row for each of its extents. Threads may work on different rows at once."""

    def __init__(self, extents: Extents | None = None) -> None:
        self.extents = extents = Extents.whole(Layout([]), []) if extents is None else extents
        self.hashes = np.zeros((len(extents), HASH_BYTES), np.uint8)  # zeros where nothing is held
        # These are several times cheaper to test than the hashes.
        self._checks = np.zeros((len(extents), SHORT_CHECK_BYTES), np.uint8)
        rooms_bytes = -(-extents.sizes_bytes // _CACHE_LINE_BYTES) * _CACHE_LINE_BYTES
        self._slabs = [new_slab(int(rooms_bytes.sum()))]
        self._numbers = np.zeros(len(extents), np.int64)  # of each row's slab
        self._starts_bytes = rooms_bytes.cumsum() - rooms_bytes

    def inherit(self, old: "Base") -> None:
        """Takes over the chunks that both have, where they lie, and frees the rest of `old`."""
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
        """Records what has been written to these rows' places."""
        self.hashes[rows], self._checks[rows] = hashes, checks[:, :SHORT_CHECK_BYTES]

    def forget(self, rows: Selection) -> None:
        self.hashes[rows] = self._checks[rows] = 0

    def hash_again(self, rows: Selection) -> None:
        self.note(rows, *digest_rows(self.places(rows)))

    def load(self, rows: Selection, source: Places) -> None:
        """Copies bits in. Only their hashes say what they are."""
        made = decode_rows([], source, self.places(rows), self.extents[rows].dtypes)
        self.note(rows, made.hashes, made.checks)

    def advance(self, rows: Selection, source: Places, *, delta: bool) -> Captured:
        """Codes new bits, and keeps them in place of their bases."""
        checks = self._checks[rows].copy() if delta else None
        self.forget(rows)
        made = capture_rows(source, self.places(rows), self.extents[rows].dtypes, checks)
        self.note(rows, made.hashes, made.checks)
        return made

    def repeat(self, rows: Selection, *, delta: bool) -> Captured:
        """What `advance` would make of the bits that are held."""
        places, zeros = self.places(rows), np.zeros_like(self._numbers[rows])
        coded = (b"", zeros) if delta else encode_rows(places, None, self.extents[rows].dtypes)
        self._check(rows)
        return Captured(*coded, self.hashes[rows], self._checks[rows], zeros)

    def _check(self, rows: Selection) -> None:
        if (check_rows(self.places(rows))[:, :SHORT_CHECK_BYTES] != self._checks[rows]).any():
            raise Unavailable("the publisher's copy of the weights has rotted: publish again")


def new_slab(size_bytes: int) -> mmap.mmap:
    """Its pages are taken as they are written. A forked child doesn't get them, or a data loader's
    idle workers would hold on to an old copy of the model."""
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
