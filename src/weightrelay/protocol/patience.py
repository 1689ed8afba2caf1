"""How long to wait for a node that looks healthy, and may be holding pieces back.

A timeout for each request is not enough: a hostile relay would answer each just in time. So `Debt`
judges a relay's sibling, and `Paces` any node's sources, across requests. journal/security.md has
the attacks and the figures. `RightOfWay` bounds another wait: a keyframe's for the deltas.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

# A sibling may be this many times slower than our own crossings: flows share a link unevenly.
_SLOWER = 4
# How long a sibling that ran out of time is passed over.
_PASSED_OVER_S = 10.0
_NOTICE_S = 0.5
_RATE_MEMORY_S = 10.0
# Until a relay has crossed. Low, so that one with an empty disk keeps copying from its sibling.
_ASSUMED_BYTES_PER_S = 8e6
_DELAY_HALF_LIFE_S = 1.0
# A delta's pieces come as they are coded. A gap shorter than this is not its end.
_DELTA_GAP_S = 0.4


class LinkRate:
    """The pace of a relay's own crossings, over their last few seconds."""

    def __init__(self) -> None:
        self._bytes = self._busy_s = 0.0

    def add(self, size_bytes: int, busy_s: float) -> None:
        """`busy_s` is how long the relay has been crossing since the last call."""
        kept = min(1.0, _RATE_MEMORY_S / self._busy_s) if self._busy_s else 1.0
        self._bytes = self._bytes * kept + size_bytes
        self._busy_s = self._busy_s * kept + busy_s

    def allowance_s(self, size_bytes: int) -> float:
        """What a sibling may take to bring this much over the same link."""
        s_per_byte = self._busy_s / self._bytes if self._bytes else 1 / _ASSUMED_BYTES_PER_S
        return _SLOWER * size_bytes * s_per_byte


class Debt:
    """The time for which a sibling has kept a relay idle, less what its deliveries were worth.

    Time counts only while the relay has no crossing of its own to wait for. On a link that is
    merely slow it has, and the slower those are, the more the sibling is allowed.
    """

    def __init__(self, rate: LinkRate, grace_s: float) -> None:
        self._rate = rate
        self._grace_s = grace_s
        self._owed_s = 0.0
        self._passed_over_s = 0.0

    @property
    def is_overdue(self) -> bool:
        return self._passed_over_s > 0

    @property
    def stays_overdue(self) -> bool:
        """For long enough to act on."""
        return self._passed_over_s > _NOTICE_S

    def wait(self, elapsed_s: float, awaited_bytes: int) -> None:
        self._owed_s += elapsed_s
        if self._owed_s > self._grace_s + self._rate.allowance_s(awaited_bytes):
            self._owed_s, self._passed_over_s = 0.0, _PASSED_OVER_S

    def rest(self, elapsed_s: float) -> None:
        self._owed_s = max(0.0, self._owed_s - elapsed_s)
        self._passed_over_s = max(0.0, self._passed_over_s - elapsed_s)

    def deliver(self, size_bytes: int) -> None:
        self._owed_s = max(0.0, self._owed_s - self._rate.allowance_s(size_bytes))


class RightOfWay:
    """Whether deltas have the link, so that a keyframe must wait.

    Not for ever, though: a region that has nothing gains nothing from deltas. After `patience_s`
    without a break, the keyframe moves on by one piece.
    """

    def __init__(self, patience_s: float) -> None:
        self.open_deltas = 0
        self._patience_s = patience_s
        self._taken_at_s = self._free_at_s = -math.inf

    def is_taken(self, now_s: float) -> bool:
        return self._is_wanted(now_s) and now_s - self._taken_at_s < self._patience_s

    def begin_delta(self, now_s: float) -> None:
        if not self._is_wanted(now_s):
            self._taken_at_s = now_s
        self.open_deltas += 1

    def end_delta(self, now_s: float) -> None:
        self.open_deltas -= 1
        self._free_at_s = now_s + _DELTA_GAP_S

    def keyframe_moved(self, now_s: float) -> None:
        self._taken_at_s = now_s

    def _is_wanted(self, now_s: float) -> bool:
        return self.open_deltas > 0 or now_s < self._free_at_s


@dataclass(slots=True)
class _Pace:
    delay_s: float = 0.0
    at_s: float = 0.0
    open_requests: int = 0

    def faded_s(self, now_s: float) -> float:
        return float(self.delay_s * 0.5 ** ((now_s - self.at_s) / _DELAY_HALF_LIFE_S))


class Paces:
    """Ranks sources by their worst recent delay, times the requests that they have open.

    A delay fades, so a source that was slow is tried again within seconds, by a request or two.
    """

    def __init__(self) -> None:
        self._paces = defaultdict[str, _Pace](_Pace)

    def cost(self, address: str, now_s: float) -> float:
        pace = self._paces[address]
        return (pace.faded_s(now_s) + 0.001) * (pace.open_requests + 1)

    def begin(self, address: str) -> None:
        self._paces[address].open_requests += 1

    def end(self, address: str, delay_s: float, now_s: float) -> None:
        pace = self._paces[address]
        pace.delay_s, pace.at_s = max(delay_s, pace.faded_s(now_s)), now_s
        pace.open_requests -= 1
