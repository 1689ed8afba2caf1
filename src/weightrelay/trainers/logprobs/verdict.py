"""Decides from the workers' gaps whether a few of them are at fault, or the whole setup."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from weightrelay.trainers.logprobs.gap import Gap
from weightrelay.trainers.logprobs.samples import UNKNOWN

# On the same tokens, a worker with this share of a faulty worker's excess has the same fault. If it
# counted as agreeing, a fault near the limit would be blamed on whichever worker crossed it first.
ALIKE = 0.7


@dataclass(frozen=True)
class Verdict:
    gaps: dict[str, Gap] = field(default_factory=dict)  # of each worker that was compared
    excluded: dict[str, str] = field(default_factory=dict)  # those to take out, with the reasons
    error: str = ""  # It is set if taking workers out would not help.
    failure: str = ""  # why a worker could not be compared


def is_widespread(gaps: Mapping[str, Gap], least_excess: float = 1.0) -> bool:
    """Tell whether several workers differ from the trainer, and they outnumber the rest."""
    count = sum(it.excess > least_excess for it in gaps.values())
    return count > max(1, len(gaps) - count)


def judge(
    generated: Mapping[str, Gap],
    pooled: Gap | None,
    scored: Mapping[str, Gap],
    present: Collection[str],
    already_excluded: Collection[str],
) -> Verdict:
    """Take out the workers that differ if they are the exception, and give an error otherwise.

    `generated` has the gaps on each worker's own rollouts, and `pooled` the gap on all of those
    together. `scored` has the gaps on sequences that several workers were asked to score. A fault
    in decoding shows only in the first kind, so neither kind can outvote the other.
    """
    gaps = dict(scored)
    gaps |= {name: it for name, it in generated.items() if it.excess >= gaps.get(name, it).excess}
    differing = {name: it for name, it in gaps.items() if it.excess > 1}
    if not differing:
        is_clear = pooled is not None and pooled.excess > 1
        return Verdict(gaps, error=f"over all workers, {pooled}" if is_clear else "")
    out = {*already_excluded, *differing}
    remaining = set(present) - out
    if (
        is_widespread(generated)
        or is_widespread(scored, min(1, ALIKE * min(it.excess for it in differing.values())))
        or UNKNOWN in differing
        or not remaining
        or len(out) > max(1, len(remaining))
    ):
        name, worst = max(differing.items(), key=lambda it: it[1].excess)
        count = f"{len(differing)} of the {len(gaps)} workers that were compared differ"
        before = f", and {len(already_excluded)} did before" if already_excluded else ""
        return Verdict(gaps, error=f"{count}{before}. On {name}, {worst}")
    return Verdict(gaps, {name: str(it) for name, it in differing.items()})
