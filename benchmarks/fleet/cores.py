"""Which cores each process may use."""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import cycle, islice

from benchmarks.fleet.profiles import Profile
from weightrelay.local.topology import plan_hosts

# With fewer, the delay lines would queue behind the rollouts, and be timed as part of the link.
LEAST_HARNESS_CORES = 3


@dataclass(frozen=True)
class Cores:
    of_host: dict[str, list[int]]
    of_harness: list[int]  # the weights, the load, the checks and the delay lines
    shared: bool  # There were too few, so the figures are worse than the profile's would be.


def plan_cores(profile: Profile, available: Sequence[int]) -> Cores:
    hosts = plan_hosts(
        len(profile.round_trips_s), profile.workers, profile.relays, bucket=profile.bucket
    )
    counts = {host.name: profile.cores.get(host.role, 1) for host in hosts}
    wanted = sum(counts.values())
    if wanted < len(available):
        turns = iter(available)
        of_host = {name: list(islice(turns, count)) for name, count in counts.items()}
        of_harness = list(turns)
        if len(of_harness) < LEAST_HARNESS_CORES:  # etcd has little to do.
            first, *others = (host.name for host in hosts if host.role == "etcd")
            for name in others:
                of_harness += of_host[name]
                of_host[name] = of_host[first]
        return Cores(of_host, sorted(of_harness), shared=False)
    # A relay that queued behind its share of 900 workers would be all that a run measured.
    # With only a few workers to a core, the quarter that is set apart would be the crowded part.
    apart = len(available) // 4 if profile.workers > 4 * len(available) else 0
    theirs, ours = available[apart:], available[:apart] or available
    turns, workers_turns = cycle(ours), cycle(theirs)
    of_host = {
        host.name: sorted(
            set(islice(workers_turns if host.role == "worker" else turns, counts[host.name]))
        )
        for host in hosts
    }
    return Cores(of_host, list(ours), shared=True)


@contextmanager
def borrowing(idle: Iterable[int]) -> Iterator[None]:
    """For this thread, and those that it starts meanwhile."""
    own = os.sched_getaffinity(0)
    os.sched_setaffinity(0, own.union(idle))
    try:
        yield
    finally:
        os.sched_setaffinity(0, own)
