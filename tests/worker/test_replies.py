import asyncio
import json
from typing import Any

from weightrelay.integrations.vllm.stops import StopTrimmer
from weightrelay.worker.engine import WITHHELD, Json, Request
from weightrelay.worker.serving.replies import Tally, as_chunk, as_reply, encode, join


def chat(*choices: Json, **more: object) -> Json:
    return {"id": "a", "object": "chat.completion.chunk", "choices": list(choices), **more}


def joined(*chunks: Json) -> Any:
    whole: Json = {}
    for chunk in chunks:
        join(whole, chunk)
    return json.loads(encode(as_reply(whole)))


def test_interleaved_choices_keep_their_own_text_and_logprobs() -> None:
    def step(index: int, text: str, end: str | None = None) -> Json:
        logprobs = {"content": [{"token": text, "logprob": -1.0}]}
        choice = {"index": index, "delta": {"content": text}, "logprobs": logprobs}
        return chat(choice | {"finish_reason": end}, usage=None)

    usage = {"completion_tokens": 3}
    reply = joined(step(1, "x"), step(0, "a", "stop"), step(1, "y", "length"), chat(usage=usage))
    assert (reply["object"], reply["usage"]) == ("chat.completion", usage)
    assert [c["message"]["content"] for c in reply["choices"]] == ["a", "xy"]
    assert [c["finish_reason"] for c in reply["choices"]] == ["stop", "length"]
    assert [token["token"] for token in reply["choices"][1]["logprobs"]["content"]] == ["x", "y"]


def test_tool_calls_are_put_together() -> None:
    def call(index: int, name: str, arguments: str) -> Json:
        function = {"name": name, "arguments": arguments}
        return chat({"index": 0, "delta": {"tool_calls": [{"index": index, "function": function}]}})

    message = joined(call(0, "f", '{"a"'), call(1, "g", "{}"), call(0, "", ":1}"))["choices"][0]
    assert [each["function"] for each in message["message"]["tool_calls"]] == [
        {"name": "f", "arguments": '{"a":1}'},
        {"name": "g", "arguments": "{}"},
    ]


def test_a_whole_reply_passes_as_it_is() -> None:
    choice = {"index": 0, "text": "a", "logprobs": None, "prompt_logprobs": [None, {"7": -1.0}]}
    reply = {"object": "text_completion", "choices": [choice], "usage": {"total_tokens": 3}}
    assert joined(reply) == reply


def test_only_open_choices_are_marked_unfinished() -> None:
    tally = Tally(Request("", "chat/completions", {"model": "m"}), choice_count=3)
    assert [c["message"]["content"] for c in joined(tally.ending())["choices"]] == [""] * 3
    tally.note(first := chat({"index": 1, "delta": {"content": "a"}, "finish_reason": "stop"}))
    reply = joined(first, tally.ending())
    assert [choice["finish_reason"] for choice in reply["choices"]] == ["abort", "stop", "abort"]
    assert reply["id"] == "a"


def test_a_cut_gives_up_the_text_that_was_held_back_for_a_stop_string() -> None:
    async def detokenize(_: list[int]) -> str:
        raise AssertionError("no token stops it")

    body = {"model": "m", "stream": True, "stop": ["</a>"]}
    stops, tally = StopTrimmer(body, detokenize), Tally(Request("", "chat/completions", body), 3)
    chunks = [
        chat(
            {"index": 0, "delta": {"reasoning": "think"}}, {"index": 1, "delta": {"content": "b</"}}
        ),
        chat(
            {"index": 0, "delta": {"content": "answer</"}},
            {"index": 2, "delta": {"reasoning": "hm"}},
        ),
        chat(
            {"index": 1, "delta": {"content": "a>"}, "finish_reason": "stop", "stop_reason": "</a>"}
        ),
    ]
    for chunk in chunks:
        tally.note(asyncio.run(stops.trim(chunk)))
    assert "<" not in json.dumps([[it["delta"] for it in chunk["choices"]] for chunk in chunks])
    assert WITHHELD not in json.dumps(chunks)
    messages = [choice["message"] for choice in joined(*chunks, tally.ending())["choices"]]
    said = [(message.get("reasoning"), message["content"]) for message in messages]
    assert said == [("think", "answer</"), (None, "b"), ("hm", "")]


def test_a_whole_chat_reply_is_streamed_as_a_chunk() -> None:
    said = {"role": "assistant", "content": "hi"}
    chunk = as_chunk({"object": "chat.completion", "choices": [{"index": 0, "message": said}]})
    assert chunk == {"object": "chat.completion.chunk", "choices": [{"index": 0, "delta": said}]}
    assert as_chunk(chunk) == chunk
