"""Gives a reply the model's own logprobs, where SGLang's are from after the request's options.

SGLang applies penalties, biases and grammars before it takes the logprobs of what it generates. It
applies none to a prompt. So such a reply is sent again, as the end of a prompt, and scored there.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from weightrelay.errors import Rejected, Unavailable
from weightrelay.integrations.sglang.logprobs import NoTokenToPick
from weightrelay.integrations.sglang.server import Server
from weightrelay.runtime.clock import now_s
from weightrelay.worker.engine import Json

_TRIES, _AGAIN_AFTER_S = 20, 0.05
_PART = "\ufffd"  # stands for part of a character
_SPELLED_AT_ONCE = 64

_Entry = tuple[float, int, str | None]  # a token's logprob, id and text


class Scores(NamedTuple):
    own: list[float]  # without their tokens: in a prompt, SGLang calls the vocabulary's last one 0
    likeliest: list[list[_Entry]]  # empty if none are asked for


@dataclass(frozen=True, slots=True)
class Scorer:
    generate: Callable[[Json], Awaitable[Any]]  # asks /generate, and checks whose reply it is
    top_count: int
    wants_texts: bool = True

    async def scores(self, prompts: list[list[int]], replies: list[list[int]]) -> list[Scores]:
        asked = [(prompt, ids) for prompt, ids in zip(prompts, replies, strict=True) if ids]
        found = iter(await self._ask(asked) if asked else ())
        return [next(found) if ids else Scores([], []) for ids in replies]

    async def _ask(self, asked: list[tuple[list[int], list[int]]]) -> list[Scores]:
        body = {
            "input_ids": [prompt + ids for prompt, ids in asked],
            "logprob_start_len": [len(prompt) - 1 for prompt, _ in asked],
            "sampling_params": {"max_new_tokens": 0, "temperature": 0},
            "return_logprob": True,
            "top_logprobs_num": self.top_count,
            "return_text_in_logprobs": self.wants_texts,
        }
        for _ in range(_TRIES - 1):  # A cut aborts all requests, until the last rollout has ended.
            with contextlib.suppress(_Aborted):
                return _read(await self.generate(body), asked)
            await asyncio.sleep(_AGAIN_AFTER_S)
        return _read(await self.generate(body), asked)


class BusyTime:
    """For how long any scoring has been under way."""

    def __init__(self) -> None:
        self._count, self._total_s, self._as_of_s = 0, 0.0, 0.0

    def total_s(self) -> float:
        before_s, self._as_of_s = self._as_of_s, now_s()
        self._total_s += self._as_of_s - before_s if self._count else 0
        return self._total_s

    @contextlib.contextmanager
    def counted(self) -> Iterator[None]:
        self.total_s()
        self._count += 1
        try:
            yield
        finally:
            self.total_s()
            self._count -= 1


class _Aborted(Unavailable):
    pass


def _read(replies: list[Json], asked: list[tuple[list[int], list[int]]]) -> list[Scores]:
    found = []
    for reply, (_, ids) in zip(replies, asked, strict=True):
        told = reply["meta_info"]
        own, tops = ((told.get(f"input_{it}_logprobs") or [])[1:] for it in ("token", "top"))
        if len(own) != len(ids):
            raise _Aborted("SGLang did not score the reply's tokens: ask again")
        if any(it[0] is None for it in own):  # as JSON spells NaN
            raise NoTokenToPick
        found.append(Scores([it[0] for it in own], tops))
    return found


def scorable(limit: int | None, prompt_length: int, longest_prompt: int) -> int:
    """A request's limit of tokens, such that the whole rollout can be a prompt. SGLang takes none
    in the last few places of its context."""
    if (room := longest_prompt - prompt_length) < 1:
        raise Rejected(f"a prompt and its reply may have {longest_prompt} tokens: shorten it")
    return room if limit is None else min(limit, room)


async def spellings(server: Server, every: list[Scores]) -> dict[int, str]:
    """Of those likeliest tokens that are parts of characters, a character for each byte. Only a
    completion tells that, so they are echoed."""
    rows = (row for scores in every for row in scores.likeliest)
    parts = list({token for row in rows for _, token, text in row if _PART in (text or "")})
    found: dict[int, str] = {}
    for start in range(0, len(parts), _SPELLED_AT_ONCE):
        ids = parts[start : start + _SPELLED_AT_ONCE]
        asked = {"prompt": ids, "echo": True, "logprobs": 1, "max_tokens": 1, "temperature": 0}
        [choice] = (await server.post("/v1/completions", asked))["choices"]
        found.update(zip(ids, choice["logprobs"]["tokens"], strict=False))
    return {token: it for token, it in found.items() if _PART not in it}


def put_in_choice(choice: Json, scores: Scores, spelled: dict[int, str]) -> None:
    """Of a completion or a chat. An echo's logprobs come first, and are right as they are."""

    def bytes_of(token: int, text: str | None) -> list[int]:
        return list(spelled[token].encode("latin-1") if token in spelled else (text or "").encode())

    given, start = choice["logprobs"], -len(scores.own)
    if not scores.own:
        return
    if "content" in given:
        for entry, logprob in zip(given["content"], scores.own, strict=True):
            entry["logprob"] = logprob
        for entry, row in zip(given["content"], scores.likeliest, strict=False):
            entry["top_logprobs"] = [
                {"token": text, "bytes": bytes_of(token, text), "logprob": logprob}
                for logprob, token, text in row
            ]
    else:
        given["token_logprobs"][start:] = scores.own
        if scores.likeliest:
            given["top_logprobs"][start:] = [
                {spelled.get(token, text): logprob for logprob, token, text in row}
                for row in scores.likeliest
            ]
    put_in_meta_info(choice.get("meta_info") or {}, scores)


def put_in_meta_info(told: Json, scores: Scores) -> None:
    entries = zip(scores.own, told.get("output_token_logprobs", ()), strict=False)
    own = [[logprob, *entry[1:]] for logprob, entry in entries]
    new = {"output_token_logprobs": own, "output_top_logprobs": scores.likeliest}
    told.update({name: it for name, it in new.items() if name in told})
