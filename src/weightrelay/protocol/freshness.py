"""This module decides whether a worker is fresh enough to admit a rollout.

A worker must never serve more than 3 versions behind the true head. Commits are at least `interval
= lease / 3` apart. So in the `age` seconds since a worker *asked* for a read, at most `1 +
floor(age / interval)` versions can have been committed that the read doesn't show. The rule uses
only durations on one machine's clock, and never the time of day.
"""

from dataclasses import dataclass
from enum import Enum

from weightrelay.protocol.log import LogState

MAX_BEHIND = 3
# This allows for the publisher's clock running faster than a worker's. Real clocks drift by 0.01%.
DRIFT_MARGIN = 1.02
# However short the lease, a relay needs time to take over from a frozen relay before workers are 4
# versions behind. `judge` doesn't rely on this interval, since older publishers don't observe it.
LEAST_INTERVAL_S = 0.8


@dataclass(frozen=True, slots=True)
class Read:
    """A read proves that the head was `version` or lower at some moment after `asked_at_s`."""

    version: int
    asked_at_s: float
    lease_s: float  # This is at most the lease by which the publisher spaces its commits.

    @classmethod
    def of(cls, state: LogState, asked_at_s: float, own_lease_s: float) -> "Read":
        return cls(state.version, asked_at_s, lease_in(state, own_lease_s))

    def merged(self, other: "Read") -> "Read":
        """Combines two reads, whose answers may have arrived out of order.

        The higher version with the later time is still a true read. It gets the shorter lease,
        because the higher version's publisher may space its commits more closely.
        """
        later = max(self, other, key=lambda read: read.asked_at_s)
        higher = max(later, self, other, key=lambda read: read.version)
        return Read(higher.version, later.asked_at_s, min(later.lease_s, higher.lease_s))


def lease_in(state: LogState, own_lease_s: float) -> float:
    """Returns the lease in force, which sets both a read's lifetime and the rate of reads."""
    return min(own_lease_s, state.lease_s or own_lease_s)


class Verdict(Enum):
    ADMIT = "admit"
    ASK = "ask"  # Only a read that is issued from now on can decide.
    BEHIND = "behind"
    CUT_OFF = "cut off"


def judge(read: Read, active: int, arrived_at_s: float, now_s: float) -> Verdict:
    age_s, behind = now_s - read.asked_at_s, read.version - active
    if age_s >= read.lease_s:
        return Verdict.CUT_OFF
    if behind > MAX_BEHIND:
        return Verdict.BEHIND
    unseen = 1 + int(age_s / (read.lease_s / MAX_BEHIND))
    if behind + unseen <= MAX_BEHIND or read.asked_at_s > arrived_at_s:
        return Verdict.ADMIT
    return Verdict.ASK


def earliest_commit_s(last_change_s: float, state: LogState) -> float:
    """Returns the earliest time at which the next commit keeps every worker's lease valid.
    `last_change_s` is when the last commit, or the taking of the fence, was acknowledged."""
    if state.head is None and state.fence == 1:  # Nobody has served, or tried to commit, anything.
        return last_change_s
    wait_s = max(state.lease_s / MAX_BEHIND, state.former_lease_s)
    return last_change_s + max(wait_s, LEAST_INTERVAL_S) * DRIFT_MARGIN


def read_period_s(lease_s: float) -> float:
    """Returns how often relays read the head, so that a worker's read outlasts a failover."""
    return lease_s / MAX_BEHIND / 4
