"""`weightrelay store` for flat weights, which compacts only after `keyframe_every` versions.

A store also compacts once the deltas outweigh a keyframe. That takes 58 deltas with real weights,
but only two with flat ones, so it would never stop compacting.
"""

import runpy
from unittest import mock

from weightrelay.protocol.compacting import version_to_compact
from weightrelay.protocol.log import LogState
from weightrelay.store import replicator


def _by_count_alone(state: LogState, every: int) -> int | None:
    version = version_to_compact(state, every)
    return version if version and version >= state.keyframes[-1].version + every else None


if __name__ == "__main__":
    with mock.patch.object(replicator, "version_to_compact", _by_count_alone):
        runpy.run_module("weightrelay", run_name="__main__")
