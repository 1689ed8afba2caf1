"""This module holds the state of one connection of a `Fetcher`, and the limits on its queues."""

import asyncio
import math
from collections import deque
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from weightrelay.codec.piece import Item
from weightrelay.errors import Corrupt, Unavailable
from weightrelay.net.channel import Channel
from weightrelay.protocol.announcements import (
    MAX_FRAME_MESSAGES,
    Announcement,
    FromSubscriber,
    Series,
)
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.waiting import Notifier

_MAX_ANNOUNCED_BYTES = 16 << 20  # This limit for one source allows thousands of versions.
_BYTES_PER_SERIES = 500
# For backpressure, a connection isn't read while this many replies or bytes are being checked.
_MOST_CHECKS, _MOST_CHECKED_BYTES = 16, 32 << 20
# A snapshot piece is checked by decoding it, so the limit above would occupy only three threads.
_MOST_CHECKED_IN_REGION_BYTES = 128 << 20


class Reply(NamedTuple):
    """This is a received item, pack or refusal that the scheduler has not been told of yet."""

    items: list[Item]
    checks: dict[Item, asyncio.Future[Any]]  # This is empty for a refusal.
    size_bytes: int = 0
    since_s: float = math.inf  # See `Subscription.arriving_since_s`.
    arrived_s: float = math.inf


@dataclass(eq=False)
class Subscription:
    channel: Channel
    heartbeat_s: float
    heard_at_s: float
    outbox: list[FromSubscriber]
    pinged_at_s: float = field(default_factory=now_s)
    has_work: asyncio.Event = field(default_factory=asyncio.Event)
    # This is set to the error that ends the subscription.
    given_up: asyncio.Future[Exception] = field(default_factory=asyncio.Future)
    arrived_bytes: int = 0  # This is the connection's byte count when it was last read.
    framed_bytes: int = 0  # This is the byte count at the end of the last whole frame.
    credited_bytes: int = 0  # The scheduler has been told of this much of the current reply.
    # This holds each announcement's size, keyed by the hash of its series.
    announced_bytes: dict[int, tuple[Series, int]] = field(default_factory=dict)
    all_announced_bytes: int = 0
    # This holds the current reply's blocks so far.
    reply: bytearray | memoryview = field(default_factory=bytearray)
    # On the link, this is when a tick first saw a part of the current reply.
    arriving_since_s: float = math.inf
    replies: deque[Reply] = field(default_factory=deque)  # These are in order of arrival.
    # This fires when replies have been reported to the scheduler.
    reports: Notifier = field(default_factory=Notifier)
    is_across_link: bool = False
    may_ask_to_leave: bool = False

    def send(self, message: FromSubscriber) -> None:
        if len(self.outbox) < MAX_FRAME_MESSAGES:
            self.outbox.append(message)
            self.has_work.set()
        else:
            give_up(self, "it does not read what it is sent")

    def count_announced(self, message: Announcement) -> None:
        """Counts an announcement against the source's limit, and raises Corrupt on abuse.

        Series with colliding hashes are refused, since they would make every dict lookup linear
        (hash flooding).
        """
        key = hash(message.series)
        series, size_bytes = self.announced_bytes.pop(key, (message.series, 0))
        if series != message.series:
            raise Corrupt("it announces versions whose names were chosen to collide")
        self.all_announced_bytes -= size_bytes
        if bitmap_bytes := len(message.held) + len(message.crossing):
            self.announced_bytes[key] = series, _BYTES_PER_SERIES + bitmap_bytes
            self.all_announced_bytes += _BYTES_PER_SERIES + bitmap_bytes
        if self.all_announced_bytes > _MAX_ANNOUNCED_BYTES:
            raise Corrupt("it announces more than any node holds")

    def may_read_on(self) -> bool:
        checked_bytes = sum(reply.size_bytes for reply in self.replies)
        most_bytes = _MOST_CHECKED_BYTES if self.is_across_link else _MOST_CHECKED_IN_REGION_BYTES
        return len(self.replies) < _MOST_CHECKS and checked_bytes < most_bytes

    def is_in_mid_reply(self) -> bool:
        return bool(self.reply) or self.channel.arrived_bytes() > self.framed_bytes

    def add_block(self, data: memoryview) -> None:
        """Appends a block to the reply. A piece usually comes as one block, and isn't copied."""
        if not self.reply:
            self.reply = data
        elif isinstance(self.reply, bytearray):
            self.reply += data
        else:
            self.reply = bytearray().join([self.reply, data])

    def take_reply(self) -> memoryview:
        reply, self.reply, self.credited_bytes = self.reply, bytearray(), 0
        return memoryview(reply)


async def speak(subscription: Subscription) -> None:
    while True:
        if batch := subscription.outbox:
            subscription.outbox = []
            await subscription.channel.send(batch)
        else:
            subscription.has_work.clear()
            await subscription.has_work.wait()


async def until_given_up(subscription: Subscription) -> None:
    raise await subscription.given_up


def give_up(subscription: Subscription, reason: str) -> None:
    end_with(subscription, Unavailable(reason))


def end_with(subscription: Subscription, error: Exception) -> None:
    if not subscription.given_up.done():
        subscription.given_up.set_result(error)
