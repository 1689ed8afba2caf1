"""What each host of a replica keeps and fetches, as a multiple of its part. It needs root.

    python -m benchmarks.parts [--expert-mb 9]

A mixture of experts is split by layer, and then by expert. The kernel counts everything that
arrives in each host's network namespace, with packet headers, TLS and control messages, and the
pages of its shared memory. A part's share of a version is what its own chunks code to.
"""

import argparse
import tempfile
import time
from collections.abc import Iterator
from itertools import product
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np

from weightrelay import Publisher
from weightrelay.codec.chunk import encode_chunk
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor
from weightrelay.weights.parts import Part

_LAYERS, _EXPERTS, _HOSTS = 8, 8, 4
_BF16 = DTYPES["BF16"]
_SETTINGS = Settings()
# Neighbouring experts are on different hosts, which is the worst case.
_BY_EXPERT = [rf"experts\.[{n}{n + _HOSTS}]\." for n in range(_HOSTS)]
_SPLITS = {
    "layer": [Part(n + 1, _HOSTS) for n in range(_HOSTS)],
    "expert": list(map(Part.by_name, ["^(?!.*experts)", *_BY_EXPERT])),
}
# The share of the elements that a step changes: in the first expert of each layer, and elsewhere.
_STEPS = {"even": (0.03, 0.03), "busy": (0.5, 0.005)}

Bits = dict[str, Any]


class _Cluster(LocalCluster):
    parts: dict[str, Part]

    def node_command(self, name: str) -> list[str]:
        if (part := self.parts.get(name)) is None:
            return super().node_command(name)
        option = f"--tensors={part.pattern}" if part.pattern else f"--part={part}"
        return [*super().node_command(name), "--replica=only", option]

    def received_bytes(self, name: str) -> int:
        devices = Path(f"/proc/{self.pid(name)}/net/dev").read_text()
        return int(devices.partition("nic:")[2].split()[0])

    def kept_bytes(self, name: str) -> int:
        return sum(512 * path.lstat().st_blocks for path in self.cluster.shm_dir(name).rglob("*"))


def _model(expert_bytes: int, rng: np.random.Generator) -> Bits:
    counts = dict.fromkeys(["model.embed_tokens.weight", "lm_head.weight"], expert_bytes)
    for layer in range(_LAYERS):
        counts[f"model.layers.{layer}.self_attn.weight"] = expert_bytes // 2
        counts[f"model.layers.{layer}.mlp.gate.weight"] = 8192
        for expert, name in product(range(_EXPERTS), ("gate", "up", "down")):
            counts[f"model.layers.{layer}.mlp.experts.{expert}.{name}.weight"] = expert_bytes // 6
    return {
        name: (0.02 * rng.standard_normal(count, np.float32)).astype(ml_dtypes.bfloat16).view("u2")
        for name, count in counts.items()
    }


def _versions(bits: Bits, rng: np.random.Generator) -> Iterator[tuple[str, Bits | None, Bits]]:
    yield "keyframe", None, bits
    for kind, (busy, others) in 3 * list(_STEPS.items()):
        base, bits = bits, {name: words.copy() for name, words in bits.items()}
        for name, words in bits.items():
            count = int(len(words) * (busy if ".experts.0." in name else others))
            words[rng.integers(len(words), size=count)] += rng.choice([1, -1], count).astype("u2")
        yield kind, base, bits


def _coded_bytes(words: Any, base: Any) -> int:
    step = CHUNK_BYTES // 2
    chunks = (slice(at, at + step) for at in range(0, len(words), step))
    return sum(
        len(
            encode_chunk(
                words[it].view("u1").data, None if base is None else base[it].view("u1").data, _BF16
            )
        )
        for it in chunks
    )


def measure(parts: list[Part], expert_bytes: int) -> dict[str, list[float]]:
    rng, ratios = np.random.default_rng(), dict[str, list[float]]()
    first = _model(expert_bytes, rng)
    layout = Layout(Tensor(name, _BF16, words.shape) for name, words in first.items())
    with tempfile.TemporaryDirectory() as folder:
        local = _Cluster(folder, 1, len(parts), _SETTINGS, Namespaces(5e9, [0.01]))
        local.parts = {f"us-worker-{n}": part for n, part in enumerate(parts, 1)}
        with local, Publisher(local.config_path) as publisher:
            for kind, base, bits in _versions(first, rng):
                coded = {name: _coded_bytes(it, base and base[name]) for name, it in bits.items()}
                time.sleep(_SETTINGS.min_publish_interval_s)  # so that no commit waits
                before = {name: local.received_bytes(name) for name in local.parts}
                weights = {name: words.view(ml_dtypes.bfloat16) for name, words in bits.items()}
                version = publisher.publish(weights).number
                time.sleep(0.5)  # Each question is counted too.
                local.wait_for_version(version)
                for name, part in local.parts.items():
                    own, fetched = part.tensors(layout), local.received_bytes(name) - before[name]
                    share_bytes = sum(coded[tensor.name] for tensor in own)
                    buffers_bytes = 2 * sum(tensor.size_bytes for tensor in own)
                    ratios.setdefault(f"fetches, {kind}", []).append(fetched / share_bytes)
                    ratios.setdefault("keeps", []).append(local.kept_bytes(name) / buffers_bytes)
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--expert-mb", type=float, default=9.4, help="by default, Qwen3-30B's")
    expert_bytes = int(parser.parse_args().expert_mb * 1e6)
    for split, parts in _SPLITS.items():
        for what, ratios in measure(parts, expert_bytes).items():
            print(f"by {split}, a host {what}: {min(ratios):.3f} to {max(ratios):.3f}", flush=True)


if __name__ == "__main__":
    main()
