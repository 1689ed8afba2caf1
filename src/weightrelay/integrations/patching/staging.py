"""This module translates a patch into a rank's cells, and keeps it in the reserve until the pause.

Staging neither reads nor writes the weights, so the engine goes on serving. It also adds each
change to the checksums of the loaded version, which gives the checksums that the next version must
have.
"""

from collections.abc import Callable, Mapping
from concurrent.futures import Executor
from functools import partial

import numpy as np

from weightrelay.codec import cells
from weightrelay.codec.patch import Patch
from weightrelay.codec.tables import LEFT_OUT, NO_CHANGES
from weightrelay.integrations.patching.devices import Device, split
from weightrelay.integrations.patching.links import NeedsFullLoad
from weightrelay.integrations.patching.plan import Plan
from weightrelay.weights.layout import CHUNK_BYTES, Column

# A round covers this much of the checkpoint. That bounds the host's memory for an upload, and the
# wait for a cancellation.
_ROUND_BYTES = 1 << 30
_SHARES_PER_ROUND = 16


class Staging:
    """This class stages one patch, which may still be growing. If a call raises, the patch is
    void."""

    def __init__(
        self, patch: Patch, plan: Plan, ties: Mapping[str, str], device: Device, sums: Column
    ) -> None:
        self._patch, self._plan, self._ties, self._device = patch, plan, ties, device
        self.sums = sums.copy()
        self._stager = cells.Stager(patch.memory, plan.entries, self.sums)
        self._is_seen = np.zeros(plan.layout.chunk_count, bool)
        # These are the starts of the seen chunks' records.
        self._starts = np.zeros(plan.layout.chunk_count, np.int64)
        self._blocks = [np.zeros(0, cells.BLOCK)]
        self.used_bytes = 0
        self.is_whole = False

    def advance(self, pool: Executor, check: Callable[[], None] = lambda: None) -> bool:
        """Stages the chunks that have been published since the last call, and says if there were
        any. It calls `check`, which may raise, before each round."""
        plan, self.is_whole = self._plan, False
        is_published, starts = self._patch.published()
        is_new = is_published & ~self._is_seen
        if len(wrong := np.flatnonzero(is_new & plan.must_not_change & (starts != NO_CHANGES))):
            name = plan.name_of(wrong.item(0))
            raise NeedsFullLoad(
                f"{name} has changed, and the engine keeps it where no patch reaches"
            )
        has_record = is_new & (starts != NO_CHANGES) & (starts != LEFT_OUT)
        rows, step = np.flatnonzero(has_record[plan.chunks]), _ROUND_BYTES // CHUNK_BYTES
        for first in range(0, len(rows), step):
            check()
            self._stage(rows[first : first + step], starts, pool)
        self._starts[is_new] = starts[is_new]
        if (self._is_seen | is_new).all():
            self._check_ties()
        self._is_seen |= is_new
        self.is_whole = bool(self._is_seen.all())
        return bool(is_new.any())

    def blocks(self) -> cells.Table:
        return np.concatenate(self._blocks)

    def left_out(self) -> set[str]:
        """Returns the tensors of which the patch lacks some changes, since it had too many."""
        return {self._plan.name_of(it) for it in np.flatnonzero(self._starts == LEFT_OUT).tolist()}

    def _stage(self, rows: Column, starts: Column, pool: Executor) -> None:
        chunks, jobs, blocks = (
            self._plan.chunks[rows],
            self._plan.jobs[rows],
            self._plan.blocks[rows],
        )
        jobs["record_start"], jobs["label"] = starts[chunks], self._patch.identity + chunks
        sizes = self._plan.layout.chunk_sizes_bytes[chunks]
        stretches = (sizes.cumsum() - sizes) // self._device.block_bytes
        keys = np.stack([blocks["storage"], blocks["width"], stretches])
        firsts = np.flatnonzero(np.diff(keys, prepend=-1).any(axis=0))
        blocks = blocks[firsts]
        blocks["first_job"], blocks["job_count"] = firsts, np.diff(firsts, append=len(jobs))

        room, used = self._device.room(self.used_bytes), np.zeros(1, np.int64)
        stage = partial(self._stager.stage, jobs, room=room, used_bytes=used)
        shares = split(blocks, np.add.reduceat(sizes, firsts), _SHARES_PER_ROUND)
        outcomes = set(pool.map(stage, shares))
        if cells.Staged.DAMAGED in outcomes:
            raise NeedsFullLoad("the patch is damaged, or has been replaced")
        if cells.Staged.NO_ROOM in outcomes:
            reserved_bytes = self.used_bytes + len(room)
            raise NeedsFullLoad(
                f"the changes exceed the {reserved_bytes:,} bytes reserved for them"
            )
        self._device.keep(self.used_bytes, int(used[0]))
        blocks["start"] += self.used_bytes
        self.used_bytes += int(used[0])
        self._blocks.append(blocks[blocks["count"] > 0])

    def _check_ties(self) -> None:
        """Checks that tied tensors change alike. `Patcher.require` checks those that are left
        out."""
        layout, left_out = self._plan.layout, self.left_out()
        for name, first in self._ties.items():
            pairs = zip(layout.chunks_of(name), layout.chunks_of(first), strict=True)
            if left_out.isdisjoint((name, first)) and not all(
                self._patch.lists_alike(*it) for it in pairs
            ):
                raise NeedsFullLoad(f"{name} changes otherwise than {first}, to which it is tied")
