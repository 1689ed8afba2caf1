"""This module checks and writes the packs that the trainer uploads, in one thread job for each."""

import weakref
from collections.abc import Awaitable, Callable

import numpy as np
from numpy.typing import NDArray

from weightrelay.codec.pack import Pack
from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.errors import NoSpace
from weightrelay.net.keyring import Keyring
from weightrelay.protocol.announcements import locate_all
from weightrelay.protocol.manifest import Manifest
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.cache import PieceCache
from weightrelay.storage.checks import open_manifest, open_signed_pack
from weightrelay.store.uploads import Uploads
from weightrelay.transfer.fresh import Fresh
from weightrelay.transfer.link_uploader import LinkUploader

# A piece that waits in memory for a relay keeps its whole pack in memory. Beyond this many bytes of
# packs, relays are served from the disk.
_IN_MEMORY_BYTES = 256 << 20


class Intake:
    def __init__(
        self,
        keys: Keyring,
        cache: PieceCache,
        fresh: Fresh,
        for_relays: LinkUploader,
        to_bucket: Uploads | None,
        *,
        check_key: Callable[[Manifest], Awaitable[None]],
        collect_garbage: Callable[[], Awaitable[None]],
    ) -> None:
        self._keys, self._cache, self._fresh = keys, cache, fresh
        self._for_relays, self._to_bucket = for_relays, to_bucket
        self._check_key, self._collect_garbage = check_key, collect_garbage
        self._in_memory_bytes = 0
        self._freed_bytes = list[int]()  # Any thread may drop a pack's last view, and append here.

    async def check_and_keep(self, pack: Pack) -> None:
        """Checks and fsyncs every item of a pack. If any item fails its check, none is kept."""
        body = np.frombuffer(pack.body, np.uint8)
        items = Pack(pack.contents, body.data).split()
        if isinstance(first := next(iter(items)), Attempt):
            manifest = await in_thread(None, open_manifest, self._keys, first, items[first])
            await self._check_key(manifest)
        readers = self._for_relays.count_standing(list(items))
        try:
            await self._keep(items)
        except NoSpace:  # Garbage, such as a dead trainer's pieces, may not be collected yet.
            await self._collect_garbage()
            await self._keep(items)
        may_stay = any(readers.values()) and self._find_memory_for(body)
        if self._to_bucket:
            self._to_bucket.note(items)
        for item, data in items.items():
            if may_stay:
                self._fresh.put(item, data, readers[item])
            if isinstance(item, PieceName):
                self._for_relays.note_upload(item, len(data))
            else:
                self._for_relays.announce_now()

    async def _keep(self, items: dict[Item, memoryview]) -> None:
        """Checks and writes the items, and announces those that reach the disk. It announces them
        even if the call is cancelled, because the thread still finishes its writes."""
        blobs, held = self._cache.blobs, list(items)

        def check_and_write() -> None:
            pieces = {it: data for it, data in items.items() if isinstance(it, PieceName)}
            open_signed_pack(self._keys, pieces)
            blobs.put_all(items)

        try:
            await in_thread(None, check_and_write)
        except BaseException:
            held = list(filter(blobs.holds, items))
            raise
        finally:
            if held:
                series, bits = locate_all(held)
                self._cache.held[series] |= bits

    def _find_memory_for(self, body: NDArray[np.uint8]) -> bool:
        """Says whether a pack fits in the memory limit, and if so counts it until it is freed."""
        while self._freed_bytes:
            self._in_memory_bytes -= self._freed_bytes.pop()
        if self._in_memory_bytes + len(body) > _IN_MEMORY_BYTES:
            return False
        self._in_memory_bytes += len(body)
        weakref.finalize(body, self._freed_bytes.append, len(body))
        return True
