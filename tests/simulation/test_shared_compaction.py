"""The stores share a compaction, and none of them depends on another for it."""

import asyncio
import shutil
from collections import Counter
from collections.abc import Callable
from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.fleet import STORES
from tests.simulation.schedule import Schedule
from tests.simulation.test_returning_relays import ManyPieces, _apart, _started
from weightrelay.codec.piece import PieceName, decode_piece, encode_piece
from weightrelay.protocol.catchup import Route, Step
from weightrelay.storage.checks import prove_piece
from weightrelay.storage.compaction import Compactor
from weightrelay.store.durable import DurableDisk

_EVERY, _PIECE_S, _ALONE_S = 3, 0.2, 12.8  # Two threads make 128 pieces in that time.


def _compact(fault: str) -> tuple[Counter[str], float]:
    """Returns how many pieces each store has made, and the time until the log had the keyframe."""
    with _started(ManyPieces, keyframe_every=_EVERY) as fleet:
        world, compact, made, victim = fleet.world, Compactor.compact, Counter[str](), STORES[1]

        async def compact_slowly(
            compactor: Compactor, route: Route, step: Step, index: int, keep: Callable[..., Any]
        ) -> None:
            def keep_another(name: PieceName, data: bytes) -> None:
                piece = decode_piece(data)
                keep(name, encode_piece(name, piece.span.start, piece.coded[::-1]))

            if (store := world.current.name) in STORES:
                made[store] += 1
                await asyncio.sleep(_PIECE_S)
            lies = fault == "lies" and store == victim
            await compact(compactor, route, step, index, keep_another if lies else keep)

        with patch.object(Compactor, "compact", compact_slowly):
            fleet.publish(_EVERY)
            began_s = world.now_s
            assert world.run_until(lambda: made[victim] > 35, 10)
            if fault == "freezes":
                Schedule(fleet)._freeze_one(victim)
            elif fault == "dies":
                fleet.kill(victim)
            assert world.run_until(lambda: len(fleet.ledger.state.keyframes) == 2, 60)
            took_s = world.now_s - began_s
            world.run(_ALONE_S)
        step = fleet.ledger.chain()[0]
        assert step.compacted and len(step.pieces()) == 128
        for store in (it for it in STORES if not (fault and it == victim)):
            for name in step.pieces():
                path = fleet._folder(store) / "attempts" / str(name)
                prove_piece(step, name.index, path.read_bytes())
        return made, took_s


def test_each_store_makes_about_a_third_of_a_keyframe() -> None:
    made, took_s = _apart(_compact, "")
    assert max(made.values()) < 0.4 * 128 and took_s < _ALONE_S / 2


@pytest.mark.parametrize("fault", ["freezes", "dies"])
def test_a_store_that_fails_meanwhile_costs_no_more_than_working_alone(fault: str) -> None:
    assert _apart(_compact, fault)[1] < _ALONE_S


def test_a_store_keeps_no_wrong_piece_that_another_has_made() -> None:
    _apart(_compact, "lies")


def _warnings_of_an_emptied_store() -> list[str]:
    with _started(ManyPieces, keyframe_every=_EVERY) as fleet:
        world, victim, said = fleet.world, STORES[1], list[str]()
        compact, fill = Compactor.compact, DurableDisk.fill

        async def compact_slowly(*arguments: Any) -> None:
            await asyncio.sleep(3 * _PIECE_S)
            await compact(*arguments)

        async def fill_late(*arguments: Any) -> None:
            await asyncio.sleep(_ALONE_S if world.current.name == victim else 0)
            await fill(*arguments)

        with (
            patch.object(Compactor, "compact", compact_slowly),
            patch.object(DurableDisk, "fill", fill_late),
            patch("weightrelay.runtime.retries.logger") as logger,
        ):
            logger.warning = lambda words, *values: said.append(words % values)
            fleet.publish(_EVERY)
            assert world.run_until(lambda: fleet.ledger.state.compacting, 10)
            fleet.kill(victim)
            shutil.rmtree(fleet._folder(victim) / "attempts")
            fleet.start(victim)
            assert world.run_until(lambda: len(fleet.ledger.state.keyframes) == 2, 60)
            world.run(3 * _ALONE_S)
        names = fleet.ledger.chain()[0].pieces()
        assert all((fleet._folder(victim) / "attempts" / str(it)).exists() for it in names)
        return said


def test_a_store_that_is_refilling_does_not_report_a_failed_compaction() -> None:
    print(said := _apart(_warnings_of_an_emptied_store))
    assert not [it for it in said if "compact" in it]
