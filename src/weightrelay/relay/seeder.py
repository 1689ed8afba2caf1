"""A relay as its workers' tracker and source. `protocol/tracker.py` makes the decisions.

Workers can feed each other only if they hold the same part of the model, so each part has a tracker
of its own. Every piece is seeded in each, and a worker ignores those that don't touch its part. So
a relay needn't know what a part covers.
"""

import random
import secrets
from collections.abc import Callable
from functools import partial

from weightrelay.codec.piece import Item, is_compacted
from weightrelay.protocol.announcements import (
    FromSubscriber,
    Hello,
    ItemSet,
    PeerList,
    Series,
    Stalled,
    unpack,
)
from weightrelay.protocol.tracker import MAX_WORKERS, Tracker
from weightrelay.runtime.clock import now_s
from weightrelay.transfer.uploader import Read, Subscriber, Uploader

# Each costs work for each piece. Further parts share one, and rely on stalls to be served.
_MAX_TRACKERS = 256
_SHARED = ""


class Seeder(Uploader):
    def __init__(
        self,
        held: ItemSet,
        read: Read,
        stall_s: float,
        on_lacking: Callable[[Series, int], None],
        foreign: Callable[[], int] = lambda: 0,
    ) -> None:
        """`on_lacking` is told of the items that a stalled worker needs and this relay lacks.

        `foreign` gives the items that only other relays keep.
        """
        super().__init__(held, read)
        self._new_tracker = partial(
            Tracker[Subscriber], random.Random(secrets.randbits(64)), stall_s
        )
        self._trackers: dict[str, Tracker[Subscriber]] = {}  # by part, while it has a worker
        self._parts: dict[Subscriber, str] = {}
        self._on_lacking, self._foreign = on_lacking, foreign
        # What each stalled worker last asked for that had not arrived yet.
        self._waiting_for: dict[Subscriber, tuple[Series, int]] = {}
        held.listeners.append(self._on_change)

    def seed(self, item: Item, *, has_crossed: bool) -> None:
        """Not a compacted keyframe, which no worker needs unless it says so."""
        for tracker in () if is_compacted(item) else self._trackers.values():
            tracker.seed(item, is_owner=has_crossed)

    def _on_change(self, series: Series) -> None:
        for tracker in () if self._held[series] else self._trackers.values():
            tracker.forget(series)
        for subscriber, (asked, needed) in list(self._waiting_for.items()):
            if asked == series and self._can_help(series, needed):
                self._help(subscriber, series)

    def _shown_to(self, subscriber: Subscriber, series: Series) -> int:
        part = self._parts.get(subscriber)
        return 0 if part is None else self._trackers[part].shown_to(subscriber, series)

    def _on_message(self, subscriber: Subscriber, message: FromSubscriber) -> None:
        if isinstance(message, Hello):
            self._join(subscriber, message)
        elif isinstance(message, Stalled):
            series, needed = message.series, unpack(message.needed)
            self._waiting_for[subscriber] = series, needed
            if self._can_help(series, needed):
                self._help(subscriber, series)
            if lacking := needed & ~self._held[series]:
                self._on_lacking(series, lacking)

    def _join(self, subscriber: Subscriber, hello: Hello) -> None:
        if subscriber not in self._parts:
            if len(self._parts) >= MAX_WORKERS:
                return
            has_room = hello.part in self._trackers or len(self._trackers) < _MAX_TRACKERS
            self._parts[subscriber] = hello.part if has_room else _SHARED
        if (part := self._parts[subscriber]) not in self._trackers:
            self._trackers[part] = self._new_tracker()
        subscriber.send(PeerList(self._trackers[part].join(subscriber, hello.address)))
        self._refresh_if_few(part)

    def _can_help(self, series: Series, needed: int) -> bool:
        """A worker that is stuck at another relay's range would be stuck at this one's next."""
        held = self._held[series]
        return bool(needed & held or (held and needed & self._foreign()))

    def _help(self, subscriber: Subscriber, series: Series) -> None:
        del self._waiting_for[subscriber]
        if (part := self._parts.get(subscriber)) is None:
            return
        is_owed = bool(subscriber.deltas or subscriber.snapshots)
        peers = self._trackers[part].help(subscriber, series.version, now_s(), is_owed=is_owed)
        subscriber.send(PeerList(peers))
        self._announce_all_to(subscriber)

    def _on_leave(self, subscriber: Subscriber) -> None:
        self._waiting_for.pop(subscriber, None)
        if (part := self._parts.pop(subscriber, None)) is not None:
            self._trackers[part].leave(subscriber)
            self._refresh_if_few(part)
            if not self._trackers[part]:
                del self._trackers[part]

    def _refresh_if_few(self, part: str) -> None:
        """A part's only worker is shown everything, and one may just have become or ceased to be
        that."""
        if len(tracker := self._trackers[part]) <= 2:
            for subscriber in tracker:
                self._announce_all_to(subscriber)
