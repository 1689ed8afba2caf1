"""A short campaign. `make simulate` runs a long one."""

from pathlib import Path

import pytest

import weightrelay
from tests.simulation.mutations import MUTATIONS, hunt
from tests.simulation.runs import run


@pytest.mark.parametrize(
    ("tier", "schedules", "workers"),
    [
        *(("protocol", 500, None), ("protocol", 1, 900), ("roles", 10, None), ("service", 6, None)),
        *(("amnesia", 6, None), ("crowd", 2, 10), ("resumes", 6, None), ("keeps", 4, None)),
        *(("replicas", 6, None), ("stages", 3, None), ("fp8", 2, None)),
        *(("patches", 8, None), ("loads", 3, None), ("hosts", 4, None), ("laggards", 2, None)),
    ],
)
def test_no_schedule_breaks_a_rule(tier: str, schedules: int, workers: int | None) -> None:
    outcomes = list(run(tier, range(schedules), workers, jobs=2))
    assert {o.seed: o.violation for o in outcomes if o.violation} == {}
    assert all(outcome.counts["activations"] for outcome in outcomes)


def test_the_seed_in_which_a_relay_once_held_up_a_build_passes() -> None:
    """It draws another run whenever the code changes. `test_scenarios.py` has the bug itself."""
    [outcome] = run("crowd", range(567660, 567661), None, jobs=1)
    assert outcome.violation is None


@pytest.mark.parametrize("tier", ["protocol", "roles"])
def test_a_seed_repeats_its_run_exactly(tier: str) -> None:
    forwards = list(run(tier, range(3), None, jobs=1))
    assert list(run(tier, range(2, -1, -1), None, jobs=1)) == forwards[::-1]
    assert len({outcome.next_draw for outcome in forwards}) == 3


def test_a_worker_that_long_rollouts_hold_back_does_not_stop_at_each_dense_delta() -> None:
    assert [outcome.violation for outcome in run("ambush", range(29, 30), None, jobs=1)] == [None]


def test_a_relay_that_waits_on_for_a_frozen_store_is_caught() -> None:
    caught = hunt(next(it for it in MUTATIONS if "frozen store" in it.name), jobs=2)
    assert caught and "froze, which cost a piece" in str(caught["violation"])


def test_every_planted_bug_still_fits_the_code() -> None:
    package = Path(weightrelay.__file__).parent
    assert [m.name for m in MUTATIONS if (package / m.file).read_text().count(m.right) != 1] == []


@pytest.mark.parametrize("name", ["the nonce is not checked", "commits are not spaced"])
def test_a_planted_bug_is_caught(name: str) -> None:
    caught = hunt(next(mutation for mutation in MUTATIONS if mutation.name == name), jobs=2)
    assert caught and str(caught["violation"]).startswith("5: ")


def test_a_replica_that_mixes_versions_is_caught() -> None:
    caught = hunt(next(it for it in MUTATIONS if "ignores the requested" in it.name), jobs=2)
    assert caught and "read another version" in str(caught["violation"])
