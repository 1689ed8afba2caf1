"""This module saves a store's record of the bucket's objects that it has read back intact.

Without the record, a restarted store would read a whole keyframe again before it could count
towards a commit. Losing the record costs only that time, so the file is not fsynced.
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
            with contextlib.suppress(OSError):  # Other parts of the store report a failing disk.
                await in_thread(None, self._write)
                self._saved_count = count

    def _write(self) -> None:
        replace_file(self._path, messages.seal(self._blobs.intact), durable=False)
