from unittest.mock import Mock

from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.protocol.announcements import Hello, ItemSet, PeerList, Series
from weightrelay.relay.seeder import Seeder
from weightrelay.transfer.uploader import Subscriber

PIECE = PieceName(Attempt(2, 1, 1), 0)


def join(seeder: Seeder, address: str, part: str) -> Subscriber:
    seeder._on_message(subscriber := Subscriber(), Hello(address, part))
    return subscriber


def test_each_part_has_its_own_peers_and_its_own_seeds() -> None:
    seeder = Seeder(ItemSet(), Mock(), 5.0, Mock())
    workers = {part: [join(seeder, f"{part}{n}:1", part) for n in range(9)] for part in "abc"}
    seeder.seed(PIECE, has_crossed=True)
    for part, subscribers in workers.items():
        [peers] = subscribers[-1].take_outbox()
        assert isinstance(peers, PeerList)
        assert {address[0] for address in peers.addresses} == {part}
        assert sum(bool(seeder._shown_to(it, Series(PIECE.attempt))) for it in subscribers) == 2


def test_workers_that_invent_parts_cost_a_bounded_number_of_trackers() -> None:
    seeder = Seeder(ItemSet(), Mock(), 5.0, Mock())
    subscribers = [join(seeder, "liar:1", str(number)) for number in range(1000)]
    for number in range(1000):
        seeder._on_message(subscribers[0], Hello("liar:1", f"other {number}"))
    assert len(seeder._trackers) <= 257
    assert join(seeder, "honest:1", "1/2").take_outbox()
    for subscriber in list(seeder._parts):
        seeder._on_leave(subscriber)
    assert not seeder._trackers
