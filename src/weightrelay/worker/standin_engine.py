"""This module makes the stand-in an engine, so that a gateway can be tested without a model."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator, Iterator
from operator import xor
from typing import Annotated

import msgspec

from weightrelay.errors import Rejected, Stale, Unavailable
from weightrelay.runtime.tasks import first_of
from weightrelay.worker.engine import (
    SPANS,
    UNFINISHED,
    Json,
    Load,
    Request,
    Setup,
    progress_of,
    spans_of,
)
from weightrelay.worker.standin import generate

_MOST_PROMPT_TOKENS = 1 << 18  # The limit is needed because this engine runs on the event loop.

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
    # With this, a request goes on after a load with the new version's own answer to the prompt.
    # Whoever checks the spans then needs only each version's answer, and not its weights.
    replay: bool = False


class _Completion(_Options):
    prompt: str | list[_Id]


class _Chat(_Options):
    messages: Annotated[list[_Message], msgspec.Meta(min_length=1)]


class _Question(msgspec.Struct):
    prompt: str
    count: _MaxTokens


class StandinEngine:
    """This engine maps the buffer. In a replica, a token is the XOR of each host's own token."""

    maps_buffer = True
    takes_adapters = True  # Its tokens depend on every byte.

    def __init__(self, setup: Setup) -> None:
        self._load: Load | None = None
        self._is_running = asyncio.Event()

    async def load(self, load: Load) -> None:
        self._load = load
        self._is_running.set()

    async def pause(self) -> None:
        self._is_running.clear()

    async def holds(self, token: str) -> bool:
        return self._load is not None and self._load.token == token

    async def close(self) -> None:
        self._load = None

    async def answer(self, token: str, question: Json) -> Json:
        asked, tokens = msgspec.convert(question, _Question), []
        for made in itertools.islice(
            generate(self._load_for(token).data, asked.prompt), asked.count
        ):
            tokens.append(made)
            await asyncio.sleep(0)
        return {"tokens": tokens}

    async def generate(self, request: Request) -> AsyncGenerator[Json, None]:
        asked, load = _parse(request), self._load
        if not (load and request.across_versions and load.follows == request.token):
            load = self._load_for(request.token)
        prompt_ids = _prompt_ids(asked)
        if len(prompt_ids) > _MOST_PROMPT_TOKENS:
            raise Rejected(f"send a prompt of at most {_MOST_PROMPT_TOKENS} tokens")
        count, choices = asked.max_completion_tokens or asked.max_tokens or 16, asked.n or 1
        envelope, made = request.new_envelope(), list(request.resumed_ids)
        makers = [load.token] * len(made)

        def answer(ids: list[int], finish_reason: str | None) -> Json:
            is_first = len(ids) == len(made)
            choice = request.text_field(_text(ids), is_first) | {"finish_reason": finish_reason}
            reply = dict(envelope)
            if finish_reason and request.across_versions:
                choice[SPANS] = spans_of(makers)
            if asked.return_token_ids:
                choice["token_ids"] = ids
                if is_first:
                    (reply if request.is_chat else choice)["prompt_token_ids"] = prompt_ids
            return reply | {"choices": [{"index": index, **choice} for index in range(choices)]}

        async def next_tokens(load: Load) -> Iterator[int]:
            past, skipped = ([], len(made)) if asked.replay else (made, 0)
            tokens = await self._read_prompt(request, load, prompt_ids + past, count)
            return itertools.islice(tokens, skipped, None)

        if made and request.wants_progress:
            yield progress_of(load.token, prompt_ids, list(made), [])
        tokens = await next_tokens(load)
        while len(made) < count and await self._pace(request, asked.token_interval_s):
            while self._must_move_on(request, load) and not request.cut.is_set():
                await first_of(self._is_running.wait(), request.cut.wait())
                if self._is_running.is_set():
                    load = self._load_for(self._load.token if self._load else "")
                    tokens = await next_tokens(load)
            if request.cut.is_set():
                break
            made.append(next(tokens))
            makers.append(load.token)
            if request.is_streamed:
                yield answer(made[-1:], "length" if len(made) == count else None)
            elif request.wants_progress and len(made) < count:
                yield progress_of(load.token, prompt_ids, made[-1:], [])
        usage = {"prompt_tokens": len(prompt_ids), "completion_tokens": len(made) * choices}
        usage["total_tokens"] = sum(usage.values())
        if not request.is_streamed:
            yield answer(made, "length" if len(made) == count else UNFINISHED) | {"usage": usage}
            return
        if len(made) < count:
            yield answer([], UNFINISHED)
        yield envelope | {"choices": [], "usage": usage}

    async def decode(self, request: Request, prompt_ids: list[int], ids: list[int]) -> Json:
        self._load_for(request.token)
        return request.text_field(_text(ids))

    async def _read_prompt(
        self, request: Request, load: Load, ids: list[int], count: int
    ) -> Iterator[int]:
        tokens = generate(load.data, prompt := _text(ids))
        try:
            for part in (await load.ask_others({"prompt": prompt, "count": count})).values():
                tokens = map(xor, tokens, part["tokens"])
        except Stale:
            if not self._must_move_on(request, load):
                raise
        return tokens

    def _must_move_on(self, request: Request, load: Load) -> bool:
        return request.across_versions and not (self._is_running.is_set() and load is self._load)

    def _load_for(self, token: str) -> Load:
        if self._load is None or self._load.token != token:
            raise Unavailable("the engine has lost its weights")
        return self._load

    async def _pace(self, request: Request, interval_s: float) -> bool:
        """Waits until the next token is due. Returns False if the request is cut first."""
        if interval_s:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(interval_s):
                    await request.cut.wait()
        else:
            await asyncio.sleep(0)
        return not request.cut.is_set()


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
