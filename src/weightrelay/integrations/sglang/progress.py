"""Runs in SGLang, and sends the tokens of a whole reply ahead of it.

A scheduler tells each step of such a request, as it does for a stream. But the detokenizer gets
the tokens only at the end, since it may repeat text that it decodes in steps.
"""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Any

from weightrelay.integrations.asgi import Message, Send
from weightrelay.integrations.progress_lines import Lines
from weightrelay.integrations.sglang.wire import TELLS_STEPS

_outbox: ContextVar[asyncio.Queue[Message | None] | None] = ContextVar("outbox", default=None)


async def with_progress(answer: Callable[[Send], Awaitable[None]], send: Send) -> None:
    """The steps and the reply share one queue, which keeps them in order."""
    lines, outbox = Lines(send), asyncio.Queue[Message | None]()
    before = _outbox.set(outbox)
    answering = asyncio.ensure_future(answer(outbox.put))
    _outbox.reset(before)
    answering.add_done_callback(lambda _: outbox.put_nowait(None))
    try:
        while message := await outbox.get():
            await (lines.send(message) if "type" in message else lines.tell(message))
        await answering
    finally:
        answering.cancel()


def _listen(mark: Callable[[Any, str], None], manager: Any, name: str) -> None:
    mark(manager, name)
    if (outbox := _outbox.get()) and (state := manager.rid_to_state.get(name)):
        state.weightrelay_outbox = outbox


def _tell_step(
    note: Callable[..., None], manager: Any, meta: Message, state: Any, *more: Any, finished: bool
) -> None:
    """Every request has logprobs, so each of its steps comes here."""
    start = len(state.output_token_logprobs_idx)
    note(manager, meta, state, *more, finished=finished)
    outbox, ids = (
        getattr(state, "weightrelay_outbox", None),
        state.output_token_logprobs_idx[start:],
    )
    if outbox and ids and not finished:
        step = {"label": meta["weight_version"], "ids": ids}
        step["prompt_ids"] = [] if start else state.prompt_token_ids
        step["logprobs"] = state.output_token_logprobs_val[start:]
        outbox.put_nowait(step | {"tops": state.output_top_logprobs_val[start:]})


def _send_step(accept: Callable[..., None], outputs: Any, *, req: Any) -> None:
    if req.finished() or TELLS_STEPS not in (req.sampling_params.custom_params or ()):
        accept(outputs, req=req)
    elif len(req.output_ids) > req.send_token_offset and not req.to_finish:
        interval, outputs.default_force_stream_interval = outputs.default_force_stream_interval, 1
        req.send_decode_id_offset = sys.maxsize
        accept(outputs, req=req)
        outputs.default_force_stream_interval, req.send_decode_id_offset = interval, 0


HOOKS: dict[str, Callable[..., Any]] = {
    "managers.scheduler_components.output_streamer._GenerationStreamAccumulator.accept": _send_step,
    "managers.tokenizer_manager.TokenizerManager._mark_state_dispatched": _listen,
    "managers.tokenizer_manager.TokenizerManager.convert_logprob_style": _tell_step,
}
