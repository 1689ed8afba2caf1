import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from benchmarks.fleet.cores import plan_cores
from benchmarks.fleet.load import Answer, Truth
from benchmarks.fleet.profiles import PROFILES
from benchmarks.fleet.trainer import REPOSITORY
from benchmarks.fleet.weights import Synthetic, tensors_of


def test_one_flipped_bit_or_a_missing_tensor_is_not_exact() -> None:
    source = Synthetic(3_000_000, changed=0.03, seed=1, count=1)
    next(iter(source))
    weights, copy = source.weights, source.weights.data.copy()
    tensors = tensors_of(weights.layout, copy)
    assert weights.equals(tensors)
    assert not weights.equals(dict(list(tensors.items())[1:]))
    copy[-1] ^= np.uint8(1)
    assert not weights.equals(tensors)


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
