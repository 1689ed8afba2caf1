"""`weightrelay plan`, against the runs that docs/operations.md compares it with."""

import json
import re
from pathlib import Path
from typing import Any

import pytest
import typer
from typer.testing import CliRunner

from weightrelay.cli import plan
from weightrelay.errors import BadConfig

PAGE = (Path(__file__).parents[2] / "docs/operations.md").read_text()
RUNS = re.findall(r"^\| [^|]+ \| `(--size [^`]+)` \| ([\d.]+) s \| ([\d., ]+) s \|$", PAGE, re.M)


def said(options: str) -> str:
    app = typer.Typer()
    app.command()(plan.run)
    return CliRunner().invoke(app, options.split(), catch_exceptions=False).stdout


def planned(options: str) -> Any:
    return json.loads(said(f"{options} --json"))


def test_the_manual_has_its_predictions_and_they_are_within_a_third_of_the_runs() -> None:
    assert len(RUNS) >= 5
    for options, printed_s, measured in RUNS:
        predicted_s = planned(options)["time_to_fleet_s"]
        assert f"{predicted_s:.1f}" == printed_s, options
        for measured_s in map(float, measured.split(",")):
            assert abs(predicted_s - measured_s) <= measured_s / 3, options


@pytest.mark.parametrize(
    ("options", "limit"),
    [
        ("--trainer-hosts 8", "the workers' cores"),
        ("--hosts-per-replica 12", "the trainer's cores"),
        ("--link 500Mbit", "the link"),
        ("--nic 1Gbit", "the relays' NICs"),
    ],
)
def test_it_names_what_limits_the_time(options: str, limit: str) -> None:
    assert f"mostly for {limit}" in said(f"--size 140GB {options}")


def test_machines_follow_from_the_model_and_the_fleet() -> None:
    def machines(options: str) -> dict[str, Any]:
        return {it["role"]: it for it in planned(f"--size 100GB {options}")["machines"]}

    whole, split = machines("--regions 3"), machines("--hosts-per-replica 4 --two-buffers")
    assert (whole["relay"]["count"], whole["worker"]["count"]) == (6, 900)
    assert whole["relay"]["disk_bytes"] >= 500e9
    assert 100e9 < whole["worker"]["shared_memory_bytes"] < whole["worker"]["memory_bytes"] < 120e9
    assert split["worker"]["shared_memory_bytes"] == 50e9


def test_the_disks_have_room_for_dense_deltas() -> None:
    made = planned("--size 140GB --changed 50%")
    disks = [it["disk_bytes"] for it in made["machines"] if it["disk_bytes"]]
    assert min(disks) > 2 * (made["keyframe_bytes"] + 20 * made["delta_bytes"])
    assert any("disk_limit_bytes" in it for it in made["warnings"])


def test_it_warns_of_a_fleet_that_cannot_keep_up() -> None:
    assert planned("--size 140GB")["warnings"] == []
    warnings = " ".join(planned("--size 140GB --changed 30% --link 1Gbit --step 20")["warnings"])
    assert "can't keep up" in warnings and "misses the 30 s" in warnings


@pytest.mark.parametrize(
    "options",
    [
        *("--size 0", "--size large", "--changed 3", "--changed nan", "--step inf"),
        *("--link 10GB", "--nic 0Gbit", "--hosts-per-replica 7"),
    ],
)
def test_bad_input_is_refused(options: str) -> None:
    with pytest.raises(BadConfig):
        said(f"--size 1GB {options}")
