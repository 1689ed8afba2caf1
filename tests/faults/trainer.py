"""Publishes until SIGTERM, and records each call. SIGUSR1 rolls back, and SIGUSR2 bursts."""

import argparse
import os
import pickle
import signal
import sys
import threading
from collections import deque
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
import numpy.typing as npt

import weightrelay
from tests.faults import client, holds, ranks, reference
from tests.faults.calls import QUANTIZED, Alternating
from tests.faults.history import (
    MAX_TOKENS,
    PROMPTS,
    Opened,
    Part,
    Published,
    Publishing,
    Recorder,
    new_id,
    now,
)
from tests.publisher.fp8_reference import quantized
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision
from weightrelay.runtime.units import parse_size

BURST = 8
CHECKPOINT_EVERY = 4
SAVE_EVERY = 5  # of the calls that return
# A dense delta is a quarter of the model: of 50 MB, a sixth of a second on the campaigns' links.
CONCENTRATED_EVERY, DENSE_EVERY = 3, 7
DRAFT_BYTES = 500_000
RETRY_S = 0.5
# A trainer that has been fenced off tries this often, as one that had not noticed would.
FENCED_TRIES = 3
FENCED_EXIT = 3

Arrays = dict[str, npt.NDArray[Any]]
Publisher = Alternating | ranks.Sharded


class Truth(NamedTuple):
    hash: str
    weights_bytes: int
    answers: dict[str, list[int]]
    parts: dict[str, Part]


class Model:
    """Every step's weights are its own, whatever the seed, so a hash tells which call sent them.

    A policy in BF16 and FP32 comes with a small draft model in FP8.
    """

    def __init__(self, size_bytes: int, changed: float, seed: int) -> None:
        make = partial(
            Synth, threads=2, concentrated_every=CONCENTRATED_EVERY, dense_every=DENSE_EVERY
        )
        self._policy = make(size_bytes, changed, seed, precision=Precision.MIXED)
        self._draft = make(DRAFT_BYTES, changed, seed, precision=Precision.FP8)
        self._checkpoints: deque[Arrays] = deque(maxlen=2)
        self.steps = 0

    def step(self) -> Arrays:
        self._policy.step()
        self._draft.step()
        draft = {} if QUANTIZED else self._draft.tensors  # It is quantised already.
        arrays = {
            **self._policy.tensors,
            **{f"draft.{name}": array for name, array in draft.items()},
            "stamp": np.frombuffer(os.urandom(16), np.uint8),
        }
        if self.steps % CHECKPOINT_EVERY == 0:
            self._checkpoints.append({name: array.copy() for name, array in arrays.items()})
        self.steps += 1
        return arrays

    def roll_back(self) -> Arrays:
        return self._checkpoints[0] if self._checkpoints else self.step()


def truth_of(arrays: Arrays, parts: Iterable[str] = ()) -> Truth:
    tensors = reference.from_arrays(quantized(arrays, [n for n in arrays if n.endswith(QUANTIZED)]))
    whole, size_bytes = _as_part(tensors), sum(len(tensor.data) for tensor in tensors)
    by_part = {part: _as_part(reference.part_of(tensors, part)) for part in parts}
    return Truth(whole.hash, size_bytes, whole.answers, by_part)


def _as_part(tensors: list[reference.Tensor]) -> Part:
    data = reference.data_of(tensors)
    answers = {prompt: reference.answer(data, prompt, MAX_TOKENS) for prompt in PROMPTS}
    return Part(reference.hash_of(tensors), answers)


def publish(
    publisher: Publisher, name: str, arrays: Arrays, recorder: Recorder, parts: Iterable[str] = ()
) -> weightrelay.Version | weightrelay.WeightRelayError:
    attempt = new_id()
    recorder.write(Publishing(attempt, name, *truth_of(arrays, parts)))
    try:
        version = publisher.publish(arrays)
    except Exception as error:
        outcome: Literal["uncertain", "failed"]
        outcome = "uncertain" if isinstance(error, weightrelay.Uncertain) else "failed"
        recorder.write(Published(attempt, outcome, error=client.describe(error)))
        if not isinstance(error, weightrelay.WeightRelayError):
            raise
        return error
    facts = version.number, version.hash, version.size_bytes, version.keyframe
    recorder.write(Published(attempt, "returned", *facts))
    return version


class Trainer:
    def __init__(self, options: argparse.Namespace, recorder: Recorder) -> None:
        self._stop = client.stop_flag()
        self._roll_back = client.flag_on(signal.SIGUSR1)
        self._burst = client.flag_on(signal.SIGUSR2)
        self._options = options
        self._recorder = recorder
        self._model = Model(options.size, options.changed, options.seed)
        self._name = new_id()
        self._burst_left = 0
        self._checkpoint = Path(options.config).with_name("checkpoint.pickle")

    def run(self) -> int:
        with ExitStack() as stack:
            while not self._stop.is_set():
                if publisher := self._open(stack):
                    self._resume(publisher)
                    return self._train(publisher)
                self._stop.wait(RETRY_S)
        return 0

    def _open(self, stack: ExitStack) -> Publisher | None:
        start = now()
        self._recorder.write(Opened(self._name, start, error="not yet"))
        config, count = self._options.config, self._options.ranks
        try:
            publisher: Publisher = (
                stack.enter_context(ranks.sharded(config, count))
                if count > 1
                else Alternating(stack.enter_context(weightrelay.Publisher(config)))
            )
        except weightrelay.WeightRelayError as error:
            self._recorder.write(Opened(self._name, start, client.describe(error)))
            return None
        self._recorder.write(Opened(self._name, start))
        return publisher

    def _resume(self, publisher: Publisher) -> None:
        """From an earlier trainer's checkpoint, as the callback does. Every third has none."""
        with self._checkpoint.with_name("trainers-started").open("ab") as tally:
            tally.write(b".")
            if tally.tell() % 3 == 0:
                return
        with suppress(FileNotFoundError, weightrelay.WeightRelayError):
            arrays = pickle.loads(self._checkpoint.read_bytes())
            publisher.resume(arrays)
            print("resumed from a checkpoint", flush=True)

    def _save(self, arrays: Arrays) -> None:
        (unfinished := self._checkpoint.with_suffix(f".{os.getpid()}")).write_bytes(
            pickle.dumps(arrays)
        )
        unfinished.replace(self._checkpoint)

    def _train(self, publisher: Publisher) -> int:
        returned = fenced = 0
        while not self._stop.is_set() and fenced < FENCED_TRIES:
            arrays = self._model.roll_back() if _take(self._roll_back) else self._model.step()
            result = publish(publisher, self._name, arrays, self._recorder, self._options.part)
            fenced += isinstance(result, weightrelay.Fenced)
            if isinstance(result, Exception):
                self._stop.wait(RETRY_S)
                continue
            returned += 1
            if returned % SAVE_EVERY == 1:
                self._save(arrays)
            if returned == self._options.count:
                break
            self._pause()
        return FENCED_EXIT if fenced else 0

    def _pause(self) -> None:
        until = now() + self._options.pause_s
        while not (self._burst_left or self._burst.is_set()) and now() < until:
            if self._stop.wait(0.02):
                return
        self._burst_left = BURST if _take(self._burst) else self._burst_left
        self._burst_left = max(self._burst_left - 1, 0)


def _take(flag: threading.Event) -> bool:
    was_set = flag.is_set()
    if was_set:
        flag.clear()
    return was_set


def main() -> int:
    parser = client.parser(__doc__)
    parser.add_argument("--size", type=parse_size, default="50MB")
    parser.add_argument("--changed", type=float, default=0.03)
    parser.add_argument("--pause-s", type=float, default=1.0, help="between calls, bursts apart")
    parser.add_argument("--count", type=int, help="end once this many calls have returned")
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--part", action="append", default=[], help="one that some host holds")
    options = parser.parse_args()
    holds.install()
    with Recorder(options.history, durable=True) as recorder:
        return Trainer(options, recorder).run()


if __name__ == "__main__":
    sys.exit(main())
