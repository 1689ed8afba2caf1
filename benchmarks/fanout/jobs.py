"""What is simulated: one version, its fleet, and what each step costs."""

from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

from weightrelay.codec.piece import plan_delta_pieces
from weightrelay.local.synth_model import model_layout
from weightrelay.weights.hashing import HASH_BYTES

Fault = Literal["healthy", "dead", "frozen", "slow", "withholding", "churn"]

DELTA_SHARE = 0.0107  # of the weights' bytes, at 3% changed
AHEAD = 7  # the pieces that a worker fetches while each of its threads applies one
ENCODE_BYTES_PER_S, APPLY_BYTES_PER_S = 0.87e9, 1.74e9  # on one thread (journal/threads.md)


class Cost(NamedTuple):
    """Seconds of a node's one event loop, with TLS."""

    each_s: float
    byte_s: float

    def of(self, size_bytes: float) -> float:
        return self.each_s + self.byte_s * size_bytes


class Costs(NamedTuple):
    """`calibrate` measures them. A store is taken to cost what a relay does."""

    worker_fetch: Cost = Cost(1.66e-3, 2.11e-9)  # with handing it to the threads that apply it
    worker_serve: Cost = Cost(0.113e-3, 1.12e-9)
    relay_fetch: Cost = Cost(2.70e-3, 3.47e-9)
    relay_serve: Cost = Cost(0.456e-3, 1.34e-9)
    poll: Cost = Cost(0.260e-3, 1.12e-9)  # a relay's, with the bytes of any draft in its answer


MEASURED = Costs()
FREE = Costs(*[Cost(0, 0)] * 5)


@dataclass(frozen=True, kw_only=True)
class Job:
    delta_bytes: float
    manifest_bytes: float
    pieces: int
    workers: tuple[int, ...] = (300,)  # in each region
    round_trips_s: tuple[float, ...] = (0.150,)  # of each region's link
    relays: int = 2  # in each region
    link_bits_per_s: float
    nic_bits_per_s: float  # of workers and relays
    store_nic_bits_per_s: float
    lan_round_trip_s: float = 0.0002
    encode_s: float  # the whole version, alone
    apply_s: float
    commit_s: float = 0.05  # from the last piece's being stored
    window: int = 16 + AHEAD  # the pieces that a worker fetches or applies at once
    costs: Costs = MEASURED
    poll_bytes: float = 1220  # of an answer about the head on the wire, among 625 pollers
    machine_spread: float = 0.05  # the deviation of the logarithm of a machine's speed
    piece_spread: float = 0.4  # and of a piece's size
    fault: Fault = "healthy"
    seed: int = 0

    def with_workers(self, count: int) -> "Job":
        return replace(self, workers=(count,) * len(self.round_trips_s))


def scaled(model_bytes: int, encode_s: float, apply_s: float) -> Job:
    """The full job, with every link and NIC shrunk with the model."""
    layout, link_bits_per_s = model_layout(model_bytes), 10e9 * model_bytes / 140e9
    pieces = len(plan_delta_pieces(layout))
    return Job(
        delta_bytes=DELTA_SHARE * model_bytes,
        manifest_bytes=HASH_BYTES * layout.chunk_count + 42 * pieces + len(layout.encoded) / 8,
        pieces=pieces,
        link_bits_per_s=link_bits_per_s,
        nic_bits_per_s=2.5 * link_bits_per_s,
        store_nic_bits_per_s=10 * link_bits_per_s,
        encode_s=encode_s,
        apply_s=apply_s,
    )


def full_size() -> Job:
    """Sixteen threads apply 12 GB/s (journal/threads.md). The trainer's ranks keep up with that."""
    return scaled(140_000_000_000, encode_s=140 / 12, apply_s=140 / 12)


def fleet900() -> Job:
    size_bytes = 28_000_000
    job = scaled(size_bytes, size_bytes / ENCODE_BYTES_PER_S, size_bytes / APPLY_BYTES_PER_S)
    return replace(job, window=1 + AHEAD)
