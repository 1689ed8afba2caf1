"""A link that can lose packets, and carry other people's traffic, for a while."""

import mmap
import os
import socket
import struct
import tempfile
import threading
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from unittest import mock

from benchmarks.link import lossy_line
from weightrelay.local import delay_line, namespaces
from weightrelay.local.network import Host, Placement

RIVALS = ("cubic", "bbr")  # One bulk TCP flow runs with each congestion control.
_BLOCK_BYTES = 1 << 20
_POLL_S = 0.1


class RoughLinks(namespaces.Namespaces):
    @contextmanager
    def open(self, cluster: str, hosts: Sequence[Host]) -> Iterator[Mapping[str, Placement]]:
        with ExitStack() as stack:
            file = stack.enter_context(tempfile.NamedTemporaryFile())
            file.truncate(struct.calcsize("d"))
            self._chance = stack.enter_context(mmap.mmap(file.fileno(), 0))
            with (
                mock.patch.dict(os.environ, LOSS_FILE=file.name, LINE=delay_line.__file__),
                mock.patch.object(delay_line, "__file__", lossy_line.__file__),
                mock.patch.object(namespaces, "has_netem", return_value=False),
            ):
                placements = stack.enter_context(super().open(cluster, hosts))
            yield placements

    def lose(self, chance: float) -> None:
        """Makes every link lose this share of its data packets from now on, in both directions."""
        self._chance[:] = struct.pack("d", chance)

    @contextmanager
    def rivals(self) -> Iterator[None]:
        """Sends bulk flows towards each region, from router to router, so that they pass no NIC."""
        stopping = threading.Event()
        with ExitStack() as stack:
            threads = stack.enter_context(ThreadPoolExecutor(2 * len(RIVALS) * len(self._links)))
            ends = [self._connect(stack, r, name) for r in self._links for name in RIVALS]
            flows = [threads.submit(_pump, it, True, stopping) for it, _ in ends]
            flows += [threads.submit(_pump, it, False, stopping) for _, it in ends]
            try:
                yield
            finally:
                stopping.set()
                for flow in flows:
                    flow.result()

    def _connect(
        self, stack: ExitStack, region: str, congestion: str
    ) -> tuple[socket.socket, socket.socket]:
        down, _ = self._links[region]
        with down.target.namespace.entered():
            listener = stack.enter_context(socket.create_server((down.target.ip(0), 0)))
        with down.source.namespace.entered():
            sender = stack.enter_context(socket.socket())
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion.encode())
        # What is still unsent at the end is dropped, or the flow would outlast its spell.
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        sender.bind((down.source.ip(0), 0))
        sender.connect(listener.getsockname())
        return sender, stack.enter_context(listener.accept()[0])


def _pump(end: socket.socket, sends: bool, stopping: threading.Event) -> None:
    block = bytearray(_BLOCK_BYTES)
    end.settimeout(_POLL_S)
    if not sends:  # Otherwise the thread would wake for every packet.
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, _BLOCK_BYTES // 16)
    while not stopping.is_set():
        with suppress(TimeoutError):
            (end.send if sends else end.recv_into)(block)
