"""Rollouts, short and long, on every worker. Each answer is checked against its tagged version."""

import random
import subprocess
import sys
from collections.abc import Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import islice
from typing import Literal, Self

import msgspec

from benchmarks.fleet import clients
from benchmarks.fleet.clients import LONG_TOKENS, Answer, Exchange, Orders
from benchmarks.fleet.profiles import Profile
from benchmarks.fleet.registry import WorkerRegistry
from benchmarks.fleet.trainer import REPOSITORY
from benchmarks.fleet.weights import SharedWeights
from weightrelay.errors import Unavailable
from weightrelay.local.launcher import LocalCluster
from weightrelay.worker.standin import generate

PROMPTS = 32
# A long rollout's length, in pin limits. The longest outlive their pins, as real stragglers do.
LONG_PIN_LIMITS = (0.1, 1.5)
ROLLOUTS_PER_S_PER_PROCESS = 400  # about a quarter of what one can do

Outcome = Literal["finished", "unfinished", "refused", "failed", "wrong"]


@dataclass(frozen=True)
class Truth:
    """What one version answers."""

    hash: str
    tokens: Mapping[str, list[int]]  # by prompt

    def gives(self, prompt: str, max_tokens: int, answer: Answer) -> bool:
        count = max_tokens if answer.finished else min(len(answer.tokens), max_tokens)
        return answer.hash == self.hash and answer.tokens == self.tokens[prompt][:count]


class Rollout(msgspec.Struct, frozen=True, gc=False):
    worker: str
    long: bool
    sent_at: float
    answered_at: float
    outcome: Outcome


class Load:
    """Tells the registry of every right answer."""

    def __init__(
        self, local: LocalCluster, profile: Profile, registry: WorkerRegistry, seed: int
    ) -> None:
        self.rollouts: list[Rollout] = []
        self.truths: dict[int, Truth] = {}
        self._local = local
        self._profile = profile
        self._registry = registry
        self._random = random.Random(seed)
        self._prompts = [f"{self._random.getrandbits(64):x}" for _ in range(PROMPTS)]
        self._judges: list[Future[None]] = []

    def __enter__(self) -> Self:
        workers = self._registry.workers
        count = 1 + int(len(workers) / self._profile.short_every_s / ROLLOUTS_PER_S_PER_PROCESS)
        with ExitStack() as stack:
            threads = stack.enter_context(ThreadPoolExecutor(count, "load"))
            for index in range(count):
                lines = self._start_clients(stack, workers[index::count])
                self._judges.append(threads.submit(self._judge_all, lines))
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def expect(self, version: int, weights: SharedWeights) -> None:
        tokens = {
            p: list(islice(generate(weights.data.data, p), LONG_TOKENS)) for p in self._prompts
        }
        self.truths[version] = Truth(weights.hash(), tokens)

    def check_running(self) -> None:
        for judge in self._judges:
            if judge.done():
                judge.result()
                raise Unavailable("a process that sends rollouts has died")

    def _start_clients(self, stack: ExitStack, workers: list[str]) -> Iterable[bytes]:
        profile, (least, most) = self._profile, LONG_PIN_LIMITS
        orders = Orders(
            {name: self._local.url(name) for name in workers},
            f"{self._local.cluster.keys_dir}/trust/ca.pem",
            self._local.rollout_credentials()[1],
            self._prompts,
            self._random.getrandbits(64),
            profile.short_every_s,
            profile.long_rollouts,
            (least * profile.settings.pin_limit_s, most * profile.settings.pin_limit_s),
        )
        process = subprocess.Popen(
            [sys.executable, "-m", clients.__name__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            cwd=REPOSITORY,
        )
        stack.callback(process.wait)
        stack.callback(process.kill)
        assert process.stdin and process.stdout
        with process.stdin as pipe:
            pipe.write(msgspec.json.encode(orders))
        return process.stdout

    def _judge_all(self, lines: Iterable[bytes]) -> None:
        for line in lines:
            sent = msgspec.json.decode(line, type=Exchange)
            long, outcome = sent.max_tokens == LONG_TOKENS, self._judge(sent)
            self.rollouts.append(
                Rollout(sys.intern(sent.worker), long, sent.sent_at, sent.answered_at, outcome)
            )

    def _judge(self, sent: Exchange) -> Outcome:
        if not isinstance(answer := sent.answer, Answer):
            return answer
        truth = self.truths.get(answer.version)
        right = truth and truth.gives(sent.prompt, sent.max_tokens, answer)
        if not right or answer.version < sent.newest_version:
            return "wrong"
        self._registry.hear(sent.worker, answer.version, sent.sent_at, sent.answered_at)
        return "finished" if answer.finished else "unfinished"
