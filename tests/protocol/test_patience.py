import pytest

from weightrelay.protocol.patience import Debt, LinkRate, Paces, RightOfWay

MB = 1_000_000
GRACE_S = 5.0


def debt_on_a_link_of(bytes_per_s: int | None) -> Debt:
    rate = LinkRate()
    if bytes_per_s:
        rate.add(bytes_per_s, 1.0)
    return Debt(rate, GRACE_S)


def seconds_until_overdue(debt: Debt, size_bytes: int, every_s: int) -> int | None:
    for second in range(1, 1000):
        debt.wait(1.0, size_bytes)
        if debt.is_overdue:
            return second
        if second % every_s == 0:
            debt.deliver(size_bytes)
    return None


@pytest.mark.parametrize("every_s", [1, 4, 1000])
def test_a_sibling_far_slower_than_the_link_is_given_up_however_it_paces_itself(
    every_s: int,
) -> None:
    assert seconds_until_overdue(debt_on_a_link_of(1000 * MB), 16 * MB, every_s) == 6


def test_a_sibling_is_waited_for_as_long_as_the_link_explains_it() -> None:
    assert seconds_until_overdue(debt_on_a_link_of(MB // 10), 16 * MB, every_s=400) is None


def test_a_relay_that_has_never_crossed_keeps_copying_from_its_sibling() -> None:
    assert seconds_until_overdue(debt_on_a_link_of(None), 48 * MB, every_s=10) is None


def test_a_sibling_that_was_given_up_is_soon_asked_again() -> None:
    debt = debt_on_a_link_of(MB)
    debt.wait(60.0, 0)
    debt.rest(1.0)
    assert debt.is_overdue
    debt.rest(9.0)
    assert not debt.is_overdue


def test_a_slow_source_is_avoided_and_later_gets_its_share_again() -> None:
    paces = Paces()
    for address, delay_s in [("slow", 2.0), ("quick", 0.01)]:
        paces.begin(address)
        paces.end(address, delay_s, now_s=0.0)
    for _ in range(20):
        paces.begin("quick")
    assert paces.cost("quick", 0.0) < paces.cost("slow", 0.0)
    assert paces.cost("slow", 20.0) < paces.cost("quick", 20.0)
    for _ in range(21):
        paces.begin("slow")
    assert paces.cost("quick", 20.0) < paces.cost("slow", 20.0)


def test_a_keyframe_waits_through_the_gaps_in_a_delta_but_no_longer() -> None:
    way = RightOfWay(patience_s=15.0)
    assert not way.is_taken(0.0)
    way.begin_delta(0.0)
    assert way.is_taken(3.0)
    way.end_delta(3.0)
    assert way.is_taken(3.2)
    assert not way.is_taken(4.0)


def test_endless_deltas_let_a_keyframe_by_one_piece_at_a_time() -> None:
    way = RightOfWay(patience_s=15.0)
    way.begin_delta(0.0)
    way.begin_delta(14.0)
    assert not way.is_taken(16.0)
    way.keyframe_moved(17.0)
    assert way.is_taken(17.0)
