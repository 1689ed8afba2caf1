"""When `Workers` gives up on a rollout that fails again and again."""

import asyncio
from unittest.mock import MagicMock, patch

import pytest

from weightrelay import Unavailable
from weightrelay.client.progress import Progress, Tokens
from weightrelay.rollouts.balancer import Balancer
from weightrelay.rollouts.finder import Finder
from weightrelay.rollouts.gateway import Credentials, Gateway
from weightrelay.rollouts.workers import _Batch, _Requests


def outages_outlasted(gained: list[int], is_drained: bool, has_worker: bool = False) -> int:
    """Of ten that take 240 s each, with the default patience of 900 s. If the rollout `has_worker`,
    that time is a run on one, and otherwise a wait for one."""
    batch = _Batch(Finder(MagicMock(), Credentials(None), MagicMock()), {}, 900)
    tries = list[Progress]()

    async def post(_: Gateway, __: str, ___: object, progress: Progress) -> object:
        tries.append(progress)
        if len(tries) % 2:
            if gained and not is_drained:
                progress.add(Tokens(gained, tag={"version": 1}, prompt_ids=[1]))
            raise Unavailable("it has stopped")
        return {"choices": [{"token_ids": gained if is_drained else []}]}

    async def ask(clock: MagicMock) -> int:
        requests = _Requests(batch._send, 900)
        for count in range(10):
            tries.clear()
            if not has_worker:
                requests.placed_at_s = clock.return_value
            await requests.post("/completions", body={"return_token_ids": True}, cast_to=None)
            clock.return_value += 240
            if clock.return_value > requests.deadline_s:
                return count
        return 10

    with (
        patch("weightrelay.rollouts.workers.now_s", return_value=0.0) as clock,
        patch("weightrelay.rollouts.workers._RETRY_S", 0),
        patch.object(Gateway, "post", post),
        patch.object(Balancer, "choose", side_effect=lambda _: "w:1"),
    ):
        return asyncio.run(ask(clock))


@pytest.mark.parametrize("is_drained", [False, True])
def test_outages_add_up_only_while_the_rollout_gains_no_token(is_drained: bool) -> None:
    assert outages_outlasted([7], is_drained) == 10
    assert outages_outlasted([], is_drained) == 3
    # Each run but the last uses up a tenth of the patience: 8 * 90 + 240 is the first sum over 900.
    assert outages_outlasted([], is_drained, has_worker=True) == 8
