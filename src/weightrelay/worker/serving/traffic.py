"""This module tracks the requests that run in one engine, and drains them before a load.

A swap *closes* the engine to new requests, lets running requests drain, and cuts the rest short. So
each request is tagged with the load that it began on. Only a request that goes on across versions
is neither drained nor cut, but paused. A closed engine still admits such requests, and any request
that should end before the drain does.
"""

import asyncio
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.waiting import Notifier
from weightrelay.worker.engine import Engine, Load, PausingEngine
from weightrelay.worker.serving.admission import Admission
from weightrelay.worker.serving.deadlines import Deadlines
from weightrelay.worker.serving.turns import Demand, Pace, Turn

_LET_GO_S = 2.0  # After a cut's own limit, requests get this much longer to release the engine.


@dataclass
class _Drain:
    ends_at_s: float = -math.inf  # The drain ends by this time.
    can_pause: bool = False  # The next version is one that a request can go on with.
    admits: bool = False  # The drain still waits for requests that began before it, or are overdue.
    # The short requests that it has admitted should end by this time.
    shorts_end_at_s: float = -math.inf


class Traffic:
    def __init__(
        self, engine: Engine, admission: Admission, deadlines: Deadlines, changes: Notifier
    ) -> None:
        self.engine = engine
        self._admission, self._deadlines, self._changes = admission, deadlines, changes
        self.turns: set[Turn] = set()
        self.pace = Pace()
        self.closed_at_s: float | None = -math.inf  # This is None while the engine is open.
        # This says why the engine may hold anything other than a whole verified version.
        self.failure: str | None = "starting: the engine is loading its first version"
        self.is_suspect = False  # A request has failed since the engine was last asked.
        # This is when any request was last answered, by the event loop's clock.
        self.answered_at_s = 0.0
        self._awaited: set[Turn] = set()  # The drain is waiting for these.
        self._drain = _Drain()  # This is the latest drain.
        self._pause_limit: asyncio.TimerHandle | None = None

    # Requests call these methods.

    def fits_in_drain(self, demand: Demand) -> bool:
        drain = self._drain
        return drain.admits and (
            (demand.across_versions and drain.can_pause) or self._end_s(demand) < drain.ends_at_s
        )

    async def take_turn(self, load: Load, arrived_at_s: float, demand: Demand) -> Turn | None:
        """Takes a turn on that load, or returns None if it is cut before it is found fresh.

        The turn is taken before the freshness check, which may take a round trip. With swaps back
        to back, the engine would have closed again by then.
        """
        self.turns.add(turn := Turn(load, self))
        goes_on = demand.across_versions and self._drain.can_pause
        if self.closed_at_s is not None and not goes_on:
            self._drain.shorts_end_at_s = max(self._drain.shorts_end_at_s, self._end_s(demand))
        try:
            await self._admission.confirm(arrived_at_s, load.version)
        except BaseException:
            self.end_turn(turn)
            raise
        if turn.is_cut:
            self.end_turn(turn)
            return None
        # Set this only now, or the load might be gone before the engine had the request.
        turn.across_versions = demand.across_versions
        if turn.across_versions and self._drain.can_pause:
            self._stop_awaiting(turn)
        return turn

    def suspect(self) -> None:
        """Has the loader ask the engine at once, because a request has failed."""
        self.is_suspect = True
        self._changes.announce()

    def _end_s(self, demand: Demand) -> float:
        return now_s() + self.pace.longest_s(demand.max_tokens)

    def end_turn(self, turn: Turn) -> None:
        self.turns.discard(turn)
        self._stop_awaiting(turn)
        if not self.turns and (self._admission.is_closed or self._admission.replica.lack()):
            self._changes.announce()

    def _stop_awaiting(self, turn: Turn) -> None:
        if turn in self._awaited:
            self._awaited.remove(turn)
            if not self._awaited:
                self._changes.announce()

    # The loader calls these methods.

    @property
    def can_go_on(self) -> bool:
        """Returns whether the last drain has left requests that are to go on with the next load."""
        return bool(self.turns) and self._drain.can_pause

    def open(self, load: Load) -> None:
        """Opens the engine, and resumes paused requests. Call it only once the load is
        confirmed."""
        self.failure = self.closed_at_s = None
        if self._pause_limit:
            self._pause_limit.cancel()
        for turn in self.turns:
            turn.resume(load)

    def reopen(self) -> None:
        """Opens the engine again after a drain that no load follows."""
        self.closed_at_s = None
        self._changes.announce()

    def fail(self, failure: str) -> None:
        self.failure, self.closed_at_s = failure, self.closed_at_s or now_s()
        self.cut(self.turns)
        self._changes.announce()

    async def drain(self, limit_s: float, can_pause: bool) -> None:
        """Closes the engine, and returns once only requests that can be paused are left."""
        self.closed_at_s = self.closed_at_s or now_s()
        self._drain = drain = _Drain(now_s() + limit_s, can_pause)
        # Short requests are admitted only while a long one runs, so they can't prolong the drain. A
        # request that outlasts its estimate counts as long from then on, and gets the whole drain.
        while self.turns_to_end() and not self.failure and now_s() < drain.ends_at_s:
            drain.admits = True
            try:
                await self._until_drained(drain.ends_at_s)
            finally:
                drain.admits = False
            await self._until_drained(min(drain.shorts_end_at_s, drain.ends_at_s))
        await self._finish_drain(drain.ends_at_s)

    async def pause(self, limit_s: float) -> None:
        """Pauses the requests that the drain has left, and cuts them if no load comes in time."""
        if self._pause_limit:
            self._pause_limit.cancel()
        if self.turns and isinstance(self.engine, PausingEngine):
            self._pause_limit = asyncio.get_running_loop().call_later(limit_s, self.cut, self.turns)
            for turn in self.turns:
                turn.pause()
            await self.engine.pause()

    async def end_every_turn(self) -> None:
        self._drain.can_pause = False
        await self._finish_drain(self._drain.ends_at_s)

    def turns_to_end(self) -> set[Turn]:
        return {it for it in self.turns if not (it.across_versions and self._drain.can_pause)}

    def cut(self, turns: Iterable[Turn]) -> float:
        """Cuts these requests short, and returns how long the engine may take to answer them."""
        patience_s = self._deadlines.cut_s()
        for turn in turns:
            if not turn.is_cut:
                metrics.CUT_ROLLOUTS.inc()
                turn.cut(patience_s, by_fault=bool(self.failure))
        return patience_s

    async def _finish_drain(self, by_s: float) -> None:
        await self._until_drained(by_s)
        patience_s = self.cut(self.turns_to_end())
        if stuck := await self._until_ended(patience_s + _LET_GO_S):
            logger.warning("the engine has not let go of %d requests", len(stuck))
            self.turns -= stuck

    async def _until_drained(self, by_s: float) -> None:
        await self._until_ended(by_s - now_s(), lambda: self.failure)

    async def _until_ended(
        self, timeout_s: float, gives_up: Callable[[], object] = lambda: False
    ) -> set[Turn]:
        """Waits for the turns that must end and have begun by now, and returns the rest."""
        self._awaited = self.turns_to_end()
        await self._changes.until(lambda: not self._awaited or gives_up(), timeout_s)
        return self._awaited
