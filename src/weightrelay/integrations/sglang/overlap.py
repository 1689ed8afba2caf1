"""Runs in SGLang's schedulers, and has penalties count a token before the next one is drawn.

By default SGLang prepares a step while the one before still runs. Its penalties then count the
token before the newest, and at first the prompt's last. So a step with a penalty waits.
"""

from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

# The steps whose tokens their requests don't have yet, each with its result.
_unread: ContextVar[Any] = ContextVar("unread", default=())


def _plan(plan: Callable[..., Any], scheduler: Any, *more: Any, **named: Any) -> Any:
    _unread.set(getattr(scheduler, "result_queue", ()))
    return plan(scheduler, *more, **named)


def _count_newest(count: Callable[[Any], None], batch: Any) -> None:
    import torch

    if not (
        _unread.get() and batch.spec_algorithm.is_none() and any(map(_has_penalty, batch.reqs))
    ):
        count(batch)
        return
    newest = {it: it.output_ids[-1] for it in batch.reqs if it.output_ids}
    for step, result in _unread.get():
        if not set(batch.reqs).isdisjoint(step.reqs):
            result.copy_done.synchronize()
            newest.update(zip(step.reqs, result.next_token_ids.tolist(), strict=False))
    tokens = torch.tensor([newest.get(it, 0) for it in batch.reqs], device=batch.device)
    batch.sampling_info.penalizer_orchestrator.cumulate_output_tokens(tokens)


def _has_penalty(request: Any) -> bool:
    it = request.sampling_params
    return bool(it.frequency_penalty or it.presence_penalty or it.repetition_penalty != 1)


HOOKS: dict[str, Callable[..., Any]] = {
    "managers.scheduler.Scheduler.get_next_batch_to_run": _plan,
    "managers.schedule_batch.ScheduleBatch.cumulate_penalty_output_tokens": _count_newest,
}
