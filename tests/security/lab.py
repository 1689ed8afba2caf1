"""A cluster set up as docs/security.md says: from `init`, each machine with only its own keys."""

import os
import shutil
import ssl
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from tests.cluster.kit import cli, set_machines
from tests.waiting import wait_until
from weightrelay.config import Node, Settings, load_cluster, split_address
from weightrelay.local.network import loopback_ip
from weightrelay.machine import etcd
from weightrelay.machine.probe import Probe
from weightrelay.machine.processes import Processes
from weightrelay.net.keyring import Role, tls_context


class Lab:
    """`vault` is where `init` ran. Each machine is a folder, and a loopback address."""

    def __init__(self, folder: Path, processes: Processes) -> None:
        self.folder, self.vault, self._processes = folder, folder / "vault", processes
        subnet = loopback_ip(str(folder)).rpartition(".")[0]
        hosts = [
            *(f"--{role}={subnet}.{n}" for role in ("etcd", "store") for n in (2, 3, 4)),
            *(f"--relay=eu={subnet}.{n}" for n in (5, 6)),
            f"--worker=eu={subnet}.7",
        ]
        assert cli("init", "--dir", self.vault, "--name=lab", *hosts).returncode == 0
        set_machines(self.vault / "cluster.toml")
        self.cluster = cluster = load_cluster(self.vault / "cluster.toml")
        self.members = [
            etcd.Member(name, at, f"{split_address(at)[0]}:2380", folder / name / "data", keys)
            for number, at in enumerate(cluster.etcd, 1)
            for name in [f"etcd-{number}"]
            for keys in [folder / name / "keys"]
        ]
        self.nodes: list[Node] = [*cluster.stores, *cluster.relays, *cluster.workers]
        self.roles = {name: name for name in ("trainer", "operator", "client")}
        self.roles |= {each.name: each.name.split("-")[-2] for each in self.members}
        self.roles |= {each.name: each.name.split("-")[-2] for each in self.nodes}

    def start(self, settings: Settings) -> None:
        self.copy_trust()
        self.copy_roles()
        for name in self.roles:
            config = replace(self.cluster, root_dir=".", settings=settings)
            self.config(name).write_text(config.to_toml())
        for member in self.members:
            self._start_member(member)
        for node in self.nodes:
            options = [f"--config={self.config(node.name)}", f"--name={node.name}"]
            command = [sys.executable, "-m", "weightrelay", self.roles[node.name], *options]
            self._processes.start(node.name, command, None, os.environ)

    def config(self, machine: str) -> Path:
        return self.folder / machine / "cluster.toml"

    def copy_trust(self) -> None:
        for machine in self.roles:
            self._copy("trust", machine)

    def copy_roles(self) -> None:
        for machine, role in self.roles.items():
            self._copy(role, machine)

    def restart_etcd_in_turn(self) -> None:
        for member in self.members:
            self._processes.stop([member.name])
            self._start_member(member)
            probe = Probe(member.address, client_tls(self.folder / "trainer/keys", Role.ETCD))
            wait_until(lambda: probe.answers("/health"), member.name)  # noqa: B023

    def _copy(self, part: str, machine: str) -> None:
        """Over the old files, as `cp` would."""
        target = self.folder / machine / "keys" / part
        shutil.copytree(self.vault / "keys" / part, target, dirs_exist_ok=True)

    def _start_member(self, member: etcd.Member) -> None:
        command = etcd.command(member, self.members, "lab", joining=False)
        self._processes.start(member.name, command, None, {})


def client_tls(keys: Path, peer: Role, trusting: Path | None = None) -> ssl.SSLContext:
    """The trainer's."""
    identity, ca = ("etcd.pem", "etcd-ca.pem") if peer is Role.ETCD else ("tls.pem", "ca.pem")
    trust = (trusting or keys) / "trust"
    return tls_context(ssl.PROTOCOL_TLS_CLIENT, keys / "trainer" / identity, trust / ca)


@contextmanager
def open_lab(folder: Path, settings: Settings) -> Iterator[Lab]:
    with (folder / "lock").open("w") as lock, Processes(folder / "logs", [], lock.fileno()) as all_:
        lab = Lab(folder, all_)
        lab.start(settings)
        yield lab


@contextmanager
def repeating(*works: Callable[[], None]) -> Iterator[None]:
    done = threading.Event()

    def repeat(work: Callable[[], None]) -> None:
        while not done.is_set():
            work()

    with ThreadPoolExecutor(len(works)) as pool:
        futures = [pool.submit(repeat, work) for work in works]
        try:
            yield
        finally:
            done.set()
            for future in futures:
                future.result()


def rollout_credentials(keys: Path) -> tuple[ssl.SSLContext, dict[str, str]]:
    headers = {"Authorization": f"Bearer {(keys / 'client/api-key').read_text().strip()}"}
    return ssl.create_default_context(cafile=keys / "trust/ca.pem"), headers
