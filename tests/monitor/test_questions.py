import asyncio
import json
from unittest.mock import AsyncMock, Mock, patch

import pytest

from weightrelay.errors import Unavailable
from weightrelay.monitor import questions
from weightrelay.protocol.reports import Condition


@pytest.mark.parametrize(("stall_s", "asked"), [(0, 1), (15, 2)])
def test_a_node_is_not_blamed_for_time_in_which_the_asker_stood_still(
    stall_s: float, asked: int
) -> None:
    times_s = [0.0]

    async def ask() -> str:
        times_s.append(times_s[-1] + stall_s)
        if len(times_s) == 2:
            raise Unavailable("no answer in time")
        return "the head"

    with patch.object(questions, "now_s", lambda: times_s[-1]):
        answer = asyncio.run(questions.AnswerCache().get("head", ask))
    assert (len(times_s) - 1, answer == "the head") == (asked, asked == 2)


def test_a_worker_that_is_asked_itself_can_say_that_its_router_does_not_list_it() -> None:
    status: dict[str, object] = dict.fromkeys(("hash", "reason", "delay"), None)
    status |= {"name": "w", "version": 1, "state": "serving", "unlisted": "no router answers"}
    status |= {"staging": False, "has_outdated_keys": False, "connected_s": 9, "members_tag": 0}
    client = Mock(request=AsyncMock(return_value=json.dumps(status).encode()))
    said = asyncio.run(questions.Questions(client).condition("w", "host:7402", 0))
    assert isinstance(said, Condition) and (said.is_unlisted, said.reason) == (
        True,
        "no router answers",
    )
