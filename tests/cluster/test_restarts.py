"""A worker that starts on the buffers that the last one left."""

import os
import signal
import socket
import subprocess

import pytest

import weightrelay
from tests.cluster.kit import Train, Trainer, exit_code, metric
from tests.conftest import Launch
from weightrelay.config import EngineSettings, Settings, split_address

WORKER = "us-worker-1"
SIZE_BYTES = 20_000_000


def test_a_worker_that_is_killed_or_restarted_fetches_only_what_it_lacks(
    launch: Launch, train: Train
) -> None:
    local = launch(settings=Settings(cutoff_s=3.0))
    trainer, folder = train(local, size_bytes=SIZE_BYTES), local.cluster.shm_dir(WORKER)

    def sent_bytes() -> float:
        relays = [relay.name for relay in local.cluster.relays]
        return sum(metric(local, name, "weightrelay_sent_bytes_total") for name in relays)

    def assert_returns_for_little(version: int) -> None:
        before_bytes = sent_bytes()
        local.start(WORKER)
        trainer.assert_served(version)
        assert sent_bytes() - before_bytes < SIZE_BYTES / 4  # A keyframe is two thirds.
        assert len(list(folder.glob("*.safetensors"))) == 2

    trainer.assert_served(trainer.publish(2).number)
    reader = weightrelay.attach(local.config_path, WORKER)
    with pytest.raises(weightrelay.PinRevoked), reader.pin() as weights:
        local.kill(WORKER)
        assert weights.revoked  # before any of its bytes can change
        assert_returns_for_little(trainer.publish(2).number)

    os.kill(local.pid(WORKER), signal.SIGUSR1)
    assert exit_code(local, WORKER) == 0
    with socket.create_server(split_address(local.address(WORKER))):  # so that a start fails
        failed = subprocess.run(local.node_command(WORKER), capture_output=True, check=False)
    assert b"can't listen" in failed.stderr
    for path in folder.glob("*.safetensors"):
        with path.open("r+b") as file:
            file.seek(SIZE_BYTES // 2)
            file.write(b"rotten")
    assert_returns_for_little(trainer.publish().number)

    local.stop(WORKER)
    assert not folder.exists()


def test_a_new_worker_s_engine_gets_the_small_files_before_its_load(launch: Launch) -> None:
    local = launch(engine=EngineSettings("tests.faults.engine:EarlyEngine"))
    local.stop(worker := "us-worker-1")
    trainer = Trainer(local)
    with trainer.publisher:
        trainer.publisher.publish(trainer.synth.tensors, files={"config.json": b"{}"})
    local.start(worker)
    local.wait_for_version(1)
    assert (local.data_dir(worker) / "early/config.json").read_bytes() == b"{}"
