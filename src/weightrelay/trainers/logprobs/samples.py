"""Chooses the few rollouts that a check scores, and lines up the logprobs of both sides."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import zip_longest

import numpy as np
from numpy.typing import NDArray

from weightrelay.client.segments import Rollout
from weightrelay.publisher.version import Version

Floats = NDArray[np.float32]

UNKNOWN = "unknown"  # stands for the worker of a segment that names none
_MOST_SAMPLES = 8
_ENOUGH_TOKENS = 16_384  # No sample is added beyond this many, prompts included.


@dataclass(frozen=True)
class Span:
    """These tokens of a sample were made by one worker, from the version that is checked."""

    worker: str
    start: int  # the first token's position in the whole sequence
    logprobs: Floats


@dataclass(frozen=True)
class Sample:
    ids: NDArray[np.int32]  # of the prompt and the reply
    prompt_length: int
    spans: list[Span]

    @property
    def key(self) -> bytes:
        return self.ids.tobytes()


def choose(
    rollouts: Iterable[Rollout], version: Version | None, compared_at: Mapping[str, int]
) -> list[Sample]:
    """Take each worker's longest rollout in turn, then its second longest, and so on.

    The batch's longest rollout comes first, since some faults begin only late in a sequence. Then
    come the workers that were compared longest ago. The choice depends on nothing but the
    arguments, so ranks that share a batch feed their model the same tokens.
    """
    usable = (it for it in rollouts if it.prompt_token_ids and it.token_ids and not it.has_media)
    by_worker: dict[str, list[Rollout]] = {}
    for rollout in sorted(usable, key=lambda it: -len(it.prompt_token_ids) - len(it.token_ids)):
        by_worker.setdefault((rollout.segments[-1].workers or (UNKNOWN,))[-1], []).append(rollout)
    order = list(by_worker)
    order[1:] = sorted(order[1:], key=lambda it: compared_at.get(it, -1))
    turns = (it for turn in zip_longest(*map(by_worker.__getitem__, order)) for it in turn if it)
    chosen: list[Sample] = []
    for rollout in turns:
        has_enough = len(chosen) > 1 and sum(len(it.ids) for it in chosen) >= _ENOUGH_TOKENS
        if has_enough or len(chosen) == _MOST_SAMPLES:
            break
        chosen.append(_sample_of(rollout, version))
    return chosen


def _sample_of(rollout: Rollout, version: Version | None) -> Sample:
    spans, start = [], len(rollout.prompt_token_ids)
    for it in rollout.segments:
        has_logprobs = 0 < len(it.logprobs) == len(it.token_ids)
        # An earlier version of the same weights may have had another config.json.
        is_of_version = version and it.hash == version.hash and it.version >= version.number
        if is_of_version and has_logprobs and len(it.workers) <= 1:
            worker = it.workers[0] if it.workers else UNKNOWN
            spans.append(Span(worker, start, np.array(it.logprobs, np.float32)))
        start += len(it.token_ids)
    ids = np.array(rollout.prompt_token_ids + rollout.token_ids, np.int32)
    return Sample(ids, len(rollout.prompt_token_ids), spans)


def rows_of(start: int, workers: Sequence[float] | Floats, trainers: Floats) -> Floats:
    """Make a row for each token from `start` on: its position, then the worker's logprob, and then
    the trainer's. `trainers` has the logprobs of all tokens of the sequence but the first."""
    positions = np.arange(start, start + len(workers))
    return np.stack([positions, workers, trainers[positions - 1]], axis=1, dtype=np.float32)
