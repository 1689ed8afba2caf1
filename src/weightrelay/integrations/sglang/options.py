"""Runs in SGLang's schedulers, and gives options the meaning that the other engines give them."""

from collections.abc import Callable
from typing import Any


def _penalize_prompts(prepare: Callable[[Any], None], penalizer: Any) -> None:
    """Its `repetition_penalty` counts only a reply's tokens, and a trainer's the prompt's too."""
    prepare(penalizer)
    for row, request in enumerate(penalizer.orchestrator.reqs()):
        if (penalty := request.sampling_params.repetition_penalty) != 1:
            # An image's places have numbers beyond the vocabulary.
            size = penalizer.orchestrator.vocab_size
            tokens = [it for it in set(request.origin_input_ids) if 0 <= it < size]
            penalizer.cumulated_repetition_penalties[row, tokens] = penalty


def _has_stop_token(check: Callable[..., bool], request: Any, new: list[int]) -> bool:
    """Its `ignore_eos` also turns off the request's own `stop_token_ids`."""
    from sglang.srt.managers.schedule_batch import FINISH_MATCHED_TOKEN

    if not request.sampling_params.ignore_eos:
        return check(request, new)
    for count, token in enumerate(new, len(request.output_ids) - len(new) + 1):
        if token in (request.sampling_params.stop_token_ids or ()):
            request.finished_reason, request.finished_len = FINISH_MATCHED_TOKEN(token), count
            return True
    return False


HOOKS: dict[str, Callable[..., Any]] = {
    "sampling.penaltylib.repetition_penalty.BatchedRepetitionPenalizer._prepare": _penalize_prompts,
    "managers.schedule_batch.Req._check_token_based_finish": _has_stop_token,
}
