"""How a worker that is far behind catches up, if its region has lost the deltas that it lacks.

Those would have to cross the link again, although its peers hold the head. So it first asks its
relays only for what they hold. If they have none of it, or that brings nothing, it takes its peers'
snapshots, as a new worker does. Peers may lie, and its NIC may be slow, so if that would miss the
90 s, it has the deltas fetched after all.
"""

from collections import Counter
from collections.abc import Collection
from enum import Enum

from weightrelay.codec.piece import Item, attempt_of, is_compacted
from weightrelay.protocol.announcements import Series
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.tracker import RESCUE_STALLS


class Way(Enum):
    HELD_DELTAS = "by deltas that the region holds"
    SNAPSHOTS = "by its peers' snapshots"
    ANY_DELTAS = "by deltas, which may have to cross the link"


# A relay that held the deltas would have rescued the worker at the stall before.
_STALLS_BEFORE_SNAPSHOTS = RESCUE_STALLS + 2
_STALLS_BEFORE_ANY_DELTAS = 2
_DUE_S = 83.0  # of the 90, for its stalls and its snapshots. Waking and the swap need the rest.


class Detour:
    def __init__(self) -> None:
        self.way = Way.HELD_DELTAS
        self._stalls = Counter[Series]()  # since the last progress
        self._all_stalls = Counter[Series]()  # since the last turn, whatever came between them
        self._lacking: dict[str, Series] = {}  # by relay: what it has last said that it lacks
        self.fill_s = _DUE_S  # that is left for the snapshots, when it turns to them

    def stalled(self, series: Series, *, has_snapshots: bool) -> bool:
        """Returns whether the worker can do without what its relays lack."""
        self._all_stalls[series] += 1
        self._stalls[series] += has_snapshots or self.way is Way.SNAPSHOTS
        if self.way is Way.HELD_DELTAS and self._stalls[series] >= _STALLS_BEFORE_SNAPSHOTS:
            self._take_snapshots(series)
        elif self.way is Way.SNAPSHOTS and self._stalls[series] >= _STALLS_BEFORE_ANY_DELTAS:
            self._turn(Way.ANY_DELTAS)
            return True  # It is leaving that series.
        return self.way is Way.SNAPSHOTS or (self.way is Way.HELD_DELTAS and has_snapshots)

    def lacking(self, relay: str, series: Series, relays: Collection[str]) -> None:
        """`relays` are all that the worker is connected to."""
        if self.way is Way.HELD_DELTAS and self._stalls[series]:
            self._lacking[relay] = series
            if all(self._lacking.get(it) == series for it in relays):
                self._take_snapshots(series)

    def delivered(self, item: Item) -> None:
        """As in the scheduler, a later version is no progress."""
        for series in list(self._stalls):
            if is_compacted(item) or attempt_of(item).version <= series.version:
                del self._stalls[series]

    def snapshots_are_slow(self) -> None:
        self._turn(Way.ANY_DELTAS)

    def swapped(self) -> None:
        self._turn(Way.HELD_DELTAS)

    def _take_snapshots(self, series: Series) -> None:
        self.fill_s = _DUE_S - TIMING.stall_s * self._all_stalls[series]
        self._turn(Way.SNAPSHOTS)

    def _turn(self, way: Way) -> None:
        self.way = way
        self._stalls.clear()
        self._all_stalls.clear()
        self._lacking.clear()
