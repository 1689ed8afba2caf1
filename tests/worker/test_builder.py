"""The real builder and buffers, with real threads whose order the test decides."""

import asyncio
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import pytest

from weightrelay.codec.chunk import Decoding, encode_chunk
from weightrelay.codec.piece import Attempt, Piece, PieceName, decode_piece, encode_piece
from weightrelay.config import Settings
from weightrelay.runtime.waiting import Notifier
from weightrelay.storage.rebuild import make_chunks
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.buffers import Buffer, Buffers
from weightrelay.worker.building import builder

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

    def stop_the_first(chains: Iterable[list[Decoding]]) -> Iterator[bytes | None]:
        hashes = list(make_chunks(chains))
        if not has_hashed.is_set():
            has_hashed.set()
            assert may_note.wait(60)
        return iter(hashes)

    monkeypatch.setattr(builder, "make_chunks", stop_the_first)
    monkeypatch.setattr(builder, "_THREADS", 2)
    active, standby = Buffer(tmp_path, LAYOUT), Buffer(tmp_path, LAYOUT)

    async def race() -> None:
        idle = cast(Any, SimpleNamespace(changes=Notifier()))
        made = builder.Builder(Settings(), idle, idle, idle, Buffers(tmp_path, Settings()))

        def start(piece: Piece) -> asyncio.Task[None]:
            return asyncio.create_task(made._pre_apply_piece([piece], active, standby))

        retry = start(piece(2, range(2)))
        await asyncio.to_thread(has_hashed.wait)
        if is_cancelled:  # as it is at the commit, though its thread goes on
            retry.cancel()
        failed = start(piece(1, range(1, 3)))
        for _ in range(20):  # enough for it to reach the pool, if it may
            await asyncio.sleep(0)
        await asyncio.wrap_future(made._pool.submit(int))  # The one free thread has done all else.
        may_note.set()
        await asyncio.wait([retry, failed])

    asyncio.run(race())
    assert standby.holds == [hash_chunk(standby.view(chunk)) for chunk in LAYOUT.chunks]
