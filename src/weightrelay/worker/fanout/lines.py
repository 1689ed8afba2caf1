"""Connections to feeders, opened while nothing is happening, that carry a whole stripe each.

A handshake costs as much CPU as dozens of requests, and a connection for each piece on its way made
handshakes most of a worker's work (journal/fleet900.md). So requests are pipelined. Replies then
come in order, and a request may wait only behind earlier pieces of its own attempt. Any other, such
as a stalled draft's or a peer's invention, takes another line.
"""

import contextlib
import math
from dataclasses import dataclass

from weightrelay.codec.piece import Attempt, Item, attempt_of
from weightrelay.errors import WeightRelayError
from weightrelay.io.net.client import Client
from weightrelay.io.net.pipeline import Pipeline
from weightrelay.io.pieces.paths import limit_of, offer_path, path_of
from weightrelay.io.process.clock import now_s
from weightrelay.protocol.fanout import OFFER_TIMEOUT_S, Guide

_TIMEOUT_S, _GREETING_TIMEOUT_S = 300.0, 5.0
_IDLE_S = 120.0  # for which a line is kept, unless it leads to a feeder
_SPARES_AT_ONCE = 2


@dataclass(eq=False)
class _Line:
    pipeline: Pipeline
    last: Item
    waiting: int = 0
    used_at_s: float = 0.0

    def has_room_for(self, item: Item) -> bool:
        is_next = attempt_of(item) == attempt_of(self.last) and _rank(item) > _rank(self.last)
        return is_next or not self.waiting


class Lines:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._lines: list[_Line] = []
        self._greeted_at_s: dict[str, float] = {}  # by spare

    async def get(self, feeder: str, item: Item) -> bytearray:
        return await self._get(feeder, item, path_of(item) + "?wait", _TIMEOUT_S)

    async def greet(self, guide: Guide, head: Attempt) -> None:
        """Shakes hands with feeders, and with a few of the spares, by a question that costs them
        nothing. Spares are asked for offers on other connections, which the client keeps."""
        firsts = [feeders[0] for feeders in guide.feeders if feeders]
        for line in self._lines:
            is_unused = not line.waiting and now_s() - line.used_at_s > _IDLE_S
            if is_unused and line.pipeline.address not in firsts:
                line.pipeline.close()
        for feeder in firsts:
            if not self._open_to(feeder):
                with contextlib.suppress(WeightRelayError):
                    await self._get(feeder, head, offer_path(head), _GREETING_TIMEOUT_S)
        spares = [spare for feeders in guide.feeders for spare in feeders[1:]]
        self._greeted_at_s = {spare: self._greeted_at_s.get(spare, -math.inf) for spare in spares}
        due = [spare for spare, at_s in self._greeted_at_s.items() if now_s() - at_s > _IDLE_S]
        for spare in due[:_SPARES_AT_ONCE]:
            self._greeted_at_s[spare] = now_s()
            with contextlib.suppress(WeightRelayError):
                await self._client.ask(spare, "GET", offer_path(head), timeout_s=OFFER_TIMEOUT_S)

    def _open_to(self, feeder: str) -> list[_Line]:
        self._lines = [line for line in self._lines if not line.pipeline.is_closed]
        return [line for line in self._lines if line.pipeline.address == feeder]

    async def _get(self, feeder: str, item: Item, path: str, timeout_s: float) -> bytearray:
        line = next((line for line in self._open_to(feeder) if line.has_room_for(item)), None)
        pipeline = self._client.pipeline(feeder, line.pipeline if line else None)
        if line is None or line.pipeline is not pipeline:
            self._lines.append(line := _Line(pipeline, item))
        line.last, line.waiting = item, line.waiting + 1
        try:
            return await self._client.get_in_line(pipeline, path, limit_of(item), timeout_s)
        finally:
            line.waiting, line.used_at_s = line.waiting - 1, now_s()


def _rank(item: Item) -> float:
    """The manifest is made last."""
    return math.inf if isinstance(item, Attempt) else item.index
