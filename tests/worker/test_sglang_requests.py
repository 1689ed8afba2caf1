"""What SGLang is not sent."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from weightrelay.errors import BadConfig, Rejected, Unavailable
from weightrelay.integrations.sglang import engine as sglang
from weightrelay.integrations.sglang.text import LaggingText
from weightrelay.worker.engine import Json, Request, Setup


def test_an_sglang_with_a_cache_that_outlives_a_load_is_refused(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def check(backend: str | None) -> None:
        engine = sglang.SglangEngine(Setup("worker", "policy", {"model_dir": ""}, Path()))
        told = AsyncMock(return_value={"hicache_storage_backend": backend})
        monkeypatch.setattr(engine, "_get", told)
        try:
            await engine.check(Mock())
        finally:
            await engine.close()

    for other in ("_check_folder", "check_unchanged", "_check_precision"):
        monkeypatch.setattr(sglang, other, lambda *_: None)
    asyncio.run(check(None))
    with pytest.raises(BadConfig, match="--hicache-storage-backend"):
        asyncio.run(check("file"))


def test_ids_that_sglang_sends_early_wait_for_their_logprobs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def read_chunks(*_: object) -> AsyncIterator[Json]:
        for count, ids, text, end in (
            (1, [1, 2], "a", None),
            (2, [], "b", None),
            (3, [3], "c", "stop"),
        ):
            logprobs = {"tokens": [text], "token_logprobs": [-count]}
            choice = {"index": 0, "text": text, "token_ids": ids, "logprobs": logprobs}
            yield {
                "choices": [choice | {"finish_reason": end}],
                "usage": {"completion_tokens": count},
            }

    async def run() -> list[Json]:
        engine = sglang.SglangEngine(Setup("worker", "policy", {"model_dir": ""}, Path()))
        monkeypatch.setattr(engine, "_post", AsyncMock(return_value=b'{"tokens": [0]}'))
        chat = {"max_tokens": 3, "logprobs": True, "return_token_ids": True}
        async with engine._session:
            return [chunk async for chunk in engine._chat_by_ids(chat, LaggingText(AsyncMock()))]

    monkeypatch.setattr(sglang, "posting", lambda *_: contextlib.nullcontext())
    monkeypatch.setattr(sglang, "read_chunks", read_chunks)
    chunks = asyncio.run(run())
    assert [
        (it["token_ids"], [entry["logprob"] for entry in it["logprobs"]["content"]])
        for [it] in (chunk["choices"] for chunk in chunks)
    ] == [([1], [-1]), ([2], [-2]), ([3], [-3])]
    assert not any(chunk["usage"] for chunk in chunks)


TOOLS = [{"function": {"name": "f"}}]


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
    async def run() -> None:
        nowhere = {"model_dir": "", "url": "http://127.0.0.1:1"}
        engine = sglang.SglangEngine(Setup("worker", "policy", nowhere, Path()))
        engine._token, engine._vocabulary_size = "a", 4
        async with engine._session:
            await anext(engine.generate(Request("a", "chat/completions", options)))

    with pytest.raises(Rejected if is_refused else Unavailable):
        asyncio.run(run())


def test_sglang_is_sent_no_embeddings_to_ignore() -> None:
    async def run() -> None:
        nowhere = {"model_dir": "", "url": "http://127.0.0.1:1"}
        engine = sglang.SglangEngine(Setup("worker", "policy", nowhere, Path()))
        engine._token, body = "a", {"prompt": "hi", "prompt_embeds": "AA=="}
        async with engine._session:
            await anext(engine.generate(Request("a", "completions", body)))

    with pytest.raises(Rejected, match="prompt_embeds"):
        asyncio.run(run())
