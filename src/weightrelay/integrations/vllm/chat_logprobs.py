"""Runs in vLLM's API server, as middleware: writes the logprobs of a whole chat's reply.

vLLM makes a pydantic object of each, and only once the chat has ended. For all the chats that a
swap cuts, that takes far longer than the swap can wait, and their tokens would be lost. So vLLM
gets one entry that stands for a choice's, and their JSON takes its place as the reply is sent.
"""

import re
import secrets
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from functools import lru_cache, partial
from itertools import islice
from typing import Any

import msgspec

from weightrelay.integrations.asgi import Message, Receive, Send

_MARK = secrets.token_hex(16)
_STAND_IN = re.compile(rb'\{"token":"%b-(\d+)"[^}]*\}' % _MARK.encode())
_LOWEST = -9999.0
_FEWEST_TOKENS = 8  # A stream's chunks have fewer, and its work is spread over the rollout.

_written: ContextVar[list[bytes] | None] = ContextVar("written", default=None)


class _Likely(msgspec.Struct, gc=False):
    token: str
    logprob: float
    bytes: msgspec.Raw | None


class _Sampled(_Likely, gc=False):
    top_logprobs: list[_Likely]


class ChatLogprobs:
    def __init__(self, app: Any) -> None:
        self._app = app

    async def __call__(self, scope: Message, receive: Receive, send: Send) -> None:
        async def send_with_logprobs(message: Message) -> None:
            if written and "headers" in message:
                headers = [it for it in message["headers"] if it[0] != b"content-length"]
                message = message | {"headers": headers}
            elif written:
                body = _STAND_IN.sub(lambda it: written[int(it[1])], message["body"])
                message = message | {"body": body}
            await send(message)

        before = _written.set(written := list[bytes]())
        try:
            await self._app(scope, receive, send_with_logprobs)
        finally:
            _written.reset(before)


def take_over_logprobs(chats: Any) -> None:
    """Takes vLLM's handler of chats."""
    chats._create_chat_logprobs = partial(_stand_in, chats, chats._create_chat_logprobs)


def _stand_in(chats: Any, create: Callable[..., Any], **given: Any) -> Any:
    tokens, rows, written = given["token_ids"], given["top_logprobs"], _written.get()
    if written is None or len(tokens) < _FEWEST_TOKENS or not _are_plain(tokens, rows):
        return create(**given)
    if (as_ids := given["return_as_token_id"]) is None:
        as_ids = chats.return_tokens_as_token_ids
    count = given["num_output_top_logprobs"] or 0
    entry = partial(_entry, None if count == -1 else count, as_ids)
    made = create(**given | {"token_ids": tokens[:1], "num_output_top_logprobs": 0})
    made.content[0].token = f"{_MARK}-{len(written)}"
    written.append(b",".join(map(entry, tokens, rows)))
    return made


def _are_plain(tokens: Sequence[int], rows: Sequence[Any]) -> bool:
    return len(tokens) <= len(rows) and all(
        row and token in row and row[token].decoded_token is not None
        for token, row in zip(tokens, rows, strict=False)
    )


def _entry(count: int | None, as_ids: bool, token: int, row: dict[int, Any]) -> bytes:
    likeliest = [
        _Likely(
            text := f"token_id:{number}" if as_ids else it.decoded_token,
            _LOWEST if it.logprob < _LOWEST else it.logprob,
            _bytes_of(text),
        )
        for number, it in islice(row.items(), count)
    ]
    own = row[token]
    text = f"token_id:{token}" if as_ids else own.decoded_token
    sampled = _Sampled(text, max(own.logprob, _LOWEST), _bytes_of(own.decoded_token), likeliest)
    return msgspec.json.encode(sampled)


@lru_cache(1 << 18)
def _bytes_of(text: str) -> msgspec.Raw:
    return msgspec.Raw(msgspec.json.encode(list(text.encode(errors="replace"))))
