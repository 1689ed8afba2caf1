"""What ranks say to each other. In one publish:

rank 0          <- Offer      Recall ->  <- Ready      Upload ->  <- Report      Ending ->

If the head turns out to be lost, rank 0 starts again from Recall, for a keyframe. While they
upload, any two ranks may pass edges and Codings.
"""

from dataclasses import dataclass

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.fanout import Address
from weightrelay.protocol.manifest import Entry, PieceInfo
from weightrelay.publisher.ownership import Assignment, Holding


@dataclass(frozen=True, slots=True)
class Version:
    number: int
    hash: str
    size_bytes: int  # of its pieces and manifest: what crosses each link
    raw_bytes: int
    keyframe: bool
    changed: float | None = None  # the share of the weights, from a sample; None for a keyframe


class Joiner(msgspec.Struct, frozen=True, array_like=True):
    rank: int
    count: int
    address: Address
    nonce: str  # tells a request made again from another process's


class Roster(msgspec.Struct, frozen=True, array_like=True):
    name: str
    addresses: list[Address]  # by rank


class Offer(msgspec.Struct, frozen=True, array_like=True):
    step: str | None
    holdings: list[Holding]


class Recall(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Hold the head's bits of these chunks. Without a head, a keyframe is coming."""

    assignment: Assignment
    head: Entry | None


class Ready(msgspec.Struct, frozen=True, array_like=True):
    missing: str | None = None  # why the head can't be had


class Upload(msgspec.Struct, frozen=True, array_like=True, tag=True):
    attempt: Attempt


class Order(msgspec.Struct, frozen=True, array_like=True):
    what: Recall | Upload


class Codings(msgspec.Struct, frozen=True, array_like=True):
    """From a helper to a packer."""

    by_first_chunk: dict[int, list[bytes]]


class Report(msgspec.Struct, array_like=True):
    pieces: dict[int, PieceInfo]  # by index: those that the rank has put on two stores
    hashes: dict[int, bytes]  # of each run of chunks that it coded, by the first
    changed_bytes: int  # about how many of them lie in elements that changed


class Ending(msgspec.Struct, frozen=True, array_like=True):
    version: Version | None
    error: str = ""  # the name of its class
    reason: str = ""
