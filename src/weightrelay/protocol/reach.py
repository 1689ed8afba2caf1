"""Decides how a worker is fed if it accepts no inbound connection, as in many GPU clouds.

A worker learns this by itself, since every peer that it picks subscribes back. If none has done so
for a while, it is *unreachable*, and tells its relays. They then neither seed pieces at it nor list
it first. It becomes the *guest* of a reachable worker, which feeds it and takes nothing back.
While it has no peer at all it is *alone*, and its relays feed it without waiting for a stall.

The senders are the relays and the reachable workers, and a version is quickest if all of them send
equally much. So a reachable worker takes only its share of the guests, and the rest stay alone.
A relay feeds those a few at a time, through its `UploadSlots`, and then helps with the guests.
See journal/unreachable-workers.md.
"""

import math

from msgspec.structs import replace

from weightrelay.protocol.announcements import Hello, PeerList
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.tracker import PICKED_PEERS

MOST_GUESTS = 24  # of one worker, whatever they say
_SLOTS = 3
_IDLE_SHARE = 0.1  # of the waiting workers, that are admitted together while none is busy
# A NIC has room to spare if it has sent less than this share of its best average in such a window.
_FULL_SHARE, _WINDOW_S = 0.7, 0.5


class Reach:
    def __init__(self) -> None:
        self.is_unreachable = False
        self._has_listed: dict[str, bool] = {}  # whether each relay's last list named any peer
        self._unreached_since_s = math.inf
        self._share = 1  # the workers that each sender is to feed

    def listed(self, relay: str, peers: PeerList, relay_count: int) -> None:
        self._has_listed[relay] = bool(peers.addresses)
        senders = peers.reachable + max(relay_count, 1)
        self._share = max(1, math.ceil((peers.unreachable + peers.reachable) / senders))

    def review(self, now_s: float, *, has_subscriber: bool) -> None:
        """A worker that is told of no other has no evidence, and is not taken to be unreachable."""
        if has_subscriber or not any(self._has_listed.values()):
            self._unreached_since_s = math.inf
        else:
            self._unreached_since_s = min(self._unreached_since_s, now_s)
        self.is_unreachable = now_s - self._unreached_since_s >= TIMING.stall_s

    @property
    def picks(self) -> int:
        """Returns how many peers to pick. A guest has a spare one only where there are plenty."""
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
    """Decides how many more unreachable workers a relay shows a new version to.

    With dozens of connections in use, the other relay would get too little of this relay's NIC, and
    would bring its share over the link again. Replies would also miss their deadlines, and be sent
    by both relays. A few connections fill the NIC just as well, and most workers finish sooner.
    """

    def __init__(self, sent_bytes: int, now_s: float) -> None:
        self._first = self._counted = sent_bytes, now_s
        self._best_bytes_per_s = 0.0
        self._slots = _SLOTS

    def free(self, waiting: int, busy: int, sent_bytes: int, now_s: float) -> int:
        """A worker is `busy` while replies are on their way to it. `sent_bytes` is a running total.

        Slow or frozen workers leave the NIC partly idle, and there is then a slot more.
        """
        if (elapsed_s := now_s - self._counted[1]) >= _WINDOW_S:
            bytes_per_s = (sent_bytes - self._counted[0]) / elapsed_s
            # After a loss, TCP acknowledges much at once. So no single window counts as the best.
            average = (sent_bytes - self._first[0]) / (now_s - self._first[1])
            self._best_bytes_per_s = max(self._best_bytes_per_s, average)
            has_room = bytes_per_s <= _FULL_SHARE * self._best_bytes_per_s
            self._slots = max(_SLOTS, busy + 1 if has_room else min(busy, self._slots - 1))
            self._counted = sent_bytes, now_s
        return max(0, self._slots - busy) if busy else max(_SLOTS, int(_IDLE_SHARE * waiting))
