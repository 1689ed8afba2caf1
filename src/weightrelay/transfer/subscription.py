"""One connection of a `Fetcher`: what is to be sent, what has arrived, and the limits on both."""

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

_MAX_ANNOUNCED_BYTES = 16 << 20  # by one source: thousands of versions
_BYTES_PER_SERIES = 500
# A connection is read on while this much that has come on it is being checked and written.
_MOST_CHECKS, _MOST_CHECKED_BYTES = 16, 32 << 20
# A snapshot piece is checked by decoding it, so that would keep only three threads busy.
_MOST_CHECKED_IN_REGION_BYTES = 128 << 20


class Reply(NamedTuple):
    """An item, a pack or a refusal that has arrived, and that the scheduler has yet to hear of."""

    items: list[Item]
    checks: dict[Item, asyncio.Future[Any]]  # empty if it is a refusal
    size_bytes: int = 0
    since_s: float = math.inf  # see `arriving_since_s`
    arrived_s: float = math.inf


@dataclass(eq=False)
class Subscription:
    channel: Channel
    heartbeat_s: float
    heard_at_s: float
    outbox: list[FromSubscriber]
    pinged_at_s: float = field(default_factory=now_s)
    has_work: asyncio.Event = field(default_factory=asyncio.Event)
    given_up: asyncio.Future[Exception] = field(default_factory=asyncio.Future)  # why it is to end
    arrived_bytes: int = 0  # on the connection, when they were last counted
    framed_bytes: int = 0  # likewise, when the last whole frame was read
    credited_bytes: int = 0  # that the scheduler has been told of, for the present reply
    announced_bytes: dict[int, tuple[Series, int]] = field(default_factory=dict)  # by its hash
    all_announced_bytes: int = 0
    reply: bytearray | memoryview = field(default_factory=bytearray)  # its blocks so far
    arriving_since_s: float = math.inf  # over the link: when a tick first saw a part of it
    replies: deque[Reply] = field(default_factory=deque)  # in the order that they came
    reports: Notifier = field(default_factory=Notifier)  # of those, to the scheduler
    is_across_link: bool = False
    may_ask_to_leave: bool = False

    def send(self, message: FromSubscriber) -> None:
        if len(self.outbox) < MAX_FRAME_MESSAGES:
            self.outbox.append(message)
            self.has_work.set()
        else:
            give_up(self, "it does not read what it is sent")

    def count_announced(self, message: Announcement) -> None:
        """Series that were made up to have one hash would turn every dict of them into a list."""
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
        """A piece usually comes as one, and is then never copied."""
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
