"""The durations of the transfer. src/README.md says what a change of each would do."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Timing:
    """Every duration that has a say in how a node gets its pieces."""

    # Announcements are sent in batches, at least this far apart.
    announce_s: float = 0.02
    # Over the link they are only a check on standing requests, and their bytes count.
    link_announce_s: float = 0.5
    # A pack holds what its connection carries in this time.
    pack_s: float = 0.02
    # Deadlines are looked at this often.
    tick_s: float = 0.25
    # A source in the node's own region that owes a reply may be silent for this long,
    deadline_s: float = 1.0
    # and a store beyond the link for this long, unless the link is so slow that its queue takes
    # longer. A relay whose heartbeat is this late is down. On a fast link both get less time: see
    # `Crossing.silence_s`.
    link_deadline_s: float = 2.5
    # A series stalls when nothing of it has arrived for this long.
    # For workers it is only an upper limit: see `worker_timing`.
    stall_s: float = 5.0
    # Subscribers send a heartbeat this often, and give a new connection this long to open.
    heartbeat_s: float = 5.0
    # The relays of a region must notice each other's failure quickly, so they send one this often.
    relay_heartbeat_s: float = 0.25
    # A worker has many peers, and one that is silent does no harm, so it sends them one this often.
    peer_heartbeat_s: float = 30.0
    # A connection is closed when a heartbeat or a reply is this late.
    # A source in the region is overdue once a request is this old, whatever it has been sending.
    disconnect_s: float = 15.0


TIMING = Timing()


def worker_timing(min_publish_interval_s: float) -> Timing:
    """A worker may be only three versions behind, so it waits no longer than one version may take.

    That interval is a third of `lease_s`, and so 5 s by default. A relay's `Tracker` uses it too.
    """
    return Timing(stall_s=min(max(min_publish_interval_s, TIMING.deadline_s), TIMING.stall_s))


def sibling_silence_s(lease_s: float) -> float:
    """A relay whose heartbeat is this late is down. Its sibling must have taken over its share
    before workers are more than three versions behind, which can take as little as a lease."""
    return min(max(lease_s / 2, TIMING.deadline_s), TIMING.link_deadline_s)
