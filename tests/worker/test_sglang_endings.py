"""How a choice ends on SGLang, with a stand-in that streams what it would."""

import asyncio
import json
import math
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightrelay.errors import Rejected, Unavailable
from weightrelay.integrations.sglang import SglangEngine
from weightrelay.integrations.sglang import engine as sglang
from weightrelay.integrations.sglang.choices import Chunks
from weightrelay.integrations.sglang.text import LaggingText
from weightrelay.worker.engine import Json, Request, Route, Setup
from weightrelay.worker.serving.replies import Tally  # type: ignore[attr-defined]

TOKEN = "a"
EVEN = -math.log(300)
SPELLINGS = [b"a", b"\xe2", b"\x82\xac\xe2", b"."]  # by id
SPELLINGS += [b"\xe4\xb8\xad\xe2"]  # "中", and part of "€"


async def passed_on(
    route: Route, body: Json, choices: list[Json], whole: Json | None = None, dies: bool = False
) -> list[Json]:
    """What a client gets of a stream that goes no further than these choices. `whole` is the
    choice of a reply that is not streamed, with its `output_ids`."""

    async def answer(http: web.BaseRequest) -> web.Response:
        if http.path == "/model_info":
            return web.json_response({"weight_version": TOKEN})
        if http.path == "/v1/detokenize":
            if dies:
                return web.Response(status=503)
            spelled = b"".join(SPELLINGS[it] for it in (await http.json())["tokens"])
            return web.json_response({"text": spelled.decode(errors="replace")})
        asked = await http.json()
        if whole and not asked["stream"]:
            choice = {"index": 0} | whole
            extras = {"sglext": {"output_ids": [choice.pop("output_ids", [0])]}}
            has_ids = asked.get("return_output_ids_in_sglext")
            return web.json_response({"choices": [choice]} | (extras if has_ids else {}))
        steps: list[Json] = [{"index": 0} | it for it in choices]
        if asked.get("echo"):
            steps[0]["text"] = asked["prompt"] + steps[0]["text"]
        for step in steps:
            if not asked.get("return_token_ids"):
                step.pop("token_ids", None)
            if asked.get("logprobs") == 0 and step.get("logprobs"):
                step["logprobs"] = step["logprobs"] | {"top_logprobs": []}
        events = [json.dumps({"choices": [it]}) for it in steps]
        events += [] if dies else ["[DONE]"]
        return web.Response(text="".join(f"data: {it}\n\n" for it in events))

    request = Request(TOKEN, route, {"model": "policy", "stream": True} | body)
    tally, got = Tally(request, 1), []
    async with RawTestServer(answer) as server:
        options = {"url": str(server.make_url("")), "model_dir": ""}
        engine = SglangEngine(Setup("worker", "policy", options, Path()))
        engine._token, engine._vocabulary_size, engine._dies_of_dead_ends = TOKEN, 300, False
        try:
            async for chunk in engine.generate(request):
                assert "sglext" not in chunk
                tally.note(chunk)
                got += chunk["choices"]
        except Unavailable:
            if not dies:
                raise
        finally:
            await engine.close()
    return [*got, *tally.ending()["choices"]]


def test_a_cut_keeps_the_whole_characters_before_a_split_one() -> None:
    """Each step has one token, as by default, but several in a row end inside a character."""
    steps = [
        {"text": "a", "token_ids": [0]},
        {"text": "", "token_ids": [1]},
        {"text": "", "token_ids": [2]},
    ]
    got = asyncio.run(passed_on("completions", {"prompt": "hi", "return_token_ids": True}, steps))
    assert "".join(it["text"] for it in got).rstrip("\ufffd") == "a€"


def test_a_cut_keeps_them_too_if_a_busy_server_has_merged_its_steps() -> None:
    steps: list[Json] = [{"text": "a", "token_ids": [0, 1, 2]}]
    got = asyncio.run(passed_on("completions", {"prompt": "hi", "return_token_ids": True}, steps))
    assert "".join(it["text"] for it in got).rstrip("\ufffd") == "a€"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W25: SGLang's stream has it too")
def test_a_whole_reply_lacks_all_of_a_stop_string_with_a_split_character() -> None:
    steps: list[Json] = [
        {"text": "a", "token_ids": [0]},
        {"text": "中", "token_ids": [4]},
        {"text": "", "token_ids": [2], "finish_reason": "stop", "matched_stop": "中€"},
    ]
    body = {"prompt": "hi", "stop": "中€", "stream": False}
    got = asyncio.run(passed_on("completions", body, steps, {"text": "a", "finish_reason": "stop"}))
    assert "".join(it["text"] for it in got) == "a"


def test_a_cut_does_not_wait_for_the_next_step_to_give_that_text() -> None:
    async def steps() -> Chunks:
        yield {"choices": [{"index": 0, "text": "a", "token_ids": [0]}]}
        assert not text.hurry()
        yield {"choices": [{"index": 0, "text": "", "token_ids": [1, 2]}]}
        asyncio.get_running_loop().call_soon(text.hurry)
        await asyncio.Event().wait()

    async def run() -> list[str]:
        async with asyncio.timeout(20):
            return [it["choices"][0]["text"] async for it in text.follow(steps())]

    text = LaggingText(AsyncMock(return_value="a€\ufffd"))
    assert asyncio.run(run()) == ["a", "", "€"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W20: only SGLang has the tokenizer")
def test_the_whole_characters_before_a_split_one_outlast_sglang_s_death() -> None:
    steps = [{"text": "a", "token_ids": [0]}, {"text": "", "token_ids": [1, 2]}]
    body = {"prompt": "hi", "return_token_ids": True}
    got = asyncio.run(passed_on("completions", body, steps, dies=True))
    assert "".join(it["text"] for it in got) == "a€"


def test_a_dead_end_fails_a_chat_though_its_random_token_has_no_text() -> None:
    entries = [{"logprob": 0.0}, {"logprob": EVEN}]
    steps: list[Json] = [
        {"delta": {"content": "a"}, "logprobs": {"content": entries[:1]}},
        {"delta": {}, "logprobs": None, "finish_reason": "stop"},
    ]
    whole = {"message": {"content": "a"}, "logprobs": {"content": entries}, "finish_reason": "stop"}
    body = {"messages": [], "regex": r"a[^\s\S]"}
    with pytest.raises(Rejected, match="no token to pick"):
        asyncio.run(passed_on("chat/completions", body, steps, whole))


@pytest.mark.parametrize("even", [EVEN, -5.71875], ids=["FP32", "BF16"])
def test_an_even_draw_is_told_by_the_likeliest_token(even: float) -> None:
    def ask(likeliest: float) -> list[Json]:
        logprobs = {"token_logprobs": [even], "top_logprobs": [{"b": likeliest}]}
        step = {"text": "a", "logprobs": logprobs, "finish_reason": "length"}
        return asyncio.run(passed_on("completions", {"prompt": "hi"}, [step]))

    assert [(it["text"], it["logprobs"]) for it in ask(-1.0)] == [("a", None)]
    with pytest.raises(Rejected, match="NaN"):
        ask(even)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W18: it has no logprob")
def test_logits_that_are_nan_fail_a_chat_though_its_random_tokens_have_no_text() -> None:
    steps: list[Json] = [{"delta": {}, "logprobs": None, "finish_reason": "stop"}]
    entries = [{"logprob": EVEN}]
    whole = {"message": {"content": ""}, "logprobs": {"content": entries}, "finish_reason": "stop"}
    with pytest.raises(Rejected, match="NaN"):
        asyncio.run(passed_on("chat/completions", {"messages": []}, steps, whole))


@pytest.mark.parametrize(
    ("said", "more", "ending"),
    [
        ("aB", {}, ("a", "stop")),
        ("aBc", {"stop": ["x", "B"], "no_stop_trim": True}, ("aB", "stop")),
        ("a", {}, ("a", "abort")),
    ],
)
def test_a_whole_chat_that_is_cut_at_its_stop_string_has_stopped(
    said: str, more: Json, ending: tuple[str, str]
) -> None:
    whole = {"message": {"content": said}, "finish_reason": "abort"}
    body = {"messages": [], "logprobs": True, "stop": "B"} | more
    [got] = asyncio.run(passed_on("chat/completions", body, [], whole))
    assert (got["message"]["content"], got["finish_reason"]) == ending


@pytest.mark.parametrize(
    ("more", "ending"),
    [
        ({}, ("a", "stop")),
        ({"no_stop_trim": True}, ("a.", "stop")),
        ({"ignore_eos": True}, ("a.", "abort")),
        ({"stop_token_ids": [1]}, ("a.", "abort")),
    ],
)
def test_a_whole_chat_that_is_cut_at_its_stop_token_has_stopped(
    more: Json, ending: tuple[str, str]
) -> None:
    whole = {"message": {"content": "a."}, "output_ids": [0, 3], "finish_reason": "abort"}
    body = {"messages": [], "logprobs": True, "stop_token_ids": [3]} | more
    [got] = asyncio.run(passed_on("chat/completions", body, [], whole))
    assert (got["message"]["content"], got["finish_reason"]) == ending


def test_a_whole_chat_that_is_cut_at_its_end_after_a_call_has_made_that_call() -> None:
    whole = {"message": {"tool_calls": [{}]}, "output_ids": [0, 3], "finish_reason": "abort"}
    body = {"messages": [], "logprobs": True, "stop_token_ids": [3]}
    [got] = asyncio.run(passed_on("chat/completions", body, [], whole))
    assert got["finish_reason"] == "tool_calls"


@pytest.mark.parametrize(("ids", "more"), [([0, 3, 0], {}), ([0, 3], {"tool_choice": "required"})])
def test_a_whole_chat_that_is_cut_past_its_stop_token_fails(ids: list[int], more: Json) -> None:
    whole = {"message": {"content": "a."}, "output_ids": ids, "finish_reason": "abort"}
    body = {"messages": [], "logprobs": True, "stop_token_ids": [3]} | more
    with pytest.raises(Unavailable, match="past the end"):
        asyncio.run(passed_on("chat/completions", body, [], whole))


def test_the_tokens_that_end_a_reply_are_read_from_each_file(tmp_path: Path) -> None:
    (tmp_path / "generation_config.json").write_text('{"eos_token_id": [1, 2]}')
    (tmp_path / "tokenizer_config.json").write_text('{"eos_token": {"content": "</s>"}}')
    assert sglang._end_tokens(tmp_path, {"eos_token_id": 0}) >= {0, 1, 2, "</s>"}


def test_a_sound_echo_may_have_a_token_as_likely_as_an_even_draw() -> None:
    logprobs = {"token_logprobs": [EVEN], "top_logprobs": [{"b": -1.0}]}
    step = {"text": "a", "logprobs": logprobs, "finish_reason": "length"}
    [got] = asyncio.run(passed_on("completions", {"prompt": "hi", "echo": True}, [step]))
    assert (got["text"], got["logprobs"]) == ("hia", None)


@pytest.mark.parametrize("logprobs", [None, 1])
def test_a_cut_echo_has_all_its_text_though_its_ids_do_not_spell_its_prompt(
    logprobs: int | None,
) -> None:
    steps = [{"text": "", "token_ids": [0, 1], "prompt_token_ids": [3]}]
    body = {"prompt": "<s>.", "echo": True, "return_token_ids": True, "logprobs": logprobs}
    got = asyncio.run(passed_on("completions", body, steps))
    assert "".join(it["text"] for it in got) == "<s>.a"


@pytest.mark.parametrize(
    ("steps", "said"),
    [
        ([("中", [4]), ("", [2]), ("中€\ufffd.", [3])], "中€\ufffd."),
        ([("中中€\ufffd.", [4, 2, 3])], "中€\ufffd."),
        ([("中\ufffd中\ufffd中\ufffd.", [4, 4, 4, 3])], "中\ufffd中\ufffd中\ufffd."),
        ([("中", [4]), ("", [2]), ("中€\ufffd中", [4]), ("", [2])], "中€\ufffd中€"),
    ],
    ids=["in turn", "in one chunk", "not repeated", "cut"],
)
def test_a_whole_completion_does_not_repeat_what_sglang_s_stream_does(
    steps: list[tuple[str, list[int]]], said: str
) -> None:
    choices = [{"text": text, "token_ids": ids} for text, ids in steps]
    got = asyncio.run(passed_on("completions", {"prompt": "hi", "stream": False}, choices))
    assert "".join(it["text"] for it in got) == said


def test_a_model_may_repeat_itself() -> None:
    async def steps() -> Chunks:
        for text in ("谢", "谢", "你好", "你好。"):
            yield {"choices": [{"index": 0, "text": text, "token_ids": [0]}]}

    async def run() -> str:
        text = LaggingText(AsyncMock(return_value="谢谢你好你好。"))
        return "".join([it["choices"][0]["text"] async for it in text.follow(steps())])

    assert asyncio.run(run()) == "谢谢你好你好。"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W20: a chat's stream has no ids")
def test_a_plain_chat_does_not_repeat_what_sglang_s_stream_does() -> None:
    steps: list[Json] = [{"delta": {"content": it}} for it in ("中", "中€")]
    steps[-1]["finish_reason"] = "stop"
    whole = {"message": {"content": "中€"}, "finish_reason": "stop"}
    got = asyncio.run(
        passed_on("chat/completions", {"messages": [], "stream": False}, steps, whole)
    )
    assert "".join((it.get("delta") or it["message"])["content"] for it in got) == "中€"
