"""Lets the harness stop a publish at a known point, which no signal could be timed to hit.

It wraps the publisher's calls to the stores and to other ranks, in the recording trainer alone.
"""

import asyncio
import os
import signal
import threading

from weightrelay.codec.piece import Attempt, Item
from weightrelay.protocol.messages import Replicate
from weightrelay.publisher.ranks.group import Group
from weightrelay.storage.stores import Stores

# Every second piece and the manifest are held back; or all is sent, and only the commit is.
HALF_WAY, BEFORE_COMMIT = signal.SIGRTMIN, signal.SIGRTMAX
RELEASE = signal.SIGHUP
HELD = "held a publish"  # It prints this, and then can't commit until it is released.


def _flags(*numbers: signal.Signals) -> list[threading.Event]:
    """Python's own handlers wait for the main thread, which may be asleep in `publish`."""
    flags = {int(number): threading.Event() for number in numbers}
    heard, told = os.pipe2(os.O_CLOEXEC)
    os.set_blocking(told, False)
    signal.set_wakeup_fd(told)
    for number in numbers:
        signal.signal(number, lambda *_: None)

    def listen() -> None:
        while True:
            flags.get(os.read(heard, 1)[0], threading.Event()).set()

    threading.Thread(target=listen, daemon=True).start()
    return list(flags.values())


def install() -> None:
    half_way, before_commit, released = _flags(HALF_WAY, BEFORE_COMMIT, RELEASE)
    put, replicate, send = Stores.put, Stores.replicate, Group.send
    sent: list[Item | str] = []

    async def hold() -> None:
        print(HELD, flush=True)
        while not released.is_set():
            await asyncio.sleep(0.01)

    async def hold_half_way(item: Item | str) -> None:
        if half_way.is_set():
            sent.append(item)
            if isinstance(item, Attempt) or len(sent) % 2 == 0:
                await hold()

    async def held_put(stores: Stores, item: Item, data: bytes, group: int = 0) -> None:
        await hold_half_way(item)
        await put(stores, item, data, group)

    async def held_send(group: Group, rank: int, message: bytes, topic: str | None = None) -> None:
        """A rank may store no piece itself, and only send its chunks to the ranks that do."""
        if topic and topic.startswith("piece-"):
            await hold_half_way(topic)
        await send(group, rank, message, topic)

    async def held_replicate(stores: Stores, wish: Replicate, groups: int) -> int:
        if before_commit.is_set():
            await hold()
        if released.is_set():
            for flag in (half_way, before_commit, released):
                flag.clear()
        return await replicate(stores, wish, groups)

    Group.send = held_send  # type: ignore[method-assign, assignment]
    Stores.put = held_put  # type: ignore[method-assign, assignment]
    Stores.replicate = held_replicate  # type: ignore[method-assign, assignment]
