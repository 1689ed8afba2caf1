"""This module finds out which of a sharded trainer's processes this one is."""

import os
import re
import socket
import sys
from dataclasses import dataclass, field, replace
from types import ModuleType
from typing import Self

import msgspec

from weightrelay.config import join_address
from weightrelay.errors import BadConfig
from weightrelay.protocol.address import Address
from weightrelay.runtime.slurm import is_a_batch_script

LEADER = 0
# These ports are below torch's 29500, and below the kernel's ephemeral ports.
_SLURM_PORTS = range(20_000, 29_000)
_PORTS_TO_TRY = 8
# These sockets are never closed, since the next publisher uses the same port.
_HELD_PORTS: list[socket.socket] = []


@dataclass(frozen=True, slots=True)
class Ranks:
    """Describes this process's place among the processes that publish together."""

    rank: int
    count: int
    leader: str  # HOST:PORT, where rank 0 listens and the others find it
    join_timeout_s: float = 300.0  # how long the first rank to open waits for the last
    local_count: int = 1  # the number of ranks that share this machine's cores
    # Ranks that could only guess a port try the spare ports if another job has that port. `job`
    # identifies their own job.
    spare_ports: tuple[int, ...] = field(default=(), compare=False)
    job: str = field(default="", compare=False)

    def __post_init__(self) -> None:
        if not 0 <= self.rank < self.count:
            raise BadConfig(f"there is no rank {self.rank} among {self.count}: count from 0")
        try:
            msgspec.convert(self.leader, Address)
        except msgspec.ValidationError:
            raise BadConfig(f"give the leader as HOST:PORT, unlike {self.leader!r}") from None

    @classmethod
    def from_env(cls, port: int | None = None) -> Self:
        """Reads the ranks from the environment of torchrun and similar launchers, or of Slurm.

        By default rank 0 listens on a free port, which the other ranks learn through
        torch.distributed. If that is not set up, rank 0 listens on the port after MASTER_PORT, or
        on a port that is derived from the Slurm step.
        """
        # Under srun, torchrun is Slurm's task, and all its children inherit that task's number.
        if "RANK" not in os.environ and "SLURM_JOB_ID" in os.environ:
            return cls._from_slurm(port)
        try:
            rank, count = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
            port = port or _agreed_port() or int(os.environ["MASTER_PORT"]) + 1
            local_count = int(os.environ.get("LOCAL_WORLD_SIZE", "1"))
            leader = join_address(os.environ["MASTER_ADDR"], port)
            return cls(rank, count, leader, local_count=local_count)
        except (KeyError, ValueError) as error:
            raise BadConfig(
                "set RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT, as torchrun does, or start the"
                f" ranks with srun ({error})"
            ) from None

    @classmethod
    def _from_slurm(cls, port: int | None) -> Self:
        """Reads the ranks from the Slurm step's variables. A batch script has the job's variables
        too, but is only one process."""
        env = os.environ
        try:
            count = 1 if is_a_batch_script() else int(env.get("SLURM_STEP_NUM_TASKS", "1"))
            if (distributed := _distributed()) and distributed.get_world_size() != count:
                raise BadConfig(
                    f"torch.distributed has {distributed.get_world_size()} ranks, and Slurm started"
                    f" {count}: use srun or torchrun, or give Ranks(rank, count, leader)"
                )
            if count == 1:
                return cls(LEADER, 1, ALONE.leader)
            if count != int(env.get("SLURM_NTASKS", count)):
                raise BadConfig(
                    "SLURM_NTASKS and SLURM_STEP_NUM_TASKS differ, as in a job that another's task"
                    " submitted: use a plain srun, or unset SLURM_STEP_NUM_TASKS to publish alone"
                )
            host = env.get("MASTER_ADDR") or _first_host(env["SLURM_STEP_NODELIST"])
            port, *spares = [given] if (given := port or _agreed_port()) else _ports_of_step()
            leader, job = join_address(host, port), ".".join(map(str, _step() if spares else ()))
            local_count = _counts(env["SLURM_STEP_TASKS_PER_NODE"])[int(env["SLURM_NODEID"])]
            own = cls(int(env["SLURM_PROCID"]), count, leader, local_count=local_count)
            return replace(own, spare_ports=tuple(spares), job=job)
        except (LookupError, ValueError) as error:
            raise BadConfig(f"can't find the ranks from Slurm's variables: {error}") from None


ALONE = Ranks(0, 1, "localhost:0")


def _first_host(nodes: str) -> str:
    """Returns the first host of a Slurm node list, such as gpu08 for "gpu[08-11,14],big1"."""
    return re.sub(r"\[(\d+)[^]]*]", r"\1", nodes).partition(",")[0]


def _counts(tasks_per_node: str) -> list[int]:
    """Expands Slurm's tasks per node, such as "8(x2),4" to 8, 8 and 4."""
    runs = re.findall(r"(\d+)(?:\(x(\d+)\))?", tasks_per_node)
    return [int(tasks) for tasks, nodes in runs for _ in range(int(nodes or 1))]


def _step() -> tuple[int, int, int]:
    """Identifies this Slurm step by job, restart count and step. Jobs and steps share nodes, and a
    requeued job may have left ranks running on a lost node."""
    env = os.environ
    restarts = int(env.get("SLURM_RESTART_COUNT", "0"))
    return int(env["SLURM_JOB_ID"]), restarts, int(env["SLURM_STEP_ID"])


def _ports_of_step() -> list[int]:
    if "MASTER_PORT" in os.environ:
        return [int(os.environ["MASTER_PORT"]) + 1]
    job, restarts, step = _step()
    first = 101 * job + 11 * restarts + step
    return [_SLURM_PORTS[(first + 1009 * it) % len(_SLURM_PORTS)] for it in range(_PORTS_TO_TRY)]


def _distributed() -> ModuleType | None:
    """Returns torch.distributed, if the trainer has set it up."""
    module = sys.modules.get("torch.distributed")
    return module if module and module.is_available() and module.is_initialized() else None


def _agreed_port() -> int | None:
    """Has rank 0 pick a free port, and shares it through torch.distributed. MASTER_PORT is often an
    arbitrary free port, so the port after it may be taken."""
    if not (distributed := _distributed()):
        return None
    # Use torch's key-value store, since a collective would hang unless all ranks called together.
    store = distributed.distributed_c10d._get_default_store()
    key = f"weightrelay/{os.environ.get('TORCHELASTIC_RESTART_COUNT', 0)}/port"
    if distributed.get_rank() == LEADER and not store.check([key]):
        # While this socket is bound but not listening, only a server that asks for the port by
        # number can get it.
        _HELD_PORTS.append(holder := socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        holder.bind(("", 0))
        store.set(key, str(holder.getsockname()[1]))
    return int(store.get(key))
