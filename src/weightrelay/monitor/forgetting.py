"""Says goodbye for workers that died without one, which relays would otherwise report for good.

To a relay, a worker that has died looks like one that is cut off and still running.
"""

import asyncio

from weightrelay.config import Cluster
from weightrelay.errors import BadConfig, Unavailable, WeightRelayError
from weightrelay.monitor.collector import StatusCollector
from weightrelay.monitor.fleet import WorkerReport
from weightrelay.monitor.questions import TIMEOUT_S
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol import messages

_NAMES_AT_ONCE = 2000  # which fit in a small request, however long each is


async def forget(cluster: Cluster, names: list[str] | None) -> list[str]:
    """With no names, every worker that may be forgotten. Returns their names."""
    async with Client(cluster, Keyring(cluster, Role.OPERATOR)) as client:
        found = await StatusCollector(cluster, client, is_thorough=True).collect()
        gone = _choose(cluster, found.workers, names)
        for region in sorted({str(worker.region) for worker in gone}):
            own = [worker.name for worker in gone if worker.region == region]
            for start in range(0, len(own), _NAMES_AT_ONCE):
                await _tell(client, region, own[start : start + _NAMES_AT_ONCE])
    return [worker.name for worker in gone]


def _choose(
    cluster: Cluster, workers: list[WorkerReport], names: list[str] | None
) -> list[WorkerReport]:
    listed = {worker.name for worker in cluster.workers}
    gone = [it for it in workers if it.state == "unreachable" and it.name not in listed]
    if names is None:
        return gone
    for name in set(names) - {it.name for it in gone}:
        if name in listed:
            raise BadConfig(f"{name} is listed in cluster.toml: take it out of that first")
        if any(worker.name == name for worker in workers):
            raise BadConfig(f"{name} is not unreachable: stop it, and it will say goodbye")
        raise BadConfig(f"no relay knows of {name}: see `weightrelay status --all`")
    return [it for it in gone if it.name in names]


async def _tell(client: Client, region: str, names: list[str]) -> None:
    """One relay is enough, since the others copy its rows."""

    async def tell(relay: str) -> WeightRelayError | None:
        try:
            body = messages.encode(names)
            await client.request(relay, "POST", "/forget", body, timeout_s=TIMEOUT_S)
        except WeightRelayError as error:
            return error
        return None

    errors = await asyncio.gather(*(tell(it.address) for it in client.cluster.relays_of(region)))
    if all(errors):
        raise Unavailable(f"no relay of {region} answers: start one ({errors[0]})")
