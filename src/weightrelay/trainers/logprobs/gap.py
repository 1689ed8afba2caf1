"""Measures how far a worker's logprobs are from the trainer's, against what rounding explains.

journal/logprob-check.md has the statistics that lost.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from weightrelay.trainers.logprobs.limits import DENSE, Limits
from weightrelay.trainers.logprobs.samples import Floats

# A token's difference counts for at most this, since one flipped expert can make it very large.
_CAP = 1.0
_SMALL_SAMPLE = 4.0  # The mean of n tokens may exceed its limit by this / sqrt(n) of the limit.
_STANDARD_ERRORS = 5.0  # by which a slope may exceed its limit
_LEAST_VARIANCE = 0.5  # is added to that of the logprobs. Over equal ones, a slope is only noise.
_SHORTEST_WINDOW = 32


@dataclass(frozen=True)
class Gap:
    tokens: int
    mean: float  # of the absolute differences, each capped at 1
    excess: float  # the worst statistic as a share of its limit, so that above 1 is a mismatch
    worst: str  # describes that statistic

    def __str__(self) -> str:
        return self.worst


def measure(rows: Floats, tolerance: float = 1.0, limits: Limits = DENSE) -> Gap:
    """Compare logprobs, given rows of a token's position, the worker's logprob and the trainer's.

    The mean difference sees any large change. The slope of the difference against the logprob sees
    logits that are scaled by a few percent, because rounding errors have no such trend. Both are
    taken over the first and the last tokens too, so a long sound stretch can't hide a fault.
    """
    # This sorts by position, and counts a token once if several rollouts begin alike.
    rows = np.unique(rows, axis=0)
    found = [it for window in _windows(rows) for it in _statistics(window, limits)]
    excess, worst = max(found)
    mean = float(abs(_differences(rows)).mean())
    excess /= tolerance * limits.factor
    return Gap(len(rows), mean, excess, f"{worst}, which is {excess:.2g} times the limit")


def measure_each(sequences: list[Floats], tolerance: float, limits: Limits) -> tuple[Gap, Gap]:
    """Return the gap of all these sequences together, and the worst of that and each one's own.
    Sound engines then can't hide a faulty one."""
    gaps = [measure(it, tolerance, limits) for it in (np.concatenate(sequences), *sequences)]
    return gaps[0], max(gaps, key=lambda it: it.excess)


def _windows(rows: Floats) -> Iterator[Floats]:
    yield rows
    size = _SHORTEST_WINDOW
    while size < len(rows):
        yield from (rows[:size], rows[-size:])
        size *= 2


def _differences(rows: Floats) -> Floats:
    with np.errstate(invalid="ignore"):
        differences: Floats = np.nan_to_num(rows[:, 2] - rows[:, 1], nan=_CAP)
    return differences.clip(-_CAP, _CAP)


def _statistics(rows: Floats, limits: Limits) -> Iterator[tuple[float, str]]:
    count, differences = len(rows), _differences(rows)
    where = f"the logprobs of {count} tokens at positions {rows[0, 0]:.0f} to {rows[-1, 0]:.0f}"
    limit = limits.mean * (1 + _SMALL_SAMPLE / math.sqrt(count)) + 2 * _CAP / count
    mean = float(abs(differences).mean())
    yield mean / limit, f"{where} differ by {mean:.3f} on average"

    if count >= _SHORTEST_WINDOW:
        levels = np.nan_to_num(rows[:, 1:]).clip(-20, 0).mean(axis=1)
        levels, differences = levels - levels.mean(), differences - differences.mean()
        spread = float(levels @ levels) + _LEAST_VARIANCE * count
        slope = float(levels @ differences) / spread
        residuals = differences - slope * levels
        error = max(np.linalg.norm(levels * residuals) / spread, residuals.std() / spread**0.5)
        limit = limits.slope + limits.small_sample / math.sqrt(count)
        excess = abs(slope) / (limit + _STANDARD_ERRORS * float(error))
        way = f"{'up' if slope > 0 else 'down'}, with a slope of {slope:.3f}"
        yield excess, f"{where} differ as if the trainer's logits were scaled {way}"
