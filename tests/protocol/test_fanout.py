from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from weightrelay.protocol.fanout import ROWS_BELOW, STRIPES, TOP_ROWS, Guide, Seating

RELAY = "the relay"
sizes = st.integers(0, 120)


def seated(current: int, joiners: int) -> dict[str, Guide]:
    seating = Seating()
    workers = {f"c{n}:1": True for n in range(current)} | {f"j{n}:1": False for n in range(joiners)}
    for worker, is_current in workers.items():
        seating.attend(worker, 0.0, current=is_current)
    return {worker: seating.guide(worker) for worker in workers}


def copies_sent(guides: dict[str, Guide]) -> Counter[str]:
    stripes = Counter(
        (feeders or [RELAY])[0] for guide in guides.values() for feeders in guide.feeders
    )
    return Counter({sender: -(-count // STRIPES) for sender, count in stripes.items()})


@given(sizes, sizes)
def test_the_relay_sends_a_copy_for_each_top_row_and_no_more(current: int, joiners: int) -> None:
    assert copies_sent(seated(current, joiners))[RELAY] <= TOP_ROWS


@given(st.integers(1, 100))
def test_in_full_rows_no_worker_sends_two_copies(rows: int) -> None:
    guides = seated(rows * STRIPES, 0)
    stripes = Counter(f[0] for guide in guides.values() for f in guide.feeders if f)
    assert max(stripes.values()) <= STRIPES - 1 + ROWS_BELOW < 2 * STRIPES


@given(sizes, sizes)
def test_no_choice_of_feeders_makes_a_ring(current: int, joiners: int) -> None:
    guides = seated(current, joiners)
    for stripe in range(STRIPES):
        fed: set[str] = set()
        while ready := {w for w in guides.keys() - fed if fed >= set(guides[w].feeders[stripe])}:
            fed |= ready
        assert fed == guides.keys()


@given(sizes, sizes)
def test_a_spare_does_not_depend_on_the_feeder_that_it_stands_in_for(
    current: int, joiners: int
) -> None:
    guides = seated(current, joiners)
    for guide in guides.values():
        for stripe, feeders in enumerate(guide.feeders):
            for source in feeders[1:]:
                while above := guides[source].feeders[stripe]:
                    assert source != feeders[0]
                    source = above[0]
                assert source != feeders[0]


@given(sizes, sizes)
def test_nobody_who_is_current_waits_for_a_joiner(current: int, joiners: int) -> None:
    for worker, guide in seated(current, joiners).items():
        if worker.startswith("c"):
            assert all(feeder.startswith("c") for f in guide.feeders for feeder in f)
        assert guide.has_donors == (worker.startswith("j") and current > 0)


def test_a_worker_that_stops_asking_loses_its_seat_and_few_others_move() -> None:
    seating, workers = Seating(), [f"w{n}:1" for n in range(200)]
    for worker in workers:
        seating.attend(worker, 0.0, current=True)
    before = {worker: seating.guide(worker) for worker in workers}
    gone = workers.pop(9)
    for worker in workers:
        seating.attend(worker, 5.0, current=True)
    seating.unseat_absent(since_s=1.0)
    after = {worker: seating.guide(worker) for worker in workers}
    assert all(gone not in feeders for guide in after.values() for feeders in guide.feeders)
    moved = [
        w
        for w in workers
        if [f[:1] for f in after[w].feeders] != [f[:1] for f in before[w].feeders]
    ]
    assert len(moved) <= 3 * STRIPES


@given(st.integers(STRIPES, 120), st.data())
def test_joiners_draw_evenly_on_current_workers_while_there_are_enough(
    current: int, data: st.DataObject
) -> None:
    guides = seated(current, data.draw(st.integers(1, current - current % STRIPES)))
    donors = copies_sent({name: guide for name, guide in guides.items() if name.startswith("j")})
    assert all(name.startswith("c") and copies == 1 for name, copies in donors.items())


def test_a_relay_with_few_current_workers_looks_worse_to_a_joiner_than_one_with_many() -> None:
    """Workers stay with a relay that they have failed over to, and new ones come to both."""
    crowded = seated(current=8, joiners=20)["j19:1"]
    ample = seated(current=8, joiners=8)["j7:1"]
    other = Seating()
    for n in range(280):
        other.attend(f"c{n}:1", 0.0, current=True)
    assert Seating().outlook().prospects < crowded.prospects < other.outlook().prospects
    assert ample.prospects == other.outlook().prospects


def test_a_new_row_changes_the_spares_of_only_the_rows_beside_it() -> None:
    before, after = seated(30 * STRIPES, 0), seated(31 * STRIPES, 0)
    assert sum(after[worker] != guide for worker, guide in before.items()) <= 2 * STRIPES
