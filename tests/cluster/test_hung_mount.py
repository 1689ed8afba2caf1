"""A node looks at `cluster.toml` and its keys every second, and a worker saves a file before each
swap. Here such a call never returns."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from tests.cluster.kit import Train, exit_code
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import Settings

RELAY = "us-relay-1"


def times_open(pid: int, path: Path) -> int:
    count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            count += descriptor.samefile(path)
    return count


@pytest.mark.parametrize("name", ["cluster.toml", "keys/relay/tls.pem"])
def test_a_read_that_hangs_holds_up_nothing_else(launch: Launch, train: Train, name: str) -> None:
    local = launch()
    trainer, path, pid = train(local, size_bytes=500_000), local.dir / name, local.pid(RELAY)
    os.mkfifo(pipe := local.dir / "pipe")
    with pipe.open("r+b", buffering=0):  # Readers wait for what this never writes.
        pipe.replace(path)
        wait_until(lambda: times_open(pid, path), "the read to hang")
        local.wait_for_version(trainer.publish(3).number)
        assert times_open(pid, path) == 1
        if name.startswith("keys"):
            wait_until(lambda: local.status(RELAY)["has_outdated_keys"], "it to say so")
        os.kill(pid, signal.SIGTERM)
        assert exit_code(local, RELAY) == 0


def test_a_worker_whose_disk_hangs_swaps_and_stops(launch: Launch, train: Train) -> None:
    local, worker = launch(settings=Settings(cutoff_s=3.0)), "us-worker-1"
    trainer = train(local, size_bytes=500_000)
    os.mkfifo(local.data_dir(worker) / "seen.partial")  # Opening it to write never returns.
    for _ in range(2):
        trainer.assert_served(trainer.publish().number)
    os.kill(local.pid(worker), signal.SIGTERM)
    assert exit_code(local, worker) == 0
