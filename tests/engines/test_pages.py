"""The task pages' snippets run as they stand, with TLS, against a worker that nothing lists.

They share one cluster. In this order, each page's tensors may follow those of the one before.
"""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest
import torch

import weightrelay
from tests.cluster.kit import joined
from tests.deploy.documents import snippets
from tests.engines import models
from tests.ports import reserved_port
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.segments import Rollout

CONFIG = "lab/cluster.toml"
Batches = list[list[Rollout]]


@pytest.fixture(scope="module", autouse=True)
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    engine = EngineSettings("transformers", options={"threads": 1, "dtype": "float32"})
    with (
        contextlib.chdir(tmp_path_factory.mktemp("pages")),
        LocalCluster("lab", 1, 0, Settings(cutoff_s=1.5), relays=1, engine=engine) as local,
        joined(local, port=reserved_port()),
    ):
        models.save(models.tiny_model(1), Path("model"))
        yield


@pytest.fixture
def batches() -> Iterator[Batches]:
    """All that the snippets are given."""
    generate, made = weightrelay.Workers.generate, Batches()

    def record(*arguments: Any, **options: Any) -> list[Rollout]:
        made.append(generate(*arguments, **options))
        return made[-1]

    with patch.object(weightrelay.Workers, "generate", record):
        yield made


def run(page: str) -> dict[str, Any]:
    names: dict[str, Any] = {}
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    for snippet in snippets(f"docs/{page}.md"):
        if snippet.language == "sh":
            subprocess.run(["env", f"PATH={path}", "bash", "-ec", snippet.code], check=True)
        else:
            exec(snippet.code, names)
    return names


def steps_of(batches: Batches) -> list[set[int | None]]:
    return [{it.step for rollout in batch for it in rollout.segments} for batch in batches]


def distance(model: Any, batch: list[Rollout]) -> float:
    """Between the model's logprobs and the worker's, for a token on average."""
    gaps = []
    for it in batch:
        logits = model(torch.tensor([it.prompt_token_ids + it.token_ids])).logits[0]
        own = logits[len(it.prompt_token_ids) - 1 : -1].float().log_softmax(-1)
        gaps.append(own[range(len(own)), it.token_ids].detach() - torch.tensor(it.logprobs))
    return float(torch.cat(gaps).abs().mean())


def untrained() -> Any:
    return models.tiny_model(1).float()


@pytest.mark.filterwarnings("ignore:.*rollout_func")
def test_trl_learns_from_each_step_s_own_weights_and_from_nobody_else_s(batches: Batches) -> None:
    trainer = run("trl")["trainer"]
    assert steps_of(batches) == [{0}, {1}, {2}, {2}]
    assert distance(untrained(), batches[0]) < 1e-3
    given = trainer.rollout_func(["a", "bc"], trainer)
    assert given["prompt_ids"] == [it.prompt_token_ids for it in batches[-1]]
    assert given["completion_ids"] == [it.token_ids for it in batches[-1]]
    assert given["logprobs"] == [it.logprobs for it in batches[-1]]

    with weightrelay.Publisher(CONFIG) as other:
        number = other.publish(models.tiny_model(2)).number
    weightrelay.Workers(CONFIG).generate(["a"], min_version=number, max_tokens=1)
    with pytest.raises(weightrelay.Fenced, match="of another run"):
        trainer.rollout_func(["a"], trainer)
    with pytest.raises(weightrelay.BadConfig, match="an image"):
        trainer.rollout_func([[{"role": "user", "content": [{"type": "image"}]}]], trainer)


def test_a_resumed_trainer_gets_no_rollout_of_the_step_that_it_abandons(batches: Batches) -> None:
    run("resuming")
    last = run("resuming")["version"]
    assert steps_of(batches) == [{0}, {1}, {2}, {2}]
    assert {it.run for rollout in batches[-1] for it in rollout.segments} == {last.run}
    assert (last.step, last.keyframe) == (3, False)


def test_the_logprob_check_finds_only_rounding() -> None:
    made = run("logprob-check")
    [gap] = made["check"].gaps.values()
    assert gap.mean < 1e-3
    assert not made["version"].is_quantized


def test_lora_sends_only_the_adapter_and_rollouts_come_from_it(batches: Batches) -> None:
    last = run("lora")["version"]
    assert steps_of(batches) == [{0}, {1}]
    assert last.size_bytes < last.raw_bytes / 4
    assert not last.is_quantized
    assert distance(untrained(), batches[0]) < 1e-3 < distance(untrained(), batches[1])


def test_fp8_halves_the_weights_and_rollouts_come_from_those(batches: Batches) -> None:
    last = run("fp8")["version"]
    assert steps_of(batches) == [{0}, {1}]
    assert last.is_quantized
    assert last.raw_bytes < 0.6 * Path("model/model.safetensors").stat().st_size
    assert 1e-3 < distance(untrained(), batches[0]) < 1
