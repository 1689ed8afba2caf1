"""The logprob check, as a training loop calls it. See journal/logprob-check.md."""

import asyncio
from collections.abc import Callable, Iterable, Mapping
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
from weightrelay.rollouts.survey import Survey, plain_caches, survey
from weightrelay.rollouts.workers import Workers
from weightrelay.runtime.logging import logger
from weightrelay.trainers.background import in_background
from weightrelay.trainers.logprobs.gap import Gap, measure
from weightrelay.trainers.logprobs.limits import Rounding
from weightrelay.trainers.logprobs.remaking import remake, to_remake
from weightrelay.trainers.logprobs.samples import UNKNOWN, Floats, Inputs, Sample, choose, rows_of
from weightrelay.trainers.logprobs.scoring import Forward, score
from weightrelay.trainers.logprobs.verdict import ALIKE, Verdict, is_widespread, judge

T = TypeVar("T")
_Scored = tuple[Sample, Floats]  # with the trainer's logprobs

GAP = Gauge("weightrelay_logprob_gap", "For a token, at the last comparison.", ["worker"])
EXCESS = Gauge("weightrelay_logprob_limit_ratio", "Above 1 is a mismatch.", ["worker"])
EXCLUDED = Gauge("weightrelay_logprob_excluded", "1 for a worker that was taken out.", ["worker"])
UNCHECKED = Gauge("weightrelay_logprob_unchecked_steps", "Since anything was last compared.")

_POOLED = ""  # stands for all workers together. No address is empty.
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
        self._rounding = Rounding.of(model)
        self._media_steps = 0  # those with an image or a sound, since one was last scored
        self._media_failure = "none was of the present version"

    def step(
        self,
        version: Version | Future[Version] | None,
        rollouts: Iterable[Rollout],
        *,
        media: Callable[[int], Inputs] | None = None,
    ) -> list[Rollout]:
        """Make the check if it is due, and return the rollouts that may be trained on.

        Call it once in each step, before the step's forward passes. `version` is what the model's
        present weights were published as, or None if they were not. Rollouts of that version are
        compared at once. Workers score any others on that version in the background, and a later
        call acts on the result. Raises LogprobMismatch on every rank if the workers differ from
        the trainer. A worker that alone differs is excluded instead, and its rollouts are left out.

        `media` is needed for rollouts with an image or a sound. It gets the index of such a
        rollout, and returns the forward pass's keyword arguments for it, such as `pixel_values`.
        If all of those are older, the check waits until workers have made a few of them again.
        """
        rollouts, self._step = list(rollouts), self._step + 1
        self._settle(waits=False)
        if self._step >= self._due_step and not self._pending:
            places = {id(it): at for at, it in enumerate(rollouts)}
            offered = self._of_sound_workers(rollouts)
            version, remade = self._remake(version, offered if media else [])
            places |= {id(new): places[id(old)] for old, new in remade}
            inputs_of = (lambda it: media(places[id(it)])) if media else None
            self._compare(version, offered + [new for _, new in remade], inputs_of)
        self._warn_of_media(rollouts, has_inputs=media is not None)
        UNCHECKED.set(unchecked := self._step - self._compared_step)
        if unchecked >= _OVERDUE_CHECKS * self._every and unchecked % self._every == 0:
            why = self._failure or "no step had both published weights and a rollout to compare"
            logger.warning(
                "the logprob check has compared nothing for %d steps: %s", unchecked, why
            )
        return self._of_sound_workers(rollouts)

    def wait(self) -> None:
        """Wait for the workers that are scoring in the background, and act on the result."""
        self._settle(waits=True)

    def _warn_of_media(self, rollouts: list[Rollout], *, has_inputs: bool) -> None:
        """Say so if images and sounds go unchecked, which comparisons of text would hide."""
        if not any(it.has_media for it in rollouts):
            return
        self._media_steps += 1
        is_overdue = self._media_steps % (_OVERDUE_CHECKS * self._every) == 0
        if is_overdue or (self._media_steps == 1 and not has_inputs):
            why = self._media_failure if has_inputs else "give `step` media="
            logger.warning(
                "the logprob check compares no rollout with an image or a sound: %s", why
            )

    def _of_sound_workers(self, rollouts: list[Rollout]) -> list[Rollout]:
        def is_sound(rollout: Rollout) -> bool:
            makers = (worker for it in rollout.segments for worker in it.workers)
            return not any(it in self._workers.excluded for it in makers)

        return list(filter(is_sound, rollouts))

    def _remake(
        self, version: Version | Future[Version] | None, rollouts: list[Rollout]
    ) -> tuple[Version | Future[Version] | None, list[tuple[Rollout, Rollout]]]:
        """Pair older rollouts with an image or a sound with new ones of this version. If any rank
        needs that, all ranks wait for the version's publish, and return its result."""
        known = None if isinstance(version, Future) else version
        if not any(self._gather(bool(to_remake(rollouts, known)))):
            return version, []
        if isinstance(version, Future):
            known = None if version.exception() else version.result()
        if known is None or not (older := to_remake(rollouts, known)):
            return known, []
        try:
            made = in_background(lambda: asyncio.run(remake(self._workers, older, known))).result()
        except WeightRelayError as error:  # The other ranks are waiting.
            self._media_failure = f"none could be made on the present version: {error}"
            return known, []
        return known, list(zip(older, made, strict=True))

    def _compare(
        self,
        version: Version | Future[Version] | None,
        rollouts: list[Rollout],
        inputs_of: Callable[[Rollout], Inputs] | None,
    ) -> None:
        known = None if isinstance(version, Future) else version
        # After a publish whose outcome was uncertain, the ranks may not have the same version.
        if len(set(self._gather((version is None, known and known.hash)))) > 1 or version is None:
            return
        if not (scored := self._score(choose(rollouts, known, self._compared_at, inputs_of))):
            return
        self._due_step = self._step + self._every
        if any(sample.has_media for sample, _ in scored):
            self._media_steps = 0
        if known and any(sample.spans for sample, _ in scored):
            self._act(self._from_first_rank(lambda: self._judge_rollouts(known, scored)))
        if not all(sample.spans for sample, _ in scored):
            work = partial(self._judge_scores, version, scored, dict(self._compared_at))
            self._pending = in_background(work) if self._is_first_rank() else Future()

    def _score(self, offered: list[Sample]) -> list[_Scored]:
        """Score every rank's samples. Under FSDP all ranks must run the same modules in each pass,
        so those of text, of images and of sounds are scored apart."""
        offers = self._gather([replace(it, inputs={}) for it in offered])
        inputs, made = {it.key: it.inputs for it in offered}, dict[bytes, Floats]()
        for names in sorted({it.input_names for it in chain.from_iterable(offers)}):
            alike = [[it for it in of_rank if it.input_names == names] for of_rank in offers]
            # A rank with too few samples repeats those of the others.
            fillers = list(islice(cycle(chain.from_iterable(alike)), max(map(len, alike))))
            if names:
                lent = {it.key: inputs[it.key] for it in fillers if it.key in inputs}
                lent = {key: it for of_rank in self._gather(lent) for key, it in of_rank.items()}
                fillers = [replace(it, inputs=lent[it.key]) for it in fillers]
            own = [*(it for it in offered if it.input_names == names), *fillers][: len(fillers)]
            scores = zip(own, score(self._model, self._forward, own), strict=True)
            made |= {sample.key: it for sample, it in scores if it is not None}
        by_key = {key: it for of_rank in self._gather(made) for key, it in of_rank.items()}
        return [(it, by_key[it.key]) for it in chain.from_iterable(offers) if it.key in by_key]

    def _judge_rollouts(self, version: Version, scored: list[_Scored]) -> Verdict:
        """If only some workers differ, others score the same tokens before any is blamed."""
        of_text: dict[str, list[Floats]] = {}
        of_media: dict[str, list[Floats]] = {}
        for sample, own in scored:
            rows = of_media if sample.has_media else of_text
            for span in sample.spans:
                rows.setdefault(span.worker, []).append(rows_of(span.start, span.logprobs, own))
        # The two kinds are measured apart, so that sound text can't hide a fault in an encoder.
        on_text = self._measure(of_text, version)
        on_media = self._measure(of_media, version, has_media=True)
        both = sorted([*on_text.items(), *on_media.items()], key=lambda it: it[1].excess)
        generated = dict(both)
        pooled = generated.pop(_POOLED)
        suspects = {worker for worker, it in generated.items() if it.excess > 1}
        if is_widespread(generated) or not (suspects or pooled.excess > 1):
            return judge(generated, pooled, {}, (), self._workers.excluded)
        suspects = suspects or set(generated)
        disputed = [it for it in scored if any(span.worker in suspects for span in it[0].spans)]
        work = partial(self._survey, version, disputed, lambda it: it not in suspects)
        gaps, found = in_background(work).result()
        agreed = [on_media[it].excess <= ALIKE for it in of_media]
        if any(it.excess > 1 for it in on_media.values()) and not any(agreed):
            found.present = []  # No worker agrees on an image or a sound, so none is excluded.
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
            return sorted(serving, key=order)[:_SURVEYED_WORKERS] if scored else []

        scored = [it for it in scored if not it[0].has_media][:_SURVEYED_SAMPLES]
        # The last token is left out, since a worker needs room in its context to make one.
        sequences = [it.ids[:-1].tolist() for it, _ in scored]
        asking = survey(self._workers, sequences, version.number, version.hash, pick)
        try:
            found = asyncio.run(asking)
        except WeightRelayError as error:  # The other ranks are waiting for a verdict.
            found = Survey(failure=str(error))
        by_worker = {}
        for worker, answers in found.logprobs.items():
            rows = [
                rows_of(sample.prompt_length, theirs[sample.prompt_length - 1 :], own)
                for (sample, own), theirs in zip(scored, answers, strict=True)
            ]
            if any(map(len, rows)):
                by_worker[worker] = rows
        gaps = self._measure(by_worker, version)
        return {worker: gaps[worker] for worker in by_worker}, found

    def _measure(
        self, rows: Mapping[str, list[Floats]], version: Version, *, has_media: bool = False
    ) -> dict[str, Gap]:
        """Give each worker's gap, and that of all together under the key `_POOLED`.

        A worker is asked about its cache only if the answer could change the verdict, so a sound
        run with plain caches sends no request. One that doesn't tell keeps the wider limits. So do
        images and sounds, for which no sound pair has been measured.
        """
        if not rows:
            return {}
        joined = {worker: np.concatenate(it) for worker, it in rows.items()}
        joined[_POOLED] = np.concatenate(list(joined.values()))
        rounding = (
            replace(self._rounding, is_quantized=True) if version.is_quantized else self._rounding
        )
        narrow, wide = (
            {name: measure(it, self._tolerance, limits) for name, it in joined.items()}
            for limits in (rounding.limits(has_plain_cache=it) for it in (not has_media, False))
        )
        gaps = {name: it if it.excess <= ALIKE else wide[name] for name, it in narrow.items()}
        doubtful = {
            name for name, it in gaps.items() if it != narrow[name] and it.excess * ALIKE < 1
        }
        if doubtful:
            plain = self._plain_caches(set(rows) if _POOLED in doubtful else doubtful)
            plain |= {_POOLED} if plain >= rows.keys() else set()
            gaps |= {name: narrow[name] for name in plain}
        return gaps

    def _plain_caches(self, asked: set[str]) -> set[str]:
        """Tell which of these workers keep their cache in 16 bits or more. Rollouts that name no
        worker count as such if all of a sample of the fleet do."""

        def pick(serving: list[str]) -> list[str]:
            others = serving[:_SURVEYED_WORKERS] if UNKNOWN in asked else []
            return list(asked.intersection(serving).union(others))

        try:
            told = in_background(lambda: asyncio.run(plain_caches(self._workers, pick))).result()
        except WeightRelayError:  # The other ranks are waiting for a verdict.
            return set()
        told[UNKNOWN] = bool(told) and all(told.values())
        return {it for it in asked if told.get(it)}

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
