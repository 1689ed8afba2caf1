"""Runs a real node under a meter of how long its event loop is held, and of what it allocates.

A turn of the loop is timed by its thread's own CPU time, and memory is what Python traces. So
neither depends on how busy the machine is. It takes the arguments of `weightrelay`.
"""

import asyncio
import gc
import os
import resource
import sys
import tracemalloc
from collections.abc import Coroutine, Iterable
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import uvloop

from tests.waiting import wait_until
from weightrelay.cli import main as run_node
from weightrelay.config import is_loopback
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.topology import MONITOR
from weightrelay.net.channel import Channel
from weightrelay.protocol.timing import TIMING

LONGEST_TURN_S = TIMING.link_deadline_s  # after which a store or a relay is taken for down
MOST_BYTES = 128 << 20  # No test's model is a hundredth of this.

_BEAT_S = 0.02


class Reading(msgspec.Struct):
    longest_turn_s: float  # since the last reading,
    peak_bytes: int  # and likewise
    held_bytes: int


class Metered(LocalCluster):
    """Its meters start at their first reading, so that a node's imports aren't counted."""

    @property
    def metered(self) -> list[str]:
        roles = ("store", "relay", "worker", "monitor")
        return [name for name in self.names if self.hosts[name].role in roles]

    def node_command(self, name: str) -> list[str]:
        command = super().node_command(name)
        if name not in self.metered:
            return command
        path = os.pathsep.join([str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH", "")])
        module = self.module_of(name)
        return ["env", f"PYTHONPATH={path}", sys.executable, "-m", module, *command[3:]]

    def module_of(self, name: str) -> str:
        return __name__

    def read_meters(self, names: Iterable[str] = ()) -> dict[str, Reading]:
        names = list(names or filter(self.running, self.metered))
        for name in names:
            (self.dir / f"{name}.asked").touch()
        for name in names:
            asked = self.dir / f"{name}.asked"
            wait_until(lambda: not asked.exists(), f"a turn of {name}'s loop")  # noqa: B023
        paths = {name: self.dir / f"{name}.reading" for name in names}
        return {
            n: msgspec.json.decode(path.read_bytes(), type=Reading) for n, path in paths.items()
        }

    def assert_cheap(self, names: Iterable[str] = ()) -> dict[str, Reading]:
        readings = self.read_meters(names)
        for name, reading in readings.items():
            assert reading.longest_turn_s < LONGEST_TURN_S, f"{name} stalled: {reading}"
            assert reading.peak_bytes < MOST_BYTES, f"{name} swelled: {reading}"
        return readings


def _cpu_s() -> float:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_utime


async def _meter(asked: Path) -> None:
    longest_s = 0.0
    while True:
        began_s = _cpu_s()
        await asyncio.sleep(_BEAT_S)
        longest_s = max(longest_s, _cpu_s() - began_s)
        if asked.exists():
            if not tracemalloc.is_tracing():
                gc.freeze()
                tracemalloc.start()
            gc.collect()
            held_bytes, peak_bytes = tracemalloc.get_traced_memory()
            reading = Reading(longest_s, peak_bytes, held_bytes)
            asked.with_suffix(".reading").write_bytes(msgspec.json.encode(reading))
            tracemalloc.reset_peak()
            longest_s = 0.0
            asked.unlink()


def stay_on_loopback(event: str, args: tuple[Any, ...]) -> None:
    """A damaged address may be anyone's, so it is neither looked up nor called."""
    if event == "socket.getaddrinfo":
        host = args[0]
    elif event == "socket.connect" and isinstance(args[1], tuple):
        host = args[1][0]
    else:
        return
    if not is_loopback(host):
        raise ConnectionRefusedError


def main() -> None:
    sys.addaudithook(stay_on_loopback)
    name = sys.argv[-1] if "--name" in sys.argv else MONITOR
    asked, run = (
        Path(sys.argv[sys.argv.index("--config") + 1]).with_name(f"{name}.asked"),
        uvloop.run,
    )

    async def beside_the_meter(node: Coroutine[Any, Any, None]) -> None:
        meter = asyncio.create_task(_meter(asked))
        await node
        meter.cancel()

    receive = Channel.receive

    async def echoing(channel: Channel, kind: Any) -> Any:
        """So a test learns that its frames have been handled."""
        if not (batch := await receive(channel, kind)):
            await channel.send([])
        return batch

    with (
        patch.object(uvloop, "run", lambda node: run(beside_the_meter(node))),
        patch.object(Channel, "receive", echoing),
    ):
        run_node()


if __name__ == "__main__":
    main()
