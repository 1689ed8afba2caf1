"""This module has the transfer's timeouts. src/README.md says what a change of each would do."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Timing:
    """Holds every duration that affects how a node gets its pieces."""

    # Announcements are sent in batches, at least this far apart.
    announce_s: float = 0.02
    # The gap is longer over the link, where bytes are costly and standing requests bring the
    # pieces.
    link_announce_s: float = 0.5
    # A pack holds what its connection carries in this time.
    pack_s: float = 0.02
    # Deadlines are checked this often.
    tick_s: float = 0.25
    # A source in the node's own region that owes a reply may be silent for this long.
    deadline_s: float = 1.0
    # A store across the link may be silent for this long, or longer if the link's queue takes
    # longer. A relay whose heartbeat is this late counts as down. On a fast link both timeouts are
    # shorter: see `Crossing.silence_s`.
    link_deadline_s: float = 2.5
    # A series stalls when nothing of it has arrived for this long.
    # For workers it is only an upper limit: see `worker_timing`.
    stall_s: float = 5.0
    # Subscribers send a heartbeat this often, and give a new connection this long to open.
    heartbeat_s: float = 5.0
    # Relays send each other heartbeats this often, since they must detect a failure quickly.
    relay_heartbeat_s: float = 0.25
    # Peers send each other heartbeats only this often, since a worker has many peers, and a dead
    # peer that owes nothing does no harm.
    peer_heartbeat_s: float = 30.0
    # A connection is closed when a heartbeat or a reply is this late.
    # A source in the region is overdue once a request is this old, whatever it has been sending.
    disconnect_s: float = 15.0


TIMING = Timing()


def worker_timing(min_publish_interval_s: float) -> Timing:
    """Returns a worker's timing, whose stall timeout is at most the interval between commits.

    A worker may be only three versions behind, so it can't wait longer. The interval is a third of
    `lease_s`, which makes it 5 s by default. A relay's `Tracker` uses the same timing.
    """
    return Timing(stall_s=min(max(min_publish_interval_s, TIMING.deadline_s), TIMING.stall_s))


def sibling_silence_s(lease_s: float) -> float:
    """Returns how late a relay's heartbeat may be before it counts as down. Its sibling must take
    over before workers are more than three versions behind, which can take as little as a lease."""
    return min(max(lease_s / 2, TIMING.deadline_s), TIMING.link_deadline_s)
