"""Gives TRL's GRPOTrainer its rollouts from the workers. See docs/trl.md."""

import random
import sys
import weakref
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from functools import partial
from typing import Any

import torch
from trl.trainer.utils import add_fused_lm_head

from weightrelay.client.request_fields import KNOWN_FIELDS
from weightrelay.client.segments import Rollout
from weightrelay.errors import BadConfig, Fenced
from weightrelay.publisher import Version
from weightrelay.rollouts.workers import Workers
from weightrelay.runtime.logging import logger
from weightrelay.trainers.callback import PublishCallback
from weightrelay.trainers.logprobs.check import LogprobCheck

# With the values at which they do nothing. Those are not sent, as engines differ in spelling them.
_SAMPLING = {"temperature": 1, "top_p": 1, "top_k": 0, "min_p": 0, "repetition_penalty": 1}
# TRL defines `generation_kwargs` by the names of transformers, which no engine has.
_RENAMED = {"max_new_tokens": "max_tokens", "min_new_tokens": "min_tokens", "stop_strings": "stop"}
_IDLE = _SAMPLING | {"no_repeat_ngram_size": 0, "min_length": 0}
_IDLE |= dict.fromkeys(["num_beams", "num_return_sequences", "typical_p", "length_penalty"], 1)
_INERT = {"pad_token_id", "bos_token_id", "use_cache", "cache_implementation", "disable_compile"}
# The gateway and `segments` read these.
_OURS = {"across_versions", "weights_version", "max_weights_version", "max_segments"}
_BARRED = -100  # the lowest `logit_bias` of OpenAI's API
_CORRECTED = weakref.WeakSet[Any]()  # trainers


class WorkerRollouts:
    """A `rollout_func`. `options` are more fields for each request, such as `stop`.

    It makes the logprob check on the first batch, and then on one in `check_every`, unless that is
    None. `check_tolerance` multiplies the check's limits.
    """

    def __init__(
        self,
        workers: Workers,
        callback: PublishCallback,
        *,
        check_every: int | None = 10,
        check_tolerance: float = 1.0,
        **options: Any,
    ) -> None:
        self._workers, self._callback = workers, callback
        callback.check_every = None  # The check is made here, on the real rollouts.
        self._check_every, self._check_tolerance = check_every, check_tolerance
        self._checked: tuple[Any, LogprobCheck] | None = None  # Each `train` has a new state.
        self._has_warned = False
        self._unchecked = options.pop("extra_body", None) or {}
        self._options = options
        self._step, self._calls = 0, 0  # The calls are counted within that step.

    def __call__(self, prompts: list[Any], trainer: Any) -> dict[str, Any]:
        """TRL has repeated each prompt `num_generations` times already."""
        if trainer.tools:
            raise BadConfig("after a tool's call TRL would generate by itself: leave out `tools`")
        if self._callback.may_be_off_policy and trainer.args.vllm_importance_sampling_correction:
            self._correct_the_loss(trainer)
        options = _request_of(trainer, self._options, self._unchecked)
        prompt_ids, version = _token_ids(prompts, trainer), self._callback.wait()
        generate = partial(self._generate, trainer, version, options)
        is_from_trl = sys._getframe(1).f_locals.get("self") is trainer
        if check := self._check_for(trainer, is_from_trl):
            is_current = version.step == trainer.state.global_step
            checked = partial(check.step, version if is_current else None)
            rollouts = _from_sound_workers(prompt_ids, generate, checked, trainer.accelerator)
        else:
            rollouts = generate(prompt_ids)
        read = zip(rollouts, prompt_ids, strict=True)  # The worker may have cut a prompt short.
        # TRL's own logprobs are from after the temperature. Without ours, it compares with those.
        are_comparable = trainer.args.temperature == 1
        return {
            "prompt_ids": [it.prompt_token_ids or sent for it, sent in read],
            "completion_ids": [it.token_ids for it in rollouts],
            "logprobs": [it.logprobs for it in rollouts] if are_comparable else None,
            "weights_version": [it.segments[-1].version for it in rollouts],
        }

    def _generate(
        self, trainer: Any, version: Version, options: dict[str, Any], prompt_ids: list[list[int]]
    ) -> list[Rollout]:
        if options.get("seed") is not None:
            options = options | {"seed": self._next_seed(options["seed"], trainer)}
        rollouts = self._workers.generate(prompt_ids, min_version=version.number, **options)
        for segment in (it for rollout in rollouts for it in rollout.segments):
            if segment.run not in self._callback.runs and segment.hash != version.hash:
                raise Fenced(
                    f"a rollout came from version {segment.version}, of another run than this"
                    f" trainer's version {version.number}: check for a second publisher"
                )
        return rollouts

    def _check_for(self, trainer: Any, is_from_trl: bool) -> LogprobCheck | None:
        """The check has collectives. TRL calls on every rank, but a user's code may not."""
        # An evaluation may have other weights in the model, as under a schedule-free optimizer.
        if self._check_every is None or not (trainer.is_in_train and trainer.model.training):
            return None
        if trainer.args.world_size > 1 and not is_from_trl:
            if trainer.rollout_func is not self and not self._has_warned:
                self._has_warned = True
                logger.warning(
                    "no logprobs are compared, since your own rollout_func may not call"
                    " WorkerRollouts on every rank: use a LogprobCheck in it, and check_every=None"
                )
            return None
        if self._checked is None or self._checked[0] is not trainer.state:
            check = LogprobCheck(
                self._workers,
                trainer.model,
                forward=partial(logprobs_of_the_loss, trainer),
                every=self._check_every,
                tolerance=self._check_tolerance,
            )
            self._checked = trainer.state, check
        return self._checked[1]

    def _correct_the_loss(self, trainer: Any) -> None:
        """TRL weighs tokens by the sampler's logprobs only under `use_vllm`. Anywhere but in the
        loss, that would have it use an engine of its own. Its ranks then gather the weights'
        statistics, so this goes by the callback's options, and not by each batch."""
        args = trainer.args
        is_by_token = args.vllm_importance_sampling_mode.startswith("token")
        if args.temperature != 1 or (args.loss_type == "vespo" and not is_by_token):
            if self._callback.is_off_policy:
                raise BadConfig(
                    "under quantize, every or skip_if_busy, rollouts are of other weights than the"
                    " trainer's. TRL can correct for that only at a temperature of 1, and VESPO"
                    " only by token: to do without, set vllm_importance_sampling_correction=False"
                )
            # Nor can it correct for a step that `max_failures` has left unpublished.
            self._callback.needs_each_step = True
        elif trainer not in _CORRECTED:
            _CORRECTED.add(trainer)
            trainer.compute_loss = partial(_as_under_vllm, trainer, trainer.compute_loss)

    def _next_seed(self, seed: int, trainer: Any) -> int:
        """No two batches may get the same draws, and a resumed run gets those that it had."""
        step, rank = trainer.state.global_step, trainer.args.process_index
        self._step, self._calls = step, self._calls + 1 if step == self._step else 1
        return random.Random(f"{seed} {rank} {step} {self._calls}").getrandbits(30)


def _from_sound_workers(
    prompt_ids: list[list[int]],
    generate: Callable[[list[list[int]]], list[Rollout]],
    checked: Callable[[list[Rollout]], list[Rollout]],
    accelerator: Any,
) -> list[Rollout]:
    """TRL needs a rollout for each prompt, so those of an excluded worker are made again."""
    rollouts = generate(prompt_ids)
    while True:
        kept = set(map(id, checked(rollouts)))
        dropped = [at for at, it in enumerate(rollouts) if id(it) not in kept]
        if not accelerator.gather(torch.tensor([len(dropped)], device=accelerator.device)).any():
            return rollouts
        for at, again in zip(dropped, generate([prompt_ids[at] for at in dropped]), strict=True):
            rollouts[at] = again


def logprobs_of_the_loss(trainer: Any, ids: Any, images: list[Any] | None = None) -> Any:
    """Score tokens by the method that the loss uses, but at a temperature of 1, as engines do.

    It is the `forward` of a LogprobCheck under TRL. `images` are those of the sequence's prompt.
    """
    with ExitStack() as stack:
        if trainer.temperature != 1:  # TRL has built it into the model's forward method.
            model = getattr(trainer.model, "get_base_model", lambda: trainer.model)()
            stack.callback(setattr, model, "forward", model.forward)
            stack.callback(setattr, trainer, "temperature", trainer.temperature)
            trainer.temperature, in_fp32 = 1.0, trainer.args.cast_lm_head_to_fp32
            add_fused_lm_head(model, cast_lm_head_to_fp32=in_fp32)
        given = trainer.model, ids, ids.new_ones(ids.shape), ids.shape[1] - 1
        named = {"images": [images]} if images else {}
        return trainer._get_per_token_logps_and_entropies(*given, **named)[0]


def _as_under_vllm(
    trainer: Any, compute_loss: Callable[..., Any], *args: Any, **kwargs: Any
) -> Any:
    uses_vllm, trainer.use_vllm = trainer.use_vllm, True
    try:
        return compute_loss(*args, **kwargs)
    finally:
        trainer.use_vllm = uses_vllm


def _request_of(
    trainer: Any, given: Mapping[str, Any], unchecked: Mapping[str, Any]
) -> dict[str, Any]:
    """The fields with which an engine samples as TRL would by itself."""
    args = trainer.args
    if args.use_vllm and args.vllm_importance_sampling_correction and args.temperature != 1:
        raise BadConfig(
            "TRL would weigh tokens by logprobs from before the temperature: leave use_vllm off"
        )
    fields = {name: getattr(args, name) for name in _SAMPLING}
    fields["max_tokens"] = args.max_completion_length
    # The trainer's own have what TRL adds, such as a bar on a vision model's image token.
    for source in getattr(trainer, "generation_kwargs", {}), args.generation_kwargs or {}, given:
        fields |= {_RENAMED.get(name, name): value for name, value in source.items()}
    fields = {
        name: value
        for name, value in fields.items()
        if name not in _INERT and value not in (None, _IDLE.get(name))
    }
    samples, barred = fields.pop("do_sample", True), fields.pop("suppress_tokens", ())
    ends = fields.pop("eos_token_id", [])
    if unknown := sorted(fields.keys() - KNOWN_FIELDS - _OURS):
        raise BadConfig(
            f"the workers' engines would ignore {unknown[0]}: leave it out, or if yours knows it,"
            " give it to WorkerRollouts within extra_body="
        )
    if "max_tokens" not in fields:
        raise BadConfig("rollouts from workers need a limit: set max_completion_length")
    fields = {**unchecked, **fields}
    if not samples:
        fields["temperature"] = 0
    size = trainer.model.config.get_text_config().vocab_size  # An image's token may lie beyond.
    if bias := {str(it): _BARRED for it in barred if it < size}:
        fields["logit_bias"] = {str(k): it for k, it in fields.get("logit_bias", {}).items()} | bias
    if not fields.get("ignore_eos"):
        ends = [*trainer.eos_token_ids, *([ends] if isinstance(ends, int) else ends)]
        fields["stop_token_ids"] = sorted({*ends, *fields.get("stop_token_ids", ())} - {None})
    return fields


def _token_ids(prompts: list[Any], trainer: Any) -> list[list[int]]:
    """By TRL's own method, since any copy of its rules would differ for some model."""
    messages = [it for prompt in prompts if not isinstance(prompt, str) for it in prompt]
    lists = [it["content"] for it in messages if isinstance(it.get("content"), list)]
    if any(part["type"] != "text" for parts in lists for part in parts):
        raise BadConfig("token ids can't carry an image or a sound: write your own rollout_func")
    return [list(map(int, ids)) for ids in trainer._tokenize_prompts(prompts)[0]]
