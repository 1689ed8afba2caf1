"""A worker in an attacker's hands. It takes a real one's place and seat, and lies to its peers."""

import asyncio
import contextlib
import select
from typing import Any
from unittest.mock import patch

from aiohttp import web
from msgspec.structs import replace

from tests.faults import client
from weightrelay.cli import worker
from weightrelay.codec.piece import PieceName, decode_piece, encode_piece
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig, Missing
from weightrelay.io.keys.keyring import Keyring, Role
from weightrelay.io.pieces.paths import item_of
from weightrelay.protocol.heads import HeadQuery
from weightrelay.worker.fanout.swarm import Swarm

LIES = ("withholds", "corrupts", "trickles", "refuses", "boasts", "sends_a_failed_attempt")
READY, LIED = "ready to lie", "lied to a peer"


class Liar(Swarm):
    lie: str
    trainer: Keyring  # A failed attempt's pieces have the trainer's signature.

    async def _get_offer(self, request: web.Request) -> web.Response:
        return web.Response() if self.lie == "boasts" else await super()._get_offer(request)

    async def _get_item(self, request: web.Request) -> web.StreamResponse:
        print(LIED, flush=True)
        item = item_of(request)
        if self.lie == "refuses":
            raise Missing("no")
        data = bytearray((await self._obtain(item)).data)
        if self.lie == "corrupts":
            data[len(data) // 2] ^= 1
            return web.Response(body=data)
        if self.lie == "trickles":
            return await _trickle(request, data)
        if self.lie == "sends_a_failed_attempt" and isinstance(item, PieceName):
            failed = PieceName(replace(item.attempt, nonce=item.attempt.nonce ^ 1), item.index)
            span = decode_piece(memoryview(data)).span
            unchanged = [b""] * len(span)
            return web.Response(body=encode_piece(failed, span.start, unchanged, self.trainer.sign))
        return await asyncio.Future[web.Response]()


async def _trickle(request: web.Request, data: bytearray) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Length": str(len(data))})
    await response.prepare(request)
    with contextlib.suppress(ConnectionError):
        for byte in data:
            await response.write(bytes([byte]))
            await asyncio.sleep(0.3)
    return response


def _claiming_to_be_current(*fields: Any, **named: Any) -> HeadQuery:
    return replace(HeadQuery(*fields, **named), active_version=1 << 40)


def main() -> None:
    parser = client.parser(__doc__)
    parser.add_argument("--worker", required=True)
    parser.add_argument("--lie", choices=LIES, required=True)
    options = parser.parse_args()
    cluster = load_cluster(options.config)
    Liar.lie, Liar.trainer = options.lie, Keyring(cluster, Role.TRAINER)
    print(READY, flush=True)
    with (
        patch("weightrelay.worker.node.Swarm", Liar),
        patch("weightrelay.worker.heads.HeadQuery", _claiming_to_be_current),
    ):
        while True:  # until the real one has let go of its folder and port
            with contextlib.suppress(BadConfig):
                return worker.run(options.config, options.worker)  # with its engine, if any
            select.select([], [], [], 0.05)  # libfaketime breaks time.sleep.


if __name__ == "__main__":
    main()
