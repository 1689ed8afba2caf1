"""This module tracks the items that a node awaits or prefetches, and wakes callers on arrival.

`fetcher.py` adds the connections to the sources.
"""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from weightrelay.codec.piece import Attempt, Item
from weightrelay.errors import Corrupt, Missing, WeightRelayError
from weightrelay.protocol.announcements import ItemSet, Series, locate, locate_all, without
from weightrelay.protocol.scheduler import Scheduler

T = TypeVar("T")


@dataclass
class _Waiters(Generic[T]):
    since_s: float
    futures: list[asyncio.Future[T]] = field(default_factory=list)


class Wants(ABC, Generic[T]):
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._awaited = ItemSet()
        self._waiters: dict[Item, _Waiters[T]] = {}
        self._prefetched = ItemSet()
        # These prefetched items have arrived. The scheduler knows that, and need not be told again.
        self._arrived = ItemSet()
        self._is_prefetching = True
        # These series have newly awaited items that the scheduler has not been told of yet.
        self._grown: dict[Series, None] = {}

    @abstractmethod
    def clock_s(self) -> float:
        """Returns the time on the scheduler's clock."""

    @abstractmethod
    def _dispatch_soon(self) -> None:
        """Arranges to update the series in `_grown`, and then to send the next requests."""

    async def fetch(self, item: Item, size_bytes: int = 0) -> T:
        """Fetches an item, and returns the result of `accept`. Concurrent calls share one fetch."""
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        waiters = self._waiters.setdefault(item, _Waiters(self.clock_s()))
        waiters.futures.append(future)
        was_awaited = self._awaited[series := locate(item)[0]]
        self._awaited.add(item)
        if was_awaited:  # Batch the updates, since thousands of items may be added in one turn.
            self._grown[series] = None
            self._dispatch_soon()
        else:
            self._update_want(series)
        self._scheduler.sized(series, size_bytes)
        try:
            return await future
        finally:
            waiters.futures.remove(future)
            if not waiters.futures and self._waiters.get(item) is waiters:
                self._end_wait(item)

    def provide(self, item: Item, value: T) -> None:
        """Completes the fetches of an item that the node has obtained in another way."""
        self._prefetched.discard(item)
        for future in self._end_wait(item):
            future.set_result(value)

    @property
    def awaited(self) -> list[Item]:
        return list(self._waiters)

    def awaited_of(self) -> dict[Series, int]:
        return {series: self._awaited[series] for series in self._awaited.series}

    def prefetch(self, series: Series, bits: int) -> None:
        """Fetches each of these items once it is announced, replacing the series' last prefetch."""
        if bits or self._prefetched[series]:
            self._prefetched[series], self._arrived[series] = bits, 0
            self._update_want(series)

    def set_prefetching(self, is_on: bool) -> None:
        if is_on != self._is_prefetching:
            self._is_prefetching = is_on
            for series in self._prefetched.series:
                self._update_want(series)

    def abandon(self, is_gone: Callable[[Attempt], bool]) -> None:
        for series in self._prefetched.series:
            if is_gone(series.attempt):
                self.prefetch(series, 0)
        for series in self._awaited.series:
            if is_gone(series.attempt):
                for item in series.items(self._awaited[series]):
                    self._fail(item, Missing(f"{item} is no longer kept"))

    def _update_want(self, series: Series) -> None:
        self._grown.pop(series, None)
        awaited = self._awaited[series]
        ahead = without(self._prefetched[series], self._arrived[series])
        bits = awaited | (ahead if self._is_prefetching else 0)
        self._scheduler.want(series, bits, self.clock_s(), is_awaited=bool(awaited))
        self._dispatch_soon()

    def _hand_over(self, series: Series, bits: int, checks: dict[Item, asyncio.Future[T]]) -> None:
        """Gives the results of a reply's checks to the callers that await its items."""
        if any(check.exception() for check in checks.values()):
            self._hand_over_each(checks)
        elif self._awaited[series] & bits:
            self._stop_awaiting(series, bits)
            for item, check in checks.items():
                for future in self._take_waiters(item):
                    future.set_result(check.result())

    def _provide_passed(self, checks: dict[Item, asyncio.Future[T]]) -> None:
        """Hands over the items whose checks passed, although their connection is ending.

        The node has stored those items, and no source may be able to send them again.
        """
        for item, check in checks.items():
            if check.done() and not (check.cancelled() or check.exception()):
                self.provide(item, check.result())

    def _hand_over_each(self, checks: dict[Item, asyncio.Future[T]]) -> None:
        """Hands over each check's result or error, and raises if the source is at fault.

        Only Corrupt is the source's fault. Other failures, such as a full disk, are this node's.
        """
        for item, check in checks.items():
            if (error := check.exception()) is None:
                for future in self._end_wait(item):
                    future.set_result(check.result())
            elif isinstance(error, WeightRelayError | OSError) and not isinstance(error, Corrupt):
                self._fail(item, error)
            else:
                self._provide_passed(checks)
                raise error

    def _fail(self, item: Item, error: Exception) -> None:
        for future in self._end_wait(item):
            future.set_exception(error)

    def _end_wait(self, item: Item) -> list[asyncio.Future[T]]:
        if item in self._waiters:
            self._stop_awaiting(*locate_all([item]))
        return self._take_waiters(item)

    def _stop_awaiting(self, series: Series, bits: int) -> None:
        self._awaited.discard_bits(series, bits)
        self._update_want(series)

    def _take_waiters(self, item: Item) -> list[asyncio.Future[T]]:
        waiters = self._waiters.pop(item, None)
        return [future for future in waiters.futures if not future.done()] if waiters else []
