"""Manifests, pieces and chunks from other nodes. Nothing is returned before it is checked."""

import contextlib
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from aiohttp import web

from weightrelay.codec.chunk import decode_chunk
from weightrelay.codec.piece import (
    MAX_PIECE_BYTES,
    MAX_SPAN_BYTES,
    Attempt,
    Item,
    Piece,
    PieceName,
    decode_piece,
)
from weightrelay.errors import Corrupt
from weightrelay.io import metrics
from weightrelay.io.client import Client, Sources
from weightrelay.io.keyring import Keyring
from weightrelay.io.tasks import SingleFlight, in_thread
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.manifest import MAX_MANIFEST_BYTES, Manifest
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES

T = TypeVar("T")

_RECENT_BYTES = 128 << 20

ITEM_PATHS = ("/manifests/{attempt}", "/pieces/{attempt}/{leaf}")
# Would the node send this at once, if it were asked?
OFFER_PATHS = tuple(f"/offers{path}" for path in ITEM_PATHS)

_BLOCK_BYTES = 256 << 10


class Remote:
    """What the publisher and `export` rebuild versions from, and workers mend them from."""

    def __init__(self, sources: Sources) -> None:
        self._sources = sources
        # A piece of several spans is asked for once for each.
        self._flights = SingleFlight[PieceName, Piece]()
        self._recent: dict[PieceName, Piece] = {}

    async def manifest(self, attempt: Attempt) -> Manifest:
        return await self._get(attempt, partial(open_manifest, self._sources.client.keys, attempt))

    async def piece(self, step: Step, index: int) -> Piece:
        name = step.piece(index)

        async def fetch() -> Piece:
            return await self._get(name, partial(open_piece, step, index))

        if step.manifest.layout.span_bytes(step.piece_chunks[index]) <= MAX_SPAN_BYTES:
            return await fetch()
        piece = self._recent[name] = self._recent.get(name) or await self._flights.join(name, fetch)
        while sum(len(each.sealed.body) for each in self._recent.values()) > _RECENT_BYTES:
            del self._recent[next(iter(self._recent))]
        return piece

    async def chunk(self, manifest: Manifest, index: int, out: memoryview) -> None:
        async def ask(address: str) -> memoryview:
            path = f"/chunks/{manifest.attempt}/{index}"
            coded = await self._sources.client.transfer(address, "GET", path)
            bits = memoryview(bytearray(len(out)))  # Two may be answering, and one of them lying.
            await in_thread(None, _open_chunk, manifest, index, coded, bits)
            return bits

        out[:] = await self._sources.quickest(ask)

    async def _get(self, item: Item, check: Callable[[bytearray], T]) -> T:
        client = self._sources.client
        return await self._sources.quickest(lambda address: get_item(client, address, item, check))


async def get_item(
    client: Client, address: str, item: Item, check: Callable[[bytearray], T], *, held: bool = False
) -> T:
    """With `held`, the node answers with what it has or is getting anyway, and asks no peer."""
    path = path_of(item) + ("?held" if held else "")
    data = await client.transfer(address, "GET", path, limit_bytes=limit_of(item))
    try:
        return await in_thread(None, check, data)
    except Corrupt as error:
        raise Corrupt(f"{address}: {error}") from None


def path_of(item: Item) -> str:
    return f"/manifests/{item}" if isinstance(item, Attempt) else f"/pieces/{item}"


def offer_path(item: Item) -> str:
    return f"/offers{path_of(item)}"


def item_of(request: web.Request) -> Item:
    attempt, leaf = request.match_info["attempt"], request.match_info.get("leaf")
    return Attempt.parse(attempt) if leaf is None else PieceName.parse(attempt, leaf)


def limit_of(item: Item) -> int:
    return MAX_MANIFEST_BYTES if isinstance(item, Attempt) else MAX_PIECE_BYTES


async def send_bytes(request: web.Request, data: bytes | bytearray) -> web.StreamResponse:
    """TLS encrypts all that it is given at once, so much is given a block at a time."""
    metrics.SENT_BYTES.inc(len(data))
    if len(data) <= _BLOCK_BYTES:
        return web.Response(body=data)
    response = web.StreamResponse(headers={"Content-Length": str(len(data))})
    await response.prepare(request)
    with contextlib.suppress(OSError):
        for start in range(0, len(data), _BLOCK_BYTES):
            await response.write(memoryview(data)[start : start + _BLOCK_BYTES])
    return response


def open_manifest(keys: Keyring, attempt: Attempt, data: bytes | bytearray) -> Manifest:
    manifest = Manifest(bytes(data), keys.verify_trainer)
    if manifest.attempt != attempt:
        raise Corrupt(f"the manifest of {manifest.attempt} came in place of that of {attempt}")
    return manifest


def open_signed_piece(keys: Keyring, name: PieceName, data: bytes | bytearray) -> Piece:
    """The trainer's signature vouches for a piece before there is a manifest to name it."""
    piece = decode_piece(memoryview(data))
    keys.verify_trainer(piece.sealed.body_hash, piece.sealed.signature)
    if name.folded or piece.name != name:
        raise Corrupt(f"that is not the trainer's piece {name}")
    return piece


def open_piece(step: Step, index: int, data: bytes | bytearray) -> Piece:
    check_piece(step, index, piece := decode_piece(memoryview(data)))
    return piece


def check_piece(step: Step, index: int, piece: Piece) -> None:
    """A folded piece isn't named by the manifest: only what it decodes to can vouch for it."""
    manifest = step.manifest
    named = step.folded or piece.sealed.checksum == manifest.pieces[index].checksum
    if not named or piece.name != step.piece(index) or piece.span != step.piece_chunks[index]:
        raise Corrupt(f"another piece came in place of {step.piece(index)}")


def prove_piece(step: Step, index: int, data: bytes | bytearray) -> Piece:
    """The full check, for a node that will keep the piece and pass it on."""
    piece = open_piece(step, index, data)
    if step.folded:
        scratch = memoryview(bytearray(CHUNK_BYTES))
        for chunk in step.manifest.layout.chunks[piece.span.start : piece.span.stop]:
            out = scratch[: chunk.size_bytes]
            _open_chunk(step.manifest, chunk.index, piece.chunk(chunk.index), out)
    return piece


def _open_chunk(
    manifest: Manifest, index: int, coded: bytearray | memoryview, out: memoryview
) -> None:
    decode_chunk(memoryview(coded), None, out, manifest.layout.chunks[index].tensor.dtype)
    if hash_chunk(out) != manifest.chunk_hash(index):
        raise Corrupt(f"chunk {index} of version {manifest.version} does not match its hash")
