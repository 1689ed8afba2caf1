"""The checks of replicas, on made-up histories."""

import pytest
from msgspec.structs import replace

from tests.faults.history import Part, Publishing, Rollout, Run, Stage
from tests.faults.test_checker import Story


def replica() -> Story:
    """Two versions. In version `n`, host v gives the token `n`, and host w gives `16 n`."""
    story = Story(0)
    hosts = {"v": "1/2", "w": "2/2"}
    story.records = [Run(dict.fromkeys(hosts, "eu"), {}, replicas=[[*hosts]], parts=hosts, at=0)]
    for n in (1, 2):
        story.publish(10 * n, n)
        sent = story.records[-2]
        assert isinstance(sent, Publishing)
        parts = {"1/2": Part(f"v{n}", {"hi": [n]}), "2/2": Part(f"w{n}", {"hi": [16 * n]})}
        story.records[-2] = replace(sent, parts=parts)
    return story


FIRST, SECOND = Stage("v", 2, "2", (2,)), Stage("w", 2, "2", (32,))
ANSWER = Rollout(21, "v", "http", "answered", 21.1, 2, "2", True, "hi", 1, (34,), at=21.1)


@pytest.mark.parametrize(
    ("stages", "token", "broken"),
    [
        ((FIRST, SECOND), 34, set()),
        ((FIRST, SECOND), 35, {"together"}),
        ((FIRST, Stage("w", 1, "1", (16,))), 18, {"together"}),
        ((FIRST, Stage("w", 2, "2", (16,))), 18, {"together"}),
        ((FIRST,), 2, {"together"}),
        ((), 2, {"together"}),
    ],
)
def test_a_rollout_runs_on_one_version_on_every_host(
    stages: tuple[Stage, ...], token: int, broken: set[str]
) -> None:
    story = replica()
    story.add(replace(ANSWER, stages=stages, tokens=(token,)))
    assert story.broken() == broken


@pytest.mark.parametrize(("seen", "broken"), [(("w2",), set()), (("w2", "w1"), {"together"})])
def test_a_later_stage_sees_its_part_of_the_first_stage_s_version(
    seen: tuple[str, ...], broken: set[str]
) -> None:
    story = replica()
    stages = Stage("v", 2, "2", seen=("v2",)), Stage("w", 2, "2", seen=seen)
    story.add(Rollout(21, "v", "pin", "answered", 21.1, 2, "2", stages=stages, at=22))
    assert story.broken() == broken


@pytest.mark.parametrize(
    ("rollout", "broken"),
    [
        (Rollout(31, "v", "http", "refused", reason="no reply", at=32), set()),
        (Rollout(31, "v", "http", "silent", at=32), {"waits"}),
        (replace(ANSWER, start=31, admitted_by=32, at=32, stages=(FIRST, SECOND)), {"waits"}),
        (Rollout(38, "v", "http", "refused", reason="it lacks part 2/2", at=39), set()),
        (Rollout(38, "v", "http", "refused", reason="no reply", at=39), {"waits"}),
    ],
)
def test_a_replica_that_lost_a_host_refuses_and_names_it(
    rollout: Rollout, broken: set[str]
) -> None:
    story = replica()
    story.fault(30, 45, unconnected=["v", "w"], lost_hosts=["w"])
    story.add(rollout)
    assert story.broken() == broken
