"""What one delta costs the `Scheduler` of a worker and of a relay, in seconds of their loop.

Pieces appear in no order, at the pace of a link of 10 Gbit/s. The events are those that `Fetcher`
would report, and it asks for requests after every one of them, which is the worst case.
"""

import random
import time
from collections import deque
from functools import partial
from typing import Annotated

import typer

from weightrelay.codec.piece import Attempt, Item, PieceName
from weightrelay.codec.placement import PIECES_PER_RANGE
from weightrelay.protocol.announcements import ALL, ItemSet, Series, unpack
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import ACROSS_LINK, PEER, SERVER, Kind
from weightrelay.protocol.timing import TIMING
from weightrelay.protocol.tracker import owned_by

SERIES = Series(Attempt(2, 1, 1))
PIECE_BYTES, PIECE_S = 1_400_000, 0.0012
STORES = ["store-1", "store-2", "store-3"]


class Node:
    def __init__(self, scheduler: Scheduler, sources: dict[str, Kind], ranges: int) -> None:
        self.scheduler, self.now_s, self.received = scheduler, 0.0, 0
        self.owed, self.claims = deque[tuple[str, Item]](), dict[str, int]()
        self.bitmaps = {name: bytearray(ranges * PIECES_PER_RANGE // 8) for name in sources}
        for name, kind in sources.items():
            scheduler.connected(name, kind)
        scheduler.want(SERIES, ALL, 0, is_awaited=False)

    def holds(self, name: str, piece: PieceName) -> None:
        self.bitmaps[name][piece.index // 8] |= 2

    def hear_from(self, name: str) -> None:
        held = unpack(bytes(self.bitmaps[name]))
        self.scheduler.announced(name, SERIES, held, self.claims.get(name, held) ^ held)
        self.dispatch()

    def receive(self, name: str, item: Item) -> None:
        assert self.scheduler.is_reply(name, item, self.now_s)
        self.scheduler.received(name, PIECE_BYTES, self.now_s)
        self.scheduler.delivered(name, item, PIECE_BYTES, self.now_s)
        self.received += 1
        self.dispatch()

    def dispatch(self) -> None:
        self.scheduler.fall_due(self.now_s)
        self.owed += self.scheduler.requests(self.now_s)

    def step(self, count: int) -> None:
        self.now_s = count * PIECE_S
        for name in self.bitmaps:
            gap_s = TIMING.link_announce_s if name in STORES else TIMING.announce_s
            if count % round(gap_s / PIECE_S) == 0:
                self.hear_from(name)
        if count % round(TIMING.tick_s / PIECE_S) == 0:
            self.scheduler.tick(self.now_s)
        while self.owed:
            self.receive(*self.owed.popleft())


def worker(pieces: list[PieceName]) -> Node:
    peers = {f"peer-{number}": PEER for number in range(6)}
    node = Node(Scheduler(), peers, len(pieces))
    for relay in ("relay-1", "relay-2"):
        node.scheduler.connected(relay, SERVER)
    for count, piece in enumerate(pieces):
        for name in peers:
            node.holds(name, piece)
        node.step(count)
    return node


def relay(pieces: list[PieceName]) -> Node:
    sources = {"sibling": SERVER} | dict.fromkeys(STORES, ACROSS_LINK)
    node = Node(Scheduler(partial(owned_by, 0, 2)), sources, len(pieces))
    standing = node.scheduler.link.place_standing_requests(SERIES, len(pieces), STORES)
    senders = {item: store for store, bits in standing for item in SERIES.items(bits)}
    node.claims["sibling"] = ItemSet(it for it in pieces if it not in senders)[SERIES]
    for count, piece in enumerate(pieces):
        for name in STORES:
            node.holds(name, piece)
        if piece in senders:
            node.receive(senders[piece], piece)
        else:
            node.holds("sibling", piece)
        node.step(count)
    return node


def main(ranges: Annotated[list[int] | None, typer.Argument()] = None) -> None:
    """By default for 141 GB and for 1 TB, which is a million chunks."""
    for count in ranges or (1100, 8000):
        numbers = random.sample(range(count), count)
        pieces = [PieceName(SERIES.attempt, number * PIECES_PER_RANGE) for number in numbers]
        for role in (worker, relay):
            began_s = time.thread_time()
            node = role(pieces)
            for name in node.bitmaps:
                node.hear_from(name)
            node.step(count)
            took_s = time.thread_time() - began_s
            assert node.received == count
            print(f"{count} ranges, {role.__name__}: {took_s:.3f} s")


if __name__ == "__main__":
    typer.run(main)
