"""This module passes work from the trainer's thread to the publisher's loop, and results back."""

import asyncio
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from functools import partial
from typing import Any, Generic, TypeVar

from weightrelay.errors import BadConfig
from weightrelay.publisher.version import Version
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import Latch

T = TypeVar("T")

_LOCK_WAIT_S = 1.0  # This limits the wait for a future's lock, which the caller may hold.


class Job(Generic[T]):
    """Runs work on the loop, for a thread in which a signal handler may raise at any moment.

    A job can be cancelled whether or not `start` reached the loop, and it shares no lock with the
    loop.
    """

    def __init__(
        self, loop: asyncio.AbstractEventLoop, work: Callable[[], Coroutine[Any, Any, T]]
    ) -> None:
        self._loop, self._work = loop, work
        self._task: asyncio.Task[T] | None = None
        self.ended = Latch()

    def start(self, *on_end: Callable[[asyncio.Task[T]], None]) -> None:
        def begin() -> None:
            self._task = self._loop.create_task(self._work())
            for callback in (*on_end, self._end):
                self._task.add_done_callback(callback)

        try:
            self._loop.call_soon_threadsafe(begin)
        except RuntimeError:  # A signal handler may call `close` at any point of this call.
            raise closed() from None

    def cancel(self) -> None:
        """Cancels the job. This must run on the loop's thread."""
        if self._task:
            self._task.cancel()
        else:
            self.ended.set()

    def run(self) -> T:
        self.start()
        return self.result()

    def result(self) -> T:
        try:
            self.ended.wait()
        except BaseException:  # a KeyboardInterrupt
            if not self._loop.is_closed():  # A signal handler may have called `close`.
                self._loop.call_soon_threadsafe(self.cancel)
            raise
        assert self._task
        return self._task.result()

    def _end(self, task: asyncio.Task[T]) -> None:
        if not task.cancelled():
            # Retrieve the error, since the caller may have left, and asyncio would log it as a bug.
            task.exception()
        self.ended.set()


def closed() -> BadConfig:
    return BadConfig("this publisher is closed: open another")


def pass_on(
    outcome: Future[Version], is_done: threading.Event, task: asyncio.Task[Version]
) -> None:
    """Copies the task's result or error to the caller's future. It does so on a thread that can be
    abandoned, because an interrupted caller may still hold the future's lock."""
    try:
        settle: Callable[[], None] = partial(outcome.set_result, task.result())
    except BaseException as error:
        logger.error("a publish failed: %s", str(error) or "it was interrupted")
        settle = partial(outcome.set_exception, error)
    settling = threading.Thread(target=settle, name="weightrelay-outcome", daemon=True)
    try:
        settling.start()
    except RuntimeError:  # No new thread can be started.
        settle()
    else:
        if is_done.wait(_LOCK_WAIT_S):
            # The future's callbacks must finish before the next version begins, and before the
            # process exits.
            settling.join()
