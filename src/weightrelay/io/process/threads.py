"""Work that would block the event loop."""

import asyncio
import contextlib
import os
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import TypeVar

from weightrelay.io.process.tasks import outlast

T = TypeVar("T")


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
        await outlast([future])
        raise


async def in_daemon_thread(work: Callable[..., T], *args: object) -> T:
    """For a read that may never return, as on a hung mount. Neither a cancelled caller nor the
    process's exit waits for it, as they would for a pool's thread."""
    outcome = Future[T]()
    outcome.set_running_or_notify_cancel()

    def run() -> None:
        try:
            outcome.set_result(work(*args))
        except Exception as error:
            outcome.set_exception(error)

    try:
        threading.Thread(target=run, daemon=True).start()
    except RuntimeError:  # No thread is to be had just now, which must not end the caller's loop.
        run()
    return await asyncio.wrap_future(outcome)
