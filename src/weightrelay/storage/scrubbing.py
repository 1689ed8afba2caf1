"""This module rereads all that a node keeps, to find corruption before the data is needed."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from typing import TypeVar

from weightrelay.codec.piece import Attempt
from weightrelay.errors import Missing
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.blobs import BlobStore
from weightrelay.storage.damage import Unreadable
from weightrelay.storage.disk import DiskBlobStore

T = TypeVar("T")

_SCRUB_DUTY = 0.05


async def scrub(
    blobs: BlobStore,
    pool: Executor | None,
    contents: Callable[[Attempt], list[T]],
    read: Callable[[T], Awaitable[object]],
) -> None:
    """Reads everything once. It is rate-limited, unless the disk is suspected of corruption."""
    for attempt in await in_thread(pool, blobs.attempts):
        for item in await in_thread(pool, contents, attempt):
            began_s = now_s()
            with contextlib.suppress(Missing, Unreadable):
                await read(item)
            if not (isinstance(blobs, DiskBlobStore) and blobs.damage.rot.is_suspected):
                await asyncio.sleep(min(1.0, (now_s() - began_s) / _SCRUB_DUTY))
