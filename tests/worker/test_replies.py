import json
from collections.abc import Iterator
from typing import Any

from weightrelay.integrations.vllm.stops import STOPS_HEADER, Withheld, announce_stops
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


def test_a_cut_reply_has_usage_only_if_its_tokens_can_be_counted() -> None:
    """An echo has the ids of its prompt, even if nobody asked for ids."""

    def usage(token_ids: list[int] | None) -> object:
        choice = {"index": 0, "text": "hi!", "prompt_token_ids": [1, 2], "token_ids": token_ids}
        return joined({"object": "text_completion", "choices": [choice]}).get("usage")

    assert usage([3]) == {"prompt_tokens": 2, "completion_tokens": 1, "total_tokens": 3}
    assert usage(None) is None


def test_only_open_choices_are_marked_unfinished() -> None:
    tally = Tally(Request("", "chat/completions", {"model": "m"}), choice_count=3)
    assert [c["message"]["content"] for c in joined(tally.ending())["choices"]] == [""] * 3
    tally.note(first := chat({"index": 1, "delta": {"content": "a"}, "finish_reason": "stop"}))
    reply = joined(first, tally.ending())
    assert [choice["finish_reason"] for choice in reply["choices"]] == ["abort", "stop", "abort"]
    assert reply["id"] == "a"


def test_a_cut_gives_up_the_text_that_was_held_back_for_a_stop_string() -> None:
    """Each token is a byte, and the text lags by three characters."""

    def decode(ids: list[int], skip_special_tokens: bool) -> str:
        return bytes(ids).decode(errors="replace")

    def step(index: int, made: str, end: str | None = None, **delta: str) -> Json:
        withheld.note(index, [], ids := list(made.encode()))
        return {"index": index, "delta": delta, "token_ids": ids, "finish_reason": end}

    body, headers = announce_stops({"model": "m", "stream": True, "stop": ["</a>"]}, "reasoning")
    withheld = Withheld(headers[STOPS_HEADER].encode(), decode)
    tally, chunks = Tally(Request("", "chat/completions", body), 3), []

    def vllm() -> Iterator[Json]:
        yield chat(step(0, "think", reasoning="th"), step(1, "b</"), step(2, "hm"))
        yield chat(step(0, "|answ\u00e9r", reasoning="ink", content="ans"))
        yield chat(step(1, "a>", "stop", content="b"))

    for chunk in vllm():
        chunks.append(json.loads(withheld.add_to(b"data: %b\n\n" % encode(chunk))[6:]))
        tally.note(chunks[-1])
    assert WITHHELD not in json.dumps(chunks)
    choices = joined(*chunks, tally.ending())["choices"]
    said = [(it["message"].get("reasoning"), it["message"]["content"]) for it in choices]
    assert said == [("think", "answ\u00e9r"), (None, "b"), ("hm", "")]
    assert not any(choice["token_ids"] for choice in choices)


def text_after_a_cut(asked: Json, *steps: tuple[bytes, str | None]) -> str:
    """In each step vLLM makes some tokens, of which 0 is special, and sends a text or no chunk."""

    def decode(ids: list[int], skip_special_tokens: bool) -> str:
        return bytes(ids).decode().replace("\0", "" if skip_special_tokens else "<end>")

    field = "text" if "prompt" in asked else "content"
    body, headers = announce_stops({"model": "m", "stream": True} | asked, field)
    withheld, chunks = Withheld(headers[STOPS_HEADER].encode(), decode), []
    tally = Tally(Request("", "completions" if field == "text" else "chat/completions", body), 1)
    for made, sent in steps:
        withheld.note(0, [], made)
        if sent is not None:
            said = {"text": sent} if field == "text" else {"delta": {"content": sent}}
            event = b"data: %b\n\n" % encode(chat({"index": 0, "token_ids": None} | said))
            chunks.append(json.loads(withheld.add_to(event)[6:]))
            tally.note(chunks[-1])
    [choice] = joined(*chunks, tally.ending())["choices"]
    return str(choice.get("message", choice)[field])


def test_a_cut_gives_up_what_a_tool_parser_holds_back() -> None:
    tools: Json = {"tools": [{}], "return_token_ids": True}
    assert text_after_a_cut(tools | {"stop": "</a>"}, (b"abcd\0", "abcd<e")) == "abcd<end>"
    assert text_after_a_cut(tools | {"stop": "</a>"}, (b"ab<tcde", "ab")) == "ab<tcde"
    assert text_after_a_cut(tools, (b"ab<t", "ab")) == "ab<t"


def test_a_cut_gives_up_the_end_of_an_echo_that_has_no_token_ids() -> None:
    echo: Json = {"prompt": "a", "echo": True, "stop": "</a>"}
    assert text_after_a_cut(echo, (b"abcde", "aab")) == "aabcde"
    assert text_after_a_cut(echo, (b"a", "a"), (b"bcde", "ab")) == "aabcde"


def test_a_cut_gives_up_the_end_of_an_answer_and_none_of_a_hidden_reasoning() -> None:
    asked, thought = {"include_reasoning": False, "stop": "</a>"}, (b"about it|", None)
    assert text_after_a_cut(asked, thought, (b"abcde", "ab")) == "abcde"
    assert text_after_a_cut(asked, thought, (b"ab<tcde", "ab")) == "ab<tcde"
    assert text_after_a_cut(asked, thought, (b"xyz", "xyz")) == "xyz"  # as Harmony's parser sends


def test_a_whole_chat_reply_is_streamed_as_a_chunk() -> None:
    said = {"role": "assistant", "content": "hi"}
    chunk = as_chunk({"object": "chat.completion", "choices": [{"index": 0, "message": said}]})
    assert chunk == {"object": "chat.completion.chunk", "choices": [{"index": 0, "delta": said}]}
    assert as_chunk(chunk) == chunk
