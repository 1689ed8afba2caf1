"""A worker in an attacker's hands: `python turncoat.py worker ...`.

It is the real worker, so it stays among its peers, and announces truthfully what it holds.
But from a signal on it withholds, or corrupts, all that it is asked to forward.
"""

import asyncio
import signal
from collections.abc import AsyncIterator
from typing import Literal
from unittest.mock import patch

from weightrelay import cli
from weightrelay.transfer.uploader import in_blocks

Conduct = Literal["honest", "withholding", "corrupt"]

SIGNALS: dict[Conduct, signal.Signals] = {
    "honest": signal.SIGHUP,
    "withholding": signal.SIGUSR1,
    "corrupt": signal.SIGUSR2,
}


class Turncoat:
    def __init__(self) -> None:
        self._conduct: Conduct = "honest"
        for number in SIGNALS.values():
            signal.signal(number, self._turn)

    async def blocks(self, data: bytes | bytearray) -> AsyncIterator[tuple[memoryview, bool]]:
        while self._conduct == "withholding":
            await asyncio.sleep(0.1)
        if self._conduct == "corrupt":
            data = bytearray(data)
            data[len(data) // 2] ^= 1
        async for block in in_blocks(data):
            yield block

    def _turn(self, number: int, _: object) -> None:
        self._conduct = next(conduct for conduct in SIGNALS if SIGNALS[conduct] == number)


if __name__ == "__main__":
    with patch("weightrelay.worker.swarm.supply.in_blocks", Turncoat().blocks):
        cli.main()
