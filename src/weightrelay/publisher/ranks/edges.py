"""This module sends *edges*: a rank's bytes of a chunk that spans several ranks' shards.

The rank that holds an edge is its *lender*, and the rank that codes the chunk is its *owner*: see
`ownership.py`. Edges may be only 2% of the weights, but that is twice a usual delta. So the lender
keeps a copy of what it last lent, and codes each edge as a delta against that copy. The owner has
the same bits in its base, and decodes the edge against those. It checks the result against the
lender's hash, so an error in either copy can't reach the version.

A request costs more than a coded edge. So a lender codes its edges first, and usually sends each
owner one message in a publish. Both ranks have the same list of the edges between them, and a
message names an edge by its position in that list. A *loan* is a run of coded edges.
"""

from collections import Counter, defaultdict
from concurrent.futures import Executor

import numpy as np
from msgspec.structs import astuple

from weightrelay.codec.piece import Attempt
from weightrelay.codec.tables import ABSENT, Places, decode_rows
from weightrelay.protocol import messages
from weightrelay.publisher.base import Base
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.ownership import Edge
from weightrelay.publisher.tensors import Tensors
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.hashing import HASH_BYTES
from weightrelay.weights.layout import Column, Layout

_BATCH_BYTES = 4 << 20  # A thread codes this many bytes of edges at a time.
_UNSENT_BYTES = 4 << 20  # The lender sends its coded edges once they exceed this size.
_BATCHES_AT_ONCE = 16  # All these batches may be for one owner, and must then fit in one message.


class Edges:
    """Holds the edges that this rank lends or owns, until the layout or the sharding changes."""

    def __init__(self, group: Group, layout: Layout, edges: list[Edge]) -> None:
        self._group = group
        table = np.array(list(map(astuple, edges)), np.int64).reshape(-1, 5)
        chunks, lenders, owners, offsets_bytes, sizes_bytes = table.T
        extents = Extents(layout, chunks, offsets_bytes, sizes_bytes)
        is_lent = owners != group.rank
        self._owned, self._lenders = extents[~is_lent], lenders[~is_lent]
        self._copies, self._owners = Base(extents[is_lent]), owners[is_lent]
        # The copies hold this attempt's bits. It is None unless that is known.
        self.holds: Attempt | None = None

    async def lend(self, own: Tensors, base: Attempt | None, pool: Executor, threads: int) -> None:
        """Codes this rank's edges, and sends them to their owners. `base` is the attempt that the
        owners hold, or None if they are not coding a delta."""
        delta, self.holds = base is not None and base == self.holds, None
        batches = list(self._copies.extents.batches(_BATCH_BYTES))
        lent, sent = Counter[int](), Counter[int]()  # edges and messages, by owner
        unsent = defaultdict[int, list[Codings]](list)

        def encode(rows: Column) -> Codings:
            made = self._copies.advance(rows, own.places(self._copies.extents[rows]), delta=delta)
            return Codings.of(0, made.body, made.sizes, made.hashes.tobytes())

        async def code(batch: slice) -> None:
            counts = Counter(sorted(self._owners[batch].tolist()))
            runs = [range(lent[owner], lent[owner] + count) for owner, count in counts.items()]
            lent.update(counts)
            by_owner = batch.start + self._owners[batch].argsort(kind="stable")
            codings = await in_thread(pool, encode, by_owner)
            for owner, loan in zip(counts, codings.split(runs), strict=True):
                unsent[owner].append(loan)

        async def send(owner: int) -> None:
            sent[owner] += 1
            message = messages.encode(unsent.pop(owner))
            await self._group.send(owner, message, f"edges-{sent[owner]}")

        width = min(threads, _BATCHES_AT_ONCE)
        for start in range(0, len(batches), width):
            await gather_or_cancel(*map(code, batches[start : start + width]))
            unsent_bytes = sum(len(loan.body) for loans in unsent.values() for loan in loans)
            if unsent_bytes > _UNSENT_BYTES or start + width >= len(batches):
                await gather_or_cancel(*map(send, list(unsent)))

    def borrower(self, own: Tensors, base: Base) -> "Borrower":
        return Borrower(self._group, self._owned, self._lenders, own, base)


class Borrower:
    """Assembles the new bits for rows of the base, in one call of `publish`."""

    def __init__(
        self, group: Group, edges: Extents, lenders: Column, own: Tensors, base: Base
    ) -> None:
        self._group, self._own, self._base = group, own, base
        self._edges, self._lenders = edges, lenders
        self._by_chunk = edges.chunks.argsort()
        self._rising = edges.chunks[self._by_chunk]
        # Each loan is kept, by its number, while any of its edges is unused.
        self._loans: dict[int, memoryview] = {}
        self._unused = Counter[int]()  # the number of unused edges in each loan
        # For each edge that has arrived, these have its loan, its coding's place there, and its
        # hash.
        self._numbers = np.full(len(edges), ABSENT)
        self._starts_bytes, self._sizes_bytes = np.zeros((2, len(edges)), np.int64)
        self._hashes = np.zeros((len(edges), HASH_BYTES), np.uint8)
        self._received = Counter[int]()  # messages, by lender
        self._listening: set[int] = set()  # the lenders whose next message is being waited for
        self._arrivals = defaultdict[int, Notifier](Notifier)

    async def await_loans(self, rows: slice) -> None:
        _, lent = self._edges_of(rows)
        while len(lent := lent[self._numbers[lent] == ABSENT]):
            await self._await_message(int(self._lenders[lent[0]]))

    def join(self, rows: slice) -> Places | set[int]:
        """Returns the new bits of these rows, joined from this rank's bytes and the loans.

        It runs on a thread, after `await_loans`. If the base is not what a lender coded against, it
        returns the set of wrong rows instead, and may be called again once those are repaired.
        """
        chunks, (own, lent) = self._base.extents[rows], self._edges_of(rows)
        if not len(lent):
            return self._own.places(chunks)
        is_split = np.isin(chunks.chunks, self._edges.chunks[lent])
        rooms_bytes = chunks.sizes_bytes * is_split
        joined = np.empty(rooms_bytes.sum(), np.uint8)
        split = Places([joined], rooms_bytes.cumsum() - rooms_bytes, rooms_bytes, 0 * rooms_bytes)

        edges = self._edges[own]
        decode_rows([], self._own.places(edges), _narrowed(split, chunks, edges), edges.dtypes)
        edges = self._edges[lent]
        loans, numbers = np.unique(self._numbers[lent], return_inverse=True)
        bodies = [self._loans[it] for it in loans.tolist()]
        coded = Places(bodies, self._starts_bytes[lent], self._sizes_bytes[lent], numbers)
        old, new = (_narrowed(it, chunks, edges) for it in (self._base.places(rows), split))
        made = decode_rows([coded], old, new, edges.dtypes)
        if len(wrong := edges.chunks[(made.hashes != self._hashes[lent]).any(axis=1)]):
            return set(self._base.extents.chunks.searchsorted(wrong).tolist())

        whole = self._own.places(chunks[~is_split])
        starts_bytes, numbers = np.array(split.starts), np.full(len(chunks), len(whole.buffers))
        starts_bytes[~is_split], numbers[~is_split] = whole.starts, whole.numbers
        return Places([*whole.buffers, joined], starts_bytes, chunks.sizes_bytes, numbers)

    def forget(self, rows: slice) -> None:
        for number, count in Counter(self._numbers[self._edges_of(rows)[1]].tolist()).items():
            self._unused[number] -= count
            if not self._unused[number]:
                del self._loans[number]

    def _edges_of(self, rows: slice) -> tuple[Column, Column]:
        """Returns these rows' edges that this rank holds itself, and those that it borrows."""
        if not len(self._edges):
            return self._by_chunk, self._by_chunk
        chunks = self._base.extents.chunks[rows]
        start, stop = self._rising.searchsorted([chunks[0], chunks[-1] + 1])
        edges = self._by_chunk[start:stop]
        is_own = self._lenders[edges] == self._group.rank
        return edges[is_own], edges[~is_own]

    async def _await_message(self, lender: int) -> None:
        """Takes a lender's next message. Messages are taken only as they are needed, which applies
        backpressure to a lender that is ahead."""
        if lender in self._listening:
            await self._arrivals[lender].next()
            return
        self._listening.add(lender)
        self._received[lender] += 1
        message = await self._group.receive(lender, f"edges-{self._received[lender]}")
        between = np.flatnonzero(self._lenders == lender)
        for loan in messages.decode(message, list[Codings]):
            edges, number = between[loan.run.start : loan.run.stop], len(self._unused)
            self._loans[number], self._unused[number] = loan.body, len(edges)
            self._numbers[edges], self._sizes_bytes[edges] = number, loan.sizes_bytes
            self._starts_bytes[edges] = loan.sizes_bytes.cumsum() - loan.sizes_bytes
            self._hashes[edges] = np.frombuffer(loan.hashes, np.uint8).reshape(-1, HASH_BYTES)
        self._listening.remove(lender)
        self._arrivals[lender].announce()


def _narrowed(places: Places, chunks: Extents, edges: Extents) -> Places:
    """Returns where the edges lie in memory, given where their chunks lie."""
    rows = chunks.chunks.searchsorted(edges.chunks)
    starts_bytes = np.take(places.starts, rows) + edges.offsets_bytes
    return Places(places.buffers, starts_bytes, edges.sizes_bytes, np.take(places.numbers, rows))
