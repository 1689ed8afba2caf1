"""Gets vLLM's own whole reply to a chat that was streamed only so that a swap could cut it.

vLLM parses a streamed tool call as it comes. A whole one that turns out to be malformed it leaves
as text. So at the end of the stream the gate hands the tokens that were made to the last step of a
chat that isn't streamed. No earlier step may run again: they fetch images, and fill a cache which
must match the core's. The logprobs are left out, as the chunks have had them: vLLM would spell them
all at once, and be silent for so long that it would be taken for dead.
"""

import contextlib
from collections.abc import AsyncGenerator
from typing import Any

import msgspec

from weightrelay.worker.engine import Json

REPLAY_HEADER = "x-weightrelay-replay"  # It has the fields that change for that step.
_DONE = "data: [DONE]\n\n"

Outputs = AsyncGenerator[Any, None]


def announce_replay(body: Json) -> dict[str, str]:
    """In the worker. Takes the client's body, and gives the header, if it needs one."""
    if body.get("stream") or not body.get("tools") or body.get("tool_choice") == "none":
        return {}
    own = {"stream": False, "stream_options": None, "logprobs": False}
    own["return_token_ids"] = bool(body.get("return_token_ids"))
    return {REPLAY_HEADER: msgspec.json.encode(own).decode()}


class Replay:
    """In the gate, for one reply. `chats` is vLLM's handler of them."""

    def __init__(self, header: bytes, chats: Any) -> None:
        self._changes, self._chats = msgspec.json.decode(header), chats
        self._made: Any = None

    async def stream(
        self, streamer: Any, request: Any, outputs: Outputs, *context: Any, **options: Any
    ) -> AsyncGenerator[str, None]:
        """The events of vLLM's `streamer`, and the whole reply as one more."""
        events = streamer(request, self._follow(outputs), *context, **options)
        async with contextlib.aclosing(events):
            async for event in events:
                # If the tokens are unfinished, the stream has told why.
                if event == _DONE and self._made is not None and self._made.finished:
                    yield f"data: {await self._whole(request, context, **options)}\n\n"
                yield event

    async def _follow(self, outputs: Outputs) -> Outputs:
        async with contextlib.aclosing(outputs):
            async for output in outputs:
                yield output
                for choice in output.outputs:
                    choice.logprobs = None
                if self._made is None:
                    self._made = output
                else:
                    self._made.add(output, aggregate=True)

    async def _whole(
        self, streamed: Any, context: tuple[Any, ...], chat_template_kwargs: Any, **options: Any
    ) -> str:
        async def at_once() -> Outputs:
            self._made.outputs.sort(key=lambda it: it.index)
            yield self._made

        chats, request = self._chats, streamed.model_copy(update=self._changes)
        try:
            if chats.parser_cls is not None:
                tokenizer = chats.renderer.tokenizer
                options["parser"] = chats._make_parser(request, tokenizer, chat_template_kwargs)
            whole = chats.chat_completion_full_generator(request, at_once(), *context, **options)
            return str((await whole).model_dump_json())
        except Exception as error:  # vLLM would answer the client's own request with it too.
            return str(chats.create_streaming_error_response(error))
