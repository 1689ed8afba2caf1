"""This module lets a node finish the old chain when the trainer publishes a new keyframe.

The old chain's last deltas are due within 30 s like any others, and the keyframe may take minutes.
So a relay or a worker that can reach those deltas acts as if the keyframe had not been committed,
until it has them. So does a worker that is bootstrapping to a version of the old chain, from its
keyframe or from peers.

A trainer also sends a keyframe when the chain is lost, or its key has leaked. The old deltas will
then never arrive, so the node abandons them once it stops making progress.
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

_MOST_STALLS = 2  # A relay helps a worker after the first stall, so allow a second.
_MOST_KEYFRAME_STALLS = 4  # Each piece of a keyframe may take seconds on the link.


class EndedChain:
    def __init__(
        self,
        fetcher: Fetcher[Any],
        held: ItemSet,
        reached: Callable[[], Entry | None],
        stall_s: float,
    ) -> None:
        """Makes the tracker. `reached` returns the newest version that the node holds in full."""
        self._fetcher, self._held, self._reached, self._stall_s = fetcher, held, reached, stall_s
        self.given_up_before = 0
        self.gathering = 0  # This is the target version of a worker's bootstrap.

    def due(self, state: LogState) -> LogState:
        """Returns the log state whose head the node should reach next, usually `state` itself."""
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
        """Abandons the ended chain if none of its items arrives for too long.

        `changes` fires when the log state changes. While `is_held_up` returns true, the node has
        requested nothing, so a lack of progress doesn't count.
        """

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
