"""A worker that wakes far behind, in a region whose relays have lost their disks meanwhile."""

from tests.simulation.test_returning_relays import _apart, _started


def _old_pieces_and_lag_s(peer_lie: str | None) -> tuple[int, float]:
    with _started() as fleet:
        laggard, peer = fleet.workers
        fleet.processes[laggard].freezes += 1
        head = fleet.publish(12)
        assert fleet.world.run_until(lambda: fleet.ledger.active[peer] == head, 30)
        for relay in fleet.relays:
            fleet.kill(relay)
            fleet.replace_disk(relay, None)
            fleet.start(relay)
        fleet.world.run(10)
        fleet.crossed.clear()
        fleet.peer_lies = {peer: peer_lie} if peer_lie else {}
        fleet.world.thaw(fleet.processes[laggard])
        lag_s = fleet.lag_s(head)
        assert 1 not in fleet.crossed  # the keyframe
        return len(fleet.crossed), lag_s


def test_it_takes_the_head_from_its_peer_and_nothing_old_crosses_the_link() -> None:
    old_pieces, lag_s = _apart(_old_pieces_and_lag_s, None)
    assert old_pieces == 0
    assert lag_s < 45


def test_it_has_the_deltas_fetched_if_its_peer_only_claims_to_hold_the_head() -> None:
    assert _apart(_old_pieces_and_lag_s, "withholds")[1] < 70
