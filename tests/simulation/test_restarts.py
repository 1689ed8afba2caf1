"""A worker that starts on its old buffers. The ledger checks every byte that it activates."""

from typing import Any
from unittest.mock import patch

import pytest

from tests.simulation.test_returning_relays import _apart, _started
from weightrelay.codec.piece import Item, PieceName
from weightrelay.transfer.read_ahead import ReadAhead
from weightrelay.worker.swarm.donations import Donations
from weightrelay.worker.swarm.supply import Swarm


def _restart(missed: int, harm: str, workers: int) -> tuple[int, set[int], float, int]:
    """How many spans it fetched whole, how far behind the head each delta that it fetched was, how
    long it took, and how many pieces crossed the link for it."""
    pieces, accept, copied = set[PieceName](), Swarm._accept, Swarm._note_copy

    async def note(swarm: Swarm, source: str, item: Item, data: Any) -> object:
        if isinstance(item, PieceName):
            pieces.add(item)
        return await accept(swarm, source, item, data)

    def note_copy(swarm: Swarm, donor: str, name: PieceName, size_bytes: int) -> None:
        pieces.add(name)
        copied(swarm, donor, name, size_bytes)

    with _started(workers=workers) as fleet:
        name, fleet.keeps_buffers = fleet.workers[0], True
        fleet.lag_s(fleet.publish(2))
        fleet.kill(name)
        fleet.ledger.active.pop(name, None)
        head = fleet.publish(missed) if missed else fleet.ledger.head
        fleet.world.run(5)
        for path in fleet._cluster.shm_dir(name).glob("*.safetensors"):
            data = bytearray(path.read_bytes())
            spoiled = {"rot": [-1], "foreign": range(4096, len(data), 999)}
            if path.with_name("newest").resolve().stem == path.stem:
                spoiled["foreign newest"] = spoiled["foreign"]
            for at in spoiled.get(harm, ()):
                data[at] ^= 0x40
            with path.open("r+b") as file:
                file.write(data)
        for relay in fleet.relays if harm == "relays" else ():
            fleet.kill(relay)
            fleet.replace_disk(relay, None)
            fleet.start(relay)
        fleet.world.run(10)
        fleet.crossed.clear()
        with patch.multiple(Swarm, _accept=note, _note_copy=note_copy):
            fleet.start(name)
            took_s = fleet.lag_s(head)
        whole = {it for it in pieces if it.compacted or it.attempt.version == 1}
        ages = {head - it.attempt.version for it in pieces - whole}
        return len(whole), ages, took_s, len(fleet.crossed)


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("missed", [0, 1, 6])
def test_it_fetches_only_the_deltas_that_it_missed(missed: int, workers: int) -> None:
    whole, ages, took_s, crossed = _apart(_restart, missed, "", workers)
    assert (whole, ages, crossed) == (0, set(range(missed)), 0)
    assert took_s < 3


def test_a_rotten_chunk_costs_only_its_span() -> None:
    assert _apart(_restart, 1, "rot", 2)[:2] == (1, {0})


def test_bytes_that_match_no_version_are_replaced_from_a_peer() -> None:
    whole, ages, took_s, _ = _apart(_restart, 1, "foreign", 2)
    assert whole > 1 and ages <= {0} and took_s < 30


def test_it_takes_a_peer_s_snapshot_if_the_region_has_lost_the_deltas() -> None:
    whole, _, took_s, crossed = _apart(_restart, 12, "relays", 2)
    assert whole > 1 and crossed == 0 and took_s < 45


def test_it_starts_from_the_other_buffer_if_the_newest_matches_no_version() -> None:
    assert _apart(_restart, 1, "foreign newest", 2)[0] == 0


def _most_read_at_once(workers: int) -> int:
    """By a new worker's relays if it is alone, and otherwise by its peer."""
    counts, read, next_reply = [0], ReadAhead.read, Donations._next_reply

    def count(ahead: ReadAhead, item: Item) -> Any:
        counts.append(len(ahead._prepared) * (workers == 1))
        return read(ahead, item)

    def count_coded(donations: Donations, queue: Any) -> Any:
        counts.append(len(queue.coding))
        return next_reply(donations, queue)

    with (
        patch.object(ReadAhead, "read", count),
        patch.object(Donations, "_next_reply", count_coded),
        _started(workers=workers) as fleet,
    ):
        fleet.kill(name := fleet.workers[0])
        fleet.ledger.active.pop(name)
        counts.clear()
        fleet.start(name)
        fleet.lag_s(fleet.ledger.head)
    return max(counts)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_new_worker_s_pieces_are_got_ready_ahead_of_their_turn(workers: int) -> None:
    assert _apart(_most_read_at_once, workers) > 1
