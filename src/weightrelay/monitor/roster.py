"""What is known of one region's workers: their relays' word, or failing that their own."""

from collections import Counter
from collections.abc import Sequence

from msgspec.structs import asdict

from weightrelay.config import Node
from weightrelay.errors import WeightRelayError
from weightrelay.monitor.fleet import JOINING_S, WORKER_STATES, WorkerReport
from weightrelay.monitor.questions import OtherWorker
from weightrelay.protocol.reports import (
    RESTARTING,
    SILENT_S,
    UNKNOWN_SILENCE_S,
    Condition,
    RegistryReport,
    Row,
)

_MOST_SILENT_ASKED = 64
_RETURN_S = 10  # For so long after its goodbye, a worker may just be between a stop and a start.
_ASKED_WITHOUT_RELAY = 4  # The region is probably cut off, so a sample will do.


class Roster:
    """The workers that are `listed` in the configuration, and those in the relays' registries."""

    def __init__(self, listed: Sequence[Node], calls: Sequence[RegistryReport]) -> None:
        self.listed = {node.name: node.address for node in listed}
        rows = [row for call in calls for row in call.rows]
        self.rows = _by_name(rows)
        self._failures = _failures(rows)
        self._witnessed = {*self.listed, *(it.condition.name for it in rows if not it.is_hearsay)}
        self.addresses = self.listed | {name: row.address for name, row in self.rows.items()}
        self._relays_are_new = bool(calls) and all(call.running_s < JOINING_S for call in calls)

    def to_ask(self, has_relay: bool) -> list[str]:
        """Those for whom no relay can speak."""
        rows = self.rows
        silent = [name for name, row in rows.items() if _is_silent(row)]
        unheard = [name for name in self.listed if name not in rows or _has_left(rows[name])]
        sample = unheard if has_relay else unheard[:_ASKED_WITHOUT_RELAY]
        return [*silent[-_MOST_SILENT_ASKED:], *sample]

    def count_just_stopped(self) -> int:
        return sum(_has_left(row) and row.silent_s < _RETURN_S for row in self.rows.values())

    def has_joined_as_another(self, name: str, said: Condition | WeightRelayError | None) -> bool:
        """A unit starts a worker under its host's name, whatever the configuration lists it as."""
        return isinstance(said, OtherWorker) and name not in self.rows and said.name in self.rows

    def report(
        self, name: str, said: Condition | WeightRelayError | None, lease_s: float
    ) -> WorkerReport:
        """`said` is the worker's own answer, or why it gave none, or None if it wasn't asked."""
        row = self.rows.get(name)
        condition = said if isinstance(said, Condition) else row.condition if row else None
        if condition is None:
            if said is None:
                return WorkerReport(name=name, state="unknown", reason="none of its relays answers")
            state = "unknown" if self._relays_are_new else "unreachable"
            return WorkerReport(name=name, state=state, reason=f"no relay speaks for it: {said}")
        report = WorkerReport(**asdict(condition))
        if report.state == RESTARTING:
            report.state, report.reason = "draining", "it is being restarted"
        if report.state not in WORKER_STATES:
            report.state = "unknown"
        if row and report.state == "starting":  # Its relay also counts its earlier tries.
            report.connected_s = max(report.connected_s, row.condition.connected_s)
        if row and row.condition.version == report.version:
            report.took_s, report.slowest = row.took_s, row.slowest
        limit_s = SILENT_S if said else lease_s
        if row and condition is row.condition and row.silent_s >= limit_s and not _has_left(row):
            report.state, report.staging = "unreachable", False
            is_timed = row.silent_s < UNKNOWN_SILENCE_S
            silence = f"for {row.silent_s} s" if is_timed else "since its relay restarted"
            if is_timed:  # A relay saves a row as the worker joins, and not as its state changes.
                report.last_state = condition.state
            if report.last_state == RESTARTING:
                silence += ", and not back from a restart"
            report.reason = f"silent {silence}" + (f": {said}" if said else "")
        is_out = condition.state == RESTARTING or report.state in ("starting", "unreachable")
        if is_out and (failure := self._failures.get(name)):
            report.reason = f"it last failed with: {failure}; {report.reason or report.state}"
        if not isinstance(said, Condition) and condition.name not in self._witnessed:
            report.is_hearsay = True
            report.reason = f"by hearsay, {report.reason or report.state}"
        return report


def _by_name(rows: list[Row]) -> dict[str, Row]:
    """A worker may have come back at another address. If both speak, or ever spoke at once, they
    are two that share a name, and are shown as NAME@ADDRESS."""
    latest_last = sorted(rows, key=_recency)
    named = {row.condition.name: row for row in latest_last}
    latest = {(row.condition.name, row.address): row for row in latest_last}
    marked = {(row.condition.name, row.address) for row in rows if row.has_namesake}
    present = {
        key: row
        for key, row in latest.items()
        if is_heard(row) or (key in marked and _is_silent(row))
    }
    named |= {name: row for (name, at), row in present.items() if (name, at) in marked}
    counts = Counter(name for name, _ in present)
    twins = {f"{name}@{at}": row for (name, at), row in present.items() if counts[name] > 1}
    return {name: row for name, row in named.items() if counts[name] < 2} | twins


def _failures(rows: list[Row]) -> dict[str, str | None]:
    """Finds why each worker last failed, unless it has since served, perhaps at another relay."""
    telling = (it for it in rows if it.failure or it.condition.state == "serving")
    oldest_first = sorted(telling, key=lambda it: (-it.silent_s, bool(it.failure)))
    return {row.condition.name: row.failure for row in oldest_first}


def _has_left(row: Row) -> bool:
    return row.condition.state == "stopped"


def _is_silent(row: Row) -> bool:
    return not is_heard(row) and not _has_left(row)


def is_heard(row: Row) -> bool:
    return row.silent_s < SILENT_S and not _has_left(row)


def _recency(row: Row) -> tuple[int, bool, bool, int]:
    """A worker that has changed relays is in both registries. Silences are in whole seconds, so a
    goodbye may tie with the last question before it."""
    is_goodbye = _has_left(row) or row.condition.state == RESTARTING
    return -row.silent_s, is_heard(row), is_goodbye, row.condition.version
