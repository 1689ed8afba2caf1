"""Running coroutines side by side, so that none outlives its caller by accident."""

import asyncio
import sys
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterable
from typing import Any, Generic, TypeVar

from weightrelay.runtime import unexpected

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)


async def gather_or_cancel(*coroutines: Awaitable[object]) -> None:
    """Runs them all. The first error cancels the rest, and is raised once they have ended."""
    tasks = [asyncio.ensure_future(coroutine) for coroutine in coroutines]
    try:
        await asyncio.gather(*tasks)
    finally:
        await cancel(tasks)


async def first_of(*coroutines: Awaitable[T]) -> T:
    """Ends as the first of them does, or if several end at once, the one that is listed first."""
    tasks = [asyncio.ensure_future(coroutine) for coroutine in coroutines]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        await cancel(tasks)


async def map_bounded(
    items: Iterable[T], work: Callable[[T], Awaitable[object]], *, width: int
) -> None:
    """Works through `items` in order, `width` at a time."""
    remaining = iter(items)

    async def work_through() -> None:
        for item in remaining:
            await work(item)

    await gather_or_cancel(*(work_through() for _ in range(width)))


async def cancel(tasks: Iterable[asyncio.Future[Any]]) -> None:
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await outlast(tasks)


async def outlast(futures: list[asyncio.Future[Any]]) -> None:
    """Waits for them all whatever happens, and only then passes on a cancellation."""
    cancelled = None
    while not all(future.done() for future in futures):
        try:
            await asyncio.wait(futures)
        except asyncio.CancelledError as error:
            cancelled = error
    for future in futures:
        mark_seen(future)
    if cancelled:
        raise cancelled


def mark_seen(future: asyncio.Future[Any]) -> None:
    """For a task whose outcome may interest nobody. A failure is dropped, but a bug is reported,
    unless it is the very error that is now on its way to the caller."""
    error = None if future.cancelled() else future.exception()
    if error and error is not sys.exception() and not isinstance(error, unexpected.EXPECTED):
        unexpected.report("finish a background task", error)


class SingleFlight(Generic[K, T]):
    """Work for one key is done once however many ask, and goes on if they all leave."""

    def __init__(self) -> None:
        self._flights: dict[K, asyncio.Task[T]] = {}

    def __len__(self) -> int:
        return len(self._flights)

    def __contains__(self, key: K) -> bool:
        return key in self._flights

    def start(self, key: K, work: Callable[[], Coroutine[Any, Any, T]]) -> asyncio.Task[T]:
        flight = self._flights.get(key)
        if flight is None or flight.done():
            flight = self._flights[key] = asyncio.create_task(work())
            flight.add_done_callback(lambda landed: self._land(key, landed))
        return flight

    async def join(self, key: K, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        return await asyncio.shield(self.start(key, work))

    def _land(self, key: K, flight: asyncio.Task[T]) -> None:
        mark_seen(flight)
        if self._flights.get(key) is flight:
            del self._flights[key]
