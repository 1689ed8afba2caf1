"""Which loads get a patch, and which wait until the buffer is written."""

import asyncio
from pathlib import Path
from unittest.mock import Mock

import pytest

from weightrelay.config import Settings
from weightrelay.errors import Unavailable
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Load, PatchFile
from weightrelay.worker.serving.patching import Patching
from weightrelay.worker.single_buffer import SingleBuffer

PATCH = PatchFile(Path("unused"), 1, Layout([]), "old")


class Host:
    """It is the engine too."""

    last_load, awaits_data = "patch", False

    def __init__(self, folder: Path) -> None:
        self.buffer, self.loads, self.fails = SingleBuffer(folder, Settings()), list[Load](), False
        self.patching, self.written = Patching(self, self.buffer), asyncio.Event()  # type: ignore[arg-type]
        self.written.set()

    async def stage(self, patch: PatchFile) -> None: ...

    async def load(self, load: Load) -> None:
        self.loads.append(load)
        self.last_load = "patch" if load.patch else "full: it has no patch"
        if self.fails:
            raise Unavailable("out of memory")

    async def give(self, version_hash: str) -> None:
        place = Path(), PATCH.layout, memoryview(b""), Path(), ()
        await self.patching.give(Load("", 1, version_hash, *place, until_written=self.written.wait))

    async def give_new(self) -> PatchFile | None:
        self.buffer.patches.proof = Mock(file=PATCH, base=Mock(hash="old"), gives="new")
        self.buffer.patches.note_swap()
        await self.give("new")
        return self.loads[-1].patch


@pytest.mark.parametrize(
    ("between", "last_load"),
    [
        ("nothing", "patch"),
        ("rot", "full: a chunk was found damaged in memory"),
        ("a lost engine", "full: the engine had failed"),
        ("a failed load", "full: the last load had failed"),
        ("another version", "full: the engine did not have the patch's base"),
    ],
)
def test_a_patch_is_offered_only_on_a_sound_base(
    tmp_path: Path, between: str, last_load: str
) -> None:
    async def play(host: Host) -> None:
        await host.give("old")
        if between == "rot":
            host.buffer.report_overwritten_rot()
        elif between == "a lost engine":
            host.patching.doubt()
        elif between == "a failed load":
            host.fails = True
            with pytest.raises(Unavailable):
                await host.give("old")
            host.fails = False
        elif between == "another version":
            await host.give("other")
        assert await host.give_new() == (PATCH if between == "nothing" else None)
        assert host.patching.last_load == last_load

    asyncio.run(play(Host(tmp_path)))


@pytest.mark.parametrize(
    ("awaits_data", "base_hash", "is_early"),
    [(True, "old", True), (True, "other", False), (False, "old", False)],
)
def test_only_an_engine_that_awaits_the_data_gets_a_patch_before_the_write(
    tmp_path: Path, awaits_data: bool, base_hash: str, is_early: bool
) -> None:
    async def play(host: Host) -> None:
        host.awaits_data = awaits_data
        await host.give(base_hash)

        async def until_written() -> None:
            asked.append(len(host.loads))

        host.written = Mock(wait=until_written)
        await host.give_new()

    asked: list[int] = []
    asyncio.run(play(Host(tmp_path)))
    assert asked == ([] if is_early else [1])
