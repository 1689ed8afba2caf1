"""Single requests for a manifest, a piece or a chunk. Nothing is returned before it is checked."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import TypeVar

from weightrelay.codec.piece import MAX_SPAN_BYTES, Attempt, Item, Piece, PieceName
from weightrelay.config import Cluster
from weightrelay.errors import Corrupt
from weightrelay.net.hedging import Sources
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.manifest import Manifest, expand, newest_before
from weightrelay.runtime.tasks import SingleFlight
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.checks import open_chunk, open_manifest, open_piece
from weightrelay.storage.paths import limit_of, path_of

T = TypeVar("T")

_RECENT_BYTES = 128 << 20
# A relay that withholds a chunk still looks healthy, so after this long another is asked too.
_CHUNK_HEDGE_S = 2.0

# The addresses of the nodes that keep a piece, given its index and its version's number of groups.
Holders = Callable[[Cluster, int, int], Sequence[str]]


class Remote:
    """What the publisher and `export` rebuild versions from, and workers repair them from."""

    def __init__(self, sources: Sources, holders: Holders | None = None) -> None:
        """All of `sources` hold the manifests, and without `holders` everything else too."""
        self._sources, self._holders = sources, holders or (lambda *_: sources.addresses)
        # A piece of several spans is asked for once for each.
        self._flights = SingleFlight[PieceName, Piece]()
        self._recent: dict[PieceName, Piece] = {}

    async def manifest(
        self, attempt: Attempt, held: Mapping[Attempt, Manifest] | None = None
    ) -> Manifest:
        """It comes abridged if its base's is among those `held`."""
        bases = dict(held or {})
        query = f"?held={base}" if (base := newest_before(attempt, bases)) else ""

        def check(data: bytearray) -> Manifest:
            return open_manifest(self._sources.client.keys, attempt, expand(data, bases))

        return await self._get(self._sources, attempt, attempt.version, check, query)

    async def piece(self, step: Step, index: int) -> Piece:
        name = step.piece(index)

        async def fetch() -> Piece:
            holders, turn = self._holders_of(step.manifest, index), name.turn(step.manifest.groups)
            return await self._get(holders, name, turn, partial(open_piece, step, index))

        if step.manifest.layout.span_bytes(step.piece_chunks[index]) <= MAX_SPAN_BYTES:
            return await fetch()
        piece = self._recent[name] = self._recent.get(name) or await self._flights.join(name, fetch)
        while sum(len(each.sealed.body) for each in self._recent.values()) > _RECENT_BYTES:
            del self._recent[next(iter(self._recent))]
        return piece

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        async def ask(address: str) -> memoryview:
            path = f"/chunks/{manifest.attempt}/{index}"
            coded = await self._sources.client.transfer(address, "GET", path)
            bits = memoryview(bytearray(len(out)))  # Two may be answering, and one of them lying.
            await in_thread(None, open_chunk, manifest, index, coded, bits)
            return bits

        holders = self._holders_of(manifest, manifest.ranges.span_at(index))
        out[:] = await holders.hedged(ask, hedge_s=_CHUNK_HEDGE_S, turn=index)

    def _holders_of(self, manifest: Manifest, index: int) -> Sources:
        return Sources(self._sources.client, lambda now: self._holders(now, index, manifest.groups))

    async def _get(
        self,
        sources: Sources,
        item: Item,
        turn: int,
        check: Callable[[bytearray], T],
        query: str = "",
    ) -> T:
        """A transfer fails within seconds if the store has frozen, so it needs no hedge."""

        async def ask(address: str) -> T:
            client, path = self._sources.client, path_of(item) + query
            data = await client.transfer(address, "GET", path, limit_bytes=limit_of(item))
            try:
                return await in_thread(None, check, data)
            except Corrupt as error:
                raise Corrupt(f"{address}: {error}") from None

        return await sources.hedged(ask, hedge_s=None, turn=turn)
