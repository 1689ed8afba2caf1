"""This module chooses the *goal*, the version that a bootstrap is gathering.

A bootstrap follows the head, since peers offer only the version that they hold. But a new head may
take minutes on the link, and the version before it is due meanwhile. So the goal advances only to a
version that has arrived in the region, or once the old goal could no longer be served.

A goal is always a head that this process has read, or a later version. So it is never older than
what the worker served before a restart.
"""

import asyncio
from typing import NoReturn

from weightrelay.protocol.catchup import Step
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.timing import TIMING
from weightrelay.storage.chain import named_manifest
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher
from weightrelay.worker.replica import Replica
from weightrelay.worker.swarm.supply import Swarm


class Goal:
    def __init__(
        self, swarm: Swarm, watcher: HeadWatcher, buffers: Buffers, replica: Replica
    ) -> None:
        self._swarm, self._watcher, self._buffers, self._replica = swarm, watcher, buffers, replica
        self._state: LogState | None = None
        self.changes = watcher.changes

    @property
    def state(self) -> LogState:
        """Returns the log state whose head is the goal. The first use sets a goal."""
        assert self._watcher.state is not None
        due = self._swarm.ended_chain.due(self._watcher.state)
        if self._state and (self._state is due or self._may_stay(self._state, due)):
            return self._state
        self._move_to(due)
        return due

    @property
    def version(self) -> int:
        return self.state.version

    def forget(self) -> None:
        self._state, self._swarm.ended_chain.gathering = None, 0

    async def follow_arrivals(self) -> NoReturn:
        while True:
            await self.changes.until(lambda: self.version < self._watcher.version)
            for later in reversed(list(self._watcher.recent_states.values())):
                if self._is_next(later) and await self._is_at_hand(later) and self._is_next(later):
                    self._move_to(later)
                    self.changes.announce()
            await asyncio.sleep(TIMING.tick_s)

    def _move_to(self, state: LogState) -> None:
        if state is not self._state and state is self._watcher.state:
            self._replica.note_bootstrap()
        self._state, self._swarm.ended_chain.gathering = state, state.version

    def _may_stay(self, goal: LogState, due: LogState) -> bool:
        """Returns whether the goal is still fresh, kept and useful. A replica's other hosts can use
        only the version that their first host serves."""
        is_fresh = self._watcher.version - MAX_BEHIND <= goal.version < due.version
        is_kept = goal.epoch == due.epoch and goal.floor >= due.floor
        is_of_use = self._replica.is_first or self._replica.agreement.is_served(goal.head)
        return is_fresh and is_kept and is_of_use

    def _is_next(self, later: LogState) -> bool:
        """Returns whether deltas lead from the goal to `later`. `EndedChain` handles keyframes."""
        return later.epoch == self.state.epoch and later.floor <= self.version < later.version

    async def _is_at_hand(self, later: LogState) -> bool:
        assert later.head is not None
        have_peers_moved_on = self._count_offered(later) >= max(self._count_offered(self.state), 1)
        return have_peers_moved_on or await has_arrived(self._swarm, self._buffers, later.head)

    def _count_offered(self, state: LogState) -> int:
        assert state.head is not None
        return self._swarm.offered_pieces(state.head.attempt, compacted=True).bit_count()


async def has_arrived(swarm: Swarm, buffers: Buffers, entry: Entry) -> bool:
    """Returns whether all of a version's pieces that this worker needs are within its reach."""
    if not swarm.is_within_reach(entry.attempt):
        return False
    step = Step(await named_manifest(swarm, entry))
    pieces = map(step.piece, buffers.selection(step.manifest).touching(step.piece_chunks))
    return all(map(swarm.is_within_reach, pieces))
