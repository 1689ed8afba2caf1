"""A cluster as deploy/README.md has a lab make it: `init`, a copied folder, and one `run` on each machine.

A store and the member of etcd with its number share a machine, which has the store's name. A machine's
processes are those in the network namespace that was made for it, whoever their parents are.
"""

import contextlib
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import tomli_w

from weightrelay.config import load_cluster
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import Host
from weightrelay.machine.probe import Probe
from weightrelay.net.keyring import Keyring, Role

COMMAND = [sys.executable, "-m", "weightrelay"]
PORTS = {"etcd": 2379, "store": 7400, "relay": 7401, "worker": 7402, "eval": 7412}
EVALS = "evals"  # a spare host, for a worker of one version


def machine_of(name):
    return name.replace("etcd", "store")


class Lab(LocalCluster):
    def __init__(self, *arguments, settings, **options):
        super().__init__(*arguments, **options)
        self.hosts[EVALS] = Host(EVALS, "eval", self.regions[0])
        self.config_path = self.dir / "machines/trainer/cluster.toml"
        self.edits, self.runs, self.pids, self.options = {"settings": settings}, {}, {}, {}

    def __enter__(self):
        (self.dir / "logs").mkdir(parents=True)
        name = f"audit-{secrets.token_hex(4)}"
        hosts = [host for host in self.hosts.values() if host.role != "etcd"]
        with contextlib.ExitStack() as stack:
            self.placements = stack.enter_context(self.network.open(name, hosts))
            self._init(name)
            stack.callback(self._clear_up)
            for machine in {*map(machine_of, self.names)}:
                self.run(machine)
            for node in self.names:
                if not self.comes_up(node):
                    raise RuntimeError(f"{node} did not start: {self.last_words(node)}")
            self._stack = stack.pop_all()
        return self

    def _init(self, name):
        init, config = [*COMMAND, "init", f"--dir={self.dir}"], self.dir / "cluster.toml"
        words = [f"--name={name}", "--trial", *["--engine=standin"] * bool(self._engine)]
        for host in self.hosts.values():
            if host.role in ("etcd", "store", "relay"):
                place = f"{host.region}=" * bool(host.region) + self.ip(host.name)
                words += [f"--{host.role}", place]
        subprocess.run([*init, *words], check=True)
        if self._engine and self._engine.allow_attach:
            config.write_text(
                config.read_text().replace("[engine]\n", "[engine]\nallow_attach = true\n")
            )
        config.write_text(f"{config.read_text()}\n{tomli_w.dumps(self.edits)}")
        subprocess.run([*init, "--update"], check=True)
        self.cluster = load_cluster(self.config_path)
        self._keys = Keyring(self.cluster, Role.TRAINER)

    def _clear_up(self):
        for machine in self.runs:
            self.wipe(machine)

    def ip(self, name):
        return self.placements[machine_of(name)].ip

    def address(self, name):
        return f"{self.ip(name)}:{PORTS[self.hosts[name].role]}"

    def nodes(self, machine):
        return [name for name in self.names if machine_of(name) == machine]

    def folder(self, machine):
        host = self.hosts[machine]
        is_server = host.role in ("store", "relay")
        return self.dir / "machines" / (self.ip(machine) if is_server else f"{host.region}-workers")

    def data_dir(self, name):
        return self.dir.parent / "disks" / machine_of(name)

    def log_path(self, name):
        return self.dir / "logs" / f"{machine_of(name)}.log"

    def last_words(self, name):
        return self.log_path(name).read_text(errors="replace")[-400:]

    def run(self, machine):
        disk, words = self.data_dir(machine), self.options.get(machine, [])
        shutil.copytree(self.folder(machine), disk / "folder", dirs_exist_ok=True)
        if self.hosts[machine].role in ("worker", "eval"):
            words = ["--name", machine, "--address", self.address(machine), *words]
        # It dies with the scenario, however that ends.
        prefix = ["setpriv", "--pdeathsig=KILL", *self.placements[machine].prefix]
        with self.log_path(machine).open("ab") as log:
            self.runs[machine] = subprocess.Popen(
                [*prefix, *COMMAND, "run", disk / "folder", *words],
                env=os.environ | {"XDG_STATE_HOME": str(disk)},
                stdout=log,
                stderr=log,
            )

    def processes(self, name):
        """The words of each on that node's machine, by its id."""
        ours, found = Path(self.network.inside(machine_of(name)).path).stat(), {}
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.path.samestat((path / "ns/net").stat(), ours):
                    found[int(path.name)] = (path / "cmdline").read_text().split("\0")
        return found

    def signal(self, name, number):
        for pid in (found := self.processes(name)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return found

    def kill(self, name):
        while self.signal(name, signal.SIGKILL):
            time.sleep(0.05)
        self.runs[machine_of(name)].wait()

    def wipe(self, name):
        super().wipe(name)
        shared = self.cluster.shm_dir(name)
        for path in shared.parent.glob(f"{shared.name}@*"):
            shutil.rmtree(path)

    def comes_up(self, name, limit=90):
        """Waits until it listens or, for a member of etcd, is in a majority."""
        role, end = self.hosts[name].role.replace("eval", "worker"), time.monotonic() + limit
        probe = Probe(self.address(name), self._keys.client_context(Role.ETCD))
        while time.monotonic() < end:
            time.sleep(0.2)
            if probe.answers("/health") if role == "etcd" else probe.listens():
                for pid, words in self.processes(name).items():
                    if role in (Path(words[0]).name, *words) and pid != self.pids.get(name):
                        self.pids[name] = pid
                        return True
        return False

    def pid(self, name):
        return self.pids[name]

    def running(self, name):
        is_kept = self.runs[machine_of(name)].poll() is None
        return is_kept and Path(f"/proc/{self.pids[name]}").exists()
