"""What the members of etcd show each other, and whose turn it is to start if they have no majority.

Any disk may be an old one, so two members that elect a leader between them could undo a commit that
only the third still has. Therefore all must answer. They then start one by one, the longest log
first, until just a majority runs. No leader can be elected without every vote of that majority, so
the leader's log is as long as any. The rest start once that majority works.
"""

from collections import Counter
from collections.abc import Mapping

import msgspec

from weightrelay.machine.wal import Disk

NO_LEADER = "have yet to elect a leader"


class Waiting(msgspec.Struct, frozen=True):
    """`run` shows this at its member's peer port, until it starts etcd there."""

    ticket: str | None  # if its disk is empty
    members: list[str]  # by its cluster.toml
    disk: Disk | None = None
    failures: int = 0  # how often in a row etcd has exited on this disk before it had caught up


class Running(msgspec.Struct, frozen=True):
    cluster_id: int
    voters: frozenset[int]  # as far as it has heard
    last: tuple[int, int] = (0, 0)  # It has at least this, if it was seen before it started.
    committed: int = 0  # It has every commit up to this index.


Peer = Waiting | Running | None  # None is silent, and may be either.


def majority_of(count: int) -> int:
    return count // 2 + 1


def unheard(own: str, peers: Mapping[str, Peer]) -> list[str]:
    """Those that may have any commit, since they don't say what their disks hold."""

    def is_heard(peer: Peer) -> bool:
        if isinstance(peer, Running):  # One of another log may be a trial on an empty folder.
            return _log_of(peer) == _log_of(peers[own])
        return peer is not None and bool(peer.ticket or peer.disk)

    return [address for address, peer in peers.items() if not is_heard(peer)]


def _log_of(peer: Peer) -> int | None:
    holder = peer.disk if isinstance(peer, Waiting) else peer
    return holder.cluster_id if holder else None


def why_not_next(own: str, peers: Mapping[str, Peer]) -> str | None:
    """`peers` has every member. The one at `own` is waiting with data."""
    waiting = {at: (it, it.disk) for at, it in peers.items() if isinstance(it, Waiting) and it.disk}
    running = {at: it for at, it in peers.items() if isinstance(it, Running)}
    logs = {at: _log_of(peers[at]) for at in (*waiting, *running)}
    [(commonest, count)] = Counter(logs.values()).most_common(1)
    if commonest != logs[own] and count >= majority_of(len(peers)):
        return "its disk is from another log than the others have"
    running = {at: it for at, it in running.items() if logs[at] == logs[own]}
    voters = max([len(peers), *(len(it.voters) for it in running.values())])
    if len(running) >= majority_of(voters):
        return f"{', '.join(running)} {NO_LEADER}"

    def rank(address: str) -> tuple[bool, tuple[int, int], int, str]:
        peer, disk = waiting[address]
        is_unlisted = any(disk.member_id not in it.voters for it in running.values())
        is_covered = any(
            it.last >= disk.last or it.committed >= disk.last[1] for it in running.values()
        )
        is_passed_over = peer.failures > 0 and (is_unlisted or is_covered)
        return not is_passed_over, disk.last, -peer.failures, address

    first = max((at for at in waiting if logs[at] == logs[own]), key=rank)
    return None if first == own else f"{first} starts first, since its log is at least as long"
