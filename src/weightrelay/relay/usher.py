"""Seats the workers that ask this relay for the head, and rations the relay's own help."""

import math
from collections import Counter
from itertools import takewhile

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
_NEWCOMER_S = 1.0  # for a worker to ask again after the answer that gave it its seat


class Usher:
    def __init__(self, settings: Settings) -> None:
        self._seating = Seating()
        # Long, since each change of seats costs a dozen handshakes. Spares cover the meantime.
        self._absent_s = max(2.0, 2 * settings.spacing_s)
        self._newcomers: dict[str, float] = {}  # when each was seated, longest ago first
        self._loans = Counter[int]()  # by version
        self._busy_at_s = -math.inf

    def note_question(self, query: HeadQuery) -> None:
        self._newcomers.pop(query.address or "", None)

    def seat(self, query: HeadQuery, head_version: int) -> Guide:
        self._seating.unseat_absent(now_s() - self._absent_s)
        self._unseat_strays()
        if query.address is None:
            return self._seating.outlook()
        if query.report and query.report.condition.state == "draining":
            self.unseat(query.address)
            return Guide()
        if query.address not in self._seating:
            self._newcomers.setdefault(query.address, now_s())
        current = is_current(query.active_version, head_version)
        self._seating.attend(query.address, now_s(), current=current)
        return self._seating.guide(query.address)

    def unseat(self, address: str) -> None:
        self._seating.unseat(address)

    def _unseat_strays(self) -> None:
        """After an outage every relay answers every worker, and each worker follows one of them.
        If it kept its other seats, the top of each tree could be waiting for the other's foot."""
        due_s, newcomers = now_s() - _NEWCOMER_S, self._newcomers
        for address in list(takewhile(lambda each: newcomers[each] < due_s, newcomers)):
            del newcomers[address]
            self.unseat(address)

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
