"""The few shapes of concurrency that the roles are built from."""

import asyncio
import contextlib
import logging
import os
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Hashable, Iterable
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import Any, Generic, NoReturn, TypeVar

from weightrelay.errors import BadConfig, Unavailable, WeightRelayError
from weightrelay.io import metrics

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)

logger = logging.getLogger("weightrelay")

_MOMENT_S = 5.0


def now_s() -> float:
    """A clock that nobody can set, and that runs on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def core_count() -> int:
    return len(os.sched_getaffinity(0))


def background_pool(threads: int) -> ThreadPoolExecutor:
    """Threads that give way to everything else on the machine."""

    def give_way() -> None:
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 10)

    return ThreadPoolExecutor(threads, initializer=give_way)


async def in_thread(pool: Executor | None, work: Callable[..., T], *args: object) -> T:
    """If cancelled, this still waits for the thread, so nothing writes behind the caller's back."""
    future = asyncio.get_running_loop().run_in_executor(pool, work, *args)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await _outlast([future])
        raise


async def together(*coroutines: Awaitable[object]) -> None:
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


async def each(items: Iterable[T], work: Callable[[T], Awaitable[object]], *, width: int) -> None:
    """Works through `items` in order, `width` at a time."""
    remaining = iter(items)

    async def lane() -> None:
        for item in remaining:
            await work(item)

    await together(*(lane() for _ in range(width)))


async def cancel(tasks: Iterable[asyncio.Future[Any]]) -> None:
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await _outlast(tasks)


async def _outlast(futures: list[asyncio.Future[Any]]) -> None:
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
    if not future.cancelled():
        future.exception()


async def retry(work: Callable[[], Awaitable[T]], timeout_s: float) -> T:
    """Tries again while the answer is Unavailable."""
    deadline_s, pause_s = now_s() + timeout_s, 0.05
    while True:
        try:
            return await work()
        except Unavailable:
            if now_s() + pause_s >= deadline_s:
                raise
        await asyncio.sleep(pause_s)
        pause_s = min(2 * pause_s, 0.5)


class Trouble:
    """Work that goes on failing is logged once for each kind of error, and then when it succeeds.

    `what` is a few fixed words, since it is a metric's label too.
    A node that is out of reach for a moment, as in any restart, is not worth a line.
    """

    def __init__(self, what: str) -> None:
        self._what = what
        self._began_s: float | None = None
        self._said: set[type[Exception]] = set()

    def note(self, error: Exception) -> None:
        metrics.FAILURES.labels(self._what, type(error).__name__).inc()
        self._began_s = self._began_s or now_s()
        is_passing = isinstance(error, Unavailable) and now_s() - self._began_s < _MOMENT_S
        if not (is_passing or type(error) in self._said):
            self._said.add(type(error))
            logger.warning(f"can't {self._what}: %s", error)

    def end(self) -> None:
        if self._said and self._began_s:
            logger.info(f"can {self._what} again, after %.0f s", now_s() - self._began_s)
        self._began_s = None
        self._said.clear()


async def forever(what: str, work: Callable[[], Awaitable[object]]) -> NoReturn:
    """A node's loop. It outlives every failure that it expects."""
    trouble, pause_s = Trouble(what), 0.05
    while True:
        try:
            await work()
        except BadConfig:
            raise
        except (WeightRelayError, OSError) as error:
            trouble.note(error)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, 1.0)
        else:
            trouble.end()
            pause_s = 0.05


class Changes:
    """Wakes whoever waits for a condition to become true."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def announce(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def next(self) -> None:
        await self._event.wait()

    async def until(self, condition: Callable[[], object], timeout_s: float | None = None) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    await self._event.wait()
        return bool(condition())


class SingleFlight(Generic[K, T]):
    """Work for one key is done once however many ask, and goes on if they all leave."""

    def __init__(self) -> None:
        self._flights: dict[K, asyncio.Task[T]] = {}

    def __len__(self) -> int:
        return len(self._flights)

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


class Budget:
    """Bounds the bytes in flight, first come first served. One oversized claim may go alone."""

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._used_bytes = 0
        self._line = asyncio.Lock()
        self._changes = Changes()

    @contextlib.asynccontextmanager
    async def claim(self, size_bytes: int) -> AsyncIterator[None]:
        size_bytes = min(size_bytes, self._limit_bytes)
        async with self._line:
            await self._changes.until(lambda: self._used_bytes + size_bytes <= self._limit_bytes)
            self._used_bytes += size_bytes
        try:
            yield
        finally:
            self._used_bytes -= size_bytes
            self._changes.announce()
