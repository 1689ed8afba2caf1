"""The gateway's side of a cut, and what it makes of an engine's answers."""

import asyncio
import json
import math
from collections.abc import AsyncGenerator
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from tests.simulation.loop import Loop
from tests.simulation.world import World
from weightrelay.errors import Unavailable
from weightrelay.worker.engine import Json, Request
from weightrelay.worker.passing import Call, Event
from weightrelay.worker.serving.asked import own_max_tokens_of
from weightrelay.worker.serving.gateway import Gateway
from weightrelay.worker.serving.replies import Passed, Stream, Whole
from weightrelay.worker.serving.turns import Turn

LOAD = Mock(version=1, hash="h", step=5, run=2, files_hash="f")
TAG = {"weights_version": 1, "weights_hash": "h", "weights_step": 5, "weights_run": 2}


def streamed(choice_count: int, *answers: Json, across_versions: bool = False) -> list[Json]:
    async def run() -> None:
        for answer in answers:
            await reply.add(answer)
        await reply.end(None)

    body = {"model": "m", "stream": True}
    request = Request("", "chat/completions", body, across_versions=across_versions)
    reply = Stream(Mock(), LOAD, request, choice_count, wants_usage=False)
    reply.response = response = AsyncMock()
    asyncio.run(run())
    *events, done, _ = b"".join(it.args[0] for it in response.write.call_args_list).split(b"\n\n")
    assert done == b"data: [DONE]"
    return [json.loads(event.removeprefix(b"data: ")) for event in events]


def test_a_whole_reply_gets_the_tag_and_nothing_else() -> None:
    own = {"choices": [{"text": "a", "routed_experts": "AA==", "prompt_logprobs": [None]}], "x": ""}
    reply: Any = Whole(Mock(), LOAD, Request("", "completions", {}))
    asyncio.run(reply.add(own))
    assert json.loads(reply.response.body) == own | TAG | {"weights_files_hash": "f"}


def test_only_its_spans_name_the_versions_of_a_reply_across_versions() -> None:
    choice = {"index": 0, "finish_reason": "stop", "weights_spans": [{"version": 2}]}
    own = {"choices": [choice]}
    reply: Any = Whole(Mock(), LOAD, Request("", "completions", {}, across_versions=True))
    asyncio.run(reply.add(own))
    assert json.loads(reply.response.body) == own | {"weights_files_hash": "f"}
    assert not [name for name in reply.response.headers if name.startswith("X-Weights")]
    first, last = streamed(2, own, across_versions=True)
    assert first == own and not last.keys() & TAG


def test_an_engines_own_stream_is_sent_as_it_comes() -> None:
    reply = Passed(Mock(), LOAD, Call("", "/generate", {}, asyncio.Event()))
    reply.response = response = AsyncMock()
    asyncio.run(reply.add(Event(None, None)))
    assert response.write.called
    asyncio.run(reply.end(None))
    assert b"".join(it.args[0] for it in response.write.call_args_list) == b"data: [DONE]\n\n"


def test_each_of_an_engines_own_routes_may_be_short() -> None:
    bodies: list[Json] = [{"sampling_params": {it: 4}} for it in ("max_tokens", "max_new_tokens")]
    bodies += [{it: 4} for it in ("max_tokens", "max_completion_tokens", "max_output_tokens")]
    assert set(map(own_max_tokens_of, bodies)) == {4}
    bodies = [{}, {"max_tokens": "4"}, {"max_tokens": 4, "sampling_params": {}}]
    assert set(map(own_max_tokens_of, bodies)) == {math.inf}


def test_a_stream_marks_unfinished_the_choices_that_its_engine_left_open() -> None:
    choice = {"index": 1, "delta": {"content": "a"}, "finish_reason": "stop"}
    own = {"id": "a", "object": "chat.completion.chunk", "choices": [choice]}
    first, last = streamed(3, own)
    assert (first, last["id"], last["object"]) == (own | TAG, "a", own["object"])
    assert {it["index"]: it["finish_reason"] for it in last["choices"]} == {0: "abort", 2: "abort"}


def test_a_whole_chat_reply_is_streamed_as_a_chunk() -> None:
    said = {"role": "assistant", "tool_calls": [{"id": "a"}, {"id": "b"}]}
    choice = {"index": 0, "finish_reason": "tool_calls"}
    [chunk] = streamed(1, {"object": "chat.completion", "choices": [choice | {"message": said}]})
    delta = said | {"tool_calls": [{"id": "a", "index": 0}, {"id": "b", "index": 1}]}
    assert (
        chunk == {"object": "chat.completion.chunk", "choices": [choice | {"delta": delta}]} | TAG
    )


@pytest.mark.parametrize(
    ("delays_s", "busy_s", "answered"),
    [
        ([2.9], 0, [True]),
        ([3.1], 0, [False]),
        ([2, 4, 7.5], 0, [True, True, False]),
        ([15, 23], 15, [True, False]),
        ([24, 26], 99, [True, False]),
    ],
    ids=["in time", "silent", "falls silent", "busy", "busy for too long"],
)
def test_after_a_cut_the_engine_is_waited_for_while_it_answers_or_is_busy(
    delays_s: list[float], busy_s: float, answered: list[bool]
) -> None:
    def worked_s() -> float:
        return min(loop.time() - began_s, 60 + busy_s)

    async def cut_one(gateway: Gateway, delay_s: float) -> bool:
        async def generate() -> AsyncGenerator[Json, None]:
            await request.cut.wait()
            await asyncio.sleep(delay_s)
            yield {"choices": []}

        turn, request = Turn(LOAD, traffic), Request("", "completions", {})
        turn.patience_s = 25
        asyncio.get_running_loop().call_later(60, lambda: turn.on_cut())
        reply = Whole(Mock(), LOAD, request)
        failure = await gateway._pass_on(turn, request, generate(), reply)
        assert failure is None if reply.is_complete else isinstance(failure, Unavailable)
        return reply.is_complete

    async def run() -> list[bool]:
        gateway = Gateway([traffic.engine], Mock(), Mock())
        return await asyncio.gather(*(cut_one(gateway, it) for it in delays_s))

    traffic = Mock(engine=Mock(worked_s=worked_s), answered_at_s=0.0)
    (world := World(seed=1)).outside.rate = 1.0
    running = (loop := Loop(world, world.outside)).create_task(run())
    began_s = loop.time()
    world.run(200)
    asyncio._set_running_loop(None)
    loop.close()
    assert running.result() == answered
