import asyncio
from unittest.mock import patch

import pytest

from weightrelay.errors import Unavailable
from weightrelay.monitor import questions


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
