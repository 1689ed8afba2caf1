"""This module saves the latest state of the log that a node has seen: its high-water mark.

The mark survives restarts, so the node can refuse a log that has gone backwards.

A store that has lost its mark may have been one of only two stores to see a commit. Such a store
has *caught up* once it has read a log that follows from the marks of all the other stores, and from
any bucket's mark. Until then it saves no mark, so a mark on a store's disk can always be trusted.

A store without a mark would follow any log that it was connected to, and would delete its own
versions as that log's garbage. So a store keeps a second copy of the mark, which is not fsynced and
may be older. In case both copies are lost, a third file that never changes names the log's origin.

This module compares only numbers. A store first proves descent, in `store/descent.py`.
"""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

from weightrelay.errors import BadConfig, BadLog, Corrupt, Unavailable
from weightrelay.log.link_files import LinkFiles
from weightrelay.protocol import messages
from weightrelay.protocol.log import (
    LogState,
    check_follows,
    gone_backwards,
)
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import Trouble
from weightrelay.runtime.threads import DaemonThread, in_thread
from weightrelay.runtime.waiting import Notifier
from weightrelay.runtime.writing import replace_file

_MARK_WAIT_S = 2.0


class HighWaterMark:
    def __init__(
        self, cluster_name: str, folder: Path, *, of_store: bool = False, has_bucket: bool = False
    ) -> None:
        self._path = folder / "seen"
        self._origin_path = folder / "origin" if of_store else None
        self._copy_path = folder / "seen-copy" if of_store else None
        self.links = LinkFiles(folder)  # Only a store saves links to disk.
        self._trouble = Trouble("save the log's state")
        self.write_trouble: str | None = None  # why the last write failed, if it did
        self._saving = asyncio.Lock()
        self._writer = DaemonThread()  # A write that hangs must not keep the node from stopping.
        self.changes = Notifier()
        loaded = self._load()
        self.seen = (
            loaded or _load(self._copy_path) or _load(self._origin_path) or LogState(cluster_name)
        )
        self.links.note(self.seen.links)
        self.caught_up = loaded is not None or not of_store
        self._saved: LogState | None = self.seen
        # This is the bucket's high-water mark. A store with an empty disk has no other, so for such
        # a store this is None, and no read of the log is trusted, until the bucket is read.
        self._bucket_mark = (
            None if has_bucket and not (loaded and loaded.revision) else LogState(cluster_name)
        )
        self._marked_version = 0
        self._has_bucket_answered = self._has_bucket_failed = False
        if self.seen.cluster != cluster_name:
            raise BadConfig(
                f"{folder} belongs to cluster {self.seen.cluster!r}: empty it, or choose another"
            )

    def note_caught_up(self) -> None:
        self.caught_up, self._saved = True, None

    def adopt(self, mark: LogState) -> None:
        """Adopts another store's mark, if that mark is further along the same log."""
        if mark.is_after(self.seen):
            with contextlib.suppress(BadLog):
                self._move_to(mark)

    def _move_to(self, state: LogState, *, is_merged: bool = False) -> None:
        if not is_merged:
            check_follows(state, self.seen)
        if self._copy_path:
            self.links.note(it for it in state.links if it not in self.seen.links)
        self.seen = state
        self.changes.announce()

    def note_bucket_mark(self, mark: LogState, version: int) -> None:
        """Records the bucket's mark. `version` is the highest version that the bucket shows to be
        decided, which may be known only from the name of a corrupt mark."""
        self._bucket_mark, self._marked_version = mark, version
        self._has_bucket_answered = True
        self.changes.announce()

    def note_bucket_failure(self) -> None:
        self._has_bucket_failed = True
        self.changes.announce()

    def is_marked(self, version: int) -> bool:
        """Says whether the bucket is known to have a mark, even a corrupt one, which shows that
        this version was prepared."""
        return version <= self._marked_version

    async def look_for_bucket_mark(self) -> bool:
        """Waits until the bucket has answered or failed, and returns whether it answered.

        A store whose disk may be out of date can go on without a failed bucket, unlike a store with
        an empty disk. The method raises Unavailable while the bucket may only be slow.
        """
        if not await self.changes.until(
            lambda: self._has_bucket_answered or self._has_bucket_failed, _MARK_WAIT_S
        ):
            raise Unavailable("this store has just started, and is waiting for the bucket")
        return self._has_bucket_answered

    async def until_bucket_mark_is_known(self) -> None:
        if self._bucket_mark is None and not await self.changes.until(
            lambda: self._bucket_mark, _MARK_WAIT_S
        ):
            raise Unavailable("this store is new, and the bucket hasn't said how far the log went")

    def expect(self) -> Callable[..., LogState]:
        """Returns a function that checks the answer to a read of the log, and advances the mark.

        Call this method when the read is issued. Reads can finish out of order, so each must follow
        only from the mark as it was when that read began. Pass `is_merged` to the returned function
        if that mark is on a merged branch, whose numbers can't be compared with the log's.
        """
        before, mark, marked_version = self.seen, self._bucket_mark, self._marked_version

        def accept(state: LogState, *, is_merged: bool = False) -> LogState:
            if not is_merged:
                check_follows(state, before)
            if mark:
                check_follows(state, mark)
            if state.decided_version < marked_version:
                raise gone_backwards(state, marked_version)
            if is_merged and self.seen is before:
                self._move_to(state, is_merged=True)
            elif state.is_after(self.seen):
                self._move_to(state)
            return state

        return accept

    async def save(self) -> None:
        """Saves the mark if it can. A write error doesn't stop the node, which may have to keep
        running to free space on the disk."""
        with contextlib.suppress(Unavailable):
            await self.save_or_raise()

    async def save_or_raise(self) -> None:
        async with self._saving:
            if not self.caught_up:
                raise Unavailable("this store has not caught up with the others")
            if (state := self.seen) is self._saved:
                return
            try:
                await self._writer.call(self._write, state)
            except OSError as error:
                self._trouble.note(error)
                self.write_trouble = f"can't save the log's state: {error}"
                raise Unavailable(self.write_trouble) from None
            self.write_trouble = None
            self._trouble.end()
            self._saved = state

    async def scrub(self) -> None:
        """Rewrites any of the mark's files that is corrupt or missing. Nothing else would repair
        them while the log doesn't change."""
        async with self._saving:
            if await in_thread(None, self._needs_writing):
                self._saved = None
        await self.save()

    def _needs_writing(self) -> bool:
        if is_rotten := self._is_rotten():
            logger.warning("replacing %s, which is damaged on disk, or missing", self._path)
        lacks_copy = bool(self._copy_path and self.seen.revision) and not _load(self._copy_path)
        return is_rotten or lacks_copy or self._lacks_origin_of(self.seen)

    def _is_rotten(self) -> bool:
        try:
            self._read()
        except FileNotFoundError:
            return self._saved is not None and self._saved.revision > 0
        except (Corrupt, OSError):
            return True
        return False

    def _load(self) -> LogState | None:
        try:
            return self._read()
        except FileNotFoundError:
            return None
        except (Corrupt, OSError) as error:
            logger.warning("starting as if with an empty disk, without %s: %s", self._path, error)
            return None

    def _lacks_origin_of(self, state: LogState) -> bool:
        return bool(self._origin_path and state.origin) and _load(self._origin_path) != _bare(state)

    def _read(self) -> LogState:
        return messages.unseal(self._path.read_bytes(), LogState, str(self._path))

    def _write(self, state: LogState) -> None:
        # The mark itself carries the last few links, so most commits need only one fsync.
        if any(it not in state.links for it in self.links.unsaved):
            self.links.save()
        replace_file(self._path, sealed := messages.seal(state), durable=True)
        if self._copy_path:
            with contextlib.suppress(OSError):
                replace_file(self._copy_path, sealed, durable=False)
        if self._origin_path and self._lacks_origin_of(state):
            replace_file(self._origin_path, messages.seal(_bare(state)), durable=True)


def _load(path: Path | None) -> LogState | None:
    if path:
        with contextlib.suppress(Corrupt, OSError):
            return messages.unseal(path.read_bytes(), LogState, str(path))
    return None


def _bare(state: LogState) -> LogState:
    return LogState(state.cluster, origin=state.origin)
