import math

import pytest
from msgspec.structs import replace

from benchmarks.machines.records import (
    Answered,
    Called,
    Checked,
    Counted,
    Long,
    Offset,
    Published,
    Record,
    Spell,
    Started,
)
from benchmarks.machines.report import Figures, Run
from weightrelay import Version
from weightrelay.config import Cluster, RegionNode

RELAY = RegionNode(name="relay", address="relay:1", region="eu")
CLUSTER = Cluster(cluster="apart", etcd=[], stores=[], relays=[RELAY])
TRUE_CLOCK = Offset(0.0, 0.0)
TOKENS = {"hi": [7], "long": [1, 2, 3]}
PUBLISHED = Published(2, "hash", "digest", TOKENS, 10_000, 100, 0.03, 10.0, 10.5, TRUE_CLOCK)
ANSWER = Answered("top", 12.0, "hi", 2, "hash", [7])
CHECK = Checked("top", 2, "digest", TRUE_CLOCK, {"relay": 100})


def phase(workers: list[str], *records: Record) -> Figures:
    totals = dict.fromkeys(("sent_bytes", "link_bytes", "cpu_s", "memory_bytes"), 0.0)
    around: list[Record] = [
        Counted("relay", 0.0, totals),
        PUBLISHED,
        replace(PUBLISHED, version=3, called_at=20.0),
    ]
    run = Run(CLUSTER, [*around, *records])
    figures: Figures = run.phase(workers, range(2, 3)) | run.audit()["wrongs"]
    return figures


def test_the_fleet_is_as_late_as_its_last_worker_by_the_common_clock() -> None:
    behind = Checked("low", 2, "digest", Offset(5.0, 0.0), {"top": 100})
    figures = phase(["top", "low"], ANSWER, CHECK, replace(ANSWER, node="low", at=8.0), behind)
    assert figures["time_to_fleet_s"]["worst"] == 3.0
    assert {depth: s["worst"] for depth, s in figures["by_depth_s"].items()} == {1: 2.0, 2: 3.0}
    assert figures["wrong_answers"] == figures["wrong_buffers"] == 0


def test_a_worker_that_left_no_record_never_served() -> None:
    figures = phase(["top", "silent"], ANSWER, CHECK)
    assert (figures["time_to_fleet_s"]["worst"], figures["unchecked_buffers"]) == (math.inf, 1)


@pytest.mark.parametrize("lie", [{"tokens": [8]}, {"hash": "other"}, {"version": 9}])
def test_an_answer_that_the_trainer_would_not_give_is_wrong(lie: dict[str, object]) -> None:
    assert phase(["top"], replace(ANSWER, **lie), CHECK)["wrong_answers"] == 1


@pytest.mark.parametrize(("tokens", "wrong"), [([1, 2], 0), ([1, 3], 1), ([1, 2, 3, 4], 1)])
def test_a_long_rollout_may_be_cut_short_but_not_altered(tokens: list[int], wrong: int) -> None:
    long = Long("top", 13.0, 2, "hash", tokens, False)
    assert phase(["top"], ANSWER, CHECK, long)["wrong_answers"] == wrong


@pytest.mark.parametrize(("last_at", "wrong"), [(50.4, 0), (50.6, 1)])
def test_no_rollout_may_be_answered_from_four_behind(last_at: float, wrong: int) -> None:
    sixth = replace(PUBLISHED, version=6, called_at=50.0, returned_at=50.5)
    spell = Spell("top", "answered", 2, None, 49.0, last_at, 30)
    assert phase(["top"], ANSWER, CHECK, sixth, spell)["too_far_behind"] == wrong


def test_a_worker_is_back_once_it_serves_what_was_the_head_at_its_return() -> None:
    ninth = replace(PUBLISHED, version=9, returned_at=80.0)
    answers = [ANSWER, replace(ANSWER, at=83.0, version=8), replace(ANSWER, at=86.0, version=9)]
    back = Run(CLUSTER, [PUBLISHED, ninth, *answers]).comeback(["top"], 81.0)
    assert (back["behind"]["worst"], back["to_head_s"]["worst"]) == (7, 5.0)


def test_a_buffer_with_other_bytes_is_wrong() -> None:
    assert phase(["top"], ANSWER, replace(CHECK, digest="other"))["wrong_buffers"] == 1


def test_a_wrong_buffer_is_not_hidden_by_a_later_check_of_the_same_version() -> None:
    run = Run(CLUSTER, [PUBLISHED, replace(CHECK, digest="other"), CHECK])
    assert run.audit()["wrongs"]["wrong_buffers"] == 1


@pytest.mark.parametrize(("told", "wrong"), [("hash", 0), ("other", 1)])
def test_a_rank_must_be_told_the_hash_of_the_whole_model(told: str, wrong: int) -> None:
    call = Called(0, 1, 2, 2, Version(2, told, 100, 10_000, False), None, 10.0, 10.5, TRUE_CLOCK)
    assert Run(CLUSTER, [PUBLISHED, call]).audit()["wrongs"]["wrong_calls"] == wrong


def test_a_new_worker_that_never_answered_took_for_ever() -> None:
    run = Run(CLUSTER, [Started("top", 2.0), ANSWER, Started("stuck", 2.0)])
    assert (run.joins(["top"])["worst"], run.joins(["top", "stuck"])["worst"]) == (10.0, math.inf)
