"""Known issues of rollouts through an engine."""

import asyncio
from collections.abc import AsyncIterator
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

import weightrelay
from tests.cluster.test_gateway import running
from tests.faults.engine import FRAIL
from tests.known.test_open_bugs import BugShows
from tests.test_segments import Scripted
from weightrelay import segments
from weightrelay.config import EngineSettings
from weightrelay.worker.engine import Json, Request
from weightrelay.worker.serving import gateway
from weightrelay.worker.serving.loader import Turn

_IMAGE = {"type": "image_url", "image_url": {"url": "data:"}}


@pytest.mark.xfail(strict=True, raises=BugShows, reason="W19: the context can't be sent again")
@pytest.mark.parametrize(
    ("content", "cut"),
    [
        ([_IMAGE], {"message": {"content": "a"}, "prompt_token_ids": [1], "token_ids": [2]}),
        ("hi", {"message": {"content": "a", "reasoning": "b"}}),
    ],
    ids=["an image, and text that is tokenized otherwise", "by text after reasoning"],
)
def test_every_chat_that_is_cut_is_continued(content: object, cut: Json) -> None:
    ids = {"prompt_token_ids": [1, 3], "token_ids": [4]} if "token_ids" in cut else {}
    client: Any = Scripted(cut, {"message": {"content": "c"}, "finish_reason": "stop"} | ids)
    messages = [{"role": "user", "content": content}]
    if asyncio.run(segments.chat(client, messages=messages, max_tokens=9)).finish_reason == "abort":
        raise BugShows


@pytest.mark.xfail(strict=True, raises=BugShows, reason="W19: a swap doesn't wait for it")
def test_a_whole_chat_keeps_its_tokens_though_the_engine_is_slow_to_give_them(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(gateway, "_HURRY_S", 0.01)
    turn, reply = Turn(Mock(), Mock()), AsyncMock()

    async def generate(_: Request) -> AsyncIterator[Json]:
        turn.is_cut = True
        turn.on_cut()
        await asyncio.sleep(5)
        yield {"object": "chat.completion"}

    serving = gateway.Gateway(Mock(generate=generate, hurry=lambda _: True), Mock(), Mock())
    assert asyncio.run(serving._generate(turn, Mock(), Mock(), reply)) is None
    if not reply.add.called:
        raise BugShows


@pytest.mark.xfail(strict=True, raises=weightrelay.Stale, reason="H22: pins get only the newest")
def test_a_worker_gives_pins_while_its_engine_skips_a_version(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL)) as lab:
        (lab.folder / "unfit-2").touch()
        lab.build()
        lab.pinned_version()
