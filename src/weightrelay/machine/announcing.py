"""Tells a region's relays that a worker is on its way, or no longer is.

One that fails as it starts never reaches them itself, and its last goodbye would have `status` and
`wait` take it for retired.
"""

import asyncio
import contextlib
import threading

from weightrelay.config import Cluster, WorkerNode
from weightrelay.errors import WeightRelayError
from weightrelay.local.probe import Probe
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages
from weightrelay.protocol.reports import RESTARTING, Condition

_TIMEOUT_S = 5.0


def announce(cluster: Cluster, node: WorkerNode) -> None:
    """It returns at once. If the worker gets there first, its next report puts things right."""
    _tell_relays(cluster, node, RESTARTING)


def say_failed(cluster: Cluster, node: WorkerNode) -> None:
    """For one that `run` can't so much as start, even if its port is taken.

    That may be by the worker itself, whose options this `run` may not have been given. A goodbye
    would end its lease if it is a first host, so the relays are then left to judge.
    """
    may_run = Probe(node.listen or node.address).listens()
    for telling in _tell_relays(cluster, node, RESTARTING, may_run=may_run):
        telling.join(_TIMEOUT_S)


def say_goodbye(cluster: Cluster, node: WorkerNode) -> None:
    """For one that was stopped for good before it got going."""
    for telling in _tell_relays(cluster, node, "stopped"):
        telling.join(_TIMEOUT_S)


def _tell_relays(
    cluster: Cluster, node: WorkerNode, state: str, *, may_run: bool = False
) -> list[threading.Thread]:
    path = f"/goodbye?address={node.address}" + "&may_run" * may_run
    condition = Condition(node.name, 0, None, state, None, False, 0, cluster.members_tag)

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
