"""A folder for each machine, with the configuration and only the keys that the machine needs.

They are derived from cluster.toml and keys/, and no node writes to them. So they can be shared,
mounted read-only, and copied again at any time.
"""

import shutil
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec
import tomli_w

from weightrelay.config import Cluster, addresses_of, load_cluster, read_config, split_address
from weightrelay.errors import BadConfig
from weightrelay.net.authority import write_text
from weightrelay.net.keyring import Role, keyed_replicas, replica_folder

CONFIG = "cluster.toml"
MACHINES = "machines"
_MACHINE = "machine.toml"


class Machine(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """It runs the servers that are listed at a `host`, or a worker of a `region`, or nothing."""

    host: str | None = None
    region: str | None = None


class Folder(NamedTuple):
    name: str
    machine: Machine
    roles: list[str]
    replica: str | None = None  # whose hosts and spares it is for

    @property
    def keys(self) -> set[str]:
        own = {Role.OPERATOR if role == "monitor" else role for role in self.roles}
        own |= {replica_folder(self.replica)} if self.replica else set()
        return {"trust", *own, *(["client"] if self.machine == Machine() else [])}


def host_of(address: str) -> str:
    return split_address(address)[0].lower()


def plan_folders(cluster: Cluster) -> list[Folder]:
    listed = {
        "etcd": [] if cluster.own_etcd else cluster.etcd,
        "store": addresses_of(cluster.stores),
        "relay": addresses_of(cluster.relays),
        "monitor": [cluster.monitor] if cluster.monitor else [],
    }
    hosts = defaultdict[str, list[str]](list)
    for role, addresses in listed.items():
        for address in addresses:
            hosts[host_of(address)].append(role)
    regions = dict.fromkeys(relay.region for relay in cluster.relays)
    shared = [Folder(f"{it}-workers", Machine(region=it), ["worker"]) for it in regions]
    keyed = keyed_replicas(cluster.keys_dir) if cluster.keys_dir else []
    replicas = dict.fromkeys(
        (it.replica, it.region) for it in cluster.workers if it.replica in keyed
    )
    shared += [Folder(f"{it}.{at}", Machine(region=at), ["worker"], it) for it, at in replicas]
    shared += [Folder(role, Machine(), [role]) for role in ("trainer", "operator")]
    taken = {folder.name for folder in shared}
    return [
        Folder(f"{host}.host" if host in taken else host, Machine(host=host), roles)
        for host, roles in hosts.items()
    ] + shared


def write_folders(config: Path) -> list[Folder]:
    """Each file is replaced whole, since nodes may be running from a shared file system."""
    cluster, root = load_cluster(config), config.parent / MACHINES
    if cluster.keys_dir != config.absolute().parent / "keys" or cluster.security.keys_dir != "keys":
        raise BadConfig(f'the folders in {root} need keys_dir = "keys", and no root_dir')
    folders = plan_folders(cluster)
    root.mkdir(exist_ok=True)
    for folder in folders:
        path = root / folder.name
        write_text(path / _MACHINE, tomli_w.dumps(msgspec.to_builtins(folder.machine)), public=True)
        _copy_keys(config.parent / "keys", path / "keys", folder.keys)
        write_text(path / CONFIG, read_config(config), public=True)
    for file in list(root.glob(f"*/{_MACHINE}")):
        if all(folder.name != file.parent.name for folder in folders):
            _remove(file.parent)
    return folders


def _copy_keys(source: Path, target: Path, wanted: set[str]) -> None:
    target.mkdir(exist_ok=True)
    for part in wanted:
        for file in (source / part).iterdir():
            write_text(target / part / file.name, file.read_text(), public=part == "trust")
    for held in list(target.iterdir()):
        if held.name not in wanted:
            shutil.rmtree(held)


def _remove(folder: Path) -> None:
    """Only what was written here goes: someone may have had a node keep its data beside it."""
    shutil.rmtree(folder / "keys", ignore_errors=True)
    for name in (CONFIG, _MACHINE):
        (folder / name).unlink(missing_ok=True)
    if not any(folder.iterdir()):
        folder.rmdir()


def read_machine(folder: Path) -> Machine:
    path = folder / _MACHINE
    if not path.exists():
        inside = [*folder.glob(f"*/{_MACHINE}"), *folder.glob(f"{MACHINES}/*/{_MACHINE}")]
        like = min(inside).parent if inside else f"those that `init` writes in {MACHINES}/"
        what = "is no machine's folder" if folder.exists() else "does not exist"
        raise BadConfig(f"{folder} {what}: give one like {like}")
    try:
        machine = msgspec.convert(tomllib.loads(read_config(path)), Machine)
    except (ValueError, msgspec.ValidationError) as error:
        raise BadConfig(f"fix {path}: {error}") from None
    if machine == Machine():
        raise BadConfig(
            f"{folder} has nothing to run: give its {CONFIG} to a Publisher, or as --config"
        )
    return machine
