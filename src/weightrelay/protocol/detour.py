"""This module decides how a lagging worker catches up if its region has lost the deltas it needs.

Those deltas would have to cross the link again, although the worker's peers hold the head. So the
worker tries three ways in order:

1. It asks its relays only for the deltas that they already hold.
2. If the relays hold none, or send nothing, it copies its peers' snapshots, as a new worker does.
3. Peers may lie, and the worker's NIC may be slow. If the copy would miss the 90 s deadline for
   catching up, the worker has the relays download the deltas after all.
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


# A relay that held the deltas would have rescued the worker (`Tracker.rescue`) one stall earlier.
_STALLS_BEFORE_SNAPSHOTS = RESCUE_STALLS + 2
_STALLS_BEFORE_ANY_DELTAS = 2
# The stalls and the snapshots may take this much of the 90 s. Waking and the swap need the rest.
_DUE_S = 83.0


class Detour:
    def __init__(self) -> None:
        self.way = Way.HELD_DELTAS
        self._stalls = Counter[Series]()  # counted since the last progress
        self._all_stalls = Counter[Series]()  # counted since the last change of way
        self._lacking: dict[str, Series] = {}  # the series that each relay last said that it lacks
        self.fill_s = _DUE_S  # the time left for snapshots when the worker turns to them

    def stalled(self, series: Series, *, has_snapshots: bool) -> bool:
        """Counts a stall, and returns whether the worker can do without what its relays lack."""
        self._all_stalls[series] += 1
        self._stalls[series] += has_snapshots or self.way is Way.SNAPSHOTS
        if self.way is Way.HELD_DELTAS and self._stalls[series] >= _STALLS_BEFORE_SNAPSHOTS:
            self._take_snapshots(series)
        elif self.way is Way.SNAPSHOTS and self._stalls[series] >= _STALLS_BEFORE_ANY_DELTAS:
            self._turn(Way.ANY_DELTAS)
            return True  # The worker is abandoning that series.
        return self.way is Way.SNAPSHOTS or (self.way is Way.HELD_DELTAS and has_snapshots)

    def lacking(self, relay: str, series: Series, relays: Collection[str]) -> None:
        """Notes that a relay lacks a series. `relays` are all the worker's connected relays."""
        if self.way is Way.HELD_DELTAS and self._stalls[series]:
            self._lacking[relay] = series
            if all(self._lacking.get(it) == series for it in relays):
                self._take_snapshots(series)

    def delivered(self, item: Item) -> None:
        """Resets the stall counts. As in the scheduler, a later delta doesn't count as progress."""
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
