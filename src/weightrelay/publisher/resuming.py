"""This module keeps rollouts from coming from a run that the trainer has abandoned.

Workers serve up to 3 versions behind the head. After a trainer has gone back to a checkpoint, those
versions are of steps that the trainer has discarded. So the trainer's weights are published again,
until no worker may serve such a version. See journal/policy.md.
"""

from collections.abc import Awaitable, Callable

import numpy as np

from weightrelay.codec.tables import ByteRows
from weightrelay.errors import Corrupt, Missing, Unavailable
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.labels import ROLLED_BACK_TO
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.publisher.version import step_in
from weightrelay.storage.chain import Supply, named_manifest
from weightrelay.weights.layout import Column, Layout


def fingerprint(layout: Layout, chunks: Column, hashes: ByteRows) -> int:
    """Returns a fingerprint of the weights in these chunks. The XOR of all the ranks' fingerprints
    is the same however the chunks are divided among the ranks."""
    words = np.ascontiguousarray(hashes).view(np.uint64)[:, 0] * (2 * chunks.astype(np.uint64) + 1)
    return int(np.bitwise_xor.reduce(words[chunks < layout.weights.chunk_count])) >> 2


def fingerprint_of(manifest: Manifest) -> int:
    return fingerprint(manifest.layout, np.arange(len(manifest.hashes)), manifest.hashes)


class Resuming:
    def __init__(self, supply: Supply, step_of: Callable[[Entry], Awaitable[int | None]]) -> None:
        self._supply, self._step_of = supply, step_of
        self._step: int | None = None  # the last step that this publisher was given
        # This is the lowest head under which no worker serves an abandoned version. It survives a
        # call that fails, so that the next call finishes the repeats.
        self.safe_from = 0
        self.checkpoint: int | None = None  # the fingerprint of what `resume` has just been given

    async def note(self, state: LogState, new: Manifest, begins_run: bool) -> None:
        """Raises `safe_from` if `new`, which is about to be committed, abandons any version. That
        may happen with `begins_run`, at this publisher's first step, and when the step goes back.
        """
        step = step_in(new.labels)
        goes_back = step is not None and (self._step is None or step < self._step)
        may_abandon = begins_run or goes_back
        if may_abandon and (last := await self._last_abandoned(state, new, begins_run)):
            self.safe_from = max(self.safe_from, last + MAX_BEHIND + 1)
        self._step, self.checkpoint = self._step if step is None else step, None

    def is_the_checkpoint(self, new: Manifest) -> bool:
        """Says whether `new` has the weights that `resume` was given. A trainer that publishes
        those weights has gone back to them, whatever its step says."""
        return self.checkpoint is not None and self.checkpoint == fingerprint_of(new)

    async def goes_on_from_the_head(self, state: LogState) -> bool:
        """Says whether the trainer resumed from the head itself, and so abandons nothing.

        `resume` must have just been given the head's weights. The run that made the head must also
        have made every version that workers may serve beside the next version.
        """
        if self.checkpoint is None or (head := state.head) is None:
            return False
        entry: Entry | None = head
        while entry and entry.version > head.version - MAX_BEHIND:
            try:
                manifest = await named_manifest(self._supply, entry)
            except (Unavailable, Missing, Corrupt):
                return False
            is_another_head = entry is head and fingerprint_of(manifest) != self.checkpoint
            if is_another_head or entry.attempt.fence != head.attempt.fence:
                return False
            entry = manifest.base or _ends_of(state).get(entry.version - 1)
        return True

    async def is_an_older_version(self, state: LogState, new: Manifest) -> bool:
        """Says whether `new` repeats a recent version, after which a trainer published others.

        The head may have the same weights as `new`, if an earlier resume died during its repeats.
        """
        entry, ends, is_older = state.head, _ends_of(state), False
        while entry and not (is_older and entry.hash == new.hash):
            is_out_of_reach = not is_older and entry.version < new.version - MAX_BEHIND
            # Don't ask for a released manifest: a store that is down would make it look merely
            # unavailable.
            if is_out_of_reach or entry.version < state.oldest_kept:
                return False
            try:
                manifest = await named_manifest(self._supply, entry)
            except (Unavailable, Missing, Corrupt) as error:
                return isinstance(error, Unavailable)
            is_older |= entry.hash != new.hash and ROLLED_BACK_TO not in manifest.labels
            entry = manifest.base or ends.get(entry.version - 1)
        return entry is not None

    async def _last_abandoned(self, state: LogState, new: Manifest, begins_run: bool) -> int | None:
        """Returns the latest abandoned version that workers may serve beside `new`, if any.

        Without `begins_run`, only a version's step can show that it is abandoned. With
        `begins_run`, every version counts as abandoned unless it led to these very weights, because
        an earlier step may belong to another branch of training.
        """
        if (head := state.head) is None:
            return None
        step, entry, ends = step_in(new.labels), head, _ends_of(state)
        # This becomes True once the steps show that `new` continues from a later version than
        # `entry`.
        goes_on = False
        while entry.version >= new.version - MAX_BEHIND:
            try:
                manifest = await named_manifest(self._supply, entry)
            except Unavailable:
                return entry.version
            except (Missing, Corrupt):  # Workers may still hold that version.
                if not (begins_run or goes_on):
                    at = await self._step_of(entry)
                    goes_on = at is not None and step is not None and at < step
                return entry.version if begins_run or not goes_on else None
            at = step_in(manifest.labels)
            is_earlier = not begins_run if at is None or step is None else at < step
            is_same_branch = head.hash == new.hash and entry.attempt.fence == head.attempt.fence
            if entry.hash != new.hash and not (is_earlier and (is_same_branch or not begins_run)):
                return entry.version
            if (before := manifest.base or ends.get(entry.version - 1)) is None:
                return entry.version - 1 if begins_run else None
            entry, goes_on = before, True
        return None


def _ends_of(state: LogState) -> dict[int, Entry]:
    """Returns the entry before each of the trainer's keyframes, by its version."""
    return {chain.head.version: chain.head for chain in state.ended}
