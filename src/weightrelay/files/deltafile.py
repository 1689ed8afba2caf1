"""A delta as one file: pieces as a cluster would send them, and an index. See docs/format.md.

Making and applying one both stream, a piece for each thread, so files may be larger than memory.
"""

import struct
import threading
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import TypeVar

import numpy as np

from weightrelay.codec import envelope, packing
from weightrelay.codec.chunk import Coding, coding_of
from weightrelay.codec.piece import (
    Attempt,
    Piece,
    PieceName,
    decode_piece,
    encode_piece,
)
from weightrelay.codec.placement import MAX_SPAN_BYTES, plan_spans
from weightrelay.codec.tables import Places, decode_rows, encode_rows, hash_rows
from weightrelay.errors import BadConfig, Corrupt, WrongBase
from weightrelay.files.delta_index import Index, Listed
from weightrelay.files.runs import runs_of
from weightrelay.files.tensorfile import InputFile, TensorFiles
from weightrelay.protocol.manifest import MAX_MANIFEST_BYTES
from weightrelay.runtime import progress
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import core_count
from weightrelay.runtime.writing import output_file, write_at
from weightrelay.weights.hashing import HASH_BYTES, hash_weights
from weightrelay.weights.header import MAX_HEADER_BYTES, Header, decode_header, encode_header
from weightrelay.weights.layout import Column, Layout, as_column

T = TypeVar("T")

MAGIC = b"WRD3"
_INDEX_READERS = {b"WRD1": Index.from_manifest, b"WRD2": Index.from_manifest, MAGIC: Index.decode}
_FOOTER = struct.Struct("<II4s")  # the index's size, the packed header's size, magic

# No log numbers this version. A constant makes the same inputs give the same file.
_ATTEMPT = Attempt(1, 0, 0)


def hash_files(path: Path, threads: int | None = None, *, whole: bool = False) -> str:
    """A copy that may be unfinished is hashed too, since that is how to find out."""
    with TensorFiles(path, whole=whole) as files:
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
    *,
    whole: bool = False,
) -> None:
    """The base needs no check, since `patch` refuses any other."""
    with (
        TensorFiles(base_path, whole=whole) as base_files,
        TensorFiles(new_path, whole=whole) as new_files,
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
            for span, piece in zip(spans, coded, strict=True):
                out.write(piece)
                pieces.append(Listed.of(span, piece))
        index = Index(base.hash(threads), new.hash(threads), layout, pieces).encode()
        header = _pack_header(new_files.header)
        out.write(index + header + _FOOTER.pack(len(index), len(header), MAGIC))


def patch(
    base_path: Path,
    delta_path: Path,
    new_path: Path,
    threads: int | None = None,
    *,
    whole: bool = False,
) -> str:
    """Returns the hash of the weights written. `new_path` may be the base, if that is one file."""
    with (
        closing(DeltaFile(delta_path)) as delta,
        TensorFiles(base_path, whole=whole) as base_files,
        output_file(new_path) as fd,
    ):
        replaceable = base_files.shards if base_files.header else []
        _refuse_to_overwrite(new_path, delta_path, *(set(base_files.paths) - set(replaceable)))
        base = _Source(base_files)
        write_at(fd, delta.header.encoded, 0)
        layout, spans = delta.index.layout, delta.spans
        starts_bytes = np.array([delta.header.starts_bytes[t.name] for t in layout.tensors], int)
        fds, buffer = np.full(len(starts_bytes), fd), _SpanBuffer(layout)

        def apply(index: int) -> bytes:
            hashes = _apply_piece(base, layout, delta.piece(index), buffer.view)
            for _, start_bytes, part in runs_of(layout, spans[index], fds, starts_bytes):
                write_at(fd, buffer.view[part], start_bytes)
            return hashes

        with _in_order("applying", apply, layout, spans, threads) as hashes:
            made = hash_weights(layout, b"".join(hashes))
        # A result that comes out wrong doesn't say whose fault it is. The base's hash does.
        _check_base(base_path, base.hash(threads), delta)
        if made != delta.index.hash:
            raise Corrupt(f"{delta_path} does not give the weights that it names: make it again")
    return made


class DeltaFile:
    """Opening checks everything but the pieces, which are checked as they are read."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = InputFile(path)
        self.size_bytes = self._file.size_bytes
        try:
            with self._blame():
                self.index, packed_header = self._read_end()
                self.spans = self.index.checked_spans()
                self.header = _unpack_header(packed_header, self.index.layout)
        except BaseException:
            self.close()
            raise
        sizes = (piece.size_bytes for piece in self.index.pieces)
        self._starts_bytes = list(accumulate(sizes, initial=len(MAGIC)))

    def close(self) -> None:
        self._file.close()

    def piece(self, index: int) -> Piece:
        info = self.index.pieces[index]
        data = memoryview(bytearray(info.size_bytes))
        self._file.read_into(data, self._starts_bytes[index])
        with self._blame():
            piece = decode_piece(data)
            if piece.sealed.checksum != info.checksum or piece.span != self.spans[index]:
                raise Corrupt("a piece is not the one that its index names")
        return piece

    def count_codings(self) -> Counter[Coding]:
        """Reads, and so checks, every piece."""
        pieces = map(self.piece, range(len(self.spans)))
        return Counter(coding_of(coded) for piece in pieces for coded in piece.coded)

    def _read_end(self) -> tuple[Index, bytes]:
        read, footer_start = self._file.read, self.size_bytes - _FOOTER.size
        if (magic := read(0, len(MAGIC))) not in _INDEX_READERS:
            raise Corrupt("it is some other kind of file, or in a newer format")
        if footer_start < 0 or not (footer := read(footer_start, _FOOTER.size)).endswith(magic):
            raise Corrupt("it is cut short, or its end is damaged")
        index_bytes, header_bytes, _ = _FOOTER.unpack(footer)
        start = footer_start - header_bytes - index_bytes
        if start < 0 or index_bytes > MAX_MANIFEST_BYTES or header_bytes > MAX_HEADER_BYTES:
            raise Corrupt("its end is damaged")
        index = _INDEX_READERS[magic](read(start, index_bytes))
        if len(MAGIC) + sum(piece.size_bytes for piece in index.pieces) != start:
            raise Corrupt("its pieces do not add up to its size")
        return index, read(start + index_bytes, header_bytes)

    @contextmanager
    def _blame(self) -> Iterator[None]:
        try:
            yield
        except Corrupt as error:
            problem = f"{self.path} is not a valid delta: {error}"
            raise Corrupt(f"{problem}; copy it or make it again") from None


class _SpanBuffer(threading.local):
    """Each thread keeps its own, since fresh memory would cost as much as the read."""

    def __init__(self, layout: Layout) -> None:
        self.view = np.empty(min(layout.size_bytes, MAX_SPAN_BYTES), np.uint8).data


class _Source:
    """Weights that are hashed as they are read, so that no chunk is read twice."""

    def __init__(self, files: TensorFiles) -> None:
        self.layout, self._buffer = files.layout, _SpanBuffer(files.layout)
        self._files = files
        self._hashes = np.zeros((self.layout.chunk_count, HASH_BYTES), np.uint8)

    def read(self, chunks: Column) -> Places:
        """At most a span's worth, which lasts until this thread reads again. -1 is no chunk."""
        own, sizes_bytes = chunks[chunks >= 0], np.zeros_like(chunks)
        sizes_bytes[chunks >= 0] = own_bytes = self.layout.chunk_sizes_bytes[own]
        self._files.read_chunks(own, self._buffer.view)
        self._hashes[own] = hash_rows(Places.end_to_end(self._buffer.view, own_bytes))
        places = Places.end_to_end(self._buffer.view, sizes_bytes)
        return places._replace(numbers=np.minimum(chunks, 0))

    def read_bases_of(self, layout: Layout, span: range) -> Places:
        return self.read(layout.chunks_in(self.layout)[span.start : span.stop])

    def hash(self, threads: int | None) -> str:
        spans = plan_spans(self.layout)

        def hash_span(index: int) -> bytes:
            chunks = as_column(spans[index])
            self.read(chunks[~self._hashes[chunks].any(axis=1)])
            return self._hashes[chunks].tobytes()

        with _in_order("hashing", hash_span, self.layout, spans, threads) as hashes:
            return hash_weights(self.layout, b"".join(hashes))


def _code_piece(base: _Source, new: _Source, spans: Sequence[range], index: int) -> bytes:
    span, chunks = spans[index], as_column(spans[index])
    before = base.read_bases_of(new.layout, span)
    body, sizes_bytes = encode_rows(new.read(chunks), before, new.layout.chunk_dtypes[chunks])
    return encode_piece(PieceName(_ATTEMPT, index), span.start, [body], sizes_bytes=sizes_bytes)


def _apply_piece(base: _Source, layout: Layout, piece: Piece, bits: memoryview) -> bytes:
    """Returns the hashes of the chunks that it has left in `bits`, with zeros where it failed."""
    chunks = as_column(piece.span)
    coded = Places.end_to_end(piece.payload, piece.sizes_bytes)
    before = base.read_bases_of(layout, piece.span)
    out = Places.end_to_end(bits, layout.chunk_sizes_bytes[chunks])
    made = decode_rows([coded], before, out, layout.chunk_dtypes[chunks])
    for index in chunks[~made.ok]:
        coding_of(piece.chunk(index))  # An unknown coding has advice of its own.
    return made.hashes.tobytes()


def _check_base(path: Path, found: str, delta: DeltaFile) -> None:
    if found == delta.index.base_hash:
        return
    what = "already the result" if found == delta.index.hash else "not the base"
    wanted = f"give the weights whose hash is {delta.index.base_hash[:16]}..., not {found[:16]}..."
    raise WrongBase(f"{path} is {what} of {delta.path}: {wanted}")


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
        raise Corrupt("its safetensors header does not match its layout")
    return header


def _refuse_to_overwrite(output: Path, *inputs: Path | None) -> None:
    if output.exists() and any(it and it.exists() and output.samefile(it) for it in inputs):
        raise BadConfig(f"{output} is one of the inputs: write to another path")


@contextmanager
def _in_order(
    what: str, work: Callable[[int], T], layout: Layout, spans: Sequence[range], threads: int | None
) -> Iterator[Iterator[T]]:
    """The work on each span, by its index, with few results held. None outlives the block."""
    width = threads or core_count()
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
