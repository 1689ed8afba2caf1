"""Damages an engine's own copy of the weights, from outside its process."""

import asyncio
import contextlib
import os
import re
from pathlib import Path
from unittest.mock import patch

import pytest

from tests.engines.contract import Driver
from weightrelay.errors import Unavailable
from weightrelay.integrations import scrub
from weightrelay.worker.engine import Load

_NAME = "model.norm.weight"
_PRIVATE = re.compile(r"(?m)^(\w+)-(\w+) rw-p \S+ \S+ 0 ")  # memory that no file backs


def assert_rot_is_found(driver: Driver, load: Load, pid: int) -> None:
    """The first checksums may come after any one change, so it goes on making others."""
    start = bytes(load.data[load.layout.starts_bytes[_NAME] :][:64])

    async def rot_until_found(memory: int) -> None:
        places = _places_of(start, pid, memory)
        for count in range(1 << 11):
            about_16 = count.to_bytes(2, "little") + b"\x80\x41"
            for place in places:
                if os.pread(memory, 60, place) == start[:60]:  # It may have been a passing copy.
                    os.pwrite(memory, about_16, place + 60)
            await driver.engine.holds(load.token)
            await asyncio.sleep(0.1)

    with (
        patch.multiple(scrub, _LEAST_REST_S=0.1, _REST_PER_PASS=1),
        Path(f"/proc/{pid}/mem").open("r+b", 0) as memory,
    ):
        driver.run(driver.engine.load(load))
        with pytest.raises(Unavailable, match=f"{_NAME} on rank 0 was damaged"):
            driver.run(rot_until_found(memory.fileno()))
    with pytest.raises(Unavailable, match="damaged"):
        driver.ask(load)


def assert_one_flip_is_found(driver: Driver, load: Load, pid: int, data: bytes, said: str) -> None:
    """Flips a bit in each copy of `data` once the version has answered. The error has `said`."""

    async def watch() -> None:
        for _ in range(600):
            await driver.engine.holds(load.token)
            await asyncio.sleep(0.1)

    with patch.multiple(scrub, _LEAST_REST_S=0.1, _REST_PER_PASS=1):
        driver.run(driver.engine.load(load))
        driver.ask(load)
        flip_each_copy(pid, data)
        with pytest.raises(Unavailable, match=f"{said}.* on rank 0 was damaged"):
            driver.run(watch())
    with pytest.raises(Unavailable, match="damaged"):
        driver.ask(load)


def flip_each_copy(pid: int, data: bytes) -> None:
    with Path(f"/proc/{pid}/mem").open("r+b", 0) as memory:
        for place in _places_of(data, pid, memory.fileno()):
            with contextlib.suppress(OSError):  # It may have been a passing copy.
                if os.pread(memory.fileno(), len(data), place) == data:
                    os.pwrite(memory.fileno(), bytes([data[-1] ^ 1]), place + len(data) - 1)


def _places_of(start: bytes, pid: int, memory: int) -> list[int]:
    found = []
    for low, high in _PRIVATE.findall(Path(f"/proc/{pid}/maps").read_text()):
        for at in range(int(low, 16), end := int(high, 16), size := 1 << 26):
            with contextlib.suppress(OSError):  # It has been unmapped since.
                data = os.pread(memory, min(size, end - at), at)
                found += [at + it.start() for it in re.finditer(re.escape(start), data)]
    return found
