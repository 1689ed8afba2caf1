"""A worker in an attacker's hands: `python turncoat.py worker ...`.

It is the real worker, so it keeps its seat among its peers, and answers every question truthfully.
But from a signal on it withholds, or corrupts, all that it is asked to forward.
"""

import asyncio
import signal
from typing import Literal
from unittest.mock import patch

from aiohttp import web

from weightrelay import cli
from weightrelay.io.net.bodies import send_bytes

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

    async def send(self, request: web.Request, data: bytes | bytearray) -> web.StreamResponse:
        while self._conduct == "withholding":
            await asyncio.sleep(0.1)
        if self._conduct == "corrupt":
            data = bytearray(data)
            data[len(data) // 2] ^= 1
        return await send_bytes(request, data)

    def _turn(self, number: int, _: object) -> None:
        self._conduct = next(conduct for conduct in SIGNALS if SIGNALS[conduct] == number)


if __name__ == "__main__":
    with patch("weightrelay.worker.fanout.swarm.send_bytes", Turncoat().send):
        cli.main()
