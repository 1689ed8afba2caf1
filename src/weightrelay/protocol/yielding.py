"""Whether a relay's NIC is too slow for it to take a share of the link.

What a relay downloads and can't pass on has to cross again. Its sibling can't tell it so in time,
since that sees the same late replies from either end. So a relay counts the bytes that it has sent.
One that *yields* owns nothing. If it is slow it also takes back its requests, and tells the others
to count on nothing that it holds. It still seeds what they give it, and that shows when its NIC has
recovered, at no cost to the link.

A relay that runs only in short bursts yields too. Its kernel would go on downloading, and its
pauses may be too short for it to be taken for frozen.
"""

import math
from collections import deque
from collections.abc import Callable

from weightrelay.codec.piece import Item
from weightrelay.protocol.timing import TIMING

# A NIC is not slow if it sends at this share of the rate at which the relay was downloading.
_ENOUGH_SHARE = 0.75
_RATES_KEPT = 4  # A slow NIC holds up requests, and so soon slows the downloads too.
_PAUSES_IN_A_ROW = 2
_SECOND_TICKS, _WINDOW_TICKS = round(1 / TIMING.tick_s), round(TIMING.stall_s / TIMING.tick_s)


class Yielding:
    def __init__(self) -> None:
        # While it yields: what it failed to send. Doing that in a second also shows recovery.
        self._failed_bytes = math.inf
        self._ticked_at_s, self._pauses = math.inf, 0  # how many ticks in a row have been late
        self._judged_from_s = -math.inf  # A pause, and not its NIC, explains what crossed before.
        # It keeps freezing if it does so again before it has run for `stall_s`, and until it has.
        self._steady_at_s, self._keeps_freezing = -math.inf, False
        self._link_bytes_per_s = deque([0.0], maxlen=_RATES_KEPT)  # at the last few versions
        self._crossed = deque[tuple[float, Item, int]]()  # in the last `stall_s`
        self._sent_bytes = deque([0], maxlen=_WINDOW_TICKS + 1)  # in all, by each of its ticks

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

    def began_version(self, link_bytes_per_s: float) -> None:
        if not self.is_on:
            self._link_bytes_per_s.append(link_bytes_per_s)

    def crossed(self, piece: Item, size_bytes: int, now_s: float) -> None:
        """A piece of a new delta, which the other relays and two workers will ask for."""
        self._crossed.append((now_s, piece, size_bytes))

    def tick(
        self,
        now_s: float,
        sent_bytes: int,
        link_bytes_per_s: float,
        copies_due: Callable[[Item], int],
    ) -> None:
        """A piece that needs seconds on the link doesn't count: a sound NIC may need as long."""
        gap_s, self._ticked_at_s = now_s - self._ticked_at_s, now_s
        self._pauses = self._pauses + 1 if gap_s > TIMING.deadline_s else 0
        if gap_s > TIMING.link_deadline_s:  # Another may have taken over what it now reads.
            self._keeps_freezing = now_s - gap_s < self._steady_at_s
            self._judged_from_s = self._steady_at_s = now_s + TIMING.stall_s
        elif self._pauses:
            self._judged_from_s = max(self._judged_from_s, now_s)
        self._keeps_freezing &= now_s < self._steady_at_s
        sent, crossed = self._sent_bytes, self._crossed
        sent.append(sent_bytes)
        while crossed and crossed[0][0] < now_s - TIMING.stall_s + TIMING.deadline_s:
            crossed.popleft()
        owed_bytes = sum(
            size_bytes * copies_due(piece)
            for at_s, piece, size_bytes in crossed
            if self._judged_from_s < at_s < now_s - TIMING.link_deadline_s
            and size_bytes < 2 * link_bytes_per_s
        )
        last_second_bytes = sent_bytes - sent[max(0, len(sent) - 1 - _SECOND_TICKS)]
        enough_bytes = min(_ENOUGH_SHARE * max(self._link_bytes_per_s), self._failed_bytes)
        if last_second_bytes >= enough_bytes:
            self.end()
        elif sent_bytes - sent[0] < owed_bytes and self._failed_bytes == math.inf:
            self._failed_bytes = owed_bytes
