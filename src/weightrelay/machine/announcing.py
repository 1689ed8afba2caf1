"""Tells a region's relays that a worker is on its way, or no longer is.

One that fails as it starts never reaches them itself, and its last goodbye would have `status` and
`wait` take it for retired.
"""

import asyncio
import contextlib
import threading

from weightrelay.config import Cluster, WorkerNode
from weightrelay.errors import WeightRelayError
from weightrelay.machine.probe import Probe
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.reports import MAX_TEXT, RESTARTING, Condition

_TIMEOUT_S = 5.0


def announce(cluster: Cluster, node: WorkerNode, reason: str | None = None) -> None:
    """It returns at once. If the worker gets there first, its next report puts things right."""
    _tell_relays(cluster, node, RESTARTING, reason)


def say_failed(cluster: Cluster, node: WorkerNode, reason: str | None) -> None:
    """Reports a worker that `run` can't so much as start, even if its port is taken.

    Its port may be taken by an earlier process of the same worker, which runs on. A goodbye would
    end that one's lease if it is a first host, so the relays are then left to judge.
    """
    may_run = Probe(node.listen or node.address).listens()
    for telling in _tell_relays(cluster, node, RESTARTING, reason, may_run=may_run):
        telling.join(_TIMEOUT_S)


def say_why(cluster: Cluster, node: WorkerNode, reason: str) -> None:
    """Gives `status` the error that ends this worker's process. It ends no lease, since the error
    may be that the same worker is running already."""
    for telling in _tell_relays(cluster, node, RESTARTING, reason, may_run=True):
        telling.join(_TIMEOUT_S)


def say_goodbye(cluster: Cluster, node: WorkerNode) -> None:
    """For one that was stopped for good before it got going."""
    for telling in _tell_relays(cluster, node, "stopped"):
        telling.join(_TIMEOUT_S)


def _tell_relays(
    cluster: Cluster,
    node: WorkerNode,
    state: str,
    reason: str | None = None,
    *,
    may_run: bool = False,
) -> list[threading.Thread]:
    path = f"/goodbye?address={node.address}" + "&may_run" * may_run
    reason = reason and reason[:MAX_TEXT].encode(errors="replace").decode()
    condition = Condition(node.name, 0, None, state, reason, False, 0, cluster.members_tag)

    async def tell(relay: str) -> None:
        with contextlib.suppress(WeightRelayError):
            async with Client(cluster, Keyring(cluster, Role.WORKER, node.replica)) as client:
                body = messages.encode(condition)
                await client.request(relay, "POST", path, body, timeout_s=_TIMEOUT_S)

    threads = [
        threading.Thread(target=asyncio.run, args=[tell(relay.address)], daemon=True)
        for relay in cluster.relays_of(node.region)
    ]
    for thread in threads:
        thread.start()
    return threads
