import asyncio
from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any, cast

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.worker.fanout.lines import Lines

ATTEMPT, RETRY = Attempt(2, 1, 1), Attempt(2, 2, 1)


def lines_taken(items: Sequence[Item]) -> list[int]:
    """By requests to one feeder that are all open at once."""
    made: list[SimpleNamespace] = []
    taken: list[int] = []

    def pipeline(address: str, last: SimpleNamespace | None) -> SimpleNamespace:
        if last is None:
            made.append(last := SimpleNamespace(address=address, is_closed=False, number=len(made)))
        return last

    async def get_in_line(pipeline: SimpleNamespace, *_: object) -> None:
        taken.append(pipeline.number)
        await asyncio.sleep(0)

    async def ask() -> None:
        lines = Lines(cast(Any, SimpleNamespace(pipeline=pipeline, get_in_line=get_in_line)))
        await asyncio.gather(*(lines.get("feeder:1", item) for item in items))

    asyncio.run(ask())
    return taken


def test_a_stripe_and_its_manifest_share_one_connection() -> None:
    assert lines_taken([*(PieceName(ATTEMPT, n) for n in (2, 6, 10)), ATTEMPT]) == [0] * 4


def test_nothing_waits_behind_a_later_piece_or_another_attempt() -> None:
    items = [PieceName(ATTEMPT, 998), PieceName(ATTEMPT, 2), PieceName(RETRY, 999)]
    assert lines_taken(items) == [0, 1, 2]
