"""This module reads the kernel's TCP counters, and checks that socket buffers are large enough."""

import contextlib
import socket
import struct
from collections.abc import Iterable
from functools import cache
from operator import sub
from pathlib import Path
from typing import NamedTuple

from weightrelay.net.pump import moved_bytes
from weightrelay.runtime.logging import logger

BUFFER_BYTES = 128 << 20  # This is the size that docs/configuration.md recommends.

# These fields of Linux's `tcp_info` are rcv_mss, data_segs_in, busy_time, rwnd_limited,
# sndbuf_limited, bytes_sent and bytes_retrans.
_INFO = struct.Struct("=20xI128xI12xQQQ8xQQ")
# These are snd_mss, unacked, rtt, notsent_bytes, min_rtt, delivered and bytes_retrans.
_FLIGHT = struct.Struct("=16xI4xI40xI72xII40xI12xQ")
# These are ca_state and snd_cwnd.
_WINDOW = struct.Struct("=xB78xI")
_RECOVERY, _PROBING_PACKETS = 3, 4


class Flight(NamedTuple):
    """This describes a connection's sending side. It is all zeros if the kernel reports nothing."""

    delivered_bytes: int = 0  # This counts whole packets, even those queued behind a lost one.
    resent_bytes: int = 0
    round_trip_s: float = 0.0
    least_round_trip_s: float = 0.0
    has_backlog: bool = False  # This is true if some bytes are still unsent.
    is_idle: bool = True

    @classmethod
    def of(cls, sockets: Iterable[socket.socket]) -> "Flight":
        for plain in sockets:
            with contextlib.suppress(OSError, ValueError):  # The socket may just have been closed.
                info = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _FLIGHT.size)
                packet_bytes, unacked, rtt_us, unsent, least_us, packets, resent = _FLIGHT.unpack(
                    info.ljust(_FLIGHT.size, b"\0")
                )
                times_s, is_idle = (rtt_us / 1e6, least_us / 1e6), not (unacked or unsent)
                return cls(packet_bytes * packets, resent, *times_s, unsent > 0, is_idle)
        return cls()


class Counts(NamedTuple):
    received_bytes: int = 0  # This counts whole packets, even those queued behind a lost one.
    busy_us: int = 0  # For this long there was data to send.
    window_full_us: int = 0  # For this long the receive window limited the sending.
    buffer_full_us: int = 0  # For this long the send buffer limited the sending.
    sent_bytes: int = 0
    resent_bytes: int = 0

    @classmethod
    def of(cls, sockets: Iterable[socket.socket]) -> "Counts":
        rows = []
        for plain in sockets:
            with contextlib.suppress(OSError, ValueError):  # The socket may just have been closed.
                info = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _INFO.size)
                packet_bytes, packets, *rest = _INFO.unpack(info.ljust(_INFO.size, b"\0"))
                # A channel begins with a greeting, so zero means that this kernel doesn't count.
                rows.append((packet_bytes * packets or moved_bytes(plain)[1], *rest))
        return cls(*map(sum, zip(*rows, strict=True)))

    def since(self, earlier: "Counts") -> "Counts":
        return Counts(*map(sub, self, earlier))


def restart_congestion_control(sockets: Iterable[socket.socket]) -> None:
    """Restarts BBR on these sockets, to postpone its next pause (PROBE_RTT) by 10 s.

    Every 10 s BBR almost stops for two round trips, to time the empty link, and the other
    connections can't make up for that under their rate limits. A restart also makes BBR forget any
    rate that it learned from a slow trainer. Without a rate limit, it would restart with a burst.

    BBR is left alone while it has shrunk its window for PROBE_RTT or after a loss. A restart would
    forget the window that BBR means to restore, and slow start would then take over a second.
    """
    for plain in sockets:
        with contextlib.suppress(OSError):  # The socket may just have been closed.
            info = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _WINDOW.size)
            state, window_packets = _WINDOW.unpack(info.ljust(_WINDOW.size, b"\0"))
            if state >= _RECOVERY or window_packets <= _PROBING_PACKETS:
                continue
            own = plain.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
            for name in (b"reno", own):
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)


def has_large_buffers() -> bool:
    """Returns whether this host's send buffers are as large as a fast link needs."""
    with contextlib.suppress(OSError):
        return int(Path("/proc/sys/net/ipv4/tcp_wmem").read_text().split()[-1]) >= BUFFER_BYTES
    return False


@cache  # This warns only once for each setting.
def warn_if_small(setting: str) -> None:
    """Warns if the sysctl `tcp_wmem` or `tcp_rmem` is below the recommended size.

    Call this after that buffer has limited the link. If the buffer is large enough, the cause was a
    busy node instead.
    """
    with contextlib.suppress(OSError):
        least, usual, most = Path("/proc/sys/net/ipv4", setting).read_text().split()
        if int(most) < BUFFER_BYTES:
            logger.warning(
                "this host's socket buffers are too small for its link, and slow it down:"
                " run `sysctl net.ipv4.%s='%s %s %d'`, and keep that in /etc/sysctl.d",
                setting,
                least,
                usual,
                BUFFER_BYTES,
            )
