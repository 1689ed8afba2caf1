"""This module ramps up a store's sending rate while its relay has set no rate limit.

BBR doubles its rate in each round trip, and goes on for three more round trips once the link is
full. A router with a short queue then drops about a third of a delta. A ramp lets the rate grow by
only a quarter in each round trip, and holds it at the delivered rate as soon as packets are lost.
The relays meanwhile see the link's steady rate, from which `pacing.py` sets the rate limit.

The ramp ignores growth in the round-trip time, which a busy machine or a link with jitter causes
too. The module does no I/O, and journal/pacing.md has the measurements.
"""

from collections import deque
from typing import NamedTuple

SAMPLE_S = 0.02
# A connection may always send this much in each round trip. Six such connections fill a quarter of
# a link of 10 Gbit/s and 150 ms, and a link inside one site is not limited at all.
FIRST_WINDOW_BYTES = 8 << 20

_GROWTH = 1.25
# Unused allowance is lost, so a limit of exactly the delivered rate would lower that rate. The
# margin is above `_LOST_SHARE`, so that a full link keeps losing enough packets to be seen as full.
_HOLD = 1.03
_RATE_S = 0.05  # A rate is the mean over this long, since acknowledgements come in bunches.
_LOST_SHARE = 0.02  # A healthy link loses a far smaller share of its packets.
# With fewer bytes in flight, a connection has too few packets in a sample to be timed.
_LEAST_WINDOW_BYTES = 512 << 10


class Sample(NamedTuple):
    """A sample holds the kernel's cumulative counters for the connection."""

    at_s: float
    delivered_bytes: int  # including those that wait behind a lost packet
    resent_bytes: int
    round_trip_s: float
    has_backlog: bool = True  # If False, a falling rate only shows that the transfer is ending.

    def rate_since(self, earlier: "Sample") -> float:
        return (self.delivered_bytes - earlier.delivered_bytes) / (self.at_s - earlier.at_s)

    def has_lost_since(self, earlier: "Sample") -> bool:
        delivered_bytes = self.delivered_bytes - earlier.delivered_bytes
        return self.resent_bytes - earlier.resent_bytes > _LOST_SHARE * delivered_bytes


class Ramp:
    def __init__(self, bytes_per_s: float) -> None:
        self.bytes_per_s = bytes_per_s
        self._samples = deque[Sample]()  # These cover the last round trip.

    def rest(self) -> None:
        """Ends a transfer. The next transfer begins at the same rate."""
        self._samples.clear()

    def add(self, last: Sample) -> None:
        samples = self._samples
        samples.append(last)
        while len(samples) > 1 and last.at_s - samples[1].at_s >= max(last.round_trip_s, _RATE_S):
            samples.popleft()
        recent = next((it for it in reversed(samples) if last.at_s - it.at_s >= _RATE_S), None)
        if recent is None:
            return
        # The rate over a whole round trip smooths over gaps from a busy store or retransmissions.
        rate = max(last.rate_since(recent), last.rate_since(samples[0]))
        if not (last.has_lost_since(recent) or last.has_lost_since(samples[0])):
            self.bytes_per_s = max(self.bytes_per_s, _GROWTH * rate)
        elif last.has_backlog and rate * last.round_trip_s >= _LEAST_WINDOW_BYTES:
            self.bytes_per_s = _HOLD * rate
