"""Holds a relay's newest pieces in memory, and writes them to its disk in the background.

A relay's disk is only a cache, so a piece can be announced and served as soon as it has been
checked. A crash loses the pieces that were not yet written, and the relay fetches them again. Each
file still appears whole, by a rename. Stores don't use this module, because they confirm a piece
only once it is synced. journal/relay-memory.md has the measurements.

An item in memory is in one of three states:

- *Queued*: its write has not ended. It is never evicted, however long the disk hangs.
- *Written*: it stays until its expected readers have read it, and for 2 s at most.
- *Unwritable*: the disk has refused it. It stays until newer items need its room.

All methods must be called on the event loop.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Container, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from weightrelay.codec.pack import MAX_PACK_BYTES, MAX_PACK_PIECES
from weightrelay.codec.piece import Attempt, Item, attempt_of
from weightrelay.protocol.announcements import ItemSet
from weightrelay.runtime.host import available_memory_bytes, memory_limits
from weightrelay.runtime.tasks import mark_seen
from weightrelay.runtime.waiting import Notifier

Data = bytes | bytearray | memoryview

_MOST_BYTES = 2 << 30  # A delta of a model of 140 GB has 1.6 GB.
_SHARE_OF_MEMORY = 0.25
# Queued items leave the rest of the limit to the items that the disk refuses meanwhile.
_QUEUED_SHARE = 0.875
_LINGER_S = 2.0
# Each thread writes one pack at a time. Further threads start only while packs queue, since a write
# may take as long as the page cache needs to get new pages, which on a VM is seconds for each GB.
_LEAST_WRITERS, _MOST_WRITERS = 2, 8


def memory_budget_bytes() -> int:
    """Returns the limit for a relay that starts now: 2 GiB, or a quarter of what its host has
    available or its container allows, if that is less."""
    allowed_bytes = min([available_memory_bytes(), *(it.limit_bytes for it in memory_limits())])
    return min(_MOST_BYTES, int(_SHARE_OF_MEMORY * allowed_bytes))


@dataclass(eq=False)
class _Entry:
    item: Item
    data: memoryview
    readers: int  # This many readers are still expected.


class MemoryCache:
    def __init__(
        self,
        limit_bytes: int,
        write: Callable[[Mapping[Item, Data]], Container[Item]],
        on_lost: Callable[[Item], None],
    ) -> None:
        """Makes a cache. `write` is called in a thread with a pack, and returns the items that were
        written. `on_lost` is called with each unwritable item that is evicted."""
        self.limit_bytes, self._write, self._on_lost = limit_bytes, write, on_lost
        self._entries: dict[Item, _Entry] = {}
        # Each entry is in one of these four collections. The first two hold the queued entries.
        self._waiting = OrderedDict[_Entry, None]()
        self._writing: set[_Entry] = set()
        self._written = OrderedDict[_Entry, None]()
        self._unwritable = OrderedDict[_Entry, None]()
        self.size_bytes = self._queued_bytes = 0
        self.refused = ItemSet()  # The disk has refused these, which may have been evicted since.
        # A separate pool keeps a hung disk from delaying the checks of pieces.
        self._pool = ThreadPoolExecutor(_MOST_WRITERS, "write-behind")
        self._writers: set[asyncio.Task[None]] = set()
        self._changes = Notifier()

    def __contains__(self, item: Item) -> bool:
        return item in self._entries

    def get(self, item: Item) -> memoryview | None:
        return entry.data if (entry := self._entries.get(item)) else None

    def serve(self, item: Item) -> memoryview | None:
        """Returns the item like `get`, and counts the caller as one of its expected readers."""
        if (entry := self._entries.get(item)) is None:
            return None
        entry.readers -= 1
        if entry.readers <= 0 and entry in self._written:
            self._remove(entry)
        return entry.data

    def serve_more(self, items: Iterable[Item], room_bytes: int) -> list[memoryview]:
        """Serves the first few of these items, as far as they are here and fit in `room_bytes`."""
        found = []
        for item in items:
            if (data := self.get(item)) is None or (room_bytes := room_bytes - len(data)) < 0:
                break
            found.append(data)
            self.serve(item)
        return found

    def write_behind(self, item: Item, data: Data, readers: int) -> bool:
        """Holds the item and queues its write. Returns False, and does neither, if the queue is
        full. The caller must then write the item itself, which gives backpressure."""
        if self._queued_bytes + len(data) > _QUEUED_SHARE * self.limit_bytes:
            return False
        self._waiting[self._add(item, data, readers)] = None
        self._queued_bytes += len(data)
        wanted = max(_LEAST_WRITERS, self._queued_bytes // MAX_PACK_BYTES)
        if len(self._writers) < min(wanted, _MOST_WRITERS):
            self._writers.add(writer := asyncio.create_task(self._write_all()))
            writer.add_done_callback(mark_seen)
        return True

    def hold_written(self, item: Item, data: Data, readers: int) -> None:
        """Holds an item that is on the disk already for its expected readers, if there is room."""
        self.discard(item)
        if readers and self.size_bytes + len(data) <= self.limit_bytes:
            self._linger([self._add(item, data, readers)])

    def hold_unwritable(self, item: Item, data: Data) -> None:
        """Holds an item that the disk has refused, so that the relay can still pass it on."""
        self._unwritable[self._add(item, data, 0)] = None
        self.refused.add(item)

    def discard(self, item: Item) -> None:
        if entry := self._entries.get(item):
            self._remove(entry)

    def discard_if_written(self, item: Item) -> None:
        if self._entries.get(item) in self._written:
            self.discard(item)

    async def remove(self, is_doomed: Callable[[Attempt], bool]) -> None:
        """Discards these attempts' items, and waits for those of their writes that have begun. A
        write that ended later would bring back a folder that the caller has deleted."""
        attempts = {*map(attempt_of, self._entries), *(it.attempt for it in self.refused.series)}
        doomed = set(filter(is_doomed, attempts))
        begun = {entry for entry in self._writing if attempt_of(entry.item) in doomed}
        for item in [item for item in self._entries if attempt_of(item) in doomed]:
            self.discard(item)
        for series in self.refused.series:
            if series.attempt in doomed:
                self.refused[series] = 0
        await self._changes.until(lambda: begun.isdisjoint(self._writing))

    async def flush(self) -> None:
        """Waits until the writes that are queued now have ended."""
        queued = {*self._waiting, *self._writing}
        await self._changes.until(
            lambda: queued.isdisjoint(self._waiting) and queued.isdisjoint(self._writing)
        )

    def _add(self, item: Item, data: Data, readers: int) -> _Entry:
        self.discard(item)
        while self.size_bytes + len(data) > self.limit_bytes:
            if self._written:
                self._remove(next(iter(self._written)))
            elif self._unwritable:
                self._remove(oldest := next(iter(self._unwritable)))
                self._on_lost(oldest.item)
            else:  # Only an unwritable item can pass the limit, and the next one will evict it.
                break
        entry = self._entries[item] = _Entry(item, memoryview(data), readers)
        self.size_bytes += len(data)
        return entry

    def _remove(self, entry: _Entry) -> None:
        """Takes the entry out of the cache. A write of it that has begun still ends."""
        del self._entries[entry.item]
        self.size_bytes -= len(entry.data)
        if entry in self._waiting or entry in self._writing:
            self._queued_bytes -= len(entry.data)
        for entries in (self._waiting, self._written, self._unwritable):
            entries.pop(entry, None)

    async def _write_all(self) -> None:
        try:
            while self._waiting:
                await self._write_pack(self._next_pack())
        finally:  # A done callback would come too late for an item that is queued in this turn.
            self._writers.discard(asyncio.current_task())

    def _next_pack(self) -> list[_Entry]:
        """Takes as many of the oldest waiting entries as may share a file."""
        pack = [first := self._waiting.popitem(last=False)[0]]
        size_bytes = len(first.data)
        while self._waiting and len(pack) < MAX_PACK_PIECES:
            size_bytes += len((entry := next(iter(self._waiting))).data)
            if size_bytes > MAX_PACK_BYTES or attempt_of(entry.item) != attempt_of(first.item):
                break
            pack.append(self._waiting.popitem(last=False)[0])
        return pack

    async def _write_pack(self, pack: list[_Entry]) -> None:
        self._writing.update(pack)
        items = {entry.item: entry.data for entry in pack}
        taken: Container[Item] = ()
        try:
            taken = await asyncio.get_running_loop().run_in_executor(self._pool, self._write, items)
        finally:
            self._end_writes(pack, {entry for entry in pack if entry.item in taken})

    def _end_writes(self, pack: list[_Entry], written: set[_Entry]) -> None:
        self._writing.difference_update(pack)
        held = [entry for entry in pack if self._entries.get(entry.item) is entry]
        for entry in held:
            self._queued_bytes -= len(entry.data)
            if entry not in written:
                self._unwritable[entry] = None
                self.refused.add(entry.item)
            elif entry.readers <= 0:
                self._remove(entry)
        self._linger([entry for entry in held if entry in written and entry.readers > 0])
        self._changes.announce()

    def _linger(self, entries: list[_Entry]) -> None:
        # The timer holds only names, or it would keep the bytes of an entry that has been read.
        items = [entry.item for entry in entries]

        def expire() -> None:
            for item in items:
                self.discard_if_written(item)

        if entries:
            self._written.update(dict.fromkeys(entries))
            asyncio.get_running_loop().call_later(_LINGER_S, expire)
