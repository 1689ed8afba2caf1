"""The bodies of requests and replies between nodes, and the records they keep, in MessagePack."""

from functools import cache
from typing import Any, TypeVar

import msgspec

from weightrelay.codec import envelope
from weightrelay.codec.piece import Attempt
from weightrelay.errors import Corrupt
from weightrelay.protocol.log import Branch, Keyframe, LogState
from weightrelay.protocol.manifest import Natural

T = TypeVar("T")

_decoder_of: Any = cache(msgspec.msgpack.Decoder)  # Making one takes far longer than using it.


class Replicate(msgspec.Struct, frozen=True, array_like=True):
    """Asks a store to hold a version and its chain, fsynced, fetching what it lacks."""

    attempt: Attempt
    keyframe: Keyframe | None = None  # where the chain begins: by default, the log's newest
    frees_others: bool = False  # Other copies will be deleted on the strength of the answer.
    epoch: Natural = 0  # a restore's, of which any bucket must know before that commits
    origin: Attempt | None = None  # that the log will have after that restore
    capacity_bytes: Natural = 0  # A disk that holds less in all is to fetch nothing for it.
    # The asker will ask again before it relies on the answer. So for the versions before this one,
    # the bucket's last listing will do.
    is_provisional: bool = False


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """The answer to Replicate."""

    missing_pieces: int
    store: str = ""  # the name of the one that answers
    has_bucket: bool = False
    boot_id: str = ""  # See `Answerer` in `storage/stores.py`.


class Inventory(msgspec.Struct, frozen=True, array_like=True):
    """What a store knows without the log, from which a lost log is restored."""

    seen: LogState
    attempts: list[Attempt]
    whole: list[Attempt]  # those of which it holds the manifest and all the trainer's pieces
    keyframes: list[Keyframe]
    store: str = ""
    # The highest in the names of the bucket's marks, damaged ones too.
    marked_version: int = 0
    marked_epoch: int = 0
    caught_up: bool = False  # If not, `seen` may be short of what it saw before it lost its disk.
    signed_mark: LogState | None = None  # the bucket's newest that a store is known to have made
    marked_origin: Attempt | None = None  # by the bucket's marks, signed or not
    untrusted: list[Attempt] = []  # whose manifests are intact, but lack a trusted signature


class Mark(msgspec.Struct, frozen=True, array_like=True):
    """How far a store has seen the log go."""

    store: str
    seen: LogState
    caught_up: bool
    is_confirmed: bool = False  # It knows that two stores have saved the head of `seen`.
    boot_id: str = ""
    set_aside: list[Branch] = []  # the log's, and its own branch while it refuses the log


def encode(message: object) -> bytes:
    return msgspec.msgpack.encode(message)


def decode(data: bytes | bytearray, kind: type[T]) -> T:
    try:
        message: T = _decoder_of(kind).decode(data)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Corrupt(f"malformed {kind.__name__}: {error}") from None
    return message


def seal(record: object) -> bytes:
    """With a checksum, for a disk or a bucket."""
    return envelope.seal([encode(record)])


def unseal(data: bytes, kind: type[T], name: str) -> T:
    return decode(bytes(envelope.unseal(data, name).body), kind)
