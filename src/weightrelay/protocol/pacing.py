"""This module sets the rate limit on the stores' connections to a relay. It does no I/O.

After an idle period, each BBR connection starts at the best rate that it has had. Together those
rates are far more than the link carries, so a router with a short queue drops up to a third of the
packets, and the last pieces wait for retransmissions. Rate limits (*caps*) on the connections
prevent that, if they add up to the link's rate.

That rate needs no setting. Relays tell each other what they receive, and the highest steady total
is the link's measured *capacity*. The measurement may only show how fast the trainer was, so:

1. There is no cap until a store reports congestion, which shows that the link was full.
2. The cap is then just under the capacity. It never goes lower, as BBR detects a slower link.
3. While traffic reaches the cap without congestion, the cap rises, and each rise is twice the last.
4. Random loss, a bad hour or another relay's report may leave the cap far too low. So a cap that
   has kept pieces waiting for 5 s is put on *trial*: it is lifted, to probe the link again. Time in
   which pieces arrive well under the cap doesn't count, since the bottleneck is then elsewhere.
5. The first cap is the least certain, since even a slow sender's bursts can overflow a queue. So
   trials begin after only 2 s, until a trial has found little more capacity.

journal/pacing.md has the measurements.
"""

import math
from collections import deque

from weightrelay.protocol.announcements import MAX_BYTES_PER_S
from weightrelay.protocol.timing import TIMING

# A slower link is not paced. It has too few packets in a tick to be timed, and its router's queue
# is long by comparison.
_LEAST_BYTES_PER_S = 5e6
_STEADY_TICKS, _STEADY_SHARE = 3, 0.85
# While a queue overflows, rates are seldom that steady. The fallback is a mean over more ticks.
_ROUGH_TICKS, _ROUGH_SHARE = 4, 0.5
_MARGIN, _FIRST_RISE, _RISE_GAP_S = 0.99, 0.002, 5.0
_SETTLING_S = _ROUGH_TICKS * TIMING.tick_s
_TOGETHER_S = 2.0  # Congestion and a steady rate this close together belong to the same transfer.
# A trial is long enough for BBR to find any rate. It overflows a router's queue, so it is rare.
_TICKS_BEFORE_TRIAL, _TRIAL_TICKS = round(5 / TIMING.tick_s), round(4 / TIMING.tick_s)
_TICKS_BEFORE_EARLY_TRIAL, _TELLING_GAIN = round(2 / TIMING.tick_s), 1.25
_TRIAL_EVERY_TICKS = round(60 / TIMING.tick_s)  # Trials repeat this often in one long wait.
_REACHED_SHARE = 0.6  # Below this share of the cap, the cap is not what limits the stores.


class Pacing:
    def __init__(self) -> None:
        self.bytes_per_s = math.inf  # the cap for the whole region
        self.capacity_bytes_per_s = 0.0
        self._rates = deque([0.0], maxlen=_STEADY_TICKS)
        self._rough_rates = deque([0.0], maxlen=_ROUGH_TICKS)
        self._rise = _FIRST_RISE
        self._steady_at_s = self._congested_at_s = self._changed_at_s = -math.inf
        self._first_congested_at_s = -math.inf  # when the report came that caused the first cap
        self._own_rates = deque([0.0], maxlen=_STEADY_TICKS)
        self._waiting_ticks = 0
        self._ticks_before_trial = _TICKS_BEFORE_EARLY_TRIAL
        self._untried_bytes_per_s = math.inf  # the cap before this wait's first trial

    @property
    def is_on_trial(self) -> bool:
        return (
            0 < self._waiting_ticks % _TRIAL_EVERY_TICKS - self._ticks_before_trial <= _TRIAL_TICKS
        )

    def is_settled(self, now_s: float) -> bool:
        """Says whether the cap may be applied yet. The first cap often comes from rates that were
        still rising, and once it was applied no higher rate could be measured."""
        return now_s - self._first_congested_at_s >= _SETTLING_S and self.bytes_per_s < math.inf

    def tick_own(
        self, bytes_per_s: float, now_s: float, *, is_waiting: bool, share: float = 0.5
    ) -> None:
        """Records this relay's own rate since the last tick, and counts towards a trial.

        `is_waiting` says whether stores owe this relay pieces, and `share` is the fraction of the
        cap that those stores have.
        """
        self._own_rates.append(bytes_per_s)
        # Without a cap, rates are seldom steady, so take the lowest recent rate.
        if self.is_on_trial:
            least = max(min(self._own_rates), min(self._rates))
            self.capacity_bytes_per_s = max(self.capacity_bytes_per_s, least)
        if self.is_on_trial and self.bytes_per_s < _MARGIN * self.capacity_bytes_per_s:
            self._hold_to_capacity(now_s)
        counts = is_waiting and self.bytes_per_s < math.inf
        if self._waiting_ticks <= self._ticks_before_trial:
            self._untried_bytes_per_s = self.bytes_per_s
        elif not counts and self.bytes_per_s < _TELLING_GAIN * self._untried_bytes_per_s:
            self._ticks_before_trial = _TICKS_BEFORE_TRIAL
        is_held_back = max(self._own_rates) >= _REACHED_SHARE * share * self.bytes_per_s
        if not counts:
            self._waiting_ticks = 0
        elif is_held_back or self.is_on_trial:
            self._waiting_ticks += 1

    def tick(self, bytes_per_s: float, now_s: float) -> None:
        """Records the whole region's rate since the last tick, which is 0 if it is unknown."""
        self._rates.append(min(bytes_per_s, MAX_BYTES_PER_S))
        self._rough_rates.append(self._rates[-1])
        steady, rough = min(self._rates), self._rough_rates
        if steady >= max(_LEAST_BYTES_PER_S, _STEADY_SHARE * max(self._rates)):
            self._saw_steady(steady, now_s)
        elif min(rough) >= max(_LEAST_BYTES_PER_S, _ROUGH_SHARE * max(rough)):
            self._saw_steady(sum(rough) / len(rough), now_s)

    def adopt(self, capacity_bytes_per_s: float, now_s: float) -> None:
        """Adopts another relay's higher measurement, so that all the relays use the same cap."""
        if capacity_bytes_per_s > max(_LEAST_BYTES_PER_S, self.capacity_bytes_per_s):
            self._saw_steady(capacity_bytes_per_s, now_s)

    def congested(self, now_s: float) -> None:
        self._congested_at_s = now_s
        if self.bytes_per_s == math.inf:
            self._first_congested_at_s = now_s
        if now_s - self._steady_at_s < _TOGETHER_S:
            self._hold_to_capacity(now_s)

    def _saw_steady(self, bytes_per_s: float, now_s: float) -> None:
        self.capacity_bytes_per_s = max(self.capacity_bytes_per_s, bytes_per_s)
        self._steady_at_s, is_at_cap = now_s, bytes_per_s > _STEADY_SHARE * self.bytes_per_s
        if now_s - self._congested_at_s < _TOGETHER_S:
            self._hold_to_capacity(now_s)
        elif is_at_cap and now_s - self._changed_at_s > _RISE_GAP_S:
            self.bytes_per_s = min(self.bytes_per_s * (1 + self._rise), 2 * bytes_per_s)
            self._rise, self._changed_at_s = min(2 * self._rise, 1), now_s

    def _hold_to_capacity(self, now_s: float) -> None:
        self.bytes_per_s = _MARGIN * self.capacity_bytes_per_s
        self._rise, self._changed_at_s = _FIRST_RISE, now_s
