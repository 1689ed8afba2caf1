"""A worker in an attacker's hands. It takes a real one's place, and lies to its peers.

A peer requests only what has been announced. So that it is asked for as much as possible, the liar
announces each item as soon as it hears of it, without waiting to have it.
"""

import asyncio
import contextlib
import select
from collections import deque
from collections.abc import AsyncGenerator
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from tests.faults import client
from weightrelay.cli import worker
from weightrelay.codec.piece import Item, PieceName, decode_piece, encode_piece, is_compacted
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig, Missing
from weightrelay.net.channel import Channel
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import ItemSet, Refusal, Series
from weightrelay.protocol.donors import Copy
from weightrelay.runtime.retries import forever
from weightrelay.runtime.tasks import gather_or_cancel
from weightrelay.transfer.uploader import Subscriber, in_blocks
from weightrelay.worker.peers import Peers
from weightrelay.worker.swarm.donations import Donations
from weightrelay.worker.swarm.supply import Swarm

LIES = ("withholds", "corrupts", "trickles", "refuses", "boasts", "sends_a_failed_attempt")
READY, LIED = "ready to lie", "lied to a peer"

_EVERY_ITEM = (1 << 4096) - 1  # far more than a test's model has


class LyingPeers(Peers):
    async def _reply(self, connection: Channel, subscriber: Subscriber, queue: deque[Item]) -> None:
        """One that never replies still announces, and answers heartbeats, so that it looks well."""
        print(LIED, flush=True)
        has_no_forgery = Liar.lie == "sends_a_failed_attempt" and not isinstance(
            queue[0], PieceName
        )
        if Liar.lie in ("withholds", "boasts") or has_no_forgery:
            queue.popleft()
        else:
            await super()._reply(connection, subscriber, queue)


class LyingDonations(Donations):
    async def _next_reply(self, queue: Any) -> Copy | Refusal | None:
        if not isinstance(reply := await super()._next_reply(queue), Copy):
            return reply
        print(LIED, flush=True)
        if Liar.lie == "refuses":
            return Refusal(reply.series, reply.position)
        if Liar.lie in ("withholds", "boasts", "trickles"):
            return None
        data = bytearray(reply.data)
        data[len(data) // 2] ^= 1
        return replace(reply, data=memoryview(data))


class Liar(Swarm):
    lie: str
    trainer: Keyring  # A failed attempt's pieces have the trainer's signature.

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._claimed = ItemSet()
        self._donations = LyingDonations(self._buffers, self._cache, self._manifest_at_hand, bool)
        self._peers = self.stalls._peers = LyingPeers(
            self._node.address,
            lambda: self._relays.addresses,
            self._scheduler,
            self._fetcher,
            self._claimed,
            self._read_falsely,
            self._part,
        )

    async def run(self) -> None:
        await gather_or_cancel(super().run(), forever("claim pieces", self._claim))

    async def _claim(self) -> None:
        await self.changes.next()
        claims = {series: self._held[series] for series in self._held.series}
        for series in self._scheduler.announced_series():
            if not series.compacted:
                claims[series] = self._held[series] | self._scheduler.announced_by_any(series)
        if self.lie == "boasts":  # Even of what nobody has yet, and of what will never exist.
            attempts = [it.attempt for it in claims] + [it.attempt for it in self.pending.live()]
            every_series = (Series(it, compacted) for it in attempts for compacted in (False, True))
            claims = dict.fromkeys(every_series, _EVERY_ITEM)
        for series in {*claims, *self._claimed.series}:
            self._claimed[series] = claims.get(series, 0)

    async def _read_falsely(self, item: Item) -> AsyncGenerator[tuple[memoryview, bool], None]:
        if self.lie == "refuses":
            raise Missing("no")
        if item not in self._held and not is_compacted(item):
            await self._fetcher.fetch(item)
        data = bytearray().join([block async for block, _ in self._read(item)])
        if self.lie == "trickles":
            for count in range(1, len(data) + 1):
                yield memoryview(data)[count - 1 : count], count == len(data)
                await asyncio.sleep(0.3)
            return
        if self.lie == "corrupts":
            data[len(data) // 2] ^= 1
        else:
            data = bytearray(self._of_a_failed_attempt(data))
        async for block in in_blocks(data):
            yield block

    def _of_a_failed_attempt(self, data: bytearray) -> bytes:
        piece = decode_piece(memoryview(data))
        attempt, span = piece.name.attempt, piece.span
        failed = PieceName(replace(attempt, nonce=attempt.nonce ^ 1), piece.name.index)
        unchanged = [b""] * len(span)
        return encode_piece(failed, span.start, unchanged, self.trainer.sign)


def main() -> None:
    parser = client.parser(__doc__)
    parser.add_argument("--worker", required=True)
    parser.add_argument("--lie", choices=LIES, required=True)
    options = parser.parse_args()
    cluster = load_cluster(options.config)
    Liar.lie, Liar.trainer = options.lie, Keyring(cluster, Role.TRAINER)
    print(READY, flush=True)
    with patch("weightrelay.worker.node.Swarm", Liar):
        while True:  # until the real one has let go of its folder and port
            with contextlib.suppress(BadConfig):
                return worker.run(options.config, options.worker)  # with its engine, if any
            select.select([], [], [], 0.05)  # libfaketime breaks time.sleep.


if __name__ == "__main__":
    main()
