"""This module makes the builder's passes over memory, and divides each among its threads.

Each thread's *share* is one native call, so Python's work doesn't grow with the number of chunks or
tensors. See journal/worker-passes.md.
"""

import contextlib
import math
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TYPE_CHECKING

import numpy as np

from weightrelay.codec.piece import Attempt, Piece, PieceName, places_in
from weightrelay.codec.tables import CHECK_BYTES, Digests, decode_rows, foresee_rows, restore_rows
from weightrelay.errors import Corrupt
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.tasks import gather_or_cancel, map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Column
from weightrelay.worker.buffer import Buffer

if TYPE_CHECKING:
    from weightrelay.worker.patches import Proof

_FETCHES = 7  # This many fetches go on while every thread is busy.
_SHARE_BYTES = 128 << 20  # This is for whole passes. A cancellation waits for running shares.
_DECODED_SHARE_BYTES = 64 << 20  # This lets a few pieces occupy every thread.
_FORESEEN_SHARE_BYTES = 32 << 20  # This is small because the build waits for running shares.
_SHARES_PER_THREAD = 4  # This lets the threads finish together, even if one is delayed.


class Passes:
    def __init__(self, threads: int) -> None:
        self.pool = ThreadPoolExecutor(threads)
        self.width = threads + _FETCHES  # This many pieces or spans are worked on at once.
        self.threads = threads
        self._applying = 0  # This counts the pieces in progress.
        self._ends = Notifier()
        self._applied_bytes = Recent[Attempt, int](2)  # A failed attempt may still be pending too.
        self.foreseen: dict[PieceName, Digests] = {}  # These cover the part's chunks in each piece.

    async def apply(self, piece: Piece, base: Buffer | None, standby: Buffer) -> None:
        """Decodes the part's chunks of a piece into `standby`, and records their digests. The base
        must have the same layout."""
        contents, rows = standby.contents, _rows_of(piece, standby)

        foreseen, first = self.foreseen.pop(piece.name, None), rows.start

        def decode(rows: slice) -> None:
            links = [places_in([piece], contents.chunks_of(rows))]
            old, out = base.contents.places(rows) if base else None, contents.places(rows)
            dtypes = standby.layout.chunk_dtypes[rows]
            if foreseen:
                own = Digests(*(it[rows.start - first : rows.stop - first] for it in foreseen))
                made = restore_rows(links, old, out, dtypes, own)
            else:
                made = decode_rows(links, old, out, dtypes)
            contents.note(rows, made.hashes, made.checks)

        with self._counted():
            async with standby.writing(rows):
                await self._over_piece(piece, standby, rows, decode)

    async def foresee(self, piece: Piece, base: Buffer) -> None:
        """Hashes what a piece will decode to, without writing. `apply` then takes half as long."""
        contents, rows = base.contents, _rows_of(piece, base)
        count, first = rows.stop - rows.start, rows.start
        found = Digests(*(np.zeros((count, size), np.uint8) for size in (HASH_BYTES, CHECK_BYTES)))

        def digest(rows: slice) -> None:
            links = [places_in([piece], contents.chunks_of(rows))]
            own = slice(rows.start - first, rows.stop - first)
            found.hashes[own], found.checks[own] = foresee_rows(
                links, contents.places(rows), base.layout.chunk_dtypes[rows]
            )

        size_bytes = base.layout.span_bytes(range(rows.start, rows.stop))
        for share in contents.share_out(rows, math.ceil(size_bytes / _FORESEEN_SHARE_BYTES)):
            await in_thread(self.pool, digest, share)
        self.foreseen[piece.name] = found

    async def prove(self, piece: Piece, proof: "Proof") -> None:
        """Decodes the part's chunks of a piece into a proof, and writes nothing to the buffer."""
        contents, rows = proof.buffer.contents, proof.own(_rows_of(piece, proof.buffer))

        def prove(rows: slice) -> None:
            links = [places_in([piece], contents.chunks_of(rows))]
            proof.prove(range(rows.start, rows.stop), links, contents.places(rows))

        if len(proof.unproved(rows)):
            with self._counted():
                await self._over_piece(piece, proof.buffer, rows, prove)

    async def _over_piece(
        self, piece: Piece, buffer: Buffer, rows: slice, work: Callable[[slice], None]
    ) -> None:
        shares = buffer.contents.share_out(rows, self._share_count(piece, buffer, rows))
        await gather_or_cancel(*(in_thread(self.pool, work, it) for it in shares))

    @contextlib.contextmanager
    def _counted(self) -> Iterator[None]:
        self._applying += 1
        try:
            yield
        finally:
            self._applying -= 1
            self._ends.announce()

    async def until_none_is_applied(self) -> None:
        await self._ends.until(lambda: not self._applying)

    async def find_wrong(self, standby: Buffer, target: Manifest) -> Column:
        """Reads every byte, and returns the rows that don't have the target's hash, or have changed
        since they were hashed."""
        contents, wrong = standby.contents, [np.arange(0)]

        def check(rows: slice) -> None:
            wrong.append(contents.unlike(target, rows))
            wrong.append(contents.changed(np.arange(rows.start, rows.stop)))

        await self._over(self._shares_of(standby), check)
        return np.unique(np.concatenate(wrong))

    async def patch(self, proof: "Proof", target: Manifest) -> Column:
        """Applies a patch to its buffer, and reads every byte back as `find_wrong` does."""
        contents, wrong = proof.buffer.contents, [np.arange(0)]

        def apply(rows: slice) -> None:
            proof.apply(rows)
            wrong.append(contents.unlike(target, rows))
            if rows.stop > proof.row_count:
                wrong.append(contents.changed(np.arange(proof.row_count, rows.stop)))

        await self._over(self._shares_of(proof.buffer), apply)
        return np.unique(np.concatenate(wrong))

    async def find_changed(self, buffer: Buffer, rows: Column) -> Column:
        """Reads these rows, and returns those that have changed since they were hashed."""
        changed = [np.arange(0)]
        await self.over_rows(buffer, rows, lambda it: changed.append(buffer.contents.changed(it)))
        return np.concatenate(changed)

    async def find_out(self, standby: Buffer, rows: Column) -> None:
        """Hashes those of these rows whose hashes are not known. Nothing may be writing them."""
        await self.over_rows(standby, standby.contents.unknown(rows), standby.contents.find_out)

    async def over_rows(self, buffer: Buffer, rows: Column, work: Callable[[Column], None]) -> None:
        """Runs `work` on these sorted rows in parallel, after allocating their pages."""

        def within(share: slice) -> Column:
            return rows[slice(*rows.searchsorted((share.start, share.stop)))]

        def work_on(share: slice) -> None:
            buffer.take_pages(share)
            work(within(share))

        if len(rows):
            await self._over([it for it in self._shares_of(buffer) if len(within(it))], work_on)

    def _share_count(self, piece: Piece, standby: Buffer, rows: slice) -> int:
        """Returns how many shares to cut a piece into.

        Each share needs the GIL, which is contended while pieces arrive. So only a version's last
        pieces are cut finely, to let the threads finish together. Snapshot pieces are never cut.
        """
        if piece.name.compacted:
            return 1
        size_bytes = standby.layout.span_bytes(range(rows.start, rows.stop))
        done_bytes = self._applied_bytes.get(piece.name.attempt, 0)
        self._applied_bytes[piece.name.attempt] = done_bytes + size_bytes
        left_bytes = max(standby.layout.size_bytes - done_bytes, 1)
        even = math.ceil(2 * self.threads * size_bytes / left_bytes)
        return max(math.ceil(size_bytes / _DECODED_SHARE_BYTES), min(even, self.threads))

    def _shares_of(self, buffer: Buffer) -> list[slice]:
        count = max(buffer.layout.size_bytes // _SHARE_BYTES, _SHARES_PER_THREAD * self.threads)
        return buffer.contents.share_out(buffer.contents.all_rows, count)

    async def _over(self, shares: list[slice], work: Callable[[slice], None]) -> None:
        # With a share queued for each thread, no thread waits for the event loop.
        width = min(len(shares), 2 * self.threads)
        await map_bounded(shares, partial(in_thread, self.pool, work), width=width)


def _rows_of(piece: Piece, buffer: Buffer) -> slice:
    if not piece.span or piece.span.stop > buffer.selection.whole.chunk_count:
        raise Corrupt(f"{piece.name} does not fit the layout of its base")
    return buffer.contents.rows(piece.span)
