"""What a store will vouch for."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.config import Settings
from weightrelay.errors import BadLog
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.messages import Mark
from weightrelay.store.reader import Reader


def test_a_slow_read_of_a_log_that_went_back_is_not_vouched_for(tmp_path: Path) -> None:
    """It was issued when the store knew nothing, and answered once the store had caught up."""
    old, new = LogState("test", revision=1), LogState("test", revision=9)
    answers = asyncio.Queue[asyncio.Future[LogState]]()

    async def read() -> LogState:
        answers.put_nowait(answer := asyncio.Future[LogState]())
        return await answer

    async def second_mark(**_: str) -> Mark:
        return Mark("other", old, caught_up=True)

    async def marks_in_reach(**_: object) -> list[Mark]:
        return []

    async def overtake() -> LogState:
        others: Any = SimpleNamespace(
            read=read, second_mark=second_mark, marks_in_reach=marks_in_reach
        )
        reader = Reader(
            "store", Settings(), others, HighWaterMark("test", tmp_path), others, others
        )
        slow, slow_answer = asyncio.create_task(reader.vouch()), await answers.get()
        quick = asyncio.create_task(reader.vouch())
        (await answers.get()).set_result(new)
        await quick
        slow_answer.set_result(old)
        return await slow

    assert asyncio.run(overtake()) == new


@pytest.mark.parametrize("has_ended", [True, False])
def test_a_read_from_during_a_restore_refuses_nobody_who_came_after_it(
    has_ended: bool, tmp_path: Path
) -> None:
    during = LogState("test", 1, 5, restoring=True)
    first: asyncio.Future[LogState]
    answers = asyncio.Queue[asyncio.Future[LogState]]()

    async def read() -> LogState:
        if first.done():
            return LogState("test", 1, 6) if has_ended else during
        answers.put_nowait(first)
        return await first

    async def no_marks(**_: object) -> list[Mark]:
        return []

    async def come_late() -> list[BaseException | None]:
        nonlocal first
        first = asyncio.Future()
        others: Any = SimpleNamespace(read=read, all_marks=no_marks, marks_in_reach=no_marks)
        empty_disk = HighWaterMark("test", tmp_path, of_store=True)
        reader = Reader("store", Settings(), others, empty_disk, others, others)
        early = asyncio.create_task(reader.catch_up())
        await answers.get()
        late = asyncio.create_task(reader.catch_up())
        await asyncio.sleep(0)  # It joins.
        first.set_result(during)
        return list(await asyncio.gather(early, late, return_exceptions=True))

    early, late = asyncio.run(come_late())
    assert isinstance(early, BadLog)
    assert late is None if has_ended else isinstance(late, BadLog)


def test_a_mark_takes_in_a_commit_that_makes_up_a_lost_revision(tmp_path: Path) -> None:
    first, second = (Entry(Attempt(version, 1, 0), "hash", b"", 0) for version in (1, 2))
    keyframes, high_water = (Keyframe(first, 0, compacted=False),), HighWaterMark("test", tmp_path)
    high_water.expect()(LogState("test", 0, 3, head=first, keyframes=keyframes, compacting=first))
    high_water.expect()(LogState("test", 0, 3, head=second, keyframes=keyframes))
    assert high_water.seen.version == 2
