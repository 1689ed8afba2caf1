"""What ranks say to each other. In one publish:

rank 0          <- Offer      Recall ->  <- Ready      Upload ->  <- Uploaded      Ending ->

If any ranks are replicas, Compare and Hashes come before Recall. If the head turns out to be lost,
rank 0 starts again from Recall, for a keyframe. While they upload, any two ranks may pass edges and
Codings.
"""

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.manifest import Entry, PieceInfo
from weightrelay.publisher.ranks.ownership import Assignment, Holding
from weightrelay.publisher.version import Version


class Offer(msgspec.Struct, frozen=True, array_like=True):
    """What a rank was given to publish."""

    moment: str | None  # its step
    holdings: list[Holding]
    members_tag: int  # of the cluster.toml that it goes by


class Compare(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Hash these, which another rank holds too."""

    holdings: list[Holding]


class Hashes(msgspec.Struct, frozen=True, array_like=True):
    by_name: dict[str, bytes]


class Recall(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Hold the head's bits of these chunks. Without a head, a keyframe is coming."""

    assignment: Assignment
    head: Entry | None


class Ready(msgspec.Struct, frozen=True, array_like=True):
    missing: str | None = None  # why the head can't be had


class Upload(msgspec.Struct, frozen=True, array_like=True, tag=True):
    attempt: Attempt


class Order(msgspec.Struct, frozen=True, array_like=True):
    """Any of rank 0's messages, since a follower can't know which comes next."""

    what: Compare | Recall | Upload


class Codings(msgspec.Struct, frozen=True, array_like=True):
    """From a helper to a packer."""

    by_first_chunk: dict[int, list[bytes]]


class Uploaded(msgspec.Struct, array_like=True):
    pieces: dict[int, PieceInfo]  # by index: those that the rank has put on two stores
    hashes: dict[int, bytes]  # of each run of chunks that it coded, by the first
    changed_bytes: int  # about how much of those chunks lies in elements that changed


class Ending(msgspec.Struct, frozen=True, array_like=True):
    """How one rank's call ended: with a version or an error, or with neither if it only met."""

    version: Version | None
    error: str = ""  # the name of its class
    reason: str = ""
