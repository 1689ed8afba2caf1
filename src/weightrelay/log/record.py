"""This module encodes and decodes the log's record in etcd. docs/format.md specifies it."""

from typing import TypeVar

import msgspec
from blake3 import blake3

from weightrelay.errors import BadLog, WeightRelayError
from weightrelay.protocol.log import RESTORE_ADVICE, LogState
from weightrelay.protocol.manifest import Natural

V = TypeVar("V")

HISTORY = "versions/"  # This is the prefix of each commit's key.
_FORMAT = 6
_LAST_UNCHECKED_FORMAT = 4
# A record begins with this notice. A record of the first format, which was the bare state, doesn't.
_NOTICE = "(one in a newer format: upgrade weightrelay on the node that says this)"
# A node that knows only the first format reads these fields as the state, and refuses it with the
# notice as the cluster's name. If that node couldn't parse the record, it would advise deleting it.
_STAND_IN = [_NOTICE, 0, 0, 0, 0, None, [], None, True, 0, 0, None, 0]


class _Record(msgspec.Struct):
    format: Natural
    state: msgspec.Raw
    checksum: str | None = None


def key_of(cluster_name: str, key: str) -> str:
    return f"/weightrelay/{cluster_name}/{key}"


def encode_state(state: LogState) -> bytes:
    encoded = msgspec.Raw(msgspec.json.encode(state))
    return msgspec.json.encode([*_STAND_IN, _Record(_FORMAT, encoded, _checksum(encoded))])


def decode_state(value: bytes) -> LogState:
    """Decodes a record of any format so far. Each later format only appends fields to the state."""
    record = _open(value)
    if record.format > _FORMAT:
        raise BadLog("the log is in a newer format: upgrade weightrelay on this machine")
    is_checked = record.checksum is not None or record.format > _LAST_UNCHECKED_FORMAT
    if is_checked and record.checksum != _checksum(record.state):
        raise _malformed("its checksum is wrong")
    return decode_value(record.state, LogState)


def has_checksum(value: bytes) -> bool:
    return _open(value).checksum is not None


def decode_value(value: bytes | msgspec.Raw, kind: type[V]) -> V:
    try:
        return msgspec.json.decode(value, type=kind)
    except (msgspec.DecodeError, UnicodeError, RecursionError, WeightRelayError) as error:
        raise _malformed(str(error)) from None


def _open(value: bytes) -> _Record:
    fields = decode_value(value, list[msgspec.Raw])
    # No bare state has an object as a field, so this recognizes a record with a corrupt notice too.
    if fields and (decode_value(fields[0], str) == _NOTICE or bytes(fields[-1]).startswith(b"{")):
        return decode_value(fields[-1], _Record)
    return _Record(1, msgspec.Raw(value))


def _checksum(state: msgspec.Raw) -> str:
    return blake3(bytes(state)).hexdigest(16)


def _malformed(reason: str) -> BadLog:
    return BadLog(f"the log in etcd is malformed ({reason}): delete it and {RESTORE_ADVICE}")
