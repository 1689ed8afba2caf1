"""This module computes how long each version took to reach a relay's workers, from their
reports."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.reports import HISTORY_VERSIONS, Condition, Report, Spread, Spreads
from weightrelay.relay.head_watcher import HeadWatcher
from weightrelay.relay.traffic import Traffic
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.storage.history import VersionHistory, check_asker, packed


@dataclass(slots=True)
class Timed:
    """This holds what a worker has reported, and when."""

    report: Report  # This is the first report that named the worker's current version.
    reported_at_s: float
    condition: Condition  # This is the latest condition.
    connected_at_s: float = field(default=0.0, kw_only=True)
    # This is when the worker first served, and is infinite until then.
    started_at_s: float = field(default=-math.inf, kw_only=True)

    def ended_s(self, since_s: float = 0.0) -> dict[str, float]:
        """Returns when each stage ended, counted from `since_s` on the relay's clock."""
        at_s = self.reported_at_s - since_s
        return {stage: at_s - ago_s for stage, ago_s in self.report.ago_s.items()}


class VersionTimes:
    def __init__(self, folder: Path, watcher: HeadWatcher, traffic: Traffic) -> None:
        self._watcher, self._traffic = watcher, traffic
        # These times are on this relay's clock, since its estimate of the commit time may improve.
        # The times in the history's copies count from the commit.
        self._open = Recent[int, Spread](HISTORY_VERSIONS)
        self.history = VersionHistory(folder, Spread)

    async def follow(self) -> None:
        """Opens a spread for each new version, and keeps the history's copies up to date."""
        watcher = self._watcher
        newest = max(self._open, default=watcher.first_version)
        for version in sorted(watcher.committed_at_s):
            if newest < version <= watcher.state.version:
                self._open[version] = Spread(
                    version, relay_s={"tell": now_s()}, origin=watcher.state.origin
                )
        known = watcher.state, dict(watcher.committed_at_s)
        for spread in list(self._open.values())[-1 - MAX_BEHIND :]:  # Older times are settled.
            self._record(spread)
        await watcher.changes.until(lambda: (watcher.state, watcher.committed_at_s) != known)

    def answer(self, request: web.Request, connected: Sequence[Timed]) -> web.Response:
        """Answers a request for the history, given the workers that are connected now."""
        check_asker(request, self._watcher.state)
        oldest = min((it.condition.version for it in connected), default=math.inf)
        waiting = {
            version: sum(self._is_owed(entry, version) for entry in connected)
            for version in self._open
            if version > oldest
        }
        spreads, state = self.history.asked_for(request), self._watcher.state
        return packed(Spreads(spreads, waiting, state.version, len(connected), state.origin))

    def note_served(self, entry: Timed, counted_version: int) -> None:
        """Records that a worker serves a version, which also counts for the versions it skipped."""
        ended_at_s, served = entry.ended_s(), entry.condition.version
        for version, spread in self._open.items():
            is_new = counted_version < version <= served
            if is_new and ended_at_s and self.is_timed(entry, version):
                spread.workers += 1
                if max(ended_at_s.values()) > spread.served_s:
                    spread.last_worker, spread.sender = entry.condition.name, entry.report.sender
                    spread.worker_s = ended_at_s
                self._record(spread)

    def is_timed(self, entry: Timed, version: int) -> bool:
        """Returns whether a worker's time counts, because it was up by the version's commit.

        For version 1 it need only have connected, since no worker can start serving earlier.
        """
        since_s = max(entry.connected_at_s, entry.started_at_s if version > 1 else -math.inf)
        return since_s <= self._watcher.committed_at_s.get(version, -math.inf)

    def _is_owed(self, entry: Timed, version: int) -> bool:
        return entry.condition.version < version and self.is_timed(entry, version)

    def _record(self, spread: Spread) -> None:
        if (committed_at_s := self._watcher.committed_at_s.get(spread.version)) is None:
            return
        spread.link_bytes, crossed_at_s = self._traffic.crossed(spread.version)
        # Bytes that crossed later were for new workers.
        if spread.link_bytes and crossed_at_s <= spread.served_s:
            spread.relay_s["cross"] = crossed_at_s
        relay_s, worker_s = (
            {stage: round(at_s - committed_at_s, 4) for stage, at_s in times.items()}
            for times in (spread.relay_s, spread.worker_s)
        )
        self.history.put(replace(spread, relay_s=relay_s, worker_s=worker_s))
