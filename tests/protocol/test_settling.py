"""What `weightrelay wait` waits for."""

from typing import Any

import pytest

from weightrelay.protocol.fleet import NodeReport, RelayReport, StoreReport, Survey, WorkerReport
from weightrelay.protocol.history import Story
from weightrelay.protocol.settling import unaware, unsettled


def reasons(name: str, **changes: Any) -> list[str]:
    well: dict[str, Any] = {"version": 9, "members_tag": 7}
    survey = Survey(
        floor=2,
        etcd=[NodeReport(name="etcd")],
        stores=[StoreReport(name=name, oldest=2, **well) for name in ("store", "other")],
        relays=[RelayReport(name="relay", **well)],
        workers=[WorkerReport(name="worker", state="serving", **well)],
    )
    nodes = [*survey.etcd, *survey.stores, *survey.relays, *survey.workers]
    for field, value in changes.items():
        setattr(next(node for node in nodes if node.name == name), field, value)
    return [*unsettled(survey, 9), *unaware(survey, [], 7)]


@pytest.mark.parametrize(
    ("name", "changes", "words"),
    [
        ("etcd", {"state": "unready"}, "is unready"),
        ("relay", {"state": "unreachable"}, "is unreachable"),
        ("store", {"version": 0}, "is still copying"),
        ("store", {"oldest": 5}, "is still copying"),
        ("worker", {"version": 8}, "lacks version 9"),
        *((name, {"members_tag": 6}, "goes by") for name in ("store", "relay", "worker")),
    ],
)
def test_it_names_the_node_that_is_in_the_way(name: str, changes: Any, words: str) -> None:
    [reason] = reasons(name, **changes)
    assert reason.startswith(f"{name} {words}")


@pytest.mark.parametrize(("tag", "age_s", "count"), [(7, 80, 0), (6, 80, 1), (6, 900, 0)])
def test_a_trainer_with_an_old_file_is_waited_for_while_it_publishes(
    tag: int, age_s: float, count: int
) -> None:
    survey = Survey(head_age_s=age_s, stores=[StoreReport(name="store", version=9)])
    stories = [Story(version=8, members_tag=tag), Story(version=9)]
    assert len(list(unaware(survey, stories, 7))) == count


def test_neither_a_dead_worker_nor_an_earlier_release_is_in_the_way() -> None:
    assert reasons("worker", state="unreachable", version=1, members_tag=6) == []
    assert reasons("store", members_tag=None, oldest=0) == []
