"""Runs in vLLM's ranks, and makes them draw a resumed rollout's tokens again, one in each step.

Its core keeps a grammar's state, its ranks a penalty's counts, and its API server the text. Only
real steps bring all of those up to date. So each rank bars every other token, by the masks that
both of vLLM's model runners take for grammars.
"""

import contextlib
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from weightrelay.integrations.vllm.wire import RESUMED


def force_resumed(runner: Any) -> None:
    """Call it once, after `unmask_logprobs`, which must see these masks too."""
    forcing = _Forcing(runner.model_config.get_vocab_size())
    runner.execute_model = partial(forcing.execute, runner.execute_model)
    runner.sample_tokens = partial(forcing.sample, runner.sample_tokens)


class _Forcing:
    def __init__(self, vocabulary_size: int) -> None:
        self._vocabulary_size = vocabulary_size
        self._resumed: dict[str, tuple[int, list[int]]] = {}  # each prompt's length, and the tokens
        self._step: Any = None

    def execute(self, execute: Callable[..., Any], step: Any, *more: Any, **named: Any) -> Any:
        for name in step.finished_req_ids:
            self._resumed.pop(name, None)
        for new in step.scheduled_new_reqs:
            if given := (getattr(new.sampling_params, "extra_args", None) or {}).get(RESUMED):
                with contextlib.suppress(ValueError):  # A client may have sent it.
                    ids = list(map(int, str(given).split()))
                    if all(0 <= it < self._vocabulary_size for it in ids):
                        self._resumed[new.req_id] = len(new.prompt_token_ids or ()), ids
        self._step = step if self._resumed else None
        return execute(step, *more, **named)

    def sample(self, sample: Callable[[Any], Any], grammars: Any) -> Any:
        step, self._step = self._step, None
        forced = self._due_in(step) if step else {}
        return sample(self._with_masks(grammars, forced, step) if forced else grammars)

    def _due_in(self, step: Any) -> dict[str, list[int]]:
        """The tokens that a request must draw next. Each draft gives it one more draw."""
        cached, due = step.scheduled_cached_reqs, {}
        computed = dict(zip(cached.req_ids, cached.num_computed_tokens, strict=True))
        computed |= {it.req_id: it.num_computed_tokens for it in step.scheduled_new_reqs}
        for name in computed.keys() & self._resumed.keys():
            (prompt_length, ids), count = self._resumed[name], _draws_of(step, name)
            end = computed[name] + step.num_scheduled_tokens[name] - prompt_length + 1
            if 0 <= end - count < len(ids):
                due[name] = ids[end - count : end]
        return due

    def _with_masks(self, grammars: Any, forced: dict[str, list[int]], step: Any) -> Any:
        from vllm.v1.core.sched.output import GrammarOutput

        given = grammars.structured_output_request_ids if grammars else []
        names = given + sorted(forced.keys() - set(given))
        starts = np.cumsum([0, *(_draws_of(step, it) for it in names)])
        masks = np.full((starts[-1], -(-self._vocabulary_size // 32)), -1, np.int32)
        masks[: starts[len(given)]] = grammars.grammar_bitmask[: starts[len(given)]] if given else 0
        for name, start in zip(names, starts, strict=False):
            for row, token in enumerate(forced.get(name, ()), start):
                masks[row] = 0
                masks.view(np.uint32)[row, token // 32] = 1 << token % 32
        with_forced = GrammarOutput(names, masks)
        drafts = getattr(grammars, "num_acceptable_drafts", None) or []
        with_forced.num_acceptable_drafts = drafts + [0] * (len(names) - len(drafts))
        return with_forced


def _draws_of(step: Any, name: str) -> int:
    return 1 + len(step.scheduled_spec_decode_tokens.get(name, ()))
