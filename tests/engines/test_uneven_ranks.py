"""Two ranks under torchrun, which don't hold or do the same."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from tests.conftest import Launch
from tests.engines import uneven_ranks
from weightrelay.config import Settings


def outcomes(case: str, launch: Launch, folder: Path, cutoff_s: float = 1.5) -> list[Any]:
    settings = Settings(cutoff_s=cutoff_s, publish_timeout_s=uneven_ranks.TIMEOUT_S)
    config = launch(regions=0, settings=settings).config_path
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]
    program = ["-m", uneven_ranks.__name__, case, str(config), str(folder)]
    subprocess.run(["timeout", "200", *torchrun, *program], check=True)
    return [json.loads((folder / f"outcome.{rank}").read_text()) for rank in range(2)]


def test_one_rank_alone_cannot_publish_a_sharded_model(launch: Launch, tmp_path: Path) -> None:
    errors, _ = outcomes("alone", launch, tmp_path)
    assert ["BadWeights" in it and "spread over 2 ranks" in it for it in errors] == [True, True]


def test_the_last_weights_wait_for_a_rank_that_is_held_up(launch: Launch, tmp_path: Path) -> None:
    assert outcomes("held up", launch, tmp_path) == [3, 3]


def test_a_rank_that_was_paused_learns_of_the_commit(launch: Launch, tmp_path: Path) -> None:
    assert outcomes("paused", launch, tmp_path, cutoff_s=15) == ["1", "1"]


@pytest.mark.parametrize("case", ["pipeline", "gathered on rank 0"])
def test_lora_that_a_rank_has_little_of_has_the_whole_model_s_hash(
    launch: Launch, tmp_path: Path, case: str
) -> None:
    first, second = outcomes(case, launch, tmp_path)
    assert first == second == first[:1] * 2
