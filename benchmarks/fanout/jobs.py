"""What is simulated: a model, its versions, one region, and what each step costs."""

import math
import random
from dataclasses import dataclass, replace
from functools import cache
from typing import Literal, NamedTuple

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.codec.placement import all_spans, cut_range, plan_delta_pieces
from weightrelay.local.synth_model import model_layout
from weightrelay.weights.hashing import HASH_BYTES

# "slow" sends at a tenth of its NIC's rate. "withholding" announces pieces and never sends them.
Fault = Literal["healthy", "dead", "frozen", "slow", "withholding", "no peer", "one peer"]

KEYFRAME_SHARE = 0.68  # of the weights' bytes
ENCODE_BYTES_PER_S, APPLY_BYTES_PER_S = 0.87e9, 1.74e9  # on one thread (journal/threads.md)


class Cost(NamedTuple):
    """Seconds of a node's one event loop, with TLS."""

    each_s: float
    byte_s: float = 0.0

    def of(self, size_bytes: float) -> float:
        return self.each_s + self.byte_s * size_bytes


# For a piece, these were measured on real nodes (journal/fanout.md). A store costs as a relay does.
WORKER_FETCH, WORKER_SERVE = Cost(1.66e-3, 2.11e-9), Cost(0.113e-3, 1.12e-9)
RELAY_FETCH, RELAY_SERVE = Cost(2.70e-3, 3.47e-9), Cost(0.456e-3, 1.34e-9)
POLL_S = 0.26e-3  # for a relay to tell one worker of a commit
# These are estimates: at each end of a batch of announcements, and of a new connection.
MESSAGE_S, HANDSHAKE_S = 0.1e-3, 2e-3


@dataclass(frozen=True, kw_only=True)
class Job:
    model_bytes: int
    encode_s: float  # a whole version, alone
    threads: float = 1.0  # on each worker
    step_s: float = 10.0
    versions: int = 3  # that are published, the first at time 0
    delta_share: float = 0.0107  # of the weights' bytes, which is what 3% changed codes to
    changed_share: float = 1.0  # of the chunks, in one run, hold all of a delta
    round_trip_s: float = 0.150  # of the link
    relays: int = 2
    workers: int = 300
    loop_slowdown: float = 1.0  # of the workers
    # At time 0 the region's link comes back after this many versions,
    missed: int = 0
    # and this many of its workers start, that many versions behind it or else with nothing.
    late: int = 0
    behind: int | None = None
    relays_are_empty: bool = False
    # These strike a third of the way through the first version.
    fault: Fault = "healthy"
    victims: int = 15
    relay_fault: Fault = "healthy"
    seed: int = 0

    @property
    def link_bytes_per_s(self) -> float:
        """The full job has 10 Gbit/s, and every link and NIC shrinks with the model."""
        return 10e9 / 8 * self.model_bytes / 140e9

    @property
    def head(self) -> int:
        """At time 0. Version 1 is the keyframe."""
        return 1 + max(self.behind or 0, 4) + self.missed


FLEET900 = Job(model_bytes=28_000_000, encode_s=0.03)
MACHINES = Job(model_bytes=1_400_000_000, encode_s=2.0, round_trip_s=0.090)
# Sixteen threads apply 12 GB/s (journal/threads.md). The trainer's ranks keep up with that.
FULL_SIZE = replace(
    MACHINES, model_bytes=140_000_000_000, encode_s=140 / 12, threads=7, step_s=30, versions=1
)


@cache
def attempt(version: int) -> Attempt:
    return Attempt(version, 1, 0)


class Versions:
    """The items of every version, cut as the codec cuts them."""

    def __init__(self, job: Job) -> None:
        self._job, self._layout = job, model_layout(job.model_bytes)
        self._random = random.Random(job.seed)
        self.spans = all_spans(self._layout)
        self.span_bytes = [self._layout.span_bytes(span) for span in self.spans]
        self._ranges = plan_delta_pieces(self._layout)
        self._sizes_bytes: dict[Item, int] = {}
        self.covered: dict[PieceName, float] = {}  # the share of the weights in a delta's piece
        self.pieces: dict[int, list[PieceName]] = {1: []}
        self.under: dict[int, list[list[PieceName]]] = {}  # by version and span
        for version in range(2, job.head + job.versions + 1):
            self._cut(version)

    def size_bytes(self, item: Item) -> int:
        if isinstance(item, Attempt):
            return HASH_BYTES * self._layout.chunk_count + 42 * len(self._ranges)
        if item.compacted:
            return int(KEYFRAME_SHARE * self.span_bytes[item.index])
        return self._sizes_bytes[item]

    def delta(self, version: int) -> list[Item]:
        return [*self.pieces[version], attempt(version)]

    def snapshot(self, version: int) -> list[Item]:
        return [PieceName(attempt(version), span, True) for span in range(len(self.spans))]

    def _cut(self, version: int) -> None:
        layout, job = self._layout, self._job
        count = math.ceil(job.changed_share * layout.chunk_count)
        first = self._random.randrange(layout.chunk_count - count + 1)
        weights = [0.0] * layout.chunk_count
        for index in range(first, first + count):
            chunk_bytes = layout.span_bytes(range(index, index + 1))
            weights[index] = chunk_bytes * self._random.lognormvariate(0, 0.4)
        unit_bytes = job.delta_share * job.model_bytes / sum(weights)
        sizes = [int(weight * unit_bytes) for weight in weights]
        holding: list[list[PieceName]] = []  # by chunk: its piece, or its slices
        for number, chunks in enumerate(self._ranges):
            cut = cut_range(layout, number, chunks.start, sizes[chunks.start : chunks.stop])
            for indexes, run in cut.items():
                names = [PieceName(attempt(version), index) for index in indexes]
                for name in names:
                    self._sizes_bytes[name] = 120 + sum(sizes[run.start : run.stop]) // len(names)
                    self.covered[name] = layout.span_bytes(run) / layout.size_bytes / len(names)
                holding += [names] * len(run)

        def pieces_of(chunks: range) -> list[PieceName]:
            return list({name: None for chunk in chunks for name in holding[chunk]})

        self.pieces[version] = pieces_of(range(layout.chunk_count))
        self.under[version] = list(map(pieces_of, self.spans))
