"""Machines, and one request for a piece from start to end."""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from benchmarks.fanout.events import Clock, Pipe, Queue
from benchmarks.fanout.jobs import Job

WIRE_BYTES_PER_BYTE = 1514 / 1448
REQUEST_BYTES, REPLY_BYTES = 220, 320  # headers, with the acknowledgements that they draw


@dataclass(frozen=True, eq=False)
class Piece:
    number: int
    size_bytes: float
    is_manifest: bool = False


@dataclass(eq=False, slots=True)
class Fetch:
    asker: "Host"
    source: "Host"
    piece: Piece
    asked_at_s: float
    beside: "Fetch | None" = None  # an earlier request for the same piece, which it races

    @property
    def racing(self) -> list["Host"]:
        return [self.source, *(self.beside.racing if self.beside else ())]

    @property
    def is_wanted(self) -> bool:
        latest = self.asker.fetching.get(self.piece)
        while latest and latest is not self:
            latest = latest.beside
        return latest is self


class Host:
    """A cache that pulls through: asked for a piece that it lacks, it fetches it and answers."""

    def __init__(self, clock: Clock, job: Job, role: str, speed: float) -> None:
        self.clock, self.role, self.costs = clock, role, job.costs
        self.state = "healthy"
        bits_per_s = job.store_nic_bits_per_s if role == "store" else job.nic_bits_per_s
        self.up, self.down = Pipe(clock, bits_per_s / 8), Pipe(clock, bits_per_s / 8)
        self.loop = Queue(clock, speed)
        self.held_since_s: dict[Piece, float] = {}
        self.fetching: dict[Piece, Fetch | None] = {}  # None until a source has been chosen
        self.choose_source: Callable[[Host, Piece], None] = lambda *_: None
        self.on_arrival: Callable[[Fetch], None] = lambda _: None
        self.on_refusal: Callable[[Fetch], None] = lambda _: None
        self.sent_bytes = 0.0
        self.requests = 0
        # What lies between it and the stores, if it is a relay.
        self.link: Pipe | None = None
        self.link_delay_s = 0.0
        self._lan_round_trip_s = job.lan_round_trip_s
        self._unread: deque[Fetch] = deque()
        self._waiting: defaultdict[Piece, list[Fetch]] = defaultdict(list)
        is_worker, costs = role == "worker", job.costs
        self._fetch = costs.worker_fetch if is_worker else costs.relay_fetch
        self._serve = costs.worker_serve if is_worker else costs.relay_serve

    @property
    def is_running(self) -> bool:
        return self.state not in ("dead", "frozen")

    def obtain(self, piece: Piece) -> None:
        if piece not in self.held_since_s and piece not in self.fetching:
            self.fetching[piece] = None
            self.choose_source(self, piece)

    def ask(self, source: "Host", piece: Piece, beside: Fetch | None = None) -> None:
        """Gives up any earlier request for the same piece, unless it is made `beside` that."""
        since_s = beside.asked_at_s if beside else self.clock.now_s
        fetch = self.fetching[piece] = Fetch(self, source, piece, since_s, beside)
        # A LAN's whole round trip is spent here, which saves an event on the way back.
        delay_s = self.link_delay_s if source.role == "store" else self._lan_round_trip_s
        self.clock.after(delay_s, source._hear, fetch)

    def take(self, fetch: Fetch) -> None:
        """The last byte is in. The loop reads one piece at a time, between its other work."""
        if fetch.is_wanted and fetch.source.is_running:
            self._unread.append(fetch)
            if len(self._unread) == 1:
                self._read_next()

    def send(self, to: "Host", size_bytes: float, then: Callable[[], None]) -> None:
        """Ends when the slowest pipe on the way has carried it all."""
        pipes = [self.up, to.down]
        if to.link and self.role == "store":
            pipes.append(to.link)
            then = partial(self.clock.after, to.link_delay_s, then)
        left = len(pipes)

        def carried() -> None:
            nonlocal left
            left -= 1
            if not left:
                then()

        for pipe in pipes:
            pipe.carry(size_bytes, carried)

    def _hear(self, fetch: Fetch) -> None:
        if self.state == "dead" and fetch.is_wanted:
            fetch.asker.on_refusal(fetch)
        elif self.is_running:
            self.requests += 1
            if fetch.piece in self.held_since_s:
                self._answer(fetch)
            else:
                self._waiting[fetch.piece].append(fetch)
                self.obtain(fetch.piece)

    def _answer(self, fetch: Fetch) -> None:
        if fetch.is_wanted and self.state != "withholding":
            work_s = self._serve.of(fetch.piece.size_bytes)
            self.clock.at(self.loop.book(work_s), self._transmit, fetch)

    def _transmit(self, fetch: Fetch) -> None:
        if self.is_running:
            piece = fetch.piece
            self.sent_bytes += piece.size_bytes
            # Requests go the other way, but nearly every host both asks and answers.
            size_bytes = piece.size_bytes * WIRE_BYTES_PER_BYTE + REQUEST_BYTES + REPLY_BYTES
            self.send(fetch.asker, size_bytes, partial(fetch.asker.take, fetch))

    def _read_next(self) -> None:
        work_s = self._fetch.of(self._unread[0].piece.size_bytes)
        self.clock.at(self.loop.book(work_s), self._on_read)

    def _on_read(self) -> None:
        fetch = self._unread.popleft()
        if self._unread:
            self._read_next()
        self._keep(fetch)

    def _keep(self, fetch: Fetch) -> None:
        if fetch.is_wanted and self.is_running:
            del self.fetching[fetch.piece]
            self.held_since_s[fetch.piece] = self.clock.now_s
            for waiting in self._waiting.pop(fetch.piece, ()):
                self._answer(waiting)
            self.on_arrival(fetch)
