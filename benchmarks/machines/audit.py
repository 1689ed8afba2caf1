"""The records of a run, on one clock, and whether anything in them is wrong."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from benchmarks.machines.clock import UNREAD_S
from benchmarks.machines.records import (
    LONG_PROMPT,
    Answered,
    Called,
    Checked,
    Counted,
    Long,
    Published,
    Record,
    Spell,
    Started,
)
from weightrelay.protocol.freshness import MAX_BEHIND


class Records:
    def __init__(self, records: Iterable[Record]) -> None:
        self.published: dict[int, Published] = {}
        self.calls: dict[int, list[Called]] = defaultdict(list)  # by step
        # The rest are by node, oldest first.
        self.started: dict[str, Started] = {}
        self.answers: dict[str, list[Answered]] = defaultdict(list)
        self.spells: dict[str, list[Spell]] = defaultdict(list)
        self.longs: dict[str, list[Long]] = defaultdict(list)
        self.checks: dict[str, list[Checked]] = defaultdict(list)
        self.counts: dict[str, list[Counted]] = defaultdict(list)
        for record in records:
            match record:
                case Published():
                    self.published[record.version] = record
                case Called():
                    self.calls[record.step].append(record)
                case Started():
                    self.started[record.node] = record
                case Answered():
                    self.answers[record.node].append(record)
                case Spell():
                    self.spells[record.node].append(record)
                case Long():
                    self.longs[record.node].append(record)
                case Checked():
                    self.checks[record.node].append(record)
                case Counted():
                    self.counts[record.node].append(record)

    def called_at(self, version: int) -> float:
        return self.published[version].called_at + self.published[version].offset.seconds

    def offset_s(self, worker: str, version: int) -> float:
        """From the best of the readings nearest to that version."""
        read = [check for check in self.checks[worker] if check.offset.error_s < UNREAD_S]
        near = sorted(read, key=lambda check: abs(check.version - version))[:3]
        return min(near, key=lambda check: check.offset.error_s).offset.seconds if near else 0.0

    def served_at(self, worker: str, version: int) -> float:
        """That version or a later one. A worker that never did took for ever."""
        answer = next((a for a in self.answers[worker] if a.version >= version), None)
        return answer.at + self.offset_s(worker, version) if answer else math.inf

    def rollouts(self, workers: Iterable[str], since: float, until: float) -> Counter[str]:
        outcomes = Counter[str]()
        for worker in workers:
            for spell in self.spells[worker]:
                outcomes[spell.outcome] += spell.count * (since <= spell.first_at < until)
            for long in self.longs[worker]:
                outcome = "long, finished" if long.finished else "long, unfinished"
                outcomes[outcome] += since <= long.at < until
        return outcomes

    def wrongs(self) -> dict[str, int]:
        """In everything that was recorded, whatever faults there were."""
        digests = {version: published.digest for version, published in self.published.items()}
        checks = [check for checks in self.checks.values() for check in checks]
        return {
            "wrong_answers": sum(map(self._wrong_answers, {*self.answers, *self.longs})),
            "wrong_buffers": sum(check.digest != digests.get(check.version) for check in checks),
            "wrong_calls": sum(self._is_wrong(c) for calls in self.calls.values() for c in calls),
            "too_far_behind": sum(self._is_old(s) for all_ in self.spells.values() for s in all_),
        }

    def _wrong_answers(self, worker: str) -> int:
        wrong = newest = 0
        for answer in self.answers[worker]:
            truth = self.published.get(answer.version)
            right = truth and (truth.hash, truth.tokens[answer.prompt])
            wrong += right != (answer.hash, answer.tokens) or answer.version < newest
            newest = max(newest, answer.version)
        for long in self.longs[worker]:
            truth = self.published.get(long.version)
            right = truth and (truth.hash, truth.tokens[LONG_PROMPT][: len(long.tokens)])
            wrong += right != (long.hash, long.tokens)
        return wrong

    def _is_wrong(self, call: Called) -> bool:
        if not call.version:
            return False
        truth = self.published.get(call.version.number)
        return not truth or truth.hash != call.version.hash

    def _is_old(self, spell: Spell) -> bool:
        """Its last rollout was sent after a `publish` that put it too far behind had returned."""
        if spell.version is None or not (by := self.published.get(spell.version + MAX_BEHIND + 1)):
            return False
        sent_at = spell.last_at + self.offset_s(spell.node, spell.version)
        return sent_at > by.returned_at + by.offset.seconds
