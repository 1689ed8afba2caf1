"""Brings each piece into the region once.

A relay subscribes to every store, and to the other relays of its region. The relays that are up
divide each series between them, each requests only its own share over the link, and they copy the
rest from each other. They also announce what they have requested, so a relay that starts or wakes
up never crosses for a piece that another has taken on in its place.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import reduce
from operator import or_

from weightrelay.codec.piece import Item, is_compacted
from weightrelay.config import Cluster, RegionNode, addresses_of
from weightrelay.net.client import Client
from weightrelay.net.hedging import rotated
from weightrelay.protocol.announcements import ItemSet, Series
from weightrelay.protocol.scheduler import ACROSS_LINK, SERVER, TIMING, Scheduler, sibling_silence_s
from weightrelay.protocol.tracker import owned_by
from weightrelay.relay.traffic import Traffic
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.transfer.fetcher import Fetcher, Presence

# With the headers of TLS, TCP, IP and Ethernet, in packets of 1500 bytes.
_WIRE_BITS_PER_BYTE = 8 * 1.05
# About what one outstanding request to each store carries over a long link, at the real size.
_BITS_PER_S_PER_REQUEST = 100e6


class Link:
    def __init__(
        self,
        cluster: Cluster,
        node: RegionNode,
        client: Client,
        keep: Callable[[Item, bytearray, bool], Awaitable[None]],
    ) -> None:
        """`keep` is given each item that arrives, and whether it came over the link."""
        self._node, self._client, self._keep = node, client, keep
        limits_mbit_per_s = cluster.settings.link_limit_mbit_per_s
        self._limit_bits_per_s = limits_mbit_per_s.get(node.region, math.inf) * 1e6
        self._paid_until_s = -math.inf
        self._unshared = ItemSet()
        self._first_store = cluster.relays.index(node)  # So relays share the load among them.
        self.scheduler = Scheduler(self._owned)
        silence_s = sibling_silence_s(cluster.settings.lease_s)
        self.fetcher = Fetcher(
            client, self.scheduler, self._accept, sources_show_all=True, near_silence_s=silence_s
        )
        self.fetcher.on_stalled = _log_stall
        self.traffic = Traffic()
        self.count_followers: Callable[[], int] = lambda: 0  # the relays that know this one is up

    async def run(self) -> None:
        # Under a limit, a full queue of requests would arrive as one burst at the link's own rate.
        depth = min(1 + self._limit_bits_per_s / _BITS_PER_S_PER_REQUEST, ACROSS_LINK.depth)
        stores = ACROSS_LINK._replace(depth=int(depth))
        await gather_or_cancel(
            forever("check deadlines", self.fetcher.tick),
            self.fetcher.follow(lambda now: addresses_of(now.stores), stores),
            self.fetcher.follow(self._siblings, SERVER, heartbeat_s=TIMING.relay_heartbeat_s),
        )

    def redial_stores(self) -> None:
        self.fetcher.redial(addresses_of(self._client.cluster.stores))

    def place_standing_requests(self, series: Series, ranges: int) -> None:
        """Not under a limit, which is kept by holding requests back."""
        if ranges and self._limit_bits_per_s == math.inf:
            stores = rotated(addresses_of(self._client.cluster.stores), self._first_store)
            self.fetcher.place_standing_requests(series, ranges, stores)

    async def fetch_unshared(self, item: Item) -> None:
        """For an item that the other relays have no reason to want. Its usual owner would never
        bring it over the link, so this relay owns it."""
        self._unshared.add(item)
        try:
            await self.fetcher.fetch(item)
        finally:
            self._unshared.discard(item)

    def knows_siblings(self) -> bool:
        """Whether each has said what it holds, or is known to be down."""
        siblings = self._siblings(self._client.cluster)
        return Presence.UNKNOWN not in map(self.fetcher.presence_of, siblings)

    def was_held_by_failed_sibling(self, series: Series, bits: int) -> bool:
        """Whether the other relays had announced all of these items, and one that had some of them
        is no longer up."""
        siblings, fetcher = self._siblings(self._client.cluster), self.fetcher
        failed = (it for it in siblings if fetcher.presence_of(it) is not Presence.UP)
        if not any(bits & fetcher.last_announced(it, series) for it in failed):
            return False
        return not bits & ~reduce(or_, (fetcher.last_announced(it, series) for it in siblings))

    def _siblings(self, cluster: Cluster) -> list[str]:
        return addresses_of(cluster.relays_of(self._node.region), but=self._node)

    def _living_relays(self) -> list[str]:
        relays = addresses_of(self._client.cluster.relays_of(self._node.region))
        return [relay for relay in relays if self.fetcher.presence_of(relay) is not Presence.DOWN]

    def _owned(self, series: Series) -> int:
        """Until the others know that this relay is up, they take its share themselves."""
        living = self._living_relays()
        is_agreed = self.knows_siblings() and self.count_followers() >= len(living) - 1
        share = owned_by(living.index(self._node.address), len(living), series) if is_agreed else 0
        return share | self._unshared[series]

    async def _accept(self, source: str, item: Item, data: bytearray) -> None:
        has_crossed = source not in self._siblings(self._client.cluster)
        if has_crossed:
            metrics.LINK_BYTES.labels("keyframe" if is_compacted(item) else "version").inc(
                len(data)
            )
            self.traffic.add(item, len(data))
            await self._keep_to_limit(len(data))
        await self._keep(item, data, has_crossed)

    async def _keep_to_limit(self, size_bytes: int) -> None:
        """The store gets its next request only after this, which is what slows the link down.

        A piece waits for those before it, and not for itself, so that its own share of the time
        can be spent on the round trip for the next.
        """
        if self._limit_bits_per_s < math.inf:
            share_bits_per_s = self._limit_bits_per_s / len(self._living_relays())
            cost_s = size_bytes * _WIRE_BITS_PER_BYTE / share_bits_per_s
            turn_s = max(self._paid_until_s, now_s())
            self._paid_until_s = turn_s + cost_s
            await asyncio.sleep(turn_s - now_s())


def _log_stall(series: Series, _: int) -> None:
    logger.warning(
        "another relay is not passing on its share, so this one brings it over the link",
        extra={"version": series.version},
    )
