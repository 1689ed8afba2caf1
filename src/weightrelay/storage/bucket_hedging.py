"""This module hedges a request to the bucket: it sends a second if the first seems stalled.

A version waits for thousands of requests, so the slowest of them sets its latency. Two limits keep
hedging from adding to the load of a bucket that is merely slow: the delay follows the recent
latency, and earlier answers earn the budget for each hedge. See journal/bucket-latency.md.
"""

import statistics
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Executor, Future, wait
from typing import TypeVar

T = TypeVar("T")

_MIN_DELAY_S = 2.0  # Amazon advises this for small requests.
_DELAY_IN_MEDIANS = 3
_LATENCIES_KEPT = 32
_ANSWERS_PER_HEDGE = 20
_MAX_SAVED_HEDGES = 4


class Hedger:
    """Hedges one kind of request. Every method may be called from any thread."""

    def __init__(self, pool: Executor, min_delay_s: float = _MIN_DELAY_S) -> None:
        self._pool = pool
        self._min_delay_s = min_delay_s
        self._lock = threading.Lock()
        self._latencies_s = deque[float](maxlen=_LATENCIES_KEPT)
        self._credit = _MAX_SAVED_HEDGES * _ANSWERS_PER_HEDGE  # The unit is one answer.

    def call(self, request: Callable[[], T]) -> T:
        """Returns the first answer to `request`, which must be safe to repeat and to finish late.

        FileNotFoundError counts as an answer. Any other error counts only if the first request
        raises it, so a hedge never causes a failure or delays one.
        """
        began_s = time.monotonic()
        first = self._pool.submit(request)
        if not wait([first], self.delay_s()).done and self._pay_for_hedge():
            second = self._pool.submit(request)
            wait([first, second], return_when=FIRST_COMPLETED)
            if _is_answered(second):
                first = second
        wait([first])
        if _is_answered(first):
            self.note_answer(time.monotonic() - began_s)
        return first.result()

    def delay_s(self) -> float:
        with self._lock:
            median_s = statistics.median_low(self._latencies_s or [0.0])
        return max(self._min_delay_s, _DELAY_IN_MEDIANS * median_s)

    def note_answer(self, latency_s: float) -> None:
        with self._lock:
            self._latencies_s.append(latency_s)
            self._credit = min(self._credit + 1, _MAX_SAVED_HEDGES * _ANSWERS_PER_HEDGE)

    def _pay_for_hedge(self) -> bool:
        with self._lock:
            if self._credit < _ANSWERS_PER_HEDGE:
                return False
            self._credit -= _ANSWERS_PER_HEDGE
            return True


def _is_answered(future: Future[T]) -> bool:
    return future.done() and isinstance(future.exception(), FileNotFoundError | None)
