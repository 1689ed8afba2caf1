"""How much to ask for at once on a connection, and how fast to take it. See journal/link.md."""

import math
from collections import deque

# The window must never be what holds TCP back, even when queues have tripled the round trip.
_GAIN = 3
_LEAST_BYTES = 128 << 10
_MOST_BYTES = 128 << 20
_SHORTEST_ROUND_S, _LONGEST_ROUND_S = 0.1, 1.0
_ROUNDS_REMEMBERED = 8
_BURST_S = 0.05
# Of TLS, TCP, IP and Ethernet, in packets of 1500 bytes.
_WIRE_BITS_PER_BYTE = 8 * 1.05


class Window:
    """A few times what the connection has lately carried in a round trip.

    It shrinks only on the evidence of a connection that had work all the time, so it comes through
    any rest whole.
    """

    def __init__(self) -> None:
        self.owed_bytes = 0  # asked for, and yet to arrive
        self.carried_bytes = 0.0  # in the best of the last few rounds
        self._round_trip_s = math.inf
        self._rounds: deque[float] = deque(maxlen=_ROUNDS_REMEMBERED)
        self._began_s: float | None = None
        self._round_bytes = 0
        self._rested = False
        self._blind_until_s = -math.inf

    @property
    def limit_bytes(self) -> int:
        return int(min(max(_GAIN * self.carried_bytes, _LEAST_BYTES), _MOST_BYTES))

    @property
    def has_room(self) -> bool:
        return self.owed_bytes < self.limit_bytes

    def ask(self, size_bytes: int) -> None:
        self.owed_bytes += size_bytes

    def settle(self, size_bytes: int) -> None:
        self.owed_bytes -= size_bytes
        self._rested |= not self.owed_bytes

    def answered(self, delay_s: float) -> None:
        """A reply began this long after its request."""
        self._round_trip_s = min(self._round_trip_s, delay_s)

    def arrived(self, size_bytes: int, now_s: float) -> None:
        if now_s < self._blind_until_s:
            return
        if self._began_s is None:
            self._began_s = now_s
        elif (elapsed_s := now_s - self._began_s) >= self._round_s:
            self._end_round(elapsed_s)
            self._began_s = now_s
        self._round_bytes += size_bytes

    def resume(self, now_s: float) -> None:
        """After a pause in reading. What piled up meanwhile says nothing of the link."""
        self._blind_until_s = now_s + self._round_s
        self._began_s, self._round_bytes = None, 0

    def forget(self) -> None:
        """The connection was lost, and the next one starts slowly."""
        self._rounds.clear()
        self.carried_bytes = 0.0

    @property
    def _round_s(self) -> float:
        return min(max(self._round_trip_s, _SHORTEST_ROUND_S), _LONGEST_ROUND_S)

    def _end_round(self, elapsed_s: float) -> None:
        carried_bytes = self._round_bytes * self._round_s / elapsed_s
        if not self._rested or carried_bytes > self.carried_bytes:
            self._rounds.append(carried_bytes)
            self.carried_bytes = max(self._rounds)
        self._round_bytes, self._rested = 0, False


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
