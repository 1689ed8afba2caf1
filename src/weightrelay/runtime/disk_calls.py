"""A disk may hang, and its process go on answering. So the calls that wait for it are watched."""

import contextlib
import math
from collections.abc import Iterator

from weightrelay.errors import Unavailable
from weightrelay.runtime.clock import now_s


class DiskCalls:
    """This process's calls of one kind, in any thread. A disk may hang on one kind alone."""

    def __init__(self, kind: str) -> None:
        self._kind = kind
        self._began_s: dict[object, float] = {}
        self._ended_s = -math.inf

    @contextlib.contextmanager
    def watched(self) -> Iterator[None]:
        call = object()
        self._began_s[call] = now_s()
        try:
            yield
        finally:
            self._ended_s = now_s()
            del self._began_s[call]

    def check(self, limit_s: float) -> None:
        """However long one call takes, the disk is only slow while others end."""
        waited_s = now_s() - max(
            min(self._began_s.copy().values(), default=math.inf), self._ended_s
        )
        if waited_s > limit_s:
            raise Unavailable(f"its disk has finished no {self._kind} for {waited_s:.0f} s")


READS, WRITES, SYNCS = DiskCalls("read"), DiskCalls("write"), DiskCalls("sync of a folder")


def check_disk_moves(limit_s: float) -> None:
    for calls in (READS, WRITES, SYNCS):
        calls.check(limit_s)
