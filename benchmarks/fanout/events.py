"""Virtual time, and the two ways in which work waits for a thing that is busy."""

from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Any

Then = Callable[..., object]


class Clock:
    def __init__(self, now_s: float = 0.0) -> None:
        self.now_s = now_s
        self._events: list[tuple[float, int, Then, tuple[Any, ...]]] = []
        self._turns = count()

    def at(self, time_s: float, then: Then, *arguments: object) -> None:
        heappush(self._events, (time_s, next(self._turns), then, arguments))

    def after(self, delay_s: float, then: Then, *arguments: object) -> None:
        heappush(self._events, (self.now_s + delay_s, next(self._turns), then, arguments))

    def run(self) -> None:
        events = self._events
        while events:
            self.now_s, _, then, arguments = heappop(events)
            then(*arguments)

    def stop(self) -> None:
        self._events.clear()


class Queue:
    """Does one thing at a time, in the order given, as an event loop does."""

    def __init__(self, clock: Clock, speed: float = 1.0) -> None:
        self.speed = speed
        self.busy_s = 0.0
        self._clock = clock
        self._free_at_s = clock.now_s

    def book(self, work: float) -> float:
        """Returns when it will be done."""
        self.busy_s += work / self.speed
        self._free_at_s = max(self._free_at_s, self._clock.now_s) + work / self.speed
        return self._free_at_s


class Pipe:
    """One direction of a NIC or a link. Its flows get equal shares, as TCP's roughly do."""

    def __init__(self, clock: Clock, bytes_per_s: float) -> None:
        self._clock = clock
        self._bytes_per_s = bytes_per_s
        # What a flow that had been open from the start would have been given, and as of when.
        self._share_bytes, self._share_at_s = 0.0, clock.now_s
        self._flows: list[tuple[float, int, Then]] = []  # by the share at which each ends
        self._changes = 0

    def carry(self, size_bytes: float, then: Then) -> float:
        """Returns a mark for `left_bytes`."""
        self._advance()
        heappush(self._flows, (mark := self._share_bytes + size_bytes, self._changes, then))
        self._plan()
        return mark

    def left_bytes(self, mark: float) -> float:
        self._advance()
        return max(mark - self._share_bytes, 0)

    def slip_in(self, size_bytes: float) -> float:
        """A small message goes ahead of the flows, and delays them. Returns how long it takes."""
        if self._flows:
            self._share_bytes -= size_bytes / len(self._flows)
        return size_bytes / self._bytes_per_s

    def slow_down(self, times: float) -> None:
        self._advance()
        self._bytes_per_s /= times
        self._plan()

    def _advance(self) -> None:
        now_s = self._clock.now_s
        if self._flows:
            self._share_bytes += (now_s - self._share_at_s) * self._bytes_per_s / len(self._flows)
        self._share_at_s = now_s

    def _plan(self) -> None:
        self._changes += 1
        if self._flows:
            left_bytes = max(self._flows[0][0] - self._share_bytes, 0) * len(self._flows)
            self._clock.after(left_bytes / self._bytes_per_s, self._finish, self._changes)

    def _finish(self, changes: int) -> None:
        if changes != self._changes:
            return
        is_done = self.left_bytes(self._flows[0][0]) < 1  # unless a message has slipped in
        then = heappop(self._flows)[2] if is_done else None
        self._plan()
        if then:
            then()
