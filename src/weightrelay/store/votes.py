"""This module lends the store's vote to one relay of each region at a time.

A relay with the votes of a majority of the stores has its region's casting vote. The rules in
`protocol/election.py` allow for a store that restarts and forgets whom it voted for.
"""

from aiohttp import web

from weightrelay.protocol import messages
from weightrelay.protocol.election import VOTE_S, Ballot
from weightrelay.protocol.freshness import DRIFT_MARGIN
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent

_MOST_REGIONS = 1024


class Votes:
    def __init__(self) -> None:
        # This maps each region to the relay that has the vote, and when it last asked.
        self._given = Recent[str, tuple[str, float]](_MOST_REGIONS)

    async def post_vote(self, request: web.Request) -> web.Response:
        asked = messages.decode(await request.read(), Ballot)
        holder, at_s = self._given.get(asked.region, (asked.relay, 0.0))
        if is_given := holder == asked.relay or now_s() - at_s > VOTE_S * DRIFT_MARGIN:
            self._given[asked.region] = asked.relay, now_s()
        return web.Response(body=messages.encode(is_given))
