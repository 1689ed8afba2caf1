"""What a worker offers its peers out of its buffers, so that no relay has to send them the model.

It announces a snapshot of the version that it holds, or of each span that it has gathered so far,
and encodes those pieces when they are requested. Its peers hold the same part of the model, so
where a span crosses the part's edge, the piece leaves the other chunks empty.
"""

from itertools import chain

import numpy as np

from weightrelay.codec.piece import (
    Attempt,
    Item,
    PieceName,
    attempt_of,
    encode_piece,
    is_compacted,
)
from weightrelay.codec.tables import encode_rows
from weightrelay.errors import Missing
from weightrelay.protocol.announcements import (
    ItemSet,
    Series,
    bitmap_of,
)
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.threads import background_pool, core_count, in_thread
from weightrelay.weights.parts import Part, select
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.swarm.cache import Cache

_THREADS = min(8, core_count())


class Snapshots:
    def __init__(self, buffers: Buffers, cache: Cache, held: ItemSet, part: Part) -> None:
        self._buffers, self._cache, self._held, self._part = buffers, cache, held, part
        self._pool = background_pool(_THREADS)
        self.manifests: dict[Attempt, Manifest] = {}  # of which a buffer holds some or all

    def offer_span(self, manifest: Manifest, index: int) -> None:
        """The standby buffer now holds this span of this version, and no longer of any other.

        The snapshot piece that it was made from goes, or these would soon push every delta out of
        the cache, and the other bootstrapping workers need those to follow the head.
        """
        names = (it.item_at(index + 1) for it in self._held.series if it.compacted)
        self._cache.evict([name for name in names if name in self._cache.taken])
        for attempt in self.manifests:
            if not self._cache.get(name := PieceName(attempt, index, compacted=True)):
                self._held.discard(name)
        self.manifests[manifest.attempt] = manifest
        self._held.add(manifest.attempt)
        self._held.add(PieceName(manifest.attempt, index, compacted=True))

    def offer_only(self, manifest: Manifest, spent: list[Item]) -> None:
        """The active buffer now holds all of this version. The `spent` items leave the cache."""
        former, self.manifests = self.manifests, {manifest.attempt: manifest}
        self._cache.evict(spent)
        for attempt in former:
            self._held[Series(attempt, compacted=True)] = 0
            if not self._cache.get(attempt):
                self._held.discard(attempt)
        self._held.add(manifest.attempt)
        spans = select(self._part, manifest.layout).touching(manifest.compacted_chunks)
        self._held[Series(manifest.attempt, compacted=True)] = bitmap_of(spans)

    def holds(self, item: Item) -> bool:
        manifest = self.manifests.get(attempt_of(item))
        if manifest is None or isinstance(item, Attempt):
            return manifest is not None
        spans = manifest.spans[item.index : item.index + 1] if is_compacted(item) else []
        return any(self._buffers.holding(manifest, span) for span in spans)

    async def read(self, item: Item) -> bytes:
        if not self.holds(item):
            self._held.discard(item)
            raise Missing(f"{item} is no longer held")
        if isinstance(item, Attempt):
            return self.manifests[item].encoded
        return await self._encode(self.manifests[item.attempt], item)

    async def code_chunk(self, attempt: Attempt, index: int) -> bytes:
        """For a peer whose own copy is bad. That checks the hash, so a build may overwrite it."""
        manifest, span = self.manifests.get(attempt), range(index, index + 1)
        if not (manifest and (buffer := self._buffers.holding(manifest, span))):
            raise Missing(f"chunk {index} of {attempt} is not held")
        bits = buffer.contents.places(buffer.contents.rows(span))
        dtypes = manifest.layout.chunk_dtypes[index : index + 1]
        body, _ = await in_thread(self._pool, encode_rows, bits, None, dtypes)
        return bytes(body)

    async def _encode(self, manifest: Manifest, name: PieceName) -> bytes:
        span = manifest.spans[name.index]
        buffer = self._buffers.holding(manifest, span)
        assert buffer is not None

        def encode() -> bytes:
            own = np.fromiter(chain(*buffer.selection.clip(span)), np.int64)
            bits = buffer.contents.places(buffer.contents.rows(span))
            sizes_bytes = np.zeros(len(span), np.int64)
            body, sizes_bytes[own - span.start] = encode_rows(
                bits, None, manifest.layout.chunk_dtypes[own]
            )
            return encode_piece(name, span.start, [body], sizes_bytes=sizes_bytes)

        data = await in_thread(self._pool, encode)
        # Nothing is pinned, since a peer must never hold up a build. One may have begun meanwhile.
        if not buffer.has(manifest, span):
            raise Missing(f"{name} has just been overwritten")
        return data
