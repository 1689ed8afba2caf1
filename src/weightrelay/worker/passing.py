"""An engine's own routes beside OpenAI's two, which the gateway passes on."""

import asyncio
from collections.abc import AsyncGenerator, Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple, Protocol, runtime_checkable

from weightrelay.worker.engine import Json

# "state" is a GET that tells of the server. The others are POSTs, and their replies are tagged:
# "reading" uses only the version's small files, and "generating" its weights. So does
# "uncuttable", whose reply has no way to say that it is unfinished: at a cut it gets an error.
Kind = Literal["state", "reading", "generating", "uncuttable"]


@dataclass(frozen=True, slots=True)
class Call:
    token: str  # of the load that must answer it
    path: str  # one of the engine's `other_routes`
    body: Json  # the client's
    cut: asyncio.Event  # as a `Request`'s


class Event(NamedTuple):
    """Of a stream."""

    name: str | None
    data: Json | None  # None is the `[DONE]` that some streams end with.


@runtime_checkable
class PassingEngine(Protocol):
    """An engine may have these too. No route that could change its weights may be among them."""

    @property
    def other_routes(self) -> Mapping[str, Kind]: ...

    async def state(self, path: str) -> tuple[str, bytes]:
        """The content type and the body of its reply."""

    def pass_on(self, call: Call) -> AsyncGenerator[Json | Event, None]:
        """Yields one whole reply, or a stream's events, under the rules of `Engine.generate`. A
        whole reply may be a list."""
