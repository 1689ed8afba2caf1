"""Raises this process's resource limits, and divides its file descriptors between their uses.

A login shell usually has a soft limit of 1,024 open files, and jobs inherit it. Each rollout takes
two descriptors in a worker, so a few hundred rollouts would use them all. Any process may raise a
soft limit as far as the hard one, and the processes that it starts inherit the result.
"""

import contextlib
import resource

# A hard limit may be a billion, and some programs loop over every possible descriptor.
_MOST_OPEN_FILES = 1 << 20
# These are kept for a node's own files, and for its calls to other nodes.
_RESERVED_FILES = 256
# A worker needs a descriptor for each request's caller and one for its call to the engine. It
# needs about as many again to accept callers that are idle, or that it is going to refuse.
_FILES_FOR_A_REQUEST = 4

ADVICE = "raise the hard limit (`ulimit -Hn`, LimitNOFILE in a unit, or --ulimit nofile in Docker)"


def open_files_limit() -> int:
    """Returns the limit that `raise_open_files_limit` gives this process."""
    return min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], _MOST_OPEN_FILES)


def raise_open_files_limit() -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(OSError, ValueError):  # A sandbox may forbid it.
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, open_files_limit()), hard))


def raise_limits() -> None:
    """Also raises the limits on threads and on locked memory, of which an engine needs much."""
    raise_open_files_limit()
    for kind in resource.RLIMIT_NPROC, resource.RLIMIT_MEMLOCK:
        _, hard = resource.getrlimit(kind)
        with contextlib.suppress(OSError, ValueError):
            resource.setrlimit(kind, (hard, hard))


def most_requests() -> int:
    """Returns how many rollouts a worker has descriptors for."""
    limit = open_files_limit()
    return max(limit - _RESERVED_FILES, limit // 2) // _FILES_FOR_A_REQUEST


def open_files_for(requests: int) -> int:
    """Returns the limit on open files that a worker needs for so many rollouts."""
    return _RESERVED_FILES + _FILES_FOR_A_REQUEST * requests


def most_files_for_callers() -> int:
    """A node accepts no caller while it has this many files open. The rest are for its own work."""
    return most_requests() * (_FILES_FOR_A_REQUEST - 1)
