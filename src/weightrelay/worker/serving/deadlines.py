"""This module divides the 30 s in which a version is due between the waits before its load."""

import math

from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.serving.turns import LEAST_CUT_S

_DUE_S = 30.0
_MOST_DUE = 7  # With commits 5 s apart, this many versions can be within their deadlines.
# This caps a cut even if no version seems due. A version may yet come, and the last load's time may
# have included the engine's start.
_LONGEST_CUT_S = 8.0
_LEAST_CATCH_UP_S = 1.0
_BUILD_SLACK_S = 2.0  # This allows for hearing of a version late, and for a slower build.
# Each wait may take this share of the time until the load must begin. The rest is for the next
# wait, for hearing of a version late, and for a load that is slower than the last.
_DRAIN_SHARE, _CUT_SHARE, _CATCH_UP_SHARE = 0.3, 0.6, 0.9


class Deadlines:
    """This class computes one engine's time limits. Its loader updates the public fields."""

    def __init__(self, drain_s: float, watcher: HeadWatcher, buffers: Buffers) -> None:
        self._drain_s, self._watcher, self._buffers = drain_s, watcher, buffers
        self.version = 0  # This is the engine's version.
        self.load_s = 0.0  # This is how long the last load took.
        self.pinned_drain_s = 0.0  # This is the last drain's length, if it pinned the buffer.
        self.shares_buffer = False  # This is true if other engines use the same buffer.

    def catch_up_s(self) -> float:
        """Returns how long a load may wait for the builder, which the last pin may have held up.

        Reaching the head saves a load and a drain, so the builder gets as long as one of those,
        unless a version that it has already built is due.
        """
        saves_s = max(self.load_s, self.pinned_drain_s, _LEAST_CATCH_UP_S)
        spare_s = self._time_to_spare_s(self._buffers.version)
        return min(saves_s, self._drain_s, _CATCH_UP_SHARE * spare_s)

    def drain_s(self, coming: int | None) -> float:
        """Returns how long running requests may delay the load of the `coming` version.

        A version that came during a load has used up some of its 30 s. The drain is shortened if
        that lets it be in time, but lasts until `drain_s` after the old version was replaced.
        """
        if coming is None:
            return self._drain_s
        since_s = self._watcher.timeline.since_s
        owed_s = self._drain_s - since_s(coming, "build")
        allowed_s = _DRAIN_SHARE * self._time_to_spare_s(coming)
        unserved = self._unserved(coming)
        was_held_up = self._buffers.is_single and any(since_s(it, "drain") for it in unserved)
        if was_held_up or self.shares_buffer:
            # The last load delayed the build, or this drain may delay other engines. With the
            # fastest trainer, the host would be too far behind one lease after the next commit.
            replaced_s = max(since_s(it, "hear") for it in unserved)
            owed_s, read = self._drain_s - replaced_s, self._watcher.read
            if read and (fresh_s := read.lease_s - replaced_s - self.load_s) > 0:
                allowed_s = min(allowed_s, _DRAIN_SHARE * fresh_s)
        return min(self._drain_s, max(owed_s, allowed_s))

    def skip_s(self, coming: int) -> float:
        """Returns how long to wait for a newer version in place of the `coming` one, or 0.

        With one buffer, a newer version is built only after this load. It is worth skipping to if
        it would then be late, and if the coming version can afford to wait for its build.
        """
        if self._watcher.version <= coming or self.shares_buffer:
            return 0.0
        since_s, build_s = self._watcher.timeline.since_s, self._build_s(coming)
        needs_s = since_s(coming + 1, "hear") + build_s + 2 * self.load_s
        patience_s = min(self._drain_s, _CATCH_UP_SHARE * self._time_to_spare_s(coming))
        return patience_s if needs_s > _CATCH_UP_SHARE * _DUE_S and build_s < patience_s else 0.0

    def is_build_due(self) -> bool:
        """Returns whether the next build must begin now, for this engine to load it in time."""
        spare_s = self._time_to_spare_s(self._watcher.version)
        return spare_s < self._build_s(self.version) + _BUILD_SLACK_S

    def cut_s(self) -> float:
        """Returns how long the engine may take to answer the requests that are cut now."""
        spare_s = self._time_to_spare_s(self._watcher.version)
        return max(LEAST_CUT_S, min(_CUT_SHARE * spare_s, _LONGEST_CUT_S))

    def _build_s(self, version: int) -> float:
        """Returns how long that version's build took, once it had the buffer."""
        since_s = self._watcher.timeline.since_s
        return (since_s(version, "drain") or since_s(version, "hear")) - since_s(version, "build")

    def _time_to_spare_s(self, newest: int) -> float:
        """Returns the time until a load must begin, for the oldest version that can still be in
        time. Hurrying for a version that can't would only keep a slow engine from serving
        anybody."""
        ages_s = (self._watcher.timeline.since_s(it, "hear") for it in self._unserved(newest))
        spares_s = (_DUE_S - age_s - self.load_s for age_s in ages_s)
        return min((it for it in spares_s if it > 0), default=math.inf)

    def _unserved(self, newest: int) -> range:
        return range(self.version + 1, newest + 1)[-_MOST_DUE:]
