"""This module holds a worker's two buffers, and the pins that keep a buffer from being written.

Only the standby buffer is ever written, and only once nothing pins it. The swap is one assignment
on the event loop, which is also the only place where pins are taken, so the swap is atomic. Before
the swap a version is *staged*: it is verified, and may wait for a replica's other hosts. A buffer
is *condemned* when it is found to have *rot*, which is corruption in memory.

A version with other tensors needs a new buffer, and there is room for only two. So the standby
buffer is removed first, even if views of it remain, and its memory is reused (see `mapping`).
Readers in other processes notice that its file is gone and unmap it too (see `attachment`).

A cleanup job may delete a buffer's files. The bytes stay, but no reader can open them, and Linux
can't relink them. So that buffer is replaced in the same way, once it is the standby buffer. So is
a buffer whose file was replaced or resized, which no check of the mapping can see, and a buffer
that a program still has open after its pin has ended (see `loans`).
"""

import asyncio
import contextlib
import shutil
import uuid
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from weightrelay.config import Settings
from weightrelay.errors import NoSpace, Stale
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.runtime import metrics
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import background_pool, core_count, in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.layout import WEIGHTS_FILE, Layout
from weightrelay.weights.parts import WHOLE, Part, Selection, select
from weightrelay.worker.buffer import Buffer, as_no_space
from weightrelay.worker.leftovers import empty, find_leftovers, mark_newest
from weightrelay.worker.mapping import MappedFile, choose_spare, spares_in
from weightrelay.worker.room import Room, file_bytes, footprint_bytes, header_of

_FEW_TENSORS = 2000  # This many take the event loop a few milliseconds.
_PAGE_THREADS = 8  # More threads only contend for the kernel's locks on the file.
_PAGE_SHARE_BYTES = 64 << 20


class Pin:
    def __init__(self, buffer: Buffer, manifest: Manifest, released: Callable[[], None]) -> None:
        self.buffer = buffer
        self.manifest = manifest
        self.version = manifest.version
        self.hash = manifest.hash
        self.revoked = asyncio.Event()
        self.on_revoked: Callable[[], None] = lambda: None
        self.unsound = False  # If true, the buffer was corrupt, so even earlier reads are suspect.
        self.is_firm = False  # A firm pin's holder has its own time limits, so only rot revokes it.
        self.is_exact = False  # This continues a rollout or load, and lasts while a firm pin does.
        self._released = released
        buffer.pins.add(self)
        buffer.pins_taken += 1

    def __enter__(self) -> "Pin":
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def release(self) -> None:
        self.buffer.pins.discard(self)
        self._released()


class Buffers:
    is_single = False  # In `single_buffer.py`, one buffer takes both roles.

    def __init__(self, folder: Path, settings: Settings, part: Part = WHOLE) -> None:
        self.part = part
        # The first version may be found in these places, until they have been tried.
        self.checkpoint: Path | None = None
        self.older_leftover: Path | None = None
        # An engine awaits this for the first version's layout and small files.
        self.first_files: asyncio.Future[tuple[Layout, dict[str, bytes]]] | None = None
        self._folder = folder
        self._room = Room(folder, settings.drain_s, is_single=self.is_single)
        self._settings = settings
        self._standby: Buffer | None = None
        self._pin_timer: asyncio.TimerHandle | None = None
        self.changes = Notifier()
        self.active: Buffer | None = None
        self.damaged = False  # The active buffer is corrupt, or its files have been deleted.
        self.is_rotten = False  # If false, a damaged buffer's existing mappings are still sound.
        self.staged: Manifest | None = None  # This is verified in the standby buffer, but unserved.
        self.rot_count = 0  # This counts corruption in buffers that had been served.
        # A copy is trusted only in the epoch in which it was made. Corruption begins a new epoch,
        # and so does a restart, which repairs the buffer without knowing what it should have held.
        self.epoch = uuid.uuid4().hex
        self.is_resuming = False  # It serves nothing yet, but has weights that need only deltas.
        self.is_ready_to_overwrite = False  # This host is ready to overwrite its `only_copy`.
        self._kept: Pin | None = None
        self._fallback: Pin | None = None
        self._is_falling_back = False
        self.on_condemned: Callable[[Buffer, Manifest | None], None] = lambda *_: None
        self.on_deleted: Callable[[], None] = lambda: None
        self.look_for_rot: Callable[[Buffer], Awaitable[None]] | None = None

    @property
    def manifest(self) -> Manifest | None:
        return self.active.manifest if self.active else None

    @property
    def version(self) -> int:
        return self.manifest.version if self.manifest else 0

    @property
    def size_bytes(self) -> int:
        return self.active.layout.size_bytes if self.active else 0

    @property
    def can_load(self) -> bool:
        """Returns whether an engine can be given the active version now."""
        return bool(self.active and self.manifest and not self.damaged)

    @property
    def only_copy(self) -> Entry | None:
        """Returns the active version, if the next version has to overwrite it."""
        return None

    @property
    def standby_pins(self) -> set[Pin]:
        return self._standby.pins if self._standby else set()

    @property
    def rollouts(self) -> list[Pin]:
        """Returns the pins on either buffer, except the firm pins."""
        pins = (*(self.active.pins if self.active else ()), *self.standby_pins)
        return [pin for pin in pins if not pin.is_firm]

    def selection(self, manifest: Manifest) -> Selection:
        """Returns this host's part of a version."""
        return select(self.part, manifest.layout)

    def selections(self) -> dict[Entry, Selection]:
        """Returns what this host holds of the active version, and of any other that is readable."""
        return {it.manifest.entry: it.selection for it in self.readable() if it.manifest}

    async def select(self, whole: Layout) -> Selection:
        """Selects this host's part of a layout, on a thread if large. The result is cached."""
        if len(whole.tensors) > _FEW_TENSORS:
            await in_thread(None, lambda: header_of(select(self.part, whole).layout))
        return select(self.part, whole)

    def holding(self, manifest: Manifest, span: range) -> Buffer | None:
        both = (it for it in (self.active, self._standby) if it and it.selection.clip(span))
        return next((buffer for buffer in both if buffer.has(manifest, span)), None)

    def pin(self) -> Pin:
        assert self.active is not None and self.manifest is not None and not self.is_rotten
        return Pin(self.active, self.manifest, partial(self._on_release, self.active))

    def pin_exactly(self, version: int, hash: str) -> Pin | None:
        """Pins a given version if it is active, or is the replaced version and is still pinned."""
        active = None if self.is_rotten else self.active
        for buffer in filter(None, (active, self._standby if self.standby_pins else None)):
            if (held := buffer.manifest) and (held.version, held.hash) == (version, hash):
                pin = Pin(buffer, held, partial(self._on_release, buffer))
                pin.is_exact = True
                return pin
        return None

    def not_served(self, version: int, hash: str) -> Stale:
        return Stale(
            f"version {version} with hash {hash[:12]} is not served here, or its pins have"
            f" ended: this host has version {self.version}"
        )

    def keep(self, entry: Entry | None) -> None:
        """Holds one firm pin, on behalf of all the pins on the replica's first host."""
        former = self._kept
        if (former.manifest.entry if former else None) == entry:
            return
        self._kept = self.pin_exactly(entry.version, entry.hash) if entry else None
        if self._kept:
            self._kept.is_firm = True
        if former:
            former.release()

    @property
    def fallback(self) -> Manifest | None:
        """Returns the replaced version that readers get while the engine skips the active one."""
        pin = self._fallback
        return pin.manifest if pin and pin in self.standby_pins else None

    def pin_fallback(self) -> Pin:
        assert self._standby is not None and self.fallback is not None
        self._is_falling_back, self._standby.is_overdue = True, False
        return Pin(self._standby, self.fallback, partial(self._on_release, self._standby))

    def fall_back_on(self, engines: Pin | None) -> None:
        """Keeps the engine's version beyond the next swap, until a later one needs its buffer."""
        if (former := self._fallback) and engines and former.manifest is engines.manifest:
            return
        if self._is_falling_back:  # The readers' time limit starts only now.
            self._limit_standby_pins()
        self._fallback, self._is_falling_back = None, False
        if engines and engines.buffer is self.active and not self.is_rotten:
            self._fallback = self.pin()
            self._fallback.is_firm = True
        if former:
            former.release()

    def _on_release(self, buffer: Buffer) -> None:
        if buffer.is_overdue:
            self._revoke(buffer)
        self.changes.announce()

    def readable(self) -> list[Buffer]:
        pinned = [self._standby] if self._standby and (self._standby.pins or self.staged) else []
        return [self.active, *pinned] if self.active else pinned

    def take_up_leftovers(self) -> Buffer | None:
        """Adopts the last process's buffers, once and on a thread. Returns any standby buffer."""
        made: list[Buffer] = []
        for path, layout, files in find_leftovers(self._folder)[: 1 if self.is_single else 2]:
            # There may be no room for a third copy of the small files.
            shutil.rmtree(path.with_suffix(""), ignore_errors=True)
            with contextlib.suppress(OSError):
                whole = select(WHOLE, layout)
                made.append(Buffer(self._folder, whole, spare=path, is_single=self.is_single))
                made[-1].write_small_files(files)
        empty(self._folder, but=[buffer.path for buffer in made])
        self._standby, self.active = [*made, None, None][:2]
        if self._standby:
            self.is_resuming = True
            mark_newest(self._standby.path)
        if self.active and not self.active.untaken_bytes:  # Otherwise it has never been filled.
            self.older_leftover = self.active.folder / WEIGHTS_FILE
        return self._standby

    async def drain_standby(self) -> None:
        if self._fallback and self._fallback.buffer is not self.active:
            self.fall_back_on(None)
        if self._standby is not None:
            pins = self._standby.pins
            await self.changes.until(lambda: not pins, self._settings.drain_s)
            self._revoke(self._standby)
            await self.changes.until(lambda: not pins)

    async def drain(self, timeout_s: float) -> None:
        """Drains both buffers before the worker stops. An engine's own pin lasts to the end."""
        both = [buffer for buffer in (self.active, self._standby) if buffer]
        await self.changes.until(lambda: not self.rollouts, timeout_s)
        for buffer in both:
            self._revoke(buffer)

    async def until_standby_is_idle(self) -> None:
        await self.changes.until(lambda: not self.standby_pins)

    async def claim_idle_standby(self) -> Buffer | None:
        """Claims the standby buffer once its readers have left, if it has the active tensors."""
        standby, active = self._standby, self.active
        if not (standby and active and standby.layout.weights == active.layout.weights):
            return None
        await self.changes.until(lambda: not standby.pins)
        return await self.claim_standby(active.selection.whole) if standby.can_be_reused() else None

    async def make_writable(self, whole: Layout) -> None:
        """Waits until a version of this layout may be written."""
        await self.check_replaced_version()

    async def check_replaced_version(self) -> None:
        """Checks the standby buffer one last time, once it is unpinned, if an engine has loaded it.
        An engine that skips the next versions would keep corruption that no scrub sees."""
        standby = self._standby
        if standby and standby.manifest and standby.was_loaded and self.look_for_rot:
            await self.changes.until(lambda: not standby.pins)
            if standby.look_for_edits():
                self.condemn(standby, None)
            else:
                await self.look_for_rot(standby)
            standby.was_loaded = False

    def unseal_standby(self) -> Buffer | None:
        """Makes the drained standby buffer writable, and returns it."""
        if self._standby is not None:
            assert not self._standby.pins
            self._standby.manifest = None
            self.unstage()
        return self._standby

    async def claim_standby(self, whole: Layout) -> Buffer:
        """Returns a drained standby buffer for this host's part of the layout.

        A worker with no version checks that there is room for both buffers, but allocates each page
        only when it is first written, so that it can fetch meanwhile.
        """
        await self.make_writable(whole)
        standby = self.unseal_standby()
        is_placed = standby and (standby.selection.part, standby.selection.whole) == (
            self.part,
            whole,
        )
        needs_new_files = standby and standby.loans.has_lent_small_files
        if (
            standby
            and is_placed
            and self.manifest
            and not needs_new_files
            and standby.can_be_reused()
        ):
            return standby
        selection = await self.select(whole)
        if self.manifest is None:
            await self._make_second(selection)
        if not standby:
            return await self._allocate_standby(selection)
        if standby.layout.weights != selection.layout.weights or not standby.can_be_reused():
            return await self._replace_standby(standby, selection)
        if standby.layout != selection.layout or needs_new_files:
            return await self._allocate_standby(selection)
        standby.contents.place_in(selection)
        return standby

    async def take_standbys_pages(self) -> None:
        """Allocates the standby buffer's pages in advance, so that no version waits for them."""
        if (buffer := self._standby) and buffer.lacks_pages(rows := buffer.contents.all_rows):
            shares = buffer.contents.share_out(rows, len(buffer.data) // _PAGE_SHARE_BYTES)
            take = partial(in_thread, None, buffer.take_pages)
            await map_bounded(shares, take, width=min(_PAGE_THREADS, core_count(), len(shares)))

    async def take_second_pages(self, is_over: Callable[[], bool]) -> None:
        """Takes the second buffer's pages while a new worker gathers its weights, or its next
        version would wait. The last are left, to show a restart that it was never filled."""
        if (buffer := self.active) and not self.manifest:
            count, pool = len(buffer.data) // _PAGE_SHARE_BYTES, background_pool(1)
            for share in buffer.contents.share_out(buffer.contents.all_rows, count)[:-1]:
                if not is_over():
                    with contextlib.suppress(NoSpace):  # The version that needs them reports it.
                        await in_thread(pool, buffer.take_pages, share)

    async def _make_second(self, selection: Selection) -> None:
        """Allocates the active buffer, which is unused until the first swap makes it standby."""
        if (old := self.active) and old.layout.weights != selection.layout.weights:
            self.active = self.older_leftover = None
            await in_thread(None, old.remove, file_bytes(selection.layout))
        if self.active is None:
            await self._allocate(selection, partial(setattr, self, "active"))

    async def _replace_standby(self, old: Buffer, selection: Selection) -> Buffer:
        self._standby, pages = None, None

        def remove() -> None:  # This assigns on the thread, since the caller may be cancelled.
            nonlocal pages
            pages = old.remove(keep_bytes=file_bytes(selection.layout))

        try:
            await in_thread(None, remove)
            return await self._allocate_standby(selection, pages)
        finally:
            if pages:
                await in_thread(None, pages.release)

    async def _allocate_standby(
        self, selection: Selection, pages: MappedFile | None = None
    ) -> Buffer:
        """Makes the standby buffer. Any old one may differ only in its small files."""
        own = partial(setattr, self, "_standby")
        standby = await self._allocate(selection, own, self._standby, pages)
        if self.manifest is None:
            mark_newest(standby.path)
        return standby

    async def _allocate(
        self,
        selection: Selection,
        own: Callable[[Buffer | None], None],
        old: Buffer | None = None,
        pages: MappedFile | None = None,
    ) -> Buffer:
        layout, spare = selection.layout, None
        reused_bytes = footprint_bytes(old.layout) if old else 0
        if not old and spares_in(self._folder):
            size_bytes = file_bytes(layout)
            spare, reused_bytes = await in_thread(None, choose_spare, self._folder, size_bytes)
        if pages and not spare:  # The file has gone, and only these pages would keep its memory.
            await in_thread(None, pages.release)
            pages = None
        reused_bytes -= sum(it.untaken_bytes for it in (self.active, self._standby) if it)
        await self._room.wait_for(layout, reused_bytes, has_version=self.manifest is not None)
        own(None)

        def allocate() -> Buffer:
            # Take ownership on the thread, or a cancelled caller would leak the file.
            buffer = Buffer(self._folder, selection, old, spare, pages, is_single=self.is_single)
            own(buffer)
            return buffer

        with as_no_space(self._folder, layout, is_single=self.is_single):
            return await in_thread(None, allocate)

    def stage(self, manifest: Manifest, checked_since_s: float) -> None:
        """Records that every byte of the standby buffer was just verified as this version. It is
        scrubbed from now on, since a replica's other hosts may delay the swap."""
        assert self.manifest is None or manifest.version >= self.manifest.version
        assert self._standby is not None
        self._standby.manifest, self._standby.scrubbed_at_s = manifest, checked_since_s
        self.staged = manifest
        self.changes.announce()

    def unstage(self) -> None:
        if self.staged:
            self.staged = None
            self.changes.announce()

    def swap(self) -> None:
        assert self.staged is not None and self._standby is not None
        is_repair = self.staged.version == self.version
        self._standby.write_header()  # No hash covers the header, which may be corrupt.
        self._standby.is_overdue, self.staged = False, None
        mark_newest(self._standby.path)
        self.active, self._standby = self._standby, self.active
        self.damaged = self.is_rotten = self.is_resuming = False
        if self._pin_timer:
            self._pin_timer.cancel()
        if not is_repair:  # Pins on the active version last until a newer one needs their buffer.
            self._limit_standby_pins()
        self.changes.announce()

    def _limit_standby_pins(self) -> None:
        def end_them() -> None:
            if not self._is_falling_back:
                self._revoke(self._standby)

        if self._pin_timer:
            self._pin_timer.cancel()
        self._pin_timer = asyncio.get_running_loop().call_later(
            self._settings.pin_limit_s, end_them
        )

    def condemn(self, buffer: Buffer, row: int | None) -> None:
        """Marks a buffer as corrupt, in this row's chunk or its header, and revokes its pins."""
        self.damaged |= buffer is self.active
        self.is_rotten |= buffer is self.active
        if buffer is self._standby and self.staged:
            self.unstage()
        else:
            self.rot_count += 1
            self.epoch = uuid.uuid4().hex
        if row is not None:
            buffer.contents.forget(row)
        buffer.was_loaded = False  # A second report would cut rollouts on the repaired version.
        for pin in buffer.pins:
            pin.unsound = True
        self._revoke(buffer)
        self.on_condemned(buffer, buffer.manifest)

    def report_rot_elsewhere(self) -> None:
        """Reports corruption on another host of the replica, which an engine may have loaded."""
        self.epoch = uuid.uuid4().hex
        for buffer, manifest in self._served():
            self.on_condemned(buffer, manifest)

    def _served(self) -> list[tuple[Buffer, Manifest | None]]:
        return [(it, it.manifest) for it in (self.active, self._standby) if it]

    def notice_deletion(self) -> None:
        """Has the active buffer repaired if it has lost files. Pins on either buffer stay valid,
        unless another file has taken a file's place."""
        for buffer in filter(None, (self.active, self._standby)):
            buffer.loans.notice_returns()
        if self._standby and self.standby_pins and self._standby.look_for_edits():
            self.condemn(self._standby, None)
        if self.is_rotten or not (self.active and self.manifest) or self.active.look_for_files():
            return
        if self.active.look_for_edits():
            self.condemn(self.active, None)
        elif self.damaged:
            return
        self.damaged = True
        self.changes.announce()
        self.on_deleted()

    async def until_openable(self) -> None:
        """Waits until a reader in another process can open the active buffer by name. Deleted files
        need a repair, which may first have to drain the standby buffer."""
        self.notice_deletion()
        patience_s = self._settings.lease_s  # Readers wait this long.
        if not await self.changes.until(lambda: self.is_rotten or not self.damaged, patience_s):
            raise Stale(f"the files of version {self.version} have been deleted: repairing it")

    def _revoke(self, buffer: Buffer | None) -> None:
        if buffer is None:
            return
        buffer.is_overdue, has_firm = True, any(pin.is_firm for pin in buffer.pins)
        lasting = {pin for pin in buffer.pins if pin.is_firm or (pin.is_exact and has_firm)}
        for pin in [pin for pin in buffer.pins if pin.unsound or pin not in lasting]:
            pin.buffer.pins.remove(pin)
            metrics.CUT_ROLLOUTS.inc(not pin.is_firm)  # An engine counts its own rollouts.
            pin.revoked.set()
            pin.on_revoked()
        self.changes.announce()
