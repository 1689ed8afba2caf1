"""The logprob check, as a training loop calls it. See journal/logprob-check.md."""

import asyncio
import threading
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from itertools import chain, cycle, islice
from typing import Any, TypeVar

import numpy as np
import torch.distributed
from prometheus_client import Gauge

from weightrelay.client.segments import Rollout
from weightrelay.errors import BadConfig, LogprobMismatch, WeightRelayError
from weightrelay.publisher.version import Version
from weightrelay.rollouts.survey import Survey, survey
from weightrelay.rollouts.workers import Workers
from weightrelay.runtime.logging import logger
from weightrelay.trainers.logprobs.gap import QUANTIZED_TOLERANCE, Gap, measure
from weightrelay.trainers.logprobs.samples import Floats, Sample, choose, rows_of
from weightrelay.trainers.logprobs.scoring import Forward, score
from weightrelay.trainers.logprobs.verdict import Verdict, is_widespread, judge

T = TypeVar("T")
_Scored = tuple[Sample, Floats]  # with the trainer's logprobs

GAP = Gauge("weightrelay_logprob_gap", "For a token, at the last comparison.", ["worker"])
EXCESS = Gauge("weightrelay_logprob_limit_ratio", "Above 1 is a mismatch.", ["worker"])
EXCLUDED = Gauge("weightrelay_logprob_excluded", "1 for a worker that was taken out.", ["worker"])
UNCHECKED = Gauge("weightrelay_logprob_unchecked_steps", "Since anything was last compared.")

_SURVEYED_WORKERS = 32  # in one check. The trainer's process has to parse every answer.
_SURVEYED_SAMPLES = 8
_OVERDUE_CHECKS = 3  # A warning is logged once this many have compared nothing.


class LogprobCheck:
    """Checks that the workers' engines compute the same logprobs from a version as the trainer.

    `forward` is the trainer's forward pass, and by default `model` itself. It gets token ids of
    shape (1, T), and returns logits from before any temperature, an output that has `logits`, or
    the logprobs of all tokens but the first. It runs without gradients, with `model` in eval mode.

    The first step is checked, and then one in `every`. `tolerance` multiplies the limits.
    If torch.distributed is initialised, every rank of `group` (by default all) makes every call.
    """

    def __init__(
        self,
        workers: Workers,
        model: Any,
        *,
        forward: Forward | None = None,
        every: int = 10,
        tolerance: float = 1.0,
        group: Any = None,
    ) -> None:
        if not isinstance(model, torch.nn.Module):
            raise BadConfig("give LogprobCheck the torch module, and any function as forward=")
        if every < 1 or not tolerance > 0:
            raise BadConfig("give LogprobCheck an every of 1 or more, and a tolerance above 0")
        self._workers, self._model, self._forward = workers, model, forward or model
        self._every, self._tolerance, self._group = every, tolerance, group
        self.gaps: dict[str, Gap] = {}  # the latest of each worker, by its address
        # All ranks have the same values of these, so they enter the same collectives.
        self._step = self._due_step = self._compared_step = 0
        self._compared_at: dict[str, int] = {}  # the step, for each worker
        self._pending: Future[Verdict] | None = None  # Only the first rank's has the verdict.
        self._failure = ""

    def step(
        self, version: Version | Future[Version] | None, rollouts: Iterable[Rollout]
    ) -> list[Rollout]:
        """Make the check if it is due, and return the rollouts that may be trained on.

        Call it once in each step, before the step's forward passes. `version` is what the model's
        present weights were published as, or None if they were not. Rollouts of that version are
        compared at once. Workers score any others on that version in the background, and a later
        call acts on the result. Raises LogprobMismatch on every rank if the workers differ from
        the trainer. A worker that alone differs is excluded instead, and its rollouts are left out.
        """
        rollouts, self._step = list(rollouts), self._step + 1
        self._settle(waits=False)
        if self._step >= self._due_step and not self._pending:
            self._compare(version, self._of_sound_workers(rollouts))
        UNCHECKED.set(unchecked := self._step - self._compared_step)
        if unchecked >= _OVERDUE_CHECKS * self._every and unchecked % self._every == 0:
            why = self._failure or "no step had both published weights and a rollout of text alone"
            logger.warning(
                "the logprob check has compared nothing for %d steps: %s", unchecked, why
            )
        return self._of_sound_workers(rollouts)

    def wait(self) -> None:
        """Wait for the workers that are scoring in the background, and act on the result."""
        self._settle(waits=True)

    def _of_sound_workers(self, rollouts: list[Rollout]) -> list[Rollout]:
        def is_sound(rollout: Rollout) -> bool:
            makers = (worker for it in rollout.segments for worker in it.workers)
            return not any(it in self._workers.excluded for it in makers)

        return list(filter(is_sound, rollouts))

    def _compare(self, version: Version | Future[Version] | None, rollouts: list[Rollout]) -> None:
        known = None if isinstance(version, Future) else version
        # After a publish whose outcome was uncertain, the ranks may not have the same version.
        if len(set(self._gather((version is None, known and known.hash)))) > 1 or version is None:
            return
        if not (scored := self._score(choose(rollouts, known, self._compared_at))):
            return
        self._due_step = self._step + self._every
        rows: dict[str, list[Floats]] = {}
        for sample, own in scored:
            for span in sample.spans:
                rows.setdefault(span.worker, []).append(rows_of(span.start, span.logprobs, own))
        if rows and known:
            self._act(self._from_first_rank(lambda: self._judge_rollouts(known, scored, rows)))
        if not all(sample.spans for sample, _ in scored):
            work = partial(self._judge_scores, version, scored, dict(self._compared_at))
            self._pending = _in_background(work) if self._is_first_rank() else Future()

    def _score(self, offered: list[Sample]) -> list[_Scored]:
        """Score every rank's samples. Under FSDP all ranks must make the same number of forward
        passes, so a rank with too few samples repeats those of the others."""
        offers = self._gather(offered)
        fillers = cycle(chain.from_iterable(offers))
        if not (own := list(islice(chain(offered, fillers), max(map(len, offers))))):
            return []
        made = zip(own, score(self._model, self._forward, own), strict=True)
        found = self._gather({sample.key: it for sample, it in made if it is not None})
        by_key = {key: it for of_rank in found for key, it in of_rank.items()}
        return [(it, by_key[it.key]) for it in chain.from_iterable(offers) if it.key in by_key]

    def _judge_rollouts(
        self, version: Version, scored: list[_Scored], rows: dict[str, list[Floats]]
    ) -> Verdict:
        """If only some workers differ, others score the same tokens before any is blamed."""
        generated = {worker: self._measure(it, version) for worker, it in rows.items()}
        pooled = self._measure(list(chain.from_iterable(rows.values())), version)
        suspects = {worker for worker, it in generated.items() if it.excess > 1}
        if is_widespread(generated) or not (suspects or pooled.excess > 1):
            return judge(generated, pooled, {}, (), self._workers.excluded)
        suspects = suspects or set(generated)
        disputed = [it for it in scored if any(span.worker in suspects for span in it[0].spans)]
        work = partial(self._survey, version, disputed, lambda it: it not in suspects)
        gaps, found = _in_background(work).result()
        return judge(generated, pooled, gaps, found.present, self._workers.excluded)

    def _judge_scores(
        self, version: Version | Future[Version], scored: list[_Scored], compared_at: dict[str, int]
    ) -> Verdict:
        if isinstance(version, Future):
            if version.exception():
                return Verdict(failure="the version was not published")
            version = version.result()
        gaps, found = self._survey(version, scored, lambda it: compared_at.get(it, -1))
        verdict = judge({}, None, gaps, found.present, self._workers.excluded)
        return replace(verdict, failure=found.failure)

    def _survey(
        self, version: Version, scored: list[_Scored], order: Callable[[str], int]
    ) -> tuple[dict[str, Gap], Survey]:
        def pick(serving: list[str]) -> list[str]:
            return sorted(serving, key=order)[:_SURVEYED_WORKERS]

        scored = scored[:_SURVEYED_SAMPLES]
        # The last token is left out, since a worker needs room in its context to make one.
        sequences = [it.ids[:-1].tolist() for it, _ in scored]
        asking = survey(self._workers, sequences, version.number, version.hash, pick)
        try:
            found = asyncio.run(asking)
        except WeightRelayError as error:  # The other ranks are waiting for a verdict.
            found = Survey(failure=str(error))
        gaps = {}
        for worker, answers in found.logprobs.items():
            rows = [
                rows_of(sample.prompt_length, theirs[sample.prompt_length - 1 :], own)
                for (sample, own), theirs in zip(scored, answers, strict=True)
            ]
            if any(map(len, rows)):
                gaps[worker] = self._measure(rows, version)
        return gaps, found

    def _measure(self, rows: Sequence[Floats], version: Version) -> Gap:
        tolerance = self._tolerance * (QUANTIZED_TOLERANCE if version.is_quantized else 1)
        return measure(np.concatenate(rows), tolerance)

    def _settle(self, *, waits: bool) -> None:
        if (pending := self._pending) is None:
            return
        verdict = self._from_first_rank(
            lambda: pending.result() if waits or pending.done() else None
        )
        if verdict:
            self._pending = None
            self._act(verdict)

    def _act(self, verdict: Verdict) -> None:
        self._failure = verdict.failure
        for worker, gap in verdict.gaps.items():
            self.gaps[worker], self._compared_step = gap, self._step
            self._compared_at[worker] = self._step
            GAP.labels(worker).set(gap.mean)
            EXCESS.labels(worker).set(gap.excess)
            EXCLUDED.labels(worker).set(worker in verdict.excluded)
        for worker, reason in verdict.excluded.items():
            self._workers.excluded[worker] = f"its logprobs are not the trainer's: {reason}"
            logger.error("worker %s gets no more rollouts: %s", worker, reason)
        if verdict.excluded or verdict.error:
            self._due_step = self._step  # The rollouts that replace these are checked too.
        if verdict.error:
            raise LogprobMismatch(
                "the workers compute other logprobs than the trainer from the same version:"
                f" {verdict.error}. Compare the trainer's model and forward pass (with no"
                " temperature) with the version's config.json and the engine's settings. If the"
                " difference is intended, raise the check's tolerance"
            )

    def _is_first_rank(self) -> bool:
        return not torch.distributed.is_initialized() or not torch.distributed.get_rank(self._group)

    def _gather(self, own: T) -> list[T]:
        if not torch.distributed.is_initialized():
            return [own]
        gathered = [own] * torch.distributed.get_world_size(self._group)
        torch.distributed.all_gather_object(gathered, own, self._group)
        return gathered

    def _from_first_rank(self, make: Callable[[], T]) -> T:
        """Only the first rank talks to the workers, so that all ranks act on one verdict."""
        made: Any = self._gather(make() if self._is_first_rank() else None)[0]
        return made  # type: ignore[no-any-return]


def _in_background(work: Callable[[], T]) -> Future[T]:
    """Run it on a thread that the process doesn't wait for at its exit."""
    outcome = Future[T]()

    def run() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=run, name="weightrelay-logprobs", daemon=True).start()
    return outcome
