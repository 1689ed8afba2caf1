"""What a newcomer is told who has the folders of `init`, and nothing running yet."""

import asyncio
from collections import Counter
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, patch

import pytest
import typer

from tests.cluster.kit import cli
from weightrelay import Unavailable
from weightrelay.cli import doctor, init
from weightrelay.rollouts import workers
from weightrelay.rollouts.finder import Finder
from weightrelay.rollouts.gateway import Credentials


@pytest.fixture(scope="module")
def machines(tmp_path_factory: pytest.TempPathFactory) -> Path:
    lab, hosts = tmp_path_factory.mktemp("lab"), ["127.0.0.2,127.0.0.3,127.0.0.4"]
    init.run(lab, "lab", hosts, hosts, ["eu=127.0.0.5", "us=127.0.0.6"])
    return lab / "machines"


@pytest.mark.parametrize(
    ("folder", "role", "field", "expected"),
    [
        ("us-workers", "worker", "region", "us"),
        ("127.0.0.3", "store", "name", "store-2"),
        ("127.0.0.6", "relay", "name", "us-relay-1"),
    ],
)
def test_the_doctor_examines_the_node_whose_folder_it_is_given(
    machines: Path, folder: str, role: str, field: str, expected: str
) -> None:
    with (
        patch.object(doctor, "Doctor") as made,
        patch.object(doctor, "_report", AsyncMock(return_value=Counter())),
        pytest.raises(typer.Exit),
    ):
        doctor.run(machines / folder / "cluster.toml", doctor.HostRole(role))
    assert getattr(made.call_args.args[2], field) == expected


def test_a_command_that_is_given_the_wrong_folder_says_whose_it_needs(machines: Path) -> None:
    result = cli("keep", "1", f"--config={machines}/operator/cluster.toml")
    assert "use a folder that has the trainer's keys" in result.stderr


def test_a_batch_that_waits_says_why_once_for_all_its_prompts() -> None:
    passed_s, sleep = 0.0, asyncio.sleep

    async def skip(seconds: float) -> None:
        nonlocal passed_s
        passed_s += seconds
        await sleep(0)

    with (
        patch.object(workers, "now_s", lambda: passed_s),
        patch.object(workers, "asyncio", MagicMock(sleep=skip, TaskGroup=asyncio.TaskGroup)),
        patch.object(workers, "logger") as logger,
        pytest.raises(Unavailable),
    ):
        finder = Finder(MagicMock(), Credentials(None), MagicMock())
        asyncio.run(workers._Batch(finder, {}, 100).run(["a", "b", "c", "d"]))
    assert logger.warning.call_count == 3
    assert "know of no worker that serves" in logger.warning.call_args.args[1]
