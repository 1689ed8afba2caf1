"""Many replies at once from an SGLang that is busy. The test says when it answers what."""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightrelay.errors import Unavailable
from weightrelay.integrations.sglang import engine as sglang
from weightrelay.integrations.sglang.choices import Chunks, as_choices
from weightrelay.worker.engine import Json, Request, Setup

TOKEN = "a"


class Busy:
    engine: sglang.SglangEngine

    def __init__(self) -> None:
        self.token = TOKEN
        self.gives_tokens, self.gives_proofs = asyncio.Event(), asyncio.Event()
        self.chats = self.proofs = self.aborts = 0

    async def answer(self, request: web.BaseRequest) -> web.Response:
        if request.path == "/model_info":
            self.proofs += 1
            reply = web.json_response({"weight_version": self.token})
            await self.gives_proofs.wait()
            return reply
        if request.path == "/abort_request":
            self.aborts += 1
            return web.Response()
        self.chats += 1
        await self.gives_tokens.wait()
        chunk = {"id": "c", "created": 1, "choices": [{"index": 0, "finish_reason": "length"}]}
        last = chunk | {"choices": [], "usage": {"prompt_tokens": 1, "completion_tokens": 1}}
        events = (json.dumps(chunk), json.dumps(last), "[DONE]")
        return web.Response(text="".join(f"data: {it}\n\n" for it in events))

    def chat(self, count: int) -> asyncio.Task[list[Json]]:
        async def collect() -> list[Json]:
            request = Request(TOKEN, "chat/completions", {"messages": [], "n": count})
            return [it async for chunk in self.engine.generate(request) for it in chunk["choices"]]

        return asyncio.create_task(collect())


@contextlib.asynccontextmanager
async def running() -> AsyncIterator[Busy]:
    busy = Busy()
    async with RawTestServer(busy.answer) as server, asyncio.timeout(60):
        options = {"url": str(server.make_url("")), "model_dir": ""}
        busy.engine = sglang.SglangEngine(Setup("worker", "policy", options, Path()))
        busy.engine._token = TOKEN
        try:
            yield busy
        finally:
            busy.gives_tokens.set()
            busy.gives_proofs.set()
            await busy.engine.close()


async def until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.01)


def test_a_burst_of_choices_is_asked_for_in_turn_and_shares_its_proofs() -> None:
    async def run() -> None:
        async with running() as busy:
            chats = [busy.chat(32) for _ in range(4)]
            await until(lambda: busy.chats >= 64)
            await asyncio.sleep(0.2)  # for any more to come
            assert busy.chats == 64
            busy.gives_tokens.set()
            await until(lambda: busy.chats == 128 and busy.proofs)
            assert busy.proofs == 1
            busy.gives_proofs.set()
            for choices in await asyncio.gather(*chats):
                assert sorted(it["index"] for it in choices) == list(range(32))
            assert busy.proofs < 128

    asyncio.run(run())


def test_a_cut_aborts_also_what_reaches_the_scheduler_after_it() -> None:
    async def run() -> None:
        async with running() as busy:
            assert busy.engine.hurry(Request(TOKEN, "chat/completions", {"tools": [{}]}))
            await until(lambda: busy.aborts > 1)

    asyncio.run(run())


def test_the_reasoning_of_every_choice_is_counted() -> None:
    async def stream(count: int) -> Chunks:
        reasoned = {"reasoning_tokens": count}
        usage = {"prompt_tokens": 1, "completion_tokens_details": reasoned, **reasoned}
        yield {"choices": [], "usage": usage}

    async def run() -> None:
        [last] = [it async for it in as_choices([stream(1), stream(2)])]
        assert last["usage"]["completion_tokens_details"] == {"reasoning_tokens": 3}

    asyncio.run(run())


def test_a_slow_proof_is_no_restart(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> None:
        async with running() as busy:
            busy.gives_tokens.set()
            chat = busy.chat(1)
            await until(lambda: busy.proofs or chat.done())
            assert not await busy.engine.holds(TOKEN)  # The worker still learns of a hang.
            busy.gives_proofs.set()
            assert len(await chat) == 1

    monkeypatch.setattr(sglang, "_ANSWER_S", 0.05)
    asyncio.run(run())


def test_a_proof_that_was_asked_for_before_a_reply_began_does_not_serve_it() -> None:
    async def run() -> None:
        async with running() as busy:
            busy.gives_tokens.set()
            before = busy.chat(1)
            await until(lambda: busy.proofs)
            busy.token, after = "restarted", busy.chat(1)
            await until(lambda: busy.chats == 2)
            await asyncio.sleep(0.1)  # for its first chunk to come
            busy.gives_proofs.set()
            assert len(await before) == 1
            with pytest.raises(Unavailable, match="restarted"):
                await after

    asyncio.run(run())
