"""This module puts one pack on a store, or gets one piece. `storage/items.py` is the server side.

The messages of a put are Put, Room, Part and Stored. Those of a get are Get and one or more Parts.
The store may answer Refused in place of any of its messages. A pack is sent only after the store
has said Room, which is backpressure: the store holds only what it can write, however many ranks
there are.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Annotated, Any, TypeVar

import msgspec
import numpy as np

from weightrelay.codec.pack import MAX_PACK_PIECES, Index, Pack
from weightrelay.codec.piece import MAX_PIECE_BYTES, PieceName
from weightrelay.codec.placement import MAX_SPAN_CHUNKS
from weightrelay.errors import Corrupt
from weightrelay.net.channel import Channel
from weightrelay.net.client import Client
from weightrelay.net.refusals import error_of
from weightrelay.protocol.announcements import Position, Series, locate
from weightrelay.protocol.manifest import Natural
from weightrelay.runtime.threads import in_thread

T = TypeVar("T")

PUT_PATH, GET_PATH = "/items/put", "/items/get"
REASON_LENGTH = 2048
_MOST_PARTS = 256
_LOOK_EVERY_S = 0.25


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Put(_Message, frozen=True):
    series: Series
    # These are the position and the size in bytes of each item in the pack.
    items: Annotated[list[tuple[Position, Natural]], msgspec.Meta(max_length=MAX_PACK_PIECES)]

    @classmethod
    def of(cls, index: Index) -> "Put":
        """Makes the request for a pack, whose items must be of one series."""
        return cls(locate(index[0][0])[0], [(locate(item)[1], size) for item, size in index])

    @property
    def index(self) -> Index:
        return [(self.series.item_at(position), size) for position, size in self.items]


class Get(_Message, frozen=True):
    series: Series
    position: Position
    # This is a bitmap of the wanted chunks, for an excerpt. Otherwise it is empty.
    chunks: Annotated[bytes, msgspec.Meta(max_length=MAX_SPAN_CHUNKS // 8)]


class Room(_Message, frozen=True):
    pass


class Part(_Message, frozen=True):
    data: memoryview
    is_last: bool = True


class Stored(_Message, frozen=True):
    store: str  # This is the store's name.


class Refused(_Message, frozen=True):
    status: int  # This is an HTTP status code.
    reason: Annotated[str, msgspec.Meta(max_length=REASON_LENGTH)]


_Frame: Any = Annotated[
    list[Put | Get | Room | Part | Stored | Refused], msgspec.Meta(min_length=1, max_length=1)
]


async def put(client: Client, address: str, pack: Pack) -> str:
    """Uploads a pack, and returns the store's name once every item is fsynced there."""

    async def talk(channel: Channel) -> _Message:
        await channel.send([Put.of(pack.contents)])
        if isinstance(reply := await receive(channel), Room):
            await channel.send([Part(pack.body)])
            return await receive(channel)
        return reply

    return expect(await client.exchange(address, PUT_PATH, talk), Stored, address).store


async def get(client: Client, address: str, name: PieceName, chunks: bytes = b"") -> memoryview:
    """Downloads a piece, which the caller must check."""
    parts: list[memoryview] = []

    async def talk(channel: Channel) -> _Message:
        parts.clear()
        await channel.send([Get(*locate(name), chunks)])
        while isinstance(reply := await receive_long(channel, lambda: client.hear(address)), Part):
            parts.append(reply.data)
            if len(parts) > _MOST_PARTS or sum(map(len, parts)) > MAX_PIECE_BYTES:
                raise Corrupt(f"{address}: its {name} is too long")
            if reply.is_last:
                break
        return reply

    expect(await client.exchange(address, GET_PATH, talk, MAX_PIECE_BYTES), Part, address)
    if len(parts) == 1:
        return parts[0]
    return await in_thread(None, lambda: np.concatenate(parts).data)  # NumPy releases the GIL.


async def receive(channel: Channel) -> _Message:
    message: _Message = (await channel.receive(_Frame))[0]
    return message


async def receive_long(channel: Channel, on_bytes: Callable[[], None]) -> _Message:
    """Receives a large message, and calls `on_bytes` periodically while it keeps arriving."""
    while True:
        arrived_bytes = channel.arrived_bytes()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LOOK_EVERY_S):
                return await receive(channel)
        if channel.arrived_bytes() > arrived_bytes:
            on_bytes()


def expect(message: _Message, kind: type[T], sender: str) -> T:
    if isinstance(message, kind):
        return message
    if isinstance(message, Refused):
        raise error_of(sender, message.status, message.reason)
    raise Corrupt(f"{sender}: it has sent {type(message).__name__} in place of {kind.__name__}")
