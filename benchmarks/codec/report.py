"""A run's figures as plain tables."""

from collections.abc import Iterator

from benchmarks.codec.results import XOR, Delta, Keyframe, Scaling, Score
from benchmarks.codec.targets import Verdict

_NAME = 34


def delta_table(delta: Delta) -> Iterator[str]:
    def sizes(name: str, size_bytes: float) -> str:
        bits, ratio = delta.bits_per_change(size_bytes), size_bytes / delta.entropy_bytes
        return f"  {name:{_NAME}}{bits:11.2f}{ratio:9.3f}{size_bytes / delta.raw_bytes:9.2%}"

    yield f"{delta.name}: {_megabytes(delta.raw_bytes)}, {delta.changed:.2%} changed"
    yield (
        f"  {'GB/s on one thread, unhashed':{_NAME}}bits/change /entropy   of raw"
        "  encode   apply  speed / XOR"
    )
    yield sizes("entropy given the exponent", delta.entropy_bytes)
    if delta.net_file_bytes is not None:
        yield sizes("our file, less its framing", delta.net_file_bytes)
    xor = delta.scores[XOR]
    for name, score in delta.scores.items():
        encode, apply = score.encode_gb_s / xor.encode_gb_s, score.apply_gb_s / xor.apply_gb_s
        yield f"{sizes(name, score.size_bytes)}{_speeds(score)}{encode:7.2f}{apply:6.2f}"


def keyframe_table(keyframe: Keyframe) -> Iterator[str]:
    yield f"keyframe of {keyframe.name}: {_megabytes(keyframe.raw_bytes)}"
    yield f"  {'GB/s on one thread, unhashed':{_NAME}}  of raw  encode  decode"
    for name, score in keyframe.scores.items():
        yield f"  {name:{_NAME}}{score.size_bytes / keyframe.raw_bytes:8.2%}{_speeds(score)}"


def scaling_table(scaling: Scaling) -> Iterator[str]:
    yield f"{scaling.name} with hashing: {_megabytes(scaling.raw_bytes)}"
    thread_counts = next(iter(scaling.gb_s.values()))
    yield f"  {'GB/s, by threads':{_NAME}}" + "".join(f"{count:8}" for count in thread_counts)
    for job, speeds in scaling.gb_s.items():
        yield f"  {job:{_NAME}}" + "".join(f"{speed:8.2f}" for speed in speeds.values())


def target_table(verdicts: list[Verdict]) -> Iterator[str]:
    words = {True: "met", False: "MISSED", None: "not measured"}
    width = max(len(verdict.target) for verdict in verdicts) + 2
    yield f"Targets (XOR is {XOR}; a range covers every case, and its worse end is judged)"
    for verdict in verdicts:
        yield f"  {verdict.target:{width}}{verdict.measured:21}{words[verdict.met]}"


def _speeds(score: Score) -> str:
    return f"{score.encode_gb_s:8.2f}{score.apply_gb_s:8.2f}"


def _megabytes(size_bytes: int) -> str:
    return f"{size_bytes / 1e6:,.1f} MB"
