"""A store as the source of the relays, which are across the link."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

from weightrelay.codec.piece import Item, PieceName
from weightrelay.codec.placement import MAX_RANGES, PIECES_PER_RANGE
from weightrelay.net.channel import Channel
from weightrelay.protocol.announcements import (
    Announcement,
    Congested,
    Due,
    FromSubscriber,
    Hello,
    ItemSet,
    Leaving,
    Note,
    Pace,
    Series,
    StandingRequest,
    WarmUp,
    WindowFull,
    pack,
    unpack,
)
from weightrelay.protocol.crossing import STANDING_SERIES
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.transfer.tcp import Counts, warn_if_small
from weightrelay.transfer.throttle import Throttle
from weightrelay.transfer.uploader import Read, Subscriber, Uploader

# What a store's announcements of a compaction may cost a relay's link, on average, in each batch.
_COMPACTION_BYTES_PER_BATCH = 200
# A relay needs an announcement of the pieces that no standing request covers. So a store sends one
# early once they are this large together. Those of three stores then cost the link 0.3% at most.
_PROMPT_BYTES, _PROMPT_BYTES_PER_POSITION = 256 << 10, 256
# A sound link loses far less than this share. It is judged once it has carried this much.
_CONGESTED_SHARE, _JUDGED_BYTES = 0.02, 1 << 20
_JUDGED_US = 3_000_000  # for which it has been busy, likewise. Buffers take a while to grow.


@dataclass
class _Listener:
    """A relay that has said which one it is."""

    address: str
    told: dict[str, list[Announcement]]  # of each other relay of its region


class LinkUploader(Uploader):
    """This uploader takes standing requests, and so can announce seldom. It also passes on notes
    between the relays of a region."""

    # Two of the largest deltas. A relay that is further behind connects again, and requests anew.
    most_owed = 2 * MAX_RANGES
    # A relay needs one, but many may share an address, and a lost connection lingers.
    most_per_host = 64
    _batches = 0

    def __init__(
        self, held: ItemSet, read: Read, regions: Callable[[], dict[str, str]] = dict
    ) -> None:
        """`regions` gives that of each relay, by its address."""
        super().__init__(held, read)
        self._regions = regions
        self._listeners: dict[Subscriber, _Listener] = {}
        self._notes: dict[str, list[Announcement]] = {}  # the last, even of a relay that has gone
        self._heard: set[str] = set()  # since the last batch
        self._unrequested_bytes = 0  # likewise, of the pending version

    def announce_now(self) -> None:
        """An upload is complete, so its batch has nothing more to wait for. A relay whose store has
        frozen starts that store's deadline only when it hears this."""
        self._send_batch()

    def count_standing(self, item: Item) -> int:
        """The relays that will be sent it as soon as it is held."""
        return sum(item in subscriber.standing for subscriber in self._subscribers)

    def note_upload(self, piece: PieceName, size_bytes: int) -> None:
        pending = self._pending_version
        is_standing = pending and pending.ranges and piece.index % PIECES_PER_RANGE == 0
        if pending and pending.attempt == piece.attempt and not is_standing:
            self._unrequested_bytes += size_bytes
            self._changes.announce()

    async def handle(self, connection: Channel) -> None:
        connection.use_for_link()
        await super().handle(connection)

    def count_leaving(self) -> int:
        """The connections that are to be made again with a new certificate, and are still open."""
        return sum(self._is_leaving(end, it) for it, end in self._subscribers.items())

    def announce(self, series: Series) -> None:
        for subscriber in self._subscribers:
            subscriber.take_standing(series, self._held[series])
        super().announce(series)

    async def send_announcements(self) -> None:
        """It waits first, so that a quick publish costs one batch."""
        await self._changes.until(lambda: self._changed or self._heard)
        await asyncio.sleep(TIMING.announce_s)
        await self._changes.until(self._is_batch_due, TIMING.link_announce_s - TIMING.announce_s)
        self._unrequested_bytes = 0
        self._send_batch()
        heard, self._heard = self._heard, set()
        for subscriber in self._listeners:
            self._pass_on_notes(subscriber, heard)

    def _is_batch_due(self) -> bool:
        positions = sum(self._held[series].bit_length() for series in self._changed)
        return self._unrequested_bytes >= _PROMPT_BYTES + _PROMPT_BYTES_PER_POSITION * positions

    def _send_batch(self) -> None:
        """A large compaction changes a long bitmap for minutes, while no relay is waiting for it.
        So that skips batches. A relay that does miss a piece asks, and is told at once."""
        self._batches += 1
        put_off = [
            series
            for series in self._changed
            if series.compacted
            and self._batches % (1 + len(pack(self._held[series])) // _COMPACTION_BYTES_PER_BATCH)
        ]
        for series in put_off:
            del self._changed[series]
        super()._send_batch()
        self._changed.update(dict.fromkeys(put_off))

    def _on_message(self, subscriber: Subscriber, message: FromSubscriber) -> None:
        if isinstance(message, StandingRequest):
            self._throttle_of(subscriber).begin_delta()
            subscriber.standing[message.series] = unpack(message.items)
            for old in subscriber.standing.series[:-STANDING_SERIES]:
                subscriber.standing[old] = 0
            self._fall_due(subscriber, message.series, self._held[message.series])
        elif isinstance(message, Due):
            self._fall_due(subscriber, message.series, unpack(message.items))
        elif isinstance(message, Pace):
            self._throttle_of(subscriber).set_pace(message.bytes_per_s)
        elif isinstance(message, WarmUp):
            self._throttle_of(subscriber).warm_up(lambda: not subscriber.unacknowledged_bytes)
        elif isinstance(message, Leaving):
            subscriber.is_leaving = True
            subscriber.has_work.set()
        elif isinstance(message, Hello) and subscriber not in self._listeners:
            self._listeners[subscriber] = _Listener(message.address, {})
            self._pass_on_notes(subscriber, set())
        elif isinstance(message, Note) and self._is_own(subscriber, message):
            if message.announcements is not None:
                self._notes[message.relay] = message.announcements
            self._heard.add(message.relay)
            self._changes.announce()

    def _on_leave(self, subscriber: Subscriber) -> None:
        self._listeners.pop(subscriber, None)

    def _throttle_of(self, subscriber: Subscriber) -> Throttle:
        subscriber.throttle = subscriber.throttle or Throttle(self._subscribers[subscriber])
        return subscriber.throttle

    def _after_reply(self, connection: Channel, subscriber: Subscriber) -> None:
        """Only the sender's kernel knows what holds a connection back."""
        self._throttle_of(subscriber).note_sending()
        if now_s() - subscriber.looked_at_s < TIMING.tick_s:
            return
        subscriber.looked_at_s, counts = now_s(), Counts.of(connection.sockets)
        if (lately := counts.since(subscriber.at_last_look)).sent_bytes >= _JUDGED_BYTES:
            subscriber.at_last_look = counts
            if lately.resent_bytes > _CONGESTED_SHARE * lately.sent_bytes:
                subscriber.send(Congested())
        if (lately := counts.since(subscriber.at_last_verdict)).busy_us >= _JUDGED_US:
            subscriber.at_last_verdict = counts
            if 4 * lately.buffer_full_us > lately.busy_us:
                warn_if_small("tcp_wmem")
            if 4 * lately.window_full_us > lately.busy_us:
                subscriber.send(WindowFull())

    def _is_own(self, subscriber: Subscriber, note: Note) -> bool:
        listener = self._listeners.get(subscriber)
        return bool(listener and listener.address == note.relay and note.relay in self._regions())

    def _pass_on_notes(self, subscriber: Subscriber, heard: set[str]) -> None:
        """In batches, and only about items that exist, so that notes can't fill a connection."""
        listener, regions = self._listeners[subscriber], self._regions()
        for relay, announcements in self._notes.items():
            if relay == listener.address or regions.get(relay) != regions.get(listener.address, ""):
                continue
            existing = [self._of_what_exists(it) for it in announcements if self._held[it.series]]
            if existing != listener.told.get(relay):
                listener.told[relay] = existing
                subscriber.send(Note(relay, existing, is_fresh=relay in heard))
            elif relay in heard:
                subscriber.send(Note(relay, None))

    def _of_what_exists(self, it: Announcement) -> Announcement:
        """This store may lag a little behind the one that the relay uses."""
        existing = (1 << 2 * self._held[it.series].bit_length()) - 1
        return Announcement(
            it.series, pack(unpack(it.held) & existing), pack(unpack(it.crossing) & existing)
        )

    def _is_leaving(self, connection: Channel, subscriber: Subscriber) -> bool:
        """The link may not be idle before the old certificate is retired, which resets this."""
        return subscriber.is_leaving or connection.is_outdated()

    def _fall_due(self, subscriber: Subscriber, series: Series, bits: int) -> None:
        self._check_may_owe(subscriber, (bits & subscriber.standing[series]).bit_count())
        subscriber.take_standing(series, bits)
