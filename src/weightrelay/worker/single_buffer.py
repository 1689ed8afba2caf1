"""This module manages the only buffer of a worker whose engine has its own copy of the weights.

The buffer takes both roles of `buffers.py` in turn. While it holds one whole version it is the
active buffer, which a load or a check may pin. Once the next version is committed and the buffer
has no pins, it becomes the standby buffer and is written in place. Until the next swap there is
then no active buffer, and loads wait. The engine goes on serving, so `manifest` still names the
overwritten version. Only a complete patch is applied after the swap, and `Buffer.written` tells
loads when that is done.

The hosts of a replica overwrite a version together: see `Agreement.may_overwrite`.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from pathlib import Path

from weightrelay.config import Settings
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread
from weightrelay.weights.layout import Layout
from weightrelay.weights.parts import WHOLE, Part, Selection
from weightrelay.worker.buffer import Buffer, as_no_space
from weightrelay.worker.buffers import Buffers, Pin
from weightrelay.worker.patches import Patches
from weightrelay.worker.room import footprint_bytes


class SingleBuffer(Buffers):
    is_single = True

    def __init__(self, folder: Path, settings: Settings, part: Part = WHOLE) -> None:
        super().__init__(folder, settings, part)
        self.patches = Patches(folder, self._room, self.changes.announce)
        self.may_overwrite: Callable[[], object] = lambda: True  # This gives the replica's consent.
        # Sparse deltas are proved before the buffer is written, so it stays whole if they are slow.
        self.is_head_sparse: Callable[[], bool] = lambda: True
        self._overwritten: tuple[Manifest, Selection] | None = None

    @property
    def manifest(self) -> Manifest | None:
        return self._overwritten[0] if self._overwritten else super().manifest

    @property
    def size_bytes(self) -> int:
        buffer = self.active or self._standby
        return buffer.layout.size_bytes if buffer else 0

    @property
    def standby_pins(self) -> set[Pin]:
        """Returns the pins that the next version has to wait for."""
        return self.active.pins if self.active else set()

    @property
    def only_copy(self) -> Entry | None:
        return self.manifest.entry if self.manifest and self.active else None

    def selections(self) -> dict[Entry, Selection]:
        former = {self._overwritten[0].entry: self._overwritten[1]} if self._overwritten else {}
        return former | super().selections()

    def fall_back_on(self, engines: Pin | None) -> None:
        """Does nothing, since there are no readers to keep the engine's version for."""

    async def drain_standby(self) -> None:
        await asyncio.sleep(0)  # Let a loader that the last swap has woken pin that version first.
        await self.changes.until(lambda: not self.standby_pins)

    async def until_overwritable(self) -> None:
        """Tells the replica that this host is ready, and waits for the other hosts and any load.

        A load that has ended since the search for corruption began may have read damage that the
        search missed. The buffer is then searched again, because the write would hide that damage.
        """
        self.is_ready_to_overwrite = True
        self.changes.announce()
        try:
            while True:
                await self.changes.until(
                    lambda: not self.standby_pins and (self.damaged or self.may_overwrite())
                )
                active = self.active
                if not (active and self.look_for_rot) or active.pins_checked == active.pins_taken:
                    return
                logger.info("checking the whole buffer again, since a load has read it meanwhile")
                await self.look_for_rot(active)
        except BaseException:
            self.is_ready_to_overwrite = False
            raise

    async def make_writable(self, whole: Layout) -> None:
        layout = (await self.select(whole)).layout
        if (old := self.active or self._standby) and old.layout.weights != layout.weights:
            # The current version must not be given up for a version that won't fit.
            held_bytes = footprint_bytes(old.layout) + self.patches.size_bytes
            await self._room.wait_for(layout, held_bytes, has_version=self.manifest is not None)
        if self.active:
            if self.look_for_rot and not self.is_ready_to_overwrite:  # A ready host has searched.
                await self.look_for_rot(self.active)
            await self.until_overwritable()
            assert self.active.manifest is not None
            self._overwritten = self.active.manifest, self.active.selection
            self._standby, self.active, self.is_ready_to_overwrite = self.active, None, False
            self.changes.announce()
        if old := self.unseal_standby():
            if old.layout.weights != layout.weights:
                await self.patches.free("the version has another layout")
            if not old.can_be_reused():
                await self.patches.free("the buffer's files were deleted")
                self._standby = None
                with as_no_space(self._folder, old.layout, is_single=True):
                    await in_thread(None, old.move_to_new_files, partial(setattr, self, "_standby"))

    async def _make_second(self, selection: Selection) -> None:
        """Does nothing, since there is no second buffer."""

    def swap(self) -> None:
        self._overwritten = None
        self.patches.note_swap()
        super().swap()

    def _served(self) -> list[tuple[Buffer, Manifest | None]]:
        if self._standby and self._overwritten:
            return [(self._standby, self._overwritten[0])]
        return super()._served()

    def report_overwritten_rot(self) -> None:
        """Reports that the overwritten version was corrupt, so the engine's copy may be too."""
        self.rot_count += 1
        self.report_rot_elsewhere()
        self.changes.announce()
