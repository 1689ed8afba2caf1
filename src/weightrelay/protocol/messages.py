"""This module defines requests, replies and saved records, and encodes them as MessagePack."""

from functools import cache
from typing import Any, TypeVar

import msgspec

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt
from weightrelay.errors import Corrupt
from weightrelay.protocol.log import Branch, Keyframe, LogState
from weightrelay.protocol.manifest import Natural

T = TypeVar("T")

_decoder_of: Any = cache(msgspec.msgpack.Decoder)  # Making a decoder is far slower than using it.


class Replicate(msgspec.Struct, frozen=True, array_like=True):
    """Asks a store to hold a version and its chain, fsynced, fetching what it lacks."""

    attempt: Attempt
    # This is where the chain begins. The default is the log's newest keyframe.
    keyframe: Keyframe | None = None
    frees_others: bool = False  # Other copies will be deleted because of the answer.
    # A restore sends its epoch, which any bucket must record before the restore commits.
    epoch: Natural = 0
    origin: Attempt | None = None  # the origin that the log will have after that restore
    capacity_bytes: Natural = 0  # A store whose whole disk is smaller than this must fetch nothing.
    # The caller will ask again before it relies on the answer. So for the earlier versions of the
    # chain, the store may trust its last listing of the bucket.
    is_provisional: bool = False


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """A store answers `Replicate` with the number of pieces that it still lacks."""

    missing_pieces: int
    store: str = ""  # the name of the store that answers
    has_bucket: bool = False
    boot_id: str = ""  # See `Answerer` in `storage/stores.py`.


class Inventory(msgspec.Struct, frozen=True, array_like=True):
    """An inventory is what a store knows without the log. A restore rebuilds the log from these."""

    seen: LogState
    attempts: list[Attempt]
    whole: list[Attempt]  # the attempts whose manifest and trainer's pieces are all on the store
    keyframes: list[Keyframe]
    store: str = ""
    # These are the highest numbers in the names of the bucket's marks, including corrupt marks.
    marked_version: int = 0
    marked_epoch: int = 0
    # If False, `seen` may be older than what the store saw before it lost its disk.
    caught_up: bool = False
    # This is the newest mark in the bucket that a store is known to have made.
    signed_mark: LogState | None = None
    marked_origin: Attempt | None = None  # the origin in the bucket's marks, signed or not
    # These attempts' manifests are intact, but lack a trusted signature.
    untrusted: list[Attempt] = []


class Mark(msgspec.Struct, frozen=True, array_like=True):
    """A store reports its high-water mark: the latest state of the log that it has seen."""

    store: str
    seen: LogState
    caught_up: bool
    is_confirmed: bool = False  # The store knows that two stores have saved the head of `seen`.
    boot_id: str = ""
    # This lists the log's branches, and the store's own branch while the store refuses the log.
    set_aside: list[Branch] = []


def encode(message: object) -> bytes:
    return msgspec.msgpack.encode(message)


def decode(data: bytes | bytearray, kind: type[T]) -> T:
    try:
        message: T = _decoder_of(kind).decode(data)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Corrupt(f"malformed {kind.__name__}: {error}") from None
    return message


def seal(record: object) -> bytes:
    """Encodes a record with a checksum, for a disk or a bucket."""
    return envelope.seal([encode(record)])


def unseal(data: bytes, kind: type[T], name: str) -> T:
    return decode(bytes(envelope.unseal(data, name).body), kind)
