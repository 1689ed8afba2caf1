"""The lending of edges between ranks, in one publish. See `ownership`.

A request costs more than a small edge, so those from one rank to another go several to a letter.
Both ranks have the same list of them, and so agree on what each letter holds.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Sequence
from dataclasses import dataclass, field, replace

from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.ownership import Edge
from weightrelay.publisher.tensors import Readable
from weightrelay.runtime.tasks import each
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import Chunk, Layout

_LETTERS_BYTES = 8 << 20  # of one letter from every rank, which is what bounds the memory


@dataclass(slots=True)
class _Letter:
    topic: str
    starts_bytes: dict[Edge, int] = field(default_factory=dict)  # of the edges not yet used
    size_bytes: int = 0
    data: bytes | None = None
    arrival: asyncio.Lock = field(default_factory=asyncio.Lock)


class Edges:
    def __init__(self, group: Group, layout: Layout, edges: list[Edge], own: Readable) -> None:
        self._group, self._layout, self._own = group, layout, own
        self._by_chunk = defaultdict[int, list[Edge]](list)
        self._letters = defaultdict[tuple[int, int], list[_Letter]](list)  # by lender and owner
        self._letter_of: dict[Edge, _Letter] = {}
        for edge in edges:
            self._by_chunk[edge.chunk].append(edge)
            if edge.lender != edge.owner:
                self._add_to_a_letter(edge)

    def loans(self) -> list[Awaitable[None]]:
        """The sending of this rank's edges, to be run beside its coding."""

        async def lend(letter: _Letter) -> None:
            edges = list(letter.starts_bytes)
            data = b"".join([await self._read(edge) for edge in edges])
            await self._group.send(edges[0].owner, data, letter.topic)

        own = (it for (lender, _), it in self._letters.items() if lender == self._group.rank)
        return [each(letters, lend, width=1) for letters in own]

    async def borrow(self, chunks: Sequence[Chunk]) -> Readable:
        """Something that has all of these chunks."""
        joined: dict[int, memoryview] = {}
        for chunk in chunks:
            if edges := self._by_chunk.get(chunk.index):
                parts = [await self._obtain(edge) for edge in edges]
                joined[chunk.index] = memoryview(b"".join(parts))
        return _Joined(self._own, joined) if joined else self._own

    def _add_to_a_letter(self, edge: Edge) -> None:
        letters = self._letters[edge.lender, edge.owner]
        limit_bytes = _LETTERS_BYTES // len(self._group.followers)
        if not letters or letters[-1].size_bytes + edge.size_bytes > limit_bytes:
            letters.append(_Letter(f"edges-{edge.chunk}"))
        letter = self._letter_of[edge] = letters[-1]
        letter.starts_bytes[edge] = letter.size_bytes
        letter.size_bytes += edge.size_bytes

    async def _obtain(self, edge: Edge) -> memoryview:
        if edge.lender == self._group.rank:
            return await self._read(edge)
        letter = self._letter_of[edge]
        async with letter.arrival:
            if letter.data is None:
                letter.data = await self._group.receive(edge.lender, letter.topic)
        bits = memoryview(letter.data)[letter.starts_bytes.pop(edge) :][: edge.size_bytes]
        if not letter.starts_bytes:
            letter.data = None
        return bits

    async def _read(self, edge: Edge) -> memoryview:
        chunk = self._layout.chunks[edge.chunk]
        offset_bytes = chunk.offset_bytes + edge.offset_bytes
        part = replace(chunk, offset_bytes=offset_bytes, size_bytes=edge.size_bytes)
        if (bits := self._own.view(part)) is None:
            bits = memoryview(bytearray(part.size_bytes))
            await in_thread(None, self._own.read, part, bits)
        return bits


class _Joined:
    """A rank's own tensors, and the chunks that it has put together from edges."""

    def __init__(self, own: Readable, joined: dict[int, memoryview]) -> None:
        self._own, self._joined = own, joined
        self.read = own.read

    def view(self, chunk: Chunk) -> memoryview | None:
        return self._joined.get(chunk.index) or self._own.view(chunk)
