"""Gets vLLM's own whole reply to a chat that was streamed only so that a swap could cut it.

vLLM parses a streamed tool call as it comes. A whole one that turns out to be malformed it leaves
as text. So at the end of the stream the gate hands the tokens that were made to the last step of a
chat that isn't streamed. No earlier step may run again: they fetch images, and fill a cache which
must match the core's. The logprobs are left out, as the chunks have had them: vLLM would spell them
all at once, and be silent for so long that it would be taken for dead.

A reasoning parser's stream differs from its whole reply too. And some go by the ids but cut the
text, which lags them if there is a stop string. So for the sake of a reply that is cut, the stream
is then given each token's text with its id. That may turn out to begin a stop string, so a choice
that ends brings its whole message along.
"""

import contextlib
import copy
from collections.abc import AsyncGenerator, Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import Any

import msgspec

from weightrelay.integrations.vllm.stops import Speller, lag_of
from weightrelay.worker.engine import FINAL_MESSAGE, Json

REPLAY_HEADER = "x-weightrelay-replay"
_DONE = "data: [DONE]\n\n"

Outputs = AsyncGenerator[Any, None]


class _Order(msgspec.Struct, frozen=True):
    changes: Json  # to the request's fields, for that step
    is_ahead: bool


def is_ahead(body: Json) -> bool:
    """Whether the stream of this client's chat is spelled ahead, if vLLM parses reasoning."""
    return not body.get("stream") and lag_of(body) > 0


def announce_replay(body: Json, reasons: bool) -> dict[str, str]:
    """In the worker. Takes the client's body, and gives the header, if it needs one."""
    has_tools = body.get("tools") and body.get("tool_choice") != "none"
    if body.get("stream") or not (has_tools or reasons):
        return {}
    own = {"stream": False, "stream_options": None, "logprobs": False}
    own["return_token_ids"] = bool(body.get("return_token_ids"))
    return {REPLAY_HEADER: msgspec.json.encode(_Order(own, reasons and is_ahead(body))).decode()}


class Replay:
    """In the gate, for one reply. `chats` is vLLM's handler of them."""

    def __init__(self, header: bytes, chats: Any) -> None:
        self._order, self._chats = msgspec.json.decode(header, type=_Order), chats
        self._made: Any = None
        self._spellers: dict[int, Speller] = {}  # by choice
        self._ending: set[int] = set()  # the choices whose last chunk has yet to get its message

    async def stream(
        self, streamer: Any, request: Any, outputs: Outputs, *context: Any, **options: Any
    ) -> AsyncGenerator[str, None]:
        """The events of vLLM's `streamer`, and the whole reply as one more."""
        whole = partial(self._whole, request, context, **options)
        events = streamer(request, self._follow(request, outputs), *context, **options)
        async with contextlib.aclosing(events):
            async for event in events:
                # If the tokens are unfinished, the stream has told why.
                if event == _DONE and self._made is not None and self._made.finished:
                    yield f"data: {await whole(made=self._made)}\n\n"
                elif event != _DONE and self._ending:
                    event = await self._with_message(event, whole)
                yield event

    async def _follow(self, request: Any, outputs: Outputs) -> Outputs:
        async with contextlib.aclosing(outputs):
            async for output in outputs:
                self._keep(output)
                if self._order.is_ahead:
                    self._spell_ahead(output, request.skip_special_tokens)
                yield output

    def _keep(self, output: Any) -> None:
        kept = copy.copy(output)
        kept.outputs = [
            replace(it, token_ids=list(it.token_ids), logprobs=None) for it in output.outputs
        ]
        if self._made is None:
            self._made = kept
        else:
            self._made.add(kept, aggregate=True)

    def _spell_ahead(self, output: Any, skips_special: bool) -> None:
        decode = self._chats.renderer.tokenizer.decode
        for choice in output.outputs:
            new = Speller(decode, output.prompt_token_ids, skips_special)
            speller = self._spellers.setdefault(choice.index, new)
            choice.text = "".join(map(speller.spell, choice.token_ids))
            if choice.finish_reason:
                self._ending.add(choice.index)

    async def _with_message(self, event: str, whole: Callable[..., Awaitable[str]]) -> str:
        chunk = msgspec.json.decode(event.removeprefix("data: "))
        for choice in chunk.get("choices", ()):
            if choice.get("finish_reason"):
                self._ending.discard(choice["index"])
                alone = copy.copy(self._made)
                alone.outputs = [it for it in alone.outputs if it.index == choice["index"]]
                alone.prompt_logprobs = None
                if "error" in (reply := msgspec.json.decode(said := await whole(made=alone))):
                    return f"data: {said}\n\n"
                [own] = reply["choices"]
                choice |= {FINAL_MESSAGE: own["message"], "finish_reason": own["finish_reason"]}
        return f"data: {msgspec.json.encode(chunk).decode()}\n\n"

    async def _whole(
        self,
        streamed: Any,
        context: tuple[Any, ...],
        made: Any,
        chat_template_kwargs: Any,
        **options: Any,
    ) -> str:
        async def at_once() -> Outputs:
            made.outputs.sort(key=lambda it: it.index)
            yield made

        chats, request = self._chats, streamed.model_copy(update=self._order.changes)
        try:
            if chats.parser_cls is not None:
                tokenizer = chats.renderer.tokenizer
                options["parser"] = chats._make_parser(request, tokenizer, chat_template_kwargs)
            whole = chats.chat_completion_full_generator(request, at_once(), *context, **options)
            return str((await whole).model_dump_json())
        except Exception as error:  # vLLM would answer the client's own request with it too.
            return str(chats.create_streaming_error_response(error))
