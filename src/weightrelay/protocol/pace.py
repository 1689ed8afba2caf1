"""How fast a node's sources have lately been, from which the scheduler sets its limits."""

import math
from bisect import bisect_left
from collections import deque
from itertools import accumulate

# A source is making progress as long as it is at most this many times slower than is usual.
SLOWDOWN = 6
# The usual pace is that of this many recent replies.
_PACE_REPLIES = 16
# However slow the link is, the stores may owe a relay this many replies in all.
_LEAST_WINDOW = 4
# If a window holds this much, one connection may be the limit, with Linux's default buffers.
_FAST_WINDOW_BYTES = 16_000_000
# A slow link may let a first burst through at once, so a young count is scaled by at most this.
_MOST_SCALE = 8


class Pace:
    """The seconds that a byte has lately taken to come from one source.

    It is the median over bytes. A mean would let one slow source set the pace that it is held to.
    """

    def __init__(self) -> None:
        self._replies = deque[tuple[float, int]](maxlen=_PACE_REPLIES)
        self._s_per_byte = math.inf
        self._reply_bytes = math.inf

    def add(self, size_bytes: int, took_s: float) -> None:
        if size_bytes:
            self._replies.append((took_s / size_bytes, size_bytes))
            paces, sizes = zip(*sorted(self._replies), strict=True)
            middle = bisect_left(list(accumulate(sizes)), sum(sizes) / 2)
            self._s_per_byte, self._reply_bytes = paces[middle], sizes[middle]

    def samples_wanted(self, long_s: float) -> int:
        """A lone reply that was not long may have been all round trip. Only replies that follow
        each other closely then show the pace."""
        if not self._replies:
            return 1
        return _LEAST_WINDOW if len(self._replies) == 1 and self._usual_reply_s < long_s else 0

    @property
    def _usual_reply_s(self) -> float:
        return self._reply_bytes * self._s_per_byte

    @property
    def usual_allowance_s(self) -> float:
        return SLOWDOWN * self._usual_reply_s

    def allowance_s(self, size_bytes: int) -> float:
        """How long this many bytes may take. Before any have been timed, there is no limit."""
        return SLOWDOWN * max(size_bytes, 1) * self._s_per_byte


class Window:
    """The stores may owe as many replies in all as they have just sent. That is counted and not
    timed, because the replies that waited for a lost packet arrive all at once.

    A count needs five round trips to grow from four replies to what fills a fast link. So if a
    transfer is younger than the window and already fast, its count is scaled to the whole duration.
    """

    def __init__(self, duration_s: float) -> None:
        self._duration_s = duration_s
        self._replies = deque[tuple[float, int]]()
        self._size_bytes = 0
        self._began_at_s = -math.inf

    def begin(self, now_s: float) -> None:
        """The stores owed nothing until now."""
        self._expire(now_s)
        if not self._replies:
            self._began_at_s = now_s

    def add(self, size_bytes: int, now_s: float) -> None:
        self._replies.append((now_s, size_bytes))
        self._size_bytes += size_bytes

    def size(self, now_s: float) -> int:
        scale = self._scale(now_s) if self.is_fast(now_s) else 1
        return max(int(len(self._replies) * scale), _LEAST_WINDOW)

    def is_fast(self, now_s: float) -> bool:
        self._expire(now_s)
        return self._size_bytes * self._scale(now_s) >= _FAST_WINDOW_BYTES

    def _scale(self, now_s: float) -> float:
        age_s = now_s - self._began_at_s
        return min(self._duration_s / age_s, _MOST_SCALE) if 0 < age_s < self._duration_s else 1

    def _expire(self, now_s: float) -> None:
        while self._replies and self._replies[0][0] < now_s - self._duration_s:
            self._size_bytes -= self._replies.popleft()[1]
