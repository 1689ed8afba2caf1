"""This module rate-limits one of a store's connections over the link, and warms it up.

The relay sets the rate limit, or *pace* (`protocol/pacing.py`). While the relay has set none, a
ramp sets it (`protocol/ramp.py`). journal/pacing.md has the measurements.
"""

import asyncio
import contextlib
from collections.abc import Callable

from weightrelay.errors import Unavailable
from weightrelay.net.channel import Channel
from weightrelay.protocol.announcements import Padding
from weightrelay.protocol.ramp import FIRST_WINDOW_BYTES, SAMPLE_S, Ramp, Sample
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.tasks import mark_seen
from weightrelay.transfer.tcp import Flight, has_large_buffers, restart_congestion_control

_PADDING = Padding(memoryview(bytes(32 << 10)))
# Slow start needs 10 round trips for the first window, so a link that needs more is already full.
_WARM_UP_ROUND_TRIPS = 12
_LEAST_ROUND_TRIP_S = 0.01  # Below this, slow start is over in a tenth of a second anyway.


class Throttle:
    def __init__(self, connection: Channel) -> None:
        self._connection = connection
        self._pace: float | None = None
        self._ramp: Ramp | None = None
        self._is_sampling = False
        self._warming: asyncio.Task[None] | None = None
        self._has_only_warmed_up = False

    def warm_up(self, is_wanted: Callable[[], bool]) -> None:
        """Sends padding once, so that the first delta need not wait for TCP's slow start.

        The window doubles in each round trip, so its first 9 doublings take most of the time and
        carry few bytes. BBR keeps the window while idle. The padding ends as soon as `is_wanted`
        returns false, and only a host that is set up for a fast link sends any.
        """
        round_trip_s = Flight.of(self._connection.sockets).least_round_trip_s
        if not self._warming and round_trip_s >= _LEAST_ROUND_TRIP_S and has_large_buffers():
            until_s = now_s() + _WARM_UP_ROUND_TRIPS * round_trip_s
            self._warming = asyncio.create_task(self._send_padding(is_wanted, until_s))
            self._warming.add_done_callback(mark_seen)

    def set_pace(self, bytes_per_s: float | None) -> None:
        """Applies the relay's rate limit. With None, the rate ramps up from the last limit."""
        if bytes_per_s is not None:
            self._ramp = None
            self._connection.set_pace(bytes_per_s)
        elif self._pace is not None:
            self._ramp = Ramp(self._pace)
            # Without this, BBR would gain only a quarter in eight round trips.
            restart_congestion_control(self._connection.sockets)
        self._pace = bytes_per_s

    def begin_delta(self) -> None:
        """Restarts BBR so that it won't pause in mid-delta, if a limit makes a restart harmless."""
        self.note_sending()
        if self._pace is not None or self._has_only_warmed_up:
            restart_congestion_control(self._connection.sockets)
        self._has_only_warmed_up = False

    def note_sending(self) -> None:
        """Starts sampling the connection for the ramp, until all sent bytes are acknowledged."""
        if self._pace is None and not self._is_sampling:
            self._sample()

    async def _send_padding(self, is_wanted: Callable[[], bool], until_s: float) -> None:
        with contextlib.suppress(Unavailable):
            for _ in range(FIRST_WINDOW_BYTES // len(_PADDING.data)):
                if now_s() > until_s or not is_wanted():
                    return
                await self._connection.send([_PADDING])
            self._has_only_warmed_up = True

    def _sample(self) -> None:
        flight = Flight.of(self._connection.sockets)
        was_sampling, self._is_sampling = self._is_sampling, False
        if self._pace is not None or not flight.least_round_trip_s:
            return
        self._ramp = self._ramp or Ramp(FIRST_WINDOW_BYTES / flight.least_round_trip_s)
        if was_sampling and flight.is_idle:
            self._ramp.rest()
            return
        counts = flight.delivered_bytes, flight.resent_bytes
        self._ramp.add(Sample(now_s(), *counts, flight.round_trip_s, flight.has_backlog))
        self._connection.set_pace(self._ramp.bytes_per_s)
        self._is_sampling = True
        asyncio.get_running_loop().call_later(SAMPLE_S, self._sample)
