"""A lease outlasts an election in etcd, wherever between two reads that falls."""

import asyncio
from collections.abc import Iterator
from dataclasses import replace
from typing import Any
from unittest.mock import patch

from tests.simulation.crowd import Crowd
from tests.simulation.schedule import Schedule
from tests.simulation.test_returning_relays import _SHAPE, _apart
from tests.simulation.world import World
from weightrelay.relay import head_watcher
from weightrelay.runtime.clock import now_s
from weightrelay.storage.stores import ask_head

_LEASE_S = 4.0
_ELECTION_S = 2.0
_SLOW_READ_S = 0.35  # that of a busy store with no second one
_STEP_S = 0.02


def _oldest_read_s(elections: int) -> float:
    is_electing = False

    async def ask_slowly(*arguments: Any, **options: Any) -> object:
        while is_electing:
            await asyncio.sleep(_STEP_S)
        await asyncio.sleep(_SLOW_READ_S)
        return await ask_head(*arguments, **options)

    def ages_during(seconds: float) -> Iterator[float]:
        for _ in range(round(seconds / _STEP_S)):
            world.run(_STEP_S)
            for name, node in fleet._workers.items():
                read = node.admission._watcher.read
                assert read
                with patch.object(world, "current", fleet.processes[name]):
                    age_s = now_s() - read.asked_at_s
                yield age_s

    ages_s: list[float] = []
    with Crowd.running(world := World(0), replace(_SHAPE, lease_s=_LEASE_S)) as fleet:
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        with patch.object(head_watcher, "ask_head", ask_slowly):
            for number in range(elections):
                ages_s += ages_during(2 + number * 0.07)
                is_electing = True
                ages_s += ages_during(_ELECTION_S)
                is_electing = False
                ages_s += ages_during(2)
        assert world.violation is None
    return max(ages_s)


def test_a_lease_outlasts_an_election_between_slow_reads() -> None:
    assert _ELECTION_S < _apart(_oldest_read_s, 10) < _LEASE_S
