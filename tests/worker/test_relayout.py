"""Real buffers, whose layout changes at random."""

import asyncio
import random
from pathlib import Path

import pytest

from weightrelay.config import Settings
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.header import decode_header
from weightrelay.weights.layout import CHUNK_BYTES, FILE_PREFIX, ChunkKey, Layout, Tensor
from weightrelay.worker import mapping
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.building.passes import Passes
from weightrelay.worker.building.relayout import claim_with_chunks

PASSES = Passes(threads=2)


def holds(buffer: Buffer) -> list[bytes | None]:
    return [bytes(row) if row.any() else None for row in buffer.contents.hashes]


def draw_layout(rng: random.Random) -> Layout:
    """Long names make the header grow and shrink by pages."""
    names = rng.sample([letter * rng.choice((1, 1, 1, 5000)) for letter in "abcdefgh"], 6)
    sizes = 0, 8, 5000, 5000, CHUNK_BYTES + 8, CHUNK_BYTES + 8
    tensors = [
        Tensor(name, DTYPES[rng.choice(("U8", "U8", "U8", "BF16"))], (rng.choice(sizes),))
        for name in names
    ]
    files = [Tensor(FILE_PREFIX + it, DTYPES["U8"], (rng.choice((5, 9)),)) for it in "xy"]
    return Layout([*tensors, *files[: rng.randrange(3)]])


def fill(buffer: Buffer, rng: random.Random, share: float) -> dict[ChunkKey, bytes]:
    for chunk in buffer.layout.chunks:
        if rng.random() < share:
            buffer.view(chunk)[:] = rng.randbytes(chunk.size_bytes)
            buffer.contents.hashes[chunk.index] = list(hash_chunk(buffer.view(chunk)))
    return {it.key: held for it in buffer.layout.chunks if (held := holds(buffer)[it.index])}


@pytest.mark.parametrize("can_move_pages", [True, False])
def test_every_chunk_that_both_layouts_have_is_kept(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, can_move_pages: bool
) -> None:
    monkeypatch.setattr(mapping, "_CAN_MOVE_PAGES", mapping._CAN_MOVE_PAGES and can_move_pages)
    rng, buffers = random.Random(1), Buffers(tmp_path, Settings())

    async def change() -> None:
        held, kept = dict[ChunkKey, bytes](), 0
        for _ in range(100):
            new = await claim_with_chunks(buffers, PASSES, layout := draw_layout(rng))
            assert holds(new) == [held.get(chunk.key) for chunk in layout.chunks]
            for chunk in layout.chunks:
                assert holds(new)[chunk.index] in (None, hash_chunk(new.view(chunk)))
            assert decode_header(new.path.read_bytes()[: len(new.header)]).layout == layout.weights
            assert len([*tmp_path.glob("*.safetensors"), *mapping.spares_in(tmp_path)]) == 2
            kept += sum(map(bool, holds(new)))
            held = fill(new, rng, 0.8)
        assert kept > 20

    asyncio.run(change())


def test_chunks_whose_file_has_gone_are_not_taken_for_kept(tmp_path: Path) -> None:
    buffers = Buffers(tmp_path, Settings())
    tensors = [Tensor(name, DTYPES["U8"], (5000,)) for name in "bca"]

    async def change() -> None:
        old = await claim_with_chunks(buffers, PASSES, Layout(tensors[:2]))
        held = fill(old, random.Random(1), 1)
        old.path.unlink()
        new = await claim_with_chunks(buffers, PASSES, Layout(tensors))
        assert set(holds(new)).isdisjoint(held.values())

    asyncio.run(change())
