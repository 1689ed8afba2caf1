"""This module sends spans of this worker's buffers to peers. `copier.py` is the receiving side.

An encoded span has two thirds of the bytes of a raw span, and costs this worker twice the CPU time.
So the peer asks for raw spans if it has found them to be as fast. Other spans are encoded ahead of
their turn, on low-priority threads, and go raw only if their connection would otherwise be idle.

Nothing is pinned, since a peer must never delay a build. A span that changes while it is read fails
the receiver's hash check, and is fetched again.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NoReturn
from weakref import WeakValueDictionary

import numpy as np

from weightrelay.codec.piece import Attempt, Piece
from weightrelay.codec.tables import encode_rows
from weightrelay.errors import Corrupt, Declined, Missing, Unavailable, WeightRelayError
from weightrelay.net.channel import Channel, ChannelRoute
from weightrelay.protocol.announcements import Refusal
from weightrelay.protocol.donors import (
    MOST_OWED_SPANS,
    SIZE_TYPE,
    Copy,
    CopyRequest,
    CopyRequests,
)
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime import metrics
from weightrelay.runtime.tasks import cancel, gather_or_cancel
from weightrelay.runtime.threads import background_pool, core_count, in_thread
from weightrelay.runtime.waiting import Notifier, Turns
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.swarm.cache import Cache
from weightrelay.worker.swarm.copier import COPY_PATH

_MOST_CONNECTIONS = 40
# These bound the memory of the spans that are being encoded, or are encoded and waiting.
_CODED_PER_CONNECTION, _MOST_CODED = 2, 16
_MOST_THREADS = 8

_Reply = Copy | Refusal


@dataclass(eq=False)
class _Queue:
    """This holds one connection's unanswered requests."""

    waiting: deque[CopyRequest] = field(default_factory=deque)
    coding: list[asyncio.Task[_Reply]] = field(default_factory=list)
    changes: Notifier = field(default_factory=Notifier)


class Donations:
    def __init__(
        self,
        buffers: Buffers,
        cache: Cache,
        manifest_of: Callable[[Attempt], Manifest | None],
        is_busy: Callable[[], bool],
    ) -> None:
        """Makes the sender. `manifest_of` returns only a manifest that is in memory. `is_busy` says
        whether this worker is fetching a version of its own."""
        self._buffers, self._cache = buffers, cache
        self._manifest_of, self._is_busy = manifest_of, is_busy
        self._pool = background_pool(min(_MOST_THREADS, core_count()))
        self._queues: list[_Queue] = []
        self._turns = Turns()
        self._lock_of_host = WeakValueDictionary[str, asyncio.Lock]()

    def route(self) -> ChannelRoute:
        return ChannelRoute(COPY_PATH, self._serve, check=self._check_room)

    async def code_chunk(self, attempt: Attempt, index: int) -> bytes:
        """Encodes one chunk, for a peer whose own copy of the chunk is corrupt."""
        manifest, span = self._manifest_of(attempt), range(index, index + 1)
        if not (manifest and (buffer := self._buffers.holding(manifest, span))):
            raise Missing(f"chunk {index} of {attempt} is not held")
        bits = buffer.contents.places(buffer.contents.rows(span))
        dtypes = manifest.layout.chunk_dtypes[index : index + 1]
        body, _ = await in_thread(self._pool, encode_rows, bits, None, dtypes)
        return bytes(body)

    def _check_room(self) -> None:
        if len(self._queues) >= _MOST_CONNECTIONS:
            raise Declined("this worker is giving enough copies")

    async def _serve(self, channel: Channel) -> None:
        self._queues.append(queue := _Queue())
        try:
            with contextlib.suppress(WeightRelayError):
                await gather_or_cancel(self._listen(channel, queue), self._answer(channel, queue))
        finally:
            try:
                await cancel(queue.coding)
            finally:
                self._queues.remove(queue)

    async def _listen(self, channel: Channel, queue: _Queue) -> NoReturn:
        """Takes requests until the peer neither asks for anything nor reads what it is sent."""
        while True:
            await self._turns.step()
            delivered_bytes = channel.delivered_bytes()
            try:
                async with asyncio.timeout(TIMING.disconnect_s):
                    requests: list[CopyRequest] = await channel.receive(CopyRequests)
            except TimeoutError:
                if channel.delivered_bytes() == delivered_bytes:
                    raise Unavailable("it has fallen silent") from None
                continue
            queue.waiting += requests
            if len(queue.waiting) + len(queue.coding) > MOST_OWED_SPANS:
                raise Corrupt("it has requested more at once than any worker does")
            self._begin_coding(queue)
            queue.changes.announce()

    async def _answer(self, channel: Channel, queue: _Queue) -> NoReturn:
        """Answers requests.

        While this worker is busy with a version, each host is sent one span at a time. That leaves
        the cores and the NIC to the deltas, and still shows the peer progress.
        """
        lock = self._lock_of_host.setdefault(channel.host, asyncio.Lock())
        while True:
            await queue.changes.until(
                lambda: queue.waiting or any(it.done() for it in queue.coding)
            )
            await self._turns.step()
            async with lock if self._is_busy() else contextlib.nullcontext():
                if reply := await self._next_reply(queue):
                    metrics.SENT_BYTES.inc(len(reply.data) if isinstance(reply, Copy) else 0)
                    await channel.send([reply])
                    del reply  # Free the memory now, since the next reply may be far off.

    async def _next_reply(self, queue: _Queue) -> _Reply | None:
        self._begin_coding(queue)
        if coded := next((it for it in queue.coding if it.done()), None):
            queue.coding.remove(coded)
            self._begin_coding(queue)
            return coded.result()
        if not queue.waiting:
            return None
        request = queue.waiting.popleft()
        return self._raw(request) or await self._coded(request)

    def _begin_coding(self, queue: _Queue) -> None:
        room = _MOST_CODED - sum(len(it.coding) for it in self._queues)
        room = min(room, _CODED_PER_CONNECTION - len(queue.coding))
        for request in [it for it in queue.waiting if not it.is_raw][: max(room, 0)]:
            queue.waiting.remove(request)
            queue.coding.append(task := asyncio.create_task(self._coded(request)))
            task.add_done_callback(lambda _: queue.changes.announce())

    def _find(self, request: CopyRequest) -> tuple[Buffer, Manifest, range] | None:
        """Returns the buffer that holds the span, the version that it holds, and its chunks."""
        if request.series.compacted and request.position:
            for attempt in filter(None, (request.series.attempt, request.or_later)):
                manifest = self._manifest_of(attempt)
                if manifest and request.position <= len(manifest.spans):
                    span = manifest.spans[request.position - 1]
                    if buffer := self._buffers.holding(manifest, span):
                        return buffer, manifest, span
        return None

    def _raw(self, request: CopyRequest) -> Copy | None:
        """Returns a view of the span, or None if the span includes a small file."""
        if found := self._find(request):
            buffer, _, span = found
            rows, layout = buffer.contents.rows(span), buffer.layout
            if rows.stop <= layout.weights.chunk_count:
                start, stop = layout.chunk_edges_bytes[[rows.start, rows.stop]].tolist()
                return Copy(request.series, request.position, buffer.data[start:stop], True)
        return None

    async def _coded(self, request: CopyRequest) -> _Reply:
        series, position = request.series, request.position
        cached = self._cache.get(series.item_at(position)) if series.compacted else None
        if cached and isinstance(piece := cached.opened, Piece):  # It came in a relay's keyframe.
            sizes = piece.sizes_bytes.astype(SIZE_TYPE).tobytes()
            return Copy(series, position, piece.payload, True, sizes)
        if not (found := self._find(request)):
            return Refusal(series, position)
        buffer, manifest, span = found
        contents, rows = buffer.contents, buffer.contents.rows(span)

        def code() -> Copy:
            own, sizes = contents.chunks[rows], np.zeros(len(span), SIZE_TYPE)
            dtypes = manifest.layout.chunk_dtypes[own]
            body, sizes[own - span.start] = encode_rows(contents.places(rows), None, dtypes)
            return Copy(series, position, memoryview(body), True, sizes.tobytes())

        copy = await in_thread(self._pool, code)
        return copy if buffer.has(manifest, span) else Refusal(series, position)
