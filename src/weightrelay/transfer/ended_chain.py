"""The last deltas of a chain that a keyframe from the trainer has ended.

They are due within 30 s like any others, and the keyframe may need minutes. So a relay or a worker
that is on its way to them goes on as if the keyframe had not been committed, until it has them.
So does a worker that is gathering a version of that chain, from its keyframe or from peers.

A trainer also sends a keyframe because the chain is lost, or its key has leaked. Those deltas will
never come, so the node gives them up once they have stopped arriving.
"""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from weightrelay.protocol.announcements import ItemSet, Series
from weightrelay.protocol.catchup import choose_keyframe
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.runtime.waiting import Notifier
from weightrelay.transfer.fetcher import Fetcher

_MOST_STALLS = 2  # A relay helps a worker at its first.
_MOST_KEYFRAME_STALLS = 4  # A keyframe's pieces may each need seconds on the link.


class EndedChain:
    def __init__(
        self,
        fetcher: Fetcher[Any],
        held: ItemSet,
        reached: Callable[[], Entry | None],
        stall_s: float,
    ) -> None:
        """`reached` gives the last version that the node has whole."""
        self._fetcher, self._held, self._reached, self._stall_s = fetcher, held, reached, stall_s
        self.given_up_before = 0
        self.gathering = 0  # the version that a worker's bootstrap is on its way to

    def due(self, state: LogState) -> LogState:
        """The state whose head the node is to reach next. It is usually `state` itself."""
        reached = self._reached()
        lacked = reached.version + 1 if reached else 1
        oldest = max(lacked, state.version - MAX_BEHIND, self.given_up_before)
        for chain in state.ended:
            if oldest <= chain.head.version:
                before = replace(
                    state, head=chain.head, keyframes=chain.keyframes, compacting=None, ended=()
                )
                is_begun = chain.floor <= self.gathering <= chain.head.version
                if is_begun or (reached and choose_keyframe(before, reached) is None):
                    return before
        return state

    def give_up(self, state: LogState) -> None:
        if self.due(state) is not state:
            self.given_up_before = state.floor
            self._fetcher.abandon(lambda attempt: attempt.version < state.floor)

    async def watch(
        self,
        state: Callable[[], LogState | None],
        changes: Notifier,
        is_held_up: Callable[[], object] = lambda: False,
    ) -> None:
        """`changes` are the state's. While the node `is_held_up`, it has asked for nothing."""

        def progress() -> list[tuple[Series, int]] | None:
            if (now := state()) is None or self.due(now) is now:
                return None
            return [(it, self._held[it]) for it in self._held.series if it.version < now.floor]

        await changes.until(lambda: progress() is not None)
        before = progress()
        stalls = _MOST_KEYFRAME_STALLS if self.gathering else _MOST_STALLS
        await self._fetcher.changes.until(lambda: progress() != before, stalls * self._stall_s)
        if (now := state()) and progress() == before and not is_held_up():
            self.give_up(now)
            changes.announce()
