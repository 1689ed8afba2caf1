"""Runs in vLLM's API server, and sends the tokens of a whole reply ahead of it."""

import contextlib
from collections.abc import AsyncGenerator, Iterator
from contextvars import ContextVar
from typing import Any

from weightrelay.integrations.asgi import Send
from weightrelay.integrations.progress_lines import Lines
from weightrelay.worker.engine import progress_of

_LEAST_LOGPROB = -9999.0  # as in vLLM's replies

_reply: ContextVar["_Reply | None"] = ContextVar("reply", default=None)


@contextlib.contextmanager
def sending_progress(send: Send) -> Iterator[Send]:
    """Gives what the request that is handled in the block must send its reply through."""
    before = _reply.set(reply := _Reply(send))
    try:
        yield reply.lines.send
    finally:
        _reply.reset(before)


def reply_with_progress() -> "_Reply | None":
    """That of the request which is being handled, if it has asked for progress."""
    return _reply.get()


class _Reply:
    def __init__(self, send: Send) -> None:
        self.lines = Lines(send)
        self._sent_count = 0  # of tokens

    async def follow(
        self, outputs: AsyncGenerator[Any, None], engine: Any
    ) -> AsyncGenerator[Any, None]:
        """Takes cumulative outputs of one choice, and gives only the last, as the route expects."""
        async with contextlib.aclosing(outputs):
            async for output in outputs:
                if output.finished:
                    yield output
                    continue
                for token, end in _span_ends(engine, output):
                    if end > self._sent_count:
                        await self._tell(token, output, end)

    async def _tell(self, token: str, output: Any, end: int) -> None:
        [choice], start, self._sent_count = output.outputs, self._sent_count, end
        ids = list(choice.token_ids[start:end])
        logprobs = [
            max(choice.logprobs[at][it].logprob, _LEAST_LOGPROB)
            for at, it in enumerate(ids if choice.logprobs else (), start)
        ]
        prompt_ids = [] if start else output.prompt_token_ids
        await self.lines.tell(progress_of(token, prompt_ids, ids, logprobs))


def _span_ends(engine: Any, output: Any) -> list[tuple[str, int]]:
    """Each load's token, and where its span ends so far. vLLM gives spans out only with the last
    output, so this asks its state of the request, which is gone once the last token has come.
    A release that keeps it elsewhere still answers, without progress."""
    with contextlib.suppress(AttributeError):
        processor = engine.output_processor
        for name in processor.external_req_ids.get(output.request_id, ()):
            spans = processor.request_states[name]._weight_version_spans()
            return [(it.version, it.end) for it in spans or ()]
    return []
