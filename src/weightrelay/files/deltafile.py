"""A delta as one file: the pieces and manifest that a cluster would send. See docs/format.md.

Making and applying one both stream, a piece for each thread, so files may be larger than memory.
"""

import re
import struct
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import TypeVar

from weightrelay.codec import envelope, packing
from weightrelay.codec.chunk import Coding, coding_of, decode_chunk, encode_chunk
from weightrelay.codec.piece import (
    Attempt,
    Piece,
    PieceName,
    decode_piece,
    encode_piece,
    plan_spans,
)
from weightrelay.errors import BadConfig, Corrupt, WrongBase
from weightrelay.files.tensorfile import InputFile, TensorFiles
from weightrelay.protocol.manifest import MAX_MANIFEST_BYTES, Entry, Manifest, PieceInfo
from weightrelay.runtime import progress
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import core_count
from weightrelay.runtime.writing import output_file, write_at
from weightrelay.weights.hashing import hash_chunk, hash_weights
from weightrelay.weights.header import MAX_HEADER_BYTES, Header, decode_header, encode_header
from weightrelay.weights.layout import CHUNK_BYTES, Chunk, Layout

T = TypeVar("T")

MAGIC = b"WRD2"
_READABLE = (b"WRD1", MAGIC)  # They differ only in that WRD2 may have chunks in 128 lanes.
_FOOTER = struct.Struct("<II4s")  # the manifest's size, the packed header's size, magic

# No log numbers these versions. Constants make the same inputs give the same file.
_BASE_ATTEMPT, _ATTEMPT = Attempt(0, 0, 0), Attempt(1, 0, 0)
_DEFAULT_MAX_THREADS = 16  # More would only wait for memory and disk.


def hash_files(path: Path, threads: int | None = None) -> str:
    """A copy that may be unfinished is hashed too, since that is how to find out."""
    with TensorFiles(path) as files:
        try:
            files.check_finished()
        except Corrupt as doubt:
            logger.warning("%s", doubt)
        return _Source(files).hash(threads)


def check_finished(files: TensorFiles, known_hash: str | None, threads: int | None = None) -> None:
    """By the hash of the original, or without one, by what the file system shows."""
    if known_hash is not None:
        if (found := _Source(files).hash(threads)) != known_hash.strip().lower():
            raise Corrupt(
                f"{files.path} has the hash {found}, and not {known_hash!r}:"
                " wait for its writer, or copy it again"
            )
        files.has_known_hash = True
    files.check_finished()


def diff(
    base_path: Path,
    new_path: Path,
    delta_path: Path,
    threads: int | None = None,
    new_hash: str | None = None,
) -> None:
    """The base needs no check, since `patch` refuses any other."""
    with (
        TensorFiles(base_path) as base_files,
        TensorFiles(new_path) as new_files,
        output_file(delta_path) as fd,
        open(fd, "wb", closefd=False) as out,
    ):
        for files in (base_files, new_files):
            _refuse_to_overwrite(delta_path, *files.paths)
        check_finished(new_files, new_hash, threads)
        base, new, layout = _Source(base_files), _Source(new_files), new_files.layout
        spans, pieces = plan_spans(layout), []
        out.write(MAGIC)
        code = partial(_code_piece, base, new, spans)
        with _in_order("coding", code, layout, spans, threads) as coded:
            for index, piece in enumerate(coded):
                out.write(piece)
                pieces.append(PieceInfo.of(index, spans[index], piece))
        base_entry = Entry(_BASE_ATTEMPT, base.hash(threads), b"", 0)
        hashes = new.chunk_hashes(threads)
        manifest = Manifest.make(_ATTEMPT, base_entry, layout, hashes, pieces, {}).encoded
        header = _pack_header(new_files.header)
        out.write(manifest + header + _FOOTER.pack(len(manifest), len(header), MAGIC))


def patch(base_path: Path, delta_path: Path, new_path: Path, threads: int | None = None) -> str:
    """Returns the hash of the weights written. `new_path` may be the base, if that is one file."""
    with (
        closing(DeltaFile(delta_path)) as delta,
        TensorFiles(base_path) as base_files,
        output_file(new_path) as fd,
    ):
        replaceable = base_files.shards if base_files.header else []
        _refuse_to_overwrite(new_path, delta_path, *(set(base_files.paths) - set(replaceable)))
        base = _Source(base_files)
        write_at(fd, delta.header.encoded, 0)
        apply = partial(_apply_piece, base, delta, fd)
        layout, spans = delta.manifest.layout, list(delta.manifest.piece_chunks.values())
        with _in_order("applying", apply, layout, spans, threads) as outcomes:
            exact = all(outcomes)
        # A chunk that comes out wrong doesn't say whose fault it is. The base's hash does.
        _check_base(base_path, base.hash(threads), delta)
        if not exact:
            raise Corrupt(f"{delta_path} does not give the weights that it names: make it again")
    return delta.manifest.hash


class DeltaFile:
    """Opening checks everything but the pieces, which are checked as they are read."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = InputFile(path)
        self.size_bytes = self._file.size_bytes
        try:
            with self._blame():
                self.manifest, self.header = self._read_end()
                self.base_hash = _base_hash(self.manifest)
        except BaseException:
            self.close()
            raise
        sizes = (piece.size_bytes for piece in self.manifest.pieces.values())
        self._starts_bytes = list(accumulate(sizes, initial=len(MAGIC)))

    def close(self) -> None:
        self._file.close()

    def piece(self, index: int) -> Piece:
        info = self.manifest.pieces[index]
        data = memoryview(bytearray(info.size_bytes))
        self._file.read_into(data, self._starts_bytes[index])
        with self._blame():
            piece = decode_piece(data)
            if (
                piece.sealed.checksum != info.checksum
                or piece.span != self.manifest.piece_chunks[index]
            ):
                raise Corrupt("a piece is not the one that its manifest names")
        return piece

    def count_codings(self) -> Counter[Coding]:
        """Reads, and so checks, every piece."""
        pieces = map(self.piece, self.manifest.pieces)
        return Counter(coding_of(coded) for piece in pieces for coded in piece.coded)

    def _read_end(self) -> tuple[Manifest, Header]:
        read, footer_start = self._file.read, self.size_bytes - _FOOTER.size
        if (magic := read(0, len(MAGIC))) not in _READABLE:
            raise Corrupt("it is some other kind of file, or in a newer format")
        if footer_start < 0 or not (footer := read(footer_start, _FOOTER.size)).endswith(magic):
            raise Corrupt("it is cut short, or its end is damaged")
        manifest_bytes, header_bytes, _ = _FOOTER.unpack(footer)
        start = footer_start - header_bytes - manifest_bytes
        if start < 0 or manifest_bytes > MAX_MANIFEST_BYTES or header_bytes > MAX_HEADER_BYTES:
            raise Corrupt("its end is damaged")
        manifest = Manifest(read(start, manifest_bytes))
        if len(MAGIC) + manifest.size_bytes != start:
            raise Corrupt("its pieces do not add up to its size")
        if list(manifest.pieces) != list(range(len(manifest.pieces))):
            raise Corrupt("its pieces are not numbered from 0 without gaps")
        if not all(piece.chunk_count for piece in manifest.pieces.values()):
            raise Corrupt("its pieces are not whole")
        if manifest.layout.files:
            raise Corrupt("it carries more than weights")
        return manifest, _unpack_header(read(start + manifest_bytes, header_bytes), manifest.layout)

    @contextmanager
    def _blame(self) -> Iterator[None]:
        try:
            yield
        except Corrupt as error:
            problem = f"{self.path} is not a valid delta: {error}"
            raise Corrupt(f"{problem}; copy it or make it again") from None


class _Source:
    """Weights that are hashed as they are read, so that no chunk is read twice."""

    def __init__(self, files: TensorFiles) -> None:
        self.layout = files.layout
        self._files = files
        self._hashes = [b""] * self.layout.chunk_count

    def read(self, chunk: Chunk, buffer: memoryview) -> memoryview:
        data = buffer[: chunk.size_bytes]
        self._files.read(chunk, data)
        self._hashes[chunk.index] = hash_chunk(data)
        return data

    def read_base_of(self, chunk: Chunk, buffer: memoryview) -> memoryview | None:
        base = self.layout.find(chunk.key)
        return None if base is None else self.read(base, buffer)

    def chunk_hashes(self, threads: int | None) -> bytes:
        spans = plan_spans(self.layout)
        with _in_order(
            "hashing", lambda index: self._hash_span(spans[index]), self.layout, spans, threads
        ) as hashes:
            return b"".join(hashes)

    def hash(self, threads: int | None) -> str:
        return hash_weights(self.layout, self.chunk_hashes(threads))

    def _hash_span(self, span: range) -> bytes:
        buffer = _chunk_buffer()
        for index in span:
            if not self._hashes[index]:
                self.read(self.layout.chunks[index], buffer)
        return b"".join(self._hashes[span.start : span.stop])


def _code_piece(base: _Source, new: _Source, spans: Sequence[range], index: int) -> bytes:
    span, base_buffer, new_buffer = spans[index], _chunk_buffer(), _chunk_buffer()
    coded = []
    for chunk in new.layout.chunks[span.start : span.stop]:
        before = base.read_base_of(chunk, base_buffer)
        coded.append(encode_chunk(new.read(chunk, new_buffer), before, chunk.tensor.dtype))
    return encode_piece(PieceName(_ATTEMPT, index), span.start, coded)


def _apply_piece(base: _Source, delta: DeltaFile, fd: int, index: int) -> bool:
    """False as soon as a chunk comes out other than the manifest says."""
    piece, buffer = delta.piece(index), _chunk_buffer()
    for chunk in delta.manifest.layout.chunks[piece.span.start : piece.span.stop]:
        before, out = base.read_base_of(chunk, buffer), buffer[: chunk.size_bytes]
        try:
            decode_chunk(piece.chunk(chunk.index), before, out, chunk.tensor.dtype)
        except Corrupt:
            coding_of(piece.chunk(chunk.index))  # An unknown coding has advice of its own.
            return False
        if hash_chunk(out) != delta.manifest.chunk_hash(chunk.index):
            return False
        write_at(fd, out, delta.header.starts_bytes[chunk.tensor.name] + chunk.offset_bytes)
    return True


def _check_base(path: Path, found: str, delta: DeltaFile) -> None:
    if found == delta.base_hash:
        return
    what = "already the result" if found == delta.manifest.hash else "not the base"
    wanted = f"give the weights whose hash is {delta.base_hash[:16]}..., not {found[:16]}..."
    raise WrongBase(f"{path} is {what} of {delta.path}: {wanted}")


def _base_hash(manifest: Manifest) -> str:
    if manifest.base is None or not re.fullmatch("[0-9a-f]{64}", manifest.base.hash):
        raise Corrupt("it names no base")
    return manifest.base.hash


def _pack_header(header: Header | None) -> bytes:
    """Nothing if the weights were in several files, or if the layout alone gives this header."""
    if header is None or header.encoded == encode_header(header.layout):
        return b""
    return envelope.seal([packing.pack(header.encoded)])


def _unpack_header(packed: bytes, layout: Layout) -> Header:
    if not packed:
        return decode_header(encode_header(layout))
    frame = envelope.unseal(packed, "its safetensors header").body
    header = decode_header(packing.unpack(frame, MAX_HEADER_BYTES, "its safetensors header"))
    if header.layout != layout:
        raise Corrupt("its safetensors header does not match its manifest")
    return header


def _refuse_to_overwrite(output: Path, *inputs: Path | None) -> None:
    if output.exists() and any(it and it.exists() and output.samefile(it) for it in inputs):
        raise BadConfig(f"{output} is one of the inputs: write to another path")


def _chunk_buffer() -> memoryview:
    return memoryview(bytearray(CHUNK_BYTES))


@contextmanager
def _in_order(
    what: str, work: Callable[[int], T], layout: Layout, spans: Sequence[range], threads: int | None
) -> Iterator[Iterator[T]]:
    """The work on each span, by its index, with few results held. None outlives the block."""
    width = threads or min(core_count(), _DEFAULT_MAX_THREADS)
    pool = ThreadPoolExecutor(width, "deltafile")

    def results() -> Iterator[T]:
        pending: deque[Future[T]] = deque()
        stage = progress.begin(what, layout.size_bytes)
        for index, span in enumerate(spans):
            while (ahead := index + len(pending)) < min(index + 2 * width, len(spans)):
                pending.append(pool.submit(work, ahead))
            yield pending.popleft().result()
            stage.done_bytes += layout.span_bytes(span)

    try:
        yield results()
    finally:
        pool.shutdown(cancel_futures=True)
