"""Split votes in etcd, which no fault asks for.

A round of an election takes up to 2 s, and the campaign's lease outlasts one. It can't outlast two,
so workers must then refuse. That is excused only where etcd's own logs show such a vote,
and only for the one lease that the first round had too.
"""

import re
import time
from datetime import datetime
from pathlib import Path

from tests.faults.history import Fault, Recorder, SplitVote, now, read

_ROUND_S = 2.0
_BECAME = re.compile(r'"ts":"([^"]+)".*"msg":"(\w+) became (candidate|leader) at term (\d+)"')


def split_votes(logs: str) -> list[float]:
    """When, by the wall clock, two members stood in a term that had no leader.

    A log that was lost or put back uses its terms again, so only lines of one round go together.
    """
    said = sorted(
        (datetime.fromisoformat(at).timestamp(), member, role, term)
        for at, member, role, term in _BECAME.findall(logs)
    )
    votes = []
    for at, _, _, term in said:
        same = [it for it in said if it[3] == term and abs(it[0] - at) <= _ROUND_S]
        is_won = any(role == "leader" for _, _, role, _ in same)
        if at == same[0][0] and len({member for _, member, _, _ in same}) > 1 and not is_won:
            votes.append(at)
    return sorted(set(votes))


def record_split_votes(folder: Path) -> None:
    """Those that came after the first fault."""
    path = folder / "harness.jsonl"
    logs = "".join(log.read_text(errors="replace") for log in folder.glob("logs/etcd-*.log"))
    faults, offset_s = read([path]).of(Fault), now() - time.time()
    with Recorder(path) as recorder:
        for at in (wall_s + offset_s for wall_s in split_votes(logs)):
            if faults and at > faults[0].at:
                recorder.write(SplitVote(at=at))
