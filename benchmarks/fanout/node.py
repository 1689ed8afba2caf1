"""A machine with its NIC and its event loop, around the real `Scheduler`.

It stands in for transfer/fetcher.py and transfer/uploader.py. A message is a function that is
called at the other end. What a node does over time is a generator, which is resumed whenever
something has happened.
"""

import math
import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass, field
from functools import partial

from benchmarks.fanout import jobs
from benchmarks.fanout.events import Clock, Pipe, Queue
from benchmarks.fanout.jobs import Fault, Job, Versions
from weightrelay.codec.piece import Item, is_compacted
from weightrelay.protocol.announcements import ALL, ItemSet, Series, locate
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import Kind
from weightrelay.protocol.timing import TIMING

Task = Generator[None, None, None]
Message = Callable[[], None]

WIRE_BYTES_PER_BYTE = 1514 / 1448
BATCH_BYTES = 200  # headers, with the acknowledgement that they draw
BLOCK_BYTES = 1 << 20
LAN_DELAY_S = 0.0001


class World:
    def __init__(self, job: Job, start_s: float) -> None:
        self.job, self.versions = job, Versions(job)
        self.clock, self.random = Clock(start_s), random.Random(job.seed)
        self.link = Pipe(self.clock, job.link_bytes_per_s)
        self.nodes: dict[str, Node] = {}


@dataclass(eq=False)
class Subscription:
    """Both ends of one connection."""

    source: "Node"
    subscriber: "Node"
    pipes: list[Pipe]
    delay_s: float
    is_open: bool = True
    announced: dict[Series, tuple[int, int]] = field(default_factory=dict)
    outbox: dict[object, tuple[Message, int]] = field(default_factory=dict)  # each with its size
    deltas: deque[Item] = field(default_factory=deque)
    snapshots: deque[Item] = field(default_factory=deque)
    is_sending: bool = False
    arrives_at_s: float = -math.inf  # the last thing sent, which nothing may overtake
    sent_bytes: float = 0.0
    marks: list[float] = field(default_factory=list)  # of the block that is in the pipes
    counted_bytes: int = 0
    unread: deque[tuple[list[Message], Item | None]] = field(default_factory=deque)

    def send(self, key: object, message: Message, size_bytes: int = 40) -> None:
        self.outbox[key] = message, size_bytes
        self.source.answer(self)

    def tell(self, message: Message) -> None:
        """From the subscriber. What this costs the loops is part of the cost of a piece."""
        delay_s = self.delay_s + self.subscriber.up.slip_in(BATCH_BYTES)
        self.source.clock.after(delay_s, self.source.hear, self, message)

    def close(self) -> None:
        if self.is_open:
            self.is_open = False
            self.subscriber.on_lost(self)
            self.source.on_left(self)


class Node:
    fetch_cost, serve_cost = jobs.RELAY_FETCH, jobs.RELAY_SERVE
    nic_per_link = 2.5

    def __init__(self, world: World, name: str, scheduler: Scheduler) -> None:
        self.world, self.name, self.scheduler = world, name, scheduler
        self.job, self.clock, self.versions = world.job, world.clock, world.versions
        world.nodes[name] = self
        nic_bytes_per_s = self.nic_per_link * self.job.link_bytes_per_s
        self.up, self.down = Pipe(self.clock, nic_bytes_per_s), Pipe(self.clock, nic_bytes_per_s)
        self.loop = Queue(self.clock, world.random.lognormvariate(0, 0.05))
        self.fault: Fault = "healthy"
        self.struck_at_s = math.inf
        self.head = 0
        self.sources: dict[str, Subscription] = {}
        self.subscribers: dict[Subscription, None] = {}
        self.sent_bytes = Counter[Series]()
        self.held, self.prefetched, self.awaited = ItemSet(), ItemSet(), ItemSet()
        self.is_prefetching = True
        self.held.listeners.append(self._announce)
        scheduler.link.claimed.listeners.append(self._announce)
        self.prefetched.listeners.append(self.update_want)
        self.awaited.listeners.append(self.update_want)
        self._waiters: defaultdict[Item, list[set[Item]]] = defaultdict(list)
        self._changed: dict[Series, None] = {}
        self._is_announcing = False
        self._ticks, self._ticked_at_s = 0, self.clock.now_s
        self._tasks: list[Task] = []

    @property
    def is_running(self) -> bool:
        return self.fault not in ("dead", "frozen")

    def start(self, *tasks: Task) -> None:
        self._tasks, self._ticked_at_s = list(tasks), self.clock.now_s
        self.clock.after(self.world.random.uniform(0, TIMING.tick_s), self._tick)

    def strike(self, fault: Fault) -> None:
        self.fault, self.struck_at_s = fault, self.clock.now_s
        if fault == "slow":
            self.up.slow_down(10)
        if fault == "dead":
            for subscription in [*self.sources.values(), *self.subscribers]:
                subscription.close()

    def wake(self) -> None:
        if self.is_running:
            self._tasks = [task for task in self._tasks if next(task, True) is None]
            self._dispatch()

    # For subclasses.

    def keep(self, source: "Node", item: Item) -> None:
        self.held.add(item)

    def shown_to(self, subscription: Subscription, series: Series) -> int:
        return ALL

    def read_at_s(self, item: Item) -> float:
        return self.clock.now_s

    def on_stalled(self, series: Series) -> None:
        pass

    def on_lost(self, subscription: Subscription) -> None:
        del self.sources[subscription.source.name]
        self.scheduler.disconnected(subscription.source.name, self.clock_s())

    def on_left(self, subscription: Subscription) -> None:
        self.subscribers.pop(subscription, None)

    # As a subscriber.

    def subscribe(self, source: "Node", kind: Kind) -> Subscription:
        link, is_far = self.world.link, kind.is_across_link
        pipes = [source.up, self.down, link] if is_far else [source.up, self.down]
        delay_s = self.job.round_trip_s / 2 if is_far else LAN_DELAY_S
        subscription = self.sources[source.name] = Subscription(source, self, pipes, delay_s)
        self.scheduler.connected(source.name, kind)
        self.loop.book(jobs.HANDSHAKE_S)
        if source.fault == "dead":
            self.clock.after(2 * delay_s, subscription.close)
        else:
            subscription.tell(partial(source.accept, subscription))
        return subscription

    def take(
        self, items: Iterable[Item], until: Callable[[], bool] = lambda: False
    ) -> Generator[None, None, bool]:
        """Returns whether they all came. `until` is looked at once a tick."""
        missing = set[Item]()
        for item in (wanted := [item for item in items if not self.has(item)]):
            missing.add(item)
            self._waiters[item].append(missing)
            self.awaited.add(item)
        looked_at = self._ticks
        while missing and not (looked_at != (looked_at := self._ticks) and until()):
            yield
        for item in filter(missing.__contains__, wanted):
            self._waiters[item] = [other for other in self._waiters[item] if other is not missing]
            if not self._waiters[item]:
                self.awaited.discard(item)
        return not missing

    def has(self, item: Item) -> bool:
        return item in self.held

    def update_want(self, series: Series) -> None:
        awaited = self.awaited[series]
        bits = awaited | (self.prefetched[series] if self.is_prefetching else 0)
        self.scheduler.want(series, bits, self.clock_s(), is_awaited=bool(awaited))

    def clock_s(self) -> float:
        """It stands still while the loop is starved."""
        since_s = self.clock.now_s - self._ticked_at_s
        return self._ticks * TIMING.tick_s + min(since_s, TIMING.tick_s)

    def _tick(self, has_waited_its_turn: bool = False) -> None:
        if not has_waited_its_turn:
            self.clock.at(self.loop.book(jobs.MESSAGE_S), self._tick, True)
        elif self.is_running:
            self._ticks, self._ticked_at_s = self._ticks + 1, self.clock.now_s
            for subscription in list(self.sources.values()):
                self._count_bytes(subscription)
                source = subscription.source
                silent_s = 0 if source.is_running else self.clock.now_s - source.struck_at_s
                if silent_s > TIMING.disconnect_s:
                    subscription.close()
            overdue = self.scheduler.tick(self.clock_s())
            for name in overdue.to_disconnect:
                self.sources[name].close()
            for series in overdue.stalled:
                self.on_stalled(series)
            self.wake()
            self.clock.after(TIMING.tick_s, self._tick)

    def _count_bytes(self, subscription: Subscription) -> None:
        name, left = (
            subscription.source.name,
            map(Pipe.left_bytes, subscription.pipes, subscription.marks),
        )
        arrived_bytes = int(subscription.sent_bytes - max(left, default=0))
        new_bytes = max(arrived_bytes - subscription.counted_bytes, 0)
        subscription.counted_bytes += new_bytes
        self.scheduler.received(name, new_bytes, self.clock_s())
        if subscription.unread:
            self.scheduler.checking(name, self.clock_s())

    def _dispatch(self) -> None:
        for name, item in self.scheduler.requests(self.clock_s()):
            subscription = self.sources[name]
            queue = subscription.snapshots if is_compacted(item) else subscription.deltas
            subscription.tell(partial(queue.append, item))

    def _arrive(self, subscription: Subscription, batch: list[Message], item: Item | None) -> None:
        subscription.unread.append((batch, item))
        if len(subscription.unread) == 1:
            self._read_next(subscription)

    def _read_next(self, subscription: Subscription) -> None:
        """Connections take turns, so a long queue on one keeps nothing else from the loop."""
        _, item = subscription.unread[0]
        work_s = self.fetch_cost.of(self.versions.size_bytes(item)) if item else jobs.MESSAGE_S
        self.clock.at(self.loop.book(work_s), self._read, subscription)

    def _read(self, subscription: Subscription) -> None:
        batch, item = subscription.unread.popleft()
        if not (subscription.is_open and self.is_running):
            return
        if subscription.unread:
            self._read_next(subscription)
        for message in batch:
            message()
        if item and subscription.is_open:
            self._count_bytes(subscription)
            source, size_bytes = subscription.source, self.versions.size_bytes(item)
            self.keep(source, item)
            for missing in self._waiters.pop(item, ()):
                missing.discard(item)
            self.awaited.discard(item)
            self.scheduler.delivered(source.name, item, size_bytes, self.clock_s())
            self.prefetched.discard(item)
            self.wake()
        else:
            self._dispatch()

    def _refused(self, source: "Node", item: Item) -> None:
        self.scheduler.refused(source.name, item, self.clock_s())

    # As a source.

    def accept(self, subscription: Subscription) -> None:
        self.loop.book(jobs.HANDSHAKE_S)
        self.subscribers[subscription] = None
        self.announce_to(subscription, self.held.series)

    def hear(self, subscription: Subscription, message: Message) -> None:
        if subscription.is_open and self.is_running:
            message()
            self.answer(subscription)

    def _announce(self, series: Series) -> None:
        self._changed[series] = None
        if not self._is_announcing:
            self._is_announcing = True
            self.clock.at(self.loop.book(0), self._send_announcements)

    def _send_announcements(self) -> None:
        changed, self._changed = list(self._changed), {}
        self._is_announcing = bool(changed)
        if changed:
            for subscription in self.subscribers:
                self.announce_to(subscription, changed)
            done_s = self.loop.book(3e-6 * len(self.subscribers) * len(changed))
            self.clock.at(done_s + TIMING.announce_s, self._send_announcements)

    def announce_to(self, subscription: Subscription, changed: list[Series]) -> None:
        subscriber = subscription.subscriber
        for series in changed:
            held = self.held[series] & self.shown_to(subscription, series)
            bits = (
                held,
                self.scheduler.link.claimed[series] if type(subscriber) is type(self) else 0,
            )
            if bits != subscription.announced.get(series, (0, 0)):
                subscription.announced[series] = bits
                message = partial(subscriber.scheduler.announced, self.name, series, *bits)
                subscription.outbox[series] = message, 30 + sum(map(int.bit_length, bits)) // 8
        self.answer(subscription)

    def answer(self, subscription: Subscription) -> None:
        if subscription.is_sending or not (subscription.is_open and self.is_running):
            return
        queue = subscription.deltas or subscription.snapshots
        if queue and self.fault != "withholding":
            series, position = locate(item := queue.popleft())
            if (self.held[series] & self.shown_to(subscription, series)) >> position & 1:
                size_bytes, subscription.is_sending = self.versions.size_bytes(item), True
                self.sent_bytes[series] += size_bytes
                self.loop.book(self.serve_cost.each_s)
                self.clock.at(
                    self.read_at_s(item), self._next_block, subscription, item, size_bytes
                )
            else:
                refusal = partial(subscription.subscriber._refused, self, item)
                subscription.outbox[item] = refusal, 40
                self.announce_to(subscription, [series])
        elif subscription.outbox:
            batch, size_bytes = _take_outbox(subscription)
            wire_s = max([pipe.slip_in(size_bytes) for pipe in subscription.pipes])
            self._deliver(subscription, self.loop.book(jobs.MESSAGE_S) + wire_s, batch, None)

    def _next_block(self, subscription: Subscription, item: Item, left_bytes: int) -> None:
        work_s = self.serve_cost.byte_s * min(left_bytes, BLOCK_BYTES)
        self.clock.at(self.loop.book(work_s), self._send_block, subscription, item, left_bytes)

    def _send_block(self, subscription: Subscription, item: Item, left_bytes: int) -> None:
        """It has gone when the slowest pipe on the way has carried it. Announcements go with it."""
        if not (subscription.is_open and self.is_running):
            return
        batch, size_bytes = _take_outbox(subscription)
        wire_bytes = size_bytes + min(left_bytes, BLOCK_BYTES) * WIRE_BYTES_PER_BYTE
        pipes_left = len(subscription.pipes)

        def carried() -> None:
            nonlocal pipes_left
            if pipes_left := pipes_left - 1:
                return
            is_last, subscription.marks = left_bytes <= BLOCK_BYTES, []
            if batch or is_last:
                self._deliver(subscription, self.clock.now_s, batch, item if is_last else None)
            if is_last:
                subscription.is_sending = False
                self.answer(subscription)
            else:
                self._next_block(subscription, item, left_bytes - BLOCK_BYTES)

        subscription.sent_bytes += wire_bytes
        subscription.marks = [pipe.carry(wire_bytes, carried) for pipe in subscription.pipes]

    def _deliver(
        self, subscription: Subscription, sent_s: float, batch: list[Message], item: Item | None
    ) -> None:
        at_s = max(subscription.arrives_at_s, sent_s + subscription.delay_s)
        subscription.arrives_at_s = at_s
        self.clock.at(at_s, subscription.subscriber._arrive, subscription, batch, item)


def _take_outbox(subscription: Subscription) -> tuple[list[Message], int]:
    taken, subscription.outbox = subscription.outbox.values(), {}
    return [message for message, _ in taken], BATCH_BYTES + sum(size for _, size in taken)


def run_bounded(tasks: Iterable[Task], width: int) -> Task:
    waiting, running = iter(tasks), list[Task]()
    while True:
        running = [task for task in running if next(task, True) is None]
        while len(running) < width and (task := next(waiting, None)):
            if next(task, True) is None:
                running.append(task)
        if not running:
            return
        yield
