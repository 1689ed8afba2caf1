"""Hands work from the trainer's thread to the publisher's loop, and its outcome back."""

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

_LOCK_WAIT_S = 1.0  # for the lock of a future that the caller has


class Job(Generic[T]):
    """Work on the loop, for a thread in which a signal's handler may raise at any moment.

    It can be cancelled whether or not `start` got as far as the loop, and shares no lock with it.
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
        except RuntimeError:  # A signal's handler has called `close`, at any point of this call.
            raise closed() from None

    def cancel(self) -> None:
        """On the loop."""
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
            if not self._loop.is_closed():  # A signal's handler may have called `close`.
                self._loop.call_soon_threadsafe(self.cancel)
            raise
        assert self._task
        return self._task.result()

    def _end(self, task: asyncio.Task[T]) -> None:
        if not task.cancelled():
            task.exception()  # The caller may have left, and asyncio would log it as a bug.
        self.ended.set()


def closed() -> BadConfig:
    return BadConfig("this publisher is closed: open another")


def pass_on(
    outcome: Future[Version], is_done: threading.Event, task: asyncio.Task[Version]
) -> None:
    """On a thread that can be left behind, as an interrupted caller may hold the future's lock."""
    try:
        settle: Callable[[], None] = partial(outcome.set_result, task.result())
    except BaseException as error:
        logger.error("a publish failed: %s", str(error) or "it was interrupted")
        settle = partial(outcome.set_exception, error)
    settling = threading.Thread(target=settle, name="weightrelay-outcome", daemon=True)
    try:
        settling.start()
    except RuntimeError:  # No thread is to be had.
        settle()
    else:
        if is_done.wait(_LOCK_WAIT_S):
            settling.join()  # The future's callbacks end before the next version, and the exit.
