"""This module is the worker's side of `Loader`. It tracks what the host's programs serve."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec

from weightrelay.errors import Stale
from weightrelay.runtime.clock import now_s
from weightrelay.worker.buffers import Buffers
from weightrelay.worker.grants import Advice, Serving

_DOUBT = "may be damaged, since the worker has found rot or has restarted: load it again"


class Programs:
    """This class tracks the programs. Each keeps a connection open, so the worker sees it die."""

    def __init__(self, confirm: Callable[[float, int], Awaitable[None]], buffers: Buffers) -> None:
        self._confirm, self._buffers = confirm, buffers
        self._serving: dict[asyncio.StreamWriter, Serving] = {}
        self._has_died = False  # This is true if the last program to leave gave no notice.
        self.has_had_any = False  # Once this is set, any reader's pin may be a load.

    @property
    def oldest(self) -> Serving | None:
        """Return what the host as a whole serves, or None if no program has told of anything."""
        none = Serving() if self._has_died else None
        trusted = (Serving() if self._is_doubted(it) else it for it in self._serving.values())
        return min(trusted, key=lambda it: it.version, default=none)

    def served_version(self) -> int | None:
        """Return the version whose freshness counts, or raise Stale if a program has none."""
        if any(map(self._is_doubted, self._serving.values())):
            raise Stale(f"a program's copy of the weights {_DOUBT}")
        if (oldest := self.oldest) and not oldest.version:
            what = "has no whole version yet" if self._serving else "has died"
            raise Stale(f"a program that loads the weights on this host {what}")
        return oldest.version if oldest else None

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        has_left, self.has_had_any = False, True
        try:
            with contextlib.suppress(ValueError, OSError, RecursionError, msgspec.DecodeError):
                while not has_left:
                    told = msgspec.json.decode(await reader.readline(), type=Serving)
                    self._serving[writer], has_left = told, told.is_leaving
                    writer.write(msgspec.json.encode(await self._advice(told)) + b"\n")
                    await writer.drain()
        finally:
            if self._serving.pop(writer, None):
                self._has_died = not has_left

    async def _advice(self, told: Serving) -> Advice:
        try:
            if told.asks_to_serve:
                await self._confirm(now_s(), told.version)
                if self._is_doubted(told):
                    raise Stale(f"this program's copy of version {told.version} {_DOUBT}")
        except Stale as refusal:
            return Advice(self._buffers.version, self._buffers.epoch, str(refusal))
        return Advice(self._buffers.version, self._buffers.epoch)

    def _is_doubted(self, told: Serving) -> bool:
        return bool(told.version) and told.epoch != self._buffers.epoch
