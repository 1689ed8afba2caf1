"""A user's own engines. See uses.py and swaps.py."""

import asyncio
from dataclasses import replace
from typing import ClassVar

from weightrelay.errors import Unavailable
from weightrelay.worker.engine import Request
from weightrelay.worker.passing import Event
from weightrelay.worker.standin_engine import StandinEngine

START_S = 18


class Routed(StandinEngine):
    other_routes: ClassVar = {"/generate": "generating", "/v1/responses": "uncuttable"}

    async def state(self, path):
        raise Unavailable(f"it has no {path}")

    async def pass_on(self, call):
        request = Request(call.token, "completions", call.body, cut=call.cut)
        async for answer in self.generate(request):
            yield Event(None, answer) if request.is_streamed else answer


class Slow(StandinEngine):
    """Like a server, it takes a copy, and reads the small files only as it starts."""

    maps_buffer = False
    files = next_files = None

    async def check(self, load):
        self.next_files = load.files_hash

    def would_restart(self):
        return self.next_files != self.files

    async def load(self, load):
        if load.files_hash != self.files:
            self._load = None
            await asyncio.sleep(START_S)
            self.files = load.files_hash
        await super().load(replace(load, data=memoryview(bytearray(load.data))))


class Fragile(StandinEngine):
    """It fails when a file in the worker's folder says so."""

    maps_buffer = False

    def __init__(self, setup):
        super().__init__(setup)
        self.ailment = setup.data_dir / "ailment"

    def has(self, how):
        try:
            return self.ailment.read_text() == how
        except FileNotFoundError:
            return False

    async def check(self, load):
        if self.has("unfit"):
            raise Unavailable("this version won't load")

    async def load(self, load):
        if self.has("torn") and self._load:  # It would go on answering, from a mixture.
            half = len(load.data) // 2
            self._load.data[:half] = load.data[:half]
        if self.ailment.exists():
            raise Unavailable("the load failed")
        await super().load(replace(load, data=memoryview(bytearray(load.data))))

    async def holds(self, token):
        if self.has("dead"):
            self._load = None
        return await super().holds(token)
