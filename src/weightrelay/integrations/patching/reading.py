"""Stages a worker's patch file on a thread of its own, while the worker is still writing it."""

import mmap
import threading
from contextlib import AbstractContextManager

from weightrelay.codec.patch import Patch, State
from weightrelay.integrations.patching.links import NeedsFullLoad, failure_of
from weightrelay.integrations.patching.patcher import Patcher
from weightrelay.worker.engine import PatchFile

# It looks for more of the patch after the shortest wait, and doubles that while nothing comes.
_SHORTEST_WAIT_S, _LONGEST_WAIT_S = 0.001, 0.05


class PatchReader:
    """No other thread may call the patcher until `finish` or `cancel` has returned."""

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

    def _stage(self) -> None:
        with self.patch.path.open("rb") as file:
            patch = Patch(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ), self.patch.layout)
        if patch.identity != self.patch.identity:
            raise NeedsFullLoad("the patch has been replaced by another")
        with self._stream:
            staging, count = self._patcher.begin(), 0
            pending, wait_s = list(range(len(patch.layout.tensors))), _SHORTEST_WAIT_S
            while pending:
                was_closed, left = self._is_closed.is_set(), []
                for number in pending:
                    name, state = patch.layout.tensors[number].name, patch.state(number)
                    if self._is_cancelled:
                        raise NeedsFullLoad("the staging was cancelled")
                    if state is State.PENDING:
                        left.append(number)
                    elif state is State.LEFT_OUT:
                        staging.leave_out(name)
                    elif len((changes := patch.changes(number)).positions):
                        staging.add(name, *changes)
                        count += len(changes.positions)
                if left and (was_closed or not self.patch.path.exists()):
                    raise NeedsFullLoad("the patch is incomplete")
                wait_s = min(2 * wait_s, _LONGEST_WAIT_S) if left == pending else _SHORTEST_WAIT_S
                pending = left
                self._is_closed.wait(wait_s if pending else 0)
            self._patcher.finish(count)
