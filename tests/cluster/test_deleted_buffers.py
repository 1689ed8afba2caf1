"""A cleaner deletes a running worker's files in shared memory."""

import contextlib
import shutil
from pathlib import Path

import pytest

import weightrelay
from tests.cluster.kit import Trainer, flatten, rollout
from tests.cluster.test_gateway import running
from tests.conftest import Launch
from tests.faults.engine import FRAIL, FRAIL_MAPPING
from tests.waiting import wait_until
from weightrelay.config import EngineSettings
from weightrelay.local.launcher import LocalCluster

WORKER = "us-worker-1"

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


def _delete(folder: Path, pattern: str) -> None:
    paths = list(folder.glob(pattern)) if pattern else [folder]
    assert paths
    for path in paths:
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def _gives_a_whole_pin(local: LocalCluster) -> bool:
    reader = weightrelay.attach(local.config_path, WORKER)
    with contextlib.suppress(weightrelay.Stale), reader.pin() as weights:
        return (weights.folder / "model.safetensors").exists()
    return False


@pytest.mark.parametrize("pattern", ["*", "", "socket", "*.pins", "*/model.safetensors"])
def test_a_worker_whose_shared_memory_is_emptied_gives_pins_again(
    launch: Launch, pattern: str
) -> None:
    local = launch()
    trainer = Trainer(local)
    with trainer.publisher:
        local.wait_for_version(version := trainer.publish().number)
        with weightrelay.attach(local.config_path, WORKER).pin() as weights:
            _delete(local.cluster.shm_dir(WORKER), pattern)
            wait_until(lambda: _gives_a_whole_pin(local), "a pin, with no new version")
            trainer.assert_served(version)
            assert flatten(weights.tensors) == trainer.history[version].tobytes()
        for _ in range(2):  # one for each buffer
            trainer.assert_served(trainer.publish().number)
            assert _gives_a_whole_pin(local)
    assert rollout(local, WORKER).status == 200


@pytest.mark.parametrize("engine", [FRAIL, FRAIL_MAPPING], ids=["copying", "mapping"])
def test_an_engine_follows_the_head_after_shared_memory_is_emptied(
    tmp_path_factory: pytest.TempPathFactory, engine: str
) -> None:
    with running(tmp_path_factory, EngineSettings(engine)) as lab:
        lab.advance()
        _delete(lab.local.cluster.shm_dir(WORKER), "*")
        wait_until(lambda: _gives_a_whole_pin(lab.local), "a pin, with no new version")
        for _ in range(2):
            assert lab.advance() == lab.assert_sound([lab.ask()])
