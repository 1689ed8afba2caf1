"""The simulator, and what the real scheduler and tracker do in it. Every run is deterministic."""

from dataclasses import replace
from functools import partial

import pytest

from benchmarks.fanout.events import Clock, Pipe
from benchmarks.fanout.jobs import APPLY_BYTES_PER_S, FLEET900, KEYFRAME_SHARE, MACHINES, Fault, Job
from benchmarks.fanout.simulation import simulate
from benchmarks.fanout.studies import FAULTS

MOST_RELAY_COPIES = 4
SMALL = replace(FLEET900, workers=60, versions=2)


def test_flows_share_a_pipe_equally_until_one_ends() -> None:
    clock, ended_s = Clock(), dict[str, float]()
    pipe = Pipe(clock, bytes_per_s=100)

    def note(name: str) -> None:
        ended_s[name] = clock.now_s

    pipe.carry(300, partial(note, "long"))
    clock.at(1.0, pipe.carry, 50, partial(note, "short"))
    clock.at(2.5, pipe.slip_in, 20)
    clock.run()
    assert ended_s == pytest.approx({"short": 2.0, "long": 3.7})


@pytest.mark.parametrize(("encode_s", "apply_s"), [(40, 20), (20, 40)])
def test_streaming_takes_little_longer_than_its_slowest_stage(encode_s: int, apply_s: int) -> None:
    threads = MACHINES.model_bytes / APPLY_BYTES_PER_S / apply_s
    job = replace(MACHINES, workers=10, versions=1, encode_s=encode_s, threads=threads)
    assert 40 < simulate(job).time_to_fleet_s < 44


def test_a_long_link_costs_three_ways_for_the_last_piece() -> None:
    """It is announced, requested and sent."""
    job = replace(MACHINES, workers=10, versions=1, encode_s=20.0)
    near, far = (simulate(replace(job, round_trip_s=s)).time_to_fleet_s for s in (0.002, 0.2))
    assert far - near < 0.35


@pytest.mark.parametrize("fault", ["healthy", *FAULTS])
def test_the_mesh_beats_relays_alone_whatever_a_peer_does(fault: Fault) -> None:
    victims = 1 if fault == "no peer" else 5  # Each of those can only have a copy from a relay.
    outcome = simulate(replace(SMALL, workers=100, versions=1, fault=fault, victims=victims))
    relays_alone_s = 100 / 2 * outcome.link_s / 2.5
    assert outcome.worst_s < relays_alone_s / 2
    assert outcome.relay_copies <= MOST_RELAY_COPIES


@pytest.mark.parametrize("slowdown", [40, 200])
def test_a_slow_fleet_does_not_stampede_its_relays(slowdown: int) -> None:
    outcome = simulate(replace(SMALL, workers=100, loop_slowdown=slowdown))
    assert outcome.worst_s < 60
    assert outcome.relay_copies <= MOST_RELAY_COPIES


@pytest.mark.parametrize(
    "changes", [{"changed_share": 0.02}, {"delta_share": 0.12}], ids=["uneven", "dense"]
)
def test_a_delta_crosses_once_however_it_is_spread(changes: dict[str, float]) -> None:
    outcome = simulate(replace(SMALL, workers=10, **changes))  # type: ignore[arg-type]
    assert outcome.link_copies == 1
    assert outcome.relay_copies <= MOST_RELAY_COPIES


def keyframe_s(job: Job) -> float:
    """What a worker's NIC needs for one."""
    return KEYFRAME_SHARE * job.model_bytes / (2.5 * job.link_bytes_per_s)


def test_new_workers_feed_each_other_and_do_not_delay_the_workers_that_serve() -> None:
    outcome = simulate(job := replace(SMALL, workers=30, late=27, versions=3))
    assert outcome.caught_up_s < 2.5 * keyframe_s(job)
    assert outcome.worst_s < 6
    assert outcome.relay_copies <= MOST_RELAY_COPIES


def test_a_cold_region_does_not_swamp_its_relays() -> None:
    outcome = simulate(job := replace(SMALL, workers=30, late=30, versions=3))
    assert outcome.caught_up_s < 4 * keyframe_s(job)
    assert outcome.relay_copies <= MOST_RELAY_COPIES


def test_workers_that_were_paused_catch_up_on_few_copies() -> None:
    outcome = simulate(replace(SMALL, late=15, behind=15))
    assert outcome.caught_up_s < 60
    assert outcome.relay_copies <= MOST_RELAY_COPIES


def test_a_region_that_missed_versions_takes_little_longer_than_its_link() -> None:
    outcome = simulate(replace(MACHINES, workers=10, missed=7, versions=1))
    assert outcome.caught_up_s < 1.5 * outcome.link_s
    assert outcome.relay_copies <= MOST_RELAY_COPIES
    assert outcome.link_copies == 1
