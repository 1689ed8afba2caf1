import math

from hypothesis import given
from hypothesis import strategies as st

from weightrelay.protocol.committing import take_fence
from weightrelay.protocol.freshness import Read, Verdict, earliest_commit_s, judge
from weightrelay.protocol.log import LogState

LEASE_S = 15.0
seconds = st.floats(0, 40)


@given(st.lists(st.floats(0, 3), max_size=20), seconds, seconds, st.integers(0, 5))
def test_nothing_is_admitted_from_memory_more_than_3_behind_the_true_head(
    delays_s: list[float], asked_at_s: float, age_s: float, behind: int
) -> None:
    commits_s = [0.0]
    for delay_s in delays_s:
        commits_s.append(
            earliest_commit_s(commits_s[-1], LogState("test", lease_s=LEASE_S)) + delay_s
        )
    now_s = asked_at_s + age_s
    read = Read(sum(at_s <= asked_at_s for at_s in commits_s), asked_at_s, LEASE_S)
    active = read.version - behind
    if judge(read, active, now_s, now_s) is Verdict.ADMIT:
        assert sum(at_s <= now_s for at_s in commits_s) - active <= 3


def test_a_worker_3_behind_is_admitted_only_on_a_read_after_the_request() -> None:
    assert judge(Read(10, 99.9, LEASE_S), 7, 100.0, 100.1) is Verdict.ASK
    assert judge(Read(10, 100.05, LEASE_S), 7, 100.0, 100.1) is Verdict.ADMIT
    assert judge(Read(11, 100.05, LEASE_S), 7, 100.0, 100.1) is Verdict.BEHIND


def test_a_worker_at_the_head_serves_until_the_lease_expires() -> None:
    assert judge(Read(10, 0.0, LEASE_S), 10, 14.9, 14.9) is Verdict.ADMIT
    assert judge(Read(10, 0.0, LEASE_S), 10, 15.0, 15.0) is Verdict.CUT_OFF


def test_a_publisher_with_a_shorter_lease_cannot_outrun_a_worker() -> None:
    before = take_fence(LogState("test"), 1, LEASE_S)
    after = take_fence(take_fence(before, 2, 3.0), 3, 3.0)
    assert earliest_commit_s(0.0, after) > Read.of(before, 0.0, LEASE_S).lease_s
    assert Read.of(after, 0.0, LEASE_S).lease_s == 3.0


def test_the_first_version_is_judged_by_its_publisher_s_lease_and_not_the_empty_log_s() -> None:
    empty = Read.of(LogState("test"), 100.0, own_lease_s=4 * LEASE_S)
    notified = Read(1, -math.inf, LEASE_S)
    for read in (empty.merged(notified), notified.merged(empty)):
        assert judge(read, 1, 100.0 + LEASE_S, 100.0 + LEASE_S) is Verdict.CUT_OFF
    raised = Read(1, 101.0, 4 * LEASE_S)
    assert empty.merged(notified).merged(raised) == raised
