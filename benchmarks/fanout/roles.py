"""What a store, a relay and a worker want, and whom they subscribe to."""

import random
from collections.abc import Callable, Iterable
from functools import partial
from operator import or_

from benchmarks.fanout import jobs
from benchmarks.fanout.events import Queue
from benchmarks.fanout.jobs import attempt
from benchmarks.fanout.node import Node, Subscription, Task, World, run_bounded
from weightrelay.codec.piece import Attempt, Item, PieceName, attempt_of, is_compacted
from weightrelay.protocol.announcements import ALL, ItemSet, Series, locate
from weightrelay.protocol.catchup import Unclaimed
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.protocol.lateness import Lateness
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import ACROSS_LINK, PEER, SERVER, State
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.tracker import PICKED_PEERS, Tracker, owned_by

# As in worker/swarm/.
CACHE_BYTES, CACHE_SHARE_OF_MODEL, PREFETCH_SHARE, VERSIONS_KEPT = 48 << 20, 0.025, 0.75, 8


class Store(Node):
    nic_per_link = 10

    def __init__(self, world: World, name: str) -> None:
        super().__init__(world, name, Scheduler(timing=TIMING))


class Relay(Node):
    """It stands in for relay/link.py, prefetch.py and seeder.py, around the real `Tracker`."""

    def __init__(self, world: World, name: str) -> None:
        super().__init__(world, name, Scheduler(self._owned, TIMING))
        self.relays: list[Relay] = []
        self._pending_version = 0
        self._tracker = Tracker[Subscription](random.Random(world.random.random()), TIMING.stall_s)

    def run(self, version: int) -> None:
        self.head = version
        self.start(self._fetch_deltas(version))
        for relay in self.relays:
            if relay is not self:
                self.subscribe(relay, SERVER)

    def on_pending_version(self, version: int) -> None:
        series = Series(attempt(version))
        self.prefetched[series] = ALL & ~self.held[series]
        self._pending_version = version
        for subscription in self.subscribers:
            self._pass_on_pending_version(subscription)

    def accept(self, subscription: Subscription) -> None:
        super().accept(subscription)
        self._pass_on_pending_version(subscription)

    def _pass_on_pending_version(self, subscription: Subscription) -> None:
        if isinstance(worker := subscription.subscriber, Worker):
            subscription.send("pending", partial(worker.on_pending_version, self._pending_version))

    def on_lost(self, subscription: Subscription) -> None:
        super().on_lost(subscription)
        if isinstance(subscription.source, Store) and self.is_running:
            self.clock.after(
                2 * self.job.round_trip_s, self.subscribe, subscription.source, ACROSS_LINK
            )

    def keep(self, source: Node, item: Item) -> None:
        self.held.add(item)
        if not is_compacted(item):
            self._tracker.seed(item, is_owner=isinstance(source, Store))

    def _owned(self, series: Series) -> int:
        def is_down(relay: Relay) -> bool:
            notice_s = TIMING.relay_heartbeat_s + TIMING.link_deadline_s
            has_missed_heartbeats = self.clock.now_s > relay.struck_at_s + notice_s
            return relay.fault == "dead" or (relay.fault == "frozen" and has_missed_heartbeats)

        living = [relay for relay in self.relays if not is_down(relay)]
        return owned_by(living.index(self), len(living), series)

    def _fetch_deltas(self, version: int) -> Task:
        while True:
            while self.head <= version:
                yield
            chain, version = range(version + 1, self.head + 1), self.head
            yield from self.take(map(attempt, chain))
            yield from self.take(piece for v in chain for piece in self.versions.pieces[v])
            for done in chain:
                self.prefetched[Series(attempt(done))] = 0

    def shown_to(self, subscription: Subscription, series: Series) -> int:
        is_relay = isinstance(subscription.subscriber, Relay)
        return ALL if is_relay else self._tracker.shown_to(subscription, series)

    def on_hello(self, subscription: Subscription) -> None:
        self._list_peers(
            subscription, self._tracker.join(subscription, subscription.subscriber.name)
        )

    def on_stall_report(self, subscription: Subscription, series: Series, needed: int) -> None:
        if held := needed & self.held[series]:
            worker, now_s = subscription.subscriber, self.clock.now_s
            assert isinstance(worker, Worker)
            peers = self._tracker.help(subscription, series.version, now_s)
            self._tracker.rescue(
                subscription, series, held, now_s, is_bootstrapping=not worker.version
            )
            self._list_peers(subscription, peers)
            self.announce_to(subscription, self.held.series)
        if needed & ~self.held[series] and (series.version == 1 or not series.compacted):
            whole = self.versions.snapshot if series.compacted else self.versions.delta
            self.prefetched[series] = ItemSet(whole(series.version))[series] & ~self.held[series]
            self.wake()

    def on_late_report(self, subscription: Subscription, series: Series, needed: int) -> None:
        self._tracker.make_up(subscription, series, needed, self.held[series], self.clock.now_s)
        self.announce_to(subscription, [series])

    def on_left(self, subscription: Subscription) -> None:
        super().on_left(subscription)
        self._tracker.leave(subscription)

    def _list_peers(self, subscription: Subscription, peers: list[str]) -> None:
        worker = subscription.subscriber
        assert isinstance(worker, Worker)
        subscription.send("peers", partial(worker.take_list, self, peers), 150)


class Worker(Node):
    """It stands in for worker/peers.py, swarm/ and building/."""

    fetch_cost, serve_cost = jobs.WORKER_FETCH, jobs.WORKER_SERVE

    def __init__(self, world: World, name: str, relays: list[Relay], version: int) -> None:
        super().__init__(world, name, Scheduler(timing=TIMING))
        self.loop.speed /= self.job.loop_slowdown
        self.version = 0
        self.swaps: list[tuple[int, float]] = []  # each version, and when
        self.stalls = 0
        self._relays = relays
        self._threads = Queue(self.clock, self.job.threads)
        self._width = 8 if self.job.threads == 1 else 23
        self._picked: dict[str, Relay] = {}
        self._untried: dict[Relay, list[str]] = {}
        self._callers: dict[Subscription, str] = {}
        self._replacing = set[Relay]()
        self._taken: dict[Item, int] = {}
        self._untaken: dict[Item, int] = {}
        self._cached_bytes = self._untaken_bytes = 0
        self._limit_bytes = CACHE_BYTES + CACHE_SHARE_OF_MODEL * self.job.model_bytes
        self._pending_versions: list[int] = []
        self._pre_applied: set[Item] = set()
        self._built: dict[int, int] = {}  # the version that each span holds, while it joins
        for held in range(max(version - VERSIONS_KEPT + 1, 2), version + 1):
            for item in self.versions.delta(held):
                self.keep(self, item)
            self._swap(held)
        if version == 1:
            self._swap(1)

    def run(self, head: int) -> None:
        self.head = head
        self.start(self._build(), self._keep_enough_peers(), self._report_lateness())
        for relay in self.world.random.sample(self._relays, len(self._relays)):
            subscription = self.subscribe(relay, SERVER)
            subscription.tell(partial(relay.on_hello, subscription))

    # Peers.

    def take_list(self, relay: Relay, names: list[str]) -> None:
        self._untried[relay] = [name for name in names if name not in self.sources]
        if relay in self._replacing and self._untried[relay] and not self._has_place_for(relay):
            own = (name for name, lister in self._picked.items() if lister is relay)
            for name in [it for it in own if self.scheduler.state_of(it) is not State.SENDING][:1]:
                self.sources[name].close()
        self._replacing.discard(relay)
        self._pick_from(relay)

    def _has_place_for(self, relay: Relay) -> bool:
        own = list(self._picked.values()).count(relay)
        return len(self._picked) < PICKED_PEERS and own < PICKED_PEERS - (len(self._relays) > 1)

    def _pick_from(self, relay: Relay) -> None:
        while self.is_running and self._untried[relay] and self._has_place_for(relay):
            peer = self.world.nodes[self._untried[relay].pop(0)]
            assert isinstance(peer, Worker)
            if peer.name not in self.sources and self._can_reach(peer) and peer._can_reach(self):
                self._picked[peer.name] = relay
                subscription = self.subscribe(peer, PEER)
                subscription.tell(partial(peer._on_hello, subscription))

    def _can_reach(self, peer: "Worker") -> bool:
        if self.fault == "one peer":
            return peer.name in self.sources or len(self.sources) <= len(self._relays)
        return self.fault != "no peer"

    def _on_hello(self, subscription: Subscription) -> None:
        if len(self._callers) >= PICKED_PEERS + 1:
            return subscription.close()
        self._callers[subscription] = subscription.subscriber.name
        if subscription.subscriber.name not in self.sources:
            self.subscribe(subscription.subscriber, PEER)
        return None

    def on_lost(self, subscription: Subscription) -> None:
        super().on_lost(subscription)
        if relay := self._picked.pop(subscription.source.name, None):
            self._pick_from(relay)

    def on_left(self, subscription: Subscription) -> None:
        super().on_left(subscription)
        name = self._callers.pop(subscription, "")
        if name in self.sources and name not in [*self._picked, *self._callers.values()]:
            self.sources[name].close()

    def _keep_enough_peers(self) -> Task:
        while True:
            yield from self._sleep(TIMING.deadline_s)
            if any(map(self._has_place_for, self._relays)):
                self._tell_relays(Relay.on_hello)

    def _sleep(self, duration_s: float) -> Task:
        due_s = self.clock.now_s + duration_s
        while self.clock.now_s < due_s:
            yield

    def _report_lateness(self) -> Task:
        lateness, size_of = Lateness(), self.versions.size_bytes
        while True:
            yield from self._sleep(TIMING.deadline_s)
            if any(series.compacted for series in self.awaited.series):
                lateness.start_again()
            allowed = lateness.allowed_share(self.version, self.head, self.clock_s())
            for series, bits in self.scheduler.wanted().items():
                if allowed < 1 and not series.compacted and 1 < series.version <= self.head:
                    items = self.versions.delta(series.version)
                    needed = bits & ItemSet(items)[series]
                    if sum(map(size_of, series.items(needed))) > allowed * sum(map(size_of, items)):
                        self.scheduler.hurry(series)
                        self._tell_relays(Relay.on_late_report, series, needed)

    def on_stalled(self, series: Series) -> None:
        self.stalls += 1
        self._replacing = set(self._relays)
        self._tell_relays(Relay.on_stall_report, series, self.awaited[series])

    def _tell_relays(self, method: Callable[..., None], *arguments: object) -> None:
        for relay in self._relays:
            if subscription := self.sources.get(relay.name):
                subscription.tell(partial(method, relay, subscription, *arguments))

    # The cache.

    def has(self, item: Item) -> bool:
        """Asking is taking, which makes the item one of the first to be evicted."""
        if item in self._untaken:
            self._taken[item] = self._untaken.pop(item)
            self._untaken_bytes -= self._taken[item]
            self._pace_prefetching()
        return item in self._taken or (isinstance(item, Attempt) and item in self.held)

    def keep(self, source: Node, item: Item) -> None:
        if item not in self._taken and item not in self._untaken:
            self._untaken[item] = size_bytes = self.versions.size_bytes(item)
            self._untaken_bytes += size_bytes
            self._cached_bytes += size_bytes
            self.held.add(item)
        while self._cached_bytes > self._limit_bytes:
            self._evict(next(iter(self._taken or self._untaken)))
        if item in self.awaited:
            self.has(item)
        self._pace_prefetching()

    def _evict(self, item: Item) -> None:
        self.has(item)
        self._cached_bytes -= self._taken.pop(item)
        version = attempt_of(item).version
        if isinstance(item, Attempt):
            is_in_buffer = version == self.version or version in self._built.values()
        else:
            is_in_buffer = item.compacted and self._built.get(item.index) == version
        if not is_in_buffer:
            self.held.discard(item)

    def _pace_prefetching(self) -> None:
        if self.is_prefetching != (self._untaken_bytes < PREFETCH_SHARE * self._limit_bytes):
            self.is_prefetching = not self.is_prefetching
            for series in self.prefetched.series:
                self.update_want(series)

    def read_at_s(self, item: Item) -> float:
        if isinstance(item, PieceName) and item.compacted and item not in self._taken:
            work_s = self.versions.span_bytes[item.index] / jobs.ENCODE_BYTES_PER_S
            return self._threads.book(work_s)
        return self.clock.now_s

    # Building.

    def on_pending_version(self, version: int) -> None:
        if version > self.version and version not in self._pending_versions:
            series = Series(attempt(version))
            self.prefetched[series] = ALL & ~self.held[series]
            self._pending_versions.append(version)
            self._end_pending_versions()

    def _end_pending_versions(self) -> None:
        live = [version for version in self._pending_versions if version > self.version][
            -MAX_BEHIND:
        ]
        for version in self._pending_versions:
            if version not in live:
                self.prefetched[Series(attempt(version))] = 0
        self._pending_versions = live

    def _build(self) -> Task:
        spans = range(len(self.versions.spans))
        while True:
            if not self.version:
                unclaimed = Unclaimed(spans, self.world.random.choice(spans))
                filling = run_bounded((self._join_span(unclaimed) for _ in spans), self._width)
                yield from run_bounded([filling, self._follow_head()], 2)
            while self.version and self.head <= self.version:
                yield from self._pre_apply_pending_version()
            target, is_next = self.head, self.version and self.head == self.version + 1
            chain = range((self.version or min(self._built.values())) + 1, target + 1)
            yield from self._take_manifests(chain)
            if is_next:
                pieces = [it for it in self.versions.pieces[target] if it not in self._pre_applied]
                yield from run_bounded(map(self._pre_apply, pieces), self._width)
            else:
                wanted = ItemSet(p for v in chain if self.version for p in self.versions.pieces[v])
                for series in wanted.series:
                    self.prefetched[series] = wanted[series] & ~self.held[series]
                yield from run_bounded((self._advance(span, target) for span in spans), self._width)
                for series in wanted.series:
                    self.prefetched[series] = 0
            self._swap(target)

    def _pre_apply_pending_version(self) -> Task:
        following = attempt(self.version + 1)
        pieces = [p for p in self._untaken if isinstance(p, PieceName) and p.attempt == following]
        if pieces:
            yield from run_bounded(map(self._pre_apply, pieces[: self._width]), self._width)
        else:
            yield

    def _pre_apply(self, piece: PieceName) -> Task:
        yield from self.take([piece])
        yield from self._apply(self.versions.covered[piece] * self.job.model_bytes)
        self._pre_applied.add(piece)

    def _take_manifests(self, chain: range) -> Task:
        """Each names the one before."""
        for version in reversed(chain):
            yield from self.take([attempt(version)])

    def _under(self, span: int, start: int, target: int) -> list[Item]:
        return [p for v in range(start + 1, target + 1) for p in self.versions.under[v][span]]

    def _advance(self, span: int, target: int) -> Task:
        if (start := self._built.get(span, self.version)) < target:
            yield from self.take(self._under(span, start, target))
            yield from self._finish_span(span, target, target - start)

    def _finish_span(self, span: int, target: int, steps: int) -> Task:
        """Each further step of a chain costs half as much as the first, which is hashed too."""
        yield from self._apply(self.versions.span_bytes[span] * (1 + steps) / 2)
        if not self.version:
            for item in list(filter(is_compacted, self._taken)):
                if locate(item)[1] == span + 1:
                    self._evict(item)
            self.held.discard(PieceName(attempt(self._built.get(span, 0)), span, compacted=True))
            self._built[span] = target
            self.held.add(attempt(target))
            self.held.add(PieceName(attempt(target), span, compacted=True))

    def _join_span(self, unclaimed: Unclaimed) -> Task:
        def is_within_reach(item: Item) -> bool:
            return item in self._taken or item in self._untaken or self.scheduler.is_available(item)

        def best_start(versions: Iterable[int]) -> int:
            names = (PieceName(attempt(version), span, True) for version in versions)
            return next((name.attempt.version for name in names if is_within_reach(name)), 1)

        def offered() -> tuple[int, int]:
            head, base, keyframe = (
                self.scheduler.available(Series(attempt(version), True)) >> 1
                for version in (self.head, self.head - 1, 1)
            )
            return head | base, keyframe

        def has_better_start() -> bool:
            if is_within_reach(pieces[0]):
                return False
            anywhere = or_(*offered())
            has_other_span = not anywhere >> span & 1 and unclaimed.has_any(anywhere)
            return has_other_span or best_start([self.head, target, target - 1]) != start

        while True:
            target = self.head
            yield from self.take([attempt(target)])
            span = unclaimed.claim(*offered())
            start = best_start([target, target - 1])
            pieces = [PieceName(attempt(start), span, True), *self._under(span, start, target)]
            for version in range(target - 1, start - 1, -1):
                if not (yield from self.take([attempt(version)], has_better_start)):
                    break
            else:
                if (yield from self.take(pieces, has_better_start)):
                    return (yield from self._finish_span(span, target, 1 + target - start))
            unclaimed.give_back(span)

    def _follow_head(self) -> Task:
        followed = self.head
        while len(self._built) < len(self.versions.spans):
            if followed < self.head and self._built:
                followed = self.head
                yield from self._take_manifests(range(min(self._built.values()) + 1, followed + 1))
                yield from run_bounded(
                    (self._advance(s, followed) for s in list(self._built)), self._width
                )
            yield

    def _apply(self, size_bytes: float) -> Task:
        done_s = self._threads.book(size_bytes / jobs.APPLY_BYTES_PER_S)
        self.clock.at(done_s, self.wake)
        while self.clock.now_s < done_s:
            yield

    def _swap(self, version: int) -> None:
        former, self.version, self._built, self._pre_applied = self.version, version, {}, set()
        self.swaps.append((version, self.clock.now_s))
        for item in [*self._taken, *self._untaken]:
            age = version - attempt_of(item).version
            if is_compacted(item) or age >= version - former + VERSIONS_KEPT:
                self._evict(item)
            elif age >= 0:
                self.has(item)
        for series in self.held.series:
            if series.compacted:
                self.held[series] = 0
            elif series.attempt not in self._taken and series.attempt not in self._untaken:
                self.held.discard(series.attempt)
        self.held.add(attempt(version))
        self.held[Series(attempt(version), True)] = (1 << len(self.versions.spans)) - 1 << 1
        self._end_pending_versions()
