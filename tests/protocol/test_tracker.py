import random
from collections import Counter
from itertools import product

import pytest
from hypothesis import given
from hypothesis import strategies as st

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.codec.placement import MAX_PIECES, PIECES_PER_RANGE
from weightrelay.protocol.announcements import ALL, ItemSet, Series, locate
from weightrelay.protocol.tracker import OWNER_SEEDS, Tracker, owned_by

STALL_S = 5.0
V1, V2 = (Series(Attempt(version, 1, 1)) for version in (1, 2))


def region(size: int) -> Tracker[int]:
    tracker = Tracker[int](random.Random(0), STALL_S)
    for worker in range(size):
        tracker.join(worker, f"w{worker}:1")
    return tracker


def unchoked(tracker: Tracker[int], series: Series = V1) -> set[int]:
    return {worker for worker in range(len(tracker)) if tracker.shown_to(worker, series) == ALL}


@pytest.mark.parametrize("relays", [1, 2, 3, 4])
@pytest.mark.parametrize("pieces_per_range", [1, PIECES_PER_RANGE])
def test_each_piece_has_one_owner_and_the_shares_are_even(
    relays: int, pieces_per_range: int
) -> None:
    shares = [owned_by(rank, relays, V1) for rank in range(relays)]
    firsts = [*range(0, 120 * PIECES_PER_RANGE, PIECES_PER_RANGE)]
    indexes = [first + part for first in firsts for part in range(pieces_per_range)]
    owners = Counter[int]()
    for position in [0, MAX_PIECES, *(index + 1 for index in indexes)]:
        [owner] = [rank for rank, share in enumerate(shares) if share >> position & 1]
        owners[owner] += 1
    assert min(owners[rank] for rank in range(relays)) >= 0.95 * len(indexes) / relays


@given(st.integers(2, 120), st.booleans())
def test_a_piece_is_announced_to_the_same_few_however_large_the_region(
    size: int, is_owner: bool
) -> None:
    tracker, piece = region(size), PieceName(V1.attempt, 3)
    tracker.seed(piece, is_owner=is_owner)
    shown = [tracker.shown_to(worker, V1) for worker in range(size)]
    assert list(filter(None, shown)) == [1 << locate(piece)[1]] * (OWNER_SEEDS if is_owner else 1)


@pytest.mark.parametrize("reachable", [0, 1, 2])
def test_unreachable_workers_are_no_seeds_and_are_listed_last(reachable: int) -> None:
    tracker = region(10)
    for worker in range(reachable, 10):
        tracker.note_reach(worker, is_unreachable=True, is_alone=worker == 9)
    tracker.seed(V1.item_at(1), is_owner=True)
    shown = {it: tracker.shown_to(it, V1) for it in range(10) if tracker.shown_to(it, V1)}
    assert shown == {**dict.fromkeys(range(reachable), 0b10), 9: ALL}
    listed = tracker.join(9, "w9:1")
    assert (len(listed), {*listed[:reachable]}) == (6, {f"w{it}:1" for it in range(reachable)})


def test_what_is_rationed_is_shown_in_turn_and_to_guests_last() -> None:
    tracker = Tracker[int](random.Random(1), 5.0, rationed=(rationed := ItemSet()))
    for worker in range(4):
        tracker.join(worker, f"w{worker}:1")
        tracker.note_reach(worker, is_unreachable=worker > 0, is_alone=worker > 1)
    rationed[V1] = 0b10
    tracker.give_turn(2, 1.0)
    assert [tracker.shown_to(it, V1) & 0b10 for it in range(4)] == [0, 0, 0b10, 0]
    rationed[V1] = 0b110
    ranks = tracker.awaiting_turns()
    assert sorted(ranks, key=ranks.__getitem__) == [3, 2, 1]
    for worker in (2, 3):
        tracker.leave(worker)
    assert not tracker.awaiting_turns()


def test_at_first_only_one_worker_is_unchoked_for_a_compacted_keyframe() -> None:
    tracker = region(10)
    for worker in range(5):
        tracker.help(worker, V1.version, 0.0, is_compacted=True)
    assert [it for it in range(10) if tracker.shown_to(it, V1)] == [0]


def test_seeds_are_spread_over_the_region() -> None:
    tracker = region(10)
    for index in range(500):
        tracker.seed(PieceName(V1.attempt, index), is_owner=True)
    assert max(tracker.shown_to(worker, V1).bit_count() for worker in range(10)) < 150


def test_no_worker_is_seeded_twice_before_each_has_been_once() -> None:
    tracker = region(12)
    for index in range(12 // OWNER_SEEDS):
        tracker.seed(PieceName(V1.attempt, index), is_owner=True)
    assert [tracker.shown_to(worker, V1).bit_count() for worker in range(12)] == [1] * 12


def test_a_region_s_only_worker_is_shown_everything_and_a_stranger_nothing() -> None:
    assert [region(1).shown_to(worker, V1) for worker in (0, 1)] == [ALL, 0]


def test_a_worker_is_named_to_others_until_it_leaves_and_nobody_else_is_disturbed() -> None:
    tracker = region(4)
    tracker.help(0, 1, 0.0)
    assert sorted(tracker.join(0, "w0:1")) == ["w1:1", "w2:1", "w3:1"]
    tracker.leave(3)
    assert sorted(tracker.join(0, "w0:1")) == ["w1:1", "w2:1"]
    assert unchoked(tracker) == {0}


def test_of_many_that_stall_two_are_unchoked_and_the_rest_are_sent_to_each_other() -> None:
    tracker = region(100)
    lists = [tracker.help(worker, 1, 0.0) for worker in range(40)]
    assert (unchoked(tracker, V1), unchoked(tracker, V2)) == ({0, 1}, set())
    assert sorted(lists[2]) == ["w0:1", "w1:1"]
    assert set().union(*lists[1:]) <= {f"w{worker}:1" for worker in range(40)}


def test_workers_that_cannot_reach_each_other_are_all_unchoked_within_a_few_rounds() -> None:
    tracker, counts = region(300), []
    for round_ in range(4):
        for worker in set(range(300)) - unchoked(tracker):
            tracker.help(worker, 1, round_ * STALL_S)
        counts.append(len(unchoked(tracker)))
    assert counts == [2, 18, 146, 300]


def test_a_relay_that_has_been_idle_has_saved_up_no_help() -> None:
    tracker = region(40)
    for version, now_s in [(1, 0.0), (1, STALL_S), (2, 1000.0)]:
        for worker in range(40):
            tracker.help(worker, version, now_s)
    assert len(unchoked(tracker, V2)) == 2


def test_a_worker_that_lacks_one_version_is_shown_the_later_ones_too() -> None:
    tracker = region(10)
    tracker.seed(V2.attempt, is_owner=True)
    tracker.help(0, 1, 0.0)
    assert tracker.shown_to(0, V2) == ALL


def test_a_relay_whose_unchoked_workers_stall_too_does_not_take_on_ever_more() -> None:
    tracker, counts = region(100), []
    for round_ in range(12):
        for worker in range(100):
            tracker.help(worker, 1, round_ * STALL_S)
        counts.append(len(unchoked(tracker)))
    assert max(counts) <= 8


def test_workers_that_only_say_they_have_stalled_do_not_get_the_others_choked() -> None:
    tracker = region(20)
    for round_ in range(5):
        for worker in [*range(10), *(set(range(10, 20)) - unchoked(tracker))]:
            tracker.help(worker, 1, round_ * STALL_S, is_owed=False)
    assert len(unchoked(tracker)) == 20


def test_one_worker_that_always_stalls_does_not_slow_the_help_for_the_others() -> None:
    tracker = region(300)
    for round_ in range(4):
        for worker in [0, *(set(range(1, 300)) - unchoked(tracker))]:
            tracker.help(worker, 1, round_ * STALL_S)
    assert len(unchoked(tracker)) == 300


def crowded_region() -> Tracker[int]:
    """Workers 0 to 5 share a host, and the rest are one worker on another that has joined often."""
    tracker = Tracker[int](random.Random(0), STALL_S)
    for worker in range(46):
        tracker.join(worker, f"w{worker}:1", "honest" if worker < 6 else "hostile")
    return tracker


def test_a_host_that_joins_many_times_is_never_the_only_one_to_be_seeded_a_piece() -> None:
    tracker = crowded_region()
    for index in range(100):
        tracker.seed(PieceName(V2.attempt, index), is_owner=False)
        tracker.seed(PieceName(V1.attempt, index), is_owner=True)
    assert sum(tracker.shown_to(worker, V1).bit_count() for worker in range(6)) == 100


def test_a_host_that_joins_many_times_fills_only_its_share_of_a_list_of_peers() -> None:
    tracker, honest = crowded_region(), {f"w{worker}:1" for worker in range(6)}
    assert {len(honest & {*tracker.join(0, "w0:1")}) for _ in range(20)} == {3}


def test_a_host_that_joins_many_times_and_always_stalls_does_not_use_up_the_help() -> None:
    tracker = crowded_region()
    for round_ in range(2):
        for worker in [*range(6, 46), *(set(range(6)) - unchoked(tracker)), *range(6, 46)]:
            tracker.help(worker, 1, round_ * STALL_S)
    assert unchoked(tracker) >= set(range(6))


def test_once_a_second_host_has_left_the_first_one_s_workers_take_turns_again() -> None:
    tracker = crowded_region()
    for worker in range(6, 46):
        tracker.leave(worker)
    for index in range(6 // OWNER_SEEDS):
        tracker.seed(PieceName(V1.attempt, index), is_owner=True)
    assert [tracker.shown_to(worker, V1).bit_count() for worker in range(6)] == [1] * 6


def stall(tracker: Tracker[int], worker: int, round_: int, items: int = 1, **how: bool) -> None:
    tracker.help(worker, 1, round_ * STALL_S, is_owed=how.get("is_owed", True))
    tracker.rescue(worker, V1, items, round_ * STALL_S, is_bootstrapping=how.get("is_new", False))


@pytest.mark.parametrize(("is_new", "rounds"), [(False, 3), (True, 7)])
@pytest.mark.parametrize("alias", ["honest", "alias {}"])
def test_one_that_joins_many_times_from_any_addresses_cannot_keep_help_from_the_others(
    alias: str, is_new: bool, rounds: int
) -> None:
    tracker = Tracker[int](random.Random(0), STALL_S)
    for worker in range(46):
        tracker.join(worker, f"w{worker}:1", "honest" if worker < 6 else alias.format(worker))
    for round_ in range(rounds):
        for worker in [*range(6, 46), *(set(range(6)) - unchoked(tracker)), *range(6, 46)]:
            stall(tracker, worker, round_, is_new=is_new and worker < 6)
    assert unchoked(tracker) >= set(range(6))


def test_workers_that_stall_for_other_items_each_time_are_not_rescued() -> None:
    """Their peers are bringing those, however slowly."""
    tracker = region(10)
    for round_, worker in product(range(10), range(10)):
        tracker.rescue(worker, V1, 1 << round_, round_ * STALL_S, is_bootstrapping=False)
    assert not unchoked(tracker)


def test_a_wait_is_not_begun_anew_when_the_worker_comes_to_need_another_version() -> None:
    tracker = region(10)
    for round_, series in enumerate([V1, V1, V1, V2, V2, V2, V2]):
        tracker.rescue(0, series, 1, round_ * STALL_S, is_bootstrapping=True)
    for round_, series in [(0, V1), (0, V2), (1, V2), (2, V2)]:
        tracker.rescue(1, series, 1, round_ * STALL_S, is_bootstrapping=False)
    assert unchoked(tracker, V2) == {0, 1}


def test_a_few_are_rescued_first_and_one_that_the_relay_is_too_slow_for_is_choked_again() -> None:
    tracker, counts = region(100), []
    for round_ in range(3):
        for worker in range(100):
            tracker.rescue(worker, V1, 1, round_ * STALL_S, is_bootstrapping=False)
        counts.append(len(unchoked(tracker)))
    for worker in range(100):
        stall(tracker, worker, 3)
    assert counts[0] == 0 < counts[1] < 15 and counts[2] == 100
    assert len(unchoked(tracker)) <= 2


def test_a_late_worker_is_shown_only_what_has_had_time_to_spread_once_the_link_is_done() -> None:
    tracker, shown = region(10), []
    for now_s, needed, held in [(0, 15, 3), (5, 15, 7), (6, 14, 15), (10, 14, 15), (15, 8, 15)]:
        tracker.make_up(0, V1, needed, held, now_s)
        shown.append(tracker.shown_to(0, V1))
    assert shown == [0, 0, 0, 6, 14]
    assert not tracker.shown_to(0, V2) and not tracker.shown_to(1, V1)


def test_a_few_whose_urgent_reports_brought_nothing_need_not_wait_for_the_next_round() -> None:
    tracker = region(30)
    for worker in range(30):
        tracker.help(worker, 1, 0.0, is_owed=False)
    for worker in range(20, 30):
        peers = tracker.help(worker, 1, 1.0, is_owed=False, is_repeated=True)
    assert unchoked(tracker) == {0, 1, 20, 21}
    assert set(peers) == {"w0:1", "w1:1", "w20:1", "w21:1"}
