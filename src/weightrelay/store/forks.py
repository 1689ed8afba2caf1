"""Tells a store that has just started whether the log went on from its head, or from a rival.

Servers that ran on an old copy of their data have the same origin, and may have gone further. A
head that was never confirmed may have a rival in any log. One that was has none in its own.
"""

from weightrelay.errors import OtherLog
from weightrelay.log.etcd import Log
from weightrelay.protocol.log import RESTORE_ADVICE, LogState
from weightrelay.protocol.reports import Publication


class ForkCheck:
    def __init__(self, log: Log, seen: LogState, account: Publication | None) -> None:
        """`account` is the publisher's of that head's number, which it gives once confirmed."""
        self._log, self._seen, head = log, seen, seen.head
        self._head = head if head and account and account.hash == head.hash else None

    async def check_mark(self, mark: LogState) -> None:
        """Another store's. One that has this head too doesn't show that the log has."""
        if mark.version > self._seen.version:
            await self.check(mark)

    async def check(self, state: LogState) -> None:
        """Before the store's mark moves on to this state."""
        if (head := self._head) is None or state.restoring or state.version < head.version:
            return
        # A restore leaves etcd's history as it was, which may be the other branch's.
        is_own = head in state.named or any(it.head == head.attempt for it in state.restores)
        if not is_own:
            if state.version == head.version or state.may_be_rival_of(self._seen):
                return  # The mark refuses it, and it says nothing of the next state.
            entry = await self._log.committed(head.version)
            if entry and entry.hash != head.hash:
                raise OtherLog(
                    f"the log has other weights than this store under version {head.version}: start"
                    f" every store with its latest disk and {RESTORE_ADVICE} or, to give those up,"
                    " empty this one"
                )
        self._head = None
