"""The variables are those that Slurm 22.05 set, for a job of five tasks on three nodes."""

import os
import subprocess
import sys
from unittest.mock import Mock, patch

import pytest

from weightrelay import Ranks
from weightrelay.errors import BadConfig
from weightrelay.publisher.ranks.place import ALONE

SALLOC = "SLURM_JOB_ID=2 SLURM_JOB_NODELIST=gpu[08-10] SLURM_NTASKS=5"
BATCH = f"{SALLOC} SLURM_NODEID=0 SLURM_PROCID=0"
SRUN = (
    f"{BATCH} SLURM_STEP_ID=0 SLURM_STEP_NODELIST=gpu[08-10] SLURM_STEP_NUM_TASKS=5"
    " SLURM_STEP_TASKS_PER_NODE=3,1(x2)"
)


def found(*variables: str) -> Ranks:
    given = dict(pair.split("=") for pair in " ".join(variables).split())
    with patch.object(os, "environ", given):
        return Ranks.from_env()


@pytest.mark.parametrize(("rank", "node", "local_count"), [(0, 0, 3), (2, 0, 3), (4, 2, 1)])
def test_each_task_of_a_step_is_a_rank(rank: int, node: int, local_count: int) -> None:
    ranks = found(SRUN, f"SLURM_PROCID={rank} SLURM_NODEID={node}")
    assert ranks == Ranks(rank, 5, "gpu08:20202", local_count=local_count)


@pytest.mark.parametrize("variables", [SALLOC, BATCH])
def test_a_batch_script_or_a_shell_is_one_process(variables: str) -> None:
    assert found(variables) == ALONE


def test_torchruns_variables_win() -> None:
    torchrun = "RANK=7 WORLD_SIZE=10 LOCAL_WORLD_SIZE=2 MASTER_ADDR=gpu09 MASTER_PORT=37105"
    assert found(SRUN, torchrun) == Ranks(7, 10, "gpu09:37106", local_count=2)


def test_a_script_may_say_where_the_ranks_meet() -> None:
    assert found(SRUN, "MASTER_ADDR=gpu08-ib MASTER_PORT=6000").leader == "gpu08-ib:6001"


@pytest.mark.parametrize(
    ("nodes", "host"),
    [
        ("gpu[09-10]", "gpu09"),
        ("big,gpu[08-09]", "big"),
        ("gpu[007,010-011],big", "gpu007"),
        ("r[2-3]-n[01,05]-ib", "r2-n01-ib"),
    ],
)
def test_the_leader_is_on_the_steps_first_node(nodes: str, host: str) -> None:
    assert found(SRUN, f"SLURM_STEP_NODELIST={nodes}").leader.startswith(f"{host}:")


def test_neighbouring_jobs_steps_and_requeues_have_ports_of_their_own() -> None:
    leaders = [
        found(SRUN, f"SLURM_JOB_ID={job} SLURM_STEP_ID={step} SLURM_RESTART_COUNT={again}").leader
        for job in range(9_000_000, 9_000_040)
        for step in range(4)
        for again in range(4)
    ]
    assert len(set(leaders)) == len(leaders)


def test_a_job_that_a_task_submitted_is_not_taken_for_that_task() -> None:
    with pytest.raises(BadConfig, match="unset SLURM_STEP_NUM_TASKS"):
        found(SRUN, "SLURM_JOB_ID=4 SLURM_JOB_NODELIST=gpu08 SLURM_NTASKS=1")


def test_ranks_that_another_launcher_started_do_not_each_publish_alone() -> None:
    distributed = {"torch.distributed": Mock(get_world_size=lambda: 4)}
    with patch.dict(sys.modules, distributed), pytest.raises(BadConfig, match="has 4 ranks"):
        found(BATCH)


def test_jobs_whose_ports_coincide_can_be_told_apart_and_have_others() -> None:
    one, other = found(SRUN), found(SRUN, "SLURM_JOB_ID=9002")
    assert one.leader == other.leader and one.job != other.job
    assert len(set(one.spare_ports)) == 7


@pytest.mark.parametrize(("step", "count"), [("3.batch", 1), ("3.0", 5)])
def test_a_job_of_the_same_size_that_a_task_submits_is_one_process(step: str, count: int) -> None:
    given = dict(pair.split("=") for pair in f"{SRUN} {BATCH} SLURM_JOB_ID=3".split())
    code = "import weightrelay; print(weightrelay.Ranks.from_env().count)"
    daemon = [f"slurmstepd: [{step}]", "-c", '("$0" -c "$1"; exit); exit', sys.executable, code]
    assert int(subprocess.check_output(daemon, executable="/bin/bash", env=given)) == count
