"""What the codec sets out to do, judged on the worst case that a run measured."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from benchmarks.codec.results import (
    ARC_QUICKEST,
    ARC_SMALLEST,
    BASELINE,
    OURS,
    XOR,
    ZIPNN,
    Delta,
    Results,
    Scaling,
)
from benchmarks.codec.scaling import HASH

_MANY_THREADS = 16


@dataclass(frozen=True)
class Verdict:
    target: str
    measured: str = "-"
    met: bool | None = None  # None if this run did not measure it


def judge(results: Results) -> list[Verdict]:
    return [
        *_sizes(results.deltas),
        *_speeds(results.deltas),
        *_beside_arc(results.deltas),
        *_keyframes(results),
        *_threads(results.scaling),
    ]


def _sizes(deltas: list[Delta]) -> Iterator[Verdict]:
    real = [d for d in deltas if d.asked is None]
    sparse = [d for d in deltas if d.asked is not None and d.asked <= 0.1]
    dense = [d for d in deltas if d.asked is not None and d.asked > 0.1]
    smaller = (d.scores[XOR].size_bytes / d.our_bytes for d in real)
    yield _at_least("size: XOR / ours, real", 3.0, smaller)
    for label, cases, limit in (
        ("real", real, 1.1),
        ("to 10%", sparse, 1.1),
        ("dense", dense, 1.15),
    ):
        ratios = (d.our_bytes / d.entropy_bytes for d in cases)
        yield _at_most(f"size / entropy, {label}", limit, ratios)
    ratios = (d.scores[OURS].size_bytes / d.scores[BASELINE].size_bytes for d in deltas)
    yield _at_most("size / baseline", 1.01, ratios)


def _speeds(deltas: list[Delta]) -> Iterator[Verdict]:
    usual = [d for d in deltas if d.asked == 0.03]
    for label, cases, limit in (("3%", usual, 1.5), ("any", deltas, 0.8)):
        scores = [(d.scores[OURS], d.scores[XOR]) for d in cases]
        encode = (ours.encode_gb_s / xor.encode_gb_s for ours, xor in scores)
        apply = (ours.apply_gb_s / xor.apply_gb_s for ours, xor in scores)
        yield _at_least(f"encode / XOR, {label}", limit, encode)
        yield _at_least(f"apply / XOR, {label}", limit, apply)


def _beside_arc(deltas: list[Delta]) -> Iterator[Verdict]:
    usual = [d.scores for d in deltas if d.asked == 0.03 and ARC_SMALLEST in d.scores]
    sizes = (s[ARC_SMALLEST].size_bytes / s[OURS].size_bytes for s in usual)
    encode = (s[OURS].encode_gb_s / s[ARC_QUICKEST].encode_gb_s for s in usual)
    apply = (s[OURS].apply_gb_s / s[ARC_QUICKEST].apply_gb_s for s in usual)
    yield _at_least("size: arc_v3 / ours, 3%", 2, sizes)
    yield _at_least("encode / arc_v3, 3%", 2, encode)
    yield _at_least("apply / arc_v3, 3%", 2, apply)


def _keyframes(results: Results) -> Iterator[Verdict]:
    frames = results.keyframes
    shares = (k.scores[OURS].size_bytes / k.raw_bytes for k in frames)
    yield _at_most("keyframe / raw", 0.67, shares)
    yield _at_least("keyframe encode, GB/s", 1, (k.scores[OURS].encode_gb_s for k in frames))
    yield _at_least("keyframe decode, GB/s", 1, (k.scores[OURS].apply_gb_s for k in frames))
    scores = [(k.scores[OURS], k.scores[ZIPNN]) for k in frames if ZIPNN in k.scores]
    yield _at_least(
        "keyframe encode / ZipNN", 1, (a.encode_gb_s / b.encode_gb_s for a, b in scores)
    )
    yield _at_least("keyframe decode / ZipNN", 1, (a.apply_gb_s / b.apply_gb_s for a, b in scores))


def _threads(scaling: Scaling | None) -> Iterator[Verdict]:
    goal = ">= 8x or 70%"
    if scaling is None or not {1, _MANY_THREADS} <= scaling.gb_s[HASH].keys():
        yield Verdict(f"{_MANY_THREADS} threads {goal}")
        return
    for job, speeds in scaling.gb_s.items():
        if job != HASH:
            gain = speeds[_MANY_THREADS] / speeds[1]
            of_hash = speeds[_MANY_THREADS] / scaling.gb_s[HASH][_MANY_THREADS]
            measured = f"{gain:.1f}x, {of_hash:.0%} of hash"
            target = f"{_MANY_THREADS} threads: {job} {goal}"
            yield Verdict(target, measured, gain >= 8 or of_hash >= 0.7)


def _at_least(what: str, limit: float, measured: Iterable[float]) -> Verdict:
    values = sorted(measured)
    return _verdict(f"{what} >= {limit:g}", values, all(value >= limit for value in values), 2)


def _at_most(what: str, limit: float, measured: Iterable[float]) -> Verdict:
    values = sorted(measured)
    return _verdict(f"{what} <= {limit:g}", values, all(value <= limit for value in values), 3)


def _verdict(target: str, values: list[float], met: bool, digits: int) -> Verdict:
    if not values:
        return Verdict(target)
    ends = dict.fromkeys(f"{value:.{digits}f}" for value in (values[0], values[-1]))
    return Verdict(target, " to ".join(ends), met)
