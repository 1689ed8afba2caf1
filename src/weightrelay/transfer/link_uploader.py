"""This module is a store's upload side towards the relays, which are across the link."""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence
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
    locate_all,
    pack,
    unpack,
)
from weightrelay.protocol.crossing import STANDING_SERIES
from weightrelay.protocol.timing import TIMING
from weightrelay.runtime.clock import now_s
from weightrelay.transfer.tcp import Counts, warn_if_small
from weightrelay.transfer.throttle import Throttle
from weightrelay.transfer.uploader import Read, Subscriber, Uploader

# This is the average budget, in each batch to one relay, for announcing a compaction's pieces.
_COMPACTION_BYTES_PER_BATCH = 200
# A relay needs an announcement of the pieces that no standing request covers. So a store announces
# early once those pieces add up to this size. The announcements of three stores then cost at most
# 0.3% of the link.
_PROMPT_BYTES, _PROMPT_BYTES_PER_POSITION = 256 << 10, 256
# A healthy link retransmits far less than this share, measured over at least this many bytes.
_CONGESTED_SHARE, _JUDGED_BYTES = 0.02, 1 << 20
# Socket buffers take a while to grow, so they are judged only after this much busy time.
_JUDGED_US = 3_000_000


@dataclass
class _Listener:
    """This is a relay that has identified itself."""

    address: str
    told: dict[str, list[Announcement]]  # This is what it was last told about each sibling relay.


class LinkUploader(Uploader):
    """This uploader accepts standing requests, and so needs to announce only seldom. It also
    forwards notes between the relays of a region."""

    # This allows two of the largest deltas. A relay that is further behind has to reconnect.
    most_owed = 2 * MAX_RANGES
    # A relay needs only one connection, but relays may share an address, and lost connections
    # linger.
    most_per_host = 64
    _batches = 0

    def __init__(
        self, held: ItemSet, read: Read, regions: Callable[[], dict[str, str]] = dict
    ) -> None:
        """Makes an uploader. `regions` returns a map from each relay's address to its region."""
        super().__init__(held, read)
        self._regions = regions
        self._listeners: dict[Subscriber, _Listener] = {}
        # This is each relay's last note, kept even after that relay disconnects.
        self._notes: dict[str, list[Announcement]] = {}
        self._heard: set[str] = set()  # These relays have sent a note since the last batch.
        # This is the size of the pending version's pieces, uploaded since the last batch, that no
        # standing request covers.
        self._unrequested_bytes = 0

    def announce_now(self) -> None:
        """Sends the current batch of announcements at once, because an upload is complete.

        If a relay's store has frozen, the relay starts that store's deadline only when it gets such
        an announcement from another store.
        """
        self._send_batch()

    def count_standing(self, items: Sequence[Item]) -> Counter[Item]:
        """Counts the relays that will be sent each item as soon as it is held. It takes a pack at a
        time, since even a test of one bit copies a bitmap, which has 49 kB at 1 TB."""
        series, bits = locate_all(items)
        wanted = (bits & subscriber.standing[series] for subscriber in self._subscribers)
        return Counter(item for own in wanted for item in series.items(own))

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
        """Counts the open connections that must be replaced to use a new certificate."""
        return sum(self._is_leaving(end, it) for it, end in self._subscribers.items())

    def announce(self, series: Series) -> None:
        for subscriber in self._subscribers:
            subscriber.take_standing(series, self._held[series])
        super().announce(series)

    async def send_announcements(self) -> None:
        """Sends one batch after a delay, so that a quick publish costs only one batch."""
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
        """Sends the changed announcements, but those of a large compaction only in some batches.

        A large compaction changes a long bitmap for minutes, while no relay is waiting for it. A
        relay that does need a piece reports a stall, and gets the announcement at once.
        """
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
        """Checks the connection's TCP counters, and reports congestion or a full window.

        The store does this because only the sender's kernel knows what limits a connection.
        """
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
        """Forwards the notes of a relay's siblings to that relay.

        Notes are batched, and trimmed to items that exist, so that they can't flood a connection.
        """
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
        """Trims an announcement to twice the length of this store's own bitmap. The slack is there
        because this store may lag behind the store that the relay uses."""
        existing = (1 << 2 * self._held[it.series].bit_length()) - 1
        return Announcement(
            it.series, pack(unpack(it.held) & existing), pack(unpack(it.crossing) & existing)
        )

    def _is_leaving(self, connection: Channel, subscriber: Subscriber) -> bool:
        """Returns whether to end this connection now, even though the link may be busy.

        The link may not become idle before the old certificate is retired, which would reset the
        connection.
        """
        return subscriber.is_leaving or connection.is_outdated()

    def _fall_due(self, subscriber: Subscriber, series: Series, bits: int) -> None:
        self._check_may_owe(subscriber, (bits & subscriber.standing[series]).bit_count())
        subscriber.take_standing(series, bits)
