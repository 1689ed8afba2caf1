"""When a wrong API key or model is taken for the trainer's own mistake."""

import pytest
from msgspec.structs import replace

from weightrelay.protocol.reports import Condition, Row
from weightrelay.rollouts.balancer import Balancer


@pytest.mark.parametrize("state", ["serving", "starting", "stale", "draining", "stopped"])
def test_a_worker_that_may_yet_serve_keeps_a_batch_waiting(state: str) -> None:
    wrong, balancer = Condition("wrong", 1, None, "serving", None, False, 0), Balancer()
    other = replace(wrong, name="other", state=state)
    balancer.hear([Row(wrong, "a:1", 0, None, None), Row(other, "b:1", 0, None, None)], 0)
    for now_s in (0, 3):
        balancer.rest("a:1", now_s, is_misconfigured=True)
    assert balancer.all_are_misconfigured(3) == (state == "stopped")


@pytest.mark.parametrize("others", ["refuse too", "are running", "have answered"])
def test_a_router_is_given_up_only_if_none_of_its_workers_takes_the_key(others: str) -> None:
    balancer, router = Balancer(), "http://router"
    balancer.running[router] = 2 if others == "are running" else 1
    for now_s in range(0, 40, 2):
        balancer.hear_router(router, 3, now_s)
        if others == "have answered" and now_s == 20:
            balancer.note_accepted(router)
        balancer.rest(router, now_s, is_misconfigured=True)
        assert balancer.all_are_misconfigured(now_s) == (others == "refuse too" and now_s >= 30)
