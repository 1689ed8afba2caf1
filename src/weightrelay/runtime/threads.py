"""Work that would block the event loop."""

import asyncio
import contextlib
import os
import queue
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import Any, Self, TypeVar

from weightrelay.runtime.host import cpu_quotas
from weightrelay.runtime.tasks import outlast

T = TypeVar("T")

_INLINE_BYTES = 512 << 10  # Hashing or copying less than this is quicker than waking a thread.


class Latch:
    """An Event for one waiter, in whose thread a signal's handler may raise at any moment. That can
    leave the lock of an Event or a Future held, and then whoever sets it would wait for ever."""

    def __init__(self) -> None:
        self._is_set = False
        self._wakeups = queue.SimpleQueue[None]()

    def is_set(self) -> bool:
        return self._is_set

    def set(self) -> None:
        self._is_set = True
        self._wakeups.put(None)

    def wait(self) -> None:
        while not self._is_set:
            self._wakeups.put(self._wakeups.get())  # A handler may wait within a wait.


def core_count() -> int:
    return min([len(os.sched_getaffinity(0)), *cpu_quotas()])


def background_pool(threads: int) -> ThreadPoolExecutor:
    """Threads that give way to everything else on the machine."""

    def give_way() -> None:
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 10)

    return ThreadPoolExecutor(threads, initializer=give_way)


def run_apart(work: Coroutine[Any, Any, T]) -> T:
    """`asyncio.run` on a thread of its own. The caller's may have a loop, as a notebook's has."""
    runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
    loop = runner.get_loop()
    task = loop.create_task(work)

    def run() -> T:
        with runner:
            return loop.run_until_complete(task)

    with ThreadPoolExecutor(1) as pool:
        try:
            return pool.submit(run).result()
        finally:  # The caller may have been interrupted.
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(task.cancel)


async def in_thread(pool: Executor | None, work: Callable[..., T], *args: object) -> T:
    """If cancelled, this still waits for the thread, so nothing writes behind the caller's back."""
    future = asyncio.get_running_loop().run_in_executor(pool, work, *args)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await outlast([future])
        raise


async def in_thread_if_large(
    size_bytes: int, pool: Executor | None, work: Callable[..., T], *args: object
) -> T:
    """For work that goes once or twice through so many bytes of memory."""
    return await in_thread(pool, work, *args) if size_bytes > _INLINE_BYTES else work(*args)


class DaemonThread:
    """For reads that may never return, as on a hung mount. Neither a cancelled caller nor the
    process's exit waits for one, as they would for a pool's thread."""

    def __init__(self) -> None:
        self._jobs = queue.SimpleQueue[Callable[[], None] | None]()
        self._is_running = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._jobs.put(None)

    async def call(self, work: Callable[..., T], *args: object) -> T:
        outcome = Future[T]()
        outcome.set_running_or_notify_cancel()

        def run() -> None:
            try:
                outcome.set_result(work(*args))
            except Exception as error:
                outcome.set_exception(error)

        if self._start():
            self._jobs.put(run)
        else:
            run()
        return await asyncio.wrap_future(outcome)

    def _start(self) -> bool:
        """If no thread is to be had just now, that must not end the caller's loop."""
        if not self._is_running:
            with contextlib.suppress(RuntimeError):
                threading.Thread(target=self._serve, daemon=True).start()
                self._is_running = True
        return self._is_running

    def _serve(self) -> None:
        while job := self._jobs.get():
            job()
