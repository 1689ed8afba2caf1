"""This module downloads each piece into the region once.

A relay subscribes to every store, and to its *siblings*, the region's other relays. Siblings
announce what they hold and have requested, and each requests over the link only what no other has
(rule 1 of `protocol/crossing.py`). The relays that are up divide each series between them, so that
they don't all begin with the same piece.

A relay that can't hear a sibling sends its announcements through the stores, in a `Note`. If notes
come back, the two are *parted*: both are alive, but partitioned. The first by address then owns
every item, so that it can still compact. The other takes any items left unclaimed, and the workers
subscribe to both.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from functools import reduce
from operator import or_

from weightrelay.codec.piece import Item, is_compacted
from weightrelay.config import Cluster, RegionNode, addresses_of
from weightrelay.net.client import Client
from weightrelay.net.hedging import rotated
from weightrelay.protocol.announcements import (
    ALL,
    NOTE_SERIES,
    Advice,
    Announcement,
    Fitness,
    Hello,
    ItemSet,
    Note,
    Series,
    WarmUp,
    locate,
    pack,
    unpack,
)
from weightrelay.protocol.crossing import STANDING_SERIES
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.siblings import Sibling
from weightrelay.protocol.sources import ACROSS_LINK, SERVER, State
from weightrelay.protocol.timing import TIMING, Timing, sibling_silence_s
from weightrelay.protocol.tracker import OWNER_SEEDS, owned_by
from weightrelay.protocol.yielding import Yielding
from weightrelay.relay.pacer import Pacer
from weightrelay.relay.seeder import Seeder
from weightrelay.relay.traffic import Traffic
from weightrelay.runtime import metrics
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.logging import logger
from weightrelay.runtime.recent import Recent
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.transfer.fetcher import Fetcher, Presence
from weightrelay.transfer.uploader import Uploader

# This includes the headers of TLS, TCP, IP and Ethernet, in packets of 1500 bytes.
_WIRE_BITS_PER_BYTE = 8 * 1.05
# One outstanding request to each store carries about this much over a long link, at full size.
_BITS_PER_S_PER_REQUEST = 100e6
# A sibling whose pieces don't reach the workers is trusted again after this, at the risk of a
# stall.
_DISTRUST_S = 120.0
# Copying this many pieces from a busy sibling takes longer than a round trip over the link.
_FAR_BEHIND_PIECES = 64


@dataclass
class _Noted:
    """This holds the notes that a sibling has sent through each store."""

    by_store: dict[str, list[Announcement]] = field(default_factory=dict)
    heard_at_s: dict[str, float] = field(default_factory=dict)  # The keys are stores here too.

    def fresh(self) -> list[list[Announcement]]:
        since_s = now_s() - TIMING.relay_heartbeat_s - TIMING.link_deadline_s
        return [self.by_store.get(it, []) for it, at_s in self.heard_at_s.items() if at_s > since_s]

    def held(self, series: Series) -> int:
        notes = self.by_store.values()
        return reduce(or_, (unpack(a.held) for it in notes for a in it if a.series == series), 0)


class Link:
    def __init__(
        self,
        cluster: Cluster,
        node: RegionNode,
        client: Client,
        keep: Callable[[Mapping[Item, memoryview], bool], Awaitable[None]],
        on_message: Callable[[str, Advice], None],
        held: ItemSet,
        for_workers: Seeder,
        for_siblings: Uploader,
    ) -> None:
        """Makes the link. `held` is what this relay announces, and `keep` is called with each item
        or pack that arrives, and with whether it came over the link."""
        self._held, self._for_workers, self._for_siblings = held, for_workers, for_siblings
        self._node, self._client, self._keep = node, client, keep
        limits_mbit_per_s = cluster.settings.link_limit_mbit_per_s
        self._limit_bits_per_s = limits_mbit_per_s.get(node.region, math.inf) * 1e6
        self._paid_until_s = -math.inf
        self._unshared = ItemSet()
        # This caches the siblings' addresses for one `Cluster`.
        self._listed: tuple[Cluster | None, list[str]] = None, []
        # Relays prefer different stores, to spread load.
        self._first_store = cluster.relays.index(node)
        self._waited_at_s: dict[Series, float] = {}  # This is when a worker last reported waiting.
        self._yielding = Yielding()
        self._fitness: dict[str, Fitness] = {}  # This is each sibling's last report on itself.
        # This is the last report sent to each sibling, and the connection that carried it.
        self._told: dict[str, tuple[object, Fitness]] = {}
        for_siblings.on_fitness = self._on_fitness
        self._new_deltas = Recent[Series, None](STANDING_SERIES)
        # This holds the version and time of the last stall that each sibling caused.
        self._stalls: dict[str, tuple[int, float]] = {}
        self._distrusted_until_s: dict[str, float] = {}
        self._was_unheard: set[str] = set()
        self._unparted_at_s = now_s()  # This is the last moment at which no sibling was parted.
        self._noted: dict[str, _Noted] = {}  # The keys are siblings.
        # This holds, for each store, the connection, the last note sent on it, and the time.
        self._said: dict[str, tuple[object, list[Announcement], float]] = {}
        silence_s = sibling_silence_s(cluster.settings.lease_s)
        # A frozen store must be given up as soon as a frozen sibling is.
        timing = Timing(link_deadline_s=silence_s)
        self.scheduler = Scheduler(
            self._owned,
            timing,
            is_needed=self._is_needed,
            rank=self._rank,
            claimed=for_siblings.crossing,
        )
        self.scheduler.link.siblings.distrusted = self._distrusted_until_s
        self.fetcher = Fetcher(client, self.scheduler, self._accept, sources_show_all=True)
        self.fetcher.accept_pack = self._accept_pack
        self.fetcher.on_stalled, self.fetcher.on_left = self._on_stalled, self._on_left
        self.fetcher.on_note, self.fetcher.on_message = self._on_note, on_message
        self._pacer = Pacer(self.fetcher, self.scheduler.link, for_siblings)
        self.fetcher.on_link_news = self._pacer.hear
        self.left_version = 0  # This is the newest delta that this relay has left to its siblings.
        self.traffic = Traffic()

    async def run(self) -> None:
        # Under a rate limit, a full queue of requests would arrive as one burst at the link's rate.
        depth = min(1 + self._limit_bits_per_s / _BITS_PER_S_PER_REQUEST, ACROSS_LINK.depth)
        stores = ACROSS_LINK._replace(depth=int(depth))
        greeting: list[Hello | WarmUp] = [Hello(self._node.address)]
        if self._limit_bits_per_s == math.inf:
            greeting.append(WarmUp())
        await gather_or_cancel(
            forever("check deadlines", self.fetcher.tick),
            forever("watch the other relays", self._watch_siblings),
            self.fetcher.follow(lambda now: addresses_of(now.stores), stores, greeting),
            self.fetcher.follow(self._siblings, SERVER, heartbeat_s=TIMING.relay_heartbeat_s),
        )

    def redial_stores(self) -> None:
        self.fetcher.redial(addresses_of(self._client.cluster.stores))

    def place_standing_requests(self, series: Series, ranges: int) -> None:
        """Asks the stores to push a pending delta. There are no standing requests under a rate
        limit, because the limit works by delaying requests."""
        if ranges:
            self._new_deltas[series] = None
            self._yielding.began_version(self.scheduler.link.bytes_per_s())
        if ranges and self._limit_bits_per_s == math.inf:
            self.fetcher.place_standing_requests(series, ranges, self._stores())
            self._pacer.share_out(is_beginning=True)

    def note_waiting_worker(self, series: Series) -> None:
        if self.scheduler.is_wanted(series):  # A worker may name any series.
            self._waited_at_s[series] = now_s()

    async def fetch_unshared(self, item: Item) -> None:
        """Fetches an item that no sibling wants, and so would never download, as its owner."""
        self._unshared.add(item)
        try:
            await self.fetcher.fetch(item)
        finally:
            self._unshared.discard(item)

    def distrust_parted(self) -> None:
        """Distrusts parted siblings, since a worker still lacks a version that they claimed."""
        for sibling in self._parted_siblings():
            self._distrusted_until_s[sibling] = now_s() + _DISTRUST_S

    def compacts_for_parted_sibling(self) -> bool:
        """Returns whether this relay must do the compacting for a partitioned region.

        There is a delay, since a relay that restarts may just not have found its sibling yet.
        """
        is_first = self._living_relays()[0] == self._node.address
        return is_first and now_s() - self._unparted_at_s > 2 * TIMING.disconnect_s

    def knows_siblings(self) -> bool:
        """Returns whether every sibling has announced what it holds, or is known to be down."""
        siblings = self._siblings(self._client.cluster)
        return Presence.UNKNOWN not in map(self.fetcher.presence_of, siblings)

    def is_far_behind_siblings(self, series: Series) -> bool:
        uncopied = self.scheduler.available(series) & ~self._held[series]
        return uncopied.bit_count() > _FAR_BEHIND_PIECES

    def was_held_by_failed_sibling(self, series: Series, bits: int) -> bool:
        """Returns whether siblings announced all these items, and a holder of some has failed."""
        siblings = self._siblings(self._client.cluster)
        failed = (it for it in siblings if self.fetcher.presence_of(it) is not Presence.UP)
        if not any(bits & self._last_held(it, series) for it in failed):
            return False
        return not bits & ~reduce(or_, (self._last_held(it, series) for it in siblings))

    def _last_held(self, sibling: str, series: Series) -> int:
        if sibling in self._distrusted_until_s:
            return 0
        noted = self._noted[sibling].held(series) if sibling in self._noted else 0
        return noted | self.fetcher.last_announced(sibling, series)

    def _stores(self) -> list[str]:
        return rotated(addresses_of(self._client.cluster.stores), self._first_store)

    def _rank(self, store: str) -> int:
        return [*self._stores(), store].index(store)

    def _siblings(self, cluster: Cluster) -> list[str]:
        if cluster is not self._listed[0]:  # This is called a dozen times for each pack.
            relays = cluster.relays_of(self._node.region)
            self._listed = cluster, addresses_of(relays, but=self._node)
        return self._listed[1]

    def _unheard_siblings(self) -> list[str]:
        siblings = self._siblings(self._client.cluster)
        return [it for it in siblings if self.fetcher.presence_of(it) is Presence.DOWN]

    def _parted_siblings(self) -> list[str]:
        return [it for it in self._unheard_siblings() if self._noted.get(it, _Noted()).fresh()]

    def _states(self) -> dict[str, Sibling]:
        unheard, parted = self._unheard_siblings(), self._parted_siblings()
        return {
            it: Sibling.of(
                is_heard=it not in unheard,
                sends_notes=it in parted,
                is_distrusted=it in self._distrusted_until_s,
                is_slow=it in self.scheduler.link.siblings.slow,
            )
            for it in self._siblings(self._client.cluster)
        }

    def _count_users_of_link(self) -> int:
        """Counts the relays that share the link's rate limit. A silent sibling counts even if it
        last said that it was not downloading, since it may have resumed."""
        resting = {relay for relay, fitness in self._fitness.items() if not fitness.uses_link}
        running = {it for it, state in self._states().items() if state is not Sibling.DOWN}
        return 1 + len(running - resting.difference(self._unheard_siblings()))

    def _own_limit_bytes_per_s(self) -> float:
        return self._limit_bits_per_s / _WIRE_BITS_PER_BYTE / self._count_users_of_link()

    def _living_relays(self) -> list[str]:
        """Returns the relays that own a share, sorted since cluster files may differ in order."""
        believed = (it for it, state in self._states().items() if state.is_believed)
        return sorted([self._node.address, *believed])

    def _owned(self, series: Series) -> int:
        """Returns the items of a series that this relay is to download.

        The relay has no share until its siblings know that it is up, since they take that share.
        """
        living = self._living_relays()
        followers = self._for_siblings.count_settled() + len(self._parted_siblings())
        is_agreed = self.knows_siblings() and followers >= len(living) - 1
        is_isolated = bool(self._parted_siblings()) and not self._for_workers.hears_anyone()
        if self._is_yielding() or is_isolated or not is_agreed:
            return self._unshared[series]
        share = owned_by(living.index(self._node.address), len(living), series)
        if self._parted_siblings() and len(living) == 2:  # One relay must be able to compact.
            share = ALL if living[0] == self._node.address else 0
        manifest = 1 if not series.compacted and self._parted_siblings() else 0
        return share | manifest | self._unshared[series]

    def has_fit_sibling(self) -> bool:
        """Returns whether all siblings are heard, and one of them is trusted and not slow."""
        fit = set(self._living_relays()) - self._slow_siblings()
        return len(fit) > 1 and not self._unheard_siblings()

    def _is_yielding(self) -> bool:
        return self._yielding.is_on and self.has_fit_sibling()

    def _slow_siblings(self) -> set[str]:
        return {relay for relay, fitness in self._fitness.items() if fitness.is_slow}

    def _is_needed(self, series: Series) -> bool:
        since_s = now_s() - TIMING.link_deadline_s
        return bool(self._unshared[series]) or self._waited_at_s.get(series, -math.inf) > since_s

    def _on_stalled(self, series: Series, _: int) -> None:
        """Distrusts a parted sibling after one stall, and any other after two in a row.

        Versions may be only a stall timeout apart, so stalls must not recur.
        """
        logger.warning(
            "another relay is not passing on its share, so this one brings it over the link",
            extra={"version": series.version},
        )
        if not self.scheduler.link.siblings.claimants(series):  # All the relays may have yielded.
            self._yielding.end()
        for sibling in self.scheduler.link.siblings.claimants(series):
            version, at_s = self._stalls.get(sibling, (0, -math.inf))
            since_s = now_s() - at_s  # Versions that stall together have one cause.
            is_again = version != series.version and TIMING.tick_s < since_s < TIMING.disconnect_s
            self._stalls[sibling] = series.version, now_s()
            if is_again or sibling in self._parted_siblings():
                self._distrusted_until_s[sibling] = now_s() + _DISTRUST_S

    def _review_distrust(self) -> None:
        """Trusts siblings again when their time is up, or early in two cases.

        One case is a sibling that was unreachable and is heard again. The other is any sibling that
        is heard, once this relay has caught up. Stalls can't add up then, and a sibling that was
        only briefly slow would otherwise go on downloading the same pieces as this relay. A pending
        version doesn't count as being behind, since a trainer that never pauses always has one.
        """
        unheard = set(self._unheard_siblings())
        has_caught_up = all(series.compacted for series in self.scheduler.awaited())
        for sibling, until_s in list(self._distrusted_until_s.items()):
            is_back = sibling not in unheard and (has_caught_up or sibling in self._was_unheard)
            if is_back or until_s < now_s():
                del self._distrusted_until_s[sibling]
        self._was_unheard = unheard

    def _on_left(self, series: Series) -> None:
        if not series.compacted:
            self.left_version = max(self.left_version, series.version)

    async def _watch_siblings(self) -> None:
        await asyncio.sleep(TIMING.tick_s)
        self._waited_at_s = {it: at for it, at in self._waited_at_s.items() if self._is_needed(it)}
        if not self._parted_siblings():
            self._unparted_at_s = now_s()
        self._review_distrust()
        self.scheduler.link.limit_bytes_per_s = self._own_limit_bytes_per_s()
        self._yield_if_slow()
        self._share_fitness()
        self._pacer.tick()
        self._take_notes()
        self._send_notes()

    def _yield_if_slow(self) -> None:
        siblings, was_on = self._siblings(self._client.cluster), self._yielding.is_on

        def copies_due(piece: Item) -> int:
            """Returns how many copies of a piece this relay should have sent by now: one if a
            sibling has the piece, and otherwise one for each seed."""
            if not self._for_workers.has_backlog():  # All the workers' requests have been served.
                return 0
            series, position = locate(piece)
            if any(self.scheduler.announced_by(it, series) >> position & 1 for it in siblings):
                return 1
            return min(OWNER_SEEDS, self._for_workers.count_settled())

        link_bytes_per_s = self.scheduler.link.bytes_per_s()
        sent_bytes = self._for_workers.count_sent_bytes() + self._for_siblings.count_sent_bytes()
        is_busy = self._for_workers.has_backlog()
        self._yielding.tick(now_s(), sent_bytes, link_bytes_per_s, copies_due, has_backlog=is_busy)
        is_owed = any(self.scheduler.state_of(it) is not State.IDLE for it in siblings)
        is_hungry = is_owed and not is_busy
        self._yielding.note_hunger(is_hungry, self.scheduler.received_bytes, link_bytes_per_s)
        if self._is_yielding() and not was_on:
            logger.warning("this relay is slow to pass pieces on, so it gives up its share")

    def _share_fitness(self) -> None:
        """Tells the siblings whether this relay is slow, and if so cancels its requests.

        A slow relay's pieces would only cross the link twice. If all the relays are slow, they
        share the link as usual.
        """
        is_slow, crossing = self._yielding.is_slow, self.scheduler.link
        had_withdrawn, crossing.has_withdrawn = (
            crossing.has_withdrawn,
            is_slow and self.has_fit_sibling(),
        )
        self._for_workers.has_withdrawn = crossing.has_withdrawn
        owing = [store.name for store in crossing.stores if store.owes_pieces]
        while owing and crossing.has_withdrawn and not had_withdrawn:
            self.fetcher.hang_up(owing.pop())
        crossing.siblings.slow = () if is_slow else self._slow_siblings()
        reaches_a_store = Presence.UP in map(self.fetcher.presence_of, self._stores())
        uses_link = bool(owing) or (reaches_a_store and not self._is_yielding())
        fitness = Fitness(self._node.address, is_slow, uses_link)
        told, self._told = self._told, {}
        for sibling in self._siblings(self._client.cluster):
            self._told[sibling] = self.fetcher.connection_to(sibling), fitness
            if self._told[sibling] != told.get(sibling):
                self.fetcher.send(sibling, fitness)

    def _on_fitness(self, fitness: Fitness) -> None:
        if fitness.relay in self._siblings(self._client.cluster):
            self._fitness[fitness.relay] = fitness

    # These methods exchange notes through the stores.

    def _send_notes(self) -> None:
        """Sends a note to each store when the announcements change, or else as a heartbeat.

        A relay that reaches no worker sends none. It would download for nobody, so its siblings
        should treat it as dead.
        """
        if not (self._unheard_siblings() and self._for_workers.hears_anyone()):
            return
        announcements = self._newest_announcements()
        for store in self._stores():
            now = self.fetcher.connection_to(store), announcements
            *before, said_at_s = self._said.get(store, (None, [], -math.inf))
            is_new = tuple(before) != now
            if is_new or now_s() - said_at_s >= TIMING.deadline_s:
                self._said[store] = *now, now_s()
                self.fetcher.send(
                    store, Note(self._node.address, announcements if is_new else None)
                )

    def _newest_announcements(self) -> list[Announcement]:
        """Returns the announcements for a note, without locally compacted keyframes."""
        held, crossing = self._held, self.scheduler.link.claimed
        series = {it for it in held.series if not it.compacted} | set(crossing.series)
        return [
            Announcement(it, pack(held[it]), pack(crossing[it]))
            for it in sorted(series, key=lambda it: (bool(crossing[it]), it.version, it))
        ][-NOTE_SERIES:]

    def _on_note(self, source: str, note: Note) -> None:
        if source in self._stores() and note.relay in self._siblings(self._client.cluster):
            noted = self._noted.setdefault(note.relay, _Noted())
            if note.announcements is not None:
                noted.by_store[source] = note.announcements
            if note.is_fresh:
                noted.heard_at_s[source] = now_s()
            self._take_notes()

    def _take_notes(self) -> None:
        self.scheduler.link.siblings.parted(
            {
                sibling: [it for note in self._noted[sibling].fresh() for it in note]
                for sibling in self._parted_siblings()
            }
        )

    # These methods handle the items that arrive.

    async def _accept(self, source: str, item: Item, data: memoryview) -> None:
        await self._accept_pack(source, {item: data})

    async def _accept_pack(self, source: str, pack: Mapping[Item, memoryview]) -> None:
        first, size_bytes = next(iter(pack)), sum(map(len, pack.values()))
        has_crossed = source not in self._siblings(self._client.cluster)
        if has_crossed:
            kind = "keyframe" if is_compacted(first) else "version"
            metrics.LINK_BYTES.labels(kind).inc(size_bytes)
            self.traffic.add(first, size_bytes)
            await self._keep_to_limit(size_bytes)
        await self._keep(pack, has_crossed)
        is_new = has_crossed and locate(first)[0] in self._new_deltas
        is_wanted = is_new and self._for_workers.hears_anyone() and self.knows_siblings()
        if is_wanted and self.has_fit_sibling():
            self._yielding.crossed(first, size_bytes, now_s())

    async def _keep_to_limit(self, size_bytes: int) -> None:
        """Enforces the rate limit by delaying a piece, and so the store's next request.

        A piece waits out the cost of the earlier pieces and not its own, so that its own cost
        overlaps the round trip for the next piece.
        """
        if self._limit_bits_per_s < math.inf:
            cost_s = size_bytes / self._own_limit_bytes_per_s()
            turn_s = max(self._paid_until_s, now_s())
            self._paid_until_s = turn_s + cost_s
            await asyncio.sleep(turn_s - now_s())
