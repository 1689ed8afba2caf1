from unittest.mock import Mock

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.protocol.announcements import Hello, ItemSet, PeerList, locate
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
