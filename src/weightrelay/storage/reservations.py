"""This module reserves disk space for the keyframes that are being compacted.

A compacted keyframe is as large as sixty deltas, so it is begun only if all of it fits. A relay can
do without the keyframe, and deletes an unfinished one as soon as a delta needs the space. A store
can't, because its chain only grows, so an evicted keyframe might never fit again. On a store the
deltas wait instead.

A finished keyframe is never evicted here, since the store may have confirmed that it holds it. Only
the log releases such a keyframe.
"""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import filterfalse

from rich.filesize import decimal

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.errors import NoSpace
from weightrelay.protocol.catchup import Step
from weightrelay.storage.disk_files import DiskFiles

# Optional work leaves this share of the disk free, for the deltas that arrive while it runs.
_HEADROOM = 0.05
# A keyframe's size is estimated from the last one's. Deltas leave room for this much growth.
_GROWTH = 0.02


@dataclass
class _Reservation:
    """This is the space reserved for one compacted keyframe."""

    size_bytes: int
    held_bytes: int
    missing: set[PieceName]

    @property
    def wanted_bytes(self) -> int:
        return max(self.size_bytes - self.held_bytes, 0) if self.missing else 0


class Reservations:
    def __init__(self, files: DiskFiles, delete_keyframe: Callable[[Attempt], None]) -> None:
        self._files = files
        self._delete_keyframe = delete_keyframe
        self._reservations: dict[Attempt, _Reservation] = {}
        # These keyframes have outgrown their estimates, and need at least this much.
        self._outgrown_bytes: dict[Attempt, int] = {}
        # This is set when the disk refuses a write that seemed to fit.
        self._may_have_quota = False

    def __contains__(self, attempt: Attempt) -> bool:
        return attempt in self._reservations

    @property
    def unfinished(self) -> list[Attempt]:
        return [attempt for attempt, it in self._reservations.copy().items() if it.missing]

    @property
    def reserved_bytes(self) -> int:
        """Returns the bytes that deltas must leave free for the unfinished keyframes."""
        unfinished = (it for it in list(self._reservations.values()) if it.missing)
        return sum(it.wanted_bytes + int(_GROWTH * it.size_bytes) for it in unfinished)

    def shortfall_bytes(
        self, size_bytes: int, attempt: Attempt | None = None, headroom: float = _HEADROOM
    ) -> int:
        """Returns how many bytes are lacking for optional work of this size, or 0.

        What is already written of the keyframe of `attempt` counts towards that size.
        """
        own = self._reservations.get(attempt) if attempt else None
        if own and not own.missing:
            return 0
        others = [it for it in list(self._reservations.values()) if it is not own]
        wanted_bytes = max(size_bytes - (own.held_bytes if own else 0), 0)
        wanted_bytes += sum(it.wanted_bytes for it in others)
        free_bytes = self._files.free_bytes()
        return max(
            wanted_bytes + int(headroom * (self._files.used_bytes + free_bytes)) - free_bytes, 0
        )

    def capacity_bytes(self) -> int:
        """Returns how much the disk may hold in all, and still take optional work."""
        return int((1 - _HEADROOM) * (self._files.used_bytes + self._files.free_bytes()))

    def reserve(self, step: Step, size_bytes: int) -> None:
        """Reserves space for a compacted keyframe, or deletes its pieces and raises NoSpace."""
        attempt, files = step.manifest.attempt, self._files
        with files.rearranging:
            if attempt not in self._reservations:
                missing = set(filterfalse(files.holds, step.pieces()))
                held_bytes = sum(files.length(it) for it in step.pieces() if it not in missing)
                size_bytes = max(size_bytes, self._outgrown_bytes.get(attempt, 0))
                self._reservations[attempt] = _Reservation(size_bytes, held_bytes, missing)
            self._check_fits(attempt)
            if self._may_have_quota:
                self._check_quota(attempt)

    def put(self, name: PieceName, data: bytes | bytearray | memoryview) -> None:
        """Makes an optional write. If the rest of the keyframe won't fit, all of it is deleted."""
        with self._files.rearranging:
            if (reservation := self._reservations.get(name.attempt)) is None:
                raise NoSpace(f"the keyframe of version {name.attempt.version} has given way")
            if name not in reservation.missing and self._files.holds(name):
                return  # The piece was both copied and computed here, and must be counted once.
            if (held_bytes := reservation.held_bytes + len(data)) > reservation.size_bytes:
                reservation.size_bytes = self._outgrown_bytes[name.attempt] = held_bytes
            self._check_fits(name.attempt)
            try:
                self._files.write({name: data})
            except NoSpace:
                self._may_have_quota = True
                if reservation.missing:
                    self.give_up(name.attempt)
                raise
            if name in reservation.missing:
                reservation.held_bytes = held_bytes
                reservation.missing.remove(name)

    def give_up(self, attempt: Attempt) -> None:
        """Deletes a version's compacted keyframe, and leaves its delta."""
        with self._files.rearranging:
            self._reservations.pop(attempt, None)
            self._delete_keyframe(attempt)

    def end(self, attempt: Attempt) -> None:
        """Ends a reservation, when the keyframe becomes required or its version is deleted."""
        with self._files.rearranging:
            self._reservations.pop(attempt, None)
            self._outgrown_bytes.pop(attempt, None)

    def _check_fits(self, attempt: Attempt) -> None:
        size_bytes, files = self._reservations[attempt].size_bytes, self._files
        headroom = 0.0 if files.durable else _HEADROOM
        if short_bytes := self.shortfall_bytes(size_bytes, attempt, headroom):
            self.give_up(attempt)
            raise NoSpace(
                f"compaction needs {decimal(short_bytes)} more under {files.root}: {files.advice()}"
            )

    def _check_quota(self, attempt: Attempt) -> None:
        if not (wanted_bytes := self._reservations[attempt].wanted_bytes):
            return
        if not self._files.has_quota_for(wanted_bytes):
            self.give_up(attempt)
            raise NoSpace(
                f"compaction needs {decimal(wanted_bytes)} under {self._files.root}, which its file"
                " system refuses: free some space, or raise the quota"
            )
        self._may_have_quota = False
