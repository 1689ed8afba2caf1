"""On a fast link, a store or a relay that fails during a publish costs two seconds at most."""

import pytest

from tests.simulation.fleet import STORES
from tests.simulation.schedule import Schedule
from tests.simulation.test_link import Linked, outcome_of

_CHANGED = 0.02
_HEALTHY_S = 0.5  # from the return of `publish` until the last worker has swapped


def _publish_on_a_fast_link(
    fleet: Linked, victim: str | None, is_frozen: bool, after_s: float
) -> None:
    fleet.bytes_per_s = 200e6 / 8
    fleet.publish(_CHANGED)  # The relays time the link by it.
    fleet.outcome()
    fleet.world.run(after_s)
    if victim:
        (Schedule(fleet)._freeze_one if is_frozen else fleet.kill)(victim)
    fleet.publish(_CHANGED)


def test_with_no_fault_a_version_needs_only_a_few_round_trips() -> None:
    assert outcome_of(_publish_on_a_fast_link, None, False, 0).worst_lag_s < _HEALTHY_S


@pytest.mark.parametrize("after_s", [0, 0.6])  # Reads and heartbeats are at another point.
@pytest.mark.parametrize("is_frozen", [True, False])
@pytest.mark.parametrize("victim", [STORES[0], "relay-0", "relay-1"])
def test_a_node_that_fails_as_a_publish_begins_costs_two_seconds_at_most(
    victim: str, is_frozen: bool, after_s: float
) -> None:
    outcome = outcome_of(_publish_on_a_fast_link, victim, is_frozen, after_s)
    assert outcome.worst_lag_s < _HEALTHY_S + 2
