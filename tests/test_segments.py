"""What is asked next. tests/cluster/test_gateway.py has it on a real cluster."""

import asyncio
from typing import Any
from unittest.mock import AsyncMock

import pytest

from weightrelay import segments

ASKED = [{"role": "user", "content": "hi"}]


class Scripted:
    def __init__(self, *choices: dict[str, Any]) -> None:
        self._choices = choices
        self.asked: list[tuple[str, dict[str, Any]]] = []

    async def post(self, route: str, body: dict[str, Any], cast_to: object) -> dict[str, Any]:
        self.asked.append((route, body))
        choice: dict[str, Any] = {"finish_reason": "abort"} | self._choices[len(self.asked) - 1]
        tag = {"weights_version": len(self.asked), "weights_hash": ""}
        return {**tag, **choice.pop("beside", {}), "choices": [choice]}

    def chat(self: Any, **options: Any) -> segments.Rollout:
        return asyncio.run(segments.chat(self, messages=ASKED, max_tokens=9, **options))


def test_a_chat_goes_on_as_a_completion_of_its_token_ids() -> None:
    logprobs = {"content": [{"logprob": -1.0}]}
    client = Scripted(
        {"message": {"content": ""}},  # cut before its first token
        {
            "message": {"content": "a"},
            "prompt_token_ids": [1],
            "token_ids": [2],
            "logprobs": logprobs,
        },
        {
            "text": "b",
            "token_ids": [3],
            "logprobs": {"token_logprobs": [-2.0]},
            "finish_reason": "stop",
        },
    )
    rollout = client.chat(logprobs=True, seed=1, tools=[])
    assert [segment.version for segment in rollout.segments] == [2, 3]
    assert (rollout.text, rollout.token_ids, rollout.logprobs) == ("ab", [2, 3], [-1.0, -2.0])
    route, body = client.asked[-1]
    assert (route, body.pop("seed") != 1) == ("/completions", True)
    kept = {"return_token_ids": True, "logprobs": 0}
    assert body == kept | {"prompt": [1, 2], "max_tokens": 8, "min_weights_version": 2}


def test_a_chat_goes_on_with_the_settings_that_the_engine_gave_it() -> None:
    beside = {"prompt_token_ids": [1], "sampling_defaults": {"top_k": 1, "temperature": 0.5}}
    first = {"message": {"content": "a"}, "token_ids": [2], "beside": beside}
    (client := Scripted(first, *[{"text": "b", "token_ids": [3]}] * 2)).chat(
        temperature=2, max_segments=3
    )
    assert [(it["top_k"], it["temperature"]) for _, it in client.asked[1:]] == [(1, 2)] * 2


def test_without_ids_it_goes_on_by_text_for_a_bounded_time() -> None:
    client = Scripted(*[{"message": {"content": " a"}}] * 3)
    assert client.chat(max_segments=3).finish_reason == "abort"
    _, body = client.asked[-1]
    assert body["messages"] == [*ASKED, {"role": "assistant", "content": " a a"}]
    assert (body["continue_final_message"], body["max_tokens"]) == (True, 7)


def test_a_final_message_of_parts_goes_on_in_its_last_part() -> None:
    def begun(text: str) -> list[Any]:
        parts = [{"type": "text", "text": it} for it in ("a", text)]
        return [*ASKED, {"role": "assistant", "content": parts}]

    client: Any = Scripted(*[{"message": {"content": "c"}}] * 3)
    options: Any = {"continue_final_message": True, "max_segments": 3}
    asyncio.run(segments.chat(client, messages=begun("b"), max_tokens=9, **options))
    assert client.asked[-1][1]["messages"] == begun("bcc")


def test_a_rollout_cut_at_its_last_token_is_finished() -> None:
    client = Scripted({"message": {"content": "a"}, "token_ids": [2] * 9})
    assert client.chat().finish_reason == "length"


def test_a_prompt_of_ids_that_is_answered_in_text_alone_is_left_unfinished() -> None:
    client: Any = Scripted({"text": "a"})
    rollout = asyncio.run(segments.complete(client, prompt=[1, 2], max_tokens=9))
    assert (rollout.text, rollout.finish_reason) == ("a", "abort")


def test_it_does_not_go_on_from_a_text_that_may_lack_the_tokens_of_a_call() -> None:
    cut = {"message": {"content": "a"}, "logprobs": {"content": [{"logprob": -1.0}] * 3}}
    assert Scripted(cut).chat(tools=[{}], logprobs=True).finish_reason == "abort"


def test_what_shaped_the_prompt_is_not_applied_to_the_rollouts_own_tokens() -> None:
    cut = {"message": {"content": "a"}, "prompt_token_ids": [1], "token_ids": [2]}
    shaping = {"truncate_prompt_tokens": 1, "truncation_side": "left", "json_schema": "{}"}
    (client := Scripted({"message": {"content": ""}}, cut, cut)).chat(max_segments=3, **shaping)
    assert [len(shaping.keys() & body.keys()) for _, body in client.asked] == [3, 3, 0]
    with pytest.raises(ValueError, match="embeddings"):
        Scripted(cut).chat(prompt_embeds="AA==")


@pytest.mark.parametrize(
    "options", [{"truncate_prompt_tokens": 5}, {"input_ids": [1]}, {"include_reasoning": False}]
)
def test_it_does_not_go_on_by_text_from_another_context(options: dict[str, Any]) -> None:
    rollout = Scripted({"message": {"content": ""}}, {"message": {"content": "a"}}).chat(**options)
    assert (rollout.text, rollout.finish_reason) == ("a", "abort")


def test_limits_on_the_length_are_of_the_whole_rollout() -> None:
    cut = {"message": {"content": "a"}, "beside": {"usage": {"completion_tokens": 2}}}
    client = Scripted(*[cut] * 9)
    assert client.chat(max_completion_tokens=6, min_tokens=3).finish_reason == "length"
    assert [(it["min_tokens"], it["max_tokens"]) for _, it in client.asked] == [
        (3, 6),
        (1, 4),
        (0, 2),
    ]
    assert not any("max_completion_tokens" in body for _, body in client.asked)


def test_a_chat_with_an_image_never_goes_on_without_it() -> None:
    image = {"type": "image_url", "image_url": {"url": "data:"}}
    seen = [{"role": "user", "content": [image, {"type": "text", "text": "What?"}]}]
    cut = {"message": {"content": "a"}, "prompt_token_ids": [1], "token_ids": [2]}
    by_ids: Any = Scripted(cut, cut | {"prompt_token_ids": [1, 3]})  # "a" is tokenized otherwise.
    rollout = asyncio.run(segments.chat(by_ids, messages=seen, max_tokens=9))
    assert (rollout.token_ids, rollout.finish_reason) == ([2], "abort")
    assert all(body["messages"][0] == seen[0] for _, body in by_ids.asked)
    by_text: Any = Scripted(*[{"message": {"content": "a"}}] * 2)
    asyncio.run(segments.chat(by_text, messages=seen, max_tokens=9, max_segments=2))
    assert by_text.asked[-1][1]["messages"][0] == seen[0]


@pytest.mark.parametrize(
    ("url", "more", "made"),
    [("data:", {}, [2, 3]), ("https://a/b", {}, [2]), ("data:", {"tools": [{}]}, [2])],
)
def test_a_chat_with_an_image_goes_on_by_text_if_that_is_the_same_context(
    url: str, more: dict[str, Any], made: list[int]
) -> None:
    seen = [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": url}}]}]
    client: Any = Scripted(
        {"message": {"content": "a"}, "prompt_token_ids": [1], "token_ids": [2]},
        {"message": {"content": ""}},  # cut before its first token
        {"message": {"content": "b"}, "prompt_token_ids": [1, 2], "token_ids": [3]},
    )
    rollout = asyncio.run(segments.chat(client, messages=seen, max_tokens=2, **more))
    assert (rollout.prompt_token_ids, rollout.token_ids) == ([1], made)
    for _, body in client.asked[1:]:
        assert body["messages"] == [*seen, {"role": "assistant", "content": "a"}]


@pytest.mark.parametrize("kind", [{"type": "image_url"}, {}])
def test_an_image_with_an_address_is_not_sent_again_though_its_part_has_a_null_text(
    kind: dict[str, str],
) -> None:
    part = {"image_url": {"url": "https://a/b"}, "text": None, **kind}
    client: Any = Scripted(
        {"message": {"content": "a"}, "prompt_token_ids": [1], "token_ids": [2]},
        {"message": {"content": "b"}, "prompt_token_ids": [1, 2], "token_ids": [3]},
    )
    seen = [{"role": "user", "content": [part]}]
    rollout = asyncio.run(segments.chat(client, messages=seen, max_tokens=2))
    assert (rollout.token_ids, rollout.finish_reason, len(client.asked)) == ([2], "abort", 1)


def test_a_chat_with_an_image_keeps_its_tokens_if_its_template_cannot_go_on() -> None:
    class RefusalError(Exception):
        status_code = 400

    cut = {"message": {"content": "a"}, "prompt_token_ids": [1], "token_ids": [2]}
    reply = {
        "choices": [cut | {"finish_reason": "abort"}],
        "weights_version": 1,
        "weights_hash": "",
    }
    client = AsyncMock(post=AsyncMock(side_effect=[reply, RefusalError()]))
    seen = [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:"}}]}]
    rollout = asyncio.run(segments.chat(client, messages=seen, max_tokens=9))
    assert (rollout.token_ids, rollout.finish_reason, client.post.call_count) == ([2], "abort", 2)


@pytest.mark.parametrize(
    ("first", "rest", "end", "said"),
    [
        ({"reasoning": "a"}, ["b", "c"], "length", ("abc", "", "length")),
        ({"reasoning": "a"}, ["b</th", "ink>c", "d"], "stop", ("ab", "cd", "stop")),
        ({"reasoning": "a", "content": "b"}, ["</think>"], "stop", ("a", "b</think>", "stop")),
        ({"reasoning": "a"}, ["b[/THINK]c"], "stop", ("ab[/THINK]c", "", "abort")),
        ({}, ["a</think>b"], "stop", ("a", "b", "stop")),
        ({"reasoning": "a</think>b"}, ["c"], "stop", ("a", "bc", "stop")),
        ({}, ["a"], "stop", ("", "a", "stop")),
    ],
)
def test_a_cut_does_not_turn_reasoning_into_the_answer(
    first: dict[str, str], rest: list[str], end: str, said: tuple[str, str, str]
) -> None:
    choices: list[dict[str, Any]] = [{"message": {"content": ""} | first, "prompt_token_ids": [1]}]
    choices += [{"text": text} for text in rest]
    choices[-1]["finish_reason"] = end
    rollout = Scripted(*(choice | {"token_ids": [2]} for choice in choices)).chat()
    assert rollout.text == said[1]
    assert (rollout.reasoning, rollout.text, rollout.finish_reason) == said
