"""Adds to the stream of an echo the `prompt_logprobs` that vLLM's own whole reply would have.

The client asked for no stream. It got one only so that a swap could cut it, and vLLM's chunks have
no such field. So the gate takes them from vLLM's engine, on their way to the code that makes those.
"""

import contextlib
from collections.abc import AsyncGenerator
from typing import Any

import msgspec

from weightrelay.worker.engine import Json

ECHO_HEADER = "x-weightrelay-echo"
_LEAST_LOGPROB = -9999.0  # vLLM's, as JSON has no infinity


def announce_echo(body: Json) -> dict[str, str]:
    """In the worker. Takes the client's body, and gives the header, if it needs one."""
    return {ECHO_HEADER: "1"} if body.get("echo") and not body.get("stream") else {}


class Echo:
    """In the gate, for one reply."""

    def __init__(self) -> None:
        self._choice_count = 0
        self._unsent: dict[int, list[Json | None]] = {}  # by choice

    def follow(self, outputs: AsyncGenerator[Any, None], n: int) -> AsyncGenerator[Any, None]:
        """Takes what vLLM generates for the request's next prompt, and passes it on.

        vLLM may merge one choice's first output into another's later one, which no longer has the
        prompt's logprobs. Its stream would then fail, or misplace them. So every output gets them.
        """
        indexes = range(self._choice_count, self._choice_count + n)
        self._choice_count += n

        async def noting() -> AsyncGenerator[Any, None]:
            first = None
            async with contextlib.aclosing(outputs):
                async for output in outputs:
                    if first is None and output.prompt_logprobs:
                        first = output.prompt_logprobs
                        rows = [row and _as_json(row) for row in first]
                        self._unsent.update(dict.fromkeys(indexes, rows))
                    output.prompt_logprobs = first or output.prompt_logprobs
                    yield output

        return noting()

    def add_to(self, event: bytes) -> bytes:
        if not (self._unsent and event.startswith(b"data: {")):
            return event
        chunk = msgspec.json.decode(event.removeprefix(b"data: "))
        if chunk.get("object") == "chat.completion.chunk":  # Its choices have one prompt.
            chunk["prompt_logprobs"], self._unsent = self._unsent[0], {}
        for choice in chunk.get("choices", ()):
            if rows := self._unsent.pop(choice["index"], None):
                choice["prompt_logprobs"] = rows
        return b"data: %b\n\n" % msgspec.json.encode(chunk)


def _as_json(row: dict[int, Any]) -> Json:
    return {
        str(token): msgspec.to_builtins(it) | {"logprob": max(it.logprob, _LEAST_LOGPROB)}
        for token, it in row.items()
    }
