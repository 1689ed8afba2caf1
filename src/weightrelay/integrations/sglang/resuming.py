"""Runs in SGLang's schedulers, and takes a resumed rollout's tokens for its request's own.

The request then looks like one that SGLang has retracted for lack of memory: its prompt and its
tokens so far are read in one go. Either kind gives its tokens out if a swap cuts it as it waits.
"""

from collections.abc import Callable
from typing import Any

from weightrelay.integrations.sglang.wire import CANNOT_RESUME, RESUMED


def _queue(
    queue: Callable[..., None], scheduler: Any, request: Any, *more: Any, **named: Any
) -> None:
    """Its grammar has been compiled by now."""
    ids = (request.sampling_params.custom_params or {}).pop(RESUMED, None)
    if ids and not (request.to_finish or request.finished()):
        try:
            _resume(request, ids)
        except ValueError as error:
            request.set_finish_with_abort(f"{CANNOT_RESUME}: {error}"[:200])
    queue(scheduler, request, *more, **named)


def _resume(request: Any, ids: list[int]) -> None:
    if len(ids) >= request.sampling_params.max_new_tokens or max(ids) >= request.vocab_size:
        raise ValueError("they are too many, or not in the vocabulary")
    for token in ids if request.grammar else ():
        request.grammar.accept_token(token)
    request.output_ids.extend(ids)
    request.is_retracted, request.logprob_start_len = True, -1  # Nothing scores them.
    told = request.logprob
    told.output_token_logprobs_idx, told.output_token_logprobs_val = list(ids), [0.0] * len(ids)
    told.output_top_logprobs_idx = [[it] for it in ids]
    told.output_top_logprobs_val = [[0.0] for _ in ids]


def _abort_waiting(send: Callable[..., None], scheduler: Any, abort: Any, request: Any) -> None:
    """SGLang would answer for a retracted request as if it had made no token."""
    from sglang.srt.managers.schedule_batch import FINISH_ABORT

    if (
        request.is_retracted
        and request.output_ids
        and not (abort.finished_reason or request.finished())
    ):
        request.finished_reason = FINISH_ABORT()
        scheduler.output_streamer.stream_output([request], request.return_logprob)
    else:
        send(scheduler, abort, request)


HOOKS: dict[str, Callable[..., Any]] = {
    "managers.scheduler.Scheduler._add_request_to_queue": _queue,
    "managers.scheduler.Scheduler.send_abort_output": _abort_waiting,
}
