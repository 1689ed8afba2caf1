from unittest.mock import Mock

import pytest

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.protocol.announcements import Hello, ItemSet, PeerList, Series, Waiting, locate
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
