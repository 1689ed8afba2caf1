"""This module announces what a worker's buffers hold, so that peers need no model from a relay.

A worker offers a *snapshot* of the version that it serves, or of each span that it has gathered so
far. `donations.py` sends the spans to the peers that ask for them.
"""

from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of, is_compacted
from weightrelay.errors import Missing
from weightrelay.protocol.announcements import (
    ItemSet,
    Series,
    bitmap_of,
)
from weightrelay.protocol.manifest import Manifest
from weightrelay.weights.parts import Part, select
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.swarm.cache import Cache


class Snapshots:
    def __init__(self, buffers: Buffers, cache: Cache, held: ItemSet, part: Part) -> None:
        self._buffers, self._cache, self._held, self._part = buffers, cache, held, part
        self.manifests: dict[Attempt, Manifest] = {}  # A buffer holds some or all of these.

    def offer_span(self, manifest: Manifest, index: int) -> None:
        """Announces that the standby buffer holds this span of this version, and of no other.

        Any keyframe piece that the span was made from is evicted. Such pieces would soon push every
        delta out of the cache, and other bootstrapping workers need the deltas to follow the head.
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
        """Announces all of the active version and no other, and evicts the `spent` items."""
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

    def encoded_manifest(self, item: Item) -> bytes:
        """Returns a held version's manifest. Nothing else of a buffer is sent on a subscription."""
        if not (isinstance(item, Attempt) and item in self.manifests):
            raise Missing(f"{item} is not held")
        return self.manifests[item].encoded
