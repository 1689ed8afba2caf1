"""This module requests single manifests, pieces and chunks, and checks each before returning it."""

from collections.abc import Callable
from functools import cache, partial
from typing import TypeVar

import numpy as np

from weightrelay.codec.piece import Attempt, Item, Piece, PieceName
from weightrelay.errors import Corrupt, Missing
from weightrelay.net.hedging import Sources
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.signed_commit import open_commit
from weightrelay.runtime.threads import in_thread
from weightrelay.storage import requests
from weightrelay.storage.chain import WidePieces
from weightrelay.storage.checks import open_chunk, open_manifest, open_piece
from weightrelay.storage.excerpts import Mask, open_excerpt
from weightrelay.storage.paths import limit_of, path_of
from weightrelay.weights.layout import Column, Layout

T = TypeVar("T")

_RECENT_BYTES = 128 << 20
# A relay that withholds a chunk still looks healthy, so after this long another is asked too.
_CHUNK_HEDGE_S = 2.0
_COMMIT_HEDGE_S, _COMMIT_TIMEOUT_S = 1.0, 8.0


class Remote:
    """The publisher and `export` rebuild versions from this supply, and workers repair from it."""

    def __init__(self, sources: Sources, wanted: Callable[[Layout], Mask] | None = None) -> None:
        self._sources, self._wanted = sources, wanted
        self._pieces = WidePieces(self._fetch_piece, _RECENT_BYTES)

    def narrowed_to(self, layout: Layout, chunks: Column) -> "Remote":
        """Returns a supply whose pieces encode only these chunks, in a version of any layout."""

        @cache
        def wanted(other: Layout) -> Mask:
            return np.isin(other.chunks_in(layout), chunks)

        return Remote(self._sources, wanted)

    async def manifest(self, attempt: Attempt) -> Manifest:
        return await self._get(attempt, partial(open_manifest, self._sources.client.keys, attempt))

    async def piece(self, step: Step, index: int) -> Piece:
        return await self._pieces.piece(step, index)

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        async def ask(address: str) -> memoryview:
            path = f"/chunks/{manifest.attempt}/{index}"
            coded = await self._sources.client.transfer(address, "GET", path)
            # Use a buffer for each hedged request, since one of two sources may be lying.
            bits = memoryview(bytearray(len(out)))
            await in_thread(None, open_chunk, manifest, index, coded, bits)
            return bits

        out[:] = await self._sources.hedged(ask, hedge_s=_CHUNK_HEDGE_S, turn=index)

    async def committed(self, version: int) -> Entry | None:
        """Returns what was committed under this number, if that is still on record."""
        try:
            return (await self.signed_commit(version))[0]
        except Missing:
            return None

    async def signed_commit(self, version: int) -> tuple[Entry, bytes]:
        """Returns a version's entry, and the store's signed record of the commit as received."""
        client, path = self._sources.client, f"/committed/{version}"

        async def ask(address: str) -> tuple[Entry, bytes]:
            word = bytes(await client.request(address, "GET", path, timeout_s=_COMMIT_TIMEOUT_S))
            return open_commit(word, version, client.keys.verify_store), word

        return await self._sources.hedged(ask, hedge_s=_COMMIT_HEDGE_S)

    async def _fetch_piece(self, step: Step, index: int) -> Piece:
        name, chunks = step.piece(index), step.piece_chunks[index]
        if self._wanted:
            wanted = self._wanted(step.manifest.layout)[chunks.start : chunks.stop]
            if not wanted.all():
                bitmap = np.packbits(wanted).tobytes()
                return await self._get(name, partial(open_excerpt, step, index), bitmap)
        return await self._get(name, partial(open_piece, step, index))

    async def _get(self, item: Item, check: Callable[[memoryview], T], chunks: bytes = b"") -> T:
        """Fetches and checks an item, with a late hedge. A transfer fails within seconds if a store
        freezes, but the read of one file may hang on a disk that otherwise works."""

        async def ask(address: str) -> T:
            data = await self._read(address, item, chunks)
            try:
                return await in_thread(None, check, data)
            except Corrupt as error:
                raise Corrupt(f"{address}: {error}") from None

        turn = item.version if isinstance(item, Attempt) else item.turn
        hedge_s = self._sources.client.cluster.settings.publish_timeout_s
        return await self._sources.hedged(ask, hedge_s=hedge_s, turn=turn)

    async def _read(self, address: str, item: Item, chunks: bytes) -> memoryview:
        client = self._sources.client
        if isinstance(item, PieceName):
            return await requests.get(client, address, item, chunks)
        reply = client.transfer(address, "GET", path_of(item), limit_bytes=limit_of(item))
        return memoryview(await reply)
