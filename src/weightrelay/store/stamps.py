"""Keeps a store's record of what it has read intact in the bucket, across restarts.

Without it, the store would read a whole keyframe again before it counted for a commit. That is all
that its loss costs, so it is not synced.
"""

import asyncio
import contextlib
from pathlib import Path

from weightrelay.errors import Corrupt
from weightrelay.protocol import messages
from weightrelay.runtime.threads import in_thread
from weightrelay.runtime.writing import replace_file
from weightrelay.storage.bucket import BucketBlobStore, Stamps

_SAVE_EVERY_S = 1.0


class SavedStamps:
    def __init__(self, folder: Path, blobs: BucketBlobStore) -> None:
        self._path, self._blobs, self._saved_count = folder / "stamps", blobs, 0
        with contextlib.suppress(Corrupt, OSError):
            blobs.intact = messages.unseal(self._path.read_bytes(), Stamps, str(self._path))

    async def save_changes(self) -> None:
        await asyncio.sleep(_SAVE_EVERY_S)
        if (count := self._blobs.change_count) != self._saved_count:
            with contextlib.suppress(OSError):  # Others complain of such a disk.
                await in_thread(None, self._write)
                self._saved_count = count

    def _write(self) -> None:
        replace_file(self._path, messages.seal(self._blobs.intact), durable=False)
