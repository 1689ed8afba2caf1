"""This module decides whether a relay's NIC is too slow for it to take a share of the link.

Pieces that a relay downloads and can't pass on have to cross the link again. The relay's sibling
can't detect the fault in time, because replies are equally late whichever end is slow. So each
relay counts the bytes that it has sent itself.

A relay that *yields* owns no items. If its NIC is slow, it also cancels its requests, and tells the
other relays not to count on anything that it holds. It still seeds the pieces that they give it,
which shows when its NIC has recovered, at no cost to the link.

A relay that runs only in short bursts yields too. Its kernel would go on downloading, and its
pauses may be too short for its sibling to count it as frozen.
"""

import math
from collections import deque
from collections.abc import Callable
from operator import sub

from weightrelay.codec.piece import Item
from weightrelay.protocol.timing import TIMING

# A NIC is not slow if it sends at this share of the rate at which the relay was downloading.
_ENOUGH_SHARE = 0.75
# In a long transfer a NIC is also slow if it is busy nearly all the time, and still sends fewer
# than this many copies of what the relay downloads. The seeds alone need two copies. The NIC has
# recovered once its rate is higher by this gain.
_LEAST_COPIES, _BUSY_SHARE, _RECOVERY_GAIN = 1.75, 0.8, 1.25
_STARVED_SHARE = 0.5  # A relay is starved if it receives less than this share of the link's rate.
_KEPT_S = TIMING.stall_s - TIMING.deadline_s
# Several rates are kept, because a slow NIC delays requests and so soon slows the downloads too.
_RATES_KEPT = 4
_PAUSES_IN_A_ROW = 2
_SECOND_TICKS, _WINDOW_TICKS = round(1 / TIMING.tick_s), round(TIMING.stall_s / TIMING.tick_s)
_BACKLOG_TICKS = 3 * _SECOND_TICKS


class Yielding:
    def __init__(self) -> None:
        # While the NIC is slow, this is the amount that it failed to send. Sending as much in one
        # second shows that it has recovered.
        self._failed_bytes = math.inf
        self._ticked_at_s, self._pauses = math.inf, 0  # how many ticks in a row have been late
        # Downloads before this time are ignored, as a pause and not the NIC explains their delay.
        self._judged_from_s = -math.inf
        # The relay keeps freezing if it freezes again within `stall_s` of waking. That state ends
        # once it has run for `stall_s` without a freeze.
        self._steady_at_s, self._keeps_freezing = -math.inf, False
        # These are the link's rates at the beginning of the last few versions.
        self._link_bytes_per_s = deque([0.0], maxlen=_RATES_KEPT)
        # This is when the NIC last sent fast enough. Earlier downloads no longer count against it.
        self._quick_at_s = -math.inf
        self._crossed = deque[tuple[float, Item, int]]()  # the downloads of the last `_KEPT_S`
        # For each tick of the last `_KEPT_S`, this says whether copies were waiting to be sent.
        self._was_busy = deque([False], maxlen=round(_KEPT_S / TIMING.tick_s))
        self._backlog_ticks = 0  # consecutive ticks with a backlog
        self._was_hungry = deque[bool](maxlen=_WINDOW_TICKS)
        self._received_bytes = deque[int](maxlen=_WINDOW_TICKS + 1)
        # the running total at each recent tick
        self._sent_bytes = deque([0], maxlen=_WINDOW_TICKS + 1)

    @property
    def is_on(self) -> bool:
        runs_in_bursts = self._keeps_freezing or self._pauses >= _PAUSES_IN_A_ROW
        return self.is_slow or runs_in_bursts

    @property
    def is_slow(self) -> bool:
        return self._failed_bytes < math.inf

    def end(self) -> None:
        self._failed_bytes = math.inf
        self._crossed.clear()

    def note_hunger(self, is_hungry: bool, received_bytes: int, link_bytes_per_s: float) -> None:
        """Stops yielding if the sibling is the slower of the two relays.

        This relay would otherwise never get enough pieces to show a recovery. It is *hungry* at a
        tick if a sibling owes it pieces and it has nothing to send. A sibling that owes nothing is
        waiting for the link, which may have slowed down since this relay last measured it.
        """
        hungry, received = self._was_hungry, self._received_bytes
        hungry.append(is_hungry and self.is_slow)
        received.append(received_bytes)
        due_bytes = _STARVED_SHARE * link_bytes_per_s * TIMING.stall_s
        if sum(hungry) >= _BUSY_SHARE * _WINDOW_TICKS and received[-1] - received[0] < due_bytes:
            hungry.clear()
            self.end()

    def began_version(self, link_bytes_per_s: float) -> None:
        if not self.is_on:
            self._link_bytes_per_s.append(link_bytes_per_s)

    def crossed(self, piece: Item, size_bytes: int, now_s: float) -> None:
        """Records a downloaded piece of a new delta, which the siblings and two seeds will want."""
        self._crossed.append((now_s, piece, size_bytes))

    def tick(
        self,
        now_s: float,
        sent_bytes: int,
        link_bytes_per_s: float,
        copies_due: Callable[[Item], int],
        *,
        has_backlog: bool = False,
    ) -> None:
        """Updates the verdict on this relay's pauses and its NIC. A piece that needs seconds on the
        link is ignored, because a healthy NIC may need as long to send it."""
        gap_s, self._ticked_at_s = now_s - self._ticked_at_s, now_s
        self._pauses = self._pauses + 1 if gap_s > TIMING.deadline_s else 0
        # A sibling may have taken over the pieces that this relay now reads.
        if gap_s > TIMING.link_deadline_s:
            self._keeps_freezing = now_s - gap_s < self._steady_at_s
            self._judged_from_s = self._steady_at_s = now_s + TIMING.stall_s
        elif self._pauses:
            self._judged_from_s = max(self._judged_from_s, now_s)
        self._keeps_freezing &= now_s < self._steady_at_s
        sent, crossed = self._sent_bytes, self._crossed
        sent.append(sent_bytes)
        self._was_busy.append(bool(crossed and copies_due(crossed[-1][1])))
        # This becomes True if an expiring piece has still not reached any other relay.
        is_behind = False
        while crossed and crossed[0][0] < now_s - _KEPT_S:
            at_s, piece, size_bytes = crossed.popleft()
            counts = self._judged_from_s < at_s and size_bytes < 2 * link_bytes_per_s
            is_behind |= counts and copies_due(piece) > 1
        if is_behind and not self.is_slow:
            self._judge_long_transfer()
        owed_bytes = sum(
            size_bytes * copies_due(piece)
            for at_s, piece, size_bytes in crossed
            if max(self._judged_from_s, self._quick_at_s) < at_s < now_s - TIMING.link_deadline_s
            and size_bytes < 2 * link_bytes_per_s
        )
        last_second_bytes = sent_bytes - sent[max(0, len(sent) - 1 - _SECOND_TICKS)]
        enough_bytes = _ENOUGH_SHARE * max(self._link_bytes_per_s)
        is_held_up = has_backlog and self._judged_from_s < now_s and self._quick_at_s < now_s - 1
        self._backlog_ticks = self._backlog_ticks + 1 if is_held_up else 0
        # The relay's requests queue behind the backlog too, so it has downloaded little.
        if self._backlog_ticks >= _BACKLOG_TICKS:
            bytes_per_s = min(link_bytes_per_s, max(self._link_bytes_per_s))
            owed_bytes = max(owed_bytes, int(_STARVED_SHARE * bytes_per_s * TIMING.stall_s))
        if self.is_slow:
            # A backlog rules out a recovery: after a loss, TCP acknowledges many seconds at once.
            if last_second_bytes >= self._failed_bytes and not has_backlog:
                self.end()
        elif last_second_bytes >= enough_bytes:
            self._quick_at_s = now_s
        elif sent_bytes - sent[0] < owed_bytes:
            self._failed_bytes = min(owed_bytes, max(enough_bytes, self._better_bytes_per_s()))

    def _judge_long_transfer(self) -> None:
        sent, was_busy = self._sent_bytes, self._was_busy
        due_bytes = _LEAST_COPIES * sum(size_bytes for *_, size_bytes in self._crossed)
        is_busy = sum(was_busy) >= _BUSY_SHARE * len(was_busy)
        if is_busy and sent[-1] - sent[max(0, len(sent) - 1 - len(was_busy))] < due_bytes:
            self._failed_bytes = min(due_bytes, self._better_bytes_per_s())

    def _better_bytes_per_s(self) -> float:
        """Returns a rate that is clearly higher than that of any of the last few seconds."""
        sent = list(self._sent_bytes)[-3 * _SECOND_TICKS - 1 :]
        return _RECOVERY_GAIN * max(map(sub, sent[_SECOND_TICKS:], sent), default=0) + 1
