"""Which workers `weightrelay wait` waits for."""

from typing import Any

import pytest

from tests.monitor.test_fleet import GONE, SLOW_TO_START, healthy, preempted
from weightrelay.monitor.settling import Awaited


@pytest.mark.parametrize(
    ("worker", "share", "is_awaited"),
    [
        (SLOW_TO_START, 0.25, True),
        ({"state": "stale"}, 0.25, True),
        ({"state": "draining"}, 0.25, True),
        (GONE | {"last_state": "restarting"}, 0.25, True),
        (GONE | {"last_state": "starting"}, 0, True),
        (GONE | {"last_state": "starting"}, 0.25, False),
        (GONE | {"last_state": "serving"}, 0, False),
        ({"state": "stopped"}, 0, False),
    ],
)
def test_a_worker_that_is_on_its_way_back_is_awaited(
    worker: dict[str, Any], share: float, is_awaited: bool
) -> None:
    found, awaited = preempted(worker, share=share), Awaited(0)
    assert [len(awaited.reasons(found, waited_s)) for waited_s in (0, 999)] == [is_awaited] * 2
    assert not Awaited(1).reasons(found, 0)


def test_one_that_goes_out_later_is_awaited_only_if_none_serves() -> None:
    awaited, found = Awaited(0), preempted(SLOW_TO_START)
    assert not awaited.reasons(healthy(10), 0) and not awaited.reasons(found, 999)
    for worker in found.workers:
        worker.state = "unreachable"
    assert len(awaited.reasons(found, 999)) == len(found.workers)
