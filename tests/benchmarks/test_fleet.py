import json
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

from benchmarks.fleet.clients import Answer
from benchmarks.fleet.cores import plan_cores
from benchmarks.fleet.gauges import Counters
from benchmarks.fleet.load import Truth
from benchmarks.fleet.profiles import PROFILES
from benchmarks.fleet.registry import WorkerRegistry
from benchmarks.fleet.report import link_ratios
from benchmarks.fleet.trainer import REPOSITORY
from benchmarks.fleet.weights import Synthetic
from weightrelay.config import RegionNode
from weightrelay.local.namespaces import Namespaces
from weightrelay.weights.header import encode_header


def test_one_flipped_bit_or_a_missing_byte_is_not_exact(tmp_path: Path) -> None:
    source = Synthetic(PROFILES["standin"].resized(3_000_000), seed=1)
    next(iter(source))
    weights, path = source.weights, tmp_path / "served.safetensors"
    right = encode_header(weights.layout) + weights.data.tobytes()
    flipped = right[:-1] + bytes([right[-1] ^ 1])
    for served in (right, flipped, right[:-1], right.replace(b"lm_head", b"lm_heed")):
        path.write_bytes(served)
        assert weights.fills(path) == (served is right)


def test_a_replaced_worker_is_connected_only_from_its_own_first_answer() -> None:
    registry = WorkerRegistry(["a", "b"])
    for name in registry.workers:
        registry.hear(name, 1, time.monotonic(), time.monotonic())
    asked_the_old_at = time.monotonic()
    absence = registry.send_away("a", "churn")
    registry.let_back("a")
    registry.hear("a", 1, asked_the_old_at, time.monotonic())
    assert (registry.connected(), registry.returning()) == (["b"], ["a"])
    published_at = time.monotonic()
    registry.hear("a", 3, time.monotonic(), time.monotonic())
    assert (registry.connected(), registry.connected(since=published_at)) == (["a", "b"], ["b"])
    assert registry.serving_since("a", 2) == absence.serving_at
    assert registry.excuses("a", published_at, published_at)
    assert not registry.excuses("b", published_at, published_at)
    assert not registry.excuses("a", time.monotonic(), time.monotonic())


@pytest.mark.parametrize(
    ("answer", "right"),
    [
        (Answer(1, "abc", [1, 2, 3], finished=True), True),
        (Answer(1, "abc", [1, 2], finished=False), True),
        (Answer(1, "abc", [1, 2], finished=True), False),
        (Answer(1, "abc", [1, 9], finished=False), False),
        (Answer(1, "abc", [1, 2, 3, 4], finished=False), False),
        (Answer(1, "xyz", [1, 2, 3], finished=True), False),
    ],
)
def test_an_answer_must_be_what_its_version_gives(answer: Answer, right: bool) -> None:
    assert Truth("abc", {"prompt": [1, 2, 3, 4]}).gives("prompt", 3, answer) == right


def test_each_process_has_its_own_core_or_the_result_says_otherwise() -> None:
    cores = plan_cores(PROFILES["standin"], range(32))
    taken = [core for each in (*cores.of_host.values(), cores.of_harness) for core in each]
    assert sorted(taken) == list(range(32))
    assert not cores.shared
    assert plan_cores(PROFILES["standin"], range(2)).shared


def counters(down_bytes: float = 0) -> Counters:
    none = {"relay": 0.0}
    return Counters(1.0, {"us": down_bytes}, {"us": 0}, {}, {}, none, none, none, {})


@pytest.mark.parametrize("crossings", [1, 2])
def test_a_version_is_charged_all_the_bytes_on_the_link(crossings: int) -> None:
    run = Mock(idle=[counters()])
    run.cluster.regions, run.cluster.network = ["us"], Mock(spec=Namespaces)
    run.cluster.cluster.relays_of.return_value = [
        RegionNode(name="relay", address="a:1", region="us")
    ]
    spent = counters(crossings * 1060)
    assert link_ratios(run, spent, 1000)["link_bytes_ratio"] == pytest.approx(crossings * 1.06)


def test_a_small_fleet_is_measured_from_start_to_finish(tmp_path: Path) -> None:
    options = "--profile slice --size 20MB --link-mbit 200 --versions 2 --rest 1 --compare none"
    command = [sys.executable, "-m", "benchmarks.fleet", *options.split(), f"--results={tmp_path}"]
    printed = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    result = json.loads((tmp_path / "fleet-slice.json").read_text())
    assert printed.splitlines()[-1].startswith("time_to_fleet_s median ")
    assert result["all_exact"]
    assert result["rollouts"]["finished"] > 0
    assert result["keyframe"]["link_bytes_ratio_with_idle"] >= 1
    assert result["roles"]["worker"]["peak_memory_bytes"] > result["model_bytes"]
    assert not list(tmp_path.glob("cluster-*"))


def test_workers_that_are_replaced_all_join_and_are_checked(tmp_path: Path) -> None:
    options = "--profile fleet900 --workers 1 --size 5MB --link-mbit 100 --versions 3 --rest 1"
    command = [sys.executable, "-m", "benchmarks.fleet", *options.split(), f"--results={tmp_path}"]
    subprocess.check_output([*command, "--compare=none"], cwd=REPOSITORY)
    result = json.loads((tmp_path / "fleet-fleet900.json").read_text())
    assert result["all_exact"]
    assert result["churn"]["workers"] == 1
    assert (result["versions"][1]["workers"], result["versions"][-1]["workers"]) == (2, 3)
    assert result["relay_copies"]["served"]["worst"] > 0


def test_each_uneven_delta_is_timed_against_its_own_time_on_the_wire(tmp_path: Path) -> None:
    options = "--scenario uneven --regions 1 --workers 1 --size 6MB --link-mbit 20 --rest 0.1"
    command = [sys.executable, "-m", "benchmarks.fleet", *options.split(), f"--results={tmp_path}"]
    subprocess.check_output(command, cwd=REPOSITORY)
    result = json.loads((tmp_path / "fleet-standin-uneven.json").read_text())
    sizes = {name: case["size_bytes"] / 6e6 for name, case in result["uneven"].items()}
    assert result["all_exact"]
    assert sizes["small_spread"] == pytest.approx(1 / 30, rel=0.25)
    assert sizes["small_in_the_middle"] == pytest.approx(1 / 30, rel=0.25)
    assert sizes["dense_80_percent"] == pytest.approx(1 / 4, rel=0.25)
    for name, case in result["uneven"].items():
        assert case["link_bytes_ratio"] > 0.9
        assert result["limits"][f"{name}_time_to_fleet_s"]["limit"] >= 1.5 * case["wire_s"] + 3
