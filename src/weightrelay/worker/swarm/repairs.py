"""This module fetches single chunks, for a worker whose own copy of a chunk is corrupt.

A peer encodes the chunk straight from its buffer. A relay must compute it from a keyframe's piece
and the deltas since, which may have to cross the link first. So peers are asked before relays.
"""

import asyncio
from collections.abc import Callable

from aiohttp import web

from weightrelay.codec.piece import Attempt
from weightrelay.errors import WeightRelayError
from weightrelay.net.hedging import Sources
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.timing import TIMING
from weightrelay.storage.paths import CHUNK_ROUTE
from weightrelay.storage.remote import Remote
from weightrelay.worker.swarm.donations import Donations


class Repairs:
    def __init__(
        self, relays: Sources, sources: Callable[[], list[str]], donations: Donations
    ) -> None:
        """Makes the repairer. `sources` returns every address that this worker subscribes to."""
        self._relays, self._sources, self._donations = relays, sources, donations
        # Peers are chosen once for a version, so that peers that withhold don't delay every chunk.
        self._peers: dict[Attempt, Remote] = {}

    async def fetch(self, manifest: Manifest, index: int, out: memoryview) -> None:
        if manifest.attempt not in self._peers:
            peers = [it for it in self._sources() if it not in self._relays.addresses]
            self._choose(manifest.attempt, peers)
        try:
            async with asyncio.timeout(TIMING.stall_s):
                return await self._peers[manifest.attempt].chunk(manifest, index, out)
        except TimeoutError:
            self._choose(manifest.attempt, [])
        except WeightRelayError:
            pass
        try:
            await Remote(self._relays).chunk(manifest, index, out)
        except WeightRelayError:
            self._peers.clear()  # The next attempt chooses the peers again.
            raise

    def route(self) -> web.RouteDef:
        return web.get(CHUNK_ROUTE, self._get_chunk)

    def _choose(self, attempt: Attempt, peers: list[str]) -> None:
        self._peers = {attempt: Remote(Sources(self._relays.client, lambda _: peers))}

    async def _get_chunk(self, request: web.Request) -> web.Response:
        attempt, index = Attempt.parse(request.match_info["attempt"]), request.match_info["index"]
        return web.Response(body=await self._donations.code_chunk(attempt, int(index)))
