"""One process of a sharded trainer, which a test steers by lines on its standard input."""

import json
import os
import signal
import subprocess
import sys
from dataclasses import asdict
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import numpy.typing as npt

import weightrelay

# Rows that straddle chunks, many shards in one chunk, fewer rows than ranks, and no rows.
_SHAPES = {"big": (1601, 3001), "long": (7, 900_001), "norm": (1000,), "few": (2, 5), "no": (0, 4)}


def model(step: int) -> dict[str, npt.NDArray[Any]]:
    """In the layout's order. Each step changes one weight in fifty."""
    rng, tensors = np.random.default_rng(0), {}
    for name, shape in sorted({**_SHAPES, "replicated": (900, 2000), "solo": (300, 7)}.items()):
        bits = rng.integers(0x3C00, 0x3E00, shape, np.uint16)
        for each in range(step):
            bits.reshape(-1)[each::50] += 1
        tensors[name] = bits.view(ml_dtypes.bfloat16)
    return tensors


def shard_of(step: int, rank: int, count: int) -> dict[str, Any]:
    """Cut as FSDP2 does. Odd ranks keep theirs in another order in memory."""
    whole = model(step)
    shard: dict[str, Any] = {"replicated": whole["replicated"]}
    if rank == count - 1:
        shard["solo"] = whole["solo"]
    for name, (total, *_) in _SHAPES.items():
        each = -(-total // count)
        rows = whole[name][rank * each :][:each].copy("F" if rank % 2 else "C")
        shard[name] = weightrelay.Rows(rows, start=rank * each, total=total)
    return shard


class Rank:
    def __init__(
        self, config: Path, rank: int, count: int, port: int, *, codes_first: bool = False
    ) -> None:
        """With `codes_first` it takes no snapshot, so "free" shows that it has coded its share."""
        place = {"RANK": rank, "WORLD_SIZE": count, "MASTER_PORT": port - 1}
        self.process = subprocess.Popen(
            [sys.executable, __file__, str(config), *["codes_first"] * codes_first],
            env={**os.environ, "MASTER_ADDR": "127.0.0.1", **{k: str(v) for k, v in place.items()}},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def tell(self, **command: object) -> None:
        print(json.dumps(command), file=self.process.stdin, flush=True)

    def hear(self) -> Any:
        assert self.process.stdout is not None
        line = self.process.stdout.readline()
        assert line, f"the rank has exited with {self.process.wait()}"
        return json.loads(line)

    def signal(self, number: signal.Signals) -> None:
        self.process.send_signal(number)
        if number != signal.SIGCONT:
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill(self) -> None:
        self.process.kill()
        self.process.communicate()


def _serve(config: str, snapshot: bool | None) -> None:
    ranks = weightrelay.Ranks.from_env()
    with weightrelay.Publisher(config, ranks=ranks, threads=2, snapshot=snapshot) as publisher:
        print(json.dumps("open"), flush=True)
        for command in map(json.loads, sys.stdin):
            shard = shard_of(command["step"], ranks.rank, ranks.count) | command.get("add", {})
            shard.pop(command.get("drop"), None)
            future = publisher.submit(shard, step=command["step"], begins_run=False)
            for value in shard.values():  # as the next step of training would
                np.asarray(getattr(value, "array", value))[...] = 0
            if command.get("say_when_free"):
                print(json.dumps("free"), flush=True)
            error = future.exception()
            outcome = f"{type(error).__name__}: {error}" if error else future.result()
            print(json.dumps(outcome, default=asdict), flush=True)


if __name__ == "__main__":
    _serve(sys.argv[1], False if "codes_first" in sys.argv else None)
