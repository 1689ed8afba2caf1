"""This module stages a worker's patch file on a thread, while the worker is still writing it."""

import mmap
import threading
from contextlib import AbstractContextManager

from weightrelay.codec.patch import Patch
from weightrelay.integrations.patching.devices import threads
from weightrelay.integrations.patching.links import NeedsFullLoad, failure_of
from weightrelay.integrations.patching.patcher import Patcher
from weightrelay.worker.engine import PatchFile

_THREADS = 4  # journal/patch-maps.md gives the throughput of one thread.
_LONGEST_WAIT_S = 0.05  # The wait for more of the patch doubles up to this while nothing comes.


class PatchReader:
    """This class runs the thread. No other may call the patcher until `finish` or `cancel` ends."""

    def __init__(
        self, patch: PatchFile, patcher: Patcher, stream: AbstractContextManager[object]
    ) -> None:
        """Starts the thread, which runs its operations within `stream`."""
        self.patch, self._patcher, self._stream = patch, patcher, stream
        self.failure = ""
        self._is_cancelled = False
        self._is_closed = threading.Event()  # It is set once there is nothing more to wait for.
        self._thread = threading.Thread(target=self._run, name="weightrelay-staging", daemon=True)
        self._thread.start()

    @property
    def is_running(self) -> bool:
        return self._thread.is_alive()

    def finish(self) -> None:
        """Waits until the patch is staged, or raises. The patch must be complete by now."""
        self._is_closed.set()
        self._thread.join()
        if self.failure:
            raise NeedsFullLoad(self.failure)

    def cancel(self) -> None:
        self._is_cancelled = True
        self._is_closed.set()
        self._thread.join()

    def _run(self) -> None:
        self.failure = failure_of(self._stage)
        if self.failure:
            failure_of(self._patcher.drop)  # A file that is mapped keeps its memory.

    def _stage(self) -> None:
        with self.patch.path.open("rb") as file:
            patch = Patch(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ), self.patch.layout)
        if patch.identity != self.patch.identity:
            raise NeedsFullLoad("the patch has been replaced by another")
        rest_s = wait_s = self._patcher.device.rest_s
        with self._stream, threads(_THREADS) as pool:
            staging = self._patcher.begin(patch)
            while True:
                is_last = self._is_closed.is_set() or not self.patch.path.exists()
                self._check_is_wanted()
                has_grown = staging.advance(pool, self._check_is_wanted)
                if staging.is_whole or is_last:
                    break
                wait_s = rest_s if has_grown else min(2 * wait_s, _LONGEST_WAIT_S)
                self._is_closed.wait(wait_s)
        self._patcher.finish()

    def _check_is_wanted(self) -> None:
        if self._is_cancelled:
            raise NeedsFullLoad("the staging was cancelled")
