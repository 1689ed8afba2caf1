"""The delay line, with random loss. `LINE` in the environment names it, and `LOSS` the chance.

With `LOSS_FILE` instead, the chance is the double in that file, which may change at any time.

The kernel hands over trains of up to 45 packets, and a wire loses single ones. So a loss cuts one
packet out of its train.
"""

import mmap
import os
import random
import runpy
import struct
from collections.abc import Sequence
from pathlib import Path

_IP_START, _TCP_START = 24, 44  # after the tap's own header, and Ethernet's


class Loser:
    def __init__(self, wanted: Sequence[float]) -> None:
        self._wanted, self._write = wanted, os.write
        self._chance, self._gap = 0.0, 0  # The gap is the packets before the next loss.

    def write(self, sink: int, frame: bytes | memoryview) -> None:
        if not (chance := self._wanted[0]):
            self._write(sink, frame)
            return
        if chance != self._chance:
            self._chance = chance
            self._gap = self._draw()
        is_tcp = frame[22:24] == b"\x08\x00" and frame[_IP_START + 9] == 6
        start = _TCP_START + 4 * (frame[_TCP_START + 12] >> 4) if is_tcp else len(frame)
        packet_bytes, at = int.from_bytes(frame[4:6], "little") or 1500, start
        while (lost := at + self._gap * packet_bytes) < len(frame):
            self._write_part(sink, frame, start, at, lost)
            at, self._gap = lost + packet_bytes, self._draw()
        self._gap -= max(0, -((at - len(frame)) // packet_bytes))
        if at == start:
            self._write(sink, frame)
        else:
            self._write_part(sink, frame, start, at, len(frame))

    def _draw(self) -> int:
        return int(random.expovariate(self._chance))

    def _write_part(
        self, sink: int, frame: bytes | memoryview, start: int, at: int, stop: int
    ) -> None:
        if at >= stop:
            return
        head = bytearray(frame[:start])
        if stop - at <= int.from_bytes(head[4:6], "little"):  # It is no train any more.
            head[1], head[4:6] = 0, bytes(2)
        [sequence] = struct.unpack_from("!I", head, _TCP_START + 4)
        struct.pack_into("!I", head, _TCP_START + 4, (sequence + at - start) % (1 << 32))
        struct.pack_into("!H", head, _IP_START + 2, start - _IP_START + stop - at)
        struct.pack_into("!H", head, _IP_START + 10, 0)
        checksum = -sum(struct.unpack_from("!10H", head, _IP_START)) % 0xFFFF
        struct.pack_into("!H", head, _IP_START + 10, checksum)
        os.writev(sink, [head, frame[at:stop]])


def _wanted_chance() -> Sequence[float]:
    if "LOSS_FILE" not in os.environ:
        return [float(os.environ["LOSS"])]
    with Path(os.environ["LOSS_FILE"]).open("rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).cast("d")


if __name__ == "__main__":
    os.write = Loser(_wanted_chance()).write  # type: ignore[assignment]
    runpy.run_path(os.environ["LINE"], run_name="__main__")
