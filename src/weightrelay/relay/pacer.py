"""This module measures the link's rate with the other relays, and rate-limits each store.

`protocol/pacing.py` decides the total rate limit, which is called the *pace*.
"""

import math

from weightrelay.protocol.announcements import Congested, Intake, LinkNews, Pace, WindowFull
from weightrelay.protocol.crossing import Crossing
from weightrelay.protocol.pacing import Pacing
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.transfer.fetcher import Fetcher
from weightrelay.transfer.tcp import Counts, warn_if_small
from weightrelay.transfer.uploader import Uploader

_IDLE_BYTES = 256 << 10  # A tick with less traffic than this isn't reported to the siblings.


class Pacer:
    def __init__(self, fetcher: Fetcher[None], crossing: Crossing, for_siblings: Uploader) -> None:
        self._fetcher, self._crossing, self._for_siblings = fetcher, crossing, for_siblings
        self._pacing = Pacing()
        self._said_bytes = 0  # This is the total received over the link, as of the last tick.
        self._ticked_at_s, self._woke_at_s = now_s(), -math.inf
        # This is the time of the last count of the region's traffic, and this relay's total by
        # then.
        self._counted = now_s(), 0
        # These stores have reported a full receive window since this relay's last pause.
        self._full_since_pause = set[str]()
        self._intakes: dict[str, int] = {}  # This is the total that each sibling last reported.
        # This is how much of each total is new since the last count.
        self._news: dict[str, int] = {}
        # This is the last pace sent on each connection to a store.
        self._told: dict[object, Pace] = {}

    def hear(self, source: str, news: LinkNews) -> None:
        is_store = any(store.name == source for store in self._crossing.stores)
        if isinstance(news, Intake):
            new_bytes = max(0, news.received_bytes - self._intakes.get(source, 0))
            self._intakes[source], self._news[source] = news.received_bytes, new_bytes
            self._pacing.adopt(news.capacity_bytes_per_s, now_s())
            self._count()
        elif isinstance(news, WindowFull):
            # A pause of this relay fills a buffer of any size, and a store may report that as late
            # as the next version.
            may_be_late = self._woke_at_s > -math.inf and source not in self._full_since_pause
            self._full_since_pause.add(source)
            if not (may_be_late or self._was_lately_paused()):
                warn_if_small("tcp_rmem")
        else:
            self._pacing.congested(now_s())
            # Tell the siblings, or only this relay would slow down, and they would take its share.
            if is_store:
                self._for_siblings.tell_all(Congested())

    def tick(self) -> None:
        before_bytes, self._said_bytes = self._said_bytes, self._received_bytes()
        before_s, self._ticked_at_s = self._ticked_at_s, now_s()
        if self._ticked_at_s - before_s > TIMING.deadline_s:
            self._woke_at_s = self._ticked_at_s
            self._full_since_pause.clear()
        new_bytes = self._said_bytes - before_bytes
        shares = self._crossing.shares()
        owing = [shares[store.name] for store in self._crossing.stores if store.owes_pieces]
        self._pacing.tick_own(
            new_bytes / max(self._ticked_at_s - before_s, TIMING.tick_s),
            self._ticked_at_s,
            is_waiting=bool(owing),
            share=sum(owing),
        )
        if new_bytes > _IDLE_BYTES:
            capacity = round(self._pacing.capacity_bytes_per_s)
            self._for_siblings.tell_all(Intake(self._said_bytes, capacity))
        self._count()
        self.share_out()

    def _was_lately_paused(self) -> bool:
        has_just_woken = now_s() - self._ticked_at_s > TIMING.deadline_s
        return has_just_woken or now_s() - self._woke_at_s < TIMING.disconnect_s

    def _received_bytes(self) -> int:
        names = (store.name for store in self._crossing.stores)
        return Counts.of(
            it for name in names for it in self._fetcher.sockets_to(name)
        ).received_bytes

    def _count(self) -> None:
        """Measures the region's rate once every busy sibling has reported, so counts align."""
        (then, before_bytes), now = self._counted, now_s()
        if now - then > TIMING.tick_s / 2 and self._news.keys() >= {
            *self._crossing.busy_siblings()
        }:
            self._counted = now, self._received_bytes()
            new_bytes = self._counted[1] - before_bytes + sum(self._news.values())
            self._pacing.tick(new_bytes / (now - then), now)
            self._news.clear()

    def share_out(self, *, is_beginning: bool = False) -> None:
        if not self._pacing.is_settled(now_s()):
            return
        told, self._told = self._told, {}
        for store, share in self._crossing.shares(is_beginning=is_beginning).items():
            connection = self._fetcher.connection_to(store)
            cap = None if self._pacing.is_on_trial else round(share * self._pacing.bytes_per_s)
            pace = self._told[connection] = Pace(cap)
            if pace != told.get(connection):
                logger.debug("pacing %s at %s bytes a second", store, pace.bytes_per_s)
                self._fetcher.send(store, pace)
