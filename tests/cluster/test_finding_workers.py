"""A trainer's rollouts outlast the worker that was making them."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.cluster.kit import Train
from tests.conftest import Launch
from weightrelay import Rejected, Unavailable, Workers
from weightrelay.config import EngineSettings


def test_a_dead_and_a_frozen_worker_cost_only_time(launch: Launch, train: Train) -> None:
    local = launch(workers=3, engine=EngineSettings("standin"))
    with pytest.raises(Unavailable, match="no worker gave a rollout"):
        Workers(local.config_path, patience_s=0).generate(["a"], min_version=1, max_tokens=1)
    local.wait_for_version(train(local).publish().number)
    workers, prompts = Workers(local.config_path), list("abcdefghi")
    expected = workers.generate(prompts, min_version=1, max_tokens=8)
    assert len({it.text for it in expected}) == len(prompts)
    with ThreadPoolExecutor() as pool:
        local.pause("us-worker-1")
        again = pool.submit(workers.generate, prompts, min_version=1, max_tokens=8)
        local.kill("us-worker-2")
    assert again.result() == expected
    with pytest.raises(Rejected):
        workers.generate(prompts, min_version=1, max_tokens=-1)
