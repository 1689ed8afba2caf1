"""One item that a worker is waiting for, and the requests that race to bring it."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from weightrelay.codec.piece import Item
from weightrelay.errors import WeightRelayError
from weightrelay.io.process.clock import now_s

T = TypeVar("T")


@dataclass(eq=False)
class Want(Generic[T]):
    item: Item
    ask: Callable[[str], Coroutine[Any, Any, T]]  # gets the item from one feeder, and checks it
    is_of_keyframe: bool
    is_gift: Callable[[], bool]  # It is for donors to make, so no relay is asked.
    is_awaited: Callable[[], bool]  # still, by this worker or by a peer
    is_expired: Callable[[], bool]  # whether those who had it may have let it go

    outcome: asyncio.Future[T] = field(default_factory=asyncio.Future)
    asks: dict[str, asyncio.Task[T]] = field(default_factory=dict)  # by feeder, oldest first
    errors: dict[str, WeightRelayError] = field(default_factory=dict)  # by feeder
    offerers: set[str] = field(default_factory=set)  # spares that were asked since they offered it
    spares_were_silent: bool = False  # when they were last asked for offers
    relay: str = ""  # the worker's own, when the asks were last looked over

    since_s: float = field(default_factory=now_s)
    asked_at_s: float = 0.0  # when the newest ask began
    hopeful_at_s: float = field(default_factory=now_s)  # when somebody last might have sent it
    looked_at_s: float = field(default_factory=now_s)  # when the spares were last asked for offers

    @property
    def age_s(self) -> float:
        return now_s() - self.since_s

    def drop(self, feeders: Iterable[str]) -> None:
        for feeder in self.asks.keys() & feeders:
            self.asks.pop(feeder).cancel()
