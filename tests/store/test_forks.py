"""A store that starts beside a log that was published on from an old copy of its data."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec.structs import replace

from tests.protocol.test_log import entry, log_of
from tests.store.test_other_logs import save_mark
from weightrelay.codec.piece import Attempt
from weightrelay.config import Settings
from weightrelay.errors import BadLog
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.protocol.log import LogState, Restore
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.messages import Mark
from weightrelay.store.reader import Reader

_RIVAL = replace(entry(4), attempt=Attempt(4, 2, 0), hash="other weights")


def _head_after(
    folder: Path, state: LogState, fourth: Entry | None, *, is_confirmed: bool = True
) -> int:
    """A store whose head is version 4 hears of `state` from another store, and from etcd."""

    async def read() -> LogState:
        return state

    async def committed(_: int) -> Entry | None:
        return fourth

    async def marks_in_reach(**_: object) -> list[Mark]:
        return [Mark("other", state, caught_up=True)]

    async def start() -> int:
        others: Any = SimpleNamespace(read=read, committed=committed, marks_in_reach=marks_in_reach)
        account: Any = SimpleNamespace(hash=entry(4).hash) if is_confirmed else None
        mark = HighWaterMark("test", folder, of_store=True)
        reader = Reader("store", Settings(), others, mark, others, others, account=account)
        await reader.catch_up()
        try:
            await reader.read()
        except BadLog as error:
            assert "other weights than this store under version 4" in str(error)
        return mark.seen.version

    save_mark(folder, log_of(4))
    return asyncio.run(start())


def test_a_store_stays_at_a_confirmed_head_that_has_a_rival_in_the_log(tmp_path: Path) -> None:
    assert _head_after(tmp_path, log_of(8), _RIVAL) == 4


def test_it_follows_a_log_that_has_its_head(tmp_path: Path) -> None:
    assert _head_after(tmp_path, log_of(8), entry(4)) == 8


def test_it_gives_up_a_head_that_was_never_confirmed(tmp_path: Path) -> None:
    assert _head_after(tmp_path, log_of(8), _RIVAL, is_confirmed=False) == 8


@pytest.mark.parametrize(("source", "head"), [(entry(4), 8), (entry(7), 4)])
def test_it_follows_a_restore_only_from_its_own_branch(
    tmp_path: Path, source: Entry, head: int
) -> None:
    restore = Restore(entry(8).attempt, source.version, source.attempt)
    assert _head_after(tmp_path, replace(log_of(8), epoch=5, restores=(restore,)), _RIVAL) == head


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only etcd's history is asked")
def test_a_fork_is_noticed_though_etcd_has_lost_its_history(tmp_path: Path) -> None:
    restore = Restore(entry(8).attempt, 7, entry(7).attempt)
    assert _head_after(tmp_path, replace(log_of(8), epoch=5, restores=(restore,)), None) == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore names only its own head")
def test_a_store_that_was_behind_follows_a_restore_from_its_own_branch(tmp_path: Path) -> None:
    restore = Restore(entry(8).attempt, 5, entry(5).attempt)
    assert _head_after(tmp_path, replace(log_of(8), epoch=5, restores=(restore,)), _RIVAL) == 8
