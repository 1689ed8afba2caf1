"""Which checks a role's host gets, and in what order."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Iterator
from typing import NamedTuple

from rich.filesize import decimal

from weightrelay.config import Cluster, Node, RegionNode, StoreNode, WorkerNode
from weightrelay.doctor import etcd, host, network, router, start
from weightrelay.doctor.findings import Finding
from weightrelay.doctor.keys import check_keys
from weightrelay.errors import BadConfig, BadLog, Corrupt, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.hedging import Sources
from weightrelay.net.keyring import SIGNERS, Keyring, Role
from weightrelay.weights.parts import WHOLE, Selection
from weightrelay.worker.room import footprint_bytes, has_single_buffer

_DELTA_SHARE = 0.011  # of the model, with 3% of its elements changed
_HEAD_TIMEOUT_S = 20.0


class _Model(NamedTuple):
    size_bytes: int = 0
    delta_bytes: int = 0
    buffer_bytes: int = 0  # what one of a worker's buffers takes


class Doctor:
    """`node` is None for the trainer. Without `size_bytes`, the model is taken to be the head."""

    def __init__(
        self,
        cluster: Cluster,
        role: Role,
        node: Node | None,
        size_bytes: int,
        find_engine: start.FindEngine,
    ) -> None:
        self._find_engine = find_engine
        self._cluster, self._role, self._node = cluster, role, node
        self._part = node.model_part if isinstance(node, WorkerNode) else WHOLE
        size_bytes //= self._part.count  # Without a layout, stages are taken to be equal.
        self._model = _Model(size_bytes, int(_DELTA_SHARE * size_bytes), size_bytes)

    async def examine(self) -> AsyncIterator[Finding]:
        for finding in check_keys(self._cluster, self._role):
            yield finding
        try:
            keys = Keyring(self._cluster, self._role)
        except BadConfig:
            yield Finding("network", "warn", "not checked", "fix the keys, and run this again")
        else:
            async with Client(self._cluster, keys) as client:
                async for finding in self._examine_network(client):
                    yield finding
        for finding in self._examine_host():
            yield finding
        if self._node:
            yield start.check_start(self._cluster, self._node)
        if isinstance(self._node, WorkerNode) and self._cluster.region(self._node.region).router:
            yield await router.check_router(self._cluster, self._node.region)
        if isinstance(self._node, WorkerNode) and self._cluster.engine:
            yield await start.check_engine(self._cluster, self._node, self._find_engine)

    async def _examine_network(self, client: Client) -> AsyncIterator[Finding]:
        cluster, node = self._cluster, self._node
        if node:
            yield await network.check_address(cluster, client, node)
        relays = cluster.relays_of(node.region) if isinstance(node, RegionNode) else []
        sources: list[Node] = [*relays] if self._role is Role.WORKER else [*cluster.stores]
        peers = [peer for peer in dict.fromkeys([*sources, *relays]) if peer != node]
        members = cluster.etcd if self._role in SIGNERS else []
        findings, of_members = await asyncio.gather(
            asyncio.gather(*(network.check_peer(client, peer) for peer in peers)),
            asyncio.gather(*(etcd.check_member(client, member) for member in members)),
        )
        of_voters = await etcd.check_voters(client) if members else []
        for finding in itertools.chain(findings, *of_members, of_voters):
            yield finding
        if cluster.bucket and self._role is Role.STORE:
            yield await network.check_bucket(cluster)
        answered = {finding.subject for finding in findings if finding.verdict != "fail"}
        sources = [source for source in sources if source.name in answered]
        if not self._model.size_bytes:
            yield await self._find_model(client, sources)
        if isinstance(node, WorkerNode):
            for finding in await network.check_inbound(client, node, self._model.delta_bytes):
                yield finding
        if sources:
            yield await network.check_speed(
                cluster, client, sources[0], node, self._model.delta_bytes
            )

    async def _find_model(self, client: Client, sources: list[Node]) -> Finding:
        advice = "give the model's size, as in --size 140GB, to have room and speed judged"
        addresses = Sources(client, lambda _: [source.address for source in sources])
        try:
            async with asyncio.timeout(_HEAD_TIMEOUT_S):
                head = await network.read_head(self._cluster, client, addresses)
        except (BadLog, Corrupt) as error:
            advice = "copy cluster.toml and keys/trust from a host of the running cluster"
            return Finding("model", "fail", f"can't trust the head: {error}", advice)
        except (WeightRelayError, TimeoutError) as error:
            return Finding("model", "warn", f"can't read the head: {error}", advice)
        if head is None:
            return Finding("model", "warn", "nothing is published yet", advice)
        size_bytes = head.layout.size_bytes
        part_bytes = sum(tensor.size_bytes for tensor in self._part.tensors(head.layout))
        delta_share = head.size_bytes / max(size_bytes, 1) if head.base else _DELTA_SHARE
        buffer_bytes = footprint_bytes(Selection(self._part, head.layout).layout)
        self._model = _Model(part_bytes, round(delta_share * part_bytes), buffer_bytes)
        text = f"version {head.version} is {decimal(size_bytes)}"
        text += f", and this host's part {decimal(part_bytes)}" * (self._part != WHOLE)
        return Finding("model", "ok", text)

    def _examine_host(self) -> Iterator[Finding]:
        role, node, size_bytes = self._role, self._node, self._model.size_bytes
        if isinstance(node, WorkerNode):
            buffer_bytes = self._model.buffer_bytes
            folder, is_single = self._cluster.shm_dir(node.name), has_single_buffer(self._cluster)
            yield host.check_memory(role, buffer_bytes, folder, is_single=is_single)
            yield host.check_shared_memory(self._cluster, node.name, buffer_bytes)
        else:
            yield host.check_memory(role, size_bytes, None)
        if node:
            yield host.check_disk(self._cluster, role, node, size_bytes)
        if isinstance(node, StoreNode):
            yield host.check_failure_domain(node)
        if node:
            engine = self._cluster.engine if role is Role.WORKER else None
            yield host.check_open_files(engine.max_requests if engine else 0)
        if role in (Role.STORE, Role.RELAY):
            yield host.check_tcp()
