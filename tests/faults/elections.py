"""Split votes in etcd, which no fault asks for.

A round of an election takes up to 2 s, and the campaign's lease outlasts one. It can't outlast two,
so workers must then refuse. That is excused only where etcd's own logs show such a vote.
"""

import re
import time
from collections import defaultdict
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path

from tests.faults.history import Fault, FaultStep, Recorder, new_id, now, read

_ROUND_S = 2.0
_BECAME = re.compile(r'"ts":"([^"]+)".*"msg":"(\w+) became (candidate|leader) at term (\d+)"')


def split_votes(logs: str) -> list[float]:
    """When, by the wall clock, two members stood in a term that had no leader."""
    stood: dict[str, dict[str, float]] = defaultdict(dict)
    won = set()
    for at, member, role, term in _BECAME.findall(logs):
        if role == "leader":
            won.add(term)
        else:
            stood[term][member] = datetime.fromisoformat(at).timestamp()
    return [min(it.values()) for term, it in stood.items() if len(it) > 1 and term not in won]


def record_split_votes(folder: Path, workers: Sequence[str]) -> None:
    """Those that came after the first fault, each for the one round that it adds."""
    path = folder / "harness.jsonl"
    logs = "".join(log.read_text(errors="replace") for log in folder.glob("logs/etcd-*.log"))
    faults, offset_s = read([path]).of(Fault), now() - time.time()
    with Recorder(path) as recorder:
        for at in (wall_s + offset_s for wall_s in split_votes(logs)):
            if faults and at > faults[0].at:
                recorder.write(fault := Fault(new_id(), "split_vote", [], workers, at=at))
                recorder.write(FaultStep(fault.fault, "healed", at=at + _ROUND_S))
