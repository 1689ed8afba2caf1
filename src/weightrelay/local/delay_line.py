"""Delays one direction of a link, packet by packet, where the kernel has no netem.

Run as `delay_line.py IN_FD OUT_FD`, with two tap devices. Each line of standard input sets the
delay in seconds, and its end stops the program, so it can't outlive whoever started it.
"""

import os
import select
import sys
import time
from collections import deque
from contextlib import suppress

MAX_FRAME_BYTES = 66_000
SMALL_FRAME_BYTES = 16_000
READS_PER_TURN = 32  # so that a burst coming in does not hold up what is due to go out


class Frames:
    """Buffers that are used again. Fresh memory for each frame costs more than all the copying."""

    def __init__(self) -> None:
        self._spare = [memoryview(bytearray(MAX_FRAME_BYTES))]

    def read(self, source: int) -> bytes | memoryview:
        size = os.readv(source, self._spare[-1:])
        if size < SMALL_FRAME_BYTES:
            return bytes(self._spare[-1][:size])
        frame = self._spare.pop()[:size]
        self._spare = self._spare or [memoryview(bytearray(MAX_FRAME_BYTES))]
        return frame

    def release(self, frame: bytes | memoryview) -> None:
        if isinstance(frame, memoryview):
            self._spare.append(memoryview(frame.obj))


def carry(source: int, sink: int, control: int) -> None:
    """The queue needs no limit of its own: the link's shaper admits only rate x delay bytes."""
    os.set_blocking(source, False)
    flight: deque[tuple[float, bytes | memoryview]] = deque()
    frames = Frames()
    delay_s = 0.0
    while True:
        timeout_s = max(flight[0][0] - time.monotonic(), 0) if flight else None
        readable, _, _ = select.select([control, source], [], [], timeout_s)
        if control in readable:
            if not (lines := os.read(control, 4096).split()):
                return
            delay_s = float(lines[-1])
        now = time.monotonic()
        with suppress(BlockingIOError):
            for _ in range(READS_PER_TURN):
                flight.append((now + delay_s, frames.read(source)))
        while flight and flight[0][0] <= now:
            _, frame = flight.popleft()
            with suppress(OSError):  # A wire may lose a packet.
                os.write(sink, frame)
            frames.release(frame)


if __name__ == "__main__":
    # `select` takes only low descriptors, and a parent with 900 hosts hands down high ones.
    carry(os.dup(int(sys.argv[1])), os.dup(int(sys.argv[2])), sys.stdin.fileno())
