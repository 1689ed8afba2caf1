"""Stores whose disks fail, fill or are replaced, on virtual time."""

from tests.simulation.fleet import STORES, TRAINERS
from tests.simulation.roles import RealFleet
from tests.simulation.test_scenarios import play


def _stop_with_an_older_chain(fleet: RealFleet) -> None:
    """Now and then the trainer asks for a keyframe, and the wait then starts again."""
    assert fleet.world.run_until(lambda: len(fleet.ledger.state.keyframes) == 2, 600)
    fleet.kill(TRAINERS[0])
    fleet.world.run(15)
    assert len(fleet.ledger.state.keyframes) == 2


def _copies_of_the_older_chain_after_repair(fleet: RealFleet) -> set[int]:
    _stop_with_an_older_chain(fleet)
    fleet.kill(STORES[0])
    fleet.replace_disk(STORES[0], None)
    fleet.start(STORES[0])
    fleet.world.run(15)
    return {fleet.copies(step) for step in fleet.ledger.chain(0)}


def test_an_older_chain_that_was_repaired_would_survive_a_power_cut() -> None:
    assert play(_copies_of_the_older_chain_after_repair) == {3}
