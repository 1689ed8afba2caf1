"""`cluster.toml`: one file that describes the whole cluster, and is the same on every machine."""

import ipaddress
import math
import os
import shlex
import tomllib
import zlib
from collections import Counter
from collections.abc import Sequence
from itertools import combinations
from pathlib import Path
from typing import Annotated, Any, TypeVar
from urllib.parse import urlsplit

import msgspec
import tomli_w

from weightrelay.errors import BadConfig
from weightrelay.protocol.address import Address
from weightrelay.protocol.freshness import LEAST_INTERVAL_S, MAX_BEHIND
from weightrelay.weights.parts import WHOLE, Part

Name = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}\Z")]
Seconds = Annotated[float, msgspec.Meta(gt=0, le=86_400)]
Count = Annotated[int, msgspec.Meta(gt=0)]
Folder = Annotated[str, msgspec.Meta(pattern=r"^[^\x00]+\Z")]

PORTS = {"etcd": 2379, "store": 7400, "relay": 7401, "worker": 7402, "monitor": 7403}  # by default
_FORGET_AFTER_S = 300.0
VERDICTS = "verdicts"  # the folder, in `root_dir`, for the verdicts that an operator gives workers


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Settings(_Section, frozen=True):
    # A worker that has not heard the head for this long is cut off. Versions are committed at
    # least a third of it apart, and never less than 0.8 s.
    # The key is `lease_s`, as is the property. Scripts still pass the argument by its old name.
    cutoff_s: Seconds = msgspec.field(default=15.0, name="lease_s")
    # A pin on a replaced version lasts this long,
    pin_limit_s: Seconds = 60.0
    # or only this long once a still newer version is waiting for its buffer.
    drain_s: Seconds = 10.0
    # How long a node that is told to stop lets its rollouts or transfers run on.
    stop_timeout_s: Seconds = 30.0
    # How long `publish` waits for stores or the log while nothing moves.
    publish_timeout_s: Seconds = 30.0
    # Stores and relays compact a keyframe after this many versions,
    keyframe_every: Count = 20
    # and once in this many, relays fetch it over the link instead.
    send_keyframe_every: Count = 200
    # The most that a region's relays take from its link between them, by the region's name.
    # It leaves room for other traffic: with a limit of 80 on 200 Mbit/s they took 81 on average.
    # There is none by default, since it makes versions later and turns off standing requests. Set
    # it if something else needs the link, and a delta still fits. See journal/link.md.
    link_limit_mbit_per_s: dict[Name, Annotated[float, msgspec.Meta(ge=1)]] = {}
    # The most that a store or a relay keeps on its disk.
    disk_limit_bytes: Count = 1 << 40
    # Idle nodes check their disk or their active buffer for rot, and rest this long between passes.
    scrub_pause_s: Seconds = 10.0
    # The share of each region's workers that may be silent or slow to start, while `status` and the
    # alerts stay quiet. It is 0 because a silent worker may be cut off and stale, for which
    # `status` promises to exit with 1. Set it where hosts are preempted. See journal/preemption.md.
    missing_workers_share: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    shm_dir: Folder = "/dev/shm"
    # How many threads code or build a version. By default, one for each core of the process.
    threads: Count | None = None

    @property
    def lease_s(self) -> float:
        return self.cutoff_s

    @property
    def min_publish_interval_s(self) -> float:
        return max(self.lease_s / MAX_BEHIND, LEAST_INTERVAL_S)


class Security(_Section, frozen=True):
    # Turns on mutual TLS, signatures and API keys, which keep out everyone without credentials.
    # It is off only because it needs keys, so `weightrelay init` makes them and fills it. Have it
    # on for any cluster beyond one machine. Where no link is the limit it costs about a fifth: a
    # delta's time-to-fleet was 1.17 s against 0.99. See journal/security.md.
    keys_dir: Folder | None = None
    # Without keys, nodes listen only on loopback, unless this says that the network is trusted.
    # That saves the keys, and the fifth that TLS costs. It is off because whoever can reach a node
    # could then read and replace the weights. Turn it on only for a trial on a closed network. See
    # journal/security.md.
    allow_plaintext: bool = False
    # The user that workers run as, by name or number. `attach` believes a worker of this user's, of
    # the reader's own or of root's, and no other.
    worker_user: str | int = "weightrelay"


class BucketSettings(_Section, frozen=True):
    # s3://NAME or s3://NAME/PREFIX. The cluster's own name is added to it.
    url: Annotated[str, msgspec.Meta(pattern=r"^s3://[a-z0-9][a-z0-9.-]+(/[\w.=-]+)*/?\Z")]
    # For a server that isn't Amazon's. Credentials come from the stores' environment.
    endpoint: Annotated[str, msgspec.Meta(pattern=r"^https?://[^\s@]+\Z")] | None = None
    region: Name | None = None
    # Whether `endpoint` has the bucket's name in its host, for a server that takes it in no path.
    virtual_hosted: bool | None = None

    @property
    def place(self) -> str:
        return f"{self.url} at {self.endpoint}" if self.endpoint else self.url

    @property
    def is_plaintext(self) -> bool:
        return urlsplit(self.endpoint or "").scheme == "http"


class EngineSettings(_Section, frozen=True):
    # vllm, sglang, transformers, standin, or `module:function` for an engine of your own.
    kind: str
    # What clients call the model.
    model: str = "policy"
    # A load that takes longer has failed. The first may have to start a server.
    load_timeout_s: Seconds = 600.0
    # How long a new request waits for a swap, or for its minimum version, before it is refused.
    wait_s: Seconds = 30.0
    # The most requests that run or wait at once.
    max_requests: Count = 4096
    # With it a rollout that names no version gets a 400, so no router can lose a bound unnoticed.
    # It is off because such requests are ordinary. Set it behind a router that drops fields, as
    # sglang-router does. See journal/routers.md.
    require_version: bool = False
    # With it, programs may `attach` to a worker beside an engine that has its own copy, such as
    # vLLM. It is off because the worker then needs twice the model's memory and not 1.15 times, and
    # the engine gets full loads and no patches. See journal/one-copy.md.
    allow_attach: bool = False
    # The kind's own settings,
    options: dict[str, Any] = {}
    # and those that differ for one worker, by its name.
    worker_options: dict[Name, dict[str, Any]] = {}
    # For a host with several engines, the options in which each differs, such as its `devices`.
    servers: Annotated[list[dict[str, Any]], msgspec.Meta(max_length=64)] = []

    def options_of(self, worker: str) -> list[dict[str, Any]]:
        """Returns the options of each of this worker's engines. A server's table, such as its
        `environment`, is added to the common one."""
        common = self.options | self.worker_options.get(worker, {})
        if not self.servers:
            return [common]
        servers = common.pop("servers", self.servers)
        if not (isinstance(servers, list) and all(isinstance(it, dict) for it in servers)):
            raise BadConfig(f"give {worker}'s servers as a list of tables, like engine.servers")
        return [_overlaid(common, it) for it in servers or [{}]]


def _overlaid(common: dict[str, Any], own: dict[str, Any]) -> dict[str, Any]:
    tables = (it for it in own if isinstance(own[it], dict) and isinstance(common.get(it), dict))
    return common | own | {it: common[it] | own[it] for it in tables}


class RegionSettings(_Section, frozen=True):
    # A stock sglang-router or vllm-router, which gives the region one address for rollouts. Workers
    # list themselves there. It is off because you must run it, and it speaks plain HTTP to them.
    # Set it if clients can't reach each worker, or need one address. See journal/routers.md.
    router: Annotated[str, msgspec.Meta(pattern=r"^https?://[^\s@/?#]+/?\Z")] | None = None
    # The arguments with which `ssh` logs in at the router's host, for workers with no inbound port.
    tunnel: Annotated[str, msgspec.Meta(pattern=r"^[^\x00]*\S\Z")] | None = None
    # Where workers take rollouts without TLS. With a `router` the default is any free port.
    plain_port: Annotated[int, msgspec.Meta(gt=0, lt=65536)] | None = None
    # With a count, `status` and `wait` judge the region by it, and silent workers leave the list.
    # It is off because a silent worker may be cut off and stale, which would then go unreported.
    # Set it where hosts are preempted and come back under new names. See journal/preemption.md.
    expected_workers: Annotated[int, msgspec.Meta(ge=0)] | None = None
    forget_after_s: Seconds | None = None

    @property
    def silence_limit_s(self) -> float:
        """How long a silent worker stays on the list."""
        return math.inf if self.expected_workers is None else self.forget_after_s or _FORGET_AFTER_S

    def check(self, has_engine: bool, lease_s: float) -> None:
        if self.forget_after_s and self.expected_workers is None:
            raise BadConfig("forget_after_s needs expected_workers, or a loss would go unnoticed")
        if self.silence_limit_s < 2 * lease_s:
            raise BadConfig("set forget_after_s to at least twice lease_s")
        if self.router and not has_engine:
            raise BadConfig("a router needs an [engine]")
        if self.router and urlsplit(self.router).port == 0:  # Its ValueError names a bad port.
            raise BadConfig(f"the port of {self.router} is out of range")
        if self.tunnel and not (self.router or "").startswith("http://"):
            raise BadConfig('a tunnel needs router = "http://HOST:PORT"')
        shlex.split(self.tunnel or "")  # Its ValueError names an open quote.


class Node(_Section, frozen=True, kw_only=True):
    name: Name
    address: Address  # where others reach it
    listen: Address | None = None  # where it binds, if that differs
    data_dir: Folder | None = None  # by default NAME, in `data_root`


class StoreNode(Node, frozen=True, kw_only=True):
    # Copies count as two only on different machines. By default, the address's host.
    # Stores that each have one are believed to be apart even under one kernel, as in a trial.
    machine: str | None = None
    # What may fail and take this store with it: its hypervisor, its rack or its zone. Stores with
    # the same one count as one copy. The key is `failure_domain`. See journal/failure-domains.md.
    domain: Annotated[str, msgspec.Meta(min_length=1)] | None = msgspec.field(
        default=None, name="failure_domain"
    )

    @property
    def machine_name(self) -> str:
        return self.machine or split_address(self.address)[0]

    @property
    def failure_domain(self) -> str:
        return self.domain or self.machine_name


class RegionNode(Node, frozen=True, kw_only=True):
    region: Name


class WorkerNode(RegionNode, frozen=True, kw_only=True):
    # Hosts that serve one copy of the model between them name the same replica. Each holds
    replica: Name | None = None
    # either a pipeline stage, "I/N",
    part: str | None = None
    # or the tensors whose names contain a match of this regular expression.
    tensors: str | None = None

    @property
    def model_part(self) -> Part:
        if self.tensors is not None:
            return Part.by_name(self.tensors)
        return WHOLE if self.part is None else Part.by_layer(self.part)

    def check(self) -> None:
        try:
            if (self.part is not None) + (self.tensors is not None) != (self.replica is not None):
                raise BadConfig(
                    "give its `replica` and either `part` or `tensors`, or none of them"
                )
            _ = self.model_part
        except BadConfig as error:
            raise BadConfig(f"worker {self.name!r}: {error}") from None


class ConfigFile(_Section, frozen=True):
    """Where the configuration was read from, and a checksum of what was there."""

    path: str
    checksum: int

    @classmethod
    def of(cls, path: Path, text: str) -> "ConfigFile":
        return cls(str(path.absolute()), zlib.crc32(text.encode()))


class Cluster(_Section, frozen=True, kw_only=True):
    cluster: Name  # Unique to this cluster: nodes refuse a log that has another name.
    # Random, from `init`. It tells this cluster from another that was given the same name.
    id: Name | None = None
    etcd: list[Address]
    # With it `weightrelay run` starts no etcd, which saves three servers if you have them already.
    # It is off because you must then guard that etcd against empty disks yourself. Set it for an
    # etcd that you run. See journal/one-command.md.
    own_etcd: bool = False
    # Where a worker that isn't listed listens, unless its --address has a port.
    worker_port: Annotated[int, msgspec.Meta(gt=0, lt=65536)] = PORTS["worker"]
    settings: Settings = Settings()
    security: Security = Security()
    # With one, each worker runs a gateway in front of it, which loads each version and tags each
    # rollout. That adds 0.9 ms to a short stream, and 2 ms to a short whole reply, at the median.
    # It is off because only you know your engine. Set it unless your own code reads the weights
    # with `attach`. See journal/gateway.md.
    engine: EngineSettings | None = None
    # With one, the stores' disks are only caches, and versions outlive the loss of them all. It is
    # off because it needs credentials, and because publishing then stops while the bucket is down.
    # A bucket next door cost 0.16 s (4.5%) of time-to-fleet, and a cloud's was not measured. Set it
    # if you trust a bucket more than the stores' disks. See journal/bucket.md.
    bucket: BucketSettings | None = None
    regions: dict[Name, RegionSettings] = {}
    stores: list[StoreNode]
    relays: list[RegionNode] = []
    workers: list[WorkerNode] = []
    # Where browsers and Prometheus reach `weightrelay monitor`, which gives a page of the fleet
    # (a gain that was not measured). It is off because it is one more process, with the operator's
    # keys. Set it for any fleet that people watch. See journal/page.md.
    monitor: Address | None = None
    # Relative paths start here. By default, the folder that holds the configuration.
    root_dir: Folder = "."
    data_root: Folder = "data"
    source: ConfigFile | None = None  # Set by `load_cluster`, for nodes to see when members change.

    @property
    def members(self) -> list[str]:
        """The addresses of all but the workers, who needn't be listed."""
        return [*self.etcd, *(node.address for node in (*self.stores, *self.relays))]

    def may_be(self, name: str, id: str | None) -> bool:
        """Returns False if this name or id proves another cluster. An older file has no id."""
        return name == self.cluster and (id == self.id or None in (id, self.id))

    @property
    def members_tag(self) -> int:
        """Nodes report it, to show whether an edited file has reached them."""
        stores = [(it.name, it.address, it.failure_domain) for it in self.stores]
        relays = [(it.name, it.address, it.region) for it in self.relays]
        return zlib.crc32(msgspec.json.encode([self.etcd, stores, relays]))

    @property
    def keys_dir(self) -> Path | None:
        return self.path_of(self.security.keys_dir) if self.security.keys_dir else None

    def relays_of(self, region: str) -> list[RegionNode]:
        return [relay for relay in self.relays if relay.region == region]

    def region(self, name: str) -> RegionSettings:
        return self.regions.get(name, RegionSettings())

    def path_of(self, setting: str) -> Path:
        return _path_from(Path(self.root_dir), setting)

    def data_dir(self, node: Node) -> Path:
        return self.path_of(node.data_dir or f"{self.data_root}/{node.name}")

    def shm_dir(self, worker_name: str) -> Path:
        """Holds a worker's two buffers and the socket that readers attach to."""
        folder = f"weightrelay-{self.cluster}-{worker_name}"
        return self.path_of(self.settings.shm_dir) / folder

    def to_toml(self) -> str:
        return tomli_w.dumps(msgspec.to_builtins(msgspec.structs.replace(self, source=None)))


def load_cluster(path: str | Path, data_root: Path | None = None) -> Cluster:
    path = Path(path)
    text = read_config(path)
    source = ConfigFile.of(path, text) if path.is_file() else None  # A pipe can be read only once.
    cluster = parse_cluster(text, path)
    root = str(_path_from(Path(), str(data_root)).absolute()) if data_root else cluster.data_root
    return msgspec.structs.replace(cluster, source=source, data_root=root)


def read_config(path: Path) -> str:
    try:
        return path.read_text("utf-8-sig", errors="replace")
    except OSError as error:
        raise BadConfig(f"can't read {path}: {error.strerror}; check the path") from None


def parse_cluster(text: str, path: Path) -> Cluster:
    try:
        cluster = msgspec.convert(tomllib.loads(text), Cluster)
        _check(cluster)
    except (ValueError, RecursionError, msgspec.ValidationError, BadConfig) as error:
        raise BadConfig(f"fix {path}: {error}") from None
    root = _path_from(path.absolute().parent, cluster.root_dir)
    return msgspec.structs.replace(cluster, root_dir=str(root))


def _path_from(start: Path, path: str) -> Path:
    """A leading ~ is the home. Data in a folder that is really named so must not be left behind."""
    literal, expanded = start / path, start / os.path.expanduser(path)  # noqa: PTH111
    if expanded != literal and os.path.lexists(literal):
        raise BadConfig(f"{path} means {expanded}: move the folder {literal.absolute()} there")
    return expanded


NodeT = TypeVar("NodeT", bound=Node)
RegionNodeT = TypeVar("RegionNodeT", bound=RegionNode)


def find_node(nodes: list[NodeT], name: str) -> NodeT:
    for node in nodes:
        if node.name == name:
            return node
    known = ", ".join(node.name for node in nodes[:6]) or "none"
    raise BadConfig(f"the configuration has no {name!r} in that role: use one of its own ({known})")


def addresses_of(nodes: Sequence[Node], but: Node | None = None) -> list[str]:
    return [node.address for node in nodes if but is None or node.name != but.name]


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _check(cluster: Cluster) -> None:
    nodes: list[Node] = [*cluster.stores, *cluster.relays, *cluster.workers]
    if not cluster.etcd:
        raise BadConfig("list the members of etcd")
    for one, other in combinations(cluster.stores, 2):
        if one.machine_name == other.machine_name and one.domain != other.domain:
            raise BadConfig(
                f"{one.name} and {other.name} are both on {one.machine_name}: give them the same"
                " failure_domain"
            )
    if len({store.failure_domain for store in cluster.stores}) < 2:
        raise BadConfig(
            "too few stores: list at least two, on different machines and in different failure"
            " domains"
        )
    if len(cluster.stores) > 3:
        raise BadConfig(
            "too many stores: list at most three, so that any two include one of the two"
            " that hold a version"
        )
    for name, count in Counter(node.name for node in nodes).items():
        if count > 1:
            raise BadConfig(f"give each node its own name: {count} are called {name!r}")
    for address in [
        *cluster.etcd,
        *filter(None, [cluster.monitor]),
        *(a for node in nodes for a in (node.address, node.listen) if a),
    ]:
        if not 0 < split_address(address)[1] < 65536:
            raise BadConfig(f"the port of {address} is out of range")
        if address.startswith("["):
            ipaddress.IPv6Address(split_address(address)[0])  # Its ValueError names the host.
    if cluster.bucket and cluster.bucket.is_plaintext and not cluster.security.allow_plaintext:
        host = urlsplit(cluster.bucket.endpoint or "").hostname or ""
        if not is_loopback(host):
            raise BadConfig(f"reach the bucket at {host} by https, or set allow_plaintext = true")
    for region in cluster.settings.link_limit_mbit_per_s:
        if not cluster.relays_of(region):
            raise BadConfig(f"link_limit_mbit_per_s names {region!r}, but no relay is there")
    for region, settings in cluster.regions.items():
        try:
            if not cluster.relays_of(region):
                raise BadConfig("no relay is there")
            settings.check(has_engine=cluster.engine is not None, lease_s=cluster.settings.lease_s)
        except (BadConfig, ValueError) as error:
            raise BadConfig(f"[regions.{region}]: {error}") from None
    for name in cluster.engine.worker_options if cluster.engine else ():
        if all(worker.name != name for worker in cluster.workers):
            raise BadConfig(f"engine.worker_options names {name!r}, which is no worker")
    firsts: dict[tuple[str, str | None], WorkerNode] = {}
    for worker in cluster.workers:
        worker.check()
        first = firsts.setdefault((worker.region, worker.replica), worker)
        if not worker.model_part.goes_with(first.model_part):
            raise BadConfig(
                f"{first.name!r} and {worker.name!r} split {worker.replica!r} differently: give"
                " both `tensors`, or both a `part` with the same N"
            )
    split = ((it.region, it.replica, it.model_part) for it in cluster.workers if it.replica)
    for (_, replica, part), count in Counter(split).items():
        if count > 1:
            raise BadConfig(f"{count} hosts of {replica!r} have part {part}: leave spares unlisted")
    for region in {worker.region for worker in cluster.workers}:
        if not cluster.relays_of(region):
            raise BadConfig(f"add a relay to region {region!r}, which has workers")
