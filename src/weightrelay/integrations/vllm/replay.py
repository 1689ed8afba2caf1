"""Gets vLLM's own whole reply to a chat that was streamed only so that a swap could cut it.

vLLM parses a streamed tool call as it comes. A whole one that turns out to be malformed it leaves
as text. So at the end of the stream the gate puts the request again, not streamed, and hands vLLM
the tokens that were made.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Any

import msgspec

from weightrelay.worker.engine import Json

REPLAY_HEADER = "x-weightrelay-replay"  # It has the fields in which the second request differs.


def announce_replay(body: Json) -> dict[str, str]:
    """In the worker. Takes the client's body, and gives the header, if it needs one."""
    if body.get("stream") or not body.get("tools") or body.get("tool_choice") == "none":
        return {}
    own = {"stream": False, "stream_options": None}
    own["return_token_ids"] = bool(body.get("return_token_ids"))
    return {REPLAY_HEADER: msgspec.json.encode(own).decode()}


class Replay:
    """In the gate, for one reply."""

    def __init__(self, header: bytes, scope: Json) -> None:
        self._changes, self._scope = msgspec.json.decode(header), dict(scope)
        self.body = b""  # of the request
        self._made: Any = None

    async def follow(self, outputs: AsyncGenerator[Any, None]) -> AsyncGenerator[Any, None]:
        """Passes on what vLLM generates. The second time, it gives all of that at once instead."""
        async with contextlib.aclosing(outputs):
            if self._made is not None:
                self._made.outputs.sort(key=lambda it: it.index)
                yield self._made
                return
            async for output in outputs:
                yield output
                if self._made is None:
                    self._made = output
                else:
                    self._made.add(output, aggregate=True)

    async def event(self, app: Callable[..., Awaitable[None]]) -> bytes:
        """The whole reply, as one more event of the stream."""
        if self._made is None or not self._made.finished:  # The stream has told why.
            return b""
        body = msgspec.json.encode(msgspec.json.decode(self.body) | self._changes)
        inbox, parts = asyncio.Queue[Json](), list[bytes]()
        inbox.put_nowait({"type": "http.request", "body": body})

        async def send(message: Json) -> None:
            parts.append(message.get("body", b""))

        await app(self._scope, inbox.get, send)
        return b"data: %b\n\n" % b"".join(parts)
