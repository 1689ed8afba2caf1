"""Who holds a fence, for people to read. It is advice: no commit depends on it.

Nothing here tells a publisher that has died from one that is in a long step, or cut off. Finding
out would hold up every restart, so a holder is only ever said to have closed or not.
"""

import msgspec

from weightrelay.protocol.manifest import Natural
from weightrelay.protocol.reports import Text


class Holder(msgspec.Struct, frozen=True):
    host: Text
    process: Natural
    version: Natural = 0  # the last that it published
    active_at_s: Natural = 0  # when it did that, or else opened, by its own host's time of day
    has_closed: bool = False
    step: int | msgspec.UnsetType = msgspec.UNSET  # of that version, in case its manifest is lost

    def describe(self, time_of_day_s: int) -> str:
        ago = f"{max(time_of_day_s - self.active_at_s, 0):,} s ago"
        who = f"process {self.process} on {self.host}"
        if self.version:
            return f"{who}, whose last version is {self.version}, from {ago}"
        return f"{who}, which opened {ago} and has published nothing"
