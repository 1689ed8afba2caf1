import asyncio
from unittest.mock import Mock

import pytest

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.protocol.announcements import (
    Hello,
    ItemSet,
    PeerList,
    Series,
    Stalled,
    Waiting,
    locate,
    locate_all,
    unpack,
)
from weightrelay.protocol.tracker import OWNER_SEEDS
from weightrelay.relay.seeder import Seeder
from weightrelay.transfer.uploader import Subscriber


def test_each_part_has_its_own_seeds_and_lists_of_peers() -> None:
    seeder = Seeder(ItemSet(), Mock(), 5, Mock(), Mock())
    hosts = {tag: [Subscriber() for _ in range(5)] for tag in range(3)}
    for tag, subscribers in hosts.items():
        for number, subscriber in enumerate(subscribers):
            seeder._on_message(subscriber, Hello(f"part{tag}:{number + 1}", tag))
            listed = subscriber.outbox[PeerList]
            assert isinstance(listed, PeerList)
            assert sorted(listed.addresses) == [f"part{tag}:{n + 1}" for n in range(number)]
    seeder.seed(piece := PieceName(Attempt(2, 1, 1), 0), has_crossed=True)
    series, position = locate(piece)
    for subscribers in hosts.values():
        assert sum(seeder._shown_to(it, series) >> position for it in subscribers) == OWNER_SEEDS
        for subscriber in subscribers:
            seeder._on_leave(subscriber)
    assert list(seeder._trackers) == [0]


@pytest.mark.parametrize(
    ("has_withdrawn", "is_late", "has_crossed", "seeds"),
    [
        (True, True, False, 0),
        (True, False, False, 1),
        (False, True, False, 1),
        (True, True, True, 2),
    ],
)
def test_a_slow_relay_stops_seeding_its_sibling_s_pieces_once_a_version_is_late(
    has_withdrawn: bool, is_late: bool, has_crossed: bool, seeds: int
) -> None:
    seeder, workers = Seeder(ItemSet(), Mock(), 5, Mock(), Mock()), [Subscriber() for _ in range(3)]
    for number, worker in enumerate(workers):
        seeder._on_message(worker, Hello(f"worker{number}:1"))
    series, position = locate(piece := PieceName(Attempt(2, 1, 1), 0))
    seeder.has_withdrawn = has_withdrawn
    seeder._on_message(workers[0], Stalled(series, b"", is_dripping=True, is_late=is_late))
    seeder.seed(piece, has_crossed=has_crossed)
    assert sum(seeder._shown_to(it, series) >> position for it in workers) == seeds


def test_a_pack_goes_to_the_same_seeds_though_it_was_held_a_batch_earlier() -> None:
    series, bits = locate_all(pack := [PieceName(Attempt(2, 1, 1), index) for index in (0, 16)])
    seeder, workers = (
        Seeder(ItemSet(pack), Mock(), 5, Mock(), Mock()),
        [Subscriber() for _ in "abc"],
    )
    for number, worker in enumerate(workers):
        seeder._subscribers[worker] = Mock()
        seeder._on_message(worker, Hello(f"worker{number}:1"))
    seeder._send_batch()
    seeder.seed(*pack, has_crossed=True)
    seeder._send_batch()
    shown = [unpack(it.announced[series].held) for it in workers if series in it.announced]
    assert shown == [bits] * OWNER_SEEDS


@pytest.mark.parametrize(
    ("listed", "joined", "empty", "is_fetched"),
    [(2, 2, 2, True), (2, 3, 3, True), (3, 2, 2, False), (2, 3, 2, False), (0, 2, 2, False)],
)
def test_an_old_keyframe_is_fetched_at_once_only_if_no_worker_can_have_the_weights(
    listed: int, joined: int, empty: int, is_fetched: bool
) -> None:
    addresses, fetch = [f"worker{number}:1" for number in range(3)], Mock()
    seeder = Seeder(ItemSet(), Mock(), 5, fetch, Mock(), listed=lambda: addresses[:listed])
    subscribers = [Subscriber() for _ in range(joined)]
    for subscriber, address in zip(subscribers, addresses, strict=False):
        seeder._subscribers[subscriber] = Mock()
        seeder._on_message(subscriber, Hello(address))
    for subscriber in subscribers[:empty]:
        seeder._on_message(subscriber, Waiting(Series(Attempt(1, 1, 1)), False, has_nothing=True))
    assert fetch.called == is_fetched


def seeds_at_once_and_later(stages: list[int], *, has_sibling: bool) -> list[int]:
    """Of a piece's owner, in all of these parts, of two hosts each."""

    async def count() -> list[int]:
        piece = PieceName(Attempt(2, 1, 1), 0)
        (series, position), seeder = (
            locate(piece),
            Seeder(ItemSet([piece]), Mock(), 0, Mock(), Mock()),
        )
        hosts = [Subscriber() for _ in 2 * stages]
        for number, host in enumerate(hosts):
            seeder._on_message(host, Hello(f"host{number}:1", 1 + number // 2, stages[number // 2]))
        seeder.seed(piece, has_crossed=True, has_sibling=lambda: has_sibling)
        counts = []
        for _ in range(2):
            counts.append(sum(seeder._shown_to(it, series) >> position for it in hosts))
            await asyncio.sleep(0.001)  # The later seeds' timer is due before this one.
        return counts

    return asyncio.run(count())


@pytest.mark.parametrize(("has_sibling", "at_once"), [(True, 1), (False, 3)])
def test_a_model_that_is_split_in_several_ways_gets_most_of_its_seeds_later(
    has_sibling: bool, at_once: int
) -> None:
    assert seeds_at_once_and_later([0, 2, 3], has_sibling=has_sibling) == [at_once, 6]


@pytest.mark.xfail(strict=True, raises=OverflowError, reason="T47: patterns count as one way")
def test_a_relay_sends_4_copies_of_a_model_that_three_sets_of_patterns_split() -> None:
    """Of half of the pieces it is the owner, and sends its sibling one too."""
    as_owner, otherwise = seeds_at_once_and_later([0, 0, 0], has_sibling=True)[0] + 1, 3
    if (copies := (as_owner + otherwise) / 2) > 4:
        raise OverflowError(f"it sends {copies} copies")
