"""This module defines the messages between ranks. One publish has this exchange:

1. Each follower sends an `Offer` to rank 0.
2. If blocks of FP8 span ranks, rank 0 sends `Settle`, and gets `Ready`.
3. If any ranks hold the same rows, rank 0 sends `Compare`, and gets `Hashes`.
4. Rank 0 sends `Recall`, and gets `Ready`.
5. Rank 0 sends `Upload`, and gets `Uploaded`. Meanwhile any two ranks may pass lists of `Codings`.
6. Each follower gets rank 0's `Ending`.

If the head turns out to be lost, rank 0 starts again from `Recall`, for a keyframe. Holdings and
assignments grow with the model, so they are sent only when they change.
"""

import msgspec

from weightrelay.codec.piece import Attempt
from weightrelay.protocol.manifest import Entry, PieceInfo
from weightrelay.publisher.fp8.scheme import Scheme
from weightrelay.publisher.ranks.ownership import Assignment, Holding, Sampled
from weightrelay.publisher.version import Version

RESUMING = "nothing (it called resume)"  # `resume` offers this in place of a step.


class Ended(msgspec.Struct, frozen=True, array_like=True):
    """A rank reports that it has reached the end of a stream that it was expecting."""

    is_as_expected: bool
    sampled: Sampled | None


class Offer(msgspec.Struct, frozen=True, array_like=True):
    """A rank tells rank 0 what it was given to publish."""

    moment: str | None  # its step: see `Options.moment`
    # This is None if the holdings are those that rank 0 last accepted.
    holdings: list[Holding] | None
    members_tag: int  # the tag of the members in the rank's cluster.toml
    scheme: Scheme = ()  # what it quantises
    border_maxima: bytes = b""  # the maxima of its parts of the FP8 blocks that span ranks
    lacking: frozenset[str] = frozenset()  # parameters that its model leaves to other ranks
    elsewhere: tuple[str, ...] = ()
    # These are tensors that other ranks must offer. The field is sent only with the holdings.
    sampled: Sampled | None = None


class Settle(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Rank 0 sends the overall maxima of the FP8 blocks that span ranks, to scale those by."""

    border_maxima: bytes


class Compare(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Rank 0 asks a rank to hash these holdings, which another rank has too."""

    holdings: list[Holding] | None  # None means the same as last time.


class Hashes(msgspec.Struct, frozen=True, array_like=True):
    by_name: dict[str, bytes]


class Recall(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Rank 0 has a rank bring its base to `head`. If `head` is None, a keyframe comes next."""

    assignment: Assignment | None  # None means the same as last time.
    head: Entry | None
    is_resuming: bool = False  # If True, this call's tensors are a checkpoint to start from.


class Ready(msgspec.Struct, frozen=True, array_like=True):
    missing: str | None = None  # why the rank can't get the head
    checkpoint: int = 0  # the fingerprint of this rank's part of the last loaded checkpoint


class Upload(msgspec.Struct, frozen=True, array_like=True, tag=True):
    attempt: Attempt


class Order(msgspec.Struct, frozen=True, array_like=True):
    """Wraps any message from rank 0, since a follower can't know which kind comes next."""

    what: Settle | Compare | Recall | Upload


class Uploaded(msgspec.Struct, array_like=True):
    pieces: dict[int, PieceInfo]  # the pieces that the rank has put on two stores, by index
    hashes: dict[int, bytes]  # the hashes of each run of chunks that it packed, by first chunk
    changed_bytes: int  # the total size of the changed elements in the weights that it coded


class Ending(msgspec.Struct, frozen=True, array_like=True):
    """A rank's call ends with a version or an error, or with neither if it was only a barrier."""

    version: Version | None
    error: str = ""  # the name of the error's class
    reason: str = ""
