from random import Random

import pytest

from tests.faults.damage import Damage, Excuses, Names, excuses, older_may_go
from tests.faults.elections import split_votes
from tests.faults.kinds import KINDS
from tests.faults.rig import FLEET
from tests.faults.schedule import plan
from tests.faults.split import SPLIT


def described(seed: int, faults: int) -> list[tuple[object, ...]]:
    hands = plan(seed, list(KINDS), faults, clusters=4)
    strikes = [strike for hand in hands for episode in hand for strike in episode]
    return [(s.kind, s.fault.damage, s.moment, s.delay_s, s.hold_s) for s in strikes]


def excused(own: Damage, standing: Damage | None = None) -> dict[str, object]:
    found: Excuses = excuses(FLEET, own, standing or Damage())
    return {name: value for name, value in found.items() if value}


def down(*names: str) -> Damage:
    return Damage(down=Names(names))


def test_a_seed_gives_the_same_schedule_again() -> None:
    assert described(7, 200) == described(7, 200) != described(8, 200)


def test_the_shortest_campaign_has_each_kind_once() -> None:
    assert sorted(str(strike[0]) for strike in described(7, len(KINDS))) == sorted(KINDS)


@pytest.mark.parametrize("role", ["etcd", "store", "relay"])
@pytest.mark.parametrize("fault", ["kill", "freeze", "empty_disk"])
def test_the_loss_of_one_node_excuses_nothing(fault: str, role: str) -> None:
    assert excused(KINDS[f"{fault}_{role}"].draw(Random(1)).damage) == {}


def test_a_second_fault_excuses_what_only_the_two_together_do() -> None:
    workers = ["eu-worker-1", "eu-worker-2"]
    assert excused(down("eu-relay-1"), down("us-relay-1")) == {}
    assert excused(down("eu-relay-1"), down("eu-relay-2")) == {
        "unconnected": workers,
        "cut_off": workers,
    }
    full = Damage(full=Names(["store-1"]))
    assert excused(full, down("store-2")) == {"publishing_may_fail": True}


def test_one_full_store_alone_must_cost_no_version() -> None:
    full, well = Damage(full=Names(["store-1"])), Damage()
    assert not older_may_go(FLEET, full, well)
    assert not older_may_go(FLEET, down("store-1"), down("store-2"))
    assert not older_may_go(FLEET, down("us-worker-1", "etcd-1"), full)
    assert not older_may_go(FLEET, KINDS["region_cut_off"].draw(Random(0)).damage, full)
    parted = Damage(severed=frozenset([Names(["store-2", "trainer"])]))
    assert older_may_go(FLEET, parted, full)
    assert older_may_go(FLEET, down("store-2"), full)
    assert older_may_go(FLEET, Damage(full=Names(["store-1", "store-2"])), well)


def test_workers_must_refuse_with_one_store_left() -> None:
    both = {"publishing_may_fail": True, "exports_may_fail": True}
    refusing = dict.fromkeys(["unconnected", "cut_off"], FLEET.having("worker"))
    assert excused(down("store-1", "store-2")) == both | refusing | {"publishing_must_fail": True}


def test_workers_must_serve_while_one_store_reaches_both_etcd_and_a_second_store() -> None:
    parted = frozenset(Names(["store-2", member]) for member in FLEET.having("etcd"))
    assert "unconnected" not in excused(Damage(severed=parted), down("store-3"))


def test_without_its_bucket_a_cluster_serves_on_and_publishes_nothing() -> None:
    assert excused(down("bucket")) == {"publishing_may_fail": True, "publishing_must_fail": True}


def test_a_clock_that_the_bucket_refuses_excuses_only_with_a_second_store_out() -> None:
    skewed = Damage(skewed=Names(["store-1"]))
    assert excused(skewed) == excused(skewed, down("store-1")) == {}
    assert excused(skewed, Damage(erased=Names(["store-2"]))) == {}
    assert excused(skewed, Damage(severed=frozenset([Names(["store-2", "store-3"])]))) == {}
    assert excused(skewed, down("store-2")) == {"publishing_may_fail": True}


def test_without_a_bucket_no_clock_excuses_anything() -> None:
    assert {KINDS["clock_jump"].draw(Random(seed)).damage for seed in range(50)} == {Damage()}


def test_only_a_term_with_two_candidates_and_no_leader_is_a_split_vote() -> None:
    said = [(2, "a", "candidate"), (2, "a", "leader"), (3, "a", "candidate"), (3, "b", "candidate")]
    said += [(4, "a", "candidate"), (4, "b", "candidate"), (4, "b", "leader")]
    said += [(5, "a", "candidate"), (6, "a", "pre-candidate"), (6, "b", "pre-candidate")]
    lines = (
        f'{{"ts":"1970-01-01T00:00:0{term}.000Z","msg":"{member} became {role} at term {term}"}}'
        for term, member, role in said
    )
    assert split_votes("\n".join(lines)) == [3.0]


def test_a_term_that_is_used_again_is_judged_apart() -> None:
    said = [(10, "a", "leader", 3), (20, "a", "candidate", 3), (20, "b", "candidate", 3)]
    said += [(30, "a", "candidate", 4), (40, "b", "candidate", 4)]
    lines = (
        f'{{"ts":"1970-01-01T00:00:{at}.000Z","msg":"{member} became {role} at term {term}"}}'
        for at, member, role, term in said
    )
    assert split_votes("\n".join(lines)) == [20.0]


def excused_when_split(damage: Damage) -> dict[str, object]:
    return {name: value for name, value in excuses(SPLIT, damage, Damage()).items() if value}


def test_a_lost_host_excuses_its_own_replica_alone() -> None:
    parted = Damage(severed=frozenset([Names(["us-worker-7", "us-worker-8"])]))
    assert excused_when_split(down("us-worker-8")) == excused_when_split(parted)
    assert excused_when_split(parted) == {
        "unconnected": ["us-worker-7", "us-worker-8"],
        "lost_hosts": ["us-worker-8"],
    }
