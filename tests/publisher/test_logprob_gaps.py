"""What the logprob check makes of two sides' logprobs, and whom it blames. No model is run."""

from typing import Any

import numpy as np
import pytest

from weightrelay.segments import Rollout, Segment
from weightrelay.trainers.logprobs.gap import Gap, measure
from weightrelay.trainers.logprobs.limits import Rounding
from weightrelay.trainers.logprobs.samples import UNKNOWN, choose
from weightrelay.trainers.logprobs.verdict import Verdict, judge

FLEET = list("abcdef")


def sound(count: int, seed: int = 0) -> Any:
    """Make rows with rounding errors twice as large as those of real models in BF16."""
    draws = np.random.default_rng(seed)
    workers = -draws.exponential(2, count)
    trainers = workers + draws.normal(0, 0.08, count)
    return np.stack([np.arange(count), workers, trainers], axis=1, dtype=np.float32)


@pytest.mark.parametrize("count", [1, 2, 5, 31, 32, 200, 5000])
def test_rounding_and_a_few_flipped_experts_are_no_mismatch(count: int) -> None:
    for seed in range(50):
        rows = sound(count, seed)
        rows[::60, 2] -= 12
        assert measure(rows).excess < 1


def test_a_flipped_expert_counts_once_in_rollouts_that_are_alike() -> None:
    rows = sound(2)
    rows[0, 2] -= 12
    assert measure(np.concatenate([rows] * 64)) == measure(rows)


@pytest.mark.parametrize("where", [slice(-64, None), slice(64)])
def test_a_fault_at_one_end_of_a_long_rollout_is_seen(where: slice) -> None:
    rows = sound(30_000)
    rows[where, 2] -= 0.6
    assert measure(rows).mean < 0.07
    assert measure(rows).excess > 1


@pytest.mark.parametrize("factor", [0.93, 1.07])
def test_a_scale_is_seen_though_its_mean_gap_is_under_the_limit(factor: float) -> None:
    rows = sound(2000)
    rows[:, 2] = (rows[:, 2] + 2) * factor - 2
    assert "were scaled" in str(measure(rows))
    assert measure(rows, tolerance=3).excess < 1 < measure(rows).excess


def test_a_gap_of_six_times_a_dense_model_s_rounding_is_seen() -> None:
    """A dense model in BF16 has a gap of 0.033, and one of 0.21 if only one side has YaRN."""
    rows = sound(2000)
    rows[:, 2] = rows[:, 1] + np.resize([0.21, -0.21], len(rows))
    assert measure(rows).excess > 1


@pytest.mark.parametrize(
    ("rounding", "has_plain_cache", "sound_gap", "seen_gap"),
    [
        (Rounding(), True, 0.056, 0.14),
        (Rounding(has_experts=True), True, 0.048, 0.21),
        (Rounding(), False, 0.182, 0.3),
        (Rounding(has_experts=True, is_quantized=True), True, 0.159, 0.45),
    ],
)
def test_the_limit_follows_what_the_pair_rounds(
    rounding: Rounding, has_plain_cache: bool, sound_gap: float, seen_gap: float
) -> None:
    """Each sound gap is the largest that a real pair of that kind has had."""

    def excess(gap: float) -> float:
        rows = sound(2000)
        rows[:, 2] = rows[:, 1] + np.resize([gap, -gap], len(rows))
        return measure(rows, limits=rounding.limits(has_plain_cache=has_plain_cache)).excess

    assert excess(1.5 * sound_gap) < 1 < excess(seen_gap)


@pytest.mark.parametrize("value", [np.nan, -np.inf])
def test_logprobs_that_are_no_numbers_are_a_mismatch(value: float) -> None:
    rows = sound(64)
    rows[:, 2] = value
    assert measure(rows).excess > 1


def gaps(**excesses: float) -> dict[str, Gap]:
    return {name: Gap(100, 0.1, it, "it differs") for name, it in excesses.items()}


def outcome(verdict: Verdict) -> str:
    return "error" if verdict.error else "".join(sorted(verdict.excluded))


@pytest.mark.parametrize(
    ("generated", "scored", "expected"),
    [
        (gaps(a=0.9, b=0.2), {}, ""),
        (gaps(a=3), gaps(a=3, b=0.2), "a"),
        (gaps(a=3), gaps(a=0.2, b=0.2), "a"),  # Only its decoding is wrong.
        (gaps(a=3, b=0.2), {}, "a"),  # No other worker has answered.
        ({}, gaps(a=3, b=3, c=0.2, d=0.2, e=0.2), "ab"),
        (gaps(a=3, b=0.2), gaps(a=3, b=3), "error"),  # b's own rollout was too short to show it.
        (gaps(a=1.05), gaps(a=1.05, b=0.95, c=0.9), "error"),
        (gaps(a=3, b=3), gaps(c=0.2, d=0.2, e=0.2), "error"),  # Every engine decodes wrongly.
        (gaps(**{UNKNOWN: 3}), gaps(a=0.2, b=0.2), "error"),
    ],
)
def test_only_the_exception_is_taken_out(generated: Any, scored: Any, expected: str) -> None:
    assert outcome(judge(generated, None, scored, FLEET, ())) == expected


def test_neither_the_last_worker_nor_most_of_them_are_taken_out() -> None:
    assert outcome(judge(gaps(a=3), None, {}, ["a"], ())) == "error"
    assert outcome(judge(gaps(a=3), None, {}, FLEET, list("bc"))) == "a"
    assert outcome(judge(gaps(a=3), None, {}, FLEET, list("bcd"))) == "error"


def test_samples_that_are_too_small_alone_count_together() -> None:
    assert outcome(judge(gaps(a=0.6, b=0.6), gaps(it=2)["it"], {}, FLEET, ())) == "error"


def test_the_longest_rollout_is_scored_and_then_the_workers_that_have_waited_longest() -> None:
    def made(worker: int, count: int) -> Rollout:
        segment = Segment(1, "", "", [0] * count, [], workers=(str(worker),))
        return Rollout([segment], [worker], "length")

    batch = [made(worker, 50 - worker) for worker in range(20) for _ in range(3)]
    chosen = choose(batch, None, {str(worker): 1 for worker in range(10)})
    assert [it.ids[0] for it in chosen] == [0, *range(10, 17)]
    assert len(choose([made(worker, 30_000) for worker in range(9)], None, {})) == 2
