"""Runs in SGLang's schedulers, and gives options the meaning that the other engines give them.

Its penalties and `min_tokens` would count from nothing again after a request has been retracted
for lack of memory, or resumed.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any


def _count_repeats(prepare: Callable[[Any], None], penalizer: Any) -> None:
    """Its `repetition_penalty` counts only a reply's tokens, and a trainer's the prompt's too."""
    prepare(penalizer)
    for row, request, penalty in _requests_with("repetition_penalty", 1, penalizer):
        # An image's places have numbers beyond the vocabulary.
        size = penalizer.orchestrator.vocab_size
        tokens = [it for it in {*request.origin_input_ids, *request.output_ids} if 0 <= it < size]
        penalizer.cumulated_repetition_penalties[row, tokens] = penalty


def _count_presence(prepare: Callable[[Any], None], penalizer: Any) -> None:
    prepare(penalizer)
    for row, request, penalty in _requests_with("presence_penalty", 0, penalizer):
        penalizer.cumulated_presence_penalties[row, list(set(request.output_ids))] = penalty


def _count_frequency(prepare: Callable[[Any], None], penalizer: Any) -> None:
    prepare(penalizer)
    penalties = penalizer.cumulated_frequency_penalties
    for row, request, penalty in _requests_with("frequency_penalty", 0, penalizer):
        counts = Counter(request.output_ids)
        penalties[row, list(counts)] = penalties.new_tensor(list(counts.values())) * penalty


def _count_length(prepare: Callable[[Any], None], penalizer: Any) -> None:
    prepare(penalizer)
    for row, request, _ in _requests_with("min_new_tokens", 0, penalizer):
        penalizer.len_output_tokens[row] = len(request.output_ids)


def _requests_with(option: str, idle: int, penalizer: Any) -> Iterator[tuple[int, Any, float]]:
    for row, request in enumerate(penalizer.orchestrator.reqs()):
        if (value := getattr(request.sampling_params, option)) != idle:
            yield row, request, value


def _adjust(_: object, options: Any, logits: Any) -> None:
    """Biases come first, then the penalty that scales, and then those that add. SGLang has biases
    last, and the penalties in an order that may differ from start to start."""
    from sglang.srt.sampling.penaltylib.repetition_penalty import apply_scaling_penalties

    if options.logit_bias is not None:
        logits.add_(options.logit_bias)
    if options.acc_scaling_penalties is not None:
        apply_scaling_penalties(logits, options.acc_scaling_penalties)
    if options.acc_additive_penalties is not None:
        logits.add_(options.acc_additive_penalties)
    if (orchestrator := options.penalizer_orchestrator) and orchestrator.is_required:
        for penalizer in sorted(
            orchestrator.penalizers.values(), key=lambda it: not it.is_multiplicative
        ):
            penalizer.apply(logits)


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


_OPTIONS = "sampling.sampling_batch_info.SamplingBatchInfo"
HOOKS: dict[str, Callable[..., Any]] = {
    f"{_OPTIONS}._apply_pre_grammar_logits_transforms": _adjust,
    f"{_OPTIONS}._apply_post_grammar_logits_transforms": lambda *_: None,  # It adds the biases.
    "sampling.penaltylib.repetition_penalty.BatchedRepetitionPenalizer._prepare": _count_repeats,
    "sampling.penaltylib.presence_penalty.BatchedPresencePenalizer._prepare": _count_presence,
    "sampling.penaltylib.frequency_penalty.BatchedFrequencyPenalizer._prepare": _count_frequency,
    "sampling.penaltylib.min_new_tokens.BatchedMinNewTokensPenalizer._prepare": _count_length,
    "managers.schedule_batch.Req._check_token_based_finish": _has_stop_token,
}
