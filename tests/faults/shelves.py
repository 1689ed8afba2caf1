"""Looks at the stores' disks, or in the bucket, for which of them could rebuild each range.

No client can see a missing copy until a second machine fails, and a repair soon hides it. So this
looks as soon as `publish` has returned. It reads the files as docs/format.md describes them, and
asks no node.
"""

import math
import os
import tomllib
from collections.abc import Container, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import msgspec
import zstandard
from blake3 import blake3

from tests.faults.history import BUCKET, Copies, now
from tests.faults.reference import CHUNK_BYTES, bits_of

PIECES_PER_RANGE = 16
_TRAILER_BYTES, _CHECKSUM_BYTES = 96, 32
_FIRST_CHUNK_AT, _HEADER_BYTES = 33, 41

Attempt = tuple[int, int, int]  # version, fence, nonce
Chunk = tuple[str, str, int, int]  # its tensor's name and dtype, its offset and its size


class Shelf(Protocol):
    """One store's disk, or the bucket. What is not there is empty."""

    def folders(self) -> list[str]: ...

    def leaves(self, folder: str) -> list[str]: ...

    def read(self, folder: str, leaf: str, size_bytes: int | None = None) -> bytes: ...


class Disk:
    def __init__(self, data_dir: Path) -> None:
        self._root = data_dir / "attempts"

    def folders(self) -> list[str]:
        return self.leaves("")

    def leaves(self, folder: str) -> list[str]:
        with suppress(FileNotFoundError):
            return os.listdir(self._root / folder)  # noqa: PTH208
        return []

    def read(self, folder: str, leaf: str, size_bytes: int | None = None) -> bytes:
        with suppress(FileNotFoundError), (self._root / folder / leaf).open("rb") as file:
            return file.read(size_bytes)
        return b""

    def has_a_piece_of(self, versions: Container[int]) -> bool:
        folders = (folder for folder in self.folders() if _attempt_of(folder)[0] in versions)
        return any(leaf != "manifest" for folder in folders for leaf in self.leaves(folder))


class Bucket:
    """Raises obstore's errors while its server is down."""

    def __init__(self, cluster: dict[str, Any]) -> None:
        from obstore.store import S3Store

        self._store = S3Store(
            cluster["bucket"]["url"].removeprefix("s3://"),
            prefix=f"{cluster['cluster']}/attempts",
            endpoint=cluster["bucket"]["endpoint"],
            client_options={"allow_http": True, "timeout": "2s"},
            retry_config={"max_retries": 0},
        )

    def folders(self) -> list[str]:
        return _last_words(self._store.list_with_delimiter()["common_prefixes"])

    def leaves(self, folder: str) -> list[str]:
        return _last_words(it["path"] for it in self._store.list_with_delimiter(folder)["objects"])

    def read(self, folder: str, leaf: str, size_bytes: int | None = None) -> bytes:
        options: Any = {"range": (0, size_bytes)} if size_bytes else {}
        with suppress(FileNotFoundError):
            return bytes(self._store.get(f"{folder}/{leaf}", options=options).bytes())
        return b""


class Manifest(NamedTuple):
    base: Attempt | None
    groups: int
    chunks: list[Chunk]
    runs: list[tuple[list[int], list[Chunk]]]  # a piece's index, or its slices', and its chunks


class Inspector:
    """It remembers manifests and pieces' headers, so that a look is little more than a listing."""

    def __init__(self, config: Path) -> None:
        self._config = config
        self._manifests: dict[Attempt, Manifest] = {}
        self._spans: dict[tuple[Attempt, str], slice] = {}

    def look(self, call: str, version: int) -> Copies | None:
        """Gives nothing if the bucket doesn't answer."""
        from obstore.exceptions import BaseError

        cluster = tomllib.loads(self._config.read_text())
        stores = cluster["stores"]
        disks = {it["name"]: Disk(self._config.parent / "data" / it["name"]) for it in stores}
        try:
            shelves = {BUCKET: Bucket(cluster)} if "bucket" in cluster else disks
            listed = {name: self._list(shelf, version) for name, shelf in shelves.items()}
        except BaseError:
            return None
        ended_s = now()
        self._forget_all_but({attempt for listing in listed.values() for attempt in listing})
        # A later attempt at the same number would have fenced off the one that returned.
        attempt = max((it for it in self._manifests if it[0] == version), default=None)
        holders = {} if attempt is None else self._holders(attempt, listed)
        groups = self._manifests[attempt].groups if attempt else 0
        places = {it["name"]: (it["machine"], it.get("group", 0)) for it in stores}
        return Copies(call, groups, holders, places, at=ended_s)

    def _list(self, shelf: Shelf, version: int) -> dict[Attempt, set[str]]:
        """The oldest first. A chain is deleted only once a newer keyframe is whole, so a listing in
        this order finds one or the other."""
        listing = {}
        for attempt, folder in sorted((_attempt_of(it), it) for it in shelf.folders()):
            if attempt[0] > version:
                break
            listing[attempt] = leaves = set(shelf.leaves(folder))
            is_new = "manifest" in leaves and attempt not in self._manifests
            if is_new and (manifest := _parse_manifest(shelf.read(folder, "manifest"))):
                self._manifests[attempt] = manifest
            for leaf in leaves:
                is_new = leaf.startswith("k") and (attempt, leaf) not in self._spans
                if is_new and (header := shelf.read(folder, leaf, _HEADER_BYTES)):
                    self._spans[attempt, leaf] = _parse_span(header)
        return listing

    def _forget_all_but(self, attempts: set[Attempt]) -> None:
        self._manifests = {it: kept for it, kept in self._manifests.items() if it in attempts}
        self._spans = {key: span for key, span in self._spans.items() if key[0] in attempts}

    def _holders(
        self, attempt: Attempt, listed: dict[str, dict[Attempt, set[str]]]
    ) -> dict[int, list[str]]:
        ranges: dict[int, set[Chunk]] = {}
        for indexes, chunks in self._manifests[attempt].runs:
            ranges.setdefault(indexes[0] // PIECES_PER_RANGE, set()).update(chunks)
        rebuilt = {name: self._rebuildable(attempt, listing) for name, listing in listed.items()}
        return {n: [it for it in rebuilt if chunks <= rebuilt[it]] for n, chunks in ranges.items()}

    def _rebuildable(self, attempt: Attempt, listing: dict[Attempt, set[str]]) -> set[Chunk]:
        """The chunks of this version that can be decoded from one shelf alone."""
        manifest, leaves = self._manifests.get(attempt), listing.get(attempt, set())
        if manifest is None or "manifest" not in leaves:
            return set()
        spans = (self._spans.get((attempt, leaf), slice(0)) for leaf in leaves)
        compacted = {chunk for span in spans for chunk in manifest.chunks[span]}
        coded = {
            chunk
            for indexes, chunks in manifest.runs
            if all(f"p{index}" in leaves for index in indexes)
            for chunk in chunks
        }
        if manifest.base is None:
            return compacted | coded
        base = self._manifests.get(manifest.base)
        added = coded.difference(base.chunks) if base else set()
        return compacted | added | coded & self._rebuildable(manifest.base, listing)


def _attempt_of(folder: str) -> Attempt:
    version, fence, nonce = folder.split("-")
    return int(version), int(fence), int(nonce, 16)


def _last_words(paths: Iterable[str]) -> list[str]:
    return [path.rpartition("/")[2] for path in paths]


def _parse_span(header: bytes) -> slice:
    first, count = (
        int.from_bytes(header[at : at + 4], "little")
        for at in range(_FIRST_CHUNK_AT, _HEADER_BYTES, 4)
    )
    return slice(first, first + count)


def _parse_manifest(sealed: bytes) -> Manifest | None:
    """None for one that is damaged."""
    body, signature = sealed[:-_TRAILER_BYTES], sealed[-_TRAILER_BYTES:-_CHECKSUM_BYTES]
    if blake3(blake3(body).digest() + signature).digest() != sealed[-_CHECKSUM_BYTES:]:
        return None
    _, base, _, layout, _, pieces, groups, *_ = msgspec.msgpack.decode(body[4:])
    chunks = _chunks_of(zstandard.ZstdDecompressor().decompressobj().decompress(layout))
    runs: list[tuple[list[int], list[Chunk]]] = []
    first = 0
    for index, count, *_ in pieces:
        if count:
            runs.append(([], chunks[first : first + count]))
        runs[-1][0].append(index)
        first += count
    return Manifest(tuple(base[0]) if base else None, groups, chunks, runs)


def _chunks_of(layout: bytes) -> list[Chunk]:
    chunks = []
    for name, dtype, shape in msgspec.msgpack.decode(layout):
        size_bytes = math.prod(shape) * bits_of(dtype) // 8
        for offset in range(0, size_bytes, CHUNK_BYTES):
            chunks.append((name, dtype, offset, min(CHUNK_BYTES, size_bytes - offset)))
    return chunks
