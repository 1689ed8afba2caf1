"""One real worker with three engines, which share its buffer and fail one by one."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.cluster.kit import http
from tests.cluster.test_gateway import ENDLESS, WORKER, Lab, running
from tests.faults.engine import ROUTED
from tests.waiting import wait_until
from weightrelay.config import EngineSettings

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


def test_one_worker_feeds_three_engines(tmp_path_factory: pytest.TempPathFactory) -> None:
    with running(tmp_path_factory, EngineSettings(ROUTED, servers=[{}, {}, {}])) as lab:
        they_share_a_buffer_a_patch_and_the_requests(lab)
        for fault in "fail-load", "hang-load", "freeze":
            the_others_go_on_without_one_that_fails(lab, fault)


def servers(lab: Lab, field: str) -> list[Any]:
    return [it[field] for it in lab.status()["servers"]]


def wait_for_all(lab: Lab, version: int) -> None:
    def are_back() -> bool:
        said = lab.status()["servers"]
        return all((it["version"], it["reason"]) == (version, None) for it in said)

    wait_until(are_back, f"every engine to have version {version}")


def they_share_a_buffer_a_patch_and_the_requests(lab: Lab) -> None:
    wait_for_all(lab, lab.publish())
    wait_for_all(lab, version := lab.publish())
    assert len(list(lab.local.cluster.shm_dir(WORKER).glob("*.safetensors"))) == 1
    assert "patch" in servers(lab, "last_load")
    streams = [lab.ask(stream=True, **ENDLESS) for _ in range(6)]
    assert servers(lab, "requests") == [2, 2, 2]
    assert {lab.assert_sound([next(it)]) for it in streams} == {version}

    page = http(lab.local, WORKER, "/metrics").body.decode()
    samples = [it for family in text_string_to_metric_families(page) for it in family.samples]
    for name, value in {"weightrelay_engine_version": version, "weightrelay_engine_up": 1}.items():
        found = {it.labels["server"]: it.value for it in samples if it.name == name}
        assert found == dict.fromkeys("012", value)
    assert [it.value for it in samples if it.name == "engine:running"] == [2, 2, 2]
    for stream in streams:
        stream.close()
    wait_until(lambda: servers(lab, "requests") == [0, 0, 0], "the requests to end")


def the_others_go_on_without_one_that_fails(lab: Lab, fault: str) -> None:
    with lab.fault(f"server-1/{fault}"), ThreadPoolExecutor(4) as pool:
        for _ in range(2):
            version = lab.advance()
            replies = pool.map(lambda _: lab.ask(max_tokens=50), range(8))
            assert {lab.assert_sound([it]) for it in replies} == {version}
        assert servers(lab, "version")[1] < version - 1
        if fault != "freeze":  # That is told only after 15 s.
            said = "1 of 3 servers out of service, server 1: the engine"
            wait_until(lambda: said in str(lab.status()["delay"]), "the status to name it")
    wait_for_all(lab, version)
    streams = [lab.ask(stream=True, **ENDLESS) for _ in range(3)]
    assert {lab.assert_sound([next(it) for _ in range(2)]) for it in streams} == {version}
    for stream in streams:
        stream.close()
    wait_until(lambda: servers(lab, "requests") == [0, 0, 0], "the requests to end")
