"""Requests that go on across SGLang's loads, against a made-up server that a test steps."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Coroutine
from functools import wraps
from typing import Any
from unittest.mock import Mock

import pytest

from weightrelay.engines.sglang.across import Across
from weightrelay.errors import Rejected, Unavailable
from weightrelay.worker.engine import PROGRESS, SPANS, Json, Request, progress_of

PROMPT, MOST = [9, 9], 6


class Server:
    """Under the load named "n" it makes the token n, with the logprob -n. A leg makes two tokens
    and waits for its cut, at which it makes one more that its progress doesn't tell."""

    def __init__(self) -> None:
        self.across, self.is_waiting = Across(), asyncio.Event()
        self.is_still_tokenizing = False
        self._last: str | None = None
        self.begin("1")
        self.across.end_load(self.ask)

    def begin(self, token: str, follows: bool = True) -> None:
        self.across.begin_load(Mock(token=token, follows=self._last if follows else None))
        self._last = token

    async def interrupt(self, token: str, follows: bool = True) -> None:
        await self.is_waiting.wait()
        self.is_waiting.clear()
        self.begin(token, follows)
        await self.across.interrupt()

    async def load(self, token: str) -> None:
        await self.interrupt(token)
        self.across.end_load(self.ask)

    async def ask(self, leg: Request) -> AsyncGenerator[Json, None]:
        own, ids = int(leg.token), [*leg.resumed_ids]
        scores = [0.0] * len(ids) + [-float(own)] * 3
        if is_late := self.is_still_tokenizing:
            self.is_still_tokenizing, ids = False, []
        elif leg.wants_progress:
            yield progress_of(leg.token, PROMPT, [*ids, own], scores[:-2])
            yield progress_of(leg.token, [], [own], [-own])
        ids += [] if is_late else [own] * 3
        if len(ids) <= MOST:
            self.is_waiting.set()
            await leg.cut.wait()
        choice: Json = {"token_ids": ids, "logprobs": {"token_logprobs": scores[: len(ids)]}}
        choice |= {"finish_reason": "abort" if len(ids) <= MOST else "length"}
        yield {"choices": [choice | {"prompt_token_ids": PROMPT}]}

    def start(self, request: Request) -> asyncio.Task[list[Json]]:
        async def collect() -> list[Json]:
            return [it async for it in self.across.generate(request)]

        return asyncio.create_task(collect())


def story(test: Callable[[Server], Coroutine[Any, Any, None]]) -> Callable[[], None]:
    @wraps(test, assigned=["__name__", "__module__"])
    def run() -> None:
        asyncio.run(test(Server()))

    del run.__wrapped__
    return run


def request_for(token: str = "1", body: Json | None = None, **more: Any) -> Request:
    body = {"model": "policy", "prompt": PROMPT} | (body or {})
    return Request(token, "completions", body, across_versions=True, **more)


def makers_in(reply: Json) -> list[int]:
    """Returns which load made each token, on which the ids, the logprobs and the spans agree."""
    [choice] = reply["choices"]
    made = [int(it["token"]) for it in choice[SPANS] for _ in range(it["start"], it["end"])]
    assert made == choice["token_ids"]
    assert [-it for it in made] == (choice["logprobs"] or {}).get("token_logprobs", [])
    return made


@story
async def test_each_token_is_told_once_with_its_own_load(server: Server) -> None:
    running = server.start(request_for(wants_progress=True))
    await server.load("2")
    await server.load("3")
    *steps, reply = await running
    assert makers_in(reply) == [1, 1, 1, 2, 2, 2, 3, 3, 3]
    told = [it[PROGRESS] for it in steps]
    listed = [
        (int(it["token"]), *each)
        for it in told
        for each in zip(it["ids"], it["logprobs"], strict=True)
    ]
    assert listed == [(it, it, -it) for it in makers_in(reply)[:-1]]
    assert [it["prompt_ids"] for it in told] == [PROMPT, *[[]] * (len(told) - 1)]


@story
async def test_a_leg_that_is_aborted_before_it_has_resumed_loses_nothing(server: Server) -> None:
    running = server.start(request := request_for())
    await server.load("2")
    server.is_still_tokenizing = True
    await server.load("3")
    await server.is_waiting.wait()
    request.cut.set()
    assert makers_in((await running)[-1]) == [1, 1, 1, 3, 3, 3]


@story
async def test_a_cut_during_a_load_that_never_ends_gives_the_tokens_so_far(server: Server) -> None:
    running = server.start(request := request_for())
    await server.interrupt("2")
    late = server.start(unstarted := request_for())
    await asyncio.sleep(0)
    request.cut.set()
    unstarted.cut.set()
    for task, made in (running, [1, 1, 1]), (late, []):
        [reply] = await task
        assert (makers_in(reply), reply["choices"][0]["finish_reason"]) == (made, "abort")


@story
async def test_a_client_that_does_not_read_holds_up_no_load(server: Server) -> None:
    answers = server.across.generate(request_for(wants_progress=True))
    await anext(answers)
    await server.load("2")
    server.begin("3")
    server.across.end_load(server.ask)
    await answers.aclose()


@story
async def test_no_request_goes_on_with_a_load_that_does_not_follow(server: Server) -> None:
    running = server.start(request_for())
    await server.interrupt("2", follows=False)
    server.across.end_load(server.ask)
    for task in running, server.start(request_for("1")):
        with pytest.raises(Unavailable):
            await task


@story
async def test_what_cannot_be_resumed_is_rejected_so_that_segments_drains(server: Server) -> None:
    bodies: list[Json] = [{"n": 2}, {"prompt": ["a", "b"]}, {"echo": True}]
    for body in bodies:
        with pytest.raises(Rejected, match="across_versions"):
            await server.start(request_for(body=body))
