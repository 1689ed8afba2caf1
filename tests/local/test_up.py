import os
import re
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

from tests.waiting import wait_until
from weightrelay import Publisher
from weightrelay.config import load_cluster, split_address
from weightrelay.machine.probe import Probe


def command(folder: Path) -> list[str]:
    options = ["--dir", str(folder), "--regions", "1", "--workers", "2", "--lease", "3"]
    return [sys.executable, "-m", "weightrelay", "up", *options]


@contextmanager
def up(folder: Path) -> Iterator[tuple[subprocess.Popen[str], dict[str, int]]]:
    """Gives the command once it is ready, and each node's pid."""
    with subprocess.Popen(command(folder), stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            pids = {}
            while not (line := process.stdout.readline()).startswith("ready"):
                assert line, "`up` ended before it was ready"
                if node := re.match(r"(\S+) .* pid (\d+)", line):
                    pids[node[1]] = int(node[2])
            yield process, pids
        finally:
            process.terminate()
            process.wait()


def processes_of(folder: Path) -> list[str]:
    """Nodes name the folder in their arguments, and the janitor names the cluster."""
    marks = (str(folder), load_cluster(folder / "cluster.toml").cluster)
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # It may end at any moment.
            arguments = (process / "cmdline").read_text(errors="replace")
            found += [arguments] if any(mark in arguments for mark in marks) else []
    return found


def refusal(folder: Path) -> str:
    result = subprocess.run(command(folder), capture_output=True, text=True)
    assert result.returncode == 1
    (line,) = [line for line in result.stderr.splitlines() if not line.startswith("warning:")]
    return line


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=lambda number: number.name)
def test_nothing_is_left_behind_even_by_paused_and_killed_workers(
    tmp_path: Path, number: signal.Signals
) -> None:
    with up(tmp_path) as (process, pids):
        cluster = load_cluster(tmp_path / "cluster.toml")
        with Publisher(tmp_path / "cluster.toml") as publisher:
            publisher.publish({"w": np.arange(1000)})
        wait_until(
            lambda: all(Probe(w.address).answers("/readyz") for w in cluster.workers), "version 1"
        )
        shared = [cluster.shm_dir(worker.name) for worker in cluster.workers]
        assert all(folder.exists() for folder in shared)
        assert len(processes_of(tmp_path)) > len(pids) == 11

        os.kill(pids["us-worker-1"], signal.SIGSTOP)
        os.kill(pids["us-worker-2"], signal.SIGKILL)
        process.send_signal(number)
        if number == signal.SIGKILL:
            wait_until(lambda: not processes_of(tmp_path), "every process to end")
        else:
            assert process.wait() == 0
        assert processes_of(tmp_path) == []
        assert not any(folder.exists() for folder in shared)


def test_a_folder_or_a_port_in_use_is_refused_in_one_line(tmp_path: Path) -> None:
    with up(tmp_path) as (process, _):
        before = (tmp_path / "cluster.toml").stat().st_ino
        assert "a cluster is running in" in refusal(tmp_path)
        assert (tmp_path / "cluster.toml").stat().st_ino == before
    assert process.returncode == 0

    address = load_cluster(tmp_path / "cluster.toml").relays[0].address
    with socket.create_server(split_address(address)):
        assert f"us-relay-1 needs {address}, which is in use" in refusal(tmp_path)
    assert processes_of(tmp_path) == []
