"""This module records when each stage of the last few versions ended, for the worker's reports."""

import contextlib
from collections.abc import Iterator

from weightrelay.errors import Declined, Unavailable
from weightrelay.protocol.reports import Condition, Report
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent

_VERSIONS = 8


class Timeline:
    def __init__(self) -> None:
        self._ended_at_s = Recent[int, dict[str, float]](_VERSIONS)
        self._senders = Recent[int, str](_VERSIONS)
        self._told_version = 0
        self._connected_at_s = now_s()

    @property
    def connected_s(self) -> int:
        return int(now_s() - self._connected_at_s)

    def mark_connected(self) -> None:
        """Records that the worker has joined, or is back after being cut off."""
        self._connected_at_s = now_s()

    def mark(self, version: int, stage: str) -> None:
        """Records a stage's first end only, since a repaired version is built and loaded again."""
        self._of(version).setdefault(stage, now_s())

    def mark_received(self, version: int, sender: str) -> None:
        """Records a piece's arrival. Pieces that come after the swap are only for peers."""
        if "build" not in self._of(version):
            self.mark(version, "first")
            self._of(version)["receive"], self._senders[version] = now_s(), sender

    def has_received(self, version: int) -> bool:
        """Returns whether any piece of the version has arrived."""
        return version in self._senders

    def since_s(self, version: int, stage: str) -> float:
        """Returns the time since a stage ended, or exactly 0 if it has not ended."""
        ended_at_s = self._ended_at_s.get(version, {}).get(stage)
        return 0.0 if ended_at_s is None else now_s() - ended_at_s

    @contextlib.contextmanager
    def reporting(self, condition: Condition) -> Iterator[Report]:
        """Yields a report. Only the first relay to be told counts a version, unless it is down."""
        version, told_version = condition.version, self._told_version
        ago_s = {stage: now_s() - at_s for stage, at_s in self._ended_at_s.get(version, {}).items()}
        self._told_version = version
        try:
            yield Report(condition, ago_s, self._senders.get(version), told_version)
        except Unavailable as error:
            if not isinstance(error, Declined):
                self._told_version = told_version
            raise

    def _of(self, version: int) -> dict[str, float]:
        if version not in self._ended_at_s:
            self._ended_at_s[version] = {}
        return self._ended_at_s[version]
