"""The real collector, relays and workers, while hosts are taken away and come back."""

import multiprocessing

from msgspec.structs import replace

from tests.simulation.crowd import Crowd
from tests.simulation.fleet import STORES, Shape
from tests.simulation.runs import ignore_abandoned_coroutines
from tests.simulation.schedule import Schedule
from tests.simulation.world import World
from weightrelay.monitor.collector import StatusCollector
from weightrelay.monitor.fleet import FleetStatus
from weightrelay.net.client import Client

_SHAPE = Shape(regions=1, workers=8, lease_s=15, second_lease_s=15, keyframe_every=50, step_s=10)


def _excused_and_risks(fleet: Crowd) -> tuple[set[str], list[str]]:
    """Once the news of any change has spread."""
    found = list[FleetStatus]()

    async def collect() -> None:
        settings = replace(fleet._cluster.settings, missing_workers_share=0.25)
        cluster = replace(fleet._cluster, settings=settings)
        client = Client(cluster, fleet._keys("operator"))
        found.append(await StatusCollector(cluster, client).collect())

    fleet.world.run(25)
    fleet.world.after(0, fleet.processes[STORES[0]], fleet._spawn, collect())
    assert fleet.world.run_until(lambda: found, 10), fleet.world.violation
    # Simulated nodes have no `/status`, so the stores and relays always seem to be out.
    risks = [it.detail for it in found[0].risks if "worker" in it.detail]
    return {it.name for it in found[0].workers if it.is_excused}, risks


def _preempt() -> None:
    with Crowd.running(world := World(1), _SHAPE) as fleet:
        Schedule(fleet).settle()
        first, second, third, *_ = fleet.workers
        fleet.kill(first)
        fleet.kill(second)
        assert _excused_and_risks(fleet) == ({first, second}, [])
        fleet.kill(third)
        excused, [risk] = _excused_and_risks(fleet)
        assert not excused and risk.startswith("3 workers are not answering")
        fleet.start(first)
        assert _excused_and_risks(fleet) == ({second, third}, [])
        assert world.violation is None


def test_the_verdict_is_quiet_only_while_no_more_than_the_share_is_missing() -> None:
    with multiprocessing.get_context("fork").Pool(1, ignore_abandoned_coroutines) as pool:
        pool.apply(_preempt)
