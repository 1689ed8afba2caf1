"""A lab that is set up as docs/routers.md says, in network namespaces.

One namespace has the servers, the router and sshd. Each worker has its own, behind a gateway. If
that translates addresses, nothing has a route to a worker, and the workers can't reach each other.
"""

import json
import os
import shlex
import signal
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from tests.cluster.kit import cli
from tests.deploy.documents import snippets
from tests.deploy.programs import program
from tests.waiting import wait_until
from weightrelay.errors import Unavailable
from weightrelay.local.netns import Namespace
from weightrelay.machine.probe import Probe
from weightrelay.machine.processes import Processes

ROUTER_HOST = "10.66.0.9"
ROUTER_URL = f"http://{ROUTER_HOST}:30000"

_SERVERS = [f"10.66.0.{number}" for number in (1, 2, 3)]
_RELAYS = [f"10.66.0.{number}" for number in (4, 5)]
_NAT = """
table ip nat {
    chain out { type nat hook postrouting priority 100; oifname wan masquerade; }
    chain across { type filter hook forward priority 0; iifname != wan oifname != wan drop; }
}
"""
_SSHD_MOUNTS = "--unshare-pid --dev-bind / / --tmpfs /run --tmpfs /var"
_SSHD_MOUNTS += " --dir /run/sshd --dir /var/empty"  # Each build wants one of these empty.
_USERS = "root:x:0:0::/:/bin/sh\nsshd:x:998:998::/:/bin/false\ntunnel:*:999:999::/:/bin/false\n"


def from_the_manual(heading: str, language: str) -> str:
    found = (it for it in snippets("docs/routers.md") if it[:2] == (heading, language))
    return next(found).code.replace("router.lab", ROUTER_HOST)


class RoutedLab:
    """The thread that has opened it is in the servers' namespace."""

    def __init__(self, folder: Path, stack: ExitStack, router: str, is_behind_nat: bool) -> None:
        self.folder, self._stack = folder, stack
        self._router, self._is_behind_nat = router, is_behind_nat
        self.config = folder / "lab/machines/trainer/cluster.toml"
        self._hub, self._gateway = (stack.enter_context(Namespace()) for _ in range(2))
        self._devices: dict[str, str] = {}
        lock = stack.enter_context((folder / "lock").open("w"))
        (folder / "shm").mkdir()
        self.processes = stack.enter_context(Processes(folder / "logs", [], lock.fileno()))
        self._connect_gateway()
        stack.enter_context(self._hub.entered())

    @property
    def api_key(self) -> str:
        return (self.folder / "lab/keys/client/api-key").read_text().strip()

    def set_up(self, engine: Sequence[str], settings: str, region: str = "") -> None:
        """`engine` has options of `init`, and the others have lines of cluster.toml."""
        servers, lab = ",".join(_SERVERS), self.folder / "lab"
        hosts = [f"--etcd={servers}", f"--store={servers}", f"--relay=eu={','.join(_RELAYS)}"]
        assert not cli("init", f"--dir={lab}", "--name=lab", "--trial", *hosts, *engine).returncode
        added = f'\n[settings]\nshm_dir = "{self.folder}/shm"\n{settings}\n'
        added += from_the_manual("Set it up", "toml")
        if self._is_behind_nat:
            self._start_sshd()
            added += from_the_manual("Workers behind NAT", "toml")
        with (lab / "cluster.toml").open("a") as config:
            config.write(added + region)
        assert not cli("init", f"--dir={lab}", "--update").returncode
        for host in (*_SERVERS, *_RELAYS):
            self._run(host, host)
        self.start_router()

    def start_router(self) -> None:
        flags, command = from_the_manual("Set it up", "sh").rsplit("\n", 2)[:2]
        [own] = [it for it in command.split("# or: ") if it.startswith(self._router)]
        program(self._router)
        self._start("router", ["bash", "-c", f"{flags}\nexec {own}"])

    def add_worker(self, name: str, *options: str) -> None:
        host, number = self._stack.enter_context(Namespace()), len(self._devices) + 1
        self._devices[name] = device = f"host{number}"
        self._gateway.ip(
            f"link add {device} type veth peer name wan netns {host.path}",
            f"address add 192.168.{number}.1/24 dev {device}",
            f"link set {device} up",
        )
        host.ip(
            f"address add 192.168.{number}.2/24 dev wan",
            *("link set lo up", "link set wan up", f"route add default via 192.168.{number}.1"),
        )
        with host.entered():
            self._run(name, "eu-workers", f"--name={name}", *options)

    def unplug(self, name: str) -> None:
        self._gateway.ip(f"link set {self._devices[name]} down")

    def plug_in(self, name: str) -> None:
        self._gateway.ip(f"link set {self._devices[name]} up")

    def preempt(self, name: str) -> None:
        """The host vanishes, and so closes none of its connections."""
        self.unplug(name)
        self.processes.kill([name])

    def ask_to_stop(self, name: str) -> None:
        self.processes.signal(name, signal.SIGTERM)

    def operator(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return cli(*arguments, f"--config={self.folder}/lab/machines/operator/cluster.toml")

    def listed(self) -> list[Any]:
        with suppress(Unavailable):
            return list(json.loads(Probe(f"{ROUTER_HOST}:30000").ask("/workers"))["workers"])
        return []

    def wait_for_healthy(self, count: int, timeout_s: float = 90) -> None:
        def has_count() -> bool:
            return sum(it["is_healthy"] for it in self.listed()) == count

        wait_until(has_count, f"the router to use {count} workers", timeout_s)

    def _connect_gateway(self) -> None:
        self._hub.ip(
            f"link add lan type veth peer name wan netns {self._gateway.path}",
            *(f"address add {it}/24 dev lan" for it in (*_SERVERS, *_RELAYS, ROUTER_HOST)),
            *("link set lo up", "link set lan up"),
        )
        self._gateway.ip("address add 10.66.0.254/24 dev wan", "link set wan up")
        self._gateway.sysctl("net.ipv4.ip_forward", 1)
        if not self._is_behind_nat:
            self._hub.ip("route add 192.168.0.0/16 via 10.66.0.254")
            return
        with self._gateway.entered():
            subprocess.run([program("nft"), "-f", "-"], input=_NAT, text=True, check=True)

    def _start_sshd(self) -> None:
        """It sees users and files of its own, so the machine's stay as they are."""
        (etc := self.folder / "sshd").mkdir(mode=0o755)
        subprocess.run([program("ssh-keygen"), "-qN", "", "-f", etc / "key"], check=True)
        (etc / "passwd").write_text(_USERS)
        (etc / "config").write_text(
            "HostKey /run/ssh/key\nAuthorizedKeysFile /run/ssh/allowed\nStrictModes no\n"
            + from_the_manual("Workers behind NAT", "sshd_config")
        )
        mounts = [*shlex.split(_SSHD_MOUNTS), "--bind", str(etc), "/run/ssh"]
        mounts += ["--bind", str(etc / "passwd"), "/etc/passwd"]
        sshd = [program("sshd"), "-De", "-f/run/ssh/config", "-oPidFile=none"]
        self._start("sshd", [program("bwrap"), *mounts, *sshd])
        wait_until(Probe(f"{ROUTER_HOST}:22").listens, "sshd")
        script = from_the_manual("Workers behind NAT", "sh")
        subprocess.run(["bash", "-ec", script], cwd=self.folder, check=True, capture_output=True)
        (etc / "allowed").write_text((self.folder / "lab/keys/worker/tunnel.pub").read_text())
        for path in etc, etc / "allowed":
            path.chmod(0o755)

    def _run(self, name: str, machine: str, *options: str) -> None:
        folder, data = self.folder / "lab/machines" / machine, self.folder / "data" / name
        run = [sys.executable, "-m", "weightrelay", "run", str(folder), f"--data-root={data}"]
        self._start(name, [*run, *options])

    def _start(self, name: str, command: Sequence[str]) -> None:
        self.processes.start(name, command, None, os.environ | {"HF_HUB_OFFLINE": "1"})


@contextmanager
def routed_lab(folder: Path, router: str, is_behind_nat: bool) -> Iterator[RoutedLab]:
    with ExitStack() as stack:
        yield RoutedLab(folder, stack, router, is_behind_nat)
