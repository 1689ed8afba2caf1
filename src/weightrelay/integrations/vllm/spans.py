"""Runs in vLLM's API server, and tells the worker which load made each run of a request's tokens.

vLLM's core labels each step's tokens, and the gate sets that label to the load's token. A choice's
last output has the runs of each label, but vLLM's OpenAI routes leave them out. So `generations`
has them noted here, and the gate sends them with the reply.
"""

import contextlib
import json
from collections.abc import AsyncGenerator, Iterator
from contextvars import ContextVar
from typing import Any

from weightrelay.integrations.asgi import Message, Send
from weightrelay.integrations.vllm.wire import NOTED

_reply: ContextVar["_Reply | None"] = ContextVar("reply", default=None)


def has_spans() -> bool:
    """Older releases have none."""
    from vllm.outputs import CompletionOutput

    return hasattr(CompletionOutput, "weight_versions")


@contextlib.contextmanager
def sending_spans(send: Send) -> Iterator[Send]:
    """Gives what the request that is handled in the block must send its reply through."""
    before = _reply.set(reply := _Reply(send))
    try:
        yield reply.send
    finally:
        _reply.reset(before)


def reply_across_versions() -> "_Reply | None":
    """That of the request which is being handled, if it goes on across versions."""
    return _reply.get()


class _Reply:
    def __init__(self, send: Send) -> None:
        self._send = send
        self._choice_count = 0
        self._unsent: dict[int, list[Message]] = {}
        self._is_streamed = False

    def follow(self, outputs: AsyncGenerator[Any, None], count: int) -> AsyncGenerator[Any, None]:
        """It is called for each prompt in turn, which is how the reply's choices are numbered."""
        first = self._choice_count
        self._choice_count += count

        async def note() -> AsyncGenerator[Any, None]:
            async with contextlib.aclosing(outputs):
                async for output in outputs:
                    for choice in output.outputs:
                        if choice.weight_versions is not None:
                            self._unsent[first + choice.index] = [
                                {"token": it.version, "start": it.start, "end": it.end}
                                for it in choice.weight_versions
                            ]
                    yield output

        return note()

    async def send(self, message: Message) -> None:
        if "headers" in message:
            headers = {name: it for name, it in message["headers"] if name != b"content-length"}
            self._is_streamed = b"event-stream" in headers.get(b"content-type", b"")
            message = message | {"headers": list(headers.items())}
        elif self._unsent:
            noted, self._unsent = json.dumps({NOTED: self._unsent}).encode(), {}
            if self._is_streamed:
                body = b"data: %b\n\n%b" % (noted, message["body"])
            else:  # Parsing a large reply would hold up every other.
                body = b"%b,%b" % (noted.removesuffix(b"}"), message["body"].removeprefix(b"{"))
            message = message | {"body": body}
        await self._send(message)
