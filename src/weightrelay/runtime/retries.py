"""Work that may fail: trying it again, and saying so without flooding the log."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn, TypeVar

from weightrelay.errors import BadConfig, Unavailable
from weightrelay.runtime import metrics, unexpected
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger

T = TypeVar("T")


_MOMENT_S = 5.0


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

    def note_respite(self, lasted_s: float) -> None:
        """Work that ends only by failing has gone well for this long."""
        if lasted_s > _MOMENT_S and not self._said:
            self._began_s = None

    def end(self) -> None:
        if self._said and self._began_s:
            logger.info(f"can {self._what} again, after %.0f s", now_s() - self._began_s)
        self._began_s = None
        self._said.clear()


async def forever(
    what: str, work: Callable[[], Awaitable[object]], trouble: Trouble | None = None
) -> NoReturn:
    """Runs one of a node's loops, and starts it again with backoff after any error.

    Only two things end it: a cancellation of its own task, and BadConfig, which is about this host
    and which no reply is ever turned into (`net/refusals.py`).
    """
    trouble, pause_s, task = trouble or Trouble(what), 0.05, asyncio.current_task()
    assert task is not None
    while True:
        try:
            await work()
        except BadConfig:
            raise
        except unexpected.EXPECTED as error:
            trouble.note(error)
        except asyncio.CancelledError as error:
            if task.cancelling():
                raise
            unexpected.report(what, error)  # It has leaked from another task that `work` awaited.
        except Exception as error:
            unexpected.report(what, error)
        else:
            trouble.end()
            pause_s = 0.05
            continue
        if task.cancelling():  # The error came from cleaning up, and replaced the cancellation.
            raise asyncio.CancelledError
        await asyncio.sleep(pause_s)
        pause_s = min(2 * pause_s, 1.0)
