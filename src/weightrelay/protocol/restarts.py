"""The order in which a region's engines restart, when a version needs new servers.

A worker may serve until it is three versions behind, which is about as long as one start on GPUs.
So there are only two waves. They follow from the workers' names, so no relay keeps any state.
"""

from collections.abc import Iterable

import msgspec

from weightrelay.protocol.reports import Condition, Word


class Restart(msgspec.Struct, frozen=True, array_like=True):
    """A worker's question to a relay. The answer is `may_restart`."""

    name: Word
    version: int  # the first that needs the new server


def may_restart(asked: Restart, present: Iterable[Condition]) -> bool:
    """The first half goes at once, and the rest when half of those have their new servers."""
    # A replica's first host restarts all its stages.
    versions = {it.name: it.version for it in present if it.version and it.is_first}
    names = sorted({*versions, asked.name})
    first = names[: max(1, len(names) // 2)]
    if asked.name in first:
        return True
    return 2 * sum(versions[name] >= asked.version for name in first) >= len(first)
