"""Runs in SGLang's schedulers, and draws the tokens of each request that has a seed.

SGLang's own samplers ignore a seed, except under deterministic inference, and there they die of
`min_p`. So the token is drawn here, and all others are barred. Any sampler then picks it, and any
exact check of drafts accepts only it.
"""

import math
import random
from collections.abc import Callable, Sequence
from typing import Any

from weightrelay.integrations.sglang.seeds import is_deterministic


def draw_seeded(logits: Any, options: Sequence[Any], positions: Any, sampling_info: Any) -> None:
    """For each row, `options` has its request's, and `positions` that of the token to be drawn."""
    _bar_beyond_top_k(logits, options)
    rows = [row for row, it in enumerate(options) if _is_drawn_here(it)]
    places = positions.tolist() if rows else []  # That waits for a GPU.
    for row in rows:
        token = _draw(logits[row], options[row], places[row])
        logits[row].fill_(-math.inf).index_fill_(0, token, 0)
    if is_deterministic():
        sampling_info.need_min_p_sampling = False


def _bar_beyond_top_k(logits: Any, options: Sequence[Any]) -> None:
    """With or without a seed. A trainer's `top_p` is a share of what `top_k` has left, and most of
    SGLang's samplers would take it for a share of all."""
    import torch

    size = logits.shape[-1]
    ks = {row: it.top_k for row, it in enumerate(options) if 1 < it.top_k < size and it.top_p < 1}
    if ks:
        rows, last = torch.tensor([list(ks), [it - 1 for it in ks.values()]], device=logits.device)
        own = logits[rows]
        least = own.topk(max(ks.values())).values.gather(-1, last[:, None])
        logits[rows] = own.masked_fill_(own < least, -math.inf)


def _is_drawn_here(options: Any) -> bool:
    is_seeded = options.sampling_seed is not None and options.top_k > 1
    return is_seeded and (options.min_p > 0 or not is_deterministic())


def _draw(logits: Any, options: Any, position: int) -> Any:
    """Each token has noise of its own, so the rounding of another batch seldom changes the draw."""
    import torch

    chances = (logits.float() / options.temperature).softmax(-1)
    if options.top_k < len(chances) or options.top_p < 1 or options.min_p > 0:
        ranked, tokens = chances.sort(descending=True, stable=True)
        is_barred = ranked < ranked[0] * options.min_p
        if options.top_p < 1:
            is_barred |= ranked.cumsum(-1) - ranked > options.top_p
        is_barred[options.top_k :] = True
        chances[tokens] = ranked.masked_fill(is_barred, 0)
    seed = random.Random(f"{options.sampling_seed} {position}").getrandbits(63)
    generator = torch.Generator(logits.device).manual_seed(seed)
    noise = torch.empty_like(chances).exponential_(generator=generator)
    return (chances / noise.clamp_(min=torch.finfo().tiny)).argmax(-1, keepdim=True)


def _with_options(make: Callable[..., Any], kind: Any, batch: Any, *more: Any, **named: Any) -> Any:
    """The scheduler's batch may have other requests by the time that this step's are sampled."""
    step = make(kind, batch, *more, **named)
    step.weightrelay_options = [it.sampling_params for it in batch.reqs]
    return step


HOOKS: dict[str, Callable[..., Any]] = {
    "model_executor.forward_batch_info.ForwardBatch.init_new": _with_options,
}
