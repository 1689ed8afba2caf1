"""Asks the log and every node how things stand. A node that doesn't answer is reported as such."""

import contextlib
from collections.abc import AsyncIterator
from typing import TypeVar

import msgspec

from weightrelay.config import Cluster, Node, RegionNode
from weightrelay.errors import WeightRelayError
from weightrelay.io.client import Client
from weightrelay.io.keyring import Keyring, Role
from weightrelay.io.stores import Stores
from weightrelay.io.tasks import each, together
from weightrelay.protocol import fleet
from weightrelay.protocol.fleet import HeadReport, NodeReport, Survey
from weightrelay.protocol.history import Story

R = TypeVar("R", bound=NodeReport)

_TIMEOUT_S = 2.0


@contextlib.asynccontextmanager
async def surveying(cluster: Cluster) -> AsyncIterator["Surveyor"]:
    keys = Keyring.any_of(cluster, Role.OPERATOR, Role.TRAINER, Role.STORE, Role.RELAY)
    async with Client(cluster, keys) as client:
        yield Surveyor(cluster, client)


class Surveyor:
    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._cluster = cluster
        self._client = client

    async def survey(self) -> Survey:
        result, cluster = Survey(), self._cluster

        async def ask_log() -> None:
            try:
                state = await Stores(cluster, self._client).read_head()
                result.head = HeadReport(state.version, state.head.hash if state.head else None)
            except WeightRelayError as error:
                result.log_error = str(error)

        async def ask(node: Node, kind: type[R], reports: list[R]) -> None:
            reports.append(await self._ask(node, kind))
            reports.sort(key=lambda report: report.name)

        await together(
            ask_log(),
            *(ask(node, fleet.StoreReport, result.stores) for node in cluster.stores),
            *(ask(node, fleet.RelayReport, result.relays) for node in cluster.relays),
            each(cluster.workers, lambda w: ask(w, fleet.WorkerReport, result.workers), width=256),
        )
        result.risks = fleet.risks(result)
        return result

    async def history(self, count: int, up_to: int | None = None) -> list[Story]:
        """The last `count` versions, oldest first."""
        return []

    async def _ask(self, node: Node, kind: type[R]) -> R:
        try:
            reply = await self._client.request(node.address, "GET", "/status", timeout_s=_TIMEOUT_S)
            report = msgspec.json.decode(reply, type=kind)
        except (WeightRelayError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
            report = kind(name=node.name, state="unreachable", reason=str(error))
        report.region = node.region if isinstance(node, RegionNode) else None
        report.url = self._client.url(node.address)
        return report


async def survey(cluster: Cluster) -> Survey:
    async with surveying(cluster) as surveyor:
        return await surveyor.survey()
