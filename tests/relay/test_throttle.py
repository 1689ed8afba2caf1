"""A store's side of one connection over the link, with the kernel's counts handed in."""

import asyncio
import socket
import struct
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

import pytest

from weightrelay.protocol.ramp import FIRST_WINDOW_BYTES
from weightrelay.transfer import throttle
from weightrelay.transfer.tcp import Flight, restart_congestion_control
from weightrelay.transfer.throttle import Throttle

ROUND_TRIP_S = 0.125
BUSY = Flight(0, 0, ROUND_TRIP_S, ROUND_TRIP_S, is_idle=False)


@pytest.fixture
def host() -> Iterator[Any]:
    with (
        patch.object(Flight, "of", return_value=BUSY) as flight,
        patch.object(throttle, "has_large_buffers", return_value=True) as has_large_buffers,
        patch.object(throttle, "restart_congestion_control") as restart,
        patch.object(throttle, "now_s", return_value=0.0) as clock,
    ):
        connection = Mock(send=AsyncMock())
        yield SimpleNamespace(**locals(), throttle=Throttle(connection))


def padding_bytes(host: Any, is_wanted: Any = lambda: True) -> int:
    async def warm_up_twice() -> None:
        for _ in range(2):
            host.throttle.warm_up(is_wanted)
            await asyncio.sleep(0)

    asyncio.run(warm_up_twice())
    return sum(len(call.args[0][0].data) for call in host.connection.send.call_args_list)


def test_a_connection_is_warmed_up_once_however_often_its_relay_asks(host: Any) -> None:
    assert padding_bytes(host) == FIRST_WINDOW_BYTES


def test_a_host_with_the_usual_buffers_sends_no_padding(host: Any) -> None:
    host.has_large_buffers.return_value = False
    assert padding_bytes(host) == 0


def test_a_short_link_gets_no_padding(host: Any) -> None:
    host.flight.return_value = Flight(0, 0, 0.002, 0.002)
    assert padding_bytes(host) == 0


def test_the_padding_gives_way_to_a_piece(host: Any) -> None:
    assert 0 < padding_bytes(host, lambda: host.connection.send.call_count < 3) < 100_000


def test_the_padding_ends_early_on_a_slow_link(host: Any) -> None:
    host.clock.side_effect = lambda: host.connection.send.call_count * ROUND_TRIP_S
    assert 0 < padding_bytes(host) < 500_000


def test_a_ramp_sets_the_rate_only_while_the_relay_sets_none(host: Any) -> None:
    timers: list[Any] = []

    def rates_of_a_transfer() -> list[float]:
        host.connection.set_pace.reset_mock()
        host.flight.return_value = BUSY
        with patch.object(asyncio, "get_running_loop") as loop:
            loop().call_later = lambda _, sample: timers.append(sample)
            host.throttle.begin_delta()
            host.throttle.note_sending()
            assert len(timers) <= 1
            host.flight.return_value = BUSY._replace(is_idle=True)
            for sample in timers[:]:
                timers.remove(sample)
                sample()
        assert not timers
        return [call.args[0] for call in host.connection.set_pace.call_args_list]

    assert rates_of_a_transfer() == [FIRST_WINDOW_BYTES / ROUND_TRIP_S]
    assert not host.restart.called
    host.throttle.set_pace(1e6)
    host.connection.set_pace.assert_called_with(1e6)
    assert rates_of_a_transfer() == []
    assert host.restart.call_count == 1
    host.throttle.set_pace(None)
    assert rates_of_a_transfer() == [1e6]


@pytest.mark.parametrize(
    ("state", "window_packets", "is_restarted"), [(0, 9000, True), (0, 4, False), (3, 900, False)]
)
def test_bbr_is_not_restarted_while_it_has_shrunk_its_window(
    state: int, window_packets: int, is_restarted: bool
) -> None:
    plain = Mock()
    plain.getsockopt.return_value = struct.pack("=xB78xI", state, window_packets)
    restart_congestion_control([plain])
    assert plain.setsockopt.called == is_restarted


def test_the_kernel_s_counts_are_read_from_the_right_places() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        sender.sendall(b"x")
        receiver.sendall(receiver.recv(1))
        sender.recv(1)  # The reply carries the acknowledgement.
        flight = Flight.of([sender])
        assert flight.is_idle and flight.delivered_bytes > 0
        assert 0 < flight.least_round_trip_s <= flight.round_trip_s
        sender.setblocking(False)
        with pytest.raises(BlockingIOError):
            sender.sendall(bytes(256 << 20))
        assert not Flight.of([sender]).is_idle
