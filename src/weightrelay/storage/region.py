"""This module reads any kept version through a region's relays, for a reader outside the fleet.

The relays are not trusted. A store signs the log's state for a nonce made here, and that state
names the manifests, which name the pieces. `relay/lending.py` is the server side.
"""

import secrets
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from weightrelay.config import Cluster, addresses_of
from weightrelay.errors import Unavailable
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.protocol import messages
from weightrelay.protocol.log import LogState, check_follows
from weightrelay.protocol.signed_head import NONCE_BYTES, HeadAnswer, HeadQuery, open_answer
from weightrelay.storage.remote import Remote

T = TypeVar("T")

_HEDGE_S, _TIMEOUT_S = 1.0, 8.0
# Hedge this many times later than with a store, since a healthy relay makes its readers wait for
# the live deltas.
_PATIENCE = 4


class _InFixedTurns(Sources):
    """Every reader asks the same relay for a given piece, so that only one relay downloads it."""

    async def hedged(
        self, ask: Callable[[str], Awaitable[T]], *, hedge_s: float | None, turn: int | None = None
    ) -> T:
        return await super().hedged(ask, hedge_s=hedge_s and _PATIENCE * hedge_s, turn=turn)

    def _load(self, address: str) -> tuple[bool, int, float]:
        return self.client.is_suspect(address), 0, 0.0


class RegionRelays:
    def __init__(self, client: Client, region: str) -> None:
        def pick(cluster: Cluster) -> Sequence[str]:
            return sorted(addresses_of(cluster.relays_of(region)))

        self._client, self._relays = client, Sources(client, pick)
        self.supply = Remote(_InFixedTurns(client, pick))

    async def read_head(self) -> LogState:
        return await self._relays.hedged(self._read_from, hedge_s=_HEDGE_S)

    async def _read_from(self, relay: str) -> LogState:
        client, nonce = self._client, secrets.token_bytes(NONCE_BYTES)
        query = messages.encode(HeadQuery(nonce, known_version=0, urgent=True))
        reply = await client.ask(relay, "POST", "/head", query, timeout_s=_TIMEOUT_S)
        answer = messages.decode(reply, HeadAnswer)
        state = open_answer(answer, nonce, client.keys.verify_store)
        check_follows(state, LogState(client.cluster.cluster))
        if not answer.head.is_confirmed:
            raise Unavailable(f"version {state.version} waits for a second store to confirm it")
        return state
