"""Several stores or relays from one command."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tests.cluster.kit import Train, assert_one_clear_line, cli
from tests.conftest import Launch
from tests.waiting import wait_until
from weightrelay.config import split_address
from weightrelay.local.launcher import LocalCluster

RELAYS = ["us-relay-1", "us-relay-2"]
STORES = ["store-1", "store-2"]


@contextmanager
def together(
    local: LocalCluster, names: list[str], *arguments: str
) -> Iterator[subprocess.Popen[str]]:
    """Takes these nodes over from the launcher."""
    for name in names:
        local.stop(name)
    command = [sys.executable, "-m", "weightrelay", *arguments, f"--config={local.config_path}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, process_group=0) as process:
        try:
            wait_until(lambda: all(local.probe(name).answers("/readyz") for name in names))
            yield process
        finally:
            process.kill()


def children(process: subprocess.Popen[str]) -> list[int]:
    """Oldest first."""
    listed = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
    return [int(pid) for pid in listed.split()]


def test_a_machine_s_relays_serve_one_that_dies_is_replaced_and_ctrl_c_drains_all(
    launch: Launch, train: Train
) -> None:
    local = launch()
    trainer, host = train(local), split_address(local.address(RELAYS[0]))[0]
    with together(local, RELAYS, "relay", f"--machine={host}") as process:
        trainer.assert_served(trainer.publish().number)
        killed, spared = children(process)
        os.kill(killed, signal.SIGKILL)
        wait_until(lambda: len({*children(process)} - {killed}) == 2, "another to be started")
        wait_until(lambda: local.probe(RELAYS[0]).answers("/readyz"))
        assert spared in children(process)

        os.killpg(process.pid, signal.SIGINT)
        said = process.communicate()[1]
    assert process.returncode == 0
    assert "us-relay-1 has ended with signal 9" in said
    assert said.count("draining: signal again") == 2
    assert not any(local.probe(name).listens() for name in RELAYS)


def test_no_store_outlives_a_command_that_is_killed(launch: Launch) -> None:
    local = launch(regions=0)
    with together(local, STORES, "store", *(f"--name={name}" for name in STORES)) as process:
        process.kill()
        wait_until(lambda: not any(local.probe(name).listens() for name in STORES))


def test_a_command_none_of_whose_nodes_can_start_fails(launch: Launch) -> None:
    local = launch(regions=0)
    store = "store", "--config", local.config_path
    result = cli(*store, "--name=store-1", "--name=store-2")
    assert result.returncode == 1
    assert "is in use" in result.stderr and "none of the 2 nodes could start" in result.stderr
    assert_one_clear_line(cli(*store, "--machine=elsewhere"), "no node of that role is on")
    assert_one_clear_line(cli(*store, "--name=store-1", "--name=other"), "has no 'other'")
    assert_one_clear_line(cli(*store), "give either --name or --machine")
