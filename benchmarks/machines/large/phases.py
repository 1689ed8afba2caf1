"""Says when the machines finished each phase of a delta, what they did until then, and which were
last. journal/where-the-time-goes.md explains the figures."""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

from benchmarks.machines.large.activity import Sample

_CORE_STATES = ("user_s", "kernel_s", "stolen_s", "idle_s")
_STATES = ("computing", "on_disk", "sending", "waiting")
_FULL_LOOP = 0.9


@dataclass(frozen=True)
class Phase:
    """One phase of one version. Times are by the common clock."""

    called_at: float
    ended_at: dict[str, float]  # by node
    samples: dict[str, list[Sample]]  # by node

    def time_s(self, share: float) -> float:
        """Returns the time from the call until that share of the nodes had finished."""
        return percentile(self.ended_at.values(), share) - self.called_at

    @property
    def last(self) -> str:
        return max(self.ended_at, key=self.ended_at.__getitem__)

    def intervals(self, node: str, share: float) -> list[tuple[Sample, Sample]]:
        """Returns the node's samples in pairs, until it or that share of the nodes had finished."""
        until = min(self.ended_at[node], self.called_at + self.time_s(share))
        pairs = pairwise(self.samples.get(node, []))
        return [it for it in pairs if self.called_at <= (it[0].at + it[1].at) / 2 <= until]


def percentile(values: Iterable[float], share: float) -> float:
    """Returns the least value that at least `share` of the values don't exceed."""
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def figures(versions: Sequence[Phase]) -> dict[str, Any]:
    """Sums up one phase over several versions. The times are medians."""
    shares = {"half_s": 0.5, "ninety_s": 0.9, "last_s": 1.0}
    until_ninety = (
        pair for it in versions for node in it.ended_at for pair in it.intervals(node, 0.9)
    )
    return {
        **{key: statistics.median(it.time_s(s) for it in versions) for key, s in shares.items()},
        "until_ninety": _activity(until_ninety),
        "last_nodes": Counter(it.last for it in versions),
        "last_node": _activity(pair for it in versions for pair in it.intervals(it.last, 1.0)),
    }


def _activity(intervals: Iterable[tuple[Sample, Sample]]) -> dict[str, float]:
    """Returns the share of the time in each state, and the share of the cores' time in each use."""
    wall = dict.fromkeys((*_STATES, "loop"), 0.0)
    cores = dict.fromkeys(_CORE_STATES, 0.0)
    for before, after in intervals:
        spent = {key: getattr(after, key) - getattr(before, key) for key in _CORE_STATES}
        length_s, loop_s = after.at - before.at, after.loop_s - before.loop_s
        if spent["idle_s"] < sum(spent.values()) / 2 or loop_s > _FULL_LOOP * length_s:
            state = "computing"
        else:
            state = "on_disk" if after.is_on_disk else "sending" if after.is_sending else "waiting"
        wall[state] += length_s
        wall["loop"] += loop_s
        cores = {key: cores[key] + spent[key] for key in cores}
    wall_s, cores_s = sum(wall[it] for it in _STATES) or math.nan, sum(cores.values()) or math.nan
    return {key: it / wall_s for key, it in wall.items()} | {
        f"cores_{key.removesuffix('_s')}": it / cores_s for key, it in cores.items()
    }
