"""Keeps rollouts from coming from a run that the trainer has abandoned.

Workers serve up to 3 versions behind the head. After a trainer has gone back to a checkpoint, those
are of steps that it no longer has. So its weights are published again until no such version is
within a worker's reach. See journal/policy.md.
"""

from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Manifest
from weightrelay.publisher.version import step_in
from weightrelay.storage.chain import Supply, named_manifest


class Resuming:
    def __init__(self, supply: Supply) -> None:
        self._supply = supply
        self._step: int | None = None  # the last that this publisher was given
        # The lowest head under which no worker serves an abandoned version. It outlasts a call that
        # fails, so that the next one finishes the job.
        self.safe_from = 0

    async def note(self, state: LogState, new: Manifest, begins_run: bool) -> None:
        """Before `new` is committed. A run begins at the first step, and where steps go back."""
        step = step_in(new.labels)
        goes_back = step is not None and (self._step is None or step < self._step)
        may_abandon = begins_run or goes_back
        if may_abandon and (last := await self._last_abandoned(state, new, begins_run)):
            self.safe_from = max(self.safe_from, last + MAX_BEHIND + 1)
        self._step = self._step if step is None else step

    async def _last_abandoned(self, state: LogState, new: Manifest, begins_run: bool) -> int | None:
        """Of the versions that workers may serve beside `new`.

        Without `begins_run`, only its step can show a version to be abandoned. With it, a version
        counts unless it led to these very weights: an earlier step may be of another branch.
        """
        if (head := state.head) is None:
            return None
        step, entry = step_in(new.labels), head
        ends = {chain.head.version: chain.head for chain in state.ended}  # before each keyframe
        while entry.version >= new.version - MAX_BEHIND:
            try:
                manifest = await named_manifest(self._supply, entry)
            except Unavailable:
                return entry.version
            except (Missing, Corrupt):
                return entry.version if begins_run else None
            at = step_in(manifest.labels)
            is_earlier = not begins_run if at is None or step is None else at < step
            is_same_branch = head.hash == new.hash and entry.attempt.fence == head.attempt.fence
            if entry.hash != new.hash and not (is_earlier and (is_same_branch or not begins_run)):
                return entry.version
            if (before := manifest.base or ends.get(entry.version - 1)) is None:
                return entry.version - 1 if begins_run else None
            entry = before
        return None
