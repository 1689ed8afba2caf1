"""Makes the logprob check for `PublishCallback`, which sees none of the trainer's rollouts.

The workers write a few texts once. The trainer scores them as it publishes, and the workers score
them on that version. See journal/logprob-check-without-rollouts.md.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future, wait
from pathlib import Path
from typing import Any

import torch.distributed

from weightrelay.client.segments import Rollout
from weightrelay.errors import BadConfig, LogprobMismatch, Unavailable
from weightrelay.publisher import Version
from weightrelay.publisher.torch.policy import Policy
from weightrelay.rollouts.survey import survey
from weightrelay.rollouts.workers import Workers
from weightrelay.runtime.logging import logger
from weightrelay.trainers.background import in_background
from weightrelay.trainers.logprobs.check import LogprobCheck

# The limits were measured on text that a model had sampled, so the workers continue these.
_PROMPTS = ["Once upon a time", "Question: Why do we", "def main():", "The history of"]
_MOST_TOKENS = 256  # of each text
_PATIENCE_S = 30.0  # Training waits this long for the texts as it begins, if a worker serves.


class CallbackCheck:
    """Checks the logprobs during one call of `train`. Every rank makes every call."""

    def __init__(self, workers: Workers, policy: Policy, every: int, tolerance: float) -> None:
        self._workers, self._module = workers, policy.module
        self._every, self._tolerance = every, tolerance
        config = policy.model.config.get_text_config() if policy.model is not None else None
        context = getattr(config, "max_position_embeddings", None) or 2 * _MOST_TOKENS
        self._max_tokens = min(_MOST_TOKENS, context // 2)
        self._check = self._new_check()
        self._is_first = not torch.distributed.is_initialized() or not torch.distributed.get_rank()
        self._texts: Future[list[Rollout]] | None = None  # Only the first rank asks for them.
        self._steps, self._can_score = 0, True
        self._failure = "no worker scored a version before it went on to the next"

    def step(self, version: Version | Future[Version] | None, *, waits: bool = False) -> None:
        """Make the check if it is due. `version` is what the present weights were published as."""
        self._steps += 1
        self._check.step(version, self._offer(version, waits) if self._is_first else [])
        self._refuse_excluded()
        if self._steps == self._every:
            self._warn_if_nothing_was_compared()

    def finish(self, version: Version | None) -> None:
        """Await the workers' scores. A run that has compared nothing tries its last version."""
        self._check.wait()
        if not self._check.gaps:
            self._check = self._new_check()  # A new one is due at once.
            self._check.step(version, self._offer(version, True) if self._is_first else [])
            self._check.wait()
        self._refuse_excluded()
        self._warn_if_nothing_was_compared()

    def _new_check(self) -> LogprobCheck:
        options: dict[str, Any] = {"every": self._every, "tolerance": self._tolerance}
        return LogprobCheck(self._workers, self._module, forward=self._forward, **options)

    def _offer(self, version: Version | Future[Version] | None, waits: bool) -> list[Rollout]:
        """Return the workers' texts if they have come. Ask for them again after a failure."""
        if version is None or not self._can_score:
            return []
        if self._texts is None or (self._texts.done() and self._texts.exception()):
            self._texts = in_background(lambda: self._ask_for_texts(version))
        wait([self._texts], timeout=_PATIENCE_S if waits else 0)
        return self._texts.result() if self._texts.done() and not self._texts.exception() else []

    def _ask_for_texts(self, published: Version | Future[Version]) -> list[Rollout]:
        try:
            version = published.result() if isinstance(published, Future) else published
            # This fails at once where no engine serves, whereas `generate` would keep trying.
            trial = survey(self._workers, [[1, 2]], version.number, version.hash, lambda it: it[:3])
            if not (found := asyncio.run(trial)).logprobs:
                raise Unavailable(found.failure)
            return self._workers.generate(
                _PROMPTS, min_version=version.number, max_tokens=self._max_tokens, temperature=1
            )
        except Exception as error:
            self._failure = str(error)
            raise

    def _forward(self, ids: Any) -> Any:
        """Return the logits, or None if this model can't be called with token ids alone."""
        try:
            output = self._module(ids)
            logits = output[0] if isinstance(output, tuple) else getattr(output, "logits", output)
            if logits.dim() != 3 or logits.shape[:2] != ids.shape:
                raise BadConfig(f"its logits have the shape {tuple(logits.shape)}")
        except Exception as error:  # Training needs no such call, so it goes on, with a warning.
            self._can_score, self._failure = False, f"the model can't score token ids: {error!r}"
            return None
        return logits

    def _refuse_excluded(self) -> None:
        for worker, reason in self._workers.excluded.items():
            raise LogprobMismatch(
                f"worker {worker} differs from the others, and PublishCallback can't keep its"
                f" rollouts from the trainer, so stop that worker: {reason}"
            )

    def _warn_if_nothing_was_compared(self) -> None:
        if self._is_first and not self._check.gaps:
            _warn(self._failure)


def open_check(
    config: str | Path,
    policy: Policy,
    args: Any,
    every: int,
    tolerance: float,
    on_any_rank: Callable[[bool], bool],
) -> CallbackCheck | None:
    """Return the check for a run, or on every rank None, with a warning, if it can't be made."""
    split = getattr(args, "parallelism_config", None)
    is_split = getattr(split, "sp_size", 1) > 1
    is_split = is_split and not getattr(getattr(split, "sp_handler", None), "sp_disable_in_eval", 0)
    is_distributed = torch.distributed.is_initialized()
    try:
        if is_split:
            raise BadConfig("without sp_disable_in_eval, the model takes no whole sequence")
        if is_distributed and torch.distributed.get_world_size() != args.world_size:
            raise BadConfig("the trainer runs on only some of the ranks")
        workers = Workers(config, patience_s=_PATIENCE_S)
    except BadConfig as error:
        _warn(str(error))
        on_any_rank(True)
        return None
    return None if on_any_rank(False) else CallbackCheck(workers, policy, every, tolerance)


def _warn(reason: str) -> None:
    logger.warning(
        "PublishCallback has compared no logprobs with the workers' (%s). Call"
        " `LogprobCheck(workers, model).step(version, rollouts)` where you get rollouts, or give"
        " the callback check_every=None",
        reason,
    )
