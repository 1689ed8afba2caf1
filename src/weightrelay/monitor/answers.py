"""Keeps one frozen node from slowing every collection of the status to its timeout."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, NamedTuple, TypeVar

from weightrelay.errors import WeightRelayError
from weightrelay.protocol.tracker import MAX_WORKERS
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.tasks import SingleFlight

T = TypeVar("T")

_SLOW_S = 1.0
_BRIEFLY_S = 0.2
_TOO_OLD_S = 10.0


class _Outcome(NamedTuple):
    answer: Any
    at_s: float
    was_slow: bool


class AnswerCache:
    """The last answer to each question, or its error.

    A question that was slow last time is asked again in the background, and unless the node now
    answers at once, the caller is given the last answer.
    """

    def __init__(self) -> None:
        self._flights = SingleFlight[Hashable, None]()
        self._outcomes = Recent[Hashable, _Outcome](MAX_WORKERS)

    async def get(
        self, question: Hashable, ask: Callable[[], Awaitable[T]], good_for_s: float = 0.0
    ) -> T | WeightRelayError:
        last = self._outcomes.get(question)
        if last is None or now_s() - last.at_s >= good_for_s:
            flight = self._flights.start(question, lambda: self._ask(question, ask))
            stands_in = last and last.was_slow and now_s() - last.at_s < _TOO_OLD_S
            await asyncio.wait([flight], timeout=_BRIEFLY_S if stands_in else None)
            if flight.done():
                flight.result()
        answer: T | WeightRelayError = self._outcomes[question].answer
        return answer

    async def _ask(self, question: Hashable, ask: Callable[[], Awaitable[object]]) -> None:
        began_s = now_s()
        try:
            answer = await ask()
        except WeightRelayError as error:
            answer = error
        self._outcomes[question] = _Outcome(answer, now_s(), now_s() - began_s > _SLOW_S)
