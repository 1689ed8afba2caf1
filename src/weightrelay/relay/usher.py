"""Seats the workers that ask this relay for the head, and rations the relay's own help."""

import math

from weightrelay.config import Settings
from weightrelay.io.tasks import now_s
from weightrelay.protocol.fanout import Guide, Seating
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.heads import HeadQuery

# A worker whose feeders have failed may take a stripe from the relay. If a whole slow fleet did,
# the relay would be swamped: so a few may at once, and then one whenever the relay has been idle.
_OFFERS = 4
_OFFERS_REGAINED_S = 30.0
_IDLE_S = 1.0


class Usher:
    def __init__(self, settings: Settings) -> None:
        self._seating = Seating()
        # Long, since each change of seats costs a dozen handshakes. Spares cover the meantime.
        self._absent_s = max(2.0, 2 * settings.spacing_s)
        self._offers = float(_OFFERS)
        self._counted_at_s = now_s()
        self._busy_at_s = -math.inf

    def seat(self, query: HeadQuery, head_version: int) -> Guide:
        self._seating.unseat_absent(now_s() - self._absent_s)
        if query.address is None:
            return Guide(seeded=self._seating.has_current)
        current = query.active_version >= max(1, head_version - MAX_BEHIND)
        self._seating.attend(query.address, now_s(), current=current)
        return self._seating.guide(query.address)

    def note_sending(self) -> None:
        self._busy_at_s = now_s()

    def take_offer(self) -> bool:
        regained = (now_s() - self._counted_at_s) * _OFFERS / _OFFERS_REGAINED_S
        self._offers, self._counted_at_s = min(_OFFERS, self._offers + regained), now_s()
        if self._offers < 1 and now_s() - self._busy_at_s < _IDLE_S:
            return False
        self._offers, self._busy_at_s = max(0.0, self._offers - 1), now_s()
        return True
