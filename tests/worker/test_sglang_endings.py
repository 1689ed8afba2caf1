"""Known issues of how a choice ends on SGLang, with a stand-in that streams what it would."""

import asyncio
import json
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightrelay.errors import Rejected
from weightrelay.integrations.sglang import SglangEngine
from weightrelay.worker.engine import Json, Request, Route, Setup
from weightrelay.worker.serving.replies import Tally

TOKEN = "a"
SPELLINGS = [b"a", b"\xe2", b"\x82\xac\xe2"]  # by id


async def passed_on(route: Route, body: Json, choices: list[Json]) -> list[Json]:
    """What a client gets of a stream that goes no further than these choices."""

    async def answer(http: web.BaseRequest) -> web.Response:
        if http.path == "/model_info":
            return web.json_response({"weight_version": TOKEN})
        if http.path == "/v1/detokenize":
            spelled = b"".join(SPELLINGS[it] for it in (await http.json())["tokens"])
            return web.json_response({"text": spelled.decode(errors="replace")})
        events = [*(json.dumps({"choices": [{"index": 0} | it]}) for it in choices), "[DONE]"]
        return web.Response(text="".join(f"data: {it}\n\n" for it in events))

    request = Request(TOKEN, route, body | {"model": "policy", "stream": True})
    tally, got = Tally(request, 1), []
    async with RawTestServer(answer) as server:
        options = {"url": str(server.make_url("")), "model_dir": ""}
        engine = SglangEngine(Setup("worker", "policy", options, Path()))
        engine._token, engine._vocabulary_size, engine._dies_of_dead_ends = TOKEN, 300, False
        try:
            async for chunk in engine.generate(request):
                tally.note(chunk)
                got += chunk["choices"]
        finally:
            await engine.close()
    return [*got, *tally.ending()["choices"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W20: SGLang holds that text back")
def test_a_cut_keeps_the_whole_characters_before_a_split_one() -> None:
    """Each step has one token, as by default, but several in a row end inside a character."""
    steps = [
        {"text": "a", "token_ids": [0]},
        {"text": "", "token_ids": [1]},
        {"text": "", "token_ids": [2]},
    ]
    got = asyncio.run(passed_on("completions", {"prompt": "hi", "return_token_ids": True}, steps))
    assert "".join(it["text"] for it in got).rstrip("\ufffd") == "a€"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W21: it has no logprob")
def test_a_dead_end_fails_a_chat_though_its_random_token_has_no_text() -> None:
    steps: list[Json] = [
        {"delta": {"content": "a"}, "logprobs": {"content": [{"logprob": 0.0}]}},
        {"delta": {}, "logprobs": None, "finish_reason": "stop"},
    ]
    with pytest.raises(Rejected, match="no token to pick"):
        asyncio.run(passed_on("chat/completions", {"messages": [], "regex": r"a[^\s\S]"}, steps))
