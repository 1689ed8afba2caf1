"""From one row of logits to a token."""

import math

import torch

from weightrelay.engines.transformers.choices import Choice, Token
from weightrelay.engines.transformers.options import Asked

_LOWEST_LOGPROB = -9999.0  # JSON has no infinity.
_GREEDY_BELOW = 1e-5


def sample(logits: torch.Tensor, choice: Choice) -> tuple[Token, list[Token]]:
    """Also the likeliest tokens. Logprobs are the model's own, before any option, as in vLLM."""
    asked, logprobs = choice.reply.asked, logits.log_softmax(-1)
    scores = _adjust(logits, choice)
    resumed = choice.reply.resumed_ids[len(choice.ids) : len(choice.ids) + 1]
    if resumed and resumed[0] < len(scores):
        picked = resumed[0]
    elif asked.temperature < _GREEDY_BELOW:
        picked = int(scores.argmax())
    else:
        # Less the greatest, which then can't overflow, even if `min_tokens` has barred every token.
        chances = ((scores - scores.max()) / asked.temperature).softmax(-1)
        reached = _truncate(chances, asked).double().cumsum(0)
        draw = choice.random.random() * float(reached[-1])
        picked = int(torch.searchsorted(reached, draw, right=True))
    if math.isnan(logprobs[0]):
        raise ArithmeticError("its logits are not numbers")
    return reported(logprobs, picked, asked.top_count)


def reported(logprobs: torch.Tensor, picked: int, count: int | None) -> tuple[Token, list[Token]]:
    """Give a token with its logprob, and so many of the likeliest tokens with theirs."""
    likeliest = logprobs.topk(count).indices.tolist() if count else []
    token, *others = (
        Token(id_, max(float(logprobs[id_]), _LOWEST_LOGPROB)) for id_ in (picked, *likeliest)
    )
    return token, others


def _adjust(logits: torch.Tensor, choice: Choice) -> torch.Tensor:
    asked, scores = choice.reply.asked, logits.clone()
    if asked.logit_bias:
        scores[list(asked.logit_bias)] += torch.tensor(list(asked.logit_bias.values()))
    if (penalty := asked.repetition_penalty) != 1:
        seen = list({*choice.prompt_ids, *choice.ids})
        scores[seen] = torch.where(scores[seen] > 0, scores[seen] / penalty, scores[seen] * penalty)
    if choice.ids and (asked.frequency_penalty or asked.presence_penalty):
        ids, counts = torch.tensor(choice.ids).unique(return_counts=True)
        scores[ids] -= asked.frequency_penalty * counts + asked.presence_penalty
    if len(choice.ids) < asked.min_tokens:
        ends = choice.reply.stop_ids | choice.reply.vocabulary.eos_ids  # even under `ignore_eos`
        scores[list(ends)] = torch.finfo(scores.dtype).min
    return scores


def _truncate(chances: torch.Tensor, asked: Asked) -> torch.Tensor:
    """Leaves the unlikely no chance, in a trainer's order. What remains needn't add up to one."""
    if 0 < asked.top_k < len(chances):
        chances[chances < chances.topk(asked.top_k).values[-1]] = 0
    if asked.top_p < 1:
        ranked, order = chances.sort(descending=True)
        is_beyond = ranked.cumsum(0) - ranked >= asked.top_p * ranked.sum()
        chances[order[1:][is_beyond[1:]]] = 0  # The likeliest stays, however small `top_p` is.
    if asked.min_p:
        chances[chances < asked.min_p * chances.max()] = 0
    return chances
