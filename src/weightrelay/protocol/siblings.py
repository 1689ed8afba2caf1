"""This module tracks a relay's *siblings*, the other relays of its region, and which it trusts.

A sibling *claims* the items that it holds or has requested, and `crossing.py` doesn't request a
trusted sibling's claims over the link. The module does no I/O and reads no clock.
"""

from collections.abc import Collection, Iterable, Mapping
from enum import Enum

from weightrelay.protocol.announcements import Announcement, ItemSet, Series, unpack
from weightrelay.protocol.sources import SERVER, Source, Table, union


class Sibling(Enum):
    """A relay sees each sibling in one of these states. `relay/link.py` gathers the evidence.

    UP -> DOWN      It has missed its heartbeats, or can't be reached.
    DOWN -> PARTED  Its notes come through the stores. It is DOWN again when they stop.
    -> UP           It is heard again.
    -> DISTRUSTED   Its claims have caused two stalls in a row, or one while it was PARTED. That
                    ends after two minutes, or if it is heard and this relay has caught up, or if it
                    comes back within reach.
    UP <-> SLOW     It says that its NIC is too slow to pass pieces on, or that it no longer is.
    """

    UP = "is heard directly, owns a share, and is believed"
    PARTED = "is heard only through the stores, and is believed"
    DISTRUSTED = "may be using the link, but owns no share and is not believed"
    SLOW = "is heard, but owns no share, and what it holds is not counted on"
    DOWN = "is not heard at all"

    @classmethod
    def of(
        cls, *, is_heard: bool, sends_notes: bool, is_distrusted: bool, is_slow: bool
    ) -> "Sibling":
        if not (is_heard or sends_notes):
            return cls.DOWN
        if is_slow:
            return cls.SLOW
        if is_distrusted:
            return cls.DISTRUSTED
        return cls.UP if is_heard else cls.PARTED

    @property
    def is_believed(self) -> bool:
        return self in (Sibling.UP, Sibling.PARTED)


class Siblings:
    def __init__(self, table: Table) -> None:
        self._table, self._wants = table, table.wants
        self._parted: dict[str, Source] = {}  # what each parted sibling's notes announce
        self.distrusted: Collection[str] = ()
        self.slow: Collection[str] = ()

    def parted(self, relays: Mapping[str, Iterable[Announcement]]) -> None:
        """Sets the siblings that are up but partitioned from this relay, and their announcements.
        Their claims to manifests are ignored, because this relay needs its own copy of a manifest.
        """
        self._parted = {name: Source(name, SERVER) for name in relays}
        for name, relay in self._parted.items():
            for it in relays[name]:
                relay.announced[it.series] |= unpack(it.held) & ~1
                relay.crossing[it.series] |= unpack(it.crossing) & ~1

    def fell_silent(self, name: str) -> None:
        """Drops the requests of a sibling that has missed heartbeats, so others take over."""
        self._table.sources[name].crossing = ItemSet()
        self._table.sources[name].silent_ticks += 1

    def claimants(self, series: Series) -> list[str]:
        """Returns the siblings that claim any wanted item of this series."""
        bits = self._wants[series].bits if series in self._wants else 0
        siblings = self.believed()
        return [it.name for it in siblings if bits & (it.announced[series] | it.crossing[series])]

    def believed(self) -> list[Source]:
        """Returns the siblings whose claims count. A sibling that is merely overdue still counts.

        The items that a failed sibling held count for one more tick, in which `Prefetcher` drops
        whole versions.
        """
        known = *self._table.in_region(), *self._parted.values()
        return [it for it in known if self._state_of(it).is_believed]

    def _state_of(self, sibling: Source) -> Sibling:
        is_noted = self._parted.get(sibling.name) is sibling
        return Sibling.of(
            is_heard=not is_noted and not sibling.refusals and sibling.silent_ticks < 2,
            sends_notes=is_noted,
            is_distrusted=sibling.name in self.distrusted,
            is_slow=sibling.name in self.slow,
        )

    def owed_by_slow(self, series: Series) -> int:
        slow = (it for it in self._table.in_region() if it.name in self.slow)
        return union([it.requested[series] for it in slow])

    def taken(self, series: Series) -> int:
        """Returns the items that a trusted sibling holds or has requested."""
        return union([it.announced[series] | it.crossing[series] for it in self.believed()])

    def next_requests_of(self, sibling: Source) -> int:
        """Estimates how many requests a sibling may make before this relay hears of them. That is
        one for each open request, and one for each piece that its announcements may queue behind.
        """
        count = sum((sibling.crossing[it] & w.bits).bit_count() for it, w in self._wants.items())
        return count and count + sibling.owed
