"""Which of a sharded trainer's processes this one is."""

import os
import socket
import sys
from dataclasses import dataclass
from typing import Self

import msgspec

from weightrelay.config import join_address
from weightrelay.errors import BadConfig
from weightrelay.protocol.address import Address

LEADER = 0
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
        """As torchrun and its like describe it.

        By default rank 0 listens on a free port, which the others learn through torch.distributed,
        or if that is not set up, on the port after MASTER_PORT.
        """
        try:
            rank, count = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
            port = port or _agreed_port() or int(os.environ["MASTER_PORT"]) + 1
            local_count = int(os.environ.get("LOCAL_WORLD_SIZE", "1"))
            leader = join_address(os.environ["MASTER_ADDR"], port)
            return cls(rank, count, leader, local_count=local_count)
        except (KeyError, ValueError) as error:
            raise BadConfig(
                f"set RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT, as torchrun does ({error})"
            ) from None


ALONE = Ranks(0, 1, "localhost:0")


def _agreed_port() -> int | None:
    """MASTER_PORT is often any free port, and then the next may be taken."""
    distributed = sys.modules.get("torch.distributed")
    if not (distributed and distributed.is_available() and distributed.is_initialized()):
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
