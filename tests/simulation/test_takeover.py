"""What publishers say of each other, whichever way the earlier one has ended."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import Any
from unittest.mock import patch

import numpy as np
import pytest

from tests.simulation.fleet import MEMBERS, TRAINERS, Shape
from tests.simulation.roles import RealFleet
from tests.simulation.schedule import Schedule
from tests.simulation.test_returning_relays import _apart
from tests.simulation.world import World
from weightrelay.config import Cluster
from weightrelay.errors import Fenced
from weightrelay.net.client import Client
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.ranks.group import Group

FIRST, SECOND = TRAINERS


class Told(RealFleet):
    """Its trainers open, and then do only what they are told."""

    def __init__(self, *arguments: Any) -> None:
        self.orders: dict[str, Callable[[Leader], Awaitable[None]]] = {}
        self.said: list[str] = []
        super().__init__(*arguments)

    def tell(self, name: str, order: Callable[[Leader], Awaitable[None]]) -> float:
        """Returns how long that took."""
        began_s, self.orders[name] = self.world.now_s, order
        assert self.world.run_until(lambda: not self.orders, 60), self.world.violation
        return self.world.now_s - began_s

    def open(self, name: str) -> float:
        self.start(name)
        return self.tell(name, lambda _: asyncio.sleep(0))

    def publish(self, name: str) -> None:
        bits = {self.tensors[1]: np.arange(64, dtype=np.uint16)}
        bits[self.tensors[1]][0] = self.ledger.head
        self.tell(name, lambda leader: self._publish(leader, bits))

    async def _train(self, cluster: Cluster, client: Client) -> None:
        name = self.world.current.name
        leader = Leader(cluster, client, threads=1, group=Group(cluster, client))
        await leader.open()
        while True:
            while name not in self.orders:
                await asyncio.sleep(0.05)
            try:
                await self.orders[name](leader)
            except Fenced as error:
                self.said.append(str(error))
            del self.orders[name]


@contextlib.contextmanager
def _started() -> Iterator[Told]:
    shape = Shape(1, 1, lease_s=15, second_lease_s=15, keyframe_every=50, step_s=0)
    with (
        Told.running(world := World(1), shape) as fleet,
        patch("weightrelay.publisher.leader.logger") as logger,
    ):
        logger.warning = lambda words, *values, **_: fleet.said.append(words % values)
        Schedule(fleet)._start()
        fleet.publish(FIRST)
        fleet.publish(FIRST)
        assert (fleet.ledger.head, fleet.said) == (2, [])
        yield fleet
        assert world.violation is None


def _two_live_publishers_name_each_other(fleet: Told) -> None:
    fleet.world.run(103)
    fleet.open(SECOND)
    fleet.publish(FIRST)
    fleet.publish(SECOND)
    fleet.publish(FIRST)
    warning, early, late = fleet.said
    assert f"on {FIRST}, whose last version is 2, from 10" in warning
    assert f"on {SECOND}, which opened" in early
    assert f"on {SECOND}, whose last version is 3," in late
    assert fleet.ledger.head == 3


def _nothing_is_said_after_a_close(fleet: Told) -> None:
    fleet.tell(FIRST, Leader.close)
    fleet.open(SECOND)
    fleet.publish(SECOND)
    assert (fleet.ledger.head, fleet.said) == (3, [])


def _the_close_of_a_fenced_one_does_not_pass_for_its_successor_s(fleet: Told) -> None:
    fleet.open(SECOND)
    fleet.tell(FIRST, Leader.close)
    fleet.kill(FIRST)
    fleet.open(FIRST)
    assert f"on {SECOND}," in fleet.said[1]


def _a_crash_does_not_hold_up_the_restart(fleet: Told) -> None:
    fleet.kill(FIRST)
    assert fleet.open(FIRST) < 2
    fleet.publish(FIRST)
    [warning] = fleet.said
    assert "had not closed: if it still runs" in warning
    assert fleet.ledger.head == 3


def _an_etcd_that_is_down_does_not_hold_up_a_close(fleet: Told) -> None:
    for member in MEMBERS[:2]:
        fleet.kill(member)
    assert fleet.tell(FIRST, Leader.close) < 5


def _play(scenario: Callable[[Told], None]) -> None:
    with _started() as fleet:
        scenario(fleet)


@pytest.mark.parametrize(
    "scenario",
    [
        _two_live_publishers_name_each_other,
        _nothing_is_said_after_a_close,
        _the_close_of_a_fenced_one_does_not_pass_for_its_successor_s,
        _a_crash_does_not_hold_up_the_restart,
        _an_etcd_that_is_down_does_not_hold_up_a_close,
    ],
)
def test_publishers_in_turn(scenario: Callable[[Told], None]) -> None:
    _apart(_play, scenario)
