"""The lending of edges between ranks, in one publish. See `ownership`.

A request costs more than a small edge, so those from one rank to another go several to a message.
Both ranks have the same list of them, and so agree on what each message holds.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.ownership import Edge
from weightrelay.publisher.tensors import Readable
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import Chunk, Layout

_MESSAGES_BYTES = 8 << 20  # of one message from every rank, which is what bounds the memory


@dataclass(slots=True)
class _Message:
    topic: str
    starts_bytes: dict[Edge, int] = field(default_factory=dict)  # of the edges not yet used
    size_bytes: int = 0
    data: bytes | None = None
    arrival: asyncio.Lock = field(default_factory=asyncio.Lock)


class Edges:
    def __init__(self, group: Group, layout: Layout, edges: list[Edge], own: Readable) -> None:
        self._group, self._layout, self._own = group, layout, own
        self._by_chunk = defaultdict[int, list[Edge]](list)
        self._messages = defaultdict[tuple[int, int], list[_Message]](list)  # by lender and owner
        self._message_of: dict[Edge, _Message] = {}
        for edge in edges:
            self._by_chunk[edge.chunk].append(edge)
            if edge.lender != edge.owner:
                self._add_to_a_message(edge)

    def loans(self) -> list[Awaitable[None]]:
        """The sending of this rank's edges, to be run beside its coding."""

        async def lend(message: _Message) -> None:
            edges = list(message.starts_bytes)
            data = b"".join([await self._read(edge) for edge in edges])
            await self._group.send(edges[0].owner, data, message.topic)

        own = (it for (lender, _), it in self._messages.items() if lender == self._group.rank)
        return [map_bounded(messages, lend, width=1) for messages in own]

    async def borrow(self, chunks: Sequence[Chunk]) -> Readable:
        """Something that has all of these chunks."""
        joined: dict[int, memoryview] = {}
        for chunk in chunks:
            if edges := self._by_chunk.get(chunk.index):
                parts = [await self._obtain(edge) for edge in edges]
                joined[chunk.index] = memoryview(b"".join(parts))
        return _Joined(self._own, joined) if joined else self._own

    def _add_to_a_message(self, edge: Edge) -> None:
        messages = self._messages[edge.lender, edge.owner]
        limit_bytes = _MESSAGES_BYTES // len(self._group.followers)
        if not messages or messages[-1].size_bytes + edge.size_bytes > limit_bytes:
            messages.append(_Message(f"edges-{edge.chunk}"))
        message = self._message_of[edge] = messages[-1]
        message.starts_bytes[edge] = message.size_bytes
        message.size_bytes += edge.size_bytes

    async def _obtain(self, edge: Edge) -> memoryview:
        if edge.lender == self._group.rank:
            return await self._read(edge)
        message = self._message_of[edge]
        async with message.arrival:
            if message.data is None:
                message.data = await self._group.receive(edge.lender, message.topic)
        bits = memoryview(message.data)[message.starts_bytes.pop(edge) :][: edge.size_bytes]
        if not message.starts_bytes:
            message.data = None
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
