"""When each stage of the last few versions ended, for the worker's reports."""

from weightrelay.io.recent import Recent
from weightrelay.io.tasks import now_s
from weightrelay.protocol.reports import Condition, Report

_VERSIONS = 8


class Timeline:
    def __init__(self) -> None:
        self._ended_at_s = Recent[int, dict[str, float]](_VERSIONS)
        self._feeders = Recent[int, str](_VERSIONS)
        self.told_version = 0

    def mark(self, version: int, stage: str) -> None:
        """Only the first time counts: a version that is mended is built and loaded again."""
        self._of(version).setdefault(stage, now_s())

    def mark_received(self, version: int, feeder: str) -> None:
        """Here the last counts, but for what peers ask for after the swap."""
        if "build" not in self._of(version):
            self._of(version)["receive"], self._feeders[version] = now_s(), feeder

    def report(self, condition: Condition) -> Report:
        ended_at_s, now = self._ended_at_s.get(condition.version, {}), now_s()
        ago_s = {stage: now - at_s for stage, at_s in ended_at_s.items()}
        return Report(condition, ago_s, self._feeders.get(condition.version), self.told_version)

    def _of(self, version: int) -> dict[str, float]:
        if version not in self._ended_at_s:
            self._ended_at_s[version] = {}
        return self._ended_at_s[version]
