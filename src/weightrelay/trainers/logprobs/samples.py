"""Chooses the few rollouts that a check scores, and lines up the logprobs of both sides."""

import hashlib
import pickle
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import zip_longest
from typing import Any

import numpy as np
from numpy.typing import NDArray

from weightrelay.client.segments import Rollout
from weightrelay.errors import BadConfig
from weightrelay.publisher.version import Version

Floats = NDArray[np.float32]
Inputs = Mapping[str, Any]  # the forward pass's keyword arguments, such as `pixel_values`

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
    inputs: Inputs = field(default_factory=dict)  # They hold its images and sounds.
    # These two are empty for text alone. They stay when the inputs are left out for other ranks.
    input_names: tuple[str, ...] = ()
    inputs_hash: bytes = b""

    @property
    def key(self) -> bytes:
        return self.ids.tobytes() + self.inputs_hash

    @property
    def has_media(self) -> bool:
        return bool(self.input_names)


def choose(
    rollouts: Iterable[Rollout],
    version: Version | None,
    compared_at: Mapping[str, int],
    inputs_of: Callable[[Rollout], Inputs] | None = None,
) -> list[Sample]:
    """Take each worker's longest rollout in turn, then its second longest, and so on.

    The batch's longest rollout comes first, since some faults begin only late in a sequence. Then
    come the workers that were compared longest ago. The choice depends on nothing but the
    arguments, so ranks that share a batch feed their model the same tokens.

    A worker's rollouts with an image or a sound take their own turns. They need `inputs_of`, and
    tokens of this version, since a worker can't score them from their token ids.
    """
    usable = [it for it in rollouts if it.prompt_token_ids and it.token_ids]
    usable = [it for it in usable if not it.has_media or (inputs_of and spans_of(it, version))]
    by_worker: dict[tuple[str, bool], list[Rollout]] = {}
    for rollout in sorted(usable, key=lambda it: -len(it.prompt_token_ids) - len(it.token_ids)):
        worker = (rollout.segments[-1].workers or (UNKNOWN,))[-1]
        by_worker.setdefault((worker, rollout.has_media), []).append(rollout)
    order = list(by_worker)
    order[1:] = sorted(order[1:], key=lambda it: compared_at.get(it[0], -1))
    # The first of the other kind comes second, so that a batch of both kinds has both compared.
    order[1:1] = [it for it in order if it[1] != order[0][1]][:1]
    order = list(dict.fromkeys(order))
    turns = (it for turn in zip_longest(*map(by_worker.__getitem__, order)) for it in turn if it)
    chosen: list[Sample] = []
    for rollout in turns:
        has_enough = len(chosen) > 1 and sum(len(it.ids) for it in chosen) >= _ENOUGH_TOKENS
        if has_enough or len(chosen) == _MOST_SAMPLES:
            break
        ids = np.array(rollout.prompt_token_ids + rollout.token_ids, np.int32)
        sample = Sample(ids, len(rollout.prompt_token_ids), spans_of(rollout, version))
        if inputs_of and rollout.has_media:
            sample = _with_inputs(sample, inputs_of(rollout))
        chosen.append(sample)
    return chosen


def _with_inputs(sample: Sample, given: Inputs) -> Sample:
    """Keep tensors on the CPU, since other ranks may get them. A processor's output also has the
    prompt's token ids and mask, which the whole sequence replaces."""
    inputs, digest = {}, hashlib.sha256()
    for name in sorted(given.keys() - {"input_ids", "attention_mask"}):
        if hasattr(value := given[name], "detach"):
            value = value.detach().cpu()
            digest.update(value.double().numpy().tobytes())
        else:
            digest.update(pickle.dumps(value))
        inputs[name] = value
    if not inputs:
        raise BadConfig("media= gave no inputs for a rollout that has an image or a sound")
    return replace(sample, inputs=inputs, input_names=tuple(inputs), inputs_hash=digest.digest())


def spans_of(rollout: Rollout, version: Version | None) -> list[Span]:
    spans, start = [], len(rollout.prompt_token_ids)
    for it in rollout.segments:
        has_logprobs = 0 < len(it.logprobs) == len(it.token_ids)
        # An earlier version of the same weights may have had another config.json.
        is_of_version = version and it.hash == version.hash and it.version >= version.number
        if is_of_version and has_logprobs and len(it.workers) <= 1:
            worker = it.workers[0] if it.workers else UNKNOWN
            spans.append(Span(worker, start, np.array(it.logprobs, np.float32)))
        start += len(it.token_ids)
    return spans


def rows_of(start: int, workers: Sequence[float] | Floats, trainers: Floats) -> Floats:
    """Make a row for each token from `start` on: its position, then the worker's logprob, and then
    the trainer's. `trainers` has the logprobs of all tokens of the sequence but the first."""
    positions = np.arange(start, start + len(workers))
    return np.stack([positions, workers, trainers[positions - 1]], axis=1, dtype=np.float32)
