"""The real passes and buffers, with real threads whose order the test decides."""

import asyncio
import threading
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest

from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import Attempt, Piece, PieceName, decode_piece, encode_piece
from weightrelay.codec.tables import Decoded, decode_rows
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor
from weightrelay.weights.parts import WHOLE, select
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.building import passes

SIZE_BYTES, U8 = 4096, DTYPES["U8"]
LAYOUT = Layout([Tensor(name, U8, (SIZE_BYTES,)) for name in "abc"])


def piece(fence: int, span: range) -> Piece:
    """Each of its bytes is its fence."""
    coded = encode_chunk(memoryview(bytes([fence]) * SIZE_BYTES), None, U8)
    name = PieceName(Attempt(2, fence, 0), 0)
    return decode_piece(encode_piece(name, span.start, [coded] * len(span)))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_chunk_that_two_attempts_want_has_the_hash_of_what_it_holds(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_cancelled: bool
) -> None:
    """The retry's thread has hashed its chunks, and stops before it notes that. Meanwhile the
    failed attempt, which cut its pieces elsewhere, runs as far as it can."""
    has_hashed, may_note = threading.Event(), threading.Event()

    def stop_the_first(*tables: Any) -> Decoded:
        made = decode_rows(*tables)
        if not has_hashed.is_set():
            has_hashed.set()
            assert may_note.wait(60)
        return made

    monkeypatch.setattr(passes, "decode_rows", stop_the_first)
    active, standby = (Buffer(tmp_path, select(WHOLE, LAYOUT)) for _ in range(2))

    async def race() -> None:
        made = passes.Passes(threads=2)

        def start(piece: Piece) -> asyncio.Task[None]:
            return asyncio.create_task(made.apply(piece, active, standby))

        retry = start(piece(2, range(2)))
        await asyncio.to_thread(has_hashed.wait)
        if is_cancelled:  # as it is at the commit, though its thread goes on
            retry.cancel()
        failed = start(piece(1, range(1, 3)))
        for _ in range(20):  # enough for it to reach the pool, if it may
            await asyncio.sleep(0)
        await asyncio.wrap_future(made.pool.submit(int))  # The one free thread has done all else.
        may_note.set()
        await asyncio.wait([retry, failed])

    asyncio.run(race())
    noted = list(map(bytes, standby.contents.hashes))
    assert noted == [hash_chunk(standby.view(chunk)) for chunk in LAYOUT.chunks]


def test_only_the_last_pieces_are_shared_out_though_each_comes_alone(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    pieces, chunks, calls = 8, 8, list[int]()
    layout = Layout([Tensor("w", U8, (pieces * chunks * CHUNK_BYTES,))])
    active, standby = (Buffer(tmp_path, select(WHOLE, layout)) for _ in range(2))
    monkeypatch.setattr(passes, "decode_rows", decode := Mock(wraps=decode_rows))

    async def apply_backwards() -> None:
        made = passes.Passes(threads=2)
        for number in reversed(range(pieces)):
            coded = encode_piece(PieceName(Attempt(2, 1, 0), 0), number * chunks, [b""] * chunks)
            await made.apply(decode_piece(coded), active, standby)
            calls.append(len(decode.call_args_list) - sum(calls))

    asyncio.run(apply_backwards())
    assert calls == [1, 1, 1, 1, 1, 2, 2, 2]
