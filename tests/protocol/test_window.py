import pytest

from weightrelay.protocol.window import RateLimit, Window

TICK_S = 0.005


class Path:
    """A link with a queue. It brings one window in a round trip, or as much as its rate allows."""

    def __init__(self, bytes_per_s: float, round_trip_s: float) -> None:
        self.bytes_per_s, self.round_trip_s = bytes_per_s, round_trip_s
        self.window, self.now_s = Window(), 0.0

    def run(self, duration_s: float) -> float:
        """Returns the share of the link that was in use at the end."""
        window, meter = self.window, self.window.meter
        for _ in range(round(duration_s / TICK_S)):
            self.now_s += TICK_S
            if not meter.owed_bytes:
                window.answered(self.round_trip_s, self.now_s)
            if window.has_room:
                meter.owed_bytes = 2 * window.limit_bytes
            rate = min(self.bytes_per_s, window.limit_bytes / self.round_trip_s)
            size_bytes = min(round(rate * TICK_S), meter.owed_bytes)
            window.arrived(size_bytes, self.now_s)
            meter.settle(size_bytes)
        return rate / self.bytes_per_s

    @property
    def round_trips_in_flight(self) -> float:
        return self.window.limit_bytes / (self.bytes_per_s * self.round_trip_s)


@pytest.mark.parametrize("round_trip_s", [0.04, 0.15])
@pytest.mark.parametrize("bits_per_s", [20e6, 200e6, 10e9])
def test_it_fills_a_link_and_fits_its_queue(bits_per_s: float, round_trip_s: float) -> None:
    path = Path(bits_per_s / 8, round_trip_s)
    assert path.run(4.0) == 1
    assert 1 < path.round_trips_in_flight < 2


def test_it_comes_whole_through_a_rest() -> None:
    path = Path(10e9 / 8, 0.15)
    path.run(4.0)
    for _ in range(3):
        path.window.meter.settle(path.window.meter.owed_bytes)
        path.now_s += 90
        assert path.run(2 * TICK_S) == 1


def test_it_shrinks_with_its_link() -> None:
    path = Path(200e6 / 8, 0.15)
    path.run(4.0)
    path.bytes_per_s /= 10
    path.run(10.0)
    assert 1 < path.round_trips_in_flight < 2


def test_it_is_not_starved_by_others_who_fill_the_queue() -> None:
    path = Path(200e6 / 8, 0.15)
    path.run(4.0)
    path.round_trip_s *= 3
    assert path.run(10.0) == 1


def test_a_burst_after_a_lost_packet_does_not_widen_it() -> None:
    path = Path(200e6 / 8, 0.15)
    path.run(4.0)
    path.window.arrived(20_000_000, path.now_s)
    for _ in range(100):
        path.run(TICK_S)
        assert path.round_trips_in_flight < 2


@pytest.mark.parametrize("relays", [1, 2, 3])
def test_relays_share_the_limit_and_save_none_of_it_up(relays: int) -> None:
    limit, now_s = RateLimit(80e6, relays), 1000.0
    for _ in range(1000):
        now_s += limit.spend(1_000_000, now_s)
    assert 75e6 < relays * 8e9 / (now_s - 1000) < 80e6 / 1.045
