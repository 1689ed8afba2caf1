"""A user's own engine, which fails when a file in the worker's folder says so. See uses.py."""

from dataclasses import replace

from weightrelay.errors import Unavailable
from weightrelay.worker.standin_engine import StandinEngine


class Fragile(StandinEngine):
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
