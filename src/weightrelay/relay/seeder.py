"""This module makes a relay its workers' tracker and source. `protocol/tracker.py` decides.

Workers can supply each other only if they hold the same part of the model, so each part has its own
tracker. Every piece is seeded in each tracker, and a worker ignores the pieces that don't touch its
part. So a relay needn't know what a part covers.

If a region splits the model in several ways, many parts need each piece, and three seeds in each
part would be too many copies. A piece then gets one seed in each part at first: in some parts from
the relay that downloaded it, and in the rest from the other relay. The usual seeds follow a little
later, and request the piece only if they still lack it.
"""

import asyncio
import math
import random
import secrets
from collections.abc import Callable, Collection
from functools import partial
from itertools import chain

from msgspec.structs import replace

from weightrelay.codec.piece import Item, is_compacted
from weightrelay.net.channel import Channel
from weightrelay.protocol.announcements import (
    FromSubscriber,
    Hello,
    ItemSet,
    Lacking,
    PeerList,
    Series,
    Stalled,
    Waiting,
    locate,
    locate_all,
    unpack,
)
from weightrelay.protocol.reach import UploadSlots
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.tracker import MAX_WORKERS, Tracker
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.recent import Recent
from weightrelay.transfer.packs import Allowance
from weightrelay.transfer.read_ahead import ReadAhead
from weightrelay.transfer.uploader import Read, Subscriber, Uploader

# Each tracker costs work for each piece. Parts beyond this limit share the whole model's tracker,
# and get their pieces by reporting stalls.
_MOST_TRACKERS = 256
_HELD_BACK_S = 2.0  # The usual seeds wait this long, within the 3 s that a bad peer may cost.
_MOST_LATE_SERIES = 16
_TURN_S = 0.05  # A worker usually requests what it has been shown within this time.


class Seeder(Uploader):
    def __init__(
        self,
        held: ItemSet,
        read: Read,
        stall_s: float,
        on_lacking: Callable[[Series, int, bool], None],
        on_waiting: Callable[[Waiting], None],
        is_keyframe: Callable[[Series], bool] = lambda series: series.compacted,
        listed: Callable[[], Collection[str]] = tuple,
    ) -> None:
        """Makes a seeder.

        `on_lacking` is called with the items that a stalled worker needs and this relay lacks, and
        with whether the worker needs the later versions too. `listed` returns the addresses of the
        region's workers in the cluster file.
        """
        ahead = ReadAhead(read, lambda item: is_keyframe(locate(item)[0]))
        super().__init__(held, ahead.read)
        self.on_request = ahead.prepare
        self._spreading, rng = ItemSet(), random.Random(secrets.randbits(64))
        self._held_back, self._rationed = ItemSet(), ItemSet()
        self._is_giving_turns = False
        self._new_tracker = partial(
            Tracker[Subscriber], rng, stall_s, self._spreading, self._held_back, self._rationed
        )
        self._trackers = {0: self._new_tracker()}  # The keys are the parts' tags.
        self._part_tags: dict[Subscriber, int] = {}
        self._on_lacking, self._on_waiting = on_lacking, on_waiting
        # This replaces `on_lacking` for a worker that needs no other item of the series.
        self.on_lacking_the_rest: Callable[[Series, int], None] = lambda *_: None
        # These two callbacks are for a keyframe that the relay has no room to keep.
        self.ahead_bytes: Callable[[Series], int] = lambda _: 0
        self.on_needed_ahead: Callable[[Series, int], None] = lambda *_: None
        # This is each stalled worker's last request for items that had not arrived yet. Each bitmap
        # is unpacked once, so that a comparison costs no more than the length of what is really
        # held.
        self._waiting_for: dict[Subscriber, tuple[Stalled, int]] = {}
        self._stall_s = stall_s
        self._next_piece_due_s = -math.inf  # See `leave_to_spread`.
        # This is the last version that each worker said it awaited, and when.
        self._awaited: dict[Subscriber, tuple[int, float]] = {}
        self._is_keyframe = is_keyframe
        # This is when each worker last awaited a keyframe.
        self._gathering_at_s: dict[Subscriber, float] = {}
        self._listed = listed
        self._addresses: dict[Subscriber, str] = {}
        # This holds the stage count of each part that has a worker, by the part's tag.
        self._stages: dict[int, int] = {}
        # This is when each worker last said that it has no weights.
        self._empty_at_s: dict[Subscriber, float] = {}
        self._allowance = Allowance()
        # This is true if the relay's NIC is slow, and it has left the link to a sibling.
        self.has_withdrawn = False
        # Some worker has reported these series as late.
        self._late = Recent[Series, None](_MOST_LATE_SERIES)
        held.listeners.append(self._on_change)

    def seed(
        self, item: Item, *more: Item, has_crossed: bool, has_sibling: Callable[[], bool] = bool
    ) -> None:
        """Shows a new item, or the pieces of one pack, to a few workers.

        A compacted keyframe is not seeded, since no worker needs it until it asks. A relay that has
        withdrawn seeds its sibling's pieces only to learn when its NIC has recovered. Each seed
        waits for that slow NIC, so this seeding stops once the version is late.
        """
        is_in_the_way = self.has_withdrawn and not has_crossed and locate(item)[0] in self._late
        if is_compacted(item) or is_in_the_way:
            return
        if any(len(it) > 1 and it.has_lone_worker() for it in self._trackers.values()):
            self._ration(*locate_all([item, *more]))
        self.announce(locate(item)[0])  # The item may have been announced as held already.
        if len(set(self._stages.values())) <= 1:
            self._seed_each_part([item, *more], has_crossed)
            return
        tags = sorted(self._stages, key=lambda tag: (self._stages[tag], tag))
        if has_sibling():
            middle = (len(tags) - 1) // 2  # The owner also sends the other relay a copy.
            tags = tags[:middle] if has_crossed else tags[middle:]
        for tag in tags:
            self._trackers[tag].seed(item, *more, is_owner=False)
        series, bits = locate_all(pack := [item, *more])
        self._held_back[series] |= bits
        asyncio.get_running_loop().call_later(
            min(_HELD_BACK_S, self._stall_s), self._release, pack, has_crossed
        )

    def _ration(self, series: Series, bits: int) -> None:
        """Shows these items to the workers that have no peer, a few workers at a time."""
        if not self._is_giving_turns:
            self._is_giving_turns = True
            slots = UploadSlots(self.count_sent_bytes(), now_s())
            asyncio.get_running_loop().call_soon(self._give_turns, slots)
        self._rationed[series] |= bits

    def _give_turns(self, slots: UploadSlots) -> None:
        ranks = dict(chain(*(it.awaiting_turns().items() for it in self._trackers.values())))
        if not ranks:
            self._is_giving_turns = False
            for series in self._rationed.series:
                self._rationed[series] = 0
                self.announce(series)
            return
        asyncio.get_running_loop().call_later(_TURN_S, self._give_turns, slots)
        sent_bytes = self.count_sent_bytes()
        busy = sum(bool(it.owed or it.unacknowledged_bytes) for it in self._subscribers)
        count = slots.free(len(ranks), busy, sent_bytes, now_s())
        for subscriber in sorted(ranks, key=ranks.__getitem__)[:count]:
            self._tracker_of(subscriber).give_turn(subscriber, now_s())
            for series in self._rationed.series:
                self._announce_to(subscriber, series)

    def _seed_each_part(self, pack: list[Item], is_owner: bool) -> None:
        for tracker in self._trackers.values():
            tracker.seed(*pack, is_owner=is_owner)

    def _release(self, pack: list[Item], is_owner: bool) -> None:
        self._held_back.discard_bits(*locate_all(pack))
        if held := [item for item in pack if item in self._held]:
            self._seed_each_part(held, is_owner)
            self.announce(locate(held[0])[0])

    def seed_among_waiting(self, piece: Item, *, has_crossed: bool) -> None:
        """Seeds an old keyframe's piece among the workers that await a keyframe, since the region's
        other workers would not take it."""
        since_s = now_s() - 2 * self._stall_s
        waiting = [it for it, at_s in self._gathering_at_s.items() if at_s > since_s]
        self.announce(locate(piece)[0])
        for tracker in self._trackers.values():
            tracker.seed_among(piece, waiting, is_owner=has_crossed)

    def leave_to_spread(self, piece: Item, wait_s: float) -> None:
        """Hides a piece from stalled workers for `wait_s`, so that it spreads among peers.

        While more pieces keep coming the seeds may be behind, so the piece stays hidden for up to
        three times as long. A worker with no peers makes up that time once the link has finished.
        """
        loop, latest_s = asyncio.get_running_loop(), now_s() + 3 * wait_s

        def show() -> None:
            if now_s() < min(latest_s, self._next_piece_due_s):
                loop.call_later(TIMING.deadline_s, show)
            else:
                self._spreading.discard(piece)
                self.announce(locate(piece)[0])

        if wait_s:
            self._next_piece_due_s = now_s() + wait_s / 3
            self._spreading.add(piece)
            loop.call_later(wait_s, show)

    def _on_change(self, series: Series) -> None:
        if not self._held[series]:
            self._rationed[series] = 0
            for tracker in self._trackers.values():
                tracker.forget(series)
        for subscriber, (stalled, needed) in list(self._waiting_for.items()):
            if stalled.series == series:
                self._help_if_held(subscriber, stalled, needed)

    def _shown_to(self, subscriber: Subscriber, series: Series) -> int:
        return self._tracker_of(subscriber).shown_to(subscriber, series)

    def _pack_bytes(self, connection: Channel, subscriber: Subscriber) -> int:
        """Allows a pack as large as an equal share of what the relay's busy connections carry.

        A host of a replica takes its pieces in short bursts, so its own connection's rate says
        little.
        """
        shared_bytes = self._allowance.size_bytes(
            self.count_sent_bytes, now_s(), self._count_sending
        )
        return max(shared_bytes, super()._pack_bytes(connection, subscriber))

    def _count_sending(self) -> int:
        return sum(subscriber.is_sending for subscriber in self._subscribers)

    def _tracker_of(self, subscriber: Subscriber) -> Tracker[Subscriber]:
        return self._trackers[self._part_tags.get(subscriber, 0)]

    def _on_message(self, subscriber: Subscriber, message: FromSubscriber) -> None:
        if isinstance(message, Hello):
            self._join(subscriber, message)
        elif isinstance(message, Waiting):
            self._note_awaited(subscriber, message.series)
            self._on_waiting(message)
            if message.has_nothing:
                self._note_empty(subscriber, message.series)
            if len(self._tracker_of(subscriber)) == 1:  # No peer can have the worker's part.
                self._ask_what_is_next(subscriber, message.series)
        elif isinstance(message, Stalled) and message.is_ahead:
            self.on_needed_ahead(message.series, unpack(message.needed))
        elif isinstance(message, Stalled) and message.is_late:
            series, needed = message.series, unpack(message.needed)
            self._late[series] = None
            self._tracker_of(subscriber).make_up(
                subscriber, series, needed, self._held[series], now_s()
            )
            self._announce_to(subscriber, series)
        elif isinstance(message, Stalled) and message.is_dripping:
            series = message.series
            if held := unpack(message.needed) & self._held[series] & ~self._spreading[series]:
                self._rescue(subscriber, message, held)
        elif isinstance(message, Stalled):
            series, needed = message.series, unpack(message.needed)
            self._waiting_for[subscriber] = replace(message, needed=b""), needed
            self._note_awaited(subscriber, series)
            self._help_if_held(subscriber, message, needed)
            if message.only_if_held and not needed & self._held[series]:
                subscriber.send(Lacking(series))
            if not message.only_if_held and (lacking := needed & ~self._held[series]):
                needs_later = message.needs_later and self._do_most_await(series.version)
                self._ask_what_is_next(subscriber, series)
                if message.is_the_rest:
                    self.on_lacking_the_rest(series, lacking)
                else:
                    self._on_lacking(series, lacking, needs_later)

    def _ask_what_is_next(self, subscriber: Subscriber, series: Series) -> None:
        """Asks a worker which pieces of an oversized keyframe it needs next.

        Otherwise only the few pieces that it awaits would cross the link, after each stall.
        """
        if ahead_bytes := self.ahead_bytes(series):
            subscriber.send(Lacking(series, ahead_bytes))

    def _join(self, subscriber: Subscriber, hello: Hello) -> None:
        if subscriber not in self._part_tags and len(self._part_tags) >= MAX_WORKERS:
            return
        has_room = hello.part_tag in self._trackers or len(self._trackers) < _MOST_TRACKERS
        tag = self._part_tags.setdefault(subscriber, hello.part_tag if has_room else 0)
        if tag not in self._trackers:
            self._trackers[tag] = self._new_tracker()
        tracker, self._addresses[subscriber] = self._trackers[tag], hello.address
        self._stages.setdefault(tag, hello.stages)
        peers = tracker.join(subscriber, hello.address, subscriber.host)
        reach = {"is_unreachable": hello.is_unreachable, "is_alone": hello.is_alone}
        if tracker.note_reach(subscriber, **reach):
            self._announce_all_to(subscriber)
        subscriber.send(PeerList(peers, *tracker.count_by_reach()))
        self._refresh_if_few(tracker)

    def _note_awaited(self, subscriber: Subscriber, series: Series) -> None:
        if self._is_keyframe(series):
            self._gathering_at_s[subscriber] = now_s()
        if not series.compacted:
            self._awaited[subscriber] = series.version, now_s()

    def _note_empty(self, subscriber: Subscriber, keyframe: Series) -> None:
        """Records that a worker has no weights, and fetches the keyframe if no worker has any.

        An old keyframe usually crosses only after a stall, which gives workers that hold the
        weights time to connect. That wait is needless if all the listed workers are connected and
        empty.
        """
        self._empty_at_s[subscriber] = now_s()
        if len(self._empty_at_s) < len(self._subscribers):
            return
        since_s, listed = now_s() - TIMING.link_deadline_s, set(self._listed())
        are_all_empty = min(self._empty_at_s.values()) > since_s
        if are_all_empty and listed and listed <= set(self._addresses.values()):
            self._on_lacking(keyframe, 0, True)

    def _do_most_await(self, version: int) -> bool:
        """Returns whether most workers are waiting for this version or an older version.

        One worker can't speak for its region, since it may just be unable to reach its peers. The
        others needn't have stalled, since the fetches for the first would keep them from stalling.
        """
        since_s = now_s() - 2 * self._stall_s
        count = sum(it <= version and at_s > since_s for it, at_s in self._awaited.values())
        return 2 * count > len(self._subscribers)

    def _help_if_held(self, subscriber: Subscriber, stalled: Stalled, needed: int) -> None:
        series = stalled.series
        if not (held := needed & self._held[series]):
            return
        del self._waiting_for[subscriber]
        if not (held := held & ~self._spreading[series]):
            return  # The worker has been waiting for the link, and its peers are not to blame.
        if self._rationed[series] and self._tracker_of(subscriber).is_alone(subscriber):
            # The worker is queued for this relay's NIC, which is saturated.
            self._rescue(subscriber, stalled, held)
            return
        is_owed = bool(subscriber.owed)
        peers = self._tracker_of(subscriber).help(
            subscriber,
            series.version,
            now_s(),
            is_owed=is_owed,
            is_repeated=stalled.is_repeated,
            is_compacted=series.compacted,
        )
        subscriber.send(PeerList(peers, *self._tracker_of(subscriber).count_by_reach()))
        self._rescue(subscriber, stalled, held)

    def _rescue(self, subscriber: Subscriber, stalled: Stalled, held: int) -> None:
        self._tracker_of(subscriber).rescue(
            subscriber, stalled.series, held, now_s(), is_bootstrapping=stalled.is_bootstrapping
        )
        self._announce_all_to(subscriber)

    def _on_leave(self, subscriber: Subscriber) -> None:
        tracker, tag = self._tracker_of(subscriber), self._part_tags.pop(subscriber, 0)
        tracker.leave(subscriber)
        self._waiting_for.pop(subscriber, None)
        self._awaited.pop(subscriber, None)
        self._gathering_at_s.pop(subscriber, None)
        self._addresses.pop(subscriber, None)
        self._empty_at_s.pop(subscriber, None)
        self._refresh_if_few(tracker)
        if not tracker:
            self._stages.pop(tag, None)
        if tag and not tracker:
            del self._trackers[tag]

    def _refresh_if_few(self, tracker: Tracker[Subscriber]) -> None:
        """Announces again to a tracker's workers, if one may have become or ceased to be its part's
        only worker. Such a worker is shown everything."""
        if len(tracker) <= 2:
            for subscriber in tracker:
                self._announce_all_to(subscriber)
