"""Trainers that keep versions, let them go and prune, while they publish."""

import asyncio
import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import cast

from tests.simulation.fleet import STORES, Shape
from tests.simulation.roles import RealFleet
from tests.simulation.world import World
from weightrelay.codec.piece import Attempt, fresh_places
from weightrelay.config import Cluster
from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol.log import Chain
from weightrelay.runtime.retries import retry
from weightrelay.storage.chain import find_kept
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.keeping import Keeper
from weightrelay.storage.rebuild import Rebuilder
from weightrelay.storage.region import RegionRelays
from weightrelay.storage.stores import Stores

_REMOVE = "weightrelay.storage.disk.DiskBlobStore.remove"


def export_trouble(fleet: RealFleet, version: int, region: str | None = None) -> str | None:
    """Why the stores, or a region's relays, don't give the bits that the trainer passed."""
    troubles: list[str | None] = []

    async def rebuild(stores: Stores | RegionRelays) -> bool:
        state = await stores.read_head()
        target, route = await find_kept(stores.supply, state, version, stores.supply.committed)
        bits, out = fresh_places(target.layout.chunk_sizes_bytes)
        everything = range(target.layout.chunk_count)
        await Rebuilder(stores.supply, ThreadPoolExecutor(1)).make(route, target, everything, out)
        tensors = {it.tensor.name: bytes(bits[it.in_data]) for it in target.layout.chunks}
        # A restore may have built on a version that was whole, and never committed.
        entry = fleet.ledger._committed.get(version, target.entry)
        return tensors == fleet.ledger.bits[fleet.ledger._draw(entry)]

    async def export(cluster: Cluster) -> None:
        client = Client(cluster, fleet._keys("worker" if region else "trainer"))
        stores = RegionRelays(client, region) if region else Stores(cluster, client)
        try:
            is_exact = await retry(lambda: rebuild(stores), 60)
        except WeightRelayError as error:
            troubles.append(str(error))
        else:
            troubles.append(None if is_exact else "it has other bits")

    fleet.operate(export)
    return troubles[0]


class Keeping(RealFleet):
    def __init__(self, world: World, shape: Shape, root: Path) -> None:
        super().__init__(world, shape, root)
        self.ledger.kept_versions = 1
        self._promised: dict[int, tuple[Chain, float]] = {}  # each with when it was asked for
        self._let_go: set[int] = set()  # or tried to, which may take effect at any later time

    def check_promised(self) -> None:
        for version in () if self.world.violation else list(self._promised):
            trouble = export_trouble(self, version)
            self.world.require(not trouble, f"1: the kept version {version} is lost: {trouble}")
            self.ledger.counts["old keeps exported"] += version < self.ledger.state.oldest_kept

    def _stand_ins(self) -> dict[str, object]:
        stand_ins = super()._stand_ins()
        remove = cast(Callable[[DiskBlobStore, Attempt], None], stand_ins[_REMOVE])

        def watched_remove(blobs: DiskBlobStore, attempt: Attempt) -> None:
            remove(blobs, attempt)
            if self.world.current.name in STORES:
                for keep, asked_s in self._promised.values():
                    steps = self.ledger.steps_of(keep)
                    own = [step for step in steps if step.manifest.attempt == attempt]
                    self.ledger._check_copies(own, asked_s)

        return stand_ins | {_REMOVE: watched_remove}

    async def _train(self, cluster: Cluster, client: Client) -> None:
        for _ in range(2):  # They race with each other, too.
            self._spawn(self._meddle(cluster, client))
        await super()._train(cluster, client)

    async def _meddle(self, cluster: Cluster, client: Client) -> None:
        keeper, stores = Keeper(cluster, client), Stores(cluster, client)
        while self.publishing:
            with contextlib.suppress(WeightRelayError):
                if (chance := self.rng.random()) < 0.6:
                    await self._keep_one(keeper)
                elif chance < 0.8:
                    await stores.prune(1)
                elif versions := self.ledger.state.keep_versions:
                    self._let_go.add(version := self.rng.choice(versions))
                    self._promised.pop(version, None)
                    await keeper.let_go(version)
            await asyncio.sleep(self.shape.lease_s * self.rng.random())

    async def _keep_one(self, keeper: Keeper) -> None:
        state, asked_s = self.ledger.state, self.world.now_s
        keep = await keeper.keep(version := self.rng.choice((state.oldest_kept, state.version)))
        self.ledger.counts["keeps"] += 1
        if version not in self._let_go:
            self._promised.setdefault(version, (keep, asked_s))
            self.ledger._check_copies(self.ledger.steps_of(keep), asked_s)
            count = sum(version in self.seen_by(store).keep_versions for store in STORES)
            due = 1 if self.ledger.disk_harmed_s >= asked_s else 2
            self.world.require(count >= due, f"1: {count} stores have saved a keep that returned")
