"""A whole cluster on this machine: each node a process of its own, with real sockets and disks."""

import os
import shutil
import signal
import ssl
import sys
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Literal, Self

from msgspec.structs import replace

from weightrelay.config import (
    BucketSettings,
    Cluster,
    EngineSettings,
    Node,
    Settings,
    load_cluster,
)
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.local import folder, s3
from weightrelay.local.network import Loopback, Network
from weightrelay.local.topology import BUCKET, MONITOR, RELAYS_PER_REGION, plan_cluster, plan_hosts
from weightrelay.machine import etcd
from weightrelay.machine.locks import locked
from weightrelay.machine.probe import Probe
from weightrelay.machine.processes import Processes
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import Keyring, Role

START_TIMEOUT_S = 90.0
POLL_S = 0.05
# A worker is ready only once it serves, and there may be no version yet.
_READY_PATHS = {"etcd": "/health", "worker": "/healthz", "bucket": "/healthz"}


class LocalCluster:
    """Runs from `__enter__` to `__exit__`, and carries on from whatever data `dir` holds.

    `workers` and `relays` count each region's. `cpus` maps a node's name to the cores it may use.
    Nodes are named like etcd-1, store-1, eu-relay-1, eu-worker-1 and monitor. A `bucket` that is
    "local" is served by one more node, of that name.
    """

    cluster: Cluster

    def __init__(
        self,
        dir: str | Path,
        regions: int = 3,
        workers: int = 2,
        settings: Settings | None = None,
        network: Network | None = None,
        cpus: Mapping[str, Collection[int]] | None = None,
        relays: int = RELAYS_PER_REGION,
        tls: bool = True,
        engine: EngineSettings | None = None,
        monitor: bool = False,
        bucket: BucketSettings | Literal["local"] | None = None,
        hosts_per_replica: int = 1,
    ) -> None:
        """With several `hosts_per_replica`, `workers` counts replicas, each split by layer over
        consecutive workers."""
        self.dir = Path(dir).absolute()
        self.config_path = self.dir / "cluster.toml"
        self.network = network or Loopback()
        hosts = plan_hosts(regions, workers, relays, monitor, bucket == "local", hosts_per_replica)
        self.hosts = {host.name: host for host in hosts}
        self.names = [host.name for host in self.hosts.values() if host.role != "trainer"]
        self.regions = list(dict.fromkeys(h.region for h in self.hosts.values() if h.region))
        self.paused: set[str] = set()
        self._settings = settings or Settings()
        self._tls = tls
        self._engine = engine
        self._bucket = bucket
        self._s3: s3.Server | None = None
        self._cpus = cpus or {}
        # Members of a new log that have yet to start. Any other with no data has lost its disk.
        self._founders: set[str] = set()

    def __enter__(self) -> Self:
        etcd.find_etcd()
        self.dir.mkdir(parents=True, exist_ok=True)
        with ExitStack() as stack:
            busy = f"a cluster is running in {self.dir}: stop it, or use another folder"
            lock_fd = stack.enter_context(locked(self.dir, busy))
            name = folder.cluster_name(self.config_path)
            self.placements = stack.enter_context(self.network.open(name, [*self.hosts.values()]))
            if self._bucket == "local":
                self._s3 = stack.enter_context(s3.reserved(name, self.placements[BUCKET].ip))
            self._configure(name)
            shared = [self.cluster.shm_dir(worker.name) for worker in self.cluster.workers]
            self._processes = stack.enter_context(Processes(self.dir / "logs", shared, lock_fd))
            # etcd and S3 are left to be killed: asked nicely, they take their time.
            stack.callback(self._processes.stop, self._nodes.keys() - {BUCKET})
            self._start_all()
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    # Stopping and starting nodes.

    def start(self, name: str, wait: bool = True, options: Sequence[str] = ()) -> None:
        """Starts a node again. Waits only until it listens: a fault may keep it from more."""
        self._spawn(name, options)
        if wait:
            self._wait_until(name, "listening", self.probe(name).listens)

    def stop(self, name: str) -> None:
        self._processes.stop([self._known(name)])
        self.paused.discard(name)

    def kill(self, name: str) -> None:
        """A crash: the node's disk and shared memory stay as they were."""
        self._processes.kill([self._known(name)])
        self.paused.discard(name)

    def pause(self, name: str) -> None:
        pid = self.pid(name)
        self.paused.add(name)
        self._processes.signal(name, signal.SIGSTOP)
        if self.running(name):  # The signal is sent at once, but takes effect a little later.
            os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, name: str) -> None:
        self._processes.signal(self._known(name), signal.SIGCONT)
        self.paused.discard(name)

    def wipe(self, name: str) -> None:
        """The loss of a machine: kills the node and erases all it had. `start` replaces it."""
        self.kill(name)
        for path in (self.data_dir(name), self.cluster.shm_dir(name)):
            shutil.rmtree(path, ignore_errors=True)

    # Finding nodes, and asking them.

    def running(self, name: str) -> bool:
        return self._processes.running(self._known(name))

    def pid(self, name: str) -> int:
        return self._processes.pid(self._known(name))

    def address(self, name: str) -> str:
        return (self._members.get(self._known(name)) or self._nodes[name]).address

    def url(self, name: str) -> str:
        return f"{'https' if self._tls and name != BUCKET else 'http'}://{self.address(name)}"

    def probe(self, name: str) -> Probe:
        """Speaks with the trainer's credentials."""
        if name == BUCKET:
            return Probe(self.address(name))
        peer = Role.ETCD if name in self._members else Role.WORKER  # Only etcd's differs.
        self._keys.renew()
        return Probe(self.address(name), self._keys.client_context(peer))

    def rollout_credentials(self) -> tuple[ssl.SSLContext | None, dict[str, str]]:
        """What a rollout's client needs: whom to trust, and the headers with its API key."""
        if (keys := self.cluster.keys_dir) is None:
            return None, {}
        headers = {"Authorization": f"Bearer {(keys / 'client/api-key').read_text().strip()}"}
        return ssl.create_default_context(cafile=keys / "trust/ca.pem"), headers

    def data_dir(self, name: str) -> Path:
        if self._known(name) in self._members:
            return self._members[name].data_dir
        return self.cluster.data_dir(self._nodes[name])

    def log_path(self, name: str) -> Path:
        return self._processes.log_path(self._known(name))

    def last_words(self, name: str) -> str:
        return self._processes.last_words(self._known(name))

    def node_command(self, name: str) -> list[str]:
        if self._s3 and name == BUCKET:
            return self._s3.command(self.data_dir(name))
        config = self._config_of.get(name, self.config_path)
        command = [sys.executable, "-m", "weightrelay", self.hosts[name].role]
        return [*command, "--config", str(config), *([] if name == MONITOR else ["--name", name])]

    def status(self, name: str, timeout_s: float = 5.0) -> dict[str, Any]:
        """The node's own account of itself. Raises Unavailable if it gives none."""
        if name in self._members:
            return self.probe(name).ask_json("/v3/maintenance/status", {}, timeout_s)
        return self.probe(name).ask_json("/status", None, timeout_s)

    def wait_for_version(
        self, version: int, workers: Iterable[str] | None = None, timeout_s: float = 60.0
    ) -> None:
        """Waits until these workers, by default all, serve this version or a later one."""
        deadline = time.monotonic() + timeout_s
        for name in [node.name for node in self.cluster.workers] if workers is None else workers:
            while (lack := self._lack_of(version, name)) is not None:
                if not self.running(name):
                    raise Unavailable(f"{name} is not running: {self.last_words(name)}")
                if time.monotonic() > deadline:
                    raise Unavailable(
                        f"{name} does not serve version {version} after {timeout_s:g} s: {lack}"
                        f" (see {self.log_path(name)})"
                    )
                time.sleep(POLL_S)

    def _lack_of(self, version: int, name: str) -> str | None:
        try:
            status = self.status(name)
        except Unavailable as error:
            return str(error)
        if status["state"] == "serving" and status["version"] >= version:
            return None
        return f"it is {status['state']} at version {status['version']}, {status['reason']}"

    def _known(self, name: str) -> str:
        if name not in self.names:
            raise BadConfig(f"no node is called {name!r}: use a name like {self.names[-1]}")
        return name

    # Setting up.

    def _configure(self, name: str) -> None:
        hosts = list(self.hosts.values())
        cluster, members = plan_cluster(
            name, hosts, self.placements, self._settings, self.dir, self._tls
        )
        cluster = replace(cluster, engine=self._engine, bucket=self._bucket_settings())
        folder.write_config(self.config_path, cluster)
        self.cluster = load_cluster(self.config_path)
        self._make_keys()
        self._members = {member.name: member for member in members}
        self._nodes: dict[str, Node] = {
            node.name: node for node in (*cluster.stores, *cluster.relays, *cluster.workers)
        }
        if cluster.monitor:
            self._nodes[MONITOR] = Node(name=MONITOR, address=cluster.monitor)
        if self._s3:
            self._nodes[BUCKET] = Node(name=BUCKET, address=self._s3.address)
        self._configure_routes(cluster)

    def _configure_routes(self, cluster: Cluster) -> None:
        """Relays that reach the stores by other addresses get a copy that names those."""
        self._config_of: dict[str, Path] = {}
        for region in self.regions:
            stores = [
                replace(store, address=self.network.route(region, store.address))
                for store in cluster.stores
            ]
            if stores != cluster.stores:
                path = self.dir / f"cluster-{region}.toml"
                folder.write_config(path, replace(cluster, stores=stores))
                self._config_of |= {relay.name: path for relay in cluster.relays_of(region)}

    def _bucket_settings(self) -> BucketSettings | None:
        if self._bucket != "local":
            return self._bucket
        assert self._s3
        return self._s3.bucket

    def _make_keys(self) -> None:
        if self.cluster.keys_dir and self.cluster.keys_dir.exists():
            Authority(self.cluster).issue()  # The fleet may have been resized.
        elif self.cluster.keys_dir:
            Authority(self.cluster).create()
        self._keys = Keyring(self.cluster, Role.TRAINER)

    def bucket_takes_uploads(self) -> bool:
        return self._s3 is not None and self._s3.has_bucket()

    def _start_all(self) -> None:
        # If a member lost its disk, the others must be up to let it back in.
        members = sorted(self._members, key=lambda name: not self.data_dir(name).exists())
        if self._s3:
            self._spawn(BUCKET)
            self._wait_until(BUCKET, "ready", self.bucket_takes_uploads)
        for name in (*members, *(name for name in self._nodes if name != BUCKET)):
            self._spawn(name)
        for name in self.names:
            self._wait_until_ready(name)

    def _wait_until_ready(self, name: str) -> None:
        path = _READY_PATHS.get(self.hosts[name].role, "/readyz")
        self._wait_until(name, "ready", lambda: self.probe(name).answers(path), watching=self.names)

    def _wait_until(
        self, name: str, what: str, condition: Callable[[], bool], watching: Iterable[str] = ()
    ) -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        while not condition():
            for other in (name, *watching):
                if not self.running(other):
                    raise Unavailable(f"{other} died at its start: {self.last_words(other)}")
            if time.monotonic() > deadline:
                raise Unavailable(
                    f"{name} is not {what} after {START_TIMEOUT_S:g} s: {self.last_words(name)}"
                )
            time.sleep(POLL_S)

    def _spawn(self, name: str, options: Sequence[str] = ()) -> None:
        if self.running(name):
            raise BadConfig(f"{name} is running already: stop it first")
        # Whatever listens there would answer for the node, and hide its death.
        if self.probe(name).listens():
            raise BadConfig(
                f"{name} needs {self.address(name)}, which is in use: stop what listens there"
            )
        command = self._etcd_command(name) if name in self._members else self.node_command(name)
        variables = etcd.direct_environment() if name in self._members else etcd.environment()
        variables |= s3.CREDENTIALS if self._s3 else {}
        self._run(name, [*command, *options], self._cpus.get(name), variables)

    def _run(
        self,
        name: str,
        command: Sequence[str],
        cpus: Collection[int] | None,
        env: Mapping[str, str],
    ) -> None:
        """A subclass may start processes in some other way."""
        self._processes.start(name, [*self.placements[name].prefix, *command], cpus, env)

    def _etcd_command(self, name: str) -> list[str]:
        member, members = self._members[name], list(self._members.values())
        if not any(each.data_dir.exists() or self.running(each.name) for each in members):
            self._founders = set(self._members)
        joining = not member.data_dir.exists() and name not in self._founders
        self._founders.discard(name)
        if joining:
            self._readmit(member)
        return etcd.command(member, members, self.cluster.cluster, joining)

    def _readmit(self, member: etcd.Member) -> None:
        others = [each for each in self._members.values() if self.running(each.name)]
        if len(others) < len(self._members) - 1:
            raise BadConfig(
                f"{member.name} has lost its disk and needs both other members to let it back in:"
                " start them first, or wipe all three"
            )
        self._wait_until(
            others[0].name,
            f"admitting {member.name}",
            lambda: etcd.readmit(member, self.probe(others[0].name)),
        )
