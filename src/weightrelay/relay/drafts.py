"""Follows the attempt that the trainer is coding, and holds early requests until they are due.

A piece is asked for over the link so that the request reaches the store at about the time that the
piece does. It is held there only for a moment, so one that takes long is slow, and not just early.

An item is *expected* from that moment, and *due* once a store has said that it holds it. Between
the two, Missing only means "too early". Nobody then looks elsewhere, neither at another store
(`lane.py`) nor across the link in a sibling's place (`siblings.py`), and `prefetch.py` asks again
when the item is due.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import islice

from weightrelay.codec.piece import Item, attempt_of
from weightrelay.errors import Missing
from weightrelay.io.process.clock import now_s
from weightrelay.protocol import messages
from weightrelay.protocol.drafts import FLOWING_S, Arrivals, Draft, may_commit
from weightrelay.relay.heads import Heads

_MIN_GAP_S = 0.01
_STALLED_S = 10.0  # A draft that gains nothing for this long is set aside until it does.
_HOLD_S = 60.0  # the longest that a request waits for its item to be due
_UNHEARD_OF_S = 1.0  # or this, if its attempt is not the live draft
# Word of a piece is up to one and a half round trips old, and the request takes another half.
_LEAD_ROUND_TRIPS = 2
_FIRST_GUESS = 4  # pieces, before any has shown the trainer's pace


class Drafts:
    def __init__(self, heads: Heads) -> None:
        self._heads = heads
        self._arrivals: Arrivals | None = None
        self._began_at_s = self._gained_at_s = -math.inf
        self._coming = deque[Item]()  # the draft's items, from the first that has not arrived
        self._expected: set[Item] = set()
        self._fetched: set[Item] = set()

    @property
    def live(self) -> Draft | None:
        if self._arrivals is None or now_s() - self._gained_at_s > _STALLED_S:
            return None
        draft = self._arrivals.draft
        return draft if may_commit(draft.attempt, self._heads.state) else None

    @property
    def for_workers(self) -> Draft | None:
        """They can't build a keyframe ahead, and it has a great many pieces to list."""
        return live if (live := self.live) and live.base else None

    def typical_piece_bytes(self) -> int:
        return self._arrivals.size_bytes // max(1, self._arrivals.count) if self._arrivals else 0

    async def follow(self) -> None:
        await asyncio.sleep(_MIN_GAP_S)
        known = self._arrivals.mark if self._arrivals else "none"
        reply = await self._heads.listen(f"/draft/{known}")
        arrivals = messages.decode(reply, Arrivals | None) if reply else None  # type: ignore[arg-type]
        if arrivals and arrivals.mark != known:
            told = self.for_workers
            self._take(arrivals)
            if self.for_workers not in (None, told):
                self._heads.spread_news()
            self._heads.changes.announce()

    def note_fetched(self, item: Item) -> None:
        """A piece that was asked for early gets here before the word that the store has it."""
        if not self.is_due(item):
            self._fetched.add(item)
            self._heads.changes.announce()

    def is_due(self, item: Item) -> bool:
        """Whether the stores should have it by now."""
        committed = attempt_of(item).version <= self._heads.state.version
        return committed or item in (self._arrivals or ()) or item in self._fetched

    async def until_due(self, item: Item) -> None:
        await self._until(item, partial(self.is_due, item))

    async def until_expected(self, item: Item) -> None:
        def is_expected() -> bool:
            is_flowing = now_s() - self._gained_at_s < FLOWING_S
            return (is_flowing and item in self._expected) or self.is_due(item)

        await self._until(item, is_expected)

    def _take(self, arrivals: Arrivals) -> None:
        if self._arrivals is None or self._arrivals.draft.attempt != arrivals.draft.attempt:
            self._began_at_s, self._fetched = now_s(), set()
            self._coming = deque(arrivals.draft.items)
        self._arrivals, self._gained_at_s = arrivals, now_s()
        while self._coming and self._coming[0] in arrivals:
            self._coming.popleft()
        lead_s = min(_LEAD_ROUND_TRIPS * self._heads.round_trip_s + _MIN_GAP_S, FLOWING_S)
        per_s = (arrivals.count + _FIRST_GUESS) / max(now_s() - self._began_at_s, lead_s)
        coming = (item for item in self._coming if item not in arrivals)
        self._expected = set(islice(coming, round(per_s * lead_s)))

    async def _until(self, item: Item, is_due: Callable[[], bool]) -> None:
        attempt, heads = attempt_of(item), self._heads

        def is_coming() -> bool:
            return (live := self.live) is not None and live.attempt == attempt

        if is_due():
            return
        # The asker may have heard of it, or of its commit, from another relay.
        await heads.changes.until(lambda: is_due() or is_coming(), _UNHEARD_OF_S)
        await heads.changes.until(lambda: is_due() or not is_coming(), _HOLD_S)
        if not is_due():
            raise Missing(f"{item} has not reached the stores")
