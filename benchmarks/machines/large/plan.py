"""The profiles, and who runs where."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Any, Literal, get_args

import msgspec
import tomli_w

from benchmarks.machines.large.llama import LAYERS, Shapes, llama_shapes
from weightrelay.config import is_loopback, parse_cluster
from weightrelay.errors import BadConfig
from weightrelay.net.authority import Authority

Role = Literal["trainer", "etcd", "store", "relay", "worker", "disk"]

_PORTS_EACH = 3


@dataclass(frozen=True)
class Profile:
    layers: int
    replicas: int  # among which the workers are divided


# The link's round trip is 150 ms. It has 10 Gbit/s for `full`, and 856 Mbit/s for `host`.
PROFILES = {"host": Profile(7, 3), "full": Profile(LAYERS, 1)}


class Member(msgspec.Struct, frozen=True):
    role: Role
    number: int  # within its role, from 0
    host: str
    port: int  # The next is for etcd's peers or the barrier, and the one after for plain TCP.

    @property
    def name(self) -> str:
        return f"{self.role}-{self.number + 1}"

    def address(self, offset: int = 0) -> str:
        return f"{self.host}:{self.port + offset}"

    def listen(self, offset: int = 0) -> str:
        return f"{self.host if is_loopback(self.host) else '0.0.0.0'}:{self.port + offset}"


class Fault(msgspec.Struct, frozen=True, array_like=True):
    """A node that is destroyed falls silent with its machine, and comes back empty."""

    kind: Literal["destroy", "freeze"]
    name: str
    step: int
    after_mb: float  # that the node has received in this step, so that it is in mid-transfer
    for_s: float

    @classmethod
    def parse(cls, text: str) -> "Fault":
        return msgspec.convert(text.split(), cls, strict=False)


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    layers: int
    narrowed: int
    changed: float
    flat: bool
    seed: int
    deltas: int  # at least
    until_compacted: bool
    one_chain: bool
    every_s: float  # at least, from one call of `publish` to the next
    bare_rounds: int
    sample_every_s: float = 0.1
    replicas: int
    regions: int = 1  # to which the relays and the replicas are dealt in turn
    faults: list[Fault] = []
    lent_bytes: int  # by each member whose role is `disk`
    members: list[Member]

    @property
    def shapes(self) -> Shapes:
        return llama_shapes(self.layers, self.narrowed)

    @property
    def conductor(self) -> Member:
        """It keeps the barrier and the clock."""
        return self.having("relay")[0]

    @property
    def hosts_per_replica(self) -> int:
        return len(self.having("worker")) // self.replicas

    def having(self, role: Role) -> list[Member]:
        return [member for member in self.members if member.role == role]

    def lenders_of(self, member: Member) -> list[Member]:
        """The disks are dealt in turn to the stores. A relay needs no room for a keyframe."""
        borrowers = self.having("store")
        if member not in borrowers:
            return []
        return self.having("disk")[borrowers.index(member) :: len(borrowers)]

    def region_of(self, member: Member) -> str | None:
        if member.role not in ("relay", "worker"):
            return None
        turn = member.number // (self.hosts_per_replica if member.role == "worker" else 1)
        return f"far-{turn % self.regions + 1}"

    def is_struck(self, worker: Member, step: int) -> bool:
        """Whether its replica loses a host in this step, and so may refuse rollouts."""
        names = [host.name for host in self.replica_of(worker)]
        return any(fault.name in names and fault.step == step for fault in self.faults)

    def replica_of(self, worker: Member) -> list[Member]:
        first = worker.number - worker.number % self.hosts_per_replica
        return self.having("worker")[first : first + self.hosts_per_replica]


def read_machines(text: str, first_port: int) -> list[Member]:
    """Each line is a host and its roles, as `box-7 store etcd`. A role may come more than once."""
    members: list[Member] = []
    numbers = defaultdict[str, Iterator[int]](count)
    ports = count(first_port, _PORTS_EACH)
    for host, *roles in filter(None, map(str.split, text.splitlines())):
        for role in roles:
            fields = {
                "role": role,
                "number": next(numbers[role]),
                "host": host,
                "port": next(ports),
            }
            members.append(msgspec.convert(fields, Member))
    if lacking := set(get_args(Role)) - {"disk", "worker", *numbers}:
        raise BadConfig(f"give some machine each of these roles: {', '.join(sorted(lacking))}")
    return members


def write_plan(plan: Plan, settings: dict[str, Any], folder: Path) -> None:
    stores, workers = plan.having("store"), plan.having("worker")
    if len(workers) % plan.replicas:
        raise BadConfig(f"list workers for {plan.replicas} equal replicas")
    nodes = {it.name for it in (*stores, *plan.having("relay"), *workers)}
    if unknown := {fault.name for fault in plan.faults} - nodes:
        raise BadConfig(f"name a store, a relay or a worker in place of {unknown.pop()}")

    def node(member: Member) -> dict[str, Any]:
        return {"name": member.name, "address": member.address(), "listen": member.listen()}

    def part(worker: Member) -> dict[str, str]:
        replica, index = divmod(worker.number, hosts := plan.hosts_per_replica)
        spans = {"replica": f"replica-{replica + 1}", "part": f"{index + 1}/{hosts}"}
        return spans if hosts > 1 else {}

    text = tomli_w.dumps(
        {
            "cluster": f"large-{plan.seed}",
            "etcd": [member.address() for member in plan.having("etcd")],
            "settings": settings,
            "security": {"keys_dir": "keys"},
            "stores": [node(it) | {"machine": it.host} for it in stores],
            "relays": [node(it) | {"region": plan.region_of(it)} for it in plan.having("relay")],
            "workers": [node(it) | {"region": plan.region_of(it)} | part(it) for it in workers],
        }
    )
    Authority(parse_cluster(text, folder / "cluster.toml")).create()
    (folder / "cluster.toml").write_text(text)
    (folder / "plan.json").write_bytes(msgspec.json.format(msgspec.json.encode(plan)))


def read_plan(folder: Path) -> Plan:
    return msgspec.json.decode((folder / "plan.json").read_bytes(), type=Plan)
