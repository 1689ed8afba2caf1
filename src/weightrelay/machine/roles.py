"""What a machine's folder has it run, and the mistakes that are refused before anything starts."""

import errno
import re
import socket
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import Any

from weightrelay.config import Cluster, Node, WorkerNode, join_address, load_cluster, split_address
from weightrelay.doctor.etcd import judge_release
from weightrelay.errors import BadConfig
from weightrelay.machine.announcing import announce, say_goodbye
from weightrelay.machine.etcd import direct_environment, etcd_on_path
from weightrelay.machine.folders import host_of
from weightrelay.machine.membership import Membership, peer_address
from weightrelay.machine.probe import Probe
from weightrelay.machine.supervisor import Role
from weightrelay.net.transport import bind
from weightrelay.runtime.logging import logger
from weightrelay.worker.unlisted import find_worker

_GET_ETCD = "deploy/README.md says where to get one"
_DEBIAN_S_OWN_NAME = "127.0.1.1"


class _Elsewhere(BadConfig):
    """A host is not this machine."""


class _Unresolved(BadConfig):
    """A host may or may not be this machine."""


def servers(cluster: Cluster, config: Path, host: str) -> list[Role]:
    """The roles that the configuration lists at this host."""
    monitors = [Node(name="monitor", address=cluster.monitor)] if cluster.monitor else []
    listed: dict[str, Sequence[Node]] = {
        "store": cluster.stores,
        "relay": cluster.relays,
        "monitor": monitors,
    }
    nodes = {it: kind for kind in listed for it in listed[kind] if host_of(it.address) == host}
    members = [it for it in cluster.etcd if host_of(it) == host and not cluster.own_etcd]
    if not (nodes or members):
        raise BadConfig(f"{config} lists nothing at {host}")
    ip = _own_ip(next((host_of(node.listen) for node in nodes if node.listen), host))
    roles = [_member(cluster, config, address, ip) for address in members]
    for node, kind in nodes.items():
        named = [f"--name={node.name}", f"--data-root={cluster.data_root}"]
        roles.append(_node(config, kind, node, [] if kind == "monitor" else named))
    return roles


def workers(
    cluster: Cluster, config: Path, region: str, words: list[str], options: Mapping[str, Any]
) -> list[Role]:
    """Those that are listed at this machine, or else one that joins. `options` is `words`, parsed.

    Options that say which worker this is make it one, whatever is listed.
    """
    is_told = any(options.get(option) for option in ("name", "address", "version"))
    names, unresolved = ([], []) if is_told else _listed_here(cluster, region)
    part = {option: options[option] for option in ("replica", "part", "tensors")}
    words = [f"--region={region}", f"--data-root={cluster.data_root}", *words]
    nodes = [
        find_worker(cluster, name, region, options["address"], **part)
        for name in names or [options["name"]]
    ]
    if unresolved:
        doubt = f"{unresolved[0]} doesn't resolve, so the worker listed there may be this machine's"
        if not (nodes[0] in cluster.workers or options["replica"]):
            raise BadConfig(f"{doubt}: try again once it does, or give this worker's --name")
        logger.warning(doubt)
    roles = []
    for node in nodes:
        role = _node(config, "worker", node, [*words, f"--name={node.name}"] if names else words)
        roles.append(role if options.get("version") else _announced(role, config, node))
    return roles


def _announced(role: Role, config: Path, node: WorkerNode) -> Role:
    killed: str | None = None  # A worker that exits by itself gives the relays its own reason.

    def note_exit(code: int) -> None:
        nonlocal killed
        killed = f"it was killed by signal {-code}" if code < 0 else None

    def command() -> list[str]:
        announce(load_cluster(config), node, killed)
        return role.command()

    return replace(
        role,
        command=command,
        note_exit=note_exit,
        say_goodbye=lambda: say_goodbye(load_cluster(config), node),
    )


def check_ports(roles: Sequence[Role]) -> None:
    """Whatever listens there would answer for the role, and hide that it can't start."""
    with ExitStack() as stack:
        for role in roles:
            for address in role.addresses:
                try:
                    bind(address, stack)
                except BadConfig as error:
                    hint = ". For an etcd that you run, set own_etcd = true" * (role.kind == "etcd")
                    raise BadConfig(f"{role.name} {error}{hint}") from None


def _node(config: Path, verb: str, node: Node, options: list[str]) -> Role:
    command = [sys.executable, "-P", "-m", "weightrelay", verb, f"--config={config}", *options]
    address = node.listen or node.address
    return Role(node.name, verb, [address], lambda: command, Probe(address).listens)


def _member(cluster: Cluster, config: Path, address: str, ip: str) -> Role:
    name = re.sub(r"[^\w.-]+", "-", f"etcd-{address}")
    membership = Membership(config, address, ip, Path(cluster.data_root, name), _etcd_flags())
    ports = [split_address(it)[1] for it in (address, peer_address(address))]
    return Role(
        name,
        "etcd",
        [join_address(ip, port) for port in ports],
        membership.command,
        membership.has_started,
        direct_environment,
        membership.attend,
        membership.note_exit,
    )


def _etcd_flags() -> list[str]:
    prefix = "experimental-" if _checked_etcd_version().startswith(("3.4.", "3.5.")) else ""
    return [
        # At any lower level, a member whose peer is down buries the other roles' lines.
        "--log-level=error",
        # A machine with two addresses, or behind NAT, calls from one that no certificate names.
        # A peer still needs a certificate from etcd's own authority.
        f"--{prefix}peer-skip-client-san-verification",
    ]


def _listed_here(cluster: Cluster, region: str) -> tuple[list[str], list[str]]:
    """The names of the workers that are listed at this machine, and the hosts that may be it."""
    names, unresolved = [], []
    for worker in (it for it in cluster.workers if it.region == region):
        try:
            _own_ip(host := host_of(worker.address), is_bound=worker.listen is None)
        except _Unresolved:
            unresolved.append(host)
        except _Elsewhere:
            continue
        else:
            names.append(worker.name)
    return names, unresolved


def _own_ip(host: str, *, is_bound: bool = True) -> str:
    """Binding tells whether an address is this machine's, and sends nothing."""
    try:
        found = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    except OSError as error:
        raise _Unresolved(f"this folder is for {host}, which doesn't resolve: {error}") from None
    for family, *_, place in found:
        if is_bound and place[0] == _DEBIAN_S_OWN_NAME != host:
            raise BadConfig(f"{host} is {place[0]} here, which others can't reach: fix /etc/hosts")
        try:
            socket.create_server(place, family=family).close()
        except OSError as error:
            if error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT):
                raise
        else:
            return str(place[0])
    raise _Elsewhere(
        f"this folder is for {host}, and this machine doesn't have the address {found[0][4][0]}:"
        " run it there or, behind NAT, give that host's nodes a `listen` in cluster.toml"
    )


def _checked_etcd_version() -> str:
    if not (program := etcd_on_path()):
        raise BadConfig(f"etcd is not on PATH (the demo's won't do): {_GET_ETCD}")
    said = subprocess.run([program, "--version"], capture_output=True, text=True, check=False)
    if not (version := re.match(r"etcd Version: (\S+)", said.stdout)):
        raise BadConfig(f"{program} doesn't tell its version, so it is no etcd: {_GET_ETCD}")
    finding = judge_release(program, version[1])
    if finding.verdict == "fail":
        raise BadConfig(f"{finding.text}; {finding.advice}, and {_GET_ETCD}")
    if finding.verdict == "warn":
        logger.warning("%s; %s", finding.text, finding.advice)
    return version[1]
