"""Gets and keeps the region's casting vote, for as long as a replica's host can't reach every
relay. `protocol/election.py` has the rules. At other times nothing crosses the link for it."""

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

_WANTED_S = 30.0  # A host may spend nearly so long trying to reach others.
_ANSWER_S, _PAUSE_S = 0.4 * VOTE_S, 0.2 * VOTE_S


class CastingVote:
    def __init__(self) -> None:
        self._wanted_at_s = self._won_at_s = self._ends_at_s = -math.inf
        self._changes = Notifier()

    @property
    def held_s(self) -> float | None:
        """For how long it has had the vote without a break."""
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
        # Two relays may have a store each. All but the first then let theirs run out.
        is_first = all(node.name <= it.name for it in client.cluster.relays_of(node.region))
        gives_way = any(ayes) and self.held_s is None and not is_first
        await asyncio.sleep(2 * VOTE_S if gives_way else _PAUSE_S)
