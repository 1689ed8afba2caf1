"""This module orders the restarts of a region's engines, when a version needs new servers.

A worker may serve until it is three versions behind, which takes about as long as one start of an
engine on GPUs. So the rolling restart has only two waves. The waves follow from the workers' names,
so no relay keeps any state.
"""

from collections.abc import Iterable

import msgspec

from weightrelay.protocol.reports import Condition, Word


class Restart(msgspec.Struct, frozen=True, array_like=True):
    """A worker asks a relay whether it may restart its engine. `may_restart` gives the answer."""

    name: Word
    version: int  # the first version that needs the new server


def may_restart(asked: Restart, present: Iterable[Condition]) -> bool:
    """Says whether a worker may restart now. The first half of the workers by name restart at once,
    and the rest restart when half of that first wave have their new servers."""
    # Only first hosts count, because a replica's first host restarts all of its stages.
    versions = {it.name: it.version for it in present if it.version and it.is_first}
    names = sorted({*versions, asked.name})
    first = names[: max(1, len(names) // 2)]
    if asked.name in first:
        return True
    return 2 * sum(versions[name] >= asked.version for name in first) >= len(first)
