"""How much to ask for at once over a link, and how fast to take it. See journal/link.md."""

import math
import statistics
from collections import deque

# Of what a round trip holds. The excess waits in the link's queue, which usually takes one more.
_GAIN, _GROWING_GAIN = 1.4, 2.5
_GROWTH = 1.25  # A rate that has just risen by this much has not found the link full.
_COLLAPSE = 3
_SLACK_S, _SHORTEST_WAIT_S = 0.01, 0.05  # for a busy machine at either end
_LEAST_BYTES, _MOST_BYTES = 32 << 10, 1 << 30
_SHORTEST_ROUND_S, _LONGEST_ROUND_S = 0.1, 1.0
_ROUND_TRIP_LIFE_S = 20.0
_BURST_S = 0.05
# Of TLS, TCP, IP and Ethernet, in packets of 1500 bytes.
_WIRE_BITS_PER_BYTE = 8 * 1.05


class Meter:
    """The rate of arrivals, in the middle one of the last three rounds.

    Not the best: after a lost packet, several rounds' bytes are handed over at once. It falls only
    on the evidence of rounds that had work throughout, so it comes through any rest whole.
    """

    def __init__(self) -> None:
        self.owed_bytes = 0  # asked for, and yet to arrive
        self.bytes_per_s = 0.0
        self.rounds = 0
        self._is_growing = False
        self._latest_bytes_per_s = 0.0
        self._rates = deque[float](maxlen=3)
        self._began_s: float | None = None
        self._round_bytes = 0
        self._rested = False
        self._blind_until_s = -math.inf

    @property
    def hoped_bytes_per_s(self) -> float:
        """What to make room for. While the rate is rising, the middle round is out of date."""
        if self._is_growing:
            return _GROWING_GAIN * self._latest_bytes_per_s
        return _GAIN * self.bytes_per_s

    def settle(self, size_bytes: int) -> None:
        self.owed_bytes -= size_bytes
        self._rested |= not self.owed_bytes

    def arrived(self, size_bytes: int, now_s: float, round_s: float) -> None:
        if now_s < self._blind_until_s:
            return
        if self._began_s is None:
            self._began_s = now_s
        elif (elapsed_s := now_s - self._began_s) >= round_s:
            self._end_round(self._round_bytes / elapsed_s)
            self._began_s = now_s
        self._round_bytes += size_bytes

    def look_away(self, until_s: float) -> None:
        """After a pause in reading. What piled up meanwhile says nothing of the link."""
        self._blind_until_s, self._began_s, self._round_bytes = until_s, None, 0

    def forget(self) -> None:
        self._rates.clear()
        self.bytes_per_s, self.rounds = 0.0, 0

    def _end_round(self, bytes_per_s: float) -> None:
        self.rounds += 1
        before = self.bytes_per_s
        if not self._rested or bytes_per_s > before:
            self._rates.append(bytes_per_s)
            self.bytes_per_s = statistics.median_low(self._rates)
        self._is_growing = min(bytes_per_s, self.bytes_per_s) > _GROWTH * before
        self._latest_bytes_per_s = bytes_per_s
        self._round_bytes, self._rested = 0, False


class Window:
    """A little more than the link has lately brought in a round trip.

    If others fill the link's queue, the round trip grows and such a window would starve. So when
    the rate collapses, nothing more is asked for until a request can be timed alone.
    """

    def __init__(self) -> None:
        self.meter = Meter()
        self._round_trip_s = _SHORTEST_ROUND_S
        self._timed_at_s = -math.inf
        self._best_bytes_per_s = 0.0  # since it was timed
        self._has_collapsed = False

    @property
    def round_s(self) -> float:
        return max(self._round_trip_s, _SHORTEST_ROUND_S)

    @property
    def carried_bytes(self) -> float:
        return self.meter.bytes_per_s * self._wait_s

    @property
    def limit_bytes(self) -> int:
        rate = self._best_bytes_per_s if self._has_collapsed else self.meter.hoped_bytes_per_s
        return int(min(max(rate * self._wait_s, _LEAST_BYTES), _MOST_BYTES))

    @property
    def is_draining(self) -> bool:
        return self._has_collapsed and self.meter.owed_bytes > 0

    @property
    def has_room(self) -> bool:
        return self.meter.owed_bytes < self.limit_bytes and not self.is_draining

    def answered(self, delay_s: float, now_s: float) -> None:
        """A request with no other ahead of it on its connection was answered after this long."""
        is_stale = self._has_collapsed or now_s - self._timed_at_s > _ROUND_TRIP_LIFE_S
        if is_stale or delay_s < self._round_trip_s:
            self._round_trip_s, self._timed_at_s = min(delay_s, _LONGEST_ROUND_S), now_s
            self._best_bytes_per_s, self._has_collapsed = self.meter.bytes_per_s, False

    def arrived(self, size_bytes: int, now_s: float) -> None:
        self.meter.arrived(size_bytes, now_s, self.round_s)
        self._best_bytes_per_s = max(self._best_bytes_per_s, self.meter.bytes_per_s)
        self._has_collapsed |= _COLLAPSE * self.meter.bytes_per_s < self._best_bytes_per_s

    @property
    def _wait_s(self) -> float:
        return max(self._round_trip_s + _SLACK_S, _SHORTEST_WAIT_S)


class RateLimit:
    """One relay's equal share of its region's limit, headers included."""

    def __init__(self, region_bits_per_s: float, relays: int) -> None:
        self.relays = relays  # those that may be crossing, this one among them
        self._bits_per_s = region_bits_per_s
        self._paid_until_s = -math.inf

    def spend(self, size_bytes: int, now_s: float) -> float:
        """How long to wait before reading more."""
        cost_s = size_bytes * _WIRE_BITS_PER_BYTE * self.relays / self._bits_per_s
        self._paid_until_s = max(self._paid_until_s, now_s - _BURST_S) + cost_s
        return max(0.0, self._paid_until_s - now_s)
