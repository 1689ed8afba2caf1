"""Seats the workers that ask this relay for the head, and rations the relay's own help."""

import math

from weightrelay.codec.piece import Attempt
from weightrelay.config import Settings
from weightrelay.io.tasks import now_s
from weightrelay.protocol.fanout import STRIPES, Guide, Seating, is_current
from weightrelay.protocol.heads import HeadQuery

# A worker whose feeders have failed may take a stripe from the relay. If a whole slow fleet did,
# the relay would be swamped. So it lends stripes until it is sending this many copies of a version,
# which leaves room for its sibling's, and after that only when it has been idle.
_COPIES = 3
_ATTEMPTS_REMEMBERED = 16
_IDLE_S = 1.0


class Usher:
    def __init__(self, settings: Settings) -> None:
        self._seating = Seating()
        # Long, since each change of seats costs a dozen handshakes. Spares cover the meantime.
        self._absent_s = max(2.0, 2 * settings.spacing_s)
        self._loans: dict[Attempt, int] = {}
        self._busy_at_s = -math.inf

    def seat(self, query: HeadQuery, head_version: int) -> Guide:
        self._seating.unseat_absent(now_s() - self._absent_s)
        if query.address is None:
            return Guide(seeded=self._seating.has_current)
        current = is_current(query.active_version, head_version)
        self._seating.attend(query.address, now_s(), current=current)
        return self._seating.guide(query.address)

    def note_sending(self) -> None:
        self._busy_at_s = now_s()

    def lend(self, attempt: Attempt) -> bool:
        loans = self._loans.get(attempt, 0)
        has_room = self._seating.rows_fed + (loans + 1) / STRIPES <= _COPIES
        if not has_room and now_s() - self._busy_at_s < _IDLE_S:
            return False
        self._loans[attempt], self._busy_at_s = loans + 1, now_s()
        if len(self._loans) > _ATTEMPTS_REMEMBERED:
            del self._loans[next(iter(self._loans))]
        return True
