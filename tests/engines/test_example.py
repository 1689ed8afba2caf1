"""A few steps of examples/grpo, with everything real."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).parents[2]
STEPS = 7
MAX_LAG = 1


def python(*arguments: object) -> str:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-6:]))  # Other tests run beside it.
    command = ["taskset", "-c", cores, sys.executable, "-m", *map(str, arguments)]
    return subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.fixture(scope="module")
def out(tmp_path_factory: pytest.TempPathFactory) -> Path:
    out = tmp_path_factory.mktemp("example")
    options = f"--steps {STEPS} --max-lag {MAX_LAG} --regions 2 --groups 2".split()
    print(python("examples.grpo", *options, "--out", out))
    return out


@pytest.fixture(scope="module")
def run(out: Path) -> Any:
    return json.loads((out / "run.json").read_text())


def test_it_trains_on_every_region_and_drops_just_what_is_too_old(run: Any) -> None:
    groups = run["groups"]
    assert {group["region"] for group in groups} == {"us", "eu"}
    assert {group["kept"] for group in groups} == {True, False}
    assert all(group["kept"] == (0 <= group["lag"] <= MAX_LAG) for group in groups)


def test_the_workers_logprobs_were_compared_with_the_trainer_s(run: Any) -> None:
    assert run["logprob_gaps"]
    assert all(0 < gap < 0.15 for gap in run["logprob_gaps"].values())


def test_every_step_changes_the_weights_and_costs_a_small_part_of_them(run: Any) -> None:
    assert len({step["hash"] for step in run["steps"]}) == STEPS
    assert all(step["size_bytes"] < 269e6 / 5 for step in run["steps"])


def test_the_last_checkpoint_is_the_last_version(out: Path, run: Any) -> None:
    checkpoint = out / "checkpoints" / f"step-{STEPS}.safetensors"
    assert run["steps"][-1]["hash"] in python("weightrelay", "hash", checkpoint)


def test_its_checkpoints_feed_the_codec_benchmark(out: Path) -> None:
    options = ["--only", "files", "--quick", "--folder", out / "checkpoints"]
    python("benchmarks.codec", *options, "--output", out / "c.json", "--plot", out / "c.svg")
    deltas = json.loads((out / "c.json").read_text())["deltas"]
    assert deltas[0]["name"] == f"step-{STEPS - 1} to step-{STEPS}"
