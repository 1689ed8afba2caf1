from dataclasses import replace
from functools import partial

import pytest

from benchmarks.alternatives.shapes import OURS
from benchmarks.fanout.events import Clock, Pipe
from benchmarks.fanout.jobs import FREE, Cost, Fault, Job, fleet900
from benchmarks.fanout.simulation import simulate
from benchmarks.fanout.studies import DESIGNS, FAULTS

FORWARDING = [name for name in DESIGNS if name != "relays only"]


def small_job(workers: int) -> Job:
    return replace(fleet900().with_workers(workers), machine_spread=0)


def test_flows_share_a_pipe_equally_until_one_ends() -> None:
    clock, ended_s = Clock(), dict[str, float]()
    pipe = Pipe(clock, bytes_per_s=100)

    def note(name: str) -> None:
        ended_s[name] = clock.now_s

    pipe.carry(300, partial(note, "long"))
    clock.at(1.0, pipe.carry, 50, partial(note, "short"))
    clock.run()
    assert ended_s == pytest.approx({"short": 2.0, "long": 3.5})


def test_relays_alone_take_as_long_as_their_nics_need_for_a_copy_each() -> None:
    job = replace(small_job(100), costs=FREE)
    outcome = simulate(job, DESIGNS["relays only"])
    copies_s = 50 * job.delta_bytes * 8 / job.nic_bits_per_s
    assert 50 < outcome.relay_copies < 52
    assert copies_s < outcome.time_to_fleet_s < 1.3 * copies_s  # headers, manifests and polls


@pytest.mark.parametrize("stage", ["encode_s", "apply_s"])
def test_streaming_takes_little_longer_than_its_slowest_stage(stage: str) -> None:
    job = replace(small_job(10), encode_s=20.0, apply_s=20.0, costs=FREE)
    job = replace(job, encode_s=40.0) if stage == "encode_s" else replace(job, apply_s=40.0)
    assert 40 < simulate(job, DESIGNS["striped trees"]).time_to_fleet_s < 44


def test_a_relay_whose_loop_is_slow_holds_up_the_fleet_for_each_copy_it_serves() -> None:
    job = replace(small_job(100), costs=FREE._replace(relay_serve=Cost(each_s=1.0, byte_s=0)))
    outcome = simulate(job, DESIGNS["striped trees"])
    assert outcome.time_to_fleet_s > OURS.top * job.pieces


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("design", FORWARDING)
def test_forwarding_beats_relays_alone_whatever_a_peer_does(design: str, fault: Fault) -> None:
    job = replace(small_job(100), fault=fault)
    alone, forwarded = (simulate(job, DESIGNS[name]) for name in ("relays only", design))
    assert forwarded.time_to_fleet_s < alone.time_to_fleet_s / 2


def test_a_long_link_costs_one_way_for_the_pieces_and_the_commit() -> None:
    job = replace(small_job(10), encode_s=20.0, pieces=400, costs=FREE, manifest_bytes=1)
    near, far = (
        simulate(replace(job, round_trips_s=(trip_s,)), DESIGNS["striped trees"]).time_to_fleet_s
        for trip_s in (0.002, 0.2)
    )
    assert far - near < 0.2
