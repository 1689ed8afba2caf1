import contextlib

import pytest

from weightrelay.errors import Declined, Unavailable
from weightrelay.protocol.reports import Condition
from weightrelay.worker.timeline import Timeline


@pytest.mark.parametrize(("error", "told_version"), [(Declined, 5), (Unavailable, 0)])
def test_a_second_relay_counts_a_version_only_if_the_first_is_gone(
    error: type[Unavailable], told_version: int
) -> None:
    timeline, condition = Timeline(), Condition("worker", 5, "hash", "serving", None, False, 9)
    with contextlib.suppress(error), timeline.reporting(condition):
        raise error("no head")
    with timeline.reporting(condition) as report:
        assert report.told_version == told_version


def test_no_time_has_passed_since_a_stage_that_has_not_ended() -> None:
    """The loader takes any other answer for a sign that a load has held up a build."""
    assert {Timeline().since_s(1, "drain") for _ in range(100)} == {0}
