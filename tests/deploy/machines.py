"""A lab's machines, on which the shell blocks of docs/operations.md can be run as they are.

A machine is a loopback address, with a folder for its root. Only `ssh`, `systemctl` and
`distribute` are stand-ins.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

import tomli_w

from tests.cluster.kit import cli, set_machines
from tests.deploy.box import DEPLOY
from tests.deploy.documents import snippets
from weightrelay.config import Cluster, load_cluster, split_address
from weightrelay.local.network import loopback_ip
from weightrelay.machine.etcd import find_etcd
from weightrelay.machine.processes import Processes

# The environment of the release that an upgrade starts from. By default it is this one.
OLD_RELEASE = os.environ.get("UPGRADE_FROM", sys.prefix)
SETTINGS = {"lease_s": 6.0, "keyframe_every": 8, "shm_dir": "shm"}

# The shell asks for what it can't do itself on descriptor 3, and waits for an answer on 4.
_STAND_INS = r"""
set -eo pipefail
exec 3>&1 4<&0 1>&2 </dev/null
ask() { echo "$*" >&3; read -ru 4; }
distribute() { ask distribute; }
ssh() { local host=$1; shift; eval "$(sed "s#\([ >]\)/#\1../$host/#g" <<<"$*")"; }
systemctl() { ask systemctl "$host" "$@"; }
"""


class Site:
    def __init__(self, folder: Path, processes: Processes, release: str) -> None:
        self._folder, self._processes, self._release = folder, processes, release
        subnet = loopback_ip(str(folder)).rpartition(".")[0]
        self._spares = (f"{subnet}.{number}" for number in range(2, 255))
        self.desk, self.trainer = folder / "desk", self.new_host()
        self.half_way: Callable[[], object] = lambda: None  # called amid each `distribute`
        counts = {"--etcd=": 3, "--store=": 3, "--relay=eu=": 2, "--worker=eu=": 3}
        hosts = [flag + self.new_host() for flag, count in counts.items() for _ in range(count)]
        assert cli("init", "--dir", self.desk, "--name=lab", *hosts).returncode == 0
        set_machines(self.desk / "cluster.toml")
        with (self.desk / "cluster.toml").open("a") as file:
            file.write("\n" + tomli_w.dumps({"settings": SETTINGS}))

    @property
    def cluster(self) -> Cluster:
        return load_cluster(self.desk / "cluster.toml")

    def new_host(self) -> str:
        return next(self._spares)

    def hosts(self, role: str) -> list[str]:
        cluster = self.cluster
        if role == "etcd":
            return [split_address(address)[0] for address in cluster.etcd]
        return [split_address(node.address)[0] for node in getattr(cluster, f"{role}s")]

    def config_of(self, host: str) -> Path:
        return self._folder / host / "etc/weightrelay/cluster.toml"

    def log_of(self, host: str) -> str:
        return self._processes.log_path(host).read_text()

    def pids(self) -> dict[str, int]:
        hosts = filter(self._processes.running, self._roles())
        return {host: self._processes.pid(host) for host in hosts}

    def boot(self) -> None:
        self._distribute()
        members = ",".join(f"{host}=https://{host}:2380" for host in self.hosts("etcd"))
        for host in self.hosts("etcd"):
            with (self._folder / host / "etc/default/etcd").open("a") as file:
                file.write(f"ETCD_INITIAL_CLUSTER={members}\n")
            (self._folder / host / "var/lib/etcd/default.may-start-empty").touch()
        for host in self._roles():
            self.start(host)

    def start(self, host: str) -> None:
        root, role = self._folder / host, self._roles()[host]
        python, env = str(root / "opt/weightrelay/bin/python"), dict(os.environ)
        if role == "etcd":
            lines = re.findall(r'(\w+)="?([^"\n]*)', (root / "etc/default/etcd").read_text())
            path = f"{os.defpath}:{Path(sys.executable).parent}"
            env = dict(lines, PATH=path, WEIGHTRELAY_CONFIG=str(self.config_of(host)))
            command = _etcd_command(env["ETCD_DATA_DIR"])
        elif role == "trainer":
            command = [
                python,
                "-I",
                str(Path(__file__).with_name("trainer.py")),
                str(self.config_of(host)),
            ]
        else:
            name = getattr(self.cluster, f"{role}s")[self.hosts(role).index(host)].name
            options = [f"--config={self.config_of(host)}", f"--name={name}"]
            command = [python, "-I", "-m", "weightrelay", role, *options]
        self._processes.start(host, command, None, env)

    def kill(self, *hosts: str) -> None:
        self._processes.kill(hosts)

    def follow(self, heading: str, names: Mapping[str, object], *blocks: int) -> str:
        """Runs the section's blocks, or only these, with its examples of names replaced."""
        codes = [it.code for it in snippets("docs/operations.md") if it.heading == heading]
        script = "".join(codes[index] for index in blocks or range(len(codes)))
        assert script, f"there is nothing to run under {heading!r}"
        if names:
            script = re.sub("|".join(map(re.escape, names)), lambda it: str(names[it[0]]), script)
        return self.run(script)

    def run(self, script: str) -> str:
        """Returns what it printed."""
        output, pipe = self._folder / "shell.log", subprocess.PIPE
        env = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        env["NO_PROXY"] = env["no_proxy"] = "*"
        command = ["bash", "-c", _STAND_INS + script]
        with (
            output.open("w") as log,
            subprocess.Popen(
                command,
                stdin=pipe,
                stdout=pipe,
                stderr=log,
                cwd=self.desk,
                env=env,
                text=True,
                process_group=self._processes.group,
            ) as shell,
        ):
            assert shell.stdout is not None
            try:
                for request in shell.stdout:
                    self._serve(request.split())
                    print(file=shell.stdin, flush=True)
            except BaseException:
                shell.kill()
                raise
        assert shell.returncode == 0, output.read_text()
        return output.read_text()

    def _serve(self, request: list[str]) -> None:
        match request:
            case ["distribute"]:
                self._distribute()
            case ["systemctl", host, "stop" | "disable", *_]:
                self._processes.stop([host])
            case ["systemctl", host, "start" | "enable", *_, unit]:
                assert self._roles()[host] in unit
                self.start(host)
            case ["systemctl", host, "restart", unit]:
                if "worker" in unit:  # its RestartKillSignal
                    os.kill(pid := self._processes.pid(host), signal.SIGUSR1)
                    os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
                self._serve(["systemctl", host, "stop", unit])
                self._serve(["systemctl", host, "start", unit])
            case _:
                raise AssertionError(f"there is no stand-in for {request}")

    def _roles(self) -> dict[str, str]:
        roles = ("etcd", "store", "relay", "worker")
        return {host: role for role in roles for host in self.hosts(role)} | {
            self.trainer: "trainer"
        }

    def _distribute(self) -> None:
        """To every other machine first, so that for a while the nodes of each role disagree."""
        machines = list(self._roles().items())
        for half in (machines[::2], machines[1::2]):
            for host, role in half:
                if not (self._folder / host).exists():
                    self._install(host, role)
                shutil.copyfile(self.desk / "cluster.toml", self.config_of(host))
            if half[0] == machines[0]:
                self.half_way()

    def _install(self, host: str, role: str) -> None:
        root, keys = self._folder / host, self.config_of(host).with_name("keys")
        for part in ("trust", role):
            shutil.copytree(self.desk / "keys" / part, keys / part)
        for folder in ("opt", "etc/default"):
            (root / folder).mkdir()
        (root / "opt/weightrelay").symlink_to(self._release)
        (root / "opt/weightrelay-new").symlink_to(sys.prefix)
        if role == "etcd":
            (root / "var/lib/etcd").mkdir(parents=True)
            settings = _etcd_settings(host, root, keys).items()
            (root / "etc/default/etcd").write_text("".join(f"ETCD_{k}={v}\n" for k, v in settings))


def _etcd_command(data_dir: str) -> list[str]:
    unit = (DEPLOY / "systemd/etcd.service.d/guard.conf").read_text()
    here = {
        "/usr/local/bin/etcd-guard": str(DEPLOY / "etcd-guard"),
        "${ETCD_DATA_DIR}": data_dir,
        "/usr/bin/etcd": find_etcd(),
    }
    [line] = re.findall(r"^ExecStart=(.+) \$DAEMON_ARGS$", unit, re.M)
    return [here[word] for word in line.split()]


def _etcd_settings(host: str, root: Path, keys: Path) -> dict[str, object]:
    tls = {
        **dict.fromkeys(("CERT_FILE", "KEY_FILE"), keys / "etcd/tls.pem"),
        "TRUSTED_CA_FILE": keys / "trust/etcd-ca.pem",
        "CLIENT_CERT_AUTH": "true",
    }
    return {
        "NAME": host,
        "DATA_DIR": root / "var/lib/etcd/default",
        **dict.fromkeys(("LISTEN_CLIENT_URLS", "ADVERTISE_CLIENT_URLS"), f"https://{host}:2379"),
        **dict.fromkeys(
            ("LISTEN_PEER_URLS", "INITIAL_ADVERTISE_PEER_URLS"), f"https://{host}:2380"
        ),
        **{prefix + name: value for prefix in ("", "PEER_") for name, value in tls.items()},
    }


@contextmanager
def open_site(folder: Path, release: str = sys.prefix) -> Iterator[Site]:
    with (folder / "lock").open("w") as lock, Processes(folder / "logs", [], lock.fileno()) as all_:
        site = Site(folder, all_, release)
        site.boot()
        yield site
