"""The README's known issues that the real roles show on virtual time.

Any change to the code draws another run from a seed, so those that need a lucky seed aren't strict.
"""

import multiprocessing
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any
from unittest.mock import patch

import msgspec
import pytest

from benchmarks.fanout.jobs import FLEET900
from benchmarks.fanout.simulation import simulate
from tests.simulation import test_heal as heal
from tests.simulation.crowd import Crowd
from tests.simulation.fleet import Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.wire import Socket
from tests.simulation.world import World
from weightrelay.config import Cluster
from weightrelay.protocol.announcements import Block
from weightrelay.publisher.previous import Options

Scenario = Callable[[Crowd], str | None]  # It says how the bug showed, if it did.

_SHAPE = Shape(regions=1, workers=6, lease_s=15, second_lease_s=15, keyframe_every=5, step_s=0)


class BugShows(Exception):
    pass


class OnlyDeltas(Crowd):
    """After the first, no keyframe has a reason to cross the link."""

    def _configure(self, trainer: str) -> Cluster:
        cluster = super()._configure(trainer)
        settings = msgspec.structs.replace(cluster.settings, send_keyframe_every=1000)
        return msgspec.structs.replace(cluster, settings=settings)


def _deltas_only(labels: dict[str, str], _keyframe: bool, **others: Any) -> Options:
    return Options(labels, False, **others)


def _play(
    scenario: Scenario, seed: int, kind: type[Crowd], shape: Shape
) -> tuple[str | None, str | None]:
    with (
        kind.running(World(seed), shape) as fleet,
        patch("tests.simulation.roles.Options", _deltas_only),
    ):
        fleet.has_rollouts = False
        Schedule(fleet).settle()
        return scenario(fleet), fleet.world.violation


def _forked(function: Callable[..., Any], *arguments: object) -> Any:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        return pool.apply(function, arguments)


def _show(
    scenario: Scenario, seed: int = 1, kind: type[Crowd] = OnlyDeltas, shape: Shape = _SHAPE
) -> None:
    shown, violation = _forked(_play, scenario, seed, kind, shape)
    assert violation is None
    if shown:
        raise BugShows(shown)


def _crosses_twice_within(fleet: Crowd, duration_s: float) -> str | None:
    fleet.crossings.clear()
    fleet.world.run(duration_s)
    ratio = fleet.crossings.total() / len(fleet.crossings)
    return f"each item crossed {ratio:.2f} times" if ratio > 1.1 else None


def _relays_have_different_files(fleet: Crowd) -> str | None:
    """One lists them in the other order."""
    cluster, relay = fleet._cluster, fleet.relays[0]
    fleet._clusters[relay] = msgspec.structs.replace(cluster, relays=cluster.relays[::-1])
    fleet.kill(relay)
    fleet.start(relay)
    fleet.world.run(15)
    return _crosses_twice_within(fleet, 40)


def _relays_are_swamped(fleet: Crowd) -> str | None:
    """What they send each other waits behind what they send their workers."""
    tamper = fleet._tamper

    def queue(end: Socket, message: object) -> Iterable[object]:
        if isinstance(message, Block) and {end.name, end.other.name} == set(fleet.relays):
            fleet.world.after(10, end.process, fleet._forger.deliver, end, message)
            return []
        return tamper(end, message)

    with patch.object(fleet, "_tamper", queue):
        return _crosses_twice_within(fleet, 40)


def bug(name: str, scenario: Scenario) -> Any:
    mark = pytest.mark.xfail(strict=True, raises=BugShows, reason=name)
    return pytest.param(scenario, id=name + scenario.__name__, marks=mark)


@pytest.mark.parametrize(
    "scenario",
    [
        bug("T12", _relays_have_different_files),
        bug("T14", _relays_are_swamped),
    ],
)
def test_nothing_crosses_the_link_needlessly(scenario: Scenario) -> None:
    _show(scenario)


@pytest.mark.xfail(strict=False, raises=BugShows, reason="T19: about one seed in 40")
def test_no_worker_is_late_after_a_long_cut() -> None:
    if violation := _forked(heal._long_cut, 26):
        assert "a worker is late" in violation
        raise BugShows(violation)


@pytest.mark.xfail(strict=True, raises=BugShows, reason="T10")
def test_a_relay_sends_four_copies_at_most_to_workers_that_are_short_of_cpu() -> None:
    outcome = simulate(replace(FLEET900, workers=100, versions=2, loop_slowdown=600))
    if outcome.relay_copies > 4:
        raise BugShows(f"it sent {outcome.relay_copies:.1f}")
