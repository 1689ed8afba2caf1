"""The items that a worker has lately fetched, kept in memory for its peers."""

from collections.abc import Callable
from typing import NamedTuple

from weightrelay.codec.piece import Item, Piece
from weightrelay.protocol.manifest import Manifest

# Room for two or three usual deltas. Peers ask within moments, and what is gone is fetched again.
_LEAST_BYTES, _SHARE_OF_MODEL = 48 << 20, 0.025


class Held(NamedTuple):
    data: bytes | bytearray  # as it is sent
    opened: Piece | Manifest
    since_s: float


class Cache:
    def __init__(self, model_bytes: Callable[[], int]) -> None:
        self._model_bytes = model_bytes
        self._held: dict[Item, Held] = {}  # oldest first
        self._size_bytes = 0

    @property
    def items(self) -> list[Item]:
        return list(self._held)

    def get(self, item: Item) -> Held | None:
        return self._held.get(item)

    def put(self, item: Item, held: Held) -> None:
        self.drop(item)
        self._held[item] = held
        self._size_bytes += len(held.data)
        while self._size_bytes > _LEAST_BYTES + _SHARE_OF_MODEL * self._model_bytes():
            self.drop(next(iter(self._held)))

    def drop(self, *items: Item) -> None:
        for item in items:
            if held := self._held.pop(item, None):
                self._size_bytes -= len(held.data)
