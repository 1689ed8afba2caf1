"""This module gives the request path and the size limit of a piece or a manifest."""

from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, Item
from weightrelay.protocol.manifest import MAX_MANIFEST_BYTES

CHUNK_ROUTE = r"/chunks/{attempt}/{index:[0-9]{1,9}}"


def path_of(item: Item) -> str:
    return f"/manifests/{item}" if isinstance(item, Attempt) else f"/pieces/{item}"


def limit_of(item: Item) -> int:
    return MAX_MANIFEST_BYTES if isinstance(item, Attempt) else MAX_PIECE_BYTES
