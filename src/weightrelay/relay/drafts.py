"""Follows the attempt that the trainer is coding, and holds early requests until they are due.

Nothing is asked for over the link before a store has said that it is there. So a request that
takes long there is slow, and never merely early.
"""

import asyncio
import math
from functools import partial

from weightrelay.codec.piece import Item, attempt_of
from weightrelay.errors import Missing
from weightrelay.io.tasks import now_s
from weightrelay.protocol import messages
from weightrelay.protocol.drafts import Arrivals, Draft, may_commit
from weightrelay.relay.heads import Heads

_MIN_GAP_S = 0.01
_STALLED_S = 10.0  # A draft that gains nothing for this long is set aside until it does.
_HOLD_S = 60.0
_UNHEARD_OF_S = 1.0


class Drafts:
    def __init__(self, heads: Heads) -> None:
        self._heads = heads
        self._arrivals: Arrivals | None = None
        self._gained_at_s = -math.inf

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
            self._arrivals, self._gained_at_s = arrivals, now_s()
            if self.for_workers not in (None, told):
                self._heads.hurry()  # Workers hear of it with the next read.
            self._heads.changes.announce()

    def is_due(self, item: Item) -> bool:
        """Whether the stores should have it by now."""
        committed = attempt_of(item).version <= self._heads.state.version
        return committed or item in (self._arrivals or ())

    async def until_due(self, item: Item) -> None:
        attempt, heads, is_due = attempt_of(item), self._heads, partial(self.is_due, item)

        def is_coming() -> bool:
            return (live := self.live) is not None and live.attempt == attempt

        if is_due():
            return
        # The asker may have heard of it, or of its commit, from another relay.
        await heads.changes.until(lambda: is_due() or is_coming(), _UNHEARD_OF_S)
        await heads.changes.until(lambda: is_due() or not is_coming(), _HOLD_S)
        if not is_due():
            raise Missing(f"{item} has not reached the stores")
