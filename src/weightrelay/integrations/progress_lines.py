"""Brings the tokens of a whole reply from an engine's server to the worker, as they are made.

The first of them begins a reply of the type LINES, with a line for each step. Then come a line with
the status of the server's own reply, and its body. A request that has no progress gets just that.
"""

from collections.abc import AsyncGenerator

import aiohttp
import msgspec

from weightrelay.integrations.asgi import Message, Send
from weightrelay.integrations.streams import error_of
from weightrelay.worker.engine import Json

PROGRESS_HEADER = "x-weightrelay-progress"
_LINES = "application/jsonl"
_LINE_BYTES = 64 << 20  # The first has the prompt's token ids.


class Lines:
    """In the server, for one request."""

    def __init__(self, send: Send) -> None:
        self._send = send
        self._has_begun = False

    async def tell(self, step: object) -> None:
        if not self._has_begun:
            self._has_begun, headers = True, [(b"content-type", _LINES.encode())]
            await self._send({"type": "http.response.start", "status": 200, "headers": headers})
        line = msgspec.json.encode(step) + b"\n"
        await self._send({"type": "http.response.body", "body": line, "more_body": True})

    async def send(self, message: Message) -> None:
        """Takes the server's own reply."""
        if self._has_begun and "status" in message:
            await self.tell(message["status"])
        else:
            await self._send(message)


async def read_steps(server: str, reply: aiohttp.ClientResponse) -> AsyncGenerator[Json, None]:
    """Leaves the body of the server's own reply to be read, or raises its error."""
    while reply.content_type == _LINES:
        said = msgspec.json.decode(await reply.content.readuntil(max_size=_LINE_BYTES))
        if said == 200:
            return
        if isinstance(said, int):
            raise await error_of(server, said, reply)
        yield said
