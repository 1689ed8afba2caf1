"""Runs in vLLM's ranks, and applies `min_p` after `top_p`, as a trainer does.

vLLM applies it first, so its `top_p` is a share of what `min_p` has left, and keeps fewer tokens.
Only a step that has both options is touched.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

import torch
from vllm.v1.sample.ops.topk_topp_sampler import apply_top_k_top_p


def put_min_p_last(runner: Any) -> None:
    """Call it once. Only a pipeline's last stage may have a sampler."""
    sampler = getattr(runner, "sampler", None)
    if states := getattr(sampler, "sampling_states", None):
        _SecondRunners(states)
    elif sampler and not hasattr(runner, "structured_outputs_worker"):
        sampler.sample = partial(_first_runners, sampler.sample)


def _first_runners(
    sample: Callable[..., Any], logits: Any, options: Any, *more: Any, **named: Any
) -> Any:
    has_min_p = any(getattr(it, "min_p_count", 0) for it in options.logitsprocs.argmax_invariant)
    if has_min_p and options.top_p is not None and not options.all_greedy:
        temperature = options.temperature.where(options.temperature > 0, 1)[:, None]
        kept = apply_top_k_top_p(logits / temperature, options.top_k, options.top_p)
        logits.masked_fill_(kept == -torch.inf, -torch.inf)
        options = replace(options, top_k=None, top_p=None)
    return sample(logits, options, *more, **named)


class _SecondRunners:
    """Its sampler applies `min_p`, and then asks for the step's `top_k` and `top_p`."""

    def __init__(self, states: Any) -> None:
        self._min_p, self._is_applied = states.min_p, False
        self._apply_min_p, self._limits_of = states.apply_min_p, states.get_top_k_top_p
        states.apply_min_p, states.get_top_k_top_p = self._apply_all, self._limits_left

    def _apply_all(self, logits: Any, rows: Any, requests: Any) -> None:
        has_min_p = self._min_p.np[requests].any()
        top_k, top_p = self._limits_of(rows, requests) if has_min_p else (None, None)
        self._is_applied = top_p is not None
        if self._is_applied:
            logits.copy_(apply_top_k_top_p(logits, top_k, top_p))
        self._apply_min_p(logits, rows, requests)

    def _limits_left(self, rows: Any, requests: Any) -> Any:
        return (None, None) if self._is_applied else self._limits_of(rows, requests)
