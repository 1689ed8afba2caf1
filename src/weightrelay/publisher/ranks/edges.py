"""The lending of edges: a rank's bytes of a chunk that another rank codes. See `ownership`.

Edges may be only 2% of the weights, but that is twice a usual delta. So the lender keeps a copy of
what it last lent, and codes each edge against it. The owner has the same bits in its base, where it
decodes the edge. It checks the result against the lender's hash, so a mistake in either copy can't
reach the version.

A request costs more than a coded edge. So a lender codes its edges first, and usually sends each
owner one message in a publish.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from weightrelay.codec.chunk import UNCHANGED, Decoding, decode_chunks, hash_chunks
from weightrelay.codec.piece import Attempt
from weightrelay.protocol import messages
from weightrelay.publisher.base import Base
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import Loan
from weightrelay.publisher.ranks.ownership import Edge
from weightrelay.publisher.tensors import Readable
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.layout import Chunk, Layout

_BATCH_BYTES = 4 << 20  # of edges, that a thread codes at one go
_UNSENT_BYTES = 4 << 20  # of coded edges. With more than this, the lender sends what it has.


class _Part(NamedTuple):
    edge: Edge
    bits: Chunk  # the edge, as if it were a chunk of its tensor


class Edges:
    """Those that this rank lends or owns, for as long as the layout and the sharding last."""

    def __init__(self, group: Group, layout: Layout, edges: list[Edge]) -> None:
        self._group = group
        self._owned = defaultdict[int, list[_Part]](list)  # by chunk
        lent: list[_Part] = []
        for edge in edges:
            chunk = layout.chunks[edge.chunk]
            offset_bytes = chunk.offset_bytes + edge.offset_bytes
            part = _Part(
                edge, replace(chunk, offset_bytes=offset_bytes, size_bytes=edge.size_bytes)
            )
            (self._owned[edge.chunk] if edge.owner == group.rank else lent).append(part)
        self._batches = list(_in_batches(lent))
        self._copies = Base()
        self.holds: Attempt | None = None  # the attempt whose bits the copies are, if that is known

    async def lend(self, own: Readable, base: Attempt | None, pool: Executor, threads: int) -> None:
        """`base` is the attempt that the owners hold, if they are coding a delta."""
        delta, self.holds = base is not None and base == self.holds, None
        numbers = defaultdict[int, Iterator[int]](itertools.count)  # of the messages, by owner
        unsent = defaultdict[int, list[Loan]](list)

        def encode(batch: list[_Part]) -> list[Loan]:
            made = self._copies.advance(own, [part.bits for part in batch], delta=delta)
            return list(map(Loan, (part.edge.chunk for part in batch), *made))

        async def code(batch: list[_Part]) -> None:
            for part, loan in zip(batch, await in_thread(pool, encode, batch), strict=True):
                unsent[part.edge.owner].append(loan)

        async def send(owner: int) -> None:
            message = messages.encode(unsent.pop(owner))
            await self._group.send(owner, message, f"edges-{next(numbers[owner])}")

        for start in range(0, len(self._batches), threads):
            await gather_or_cancel(*map(code, self._batches[start : start + threads]))
            unsent_bytes = sum(len(loan.coded) for loans in unsent.values() for loan in loans)
            if unsent_bytes > _UNSENT_BYTES or start + threads >= len(self._batches):
                await gather_or_cancel(*map(send, list(unsent)))

    def borrower(self, own: Readable) -> "Borrower":
        return Borrower(self._group, self._owned, own)


class Borrower:
    """Puts chunks together from their edges, in one publish."""

    def __init__(self, group: Group, parts: dict[int, list[_Part]], own: Readable) -> None:
        self._group, self._parts, self._own = group, parts, own
        self._loans: dict[tuple[int, int], Loan] = {}  # by lender and chunk, until they are used
        self._numbers = defaultdict[int, Iterator[int]](itertools.count)  # of messages, by lender
        self._listening: set[int] = set()  # the lenders whose next message is being waited for
        self._arrivals = defaultdict[int, Notifier](Notifier)

    def split_among(self, chunks: Sequence[Chunk]) -> list[Chunk]:
        """Those that lie across several shards."""
        return [chunk for chunk in chunks if chunk.index in self._parts] if self._parts else []

    async def await_loans(self, chunks: Sequence[Chunk]) -> None:
        for chunk in chunks:
            for edge, _ in self._parts.get(chunk.index, ()):
                while edge.lender != edge.owner and (edge.lender, edge.chunk) not in self._loans:
                    await self._await_message(edge.lender)

    def join(self, chunks: Sequence[Chunk], base: Base) -> "Joined":
        """Runs on a thread, after `await_loans`. It may be tried again with a better base."""
        joined = Joined(self._own)
        jobs: list[Decoding] = []
        checks: list[tuple[Chunk, memoryview, bytes]] = []
        for chunk in chunks:
            if parts := self._parts.get(chunk.index):
                old, dtype = base.peek(chunk), chunk.tensor.dtype
                new = joined.chunks[chunk.index] = np.empty(chunk.size_bytes, np.uint8).data
                for edge, bits in parts:
                    place = slice(edge.offset_bytes, edge.offset_bytes + edge.size_bytes)
                    if loan := self._loans.get((edge.lender, edge.chunk)):
                        jobs.append((loan.coded, old[place] if old else None, new[place], dtype))
                        checks.append((chunk, new[place], loan.hash))
                    elif (view := self._own.view(bits)) is not None:  # copied without the GIL
                        jobs.append((UNCHANGED, view, new[place], dtype))
                    else:
                        self._own.read(bits, new[place])
        if checks:
            decode_chunks(jobs)  # The hashes show whether it failed.
            made = hash_chunks(out for _, out, _ in checks)
            joined.wrong = {
                it for (it, _, due), got in zip(checks, made, strict=True) if got != due
            }
        return joined

    def forget(self, chunks: Sequence[Chunk]) -> None:
        for chunk in chunks:
            for edge, _ in self._parts.get(chunk.index, ()):
                self._loans.pop((edge.lender, edge.chunk), None)

    async def _await_message(self, lender: int) -> None:
        """Messages are taken only as they are needed, which holds back a lender that is ahead."""
        if lender in self._listening:
            await self._arrivals[lender].next()
            return
        self._listening.add(lender)
        message = await self._group.receive(lender, f"edges-{next(self._numbers[lender])}")
        self._loans |= {(lender, it.chunk): it for it in messages.decode(message, list[Loan])}
        self._listening.remove(lender)
        self._arrivals[lender].announce()


class Joined:
    """A rank's own tensors, and the chunks that it has put together from edges."""

    def __init__(self, own: Readable) -> None:
        self._own, self.read = own, own.read
        self.chunks: dict[int, memoryview] = {}  # by index
        self.wrong: set[Chunk] = (
            set()
        )  # those whose base was not the one that a lender coded against

    def view(self, chunk: Chunk) -> memoryview | None:
        return self.chunks.get(chunk.index) or self._own.view(chunk)


def _in_batches(parts: list[_Part]) -> Iterator[list[_Part]]:
    batch, size_bytes = [], 0
    for part in parts:
        batch.append(part)
        if (size_bytes := size_bytes + part.bits.size_bytes) >= _BATCH_BYTES:
            yield batch
            batch, size_bytes = [], 0
    if batch:
        yield batch
