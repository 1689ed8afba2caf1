"""Brings each piece into the region once.

For every piece, the region's relays stand in an order that they all agree on. A relay asks those
before it, which fetch on its behalf. If none of them can, it looks whether those after it already
hold the piece, and only then crosses the link. Waits point to the front of the order, so they can't
form a ring, and nobody has to be elected.

A sibling that looks healthy and doesn't deliver is given up on (`siblings.py`). That may be a
mistake. So a relay that has given up on all before it, and thus waits for none of them, lets them
wait for it instead, and the piece still crosses once. For the same reason, a relay that was taken
for dead is probed again before it is told that a piece isn't here.

Deltas and sent keyframes have lanes of their own, and the keyframes' stops while a delta is about.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterator

from weightrelay.codec.piece import Item, is_folded
from weightrelay.config import Cluster, RegionNode, addresses_of
from weightrelay.io.net.client import Client
from weightrelay.io.net.sources import Sources
from weightrelay.io.process import metrics
from weightrelay.io.process.clock import now_s
from weightrelay.protocol.patience import LinkRate, RightOfWay
from weightrelay.protocol.window import RateLimit
from weightrelay.relay.lane import Lane, Reservation
from weightrelay.relay.siblings import TICK_S, Siblings
from weightrelay.relay.traffic import Traffic


class Link:
    def __init__(
        self, cluster: Cluster, node: RegionNode, client: Client, is_due: Callable[[Item], bool]
    ) -> None:
        """`is_due` says whether the stores should have an item by now."""
        self._client = client
        self._is_due = is_due
        self._rate = LinkRate()
        yield_s = cluster.settings.cutoff_s
        self._right_of_way = RightOfWay(yield_s)
        self._siblings = Siblings(node, client, self._rate, yield_s, is_due)
        limit_mbit_per_s = cluster.settings.link_limit_mbit_per_s.get(node.region, math.inf)
        self._limit = RateLimit(limit_mbit_per_s * 1e6, len(self._siblings.relays))
        stores = Sources(client, lambda now: addresses_of(now.stores), cluster.relays.index(node))
        self._delta_lane = Lane(stores, self._limit)
        self._keyframe_lane = Lane(
            stores, self._limit, gives_way=lambda: self._right_of_way.is_taken(now_s())
        )
        self._taken_on: set[Item] = set()  # for which it no longer waits for those before it
        self._open_crossings = 0
        self._metered_at_s = 0.0
        self.traffic = Traffic()
        metrics.KEYFRAME_LANE_BYTES.set_function(self._keyframe_lane.arrived_bytes)

    async def watch_siblings(self) -> None:
        await asyncio.sleep(TICK_S)
        is_crossing = self._open_crossings > 0
        self._siblings.tick(is_crossing=is_crossing, has_deltas=self._right_of_way.open_deltas > 0)
        # Asking probes a suspect, so two that were cut apart find each other between versions.
        living = sum(not self._client.is_suspect(relay) for relay in self._siblings.relays)
        if is_crossing:  # A sibling that is merely slow may still be using its share.
            self._limit.relays = living

    async def fetch(self, item: Item, size_bytes: int, take: Callable[[bytearray], None]) -> None:
        siblings = self._siblings
        earlier, later = siblings.around(item)
        with self._in_right_of_way(item):
            for may_think_again in (True, False):
                if await siblings.get(earlier, item, size_bytes, take, held=False):
                    return
                given_up = [sibling for sibling in earlier if not siblings.trusts(sibling, item)]
                async with self._lane_of(item).reserve(item, size_bytes) as reservation:
                    # The queue can be long, and a sibling may have come back meanwhile.
                    if may_think_again and any(siblings.trusts(each, item) for each in given_up):
                        continue
                    self._taken_on.add(item)
                    try:
                        if not await siblings.get(later, item, size_bytes, take, held=True):
                            await self._cross(reservation, item, take)
                        return
                    finally:
                        self._taken_on.discard(item)

    async def take_back(self, sibling: str) -> None:
        """It will cross for whatever it is told is not held, so it must be trusted before that."""
        if sibling in self._siblings.relays:
            await self._client.reconsider(sibling)

    def fetches_alone(self, item: Item) -> bool:
        return item in self._taken_on or self._siblings.has_given_up_on_earlier(item)

    def _lane_of(self, item: Item) -> Lane:
        return self._keyframe_lane if is_folded(item) else self._delta_lane

    async def _cross(
        self, reservation: Reservation, item: Item, take: Callable[[bytearray], None]
    ) -> None:
        def count_and_take(data: bytearray) -> None:
            metrics.LINK_BYTES.labels("keyframe" if is_folded(item) else "version").inc(len(data))
            take(data)

        lane, is_early = self._lane_of(item), not self._is_due(item)
        await self._metered(item, lane.cross(reservation, item, count_and_take, is_early=is_early))

    async def _metered(self, item: Item, crossing: Awaitable[int]) -> None:
        if not self._open_crossings:
            self._metered_at_s = now_s()
        self._open_crossings += 1
        try:
            size_bytes = await crossing
            self._rate.add(size_bytes, now_s() - self._metered_at_s)
            self.traffic.add(item, size_bytes)
            self._metered_at_s = now_s()
        finally:
            self._open_crossings -= 1

    @contextlib.contextmanager
    def _in_right_of_way(self, item: Item) -> Iterator[None]:
        if is_folded(item):
            yield
            self._right_of_way.keyframe_moved(now_s())
            return
        self._right_of_way.begin_delta(now_s())
        try:
            yield
        finally:
            self._right_of_way.end_delta(now_s())
