"""This module tracks a request's use of an engine, and which loads have made its tokens."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING

from weightrelay.errors import Unavailable
from weightrelay.worker.engine import PROGRESS, SPANS, Json, Load
from weightrelay.worker.serving.replies import tag_of

if TYPE_CHECKING:
    from weightrelay.worker.serving.traffic import Traffic

LEAST_CUT_S = 3.0  # An engine gets this long to answer a cut request, however late the version is.
_RECENT_REQUESTS = 64
_FIRST_GUESS_S = 0.05  # This is the assumed time for a token, until a request has ended.
_MARGIN, _LEAST_S = 2.0, 0.25


@dataclass(frozen=True, slots=True)
class Demand:
    """These fields decide whether a request may begin during a drain."""

    max_tokens: float = math.inf  # This is the limit for each choice.
    across_versions: bool = False


UNBOUNDED = Demand()


class Turn:
    """A turn is one request's use of one load, or of several if it goes on across versions."""

    def __init__(self, load: Load, traffic: "Traffic") -> None:
        self.load = load  # This is the latest load.
        self.traffic = traffic  # This belongs to the engine that runs the request.
        self.across_versions = False
        self.is_cut = False
        # This is true if the engine failed, and false for a swap or a stop.
        self.is_cut_by_fault = False
        # An engine that is busy making replies gets this long after the cut.
        self.patience_s = LEAST_CUT_S
        self.unsound = False  # If true, the weights were corrupt, so even its tokens are suspect.
        self.on_cut: Callable[[], None] = lambda: None
        self._tags: dict[str, Json] = {}  # The keys are the loads' tokens.
        # This is clear during a load that the request may continue with.
        self._is_settled = asyncio.Event()
        self.resume(load)

    def __enter__(self) -> "Turn":
        return self

    def __exit__(self, *_: object) -> None:
        self.traffic.end_turn(self)

    def pause(self) -> None:
        if not self.is_cut:
            self._is_settled.clear()

    def resume(self, load: Load) -> None:
        """Continues the turn on a load. Call this only once that load has been confirmed."""
        self.load = load
        self._tags[load.token] = tag_of(load, prefix="")
        self._is_settled.set()

    def cut(self, patience_s: float, by_fault: bool = False) -> None:
        self.is_cut, self.patience_s, self.is_cut_by_fault = True, patience_s, by_fault
        self._is_settled.set()
        self.on_cut()

    def has_used(self, version: int) -> bool:
        return any(tag["version"] == version for tag in self._tags.values())

    async def tag_spans(self, answers: AsyncGenerator[Json, None]) -> AsyncGenerator[Json, None]:
        """Replaces each load's token with its tag. An engine resumes as soon as it has loaded, but
        the worker may still reject that load, whose output then gets no tag and raises."""
        async with contextlib.aclosing(answers):
            async for answer in answers:
                if made := answer.get(PROGRESS):
                    made["tag"] = await self._tag_of(made.pop("token"))
                for choice in answer["choices"] if self.across_versions else ():
                    if SPANS in choice:
                        choice[SPANS] = [await self._tagged(**span) for span in choice[SPANS]]
                    elif choice.get("finish_reason"):
                        raise Unavailable("it did not say which versions made this rollout")
                yield answer

    async def _tagged(self, token: str, start: int, end: int) -> Json:
        return await self._tag_of(token) | {"start": start, "end": end}

    async def _tag_of(self, token: str) -> Json:
        if token not in self._tags:
            await self._is_settled.wait()
        if token not in self._tags:
            raise Unavailable("part of this rollout came from a load that failed")
        return self._tags[token]


class Pace:
    """This class estimates from recent requests how long another request may take.

    It goes by `max_tokens`, since trying every request, and keeping those that happen to end soon,
    would bias the samples towards short ones.
    """

    def __init__(self) -> None:
        self._recent: deque[tuple[float, float]] = deque(maxlen=_RECENT_REQUESTS)

    def note(self, token_count: float, took_s: float) -> None:
        self._recent.append((token_count, took_s))

    def longest_s(self, max_tokens: float) -> float:
        if math.isinf(max_tokens):
            return math.inf
        made = sum(count for count, _ in self._recent)
        token_s = sum(took_s for _, took_s in self._recent) / made if made else _FIRST_GUESS_S
        # Requests that were no longer than this one show the time for a prompt and for queueing.
        others_s = (took_s for count, took_s in self._recent if count <= max_tokens)
        return _MARGIN * max(_LEAST_S, max_tokens * token_s, *others_s)
