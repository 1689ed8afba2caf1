"""How much of a delta a worker may still lack."""

from weightrelay.protocol.lateness import Lateness


def test_the_allowance_falls_steadily_from_the_oldest_commit_that_is_not_served() -> None:
    lateness = Lateness()
    times = [(1, 2, 0), (1, 3, 10), (1, 4, 15), (1, 4, 20), (2, 4, 25), (4, 4, 100)]
    assert [min(1, lateness.allowed_share(*it)) for it in times] == [1, 1, 0.5, 0, 0.5, 1]


def test_the_time_that_a_keyframe_took_does_not_count() -> None:
    lateness = Lateness()
    lateness.allowed_share(0, 5, 0)
    lateness.start_again()
    assert lateness.allowed_share(0, 5, 60) > 1
