"""Makes the logprob check in verl's driver, where the actors' and the engines' logprobs meet.

verl has no hook there, so the method that computes the old logprobs is wrapped.
See journal/logprob-check-without-rollouts.md.
"""

import asyncio
import copy
import functools
import secrets
import sys
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

import numpy as np
from verl.utils.config import omega_conf_to_dataclass

from weightrelay.errors import LogprobMismatch, Unavailable
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import run_apart
from weightrelay.trainers.background import in_background
from weightrelay.trainers.fleet import Fleet
from weightrelay.trainers.logprobs.gap import measure_each
from weightrelay.trainers.logprobs.limits import Limits, Rounding
from weightrelay.trainers.logprobs.samples import Floats, rows_of
from weightrelay.trainers.verl import BACKEND

EVERY = 10

_TRAINER_MODULE = "verl.trainer.ppo.v1.trainer_base"
_MOST_SAMPLES = 8
_OVERDUE_CHECKS = 3  # A warning is logged once this many have compared nothing.
_TIMEOUT_S = 600.0  # for the engines to load the update and to score every sequence
_RETRY_S = 1.0
_PLAIN_CACHES = None, "auto", "bf16", "bfloat16", "float16"


@dataclass(frozen=True)
class _Sample:
    ids: list[int]  # of the prompt and the reply
    made: Any  # a mask of the reply's tokens that an engine made, and no tool
    trainers: Floats  # the actors' logprobs of all tokens but the first
    sampled: Floats | None  # the engine's logprobs of the reply, if they can be compared

    def rows(self, of_reply: Floats) -> Floats:
        start = len(self.ids) - len(self.made)
        rows: Floats = rows_of(start, of_reply, self.trainers)[self.made[: len(of_reply)]]
        return rows


@functools.cache
def install() -> None:
    """Have this process's verl trainer make the check from its next batch on."""
    if (module := sys.modules.get(_TRAINER_MODULE)) is None:
        logger.warning(
            "no logprobs are compared, since this process runs none of verl's v1 trainers: call"
            " `LogprobCheck(workers, model).step(version, rollouts)` where you get rollouts"
        )
        return
    compute = module.PPOTrainer._compute_old_log_prob

    @functools.wraps(compute)
    def compute_and_check(trainer: Any, batch: Any, metrics: dict[str, Any]) -> Any:
        if not hasattr(trainer, "weightrelay_check"):
            trainer.weightrelay_check = VerlCheck(trainer, module.tq)
        return trainer.weightrelay_check.step(batch, metrics, functools.partial(compute, trainer))

    module.PPOTrainer._compute_old_log_prob = compute_and_check


class VerlCheck:
    """Compares the actors' logprobs with the engines', at the first step and regularly after."""

    def __init__(self, trainer: Any, queue: Any) -> None:
        self._trainer, self._queue = trainer, queue
        self._rollout = trainer.config.actor_rollout_ref.rollout
        engine = self._rollout.checkpoint_engine
        options = engine.engine_kwargs.get(BACKEND) or {}
        self._every = options.get("check_every", EVERY) if engine.backend == BACKEND else None
        self._tolerance = options.get("check_tolerance", 1.0)
        self._due_step = self._compared_step = trainer.global_steps
        self._pending: Future[list[Floats]] | None = None
        self._failure = "verl's engines have not answered"

    def step(self, batch: Any, metrics: dict[str, Any], compute: Callable[..., Any]) -> Any:
        """Call `compute` for verl's old logprobs, and make the check if it is due."""
        # Only a step's first batch is sure to meet the weights that were last published.
        if self._every is None or self._trainer.local_trigger_step:
            return compute(batch, metrics)
        step = self._trainer.global_steps
        self._settle(metrics)
        if step < self._due_step or self._pending:
            computed = compute(batch, metrics)
        else:
            self._due_step = step + self._every
            correction = self._trainer.config.algorithm.get("rollout_correction") or {}
            if self._rollout.temperature == 1 and not correction.get("bypass_mode"):
                computed = compute(batch, metrics)
                self._compare(batch, metrics)
            else:  # verl's own pass would apply a temperature, or it makes none.
                plain = copy.copy(batch)
                settings = {"calculate_entropy": False, "compute_loss": False, "temperature": 1.0}
                plain.extra_info = batch.extra_info | settings
                self._trainer.actor_rollout_wg.compute_log_prob(plain)
                self._compare(batch, metrics)
                computed = compute(batch, metrics)
        unchecked = metrics["weightrelay/logprob_unchecked_steps"] = step - self._compared_step
        if unchecked >= _OVERDUE_CHECKS * self._every and unchecked % self._every == 0:
            logger.warning(
                "the logprob check has compared nothing for %d steps: %s", unchecked, self._failure
            )
        return computed

    def _compare(self, batch: Any, metrics: dict[str, Any]) -> None:
        update = self._trainer.global_steps - 1  # verl tags weights with the step that made them.
        samples = self._samples(batch, update)
        if not samples:
            self._failure = "no rollout was of the last update, or of text alone"
        self._judge([it.rows(it.sampled) for it in samples if it.sampled is not None], metrics)
        if others := [it for it in samples if it.sampled is None]:
            self._pending = in_background(lambda: asyncio.run(self._ask_engines(others, update)))

    def _samples(self, batch: Any, update: int) -> list[_Sample]:
        """Take the longest rollouts, since some faults begin only late in a sequence."""
        rollout = self._rollout
        # An engine's logprobs of what it samples may be from after these settings.
        is_plain = rollout.temperature == 1 and rollout.top_p == 1 and rollout.top_k <= 0
        fields = ["input_ids", "response_mask", "log_probs", "multi_modal_inputs"]
        fields += ["rollout_log_probs"] if rollout.calculate_log_probs else []
        real = (
            it for it in zip(batch.keys, batch.tags, strict=True) if not it[1].get("is_padding")
        )
        chosen = sorted(real, key=lambda it: -it[1]["seq_len"])[:_MOST_SAMPLES]
        keys = [key for key, _ in chosen]
        data = self._queue.kv_batch_get(keys, batch.partition_id, fields)
        samples = []
        for at, (_, tag) in enumerate(chosen):
            is_fresh = tag.get("min_global_steps") == tag.get("max_global_steps") == update
            has_own = is_fresh and is_plain and rollout.calculate_log_probs
            if has_own or not data["multi_modal_inputs"][at]:
                ids, made = data["input_ids"][at].tolist(), data["response_mask"][at].bool().numpy()
                sampled = data["rollout_log_probs"][at].float().numpy() if has_own else None
                samples.append(_Sample(ids, made, data["log_probs"][at].float().numpy(), sampled))
        return samples

    async def _ask_engines(self, samples: list[_Sample], update: int) -> list[Floats]:
        """Have the engines score the sequences as prompts, as verl's teachers do."""
        client = self._trainer.standalone_server_manager.get_client()

        async def ask(sample: _Sample) -> Floats:
            while True:
                reply = await client.generate(
                    secrets.token_hex(16),
                    prompt_ids=sample.ids[:-1],  # An engine needs room to make one token.
                    sampling_params={"max_tokens": 1, "temperature": 1.0, "prompt_logprobs": 0},
                )
                held = reply.extra_fields.get("global_steps")
                if held is not None and held > update:
                    raise Unavailable(f"an engine had gone on to the weights of step {held}")
                if held == update and (found := reply.extra_fields.get("prompt_logprobs")):
                    start = len(sample.ids) - len(sample.made)
                    # The list begins at the second token, and ends with a filler.
                    return sample.rows(np.array(found, np.float32)[start - 1 : -1, 0])
                await asyncio.sleep(_RETRY_S)

        async with asyncio.timeout(_TIMEOUT_S):
            answers = await asyncio.gather(*map(ask, samples), return_exceptions=True)
        if not (rows := [it for it in answers if not isinstance(it, BaseException)]):
            raise Unavailable(str(answers[0]))
        return rows

    def _settle(self, metrics: dict[str, Any]) -> None:
        if (pending := self._pending) is None or not pending.done():
            return
        self._pending = None
        if error := pending.exception():
            self._failure = f"verl's engines scored no sequence: {error!r}"
        else:
            self._judge(pending.result(), metrics)

    @functools.cached_property
    def _limits(self) -> Limits:
        """The driver holds no model, so what is rounded is read from the configurations."""
        rollout = self._rollout
        model = omega_conf_to_dataclass(self._trainer.config.actor_rollout_ref.model).hf_config
        flags = rollout.engine_kwargs.get(rollout.name) or {}
        engine = {name.replace("-", "_"): it for name, it in flags.items()}
        schemes = [rollout.quantization[it] for it in ("linear", "moe", "config_file")]
        schemes.append(engine.get("quantization"))
        rounding = Rounding(
            has_experts=any("experts" in it for it in model.get_text_config().to_dict()),
            is_quantized=any(schemes) or bool(getattr(model, "quantization_config", None)),
        )
        if rollout.name == BACKEND:
            fleet = Fleet(rollout.checkpoint_engine.engine_kwargs[BACKEND]["config"])
            return rounding.limits(has_plain_cache=run_apart(fleet.has_plain_caches()))
        return rounding.limits(has_plain_cache=engine.get("kv_cache_dtype") in _PLAIN_CACHES)

    def _judge(self, rows: list[Floats], metrics: dict[str, Any]) -> None:
        if not (rows := [it for it in rows if len(it)]):
            return
        pooled, worst = measure_each(rows, self._tolerance, self._limits)
        metrics["weightrelay/logprob_gap"] = pooled.mean
        metrics["weightrelay/logprob_limit_ratio"] = worst.excess
        self._compared_step = self._trainer.global_steps
        if worst.excess > 1:
            raise LogprobMismatch(
                "verl's engines compute other logprobs than its actors from the same update:"
                f" {worst}. Compare the actors' model with the engines' settings. If the difference"
                " is intended, raise check_tolerance in engine_kwargs.weightrelay"
            )
