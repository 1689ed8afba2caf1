"""What SGLang is not sent."""

import contextlib

import pytest

from weightrelay.engines.sglang.requests import check_request
from weightrelay.engines.sglang.settings import MEDIA_CACHE, SANITIZE, Settings
from weightrelay.engines.vllm.answers import check_options
from weightrelay.errors import Rejected
from weightrelay.worker.engine import Json

TOOLS = [{"function": {"name": "f"}}]
IMAGE = {"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}


def check(body: Json, sees: bool = True, **variables: str) -> None:
    check_request(body, Settings({"internal_states": [{"env_vars": variables}]}), 4, sees)


@pytest.mark.parametrize(
    ("options", "is_refused"),
    [
        *[({name: "a"}, True) for name in ("regex", "ebnf", "json_schema")],
        ({"response_format": {"type": "json_schema"}}, True),
        ({"response_format": {"type": "json_object"}, "min_tokens": 1}, True),
        ({"response_format": {"type": "json_object"}}, False),
        ({"tools": TOOLS, "tool_choice": "required"}, True),
        ({"messages": [{"tools": [{"function": {"strict": True}}]}]}, True),
        ({"tools": TOOLS, "min_tokens": 1}, True),
        ({"tools": [{"function": {"parameters": {"patternProperties": {"a": {}}}}}]}, True),
        ({"tools": TOOLS}, False),
        ({"stop_token_ids": [0, 1, 2], "min_tokens": 1}, True),
        ({"stop_token_ids": [0], "min_tokens": 1}, False),
    ],
)
def test_an_sglang_that_would_die_of_a_dead_end_is_sent_nothing_that_may_have_one(
    options: Json, is_refused: bool
) -> None:
    check(options, True, **{SANITIZE: "1"})
    with pytest.raises(Rejected, match=SANITIZE) if is_refused else contextlib.nullcontext():
        check(options)


def test_sglang_is_sent_no_embeddings_to_ignore() -> None:
    with pytest.raises(Rejected, match="prompt_embeds"):
        check({"prompt": "a", "prompt_embeds": "AA=="})


def test_an_image_needs_a_server_that_has_the_encoder_and_keeps_no_embeddings() -> None:
    check(IMAGE, True, **{MEDIA_CACHE: "0"})
    with pytest.raises(Rejected, match="older version's embedding"):
        check(IMAGE)
    with pytest.raises(Rejected, match="encoders"):
        check(IMAGE, False, **{MEDIA_CACHE: "0"})


def test_neither_engine_is_sent_the_other_s_options_to_ignore() -> None:
    with pytest.raises(Rejected, match="SGLang would ignore allowed_token_ids"):
        check({"prompt": "a", "allowed_token_ids": [1]})
    with pytest.raises(Rejected, match="vLLM would ignore regex"):
        check_options({"prompt": "a", "regex": "a"})


@pytest.mark.parametrize("name", ["seed", "sampling_seed"])
def test_a_seed_that_speculation_would_ignore_is_refused_by_name(name: str) -> None:
    speculates: Json = {"speculative_algorithm": "DFLASH"}
    with pytest.raises(Rejected, match=f"ignore {name}"):
        check_request({name: 0}, Settings(speculates), 4, True)
    check_request({name: 0, "temperature": 0}, Settings(speculates), 4, True)
    for told in {}, {"speculative_algorithm": "EAGLE"}:
        check_request({name: 0}, Settings(told), 4, True)


@pytest.mark.parametrize(
    "name", ["presence_penalty", "frequency_penalty", "repetition_penalty", "min_tokens"]
)
def test_an_option_that_counts_tokens_is_refused_under_speculation(name: str) -> None:
    speculates = Settings({"speculative_algorithm": "EAGLE"})
    with pytest.raises(Rejected, match=f"miscount the tokens for {name}"):
        check_request({name: 2}, speculates, 4, True)
    check_request({name: 2}, Settings({}), 4, True)
    check_request({name: int(name == "repetition_penalty")}, speculates, 4, True)
