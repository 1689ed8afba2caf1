"""What a delta costs each rank, with Llama 70B's layers cut as FSDP2 cuts them.

python -m benchmarks.ranks --layers 6 --ranks 20

The ranks share this machine, so the time of a publish says little. Their bytes, requests and
processor time are what each would spend on a machine of its own. It needs the model's size in
memory, 1.7 GB for each layer, and twice that on disk.
"""

import argparse
import multiprocessing
import socket
import statistics
import tempfile
import time
from collections import Counter
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import numpy.typing as npt

import weightrelay
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client

_LEASE_S = 3.0
_HIDDEN, _MLP, _KV = 8192, 28672, 1024
LAYER = {
    "input_layernorm": (_HIDDEN,),
    "mlp.down_proj": (_HIDDEN, _MLP),
    "mlp.gate_proj": (_MLP, _HIDDEN),
    "mlp.up_proj": (_MLP, _HIDDEN),
    "post_attention_layernorm": (_HIDDEN,),
    "self_attn.k_proj": (_KV, _HIDDEN),
    "self_attn.o_proj": (_HIDDEN, _HIDDEN),
    "self_attn.q_proj": (_HIDDEN, _HIDDEN),
    "self_attn.v_proj": (_KV, _HIDDEN),
}

Words = npt.NDArray[np.uint16]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=6)
    parser.add_argument("--ranks", type=int, default=20)
    parser.add_argument("--threads", type=int, default=1, help="for each rank")
    parser.add_argument("--versions", type=int, default=5)
    options = parser.parse_args()
    with socket.create_server(("127.0.0.1", 0)) as probe:
        leader = f"127.0.0.1:{probe.getsockname()[1]}"
    pair = _two_versions()
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(folder, 1, 1, Settings(cutoff_s=_LEASE_S)) as local,
    ):
        for name in ("us-worker-1", "us-relay-1", "us-relay-2"):
            local.stop(name)
        places = (weightrelay.Ranks(rank, options.ranks, leader) for rank in range(options.ranks))
        pipes = [_start(local.config_path, place, options, pair) for place in places]
        # The first delta also makes the plan and opens connections.
        _, _, *deltas = (_publish(pipes, step) for step in range(options.versions + 2))
        for pipe in pipes:
            pipe.send(None)
    print(f"{'median of the deltas':28}{'rank 0':>10}{'mean':>10}{'most':>10}")
    for key in sorted({key for counts in deltas[0] for key in counts}):
        by_rank = [statistics.median(it[key] for it in rank) for rank in zip(*deltas, strict=True)]
        print(f"{key:28}{by_rank[0]:10.2f}{statistics.mean(by_rank):10.2f}{max(by_rank):10.2f}")


def _two_versions() -> tuple[Words, Words]:
    """Of the largest tensor. Every tensor is a view of it, and steps go back and forth."""
    rng, size = np.random.default_rng(0), _HIDDEN * _MLP
    words = (rng.standard_normal(size // 64, np.float32) / 50).astype(ml_dtypes.bfloat16)
    before = words.view(np.uint16)
    after = before + (rng.random(len(before)) < 0.03).astype(np.uint16)
    return np.tile(before, 64), np.tile(after, 64)


def _shard(words: Words, layers: int, place: weightrelay.Ranks) -> dict[str, weightrelay.Rows]:
    shard = {}
    for name, shape in LAYER.items():
        whole = words[: np.prod(shape)].view(ml_dtypes.bfloat16).reshape(shape)
        each = -(-len(whole) // place.count)
        start = each * place.rank
        for layer in range(layers):
            rows = weightrelay.Rows(whole[start:][:each], start=start, total=len(whole))
            shard[f"model.layers.{layer}.{name}.weight"] = rows
    return shard


def _start(
    config: Path, place: weightrelay.Ranks, options: argparse.Namespace, pair: tuple[Words, Words]
) -> Connection:
    def serve(pipe: Connection) -> None:
        counts = _count_requests()
        with weightrelay.Publisher(config, ranks=place, threads=options.threads) as publisher:
            loop_clock = time.pthread_getcpuclockid(publisher._thread.ident or 0)
            clocks = {
                "publish, ms": time.CLOCK_MONOTONIC,
                "processor, ms": time.CLOCK_PROCESS_CPUTIME_ID,
                "processor on the loop, ms": loop_clock,
            }
            while (step := pipe.recv()) is not None:
                shard = _shard(pair[step % 2], options.layers, place)
                counts.clear()
                began_s = {key: time.clock_gettime(clock) for key, clock in clocks.items()}
                publisher.publish(shard)
                spent = {
                    key: 1e3 * (time.clock_gettime(clocks[key]) - s) for key, s in began_s.items()
                }
                pipe.send(Counter({**counts, **spent}))

    ours, theirs = multiprocessing.Pipe()
    multiprocessing.get_context("fork").Process(target=serve, args=[theirs], daemon=True).start()
    theirs.close()
    return ours


def _count_requests() -> dict[str, float]:
    counts, request = dict[str, float](), Client.request

    async def counted(
        client: Client, address: str, method: str, path: str, body: bytes | None = None, **more: Any
    ) -> bytearray:
        if method == "PUT":
            topic = path.rpartition("/")[2].partition("-")[0]
            kind = {"edges": "edges", "piece": "codings"}.get(topic, "orders and replies")
            kind = kind if path.startswith("/messages/") else "to stores"
            for key, amount in [(f"{kind}, requests", 1), (f"{kind}, MB", len(body or b"") / 1e6)]:
                counts[key] = counts.get(key, 0) + amount
        return await request(client, address, method, path, body, **more)

    Client.request = counted  # type: ignore[method-assign, assignment]
    return counts


def _publish(pipes: list[Connection], step: int) -> list[Counter[str]]:
    time.sleep(_LEASE_S / 3)
    for pipe in pipes:
        pipe.send(step)
    return [pipe.recv() for pipe in pipes]


if __name__ == "__main__":
    main()
