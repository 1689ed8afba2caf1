"""The snippets of docs/slurm.md and the files that they submit, with stand-ins for Slurm."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import weightrelay
from tests.cluster.kit import served_by
from tests.conftest import Launch
from tests.deploy.documents import ROOT, snippets
from tests.ports import reserved_port
from tests.waiting import wait_until
from weightrelay.config import Settings
from weightrelay.errors import PinRevoked, WeightRelayError

# It runs the job at once, and only one of an array.
SBATCH = """#!/bin/bash
export SLURM_JOB_ID=7 SLURM_NTASKS=1 SLURM_PROCID=0 SLURM_NODEID=0
while [[ $1 = -* ]]; do [[ $1 = --ntasks=* ]] && SLURM_NTASKS=${1#*=}; shift; done
exec bash "$@"
"""
SRUN = """#!/bin/bash
while [[ $1 = -* ]]; do shift; done
export SLURM_STEP_ID=0 SLURM_STEP_NODELIST='127.0.0.[1-2]'
export SLURM_STEP_NUM_TASKS=$SLURM_NTASKS SLURM_STEP_TASKS_PER_NODE=$SLURM_NTASKS
for ((rank = 1; rank < SLURM_NTASKS; rank++)); do SLURM_PROCID=$rank "$@" & done
exec "$@"
"""


@pytest.fixture(autouse=True)
def activated(monkeypatch: pytest.MonkeyPatch) -> None:
    """A job inherits the environment in which it is submitted."""
    monkeypatch.setenv("PATH", f"{sys.prefix}/bin", prepend=":")


def test_a_job_of_workers_serves_what_a_job_of_ranks_publishes(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(workers=0)
    for name, script in ("sbatch", SBATCH), ("srun", SRUN):
        (tmp_path / name).write_text(script)
        (tmp_path / name).chmod(0o755)
    (tmp_path / "deploy").symlink_to(ROOT / "deploy")
    (tmp_path / "lab/machines").mkdir(parents=True)
    for name in ("trainer", "eu-workers"):
        (tmp_path / "lab/machines" / name).symlink_to(local.dir)
    (local.dir / "machine.toml").write_text('region = "us"\n')
    workers, program, trainer = (it.code for it in snippets("docs/slurm.md"))
    (tmp_path / "train.py").write_text(program)
    environment = os.environ | {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "HOME": str(tmp_path),
        # Other tests share this machine's name and its ports.
        "WEIGHTRELAY_NAME": "gpu08",
        "WEIGHTRELAY_ADDRESS": f"127.0.0.1:{reserved_port()}",
        "MASTER_PORT": str(reserved_port() - 1),
    }

    def served_rows() -> list[float]:
        try:
            with weightrelay.attach(local.config_path, "gpu08").pin() as weights:
                return list(weights.tensors["w"][:, 0])
        except WeightRelayError:
            return []

    with subprocess.Popen(["bash", "-c", f"exec {workers}"], cwd=tmp_path, env=environment) as job:
        try:
            subprocess.run(
                ["bash", "-c", trainer],
                cwd=tmp_path,
                env=environment,
                check=True,
                stdout=subprocess.PIPE,
            )
            wait_until(lambda: served_rows() == list(np.repeat([0, 1, 2], 64)), "every rank's rows")
        finally:
            job.terminate()
    assert job.returncode == 0 and not local.cluster.shm_dir("gpu08").exists()


def test_jobs_whose_ports_coincide_each_find_their_own_ranks(launch: Launch) -> None:
    config, (port, spare) = launch(regions=0).config_path, (reserved_port(), reserved_port())

    def open_one(job: str, rank: int) -> weightrelay.Publisher:
        ranks = weightrelay.Ranks(rank, 2, f"127.0.0.1:{port}", 30, spare_ports=(spare,), job=job)
        return stack.enter_context(weightrelay.Publisher(config, ranks=ranks))

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        for number, job in enumerate(["2.0.0", "9002.0.0"], 1):
            publishers = list(pool.map(open_one, [job] * 2, range(2)))
            versions = pool.map(lambda it: it.publish({"w": np.ones(2)}, step=0), publishers)
            assert [it.number for it in versions] == [number] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K78: its drain outlasts KillWait")
def test_a_preempted_worker_says_goodbye_before_it_is_killed(
    launch: Launch, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "scontrol").write_text("#!/bin/sh\necho 'KillWait                = 2 sec'\n")
    (tmp_path / "scontrol").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    local = launch(settings=Settings(stop_timeout_s=600))
    with weightrelay.Publisher(local.config_path) as publisher:
        served_by(local, "us-worker-1", publisher.publish({"w": np.ones(2)}).number)
    with suppress(PinRevoked), weightrelay.attach(local.config_path, "us-worker-1").pin():
        os.kill(local.pid("us-worker-1"), signal.SIGTERM)
        wait_until(lambda: not local.cluster.shm_dir("us-worker-1").exists(), "the drain to end")
