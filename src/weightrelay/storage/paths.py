"""How a piece or a manifest is named in a request's path, and how long it may be."""

from aiohttp import web

from weightrelay.codec.piece import MAX_PIECE_BYTES, Attempt, Item, PieceName
from weightrelay.protocol.manifest import MAX_MANIFEST_BYTES

ITEM_PATHS = ("/manifests/{attempt}", "/pieces/{attempt}/{leaf}")
CHUNK_ROUTE = r"/chunks/{attempt}/{index:[0-9]{1,9}}"


def path_of(item: Item) -> str:
    return f"/manifests/{item}" if isinstance(item, Attempt) else f"/pieces/{item}"


def item_of(request: web.Request) -> Item:
    attempt, leaf = request.match_info["attempt"], request.match_info.get("leaf")
    return Attempt.parse(attempt) if leaf is None else PieceName.parse(attempt, leaf)


def limit_of(item: Item) -> int:
    return MAX_MANIFEST_BYTES if isinstance(item, Attempt) else MAX_PIECE_BYTES
