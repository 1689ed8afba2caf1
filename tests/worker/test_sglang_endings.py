"""How a choice ends on SGLang, given what a stand-in for it says."""

import asyncio
import math
from typing import Any

import pytest

from weightrelay.engines.sglang.endings import heed_endings
from weightrelay.engines.sglang.logprobs import check_draws
from weightrelay.errors import Rejected, Unavailable
from weightrelay.worker.engine import Json

EVEN = -math.log(300)
SPELLINGS = ["a", "B", "Bc", ".", "</s>"]  # by id


class Tokenizer:
    async def texts_of(self, ids: list[list[int]], skips_special: bool) -> list[str]:
        spellings = [*SPELLINGS, "" if skips_special else "<pad>"]
        return ["".join(spellings[it] for it in each) for each in ids]


def heeded(choice: Json, ids: list[int], body: Json) -> Json:
    server: Any = Tokenizer()
    choice = choice | {"token_ids": ids, "finish_reason": "abort"}
    asyncio.run(heed_endings(server, [choice], body, {"</s>"}))
    return choice


@pytest.mark.parametrize("field", ["text", "content", "reasoning_content"])
@pytest.mark.parametrize(
    ("ids", "body", "ending"),
    [
        ([0, 1], {"stop": "B"}, ("a", "stop")),
        ([0, 2], {"stop": ["c", "B"]}, ("a", "stop")),
        ([0, 2], {"stop": ["x", "B"], "no_stop_trim": True}, ("aB", "stop")),
        ([0], {"stop": "B"}, ("a", "abort")),
        ([0, 1], {"stop": "B", "min_tokens": 2}, ("aB", "abort")),
        ([1, 0, 2], {"stop": "B", "min_tokens": 2}, ("Ba", "stop")),
        ([0, 3], {"stop_token_ids": [3]}, ("a", "stop")),
        ([0, 3], {"stop_token_ids": [3], "no_stop_trim": True}, ("a.", "stop")),
        ([0, 3], {"stop_token_ids": [3], "ignore_eos": True}, ("a", "stop")),
        ([0, 3], {"stop_token_ids": [1]}, ("a.", "abort")),
        ([0, 4], {}, ("a", "stop")),
        ([0, 0], {"max_tokens": 2}, ("aa", "length")),
    ],
)
def test_a_choice_that_ends_as_it_is_cut_has_ended(
    field: str, ids: list[int], body: Json, ending: tuple[str, str]
) -> None:
    said = {field: "".join(SPELLINGS[it] for it in ids)}
    got = heeded(said if field == "text" else {"message": said}, ids, body)
    assert (got.get("message", got)[field], got["finish_reason"]) == ending


@pytest.mark.parametrize(
    ("ids", "body", "reason"),
    [
        ([0, 5], {"stop": "pad"}, "abort"),
        ([0, 5], {"stop": "pad", "skip_special_tokens": False}, "stop"),
        ([0, 5], {"stop": "<pad>"}, "stop"),
        ([0, 5, 1], {"stop": "aB"}, "stop"),
    ],
)
def test_a_skipped_token_counts_only_for_a_stop_string_that_spells_all_of_it(
    ids: list[int], body: Json, reason: str
) -> None:
    assert heeded({"text": ""}, ids, body)["finish_reason"] == reason


def test_a_stop_string_in_an_echo_ends_nothing() -> None:
    got = heeded({"text": "Ba"}, [0], {"prompt": "B", "echo": True, "stop": "B"})
    assert (got["text"], got["finish_reason"]) == ("Ba", "abort")


@pytest.mark.parametrize("body", [{"stop_token_ids": [3]}, {"stop": "."}])
def test_a_chat_that_is_cut_at_its_end_after_a_call_has_made_that_call(body: Json) -> None:
    assert heeded({"message": {"tool_calls": [{}]}}, [0, 3], body)["finish_reason"] == "tool_calls"


@pytest.mark.parametrize(
    ("ids", "more"),
    [([0, 3, 0], {}), ([0, 3], {"tool_choice": "required"}), ([0, 0], {"max_tokens": 1})],
)
def test_a_chat_that_is_cut_past_its_end_fails(ids: list[int], more: Json) -> None:
    with pytest.raises(Unavailable, match="past the end"):
        heeded({"message": {"content": "a."}}, ids, {"stop_token_ids": [3]} | more)


@pytest.mark.parametrize("even", [EVEN, -5.71875], ids=["FP32", "BF16"])
def test_an_even_draw_is_told_by_the_likeliest_token(even: float) -> None:
    def check(likeliest: float) -> None:
        logprobs = {"token_logprobs": [even], "top_logprobs": [{"b": likeliest}]}
        check_draws({"logprobs": logprobs}, 1, 300)

    check(-1.0)
    with pytest.raises(Rejected, match="NaN"):
        check(even)


@pytest.mark.parametrize("last", [EVEN, None], ids=["sanitized", "not"])
def test_logits_that_are_nan_fail_a_chat_though_its_random_token_has_no_text(
    last: float | None,
) -> None:
    entries = [{"logprob": 0.0}, {"logprob": last}]
    with pytest.raises(Rejected, match="NaN"):
        check_draws({"message": {"content": "a"}, "logprobs": {"content": entries}}, 2, 300)


def test_a_reply_without_logprobs_is_not_taken_for_sound() -> None:
    with pytest.raises(Rejected, match="no logprobs"):
        check_draws({"logprobs": None}, 1, 300)


def test_an_echos_prompt_is_no_draw() -> None:
    check_draws({"logprobs": {"token_logprobs": [None, EVEN, -1.0]}}, 1, 300)


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="its last step had several tokens")
def test_a_cut_choice_that_speculation_took_past_its_end_is_trimmed() -> None:
    assert heeded({"text": "aa"}, [0, 3, 0], {"stop_token_ids": [3]})["token_ids"] == [0, 3]
