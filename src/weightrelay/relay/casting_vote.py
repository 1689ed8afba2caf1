"""This module acquires and renews the region's casting vote, a tie-breaker that the stores lend.

A relay wants the vote only while a replica's host can't reach every relay. At other times the vote
causes no traffic on the link. `protocol/election.py` has the rules.
"""

import asyncio
import contextlib
import math

from weightrelay.config import RegionNode, addresses_of
from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.protocol.election import VOTE_S, Ballot
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.runtime.waiting import Notifier

_WANTED_S = 30.0  # A host may spend nearly this long trying to reach the other relays.
_ANSWER_S, _PAUSE_S = 0.4 * VOTE_S, 0.2 * VOTE_S


class CastingVote:
    def __init__(self) -> None:
        self._wanted_at_s = self._won_at_s = self._ends_at_s = -math.inf
        self._changes = Notifier()

    @property
    def held_s(self) -> float | None:
        """Returns how long this relay has held the vote continuously, or None if it doesn't."""
        return now_s() - self._won_at_s if now_s() < self._ends_at_s else None

    def want(self) -> None:
        self._wanted_at_s = now_s()
        self._changes.announce()

    async def renew(self, client: Client, node: RegionNode) -> None:
        await self._changes.until(lambda: now_s() - self._wanted_at_s < _WANTED_S)
        stores, asked_at_s, ayes = addresses_of(client.cluster.stores), now_s(), list[bool]()
        ballot = messages.encode(Ballot(node.region, node.name))

        async def ask(store: str) -> None:
            with contextlib.suppress(WeightRelayError):
                reply = await client.request(store, "POST", "/vote", ballot, timeout_s=_ANSWER_S)
                ayes.append(messages.decode(reply, bool))
            if 2 * sum(ayes) > len(stores):
                self._won_at_s = now_s() if self.held_s is None else self._won_at_s
                self._ends_at_s = asked_at_s + VOTE_S

        await gather_or_cancel(*map(ask, stores))
        # The vote may be split between two relays. Every relay but the first by name then backs
        # off, so that its grants expire.
        is_first = all(node.name <= it.name for it in client.cluster.relays_of(node.region))
        gives_way = any(ayes) and self.held_s is None and not is_first
        await asyncio.sleep(2 * VOTE_S if gives_way else _PAUSE_S)
