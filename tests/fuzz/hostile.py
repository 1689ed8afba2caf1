"""Runs a real node, with its real keys, that lies in some of its messages and refuses at random.

It takes the arguments of `weightrelay`, and lies while the file LYING is beside `cluster.toml`. It
prints each field that it has lied in. It knows no message by name: see `values.py`.
"""

import random
import sys
from collections import Counter
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
from aiohttp import web

from tests.fuzz.metered import stay_on_loopback
from tests.fuzz.values import TEXTS, distort
from weightrelay.cli import main as run_node
from weightrelay.codec import envelope
from weightrelay.net.access import ANYONE, Handler, guarded
from weightrelay.net.refusals import STATUS_OF
from weightrelay.protocol import messages
from weightrelay.protocol.announcements import Block
from weightrelay.protocol.log import LogState
from weightrelay.protocol.signed_head import HeadQuery

LYING, LIED = "lying", "lied in "

_STATUSES = [*STATUS_OF.values(), 500, 503]
_LIES_BEFORE_A_BLOCK = 150


def main() -> None:
    sys.addaudithook(stay_on_loopback)  # Liars hear each other's lies.
    switch = Path(sys.argv[sys.argv.index("--config") + 1]).with_name(LYING)
    rng, encode = random.Random(sys.argv[-1]), messages.encode

    lies = Counter[type]()

    def is_spared(message: Any) -> bool:
        """A worker's lies cost it its connections, so it seldom gets a piece to pass on. After
        many lies, it therefore keeps its connections until it has lied in a block too."""
        is_waiting = lies.total() >= _LIES_BEFORE_A_BLOCK and not lies[Block]
        return sys.argv[1] == "worker" and is_waiting and not isinstance(message, Block | HeadQuery)

    def distorted(message: Any) -> Any:
        if isinstance(message, list):  # a batch on a subscription
            return list(map(distorted, message))
        # The log's state is signed. A store that signs a false one may stall the fleet for good.
        may_lie = isinstance(message, msgspec.Struct) and not isinstance(message, LogState)
        may_lie = may_lie and not is_spared(message)
        for _ in range(rng.choice([0, 1, 1, 2, 4]) if may_lie and switch.exists() else 0):
            lies[type(message)] += 1
            message, field = distort(message, rng)
            print(LIED + field, flush=True)
        return message

    def refusing(keys: Any, callers: tuple[str, ...], handler: Handler) -> Handler:
        async def handle(request: web.Request) -> web.StreamResponse:
            if ANYONE in callers or not switch.exists() or rng.random() < 0.85:
                return await handler(request)
            return web.json_response({"error": rng.choice(TEXTS)}, status=rng.choice(_STATUSES))

        return guarded(keys, callers, handle)

    with (
        patch.object(messages, "encode", lambda message: encode(distorted(message))),
        patch.object(messages, "seal", lambda record: envelope.seal([encode(record)])),
        patch("weightrelay.net.server.guarded", refusing),
    ):
        run_node()


if __name__ == "__main__":
    main()
