"""This module decides who supplies a worker that accepts no inbound connection, as behind a NAT.

Such workers are common in GPU clouds. A worker detects the condition itself, because every peer
that it picks should subscribe back. If no peer has done so for a while, the worker is
*unreachable*, and tells its relays. The relays then seed no pieces to it, and put it last in lists
of peers. It becomes the *guest* of a reachable worker, which uploads to it and downloads nothing
from it. While it has no peer at all it is *alone*, and its relays supply it without waiting for a
stall.

The senders are the relays and the reachable workers, and a version spreads fastest if all of them
send equal amounts. So a reachable worker takes only its share of the guests, and the rest stay
alone. A relay supplies the lone workers a few at a time, through its `UploadSlots`, and then helps
with the guests. See journal/unreachable-workers.md.
"""

import math

from msgspec.structs import replace

from weightrelay.protocol.announcements import Hello, PeerList
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.tracker import PICKED_PEERS

MOST_GUESTS = 24  # One worker never takes more guests, whatever limit the guests ask for.
_SLOTS = 3
_IDLE_SHARE = 0.1  # While no worker is busy, this share of the waiting workers is admitted at once.
# A NIC has spare capacity if its rate over such a window is below this share of its best average.
_FULL_SHARE, _WINDOW_S = 0.7, 0.5


class Reach:
    def __init__(self) -> None:
        self.is_unreachable = False
        self._has_listed: dict[str, bool] = {}  # whether each relay's last list named any peer
        self._unreached_since_s = math.inf
        self._share = 1  # how many workers each sender should supply

    def listed(self, relay: str, peers: PeerList, relay_count: int) -> None:
        self._has_listed[relay] = bool(peers.addresses)
        senders = peers.reachable + max(relay_count, 1)
        self._share = max(1, math.ceil((peers.unreachable + peers.reachable) / senders))

    def review(self, now_s: float, *, has_subscriber: bool) -> None:
        """Updates `is_unreachable`. A worker whose relays list no peers has no evidence, and counts
        as reachable."""
        if has_subscriber or not any(self._has_listed.values()):
            self._unreached_since_s = math.inf
        else:
            self._unreached_since_s = min(self._unreached_since_s, now_s)
        self.is_unreachable = now_s - self._unreached_since_s >= TIMING.stall_s

    @property
    def picks(self) -> int:
        """Returns how many peers to pick. A guest picks a spare only if senders are plentiful."""
        if not self.is_unreachable:
            return PICKED_PEERS
        return 1 if self._share > 2 else 2

    def said_in(self, hello: Hello, *, has_peer: bool) -> Hello:
        most_guests = min(self._share * self.picks, MOST_GUESTS) if self.is_unreachable else 0
        is_alone = self.is_unreachable and not has_peer
        return replace(
            hello, is_unreachable=self.is_unreachable, is_alone=is_alone, most_guests=most_guests
        )


class UploadSlots:
    """Limits how many unreachable workers a relay uploads a new version to at once.

    With dozens of connections in use, the other relay would get too little of this relay's NIC, and
    would download this relay's share over the link again. Replies would also miss their deadlines,
    and be sent by both relays. A few connections fill the NIC just as well, and most workers finish
    sooner.
    """

    def __init__(self, sent_bytes: int, now_s: float) -> None:
        self._first = self._counted = sent_bytes, now_s
        self._best_bytes_per_s = 0.0
        self._slots = _SLOTS

    def free(self, waiting: int, busy: int, sent_bytes: int, now_s: float) -> int:
        """Returns how many of the `waiting` workers may be admitted now.

        `busy` counts the workers to which replies are in flight, and `sent_bytes` is a running
        total. If slow or frozen workers leave the NIC partly idle, one more slot opens.
        """
        if (elapsed_s := now_s - self._counted[1]) >= _WINDOW_S:
            bytes_per_s = (sent_bytes - self._counted[0]) / elapsed_s
            # After a loss TCP acknowledges many bytes at once, so the best rate is a long average.
            average = (sent_bytes - self._first[0]) / (now_s - self._first[1])
            self._best_bytes_per_s = max(self._best_bytes_per_s, average)
            has_room = bytes_per_s <= _FULL_SHARE * self._best_bytes_per_s
            self._slots = max(_SLOTS, busy + 1 if has_room else min(busy, self._slots - 1))
            self._counted = sent_bytes, now_s
        return max(0, self._slots - busy) if busy else max(_SLOTS, int(_IDLE_SHARE * waiting))
