"""Machines that `weightrelay run` runs on. Each is a loopback address, with a home of its own."""

import os
import re
import shutil
import ssl
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

import weightrelay
from tests.cluster.kit import cli, flatten
from tests.waiting import wait_until
from weightrelay.errors import Unavailable
from weightrelay.local.network import loopback_ip
from weightrelay.local.synth import Synth
from weightrelay.machine import etcd
from weightrelay.machine.probe import Probe
from weightrelay.net.keyring import tls_context


class Site:
    def __init__(self, folder: Path) -> None:
        self.folder, self.lab = folder, folder / "lab"
        subnet = loopback_ip(str(folder)).rpartition(".")[0]
        self.hosts = [f"{subnet}.{number}" for number in range(2, 10)]
        self.variables: dict[str, str] = {}
        self.runs: dict[str, subprocess.Popen[bytes]] = {}

    def init(self, *options: str) -> None:
        result = cli("init", "--dir", self.lab, *options)
        assert result.returncode == 0, result.stderr

    def edit(self, old: str, new: str) -> None:
        config = self.lab / "cluster.toml"
        config.write_text(config.read_text().replace(old, new))
        self.init("--update")

    def home(self, machine: str) -> Path:
        return self.folder / "homes" / machine

    def data(self, machine: str) -> Path:
        return self.home(machine) / ".local/state/weightrelay/lab"

    def copy(self, machine: str) -> Path:
        given = self.home(machine) / "given"
        shutil.copytree(self.lab / "machines" / machine, given, dirs_exist_ok=True)
        return given

    def start(self, machine: str, *options: str) -> None:
        self.spawn(machine, "run", str(self.copy(machine)), *options)

    def spawn(self, machine: str, *words: str, home: str | None = None) -> None:
        environment = os.environ | {"HOME": str(self.home(home or machine)), "XDG_STATE_HOME": ""}
        with (self.folder / f"{machine}.log").open("w") as log:
            self.runs[machine] = subprocess.Popen(
                [sys.executable, "-m", "weightrelay", *words],
                stdout=log,
                stderr=log,
                env=environment | self.variables,
                cwd=self.folder,
            )

    def log(self, machine: str) -> str:
        """Of its latest `run`."""
        return (self.folder / f"{machine}.log").read_text()

    def wait_for(self, machine: str, words: str) -> None:
        wait_until(lambda: words in self.log(machine), f"{machine} to say {words!r}")

    def pids(self, machine: str, role: str = "") -> list[int]:
        found = re.findall(rf'msg="started {role}\S*" pid=(\d+)', self.log(machine))
        return list(map(int, found))

    def kill(self, machine: str) -> None:
        """Kills only `run`, and waits for what it had started to go too."""
        self.runs[machine].kill()
        self.runs[machine].wait()
        wait_until(lambda: not self.survivors(machine), "its roles to go")

    def signal_roles(self, machine: str, number: int) -> None:
        for pid in self.survivors(machine):
            os.kill(pid, number)

    def survivors(self, machine: str) -> list[int]:
        alive = []
        for pid in self.pids(machine):
            with suppress(OSError):
                if bytes(self.folder) in Path(f"/proc/{pid}/cmdline").read_bytes():
                    alive.append(pid)
        return alive

    def settle(self, lab: Path | None = None) -> None:
        config = (lab or self.lab) / "machines/operator/cluster.toml"
        result = cli("wait", "--config", config, "--timeout=100")
        assert result.returncode == 0, result.stderr

    def member_ids(self, through: str) -> dict[str, str]:
        """Of the members that have started, by their hosts."""
        keys = self.lab / "keys"
        tls = tls_context(
            ssl.PROTOCOL_TLS_CLIENT, keys / "etcd/tls.pem", keys / "trust/etcd-ca.pem"
        )
        with suppress(Unavailable):
            listed = etcd.list_members(Probe(f"{through}:2379", tls))
            return {url[8:-5]: it["ID"] for it in listed for url in it.get("clientURLs", [])}
        return {}


@contextmanager
def open_site(folder: Path) -> Iterator[Site]:
    site = Site(folder)
    try:
        yield site
    finally:
        for machine in site.runs:
            site.kill(machine)
            print(f"--- {machine}\n{site.log(machine)[-4000:]}")


def publish(publisher: weightrelay.Publisher, synth: Synth) -> int:
    synth.step()
    return publisher.publish(synth.tensors).number


def assert_served(config: Path, worker: str | None, version: int, bits: NDArray[Any]) -> None:
    def is_served() -> bool:
        with suppress(weightrelay.Stale), weightrelay.attach(config, worker).pin() as weights:
            if weights.version == version:
                assert flatten(weights.tensors) == bits.tobytes()
                return True
        return False

    wait_until(is_served, f"version {version} to be served")
