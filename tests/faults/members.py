"""A cluster whose `cluster.toml` is edited while it runs."""

from collections.abc import Collection
from itertools import count
from typing import TypeVar

from msgspec.structs import replace

from tests.faults import split
from weightrelay.config import Node, WorkerNode, load_cluster
from weightrelay.local import folder
from weightrelay.local.launcher import LocalCluster

N = TypeVar("N", bound=Node)

_SPARE_PORTS = count(30_000)


class EditedCluster(LocalCluster):
    def move(self, name: str) -> None:
        """Gives a store or relay another address."""
        address = f"{self.placements[name].ip}:{next(_SPARE_PORTS)}"
        self._nodes[name] = replace(self._nodes[name], address=address)

        def moved(nodes: list[N]) -> list[N]:
            return [replace(node, address=address) if node.name == name else node for node in nodes]

        listed = load_cluster(self.config_path)
        self._write(stores=moved(listed.stores), relays=moved(listed.relays))

    def list_workers(self, but: Collection[str] = ()) -> None:
        self._write(workers=[node for node in self.cluster.workers if node.name not in but])

    def node_command(self, name: str) -> list[str]:
        command, host = super().node_command(name), self.hosts[name]
        if host.role != "worker" or self._nodes[name] in load_cluster(self.config_path).workers:
            return command
        command += [f"--region={host.region}", f"--address={self.address(name)}"]
        node = self._nodes[name]
        fields = {field: getattr(node, field) for field in ("replica", "part", "tensors")}
        return command + [f"--{field}={value}" for field, value in fields.items() if value]

    def _write(self, **members: object) -> None:
        folder.write_config(self.config_path, replace(load_cluster(self.config_path), **members))


class SplitCluster(EditedCluster):
    """As `split.py` describes it."""

    def _configure(self, name: str) -> None:
        super()._configure(name)
        for replica, parts in split.REPLICAS.items():
            for host, part in parts.items():
                field = "part" if part[0].isdigit() else "tensors"
                self._nodes[host] = replace(self._nodes[host], replica=replica, **{field: part})
        self._write(workers=[it for it in self._nodes.values() if isinstance(it, WorkerNode)])
        self.cluster = load_cluster(self.config_path)
