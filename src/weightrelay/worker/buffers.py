"""Two buffers in shared memory, and the pins that keep one from being written.

Only the standby buffer is ever written, and only once nothing pins it. The swap is one assignment
on the event loop, which is also the only place where pins are taken, so no rollout sees it halfway.
A chunk has one writer at a time (`Buffer.writing`), so the hash noted for it is of what it holds.

A version with other tensors needs a new buffer, and there is room for only two. So the standby
buffer goes first, whoever here still refers to it, and leaves its memory (see `mapping`).
Readers in other processes notice that its file is gone and unmap it too (see `attachment`).

A cleaner may delete a buffer's files. Its bytes stay, but no reader can open them, and Linux can't
give them a name again. So that buffer is replaced in the same way, once it is the standby one.
"""

import asyncio
import contextlib
import errno
import math
import mmap
import secrets
import shutil
from collections.abc import AsyncIterator, Callable, Iterable
from pathlib import Path

from weightrelay.config import Settings
from weightrelay.errors import BadConfig, NoSpace
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.host import (
    MODELS_IN_A_WORKER,
    PAGE_TABLE_SHARE,
    is_in_memory,
    memory_limits,
)
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.weights.folder import place_for
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import WEIGHTS_FILE, Chunk, ChunkKey, Layout
from weightrelay.worker.mapping import MappedFile, choose_spare, delete_mapped, pins_file, spares_in

_LOOK_FOR_ROOM_S = 0.1
_PROCESS_BYTES = 100_000_000  # that a worker needs, whatever the model's size


class Buffer:
    """A valid safetensors file, and a Hugging Face folder of it and the version's small files.

    A name is never reused, so a reader's old mapping stays sound. Making and removing a buffer
    take time in proportion to its size, so they belong on a thread.
    """

    def __init__(
        self,
        folder: Path,
        layout: Layout,
        replaces: "Buffer | None" = None,
        spare: Path | None = None,
        pages: MappedFile | None = None,
    ) -> None:
        """It takes over the weights' file of the buffer that it `replaces`, which has the same
        tensors, and what that file is known to hold. Otherwise that is made out of any `spare`,
        and its `pages`."""
        self.layout = layout
        self.folder: Path = replaces.folder if replaces else folder / secrets.token_hex(8)
        self.path = self.folder.with_suffix(".safetensors")
        self.header = encode_header(layout)
        self.header_hash = hash_chunk(self.header)
        self.holds: list[bytes | None] = [None] * layout.chunk_count  # the hash of each chunk
        self.manifest: Manifest | None = None  # from its swap until it is claimed again
        self.scrubbed_at_s = 0.0  # The hashing before its swap counts as a scrub.
        self.pins: set[Pin] = set()
        self.is_deleted = False  # by someone else, as far as `look_for_files` has found
        self._being_written: set[int] = set()  # the chunks that have a writer
        self._write_ends = Notifier()
        self._weights_file: MappedFile | None = None
        self._private: MappedFile | None = None
        self._small_files: dict[str, MappedFile] = {}
        try:
            if replaces:
                self._take_over(replaces)
            self._file = self._allocate(spare, pages)
        except BaseException:
            self.remove()
            raise
        self.data = self._file[len(self.header) :]  # the weights, without the files
        self.write_header()

    def _take_over(self, old: "Buffer") -> None:
        weights = slice(self.layout.weights.chunk_count)  # The files' chunks come after these.
        self.holds[weights] = old.holds[weights]
        self._weights_file, old._weights_file = old._weights_file, None
        self._private, old._private = old._private, None
        old._remove_folder()

    def _allocate(self, spare: Path | None, pages: MappedFile | None) -> memoryview:
        self._weights_file = self._weights_file or MappedFile.create(
            self.path, len(self.header) + self.layout.weights.size_bytes, spare, pages
        )
        pins_file(self.path).touch(0o640)
        self.folder.mkdir(0o750)
        (self.folder / WEIGHTS_FILE).symlink_to(Path("..", self.path.name))
        for name, file in self.layout.files.items():
            path = place_for(self.folder, name, 0o750)
            self._small_files[file.name] = MappedFile.create(path, file.size_bytes)
        return self._weights_file.view

    def look_for_files(self) -> bool:
        """Whether all that a reader opens is still there."""
        in_folder = (self.folder / name for name in (WEIGHTS_FILE, *self.layout.files))
        self.is_deleted |= not all(map(Path.exists, (self.path, pins_file(self.path), *in_folder)))
        return not self.is_deleted

    def map_privately(self) -> MappedFile:
        """The weights' file for an engine, whose code must not be able to change it."""
        self._private = self._private or MappedFile.open_private(self.path)
        return self._private

    def remove(self, keep_bytes: int = 0) -> MappedFile | None:
        """That much of the weights' file stays as a spare. The caller releases its pages."""
        self._remove_folder()
        weights = self._weights_file
        pages = weights.hand_over(self.path) if weights and keep_bytes else None
        for file in filter(None, (weights, self._private)):
            file.release()
        delete_mapped([self.path], keep_bytes)
        return pages

    def _remove_folder(self) -> None:
        # First, so that whoever reads without a pin finds afterwards that what it read is void.
        self.holds = [None] * self.layout.chunk_count
        shutil.rmtree(self.folder, ignore_errors=True)
        for file in self._small_files.values():
            file.release()

    def view(self, chunk: Chunk) -> memoryview:
        file = self._small_files.get(chunk.tensor.name)
        return self.data[chunk.in_data] if file is None else file.view[chunk.in_tensor]

    def move_bytes(self, moves: Iterable[tuple[int, int, int]]) -> None:
        """Within the weights' file: from where, to where and how many. It forgets what it held."""
        assert self._weights_file and self.manifest is None and not self.pins
        self.holds = [None] * self.layout.chunk_count
        for move in moves:
            self._weights_file.move(*move)

    def write_header(self) -> None:
        self._file[: len(self.header)] = self.header

    def header_is_intact(self) -> bool:
        return self._file[: len(self.header)] == self.header

    def chunks(self, span: range) -> tuple[Chunk, ...]:
        return self.layout.chunks[span.start : span.stop]

    @contextlib.asynccontextmanager
    async def writing(self, span: range) -> AsyncIterator[list[bytes | None]]:
        """Waits until these chunks have no other writer, and gives the hashes of what they held.

        Two attempts at one version have pieces for the same chunks. Side by side, one could
        overwrite a chunk that the other had hashed but not yet noted.
        """
        await self._write_ends.until(lambda: self._being_written.isdisjoint(span))
        assert self.manifest is None and not self.pins
        held = self.holds[span.start : span.stop]
        self.holds[span.start : span.stop] = [None] * len(span)
        self._being_written.update(span)
        try:
            yield held
        finally:
            self._being_written.difference_update(span)
            self._write_ends.announce()

    def note_hashes(self, span: range, hashes: list[bytes | None]) -> None:
        """Its writer has hashed the span where it lies."""
        assert self._being_written.issuperset(span)
        self.holds[span.start : span.stop] = hashes

    def has(self, manifest: Manifest, span: range) -> bool:
        held = b"".join(filter(None, self.holds[span.start : span.stop]))
        return held == manifest.span_hashes(span) and self.layout == manifest.layout

    def held(self, key: ChunkKey) -> dict[bytes, memoryview]:
        chunk = self.layout.find(key)
        if chunk is None or (chunk_hash := self.holds[chunk.index]) is None:
            return {}
        return {chunk_hash: self.view(chunk)}


class Pin:
    def __init__(self, buffer: Buffer, manifest: Manifest, released: Callable[[], None]) -> None:
        self.buffer = buffer
        self.manifest = manifest
        self.version = manifest.version
        self.hash = manifest.hash
        self.revoked = asyncio.Event()
        self.on_revoked: Callable[[], None] = lambda: None
        self.unsound = False  # The bits were found damaged, so even what it has read is suspect.
        self.is_firm = False  # Its holder keeps to limits of its own, so only rot revokes it.
        self._released = released
        buffer.pins.add(self)

    def __enter__(self) -> "Pin":
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def release(self) -> None:
        self.buffer.pins.discard(self)
        self._released()


class Buffers:
    def __init__(self, folder: Path, settings: Settings) -> None:
        self._folder = folder
        self._settings = settings
        self._standby: Buffer | None = None
        self._pin_timer: asyncio.TimerHandle | None = None
        self.changes = Notifier()
        self.active: Buffer | None = None
        self.damaged = False  # The active buffer has rotted, or its files have been deleted.
        self.on_condemned: Callable[[Buffer], None] = lambda _: None
        self.on_deleted: Callable[[], None] = lambda: None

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
    def standby_pins(self) -> set[Pin]:
        return self._standby.pins if self._standby else set()

    def holding(self, manifest: Manifest, span: range) -> Buffer | None:
        both = filter(None, (self.active, self._standby))
        return next((buffer for buffer in both if buffer.has(manifest, span)), None)

    def pin(self) -> Pin:
        assert self.active is not None and self.manifest is not None and not self.damaged
        return Pin(self.active, self.manifest, self.changes.announce)

    def readable(self) -> list[Buffer]:
        pinned = [self._standby] if self._standby and self._standby.pins else []
        return [self.active, *pinned] if self.active else pinned

    async def drain_standby(self) -> None:
        if self._standby is not None:
            pins = self._standby.pins
            await self.changes.until(lambda: not pins, self._settings.drain_s)
            self._revoke(self._standby)
            await self.changes.until(lambda: not pins)

    async def drain(self, timeout_s: float) -> None:
        """Both, before the worker stops. An engine's own pin lasts to the end."""
        both = [buffer for buffer in (self.active, self._standby) if buffer]
        await self.changes.until(lambda: all(p.is_firm for b in both for p in b.pins), timeout_s)
        for buffer in both:
            self._revoke(buffer)

    async def claim_idle_standby(self) -> Buffer | None:
        """Once its pins have gone of their own accord, and only if it has the active tensors."""
        standby, active = self._standby, self.active
        if not (standby and active and standby.layout.weights == active.layout.weights):
            return None
        await self.changes.until(lambda: not standby.pins)
        return await self.claim_standby(active.layout) if standby.look_for_files() else None

    def unseal_standby(self) -> Buffer | None:
        """It has been drained, and may be written from now on."""
        if self._standby is not None:
            assert not self._standby.pins
            self._standby.manifest = None
        return self._standby

    async def claim_standby(self, layout: Layout) -> Buffer:
        """A buffer of this layout, once it has been drained."""
        if standby := self.unseal_standby():
            if standby.layout.weights != layout.weights or not standby.look_for_files():
                return await self._replace_standby(standby, layout)
            if standby.layout == layout:
                return standby
        if self.active is None:  # Both at once, so that no later version waits for the second.
            await self._allocate_standby(layout)
            self.active, self._standby = self._standby, None
        return await self._allocate_standby(layout)

    async def _replace_standby(self, old: Buffer, layout: Layout) -> Buffer:
        self._standby, pages = None, None

        def remove() -> None:  # Assigned on the thread, since the caller may be cancelled.
            nonlocal pages
            pages = old.remove(keep_bytes=_file_bytes(layout))

        try:
            await in_thread(None, remove)
            return await self._allocate_standby(layout, pages)
        finally:
            if pages:
                await in_thread(None, pages.release)

    async def _allocate_standby(self, layout: Layout, pages: MappedFile | None = None) -> Buffer:
        """A standby buffer that is still there differs only in its small files."""
        old, spare = self._standby, None
        reused_bytes = _footprint_bytes(old.layout) if old else 0
        if not old and spares_in(self._folder):
            size_bytes = _file_bytes(layout)
            spare, reused_bytes = await in_thread(None, choose_spare, self._folder, size_bytes)
        await self._wait_for_room(layout, reused_bytes)
        if is_in_memory(self._folder):  # Pages of a disk can be dropped.
            self._check_memory_limits(layout, reused_bytes)
        self._standby = None

        def allocate() -> Buffer:
            # Assigned on the thread, or a cancelled caller would leave a file that nothing owns.
            self._standby = Buffer(self._folder, layout, old, spare, pages)
            return self._standby

        try:
            return await in_thread(None, allocate)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.ENOMEM):
                raise
            raise NoSpace(self._advice(layout)) from None

    async def _wait_for_room(self, layout: Layout, reused_bytes: int) -> None:
        """Readers take a moment to unmap a deleted buffer, be it this process's or the last's."""
        need_bytes, deadline_s = _footprint_bytes(layout), now_s() + self._settings.drain_s
        usage = shutil.disk_usage(self._folder)
        if not usage.total:  # A tmpfs without a limit.
            return
        is_too_small = usage.total < 2 * need_bytes
        if is_too_small and self.manifest is None:  # With a version, it serves on.
            raise BadConfig(self._advice(layout))
        while shutil.disk_usage(self._folder).free + reused_bytes < need_bytes:
            if is_too_small:
                raise NoSpace(self._advice(layout))
            if now_s() > deadline_s:
                raise NoSpace(
                    f"too little shared memory is free in {self._folder.parent}, though it is large"
                    " enough: look for other files there, or a process that holds a deleted buffer"
                )
            await asyncio.sleep(_LOOK_FOR_ROOM_S)

    def _check_memory_limits(self, layout: Layout, reused_bytes: int) -> None:
        """Beyond one of these no allocation fails. The kernel kills the worker instead."""
        need_bytes = _footprint_bytes(layout)
        all_bytes = MODELS_IN_A_WORKER * need_bytes + _PROCESS_BYTES
        for limit_bytes, used_bytes in memory_limits():
            limit = f"the memory limit of this container or unit, {limit_bytes // 10**6:,} MB,"
            if limit_bytes < all_bytes:  # With a version, it serves on.
                raise (NoSpace if self.manifest else BadConfig)(
                    f"{limit} is too low for two buffers: raise it to"
                    f" {math.ceil(all_bytes / 1e6):,} MB, and whatever the engine needs,"
                    f" with {math.ceil(2 * PAGE_TABLE_SHARE * need_bytes / 1e6):,} MB of page"
                    " tables for each reader but the first"
                )
            if limit_bytes - used_bytes + reused_bytes < need_bytes:
                raise NoSpace(
                    f"{limit} leaves no room for a buffer beside the {used_bytes // 10**6:,} MB"
                    " in use: raise it, or look for a process that holds a deleted buffer"
                )

    def _advice(self, layout: Layout) -> str:
        return (
            f"too little shared memory: give {self._folder.parent} room for two buffers of"
            f" {math.ceil(_footprint_bytes(layout) / 1e6):,} MB, or set shm_dir"
        )

    def swap(self, manifest: Manifest, hashed_since_s: float) -> None:
        """The standby buffer has just been hashed, all of it, and holds this version."""
        assert self.manifest is None or manifest.version >= self.manifest.version
        assert self._standby is not None
        is_repair = manifest.version == self.version
        self._standby.write_header()  # No hash covers it, and it may have rotted too.
        self._standby.manifest, self._standby.scrubbed_at_s = manifest, hashed_since_s
        self.active, self._standby = self._standby, self.active
        self.damaged = False
        if self._pin_timer:
            self._pin_timer.cancel()
        if not is_repair:  # Pins on the active version last until a newer one needs their buffer.
            self._pin_timer = asyncio.get_running_loop().call_later(
                self._settings.pin_limit_s, lambda: self._revoke(self._standby)
            )
        self.changes.announce()

    def condemn(self, buffer: Buffer, chunk_index: int | None) -> None:
        """It has rotted, in this chunk or in its header."""
        self.damaged |= buffer is self.active
        if chunk_index is not None:
            buffer.holds[chunk_index] = None
        for pin in buffer.pins:
            pin.unsound = True
        self._revoke(buffer)
        self.on_condemned(buffer)

    def notice_deletion(self) -> None:
        """Has the active buffer repaired if it has lost files. Its pins are sound, and stay."""
        if self.damaged or not (self.active and self.manifest) or self.active.look_for_files():
            return
        self.damaged = True
        self.changes.announce()
        self.on_deleted()

    def _revoke(self, buffer: Buffer | None) -> None:
        pins = buffer.pins if buffer else ()
        for pin in [pin for pin in pins if pin.unsound or not pin.is_firm]:
            pin.buffer.pins.remove(pin)
            metrics.CUT_ROLLOUTS.inc(not pin.is_firm)  # An engine counts its own.
            pin.revoked.set()
            pin.on_revoked()
        self.changes.announce()


def _file_bytes(layout: Layout) -> int:
    return len(encode_header(layout)) + layout.weights.size_bytes


def _footprint_bytes(layout: Layout) -> int:
    """What a buffer takes of shared memory, where each file fills whole pages."""
    sizes_bytes = [file.size_bytes for file in layout.files.values()]
    sizes_bytes.append(_file_bytes(layout))
    return sum(size + -size % mmap.PAGESIZE for size in sizes_bytes)
