"""This module describes an engine's routes other than OpenAI's two, which the gateway forwards."""

import asyncio
from collections.abc import AsyncGenerator, Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple, Protocol, runtime_checkable

from weightrelay.worker.engine import Json

# "state" is a GET that describes the server. The others are POSTs, and their replies are tagged.
# "reading" uses only the version's small files, and "generating" uses its weights. "uncuttable"
# uses the weights too, but its reply can't say that it is unfinished, so at a cut it gets an error.
Kind = Literal["state", "reading", "generating", "uncuttable"]


@dataclass(frozen=True, slots=True)
class Call:
    token: str  # The load with this token must answer the call.
    path: str  # This is one of the engine's `other_routes`.
    body: Json  # This is the client's body.
    cut: asyncio.Event  # This works like `Request.cut`.


class Event(NamedTuple):
    """This is one event of a stream."""

    name: str | None
    data: Json | None  # None is the `[DONE]` that some streams end with.


@runtime_checkable
class PassingEngine(Protocol):
    """An engine may have these methods too. It must list no route that could change its weights."""

    @property
    def other_routes(self) -> Mapping[str, Kind]: ...

    async def state(self, path: str) -> tuple[str, bytes]:
        """Returns the content type and the body of the route's reply."""

    def pass_on(self, call: Call) -> AsyncGenerator[Json | Event, None]:
        """Yields one whole reply, or a stream's events, under the rules of `Engine.generate`. A
        whole reply may be a list."""
