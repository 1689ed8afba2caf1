"""Seats the workers that ask this relay for the head, and rations the relay's own help."""

import math
from collections import Counter

from weightrelay.codec.piece import Item, attempt_of
from weightrelay.config import Settings
from weightrelay.io.process.clock import now_s
from weightrelay.protocol.fanout import (
    RELAY_COPIES,
    STRIPES,
    Guide,
    Seating,
    is_current,
    is_of_keyframe,
)
from weightrelay.protocol.heads import HeadQuery
from weightrelay.protocol.log import LogState

_IDLE_S = 1.0  # with nothing sent, before a keyframe's piece is lent beyond the ration


class Usher:
    def __init__(self, settings: Settings) -> None:
        self._seating = Seating()
        # Long, since each change of seats costs a dozen handshakes. Spares cover the meantime.
        self._absent_s = max(2.0, 2 * settings.spacing_s)
        self._loans = Counter[int]()  # by version
        self._busy_at_s = -math.inf

    def seat(self, query: HeadQuery, head_version: int) -> Guide:
        self._seating.unseat_absent(now_s() - self._absent_s)
        if query.address is None:
            return self._seating.outlook()
        if query.report and query.report.condition.state == "draining":
            self.unseat(query.address)
            return Guide()
        current = is_current(query.active_version, head_version)
        self._seating.attend(query.address, now_s(), current=current)
        return self._seating.guide(query.address)

    def unseat(self, address: str) -> None:
        self._seating.unseat(address)

    def note_sending(self) -> None:
        self._busy_at_s = now_s()

    def lend(self, item: Item, state: LogState) -> bool:
        """Whether a worker whose feeders have failed may take a stripe from the relay.

        Being idle is no reason to lend a delta beyond the ration: a fleet that is merely slow also
        asks for help, and also leaves the relay idle.
        """
        version = max(attempt_of(item).version, state.version)  # Old ones share the head's ration.
        has_room = self._seating.rows_fed + (self._loans[version] + 1) / STRIPES <= RELAY_COPIES
        if not (has_room or (is_of_keyframe(item, state) and now_s() - self._busy_at_s >= _IDLE_S)):
            return False
        self._loans = Counter({v: n for v, n in self._loans.items() if v >= state.version})
        self._loans[version] += 1
        self._busy_at_s = now_s()
        return True
