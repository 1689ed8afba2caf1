"""This module describes the process that holds a fence. It is for people: no commit depends on it.

Nothing here distinguishes a publisher that has died from a publisher that is in a long step or is
partitioned. Finding out would delay every restart, so the record says only whether the holder has
closed.
"""

import msgspec

from weightrelay.protocol.manifest import Natural
from weightrelay.protocol.reports import Text


class Holder(msgspec.Struct, frozen=True):
    host: Text
    process: Natural
    version: Natural = 0  # the last version that the holder published
    # This is when the holder last published, or else opened, by its own host's wall clock.
    active_at_s: Natural = 0
    has_closed: bool = False
    # This is the step of `version`, in case that version's manifest is lost.
    step: int | msgspec.UnsetType = msgspec.UNSET

    def describe(self, time_of_day_s: int) -> str:
        ago = f"{max(time_of_day_s - self.active_at_s, 0):,} s ago"
        who = f"process {self.process} on {self.host}"
        if self.version:
            return f"{who}, whose last version is {self.version}, from {ago}"
        return f"{who}, which opened {ago} and has published nothing"
