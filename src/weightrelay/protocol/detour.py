"""How a worker that is far behind catches up, if its region has lost the deltas that it lacks.

Those would have to cross the link again, although its peers hold the head. So it first asks its
relays only for what they hold. If that brings nothing it takes its peers' snapshots, as a new
worker does. Peers may lie, and its NIC may be slow, so if that is not quick enough either, it has
the deltas fetched after all.
"""

from collections import Counter
from enum import Enum

from weightrelay.codec.piece import Item, attempt_of, is_compacted
from weightrelay.protocol.announcements import Series
from weightrelay.protocol.tracker import RESCUE_STALLS


class Way(Enum):
    HELD_DELTAS = "by deltas that the region holds"
    SNAPSHOTS = "by its peers' snapshots"
    ANY_DELTAS = "by deltas, which may have to cross the link"


# A relay that held the deltas would have rescued the worker at the stall before.
_STALLS_BEFORE_SNAPSHOTS = RESCUE_STALLS + 2
_STALLS_BEFORE_ANY_DELTAS = 2


class Detour:
    def __init__(self) -> None:
        self.way = Way.HELD_DELTAS
        self._stalls = Counter[Series]()  # since the last progress

    def stalled(self, series: Series, *, has_snapshots: bool) -> bool:
        """Returns whether the worker can do without what its relays lack."""
        self._stalls[series] += has_snapshots or self.way is Way.SNAPSHOTS
        if self.way is Way.HELD_DELTAS and self._stalls[series] >= _STALLS_BEFORE_SNAPSHOTS:
            self._turn(Way.SNAPSHOTS)
        elif self.way is Way.SNAPSHOTS and self._stalls[series] >= _STALLS_BEFORE_ANY_DELTAS:
            self._turn(Way.ANY_DELTAS)
            return True  # It is leaving that series.
        return self.way is Way.SNAPSHOTS or (self.way is Way.HELD_DELTAS and has_snapshots)

    def delivered(self, item: Item) -> None:
        """As in the scheduler, a later version is no progress."""
        for series in list(self._stalls):
            if is_compacted(item) or attempt_of(item).version <= series.version:
                del self._stalls[series]

    def snapshots_are_slow(self) -> None:
        self._turn(Way.ANY_DELTAS)

    def swapped(self) -> None:
        self._turn(Way.HELD_DELTAS)

    def _turn(self, way: Way) -> None:
        self.way = way
        self._stalls.clear()
