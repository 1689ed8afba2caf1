"""Where a version's time went, from the call of `publish` to the last worker's first answer.

The stages are the nodes' own word, as `weightrelay explain` shows them. The two that a client can
see, the return of `publish` and that answer, are timed by the harness.
"""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Mapping

from benchmarks.fleet.run import Round
from weightrelay.monitor.history import VersionRecord

Timeline = dict[str, float]  # when each stage ended, in seconds since the call, earliest first


def of_round(done: Round, record: VersionRecord | None) -> Timeline:
    published = done.published
    told = {stage.name: stage.ended_s for stage in record.stages} if record else {}
    seen = {"return": published.returned_at - published.called_at, "answer": done.time_to_fleet_s}
    return _in_order(told | seen)


def median(timelines: Iterable[Timeline]) -> Timeline:
    ends_s = defaultdict[str, list[float]](list)
    for timeline in timelines:
        for stage, ended_s in timeline.items():
            ends_s[stage].append(ended_s)
    return _in_order({stage: statistics.median(each) for stage, each in ends_s.items()})


def describe(timeline: Timeline) -> str:
    return ", ".join(f"{stage} {ended_s:.2f}" for stage, ended_s in timeline.items())


def _in_order(ends_s: Mapping[str, float]) -> Timeline:
    return dict(sorted(ends_s.items(), key=lambda pair: pair[1]))
