"""This module works out the name and address of a worker that no configuration lists."""

import hashlib
import os
import socket
from typing import Any

import msgspec

from weightrelay.config import Cluster, WorkerNode, join_address, split_address
from weightrelay.errors import BadConfig
from weightrelay.runtime.logging import logger

NAME_VARIABLE = "WEIGHTRELAY_NAME"

_NAME_LENGTH = 40


def default_name() -> str:
    """Returns the host's name without its domain. A long name is shortened, and stays unique."""
    name = os.environ.get(NAME_VARIABLE) or socket.gethostname().partition(".")[0]
    if len(name) <= _NAME_LENGTH:
        return name
    return f"{name[: _NAME_LENGTH - 9]}-{hashlib.sha256(name.encode()).hexdigest()[:8]}"


def find_worker(
    cluster: Cluster,
    name: str | None,
    region: str | None,
    address: str | None,
    *,
    replica: str | None = None,
    part: str | None = None,
    tensors: str | None = None,
) -> WorkerNode:
    """Returns the worker as any configuration lists it, with the arguments as overrides."""
    name = name or default_name()
    listed = next((worker for worker in cluster.workers if worker.name == name), None)
    if listed and not address and region in (None, listed.region):
        fields = msgspec.structs.asdict(listed)
    else:
        fields = _place(cluster, name, region, address, listed)
    if listed:
        replica = replica or listed.replica
        if part is None and tensors is None:
            part, tensors = listed.part, listed.tensors
    fields |= {"replica": replica, "part": part, "tensors": tensors}
    try:
        node = msgspec.convert(fields, WorkerNode)
    except msgspec.ValidationError as error:
        raise BadConfig(f"fix --name or --address, or --replica: {error}") from None
    node.check()
    if listed:
        _warn_of_variables(listed, node)
    return node


def _warn_of_variables(listed: WorkerNode, node: WorkerNode) -> None:
    """Warns if an environment variable overrides the file, since the operator may not know."""
    for field in ("region", "address", "replica", "part", "tensors"):
        variable, value = f"WEIGHTRELAY_{field.upper()}", getattr(node, field)
        if os.environ.get(variable) and value != getattr(listed, field):
            text = "%s is set, and %s goes by the %s %s, which cluster.toml doesn't give it"
            logger.warning(text, variable, node.name, field, value)


def _place(
    cluster: Cluster, name: str, region: str | None, address: str | None, listed: WorkerNode | None
) -> dict[str, str | None]:
    if not (region := region or (listed.region if listed else None)):
        raise BadConfig(f"the configuration has no {name!r}: give --region to join without that")
    if not (relays := cluster.relays_of(region)):
        regions = ", ".join(dict.fromkeys(relay.region for relay in cluster.relays)) or "none"
        raise BadConfig(f"no relay is in region {region!r}: join one that has some ({regions})")
    host, port = _host_and_port(address or "", cluster.worker_port)
    host = host or _host_facing([relay.address for relay in relays])
    if any(node.name == name for node in (*cluster.stores, *cluster.relays)):
        raise BadConfig(f"a store or a relay is called {name!r}: give the worker another --name")
    return {"name": name, "region": region, "address": join_address(host, port)}


def _host_and_port(address: str, usual_port: int) -> tuple[str, int]:
    """Parses HOST:PORT, HOST or :PORT. Kubernetes gives an IPv6 host without brackets."""
    has_port = (address.count(":") == 1 or "]:" in address) and address.split(":")[-1].isdigit()
    host, port = split_address(address) if has_port else (address.strip("[]"), usual_port)
    if host in ("0.0.0.0", "::") or not 0 < port < 65536:
        raise BadConfig(f"other workers can't reach {address}: give --address as they know it")
    return host, port


def _host_facing(relays: list[str]) -> str:
    """Returns this host's address towards the relays. A UDP socket connects without sending."""
    for relay in relays:
        try:
            family, *_, place = socket.getaddrinfo(*split_address(relay))[0]
            with socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect(place)
                return str(probe.getsockname()[0])
        except OSError as error:
            trouble = f"{relay}: {error.strerror}"
    raise BadConfig(f"no way to a relay ({trouble}): check DNS and routes, or give --address")


def fix_at_version(
    cluster: Cluster, node: WorkerNode, version: int, engine_options: dict[str, Any]
) -> tuple[WorkerNode, dict[str, Any]]:
    """Returns a worker for one version, and its engine's options, apart from any live worker."""
    if node.replica:
        raise BadConfig("--version needs the whole model on one host, and can't be in a replica")
    port = split_address(node.address)[1]
    if port in {cluster.worker_port, *(split_address(it.address)[1] for it in cluster.workers)}:
        raise BadConfig(
            f"clients look for live workers on port {port}: with --version, give --address :PORT"
            " with another"
        )
    options = engine_options
    if engine := cluster.engine:
        options = engine.options | engine.worker_options.get(node.name, {}) | engine_options
        if engine.servers:  # This worker has one engine, and the live servers' devices are taken.
            options.pop("servers", None)
        live = [it for name in ("", *engine.worker_options) for it in engine.options_of(name)]
        if "url" in options and any(options["url"] == it.get("url") for it in live):
            raise BadConfig(
                f"the server at {options['url']} is a live worker's: with --version, start another"
                " and give --engine-option url=URL"
            )
    elif engine_options:
        raise BadConfig("--engine-option needs an [engine] in the configuration")
    name = f"{node.name}@{version}"  # No live worker's name has an @, so they share no folder.
    return WorkerNode(name=name, region=node.region, address=node.address), options
