"""Whose disk this is and how far its Raft log goes, read from etcd's write-ahead log (WAL).

etcd tells neither until it runs, and by then it votes. The files have one format from 3.4 to 3.6:
frames of an 8-byte length and a protobuf record, with zeros after the last.
"""

from collections.abc import Iterator
from contextlib import suppress
from io import BytesIO
from pathlib import Path

import msgspec

_METADATA, _ENTRY, _SNAPSHOT = 1, 2, 5  # types of record
_VARINT, _BYTES = 0, 2  # protobuf's wire types


class Disk(msgspec.Struct, frozen=True):
    cluster_id: int
    member_id: int
    last: tuple[int, int]  # the term and index of its last entry, which is how Raft compares logs


def wal_files(data_dir: Path) -> list[Path]:
    return sorted(data_dir.glob("member/wal/*.wal"))


def read_disk(data_dir: Path) -> Disk:
    """A file is read as far as it can be, so a damaged disk passes for an older one."""
    cluster_id, member_id, last = 0, 0, (0, 0)
    for path in wal_files(data_dir)[-2:]:  # The newest may have no entry yet.
        with suppress(ValueError, LookupError):
            for kind, numbers in _records(path):
                if kind == _METADATA:
                    member_id, cluster_id = numbers[1], numbers[2]
                elif kind == _ENTRY:
                    last = numbers[2], numbers[3]
                else:
                    last = max(last, (numbers[2], numbers[1]))
    return Disk(cluster_id, member_id, last)


def mentions(data_dir: Path, key: str) -> bool:
    """Whether a key that begins so was ever written. etcd stores keys as they are."""
    for path in (data_dir / "member/snap/db", *wal_files(data_dir)):
        with suppress(OSError):
            if key.encode() in path.read_bytes():
                return True
    return False


def _records(path: Path) -> Iterator[tuple[int, dict[int, int]]]:
    try:
        stream = BytesIO(path.read_bytes())
    except PermissionError:  # That says nothing against the disk.
        raise
    except OSError:
        return
    while size_bytes := int.from_bytes(stream.read(7), "little"):
        padding_bytes = stream.read(1)[0] & 7
        numbers, blobs = _fields(stream.read(size_bytes))
        stream.read(padding_bytes)
        if numbers[1] in (_METADATA, _ENTRY, _SNAPSHOT):
            yield numbers[1], _fields(blobs[3])[0]


def _fields(message: bytes) -> tuple[dict[int, int], dict[int, bytes]]:
    stream, numbers, blobs = BytesIO(message), {}, {}
    while stream.tell() < len(message):
        field, wire_type = divmod(_varint(stream), 8)
        value = _varint(stream)
        if wire_type == _VARINT:
            numbers[field] = value
        elif wire_type == _BYTES and value <= len(message) - stream.tell():
            blobs[field] = stream.read(value)
        else:
            raise ValueError("the record is torn")
    return numbers, blobs


def _varint(stream: BytesIO) -> int:
    value = 0
    for shift in range(0, 64, 7):
        byte = stream.read(1)[0]
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value
    raise ValueError("the number has no end")
