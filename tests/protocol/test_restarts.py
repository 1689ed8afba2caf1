"""The order in which a region's engines restart."""

import pytest

from weightrelay.protocol.reports import Condition, Row
from weightrelay.protocol.restarts import Restart, may_restart
from weightrelay.rollouts.balancer import Balancer


def worker(name: str, version: int, part: str | None = None, is_first: bool = True) -> Condition:
    return Condition(name, version, None, "serving", None, False, 9, part=part, is_first=is_first)


@pytest.mark.parametrize("count", [1, 2, 3, 8, 101])
def test_some_worker_serves_throughout_and_all_get_their_turn(count: int) -> None:
    versions = {f"w{number}": 1 for number in range(count)}
    while old := [name for name, version in versions.items() if version == 1]:
        present = [worker(*it) for it in versions.items()]
        starting = [name for name in old if may_restart(Restart(name, 2), present)]
        assert 0 < len(starting) <= max(1, 0.8 * count)
        versions[starting[0]] = 2


def test_nobody_waits_for_a_newcomer_or_a_later_stage() -> None:
    present = [
        worker("a", 0),
        worker("b", 1, "~mlp", False),
        worker("c", 1, "~attn"),
        worker("d", 1),
    ]
    assert [may_restart(Restart(name, 2), present) for name in "cd"] == [True, False]


def test_a_trainer_asks_the_first_host_however_the_replica_is_split() -> None:
    balancer, hosts = Balancer(), [worker("a", 1, "~attn", False), worker("b", 1, "~mlp")]
    balancer.hear([Row(it, f"{it.name}:1", 0, None, None) for it in hosts], 0)
    assert balancer.choose(0) == "b:1"
