"""Which of a sharded trainer's processes this one is."""

import os
import re
import socket
import sys
from dataclasses import dataclass
from types import ModuleType
from typing import Self

import msgspec

from weightrelay.config import join_address
from weightrelay.errors import BadConfig
from weightrelay.protocol.address import Address

LEADER = 0
_SLURM_PORTS = range(20_000, 29_000)  # below torch's 29500, and those that the kernel hands out
_HELD_PORTS: list[socket.socket] = []  # for good, since the next publisher uses the same one


@dataclass(frozen=True, slots=True)
class Ranks:
    """This process's place among those that publish together."""

    rank: int
    count: int
    leader: str  # HOST:PORT, where rank 0 listens and the others find it
    join_timeout_s: float = 300.0  # how long the first to open waits for the last
    local_count: int = 1  # of the ranks that share this machine's cores

    def __post_init__(self) -> None:
        if not 0 <= self.rank < self.count:
            raise BadConfig(f"there is no rank {self.rank} among {self.count}: count from 0")
        try:
            msgspec.convert(self.leader, Address)
        except msgspec.ValidationError:
            raise BadConfig(f"give the leader as HOST:PORT, unlike {self.leader!r}") from None

    @classmethod
    def from_env(cls, port: int | None = None) -> Self:
        """As torchrun and its like describe it, or else Slurm.

        By default rank 0 listens on a free port, which the others learn through torch.distributed,
        or if that is not set up, on the port after MASTER_PORT, or on one of the Slurm step's own.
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
        """By the step's variables. A batch script has the job's too, and is only one process."""
        env = os.environ
        try:
            count = int(env.get("SLURM_STEP_NUM_TASKS", "1"))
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
            leader = join_address(host, port or _agreed_port() or _port_of_step())
            local_count = _counts(env["SLURM_STEP_TASKS_PER_NODE"])[int(env["SLURM_NODEID"])]
            return cls(int(env["SLURM_PROCID"]), count, leader, local_count=local_count)
        except (LookupError, ValueError) as error:
            raise BadConfig(f"can't find the ranks from Slurm's variables: {error}") from None


ALONE = Ranks(0, 1, "localhost:0")


def _first_host(nodes: str) -> str:
    """Of "gpu[08-11,14],big1" it is gpu08."""
    return re.sub(r"\[(\d+)[^]]*]", r"\1", nodes).partition(",")[0]


def _counts(tasks_per_node: str) -> list[int]:
    """Slurm writes 8, 8 and 4 as "8(x2),4"."""
    runs = re.findall(r"(\d+)(?:\(x(\d+)\))?", tasks_per_node)
    return [int(tasks) for tasks, nodes in runs for _ in range(int(nodes or 1))]


def _port_of_step() -> int:
    """Jobs and steps share nodes, and a requeued job may have left ranks behind on a lost node."""
    env = os.environ
    if "MASTER_PORT" in env:
        return int(env["MASTER_PORT"]) + 1
    job, step = int(env["SLURM_JOB_ID"]), int(env["SLURM_STEP_ID"])
    restarts = int(env.get("SLURM_RESTART_COUNT", "0"))
    return _SLURM_PORTS[(101 * job + 11 * restarts + step) % len(_SLURM_PORTS)]


def _distributed() -> ModuleType | None:
    """torch.distributed, if the trainer has set it up."""
    module = sys.modules.get("torch.distributed")
    return module if module and module.is_available() and module.is_initialized() else None


def _agreed_port() -> int | None:
    """MASTER_PORT is often any free port, and then the next may be taken."""
    if not (distributed := _distributed()):
        return None
    # Its store, because a collective would hang unless every rank called at the same point.
    store = distributed.distributed_c10d._get_default_store()
    key = f"weightrelay/{os.environ.get('TORCHELASTIC_RESTART_COUNT', 0)}/port"
    if distributed.get_rank() == LEADER and not store.check([key]):
        # While it is bound but not listening, only a server that asks for this port can have it.
        _HELD_PORTS.append(holder := socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        holder.bind(("", 0))
        store.set(key, str(holder.getsockname()[1]))
    return int(store.get(key))
