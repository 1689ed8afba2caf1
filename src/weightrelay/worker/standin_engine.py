"""The stand-in as an engine, so that a gateway can be tried, tested and audited without a model."""

import asyncio
import itertools
import secrets
import time
from collections.abc import AsyncGenerator
from typing import Annotated

import msgspec

from weightrelay.errors import Rejected, Unavailable
from weightrelay.worker.engine import Json, Load, Request, Setup
from weightrelay.worker.standin import generate

_MOST_PROMPT_TOKENS = 1 << 18  # It works on the event loop.

_Id = Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]
_MaxTokens = Annotated[int, msgspec.Meta(ge=1, le=16_384)]


class _Message(msgspec.Struct):
    role: str
    content: str


class _Options(msgspec.Struct, kw_only=True):
    max_tokens: _MaxTokens | None = None
    max_completion_tokens: _MaxTokens | None = None
    n: Annotated[int, msgspec.Meta(ge=1, le=128)] | None = None
    return_token_ids: bool = False
    token_interval_s: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.0


class _Completion(_Options):
    prompt: str | list[_Id]


class _Chat(_Options):
    messages: Annotated[list[_Message], msgspec.Meta(min_length=1)]


class _Question(msgspec.Struct):
    prompt: str
    count: _MaxTokens


class StandinEngine:
    """On a replica of several hosts, a token is the XOR of those that each makes from its part."""

    maps_buffer = True

    def __init__(self, setup: Setup) -> None:
        self._model = setup.model
        self._load: Load | None = None

    async def load(self, load: Load) -> None:
        self._load = load

    async def holds(self, token: str) -> bool:
        return self._load is not None and self._load.token == token

    async def close(self) -> None:
        self._load = None

    async def answer(self, token: str, question: Json) -> Json:
        asked, tokens = msgspec.convert(question, _Question), []
        for made in itertools.islice(generate(self._held(token).data, asked.prompt), asked.count):
            tokens.append(made)
            await asyncio.sleep(0)
        return {"tokens": tokens}

    def _held(self, token: str) -> Load:
        if self._load is None or self._load.token != token:
            raise Unavailable("the engine has lost its weights")
        return self._load

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        asked, load = _parse(request), self._held(request.token)
        is_chat, prompt_ids = isinstance(asked, _Chat), _prompt_ids(asked)
        if len(prompt_ids) > _MOST_PROMPT_TOKENS:
            raise Rejected(f"send a prompt of at most {_MOST_PROMPT_TOKENS} tokens")
        count, choices = asked.max_completion_tokens or asked.max_tokens or 16, asked.n or 1
        envelope: Json = {
            "id": f"{'chatcmpl' if is_chat else 'cmpl'}-{secrets.token_hex(8)}",
            "object": "chat.completion.chunk" if is_chat else "text_completion",
            "created": int(time.time()),
            "model": self._model,
        }
        tokens = generate(load.data, prompt := _text(prompt_ids))
        others = await load.ask_others({"prompt": prompt, "count": count})
        for at in range(count):
            await asyncio.sleep(asked.token_interval_s)
            token = next(tokens)
            for part in others.values():
                token ^= part["tokens"][at]
            choice = _choice(token, is_chat, is_first=at == 0, is_last=at + 1 == count)
            chunk = dict(envelope)
            if asked.return_token_ids:
                choice["token_ids"] = [token]
                if at == 0:
                    (chunk if is_chat else choice)["prompt_token_ids"] = prompt_ids
            yield chunk | {"choices": [{"index": index, **choice} for index in range(choices)]}
        usage = {"prompt_tokens": len(prompt_ids), "completion_tokens": count * choices}
        yield envelope | {"choices": [], "usage": usage | {"total_tokens": sum(usage.values())}}


def _choice(token: int, is_chat: bool, is_first: bool, is_last: bool) -> Json:
    text, role = _text([token]), {"role": "assistant"} if is_first else {}
    made = {"delta": role | {"content": text}} if is_chat else {"text": text}
    return {**made, "finish_reason": "length" if is_last else None}


def _parse(request: Request) -> _Completion | _Chat:
    try:
        if request.route == "completions":
            return msgspec.convert(request.body, _Completion)
        return msgspec.convert(request.body, _Chat)
    except msgspec.ValidationError as error:
        raise Rejected(f"fix the request: {error}") from None


def _prompt_ids(asked: _Completion | _Chat) -> list[int]:
    if isinstance(asked, _Chat):
        lines = [f"{message.role}: {message.content}\n" for message in asked.messages]
        return list("".join([*lines, "assistant:"]).encode())
    return list(asked.prompt.encode()) if isinstance(asked.prompt, str) else asked.prompt


def _text(ids: list[int]) -> str:
    return b"".join(b"%c" % i if i < 256 else b" %08x" % i for i in ids).decode(errors="replace")
