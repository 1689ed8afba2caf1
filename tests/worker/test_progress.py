"""The tokens that go ahead of a whole reply, from a worker's writer to a trainer's reader."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from typing import Any
from unittest.mock import MagicMock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from weightrelay.client.progress import Progress
from weightrelay.errors import Rejected, Stale, Unavailable, WeightRelayError
from weightrelay.integrations.vllm.generations import NO_NUMBERS
from weightrelay.rollouts.gateway import Credentials, Gateway, open_session
from weightrelay.worker.engine import Json, Request, progress_of
from weightrelay.worker.serving.replies import Progressing
from weightrelay.worker.serving.turns import Turn

PROMPT = list(range(100_000))  # Its line comes in many parts.


def progress_before(failure: WeightRelayError) -> Progress:
    loads = [
        MagicMock(token=str(it), version=it, hash="h", step=it, run=1, files_hash="f")
        for it in (1, 2)
    ]
    turn = Turn(loads[0], MagicMock())

    async def generate() -> AsyncGenerator[Json, None]:
        for token, load in enumerate([loads[0], *loads]):
            turn.resume(load)
            yield progress_of(load.token, PROMPT, [token], [-token])

    async def handle(http: Any) -> web.StreamResponse:
        reply = Progressing(http, loads[0], Request("1", "completions", {}))
        async for answer in turn.tag_spans(generate()):
            await reply.add(answer)
        await reply.end(failure)
        return reply.response

    async def ask(progress: Progress) -> Progress:
        async with RawTestServer(handle) as server, open_session("lab") as session:
            gateway = Gateway(session, Credentials(None), str(server.make_url("")))
            with contextlib.suppress(Unavailable):
                await gateway.post("/completions", {}, progress)
        return progress

    return asyncio.run(ask(Progress()))


def test_tokens_outlast_their_engine_each_with_its_own_version() -> None:
    [choice] = progress_before(Unavailable("the engine failed")).as_cut_reply()["choices"]
    assert (choice["prompt_token_ids"], choice["token_ids"]) == (PROMPT, [0, 1, 2])
    assert choice["logprobs"] == {"token_logprobs": [0, -1, -2]}
    spans = [(it["version"], it["start"], it["end"]) for it in choice["weights_spans"]]
    assert spans == [(1, 0, 2), (2, 2, 3)]


@pytest.mark.parametrize(
    "failure", [Stale("its weights were found damaged"), Unavailable(NO_NUMBERS)]
)
def test_tokens_of_bad_weights_are_discarded(failure: WeightRelayError) -> None:
    assert not progress_before(failure).length


def test_a_refusal_after_some_tokens_is_still_a_refusal() -> None:
    with pytest.raises(Rejected, match="no token is left"):
        progress_before(Rejected("no token is left"))
