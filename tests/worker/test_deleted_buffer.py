"""A worker's only buffer moves to new files when a cleaner has deleted its own."""

import asyncio
import shutil
from collections.abc import Callable
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from tests.cluster.test_shared_memory import tmpfs as tmpfs
from weightrelay.config import Settings
from weightrelay.errors import NoSpace
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import FILE_PREFIX, Layout, Tensor
from weightrelay.worker.buffer import Buffer
from weightrelay.worker.room import footprint_bytes
from weightrelay.worker.single_buffer import SingleBuffer

CONFIG = b"{}" * 100_000


def layout_of(size_bytes: int) -> Layout:
    sizes_bytes = {"w": size_bytes, f"{FILE_PREFIX}config.json": len(CONFIG)}
    return Layout(Tensor(name, DTYPES["U8"], (size,)) for name, size in sizes_bytes.items())


async def serve_and_delete(folder: Path, layout: Layout, bits: bytes) -> SingleBuffer:
    folder.mkdir()
    single = SingleBuffer(folder, Settings(drain_s=0.01))
    buffer = await single.claim_standby(layout)
    buffer.take_pages(buffer.contents.all_rows)
    buffer.data[:] = bits
    buffer.write_small_files([CONFIG])
    buffer.contents.find_out(buffer.contents.all_rows)
    single.stage(Mock(version=1, layout=layout), 0.0)
    single.swap()
    await single.patches.reserve(layout.weights)
    shutil.rmtree(folder)
    folder.mkdir()
    single.notice_deletion()
    return single


def advised_bytes(layout: Layout) -> int:
    return int(1.12 * footprint_bytes(layout))


def assert_is_known(buffer: Buffer) -> None:
    rows = np.arange(buffer.layout.chunk_count)
    assert not len(buffer.contents.unknown(rows)) and not len(buffer.contents.changed(rows))


@pytest.mark.parametrize("size_bytes", [1000, 10 << 20, (70 << 20) + 1])
def test_it_keeps_its_chunks_in_only_the_advised_room(
    tmpfs: Callable[[int], Path], size_bytes: int
) -> None:
    layout, bits = layout_of(size_bytes), np.random.default_rng(1).bytes(size_bytes)

    async def play() -> None:
        single = await serve_and_delete(tmpfs(advised_bytes(layout)) / "worker", layout, bits)
        new = await single.claim_standby(layout)
        assert new.path.read_bytes() == new.header + bits
        assert (new.folder / "config.json").read_bytes() == CONFIG
        assert_is_known(new)

    asyncio.run(play())


def test_it_goes_on_once_there_is_room_again(tmpfs: Callable[[int], Path]) -> None:
    """Another program takes each page that the old files give up."""
    layout = layout_of(size_bytes := 10 << 20)
    shared = tmpfs(advised_bytes(layout))
    allocate, other = Buffer._allocate, shared / "other"

    def allocate_too_late(*arguments: object) -> memoryview:
        other.write_bytes(bytes(shutil.disk_usage(shared).free))
        return allocate(*arguments)  # type: ignore[arg-type]

    async def play() -> None:
        single = await serve_and_delete(shared / "worker", layout, bytes(size_bytes))
        with pytest.MonkeyPatch.context() as patch, pytest.raises(NoSpace):
            patch.setattr(Buffer, "_allocate", allocate_too_late)
            await single.claim_standby(layout)
        other.unlink()
        new = await single.claim_standby(layout)
        new.take_pages(new.contents.all_rows)
        assert new.look_for_files() and not new.contents.hashes.any()

    asyncio.run(play())
