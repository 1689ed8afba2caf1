"""Real buffers that a worker has left, and what the next one makes of them."""

import asyncio
import os
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import pytest

from weightrelay.config import Settings
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import FILE_PREFIX, Layout, Tensor
from weightrelay.weights.parts import WHOLE, Part
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.mapping import spares_in

NAMES = "a", "b", f"{FILE_PREFIX}config.json"
LAYOUT = Layout(Tensor(name, DTYPES["U8"], (5000,)) for name in NAMES)


def leave(folder: Path, versions: int, part: Part = WHOLE) -> Path:
    """Each byte of a version is its number. Returns the active buffer's file."""
    buffers = Buffers(folder, Settings(), part)

    async def serve() -> None:
        for number in range(1, versions + 1):
            standby = await buffers.claim_standby(LAYOUT)
            for chunk in standby.layout.chunks:
                standby.view(chunk)[:] = bytes([number]) * chunk.size_bytes
            buffers.stage(cast(Any, SimpleNamespace(version=number)), 0)
            buffers.swap()

    asyncio.run(serve())
    assert buffers.active is not None
    return buffers.active.path


@pytest.mark.parametrize("part", [WHOLE, Part.by_name("^b")], ids=str)
@pytest.mark.parametrize("versions", [2, 3])
def test_the_newest_buffer_is_built_on_under_a_name_that_no_reader_knows(
    tmp_path: Path, versions: int, part: Part
) -> None:
    leave(tmp_path, versions, part)
    old = {path: path.stat().st_ino for path in tmp_path.glob("*.safetensors")}
    buffers = Buffers(tmp_path, Settings(), part)
    taken = buffers.take_up_leftovers()
    assert buffers.manifest is None and not any(map(Path.exists, old))
    assert asyncio.run(buffers.claim_standby(LAYOUT)) is taken
    assert {path.stat().st_ino for path in tmp_path.glob("*.safetensors")} == set(old.values())
    held = {chunk.tensor.name: set(taken.view(chunk)) for chunk in taken.chunks(range(3))}
    assert held == {tensor.name: {versions} for tensor in part.tensors(LAYOUT)}
    assert not taken.contents.hashes.any()


def _spoil_header(path: Path) -> None:
    with path.open("r+b") as file:
        file.write(b"\xff" * 20)


@pytest.mark.parametrize(
    "spoil",
    [
        _spoil_header,
        lambda path: os.truncate(path, 3),
        lambda path: os.truncate(path, 6000),
        lambda path: os.truncate(path, 1 << 20),
        lambda path: path.with_suffix(".pins").unlink(),
        lambda path: (path.with_suffix("") / "no such name").touch(),
        lambda path: (path.with_suffix("") / "config.json").unlink(),
    ],
)
@pytest.mark.parametrize("size_bytes", [100, 5000, 50_000])
def test_whatever_was_left_the_worker_ends_with_two_buffers_of_its_layout(
    tmp_path: Path, spoil: Callable[[Path], None], size_bytes: int
) -> None:
    spoil(leave(tmp_path, 2))
    layout = Layout(Tensor(name, DTYPES["U8"], (size_bytes,)) for name in NAMES)
    buffers = Buffers(tmp_path, Settings())
    buffers.take_up_leftovers()
    standby = asyncio.run(buffers.claim_standby(layout))
    assert standby.layout == layout and standby.header_is_intact() and standby.look_for_files()
    files = [*tmp_path.glob("*.safetensors"), *spares_in(tmp_path)]
    assert [it.stat().st_size for it in files] == [len(standby.header) + 2 * size_bytes] * 2
