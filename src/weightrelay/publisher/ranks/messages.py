"""What ranks say to each other. In one publish:

rank 0          <- Offer      Recall ->  <- Ready      Upload ->  <- Uploaded      Ending ->

If any ranks are replicas, Compare and Hashes come before Recall. If the head turns out to be lost,
rank 0 starts again from Recall, for a keyframe. While they upload, any two ranks may pass lists of
Codings. Holdings and assignments grow with the model, so they are sent only when they change.
If blocks of FP8 lie across ranks, Settle and Ready follow the offers.
"""

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.manifest import Entry, PieceInfo
from weightrelay.publisher.fp8.scheme import Scheme
from weightrelay.publisher.ranks.ownership import Assignment, Holding, Sampled
from weightrelay.publisher.version import Version

RESUMING = "nothing (it called resume)"  # in place of a step


class Ended(msgspec.Struct, frozen=True, array_like=True):
    """A rank has coded all of a stream that it expected."""

    is_as_expected: bool
    sampled: Sampled | None


class Offer(msgspec.Struct, frozen=True, array_like=True):
    """What a rank was given to publish."""

    moment: str | None  # its step
    holdings: list[Holding] | None  # None if they are those that rank 0 last accepted
    members_tag: int  # of the cluster.toml that it goes by
    scheme: Scheme = ()  # what it quantises
    border_maxima: bytes = b""  # of its part of the blocks that lie across ranks
    lacking: frozenset[str] = frozenset()  # parameters that its model leaves to other ranks
    elsewhere: tuple[str, ...] = ()  # tensors that others must offer. It is sent with the holdings.
    sampled: Sampled | None = None


class Settle(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Scale those blocks by these maxima, which are of all their parts."""

    border_maxima: bytes


class Compare(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Hash these, which another rank holds too."""

    holdings: list[Holding] | None  # None if they are the last ones


class Hashes(msgspec.Struct, frozen=True, array_like=True):
    by_name: dict[str, bytes]


class Recall(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Hold the head's bits of these chunks. Without a head, a keyframe is coming."""

    assignment: Assignment | None  # None if it is the last one
    head: Entry | None
    is_resuming: bool = False  # so the tensors of this call are a checkpoint to start from


class Ready(msgspec.Struct, frozen=True, array_like=True):
    missing: str | None = None  # why the head can't be had
    checkpoint: int = 0  # the fingerprint of this rank's part of the last one that it loaded


class Upload(msgspec.Struct, frozen=True, array_like=True, tag=True):
    attempt: Attempt


class Order(msgspec.Struct, frozen=True, array_like=True):
    """Any of rank 0's messages, since a follower can't know which comes next."""

    what: Settle | Compare | Recall | Upload


class Uploaded(msgspec.Struct, array_like=True):
    pieces: dict[int, PieceInfo]  # by index: those that the rank has put on two stores
    hashes: dict[int, bytes]  # of each run of chunks that it packed, by the first
    changed_bytes: int  # how much of the weights that it coded lies in elements that changed


class Ending(msgspec.Struct, frozen=True, array_like=True):
    """How one rank's call ended: with a version or an error, or with neither if it only met."""

    version: Version | None
    error: str = ""  # the name of its class
    reason: str = ""
