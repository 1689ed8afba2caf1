"""What a builder asks of its replica, and the answers for a worker that holds the whole model."""

from typing import Protocol

from weightrelay.protocol.manifest import Entry
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.head_watcher import HeadWatcher


class Replica(Protocol):
    @property
    def is_split(self) -> bool: ...

    def is_build_due(self) -> bool: ...

    def choose(self, preferred: Entry) -> Entry | None: ...

    def note_bootstrap(self) -> None: ...

    def may_swap(self) -> bool: ...

    def delay(self) -> str | None: ...


class Alone:
    is_split = False

    def __init__(self, watcher: HeadWatcher, buffers: Buffers) -> None:
        self._watcher, self._buffers = watcher, buffers

    def is_build_due(self) -> bool:
        return self._watcher.version > self._buffers.version or self._buffers.damaged

    def choose(self, preferred: Entry) -> Entry | None:
        return preferred

    def note_bootstrap(self) -> None:
        pass

    def may_swap(self) -> bool:
        return self._buffers.staged is not None

    def delay(self) -> str | None:
        return None
