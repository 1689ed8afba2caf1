"""Runs in vLLM's ranks, and keeps the logprobs under a grammar the model's own.

vLLM takes logprobs from before every option but a grammar, whose mask it writes into the logits
before its sampler sees them. So a step with a grammar keeps a copy, and has its logprobs taken
again from that. vLLM has two model runners, and neither offers a hook.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import torch


def unmask_logprobs(runner: Any) -> None:
    """Call it once."""
    if runner.model_config.logprobs_mode != "raw_logprobs":
        return
    if not hasattr(runner, "structured_outputs_worker"):
        runner.sample_tokens = partial(_first_runners_step, runner, runner.sample_tokens)
    elif masks := runner.structured_outputs_worker:  # Only a pipeline's last stage samples.
        masks.apply_grammar_bitmask = partial(_mask, runner, masks.apply_grammar_bitmask)
        runner.sample = partial(_second_runners_step, runner, runner.sample)


def _first_runners_step(runner: Any, step: Callable[[Any], Any], grammars: Any) -> Any:
    if grammars is None or runner.execute_model_state is None:
        return step(grammars)
    own, sample = runner.execute_model_state.logits.clone(), runner._sample

    def sample_and_unmask(logits: Any, drafts: Any) -> Any:
        output = sample(logits, drafts)
        return _unmasked(output, own[_rows_of(drafts, output, len(own))] if drafts else own)

    runner._sample = sample_and_unmask
    try:
        return step(grammars)
    finally:
        runner._sample = sample


def _rows_of(drafts: Any, output: Any, count: int) -> Any:
    """Each request has as many rows of logprobs as the one with the most drafts."""
    starts = torch.nn.functional.pad(drafts.cu_num_sampled_tokens[:-1], (1, 0))
    offsets = torch.arange(output.sampled_token_ids.shape[-1], device=starts.device)
    return (starts[:, None] + offsets).flatten().clamp(max=count - 1)


def _second_runners_step(runner: Any, step: Callable[..., Any], *given: Any, **named: Any) -> Any:
    samplers = runner.sampler, runner.rejection_sampler
    try:
        return step(*given, **named)
    finally:
        runner.sampler, runner.rejection_sampler = samplers


def _mask(runner: Any, mask: Callable[..., None], logits: Any, *more: Any) -> None:
    own = logits.clone()
    runner.sampler = _Unmasking(runner.sampler, own)
    runner.rejection_sampler = runner.rejection_sampler and _Unmasking(
        runner.rejection_sampler, own
    )
    mask(logits, *more)


class _Unmasking:
    """Stands for a sampler of the second runner, for one step."""

    def __init__(self, sampler: Any, own_logits: Any) -> None:
        self._sampler, self._own_logits = sampler, own_logits

    def __getattr__(self, name: str) -> Any:
        return getattr(self._sampler, name)

    def __call__(self, *given: Any) -> Any:
        return _unmasked(self._sampler(*given), self._own_logits)


def _unmasked(output: Any, own_logits: Any) -> Any:
    if (masked := output.logprobs_tensors) is None:
        return output
    logprobs, ids = own_logits.log_softmax(-1, dtype=torch.float32), masked.logprob_token_ids
    if not ids.numel():  # It has those of the whole vocabulary.
        output.logprobs_tensors = masked._replace(logprobs=logprobs)
        return output
    # The sampled token comes first, and then the likeliest.
    ids[:, 1:] = logprobs.topk(ids.shape[1] - 1).indices
    masked.logprobs.copy_(logprobs.gather(-1, ids.long().clamp(0, logprobs.shape[1] - 1)))
    masked.selected_token_ranks.copy_((logprobs >= masked.logprobs[:, :1]).sum(-1))
    return output
