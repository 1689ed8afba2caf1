"""One host's part of a 1 TB mixture of experts in FP8, behind real stores and a real relay.

    python -m benchmarks.terabyte --experts 2

Each version has all of the model's tensors, chunks and pieces, and changes every chunk. So every
node does the bookkeeping of 1 TB. But only the host's own experts have real values, of which 1%
change. The rest are zeros but for one byte, so that the stores fit on one machine. The trainer is a
stand-in that codes each kind of chunk once. The host lacks the rest of its replica, so it swaps to
each version and admits no rollout. Every byte of its buffer is compared.
"""

import argparse
import asyncio
import tempfile
import time
from collections.abc import Awaitable

import ml_dtypes
import numpy as np
import numpy.typing as npt
import uvloop
from msgspec.structs import replace

from benchmarks.planning import expert_tensors, experts_part
from benchmarks.process import loop_cpu_s, memory_status, process_cpu_s
from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.placement import all_spans, plan_delta_pieces
from weightrelay.config import Settings
from weightrelay.local.folder import write_config
from weightrelay.local.launcher import LocalCluster
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.outline import make_outline
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.packer import Packer
from weightrelay.publisher.session import Session
from weightrelay.runtime.tasks import map_bounded
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout
from weightrelay.weights.parts import Part

_HOST = "us-worker-1"
_NODES = "store-1", "store-2", "store-3", "us-relay-1", _HOST
_CHANGED = 0.01

Bits = npt.NDArray[np.uint8]


class _Cluster(LocalCluster):
    part: Part

    def node_command(self, name: str) -> list[str]:
        if name != _HOST:
            return super().node_command(name)
        # Only a replica's first host builds without the others, and that is the first one listed.
        host = replace(self.cluster.workers[0], replica="only", tensors=self.part.pattern)
        write_config(path := self.dir / "host.toml", replace(self.cluster, workers=[host]))
        return [*super().node_command(name), f"--config={path}"]


class _Model:
    """Chunks of one kind have the same dtype, size and bits."""

    def __init__(self, layout: Layout, part: Part, from_zeros: bool) -> None:
        self.layout, self._rng = layout, np.random.default_rng()
        self._is_hosts = np.zeros(layout.chunk_count, np.bool_)
        for tensor in part.tensors(layout):
            self._is_hosts[layout.chunks_of(tensor.name)] = True
        # The host's neighbouring chunks differ, so that one in the wrong place would show.
        variants = self._is_hosts * (1 + np.arange(layout.chunk_count) % 17)
        columns = np.stack([layout.chunk_dtypes, layout.chunk_sizes_bytes, variants], axis=1)
        kinds, self._kinds = np.unique(columns, axis=0, return_inverse=True)
        self._dtypes = [list(DTYPES.values())[number] for number in kinds[:, 0]]
        self._are_real = kinds[:, 2] > 0
        self._bits = [
            self._weights(size) if is_real and not from_zeros else np.zeros(size, np.uint8)
            for _, size, is_real in kinds
        ]
        self._code([None] * len(kinds))

    def step(self) -> None:
        bases, self._bits = self._bits, [it.copy() for it in self._bits]
        for bits, is_real in zip(self._bits, self._are_real, strict=True):
            bits[self._rng.random(len(bits)) < _CHANGED if is_real else 0] ^= 1
        self._code([it.data for it in bases])

    def codings(self, run: range) -> Codings:
        kinds = self._kinds[run.start : run.stop].tolist()
        coded, hashes = ([each[it] for it in kinds] for each in (self._coded, self._hashes))
        return Codings.of(
            run.start, b"".join(coded), np.array([*map(len, coded)]), b"".join(hashes)
        )

    def is_at_the_end_of(self, buffer: Bits) -> bool:
        for kind in self._kinds[self._is_hosts][::-1]:
            buffer, last = np.split(buffer, [-len(bits := self._bits[kind])])
            if not np.array_equal(last, bits):
                return False
        return True

    def _weights(self, count: int) -> Bits:
        """As if each block's largest were scaled to FP8's 448."""
        values = (110 * self._rng.standard_normal(count, np.float32)).clip(-448, 448)
        return values.astype(ml_dtypes.float8_e4m3fn).view(np.uint8)

    def _code(self, bases: list[memoryview | None]) -> None:
        views = [it.data for it in self._bits]
        self._coded = list(map(encode_chunk, views, bases, self._dtypes))
        self._hashes = list(map(hash_chunk, views))


async def _publish(session: Session, client: Client, model: _Model) -> tuple[Manifest, float]:
    """The steps of `publisher/leader.py`. It also tells when the last piece was stored."""
    layout, stores, sign = model.layout, session.stores, client.keys.sign
    base = (state := await session.begin()).head
    runs = plan_delta_pieces(layout) if base else all_spans(layout)
    async with session.attempting(state) as attempt:
        if base:
            stores.announce(PendingVersion(attempt, base.attempt, len(runs)))
        else:
            stores.announce(PendingVersion(attempt, None, 0, make_outline(attempt, layout, sign)))
        packer = Packer(stores, sign, attempt, layout, delta=bool(base))

        def put(number: int) -> Awaitable[None]:
            return packer.put(number, [model.codings(runs[number])])

        await map_bounded(range(len(runs)), put, width=packer.width)
        stored_s = time.monotonic()
        hashes = b"".join(it for _, it in sorted(packer.hashes.items()))
        pieces = [packer.sealed[index] for index in sorted(packer.sealed)]
        manifest = Manifest.make(attempt, base, layout, hashes, pieces, {}, sign)
        if base:
            stores.announce(PendingVersion(attempt, base.attempt, len(runs), seal=manifest.seal))
        await stores.put(attempt, manifest.encoded)
    await session.finish(state, manifest)
    return manifest, stored_s


async def _measure(local: _Cluster, model: _Model, versions: int) -> None:
    def used_s() -> npt.NDArray[np.float64]:
        return np.array([(loop_cpu_s(it), process_cpu_s(it)) for it in map(local.pid, _NODES)])

    async with Client(local.cluster, Keyring(local.cluster, Role.TRAINER)) as client:
        await (session := Session(local.cluster, client)).open()
        for _ in range(versions):
            before_s, began_s = used_s(), time.monotonic()
            manifest, stored_s = await _publish(session, client, model)
            published_s = time.monotonic()
            while local.status(_HOST, 60)["version"] < manifest.version:
                await asyncio.sleep(0.05)
            print(
                f"Version {manifest.version}: {len(manifest.pieces):,} pieces of"
                f" {manifest.size_bytes / 1e6:,.0f} MB were stored in {stored_s - began_s:.1f} s."
                f" It was published {published_s - stored_s:.2f} s after the last, and the host"
                f" swapped {time.monotonic() - stored_s:.2f} s after the last."
            )
            for name, (loop_s, all_s) in zip(_NODES, used_s() - before_s, strict=True):
                own_mb = memory_status(local.pid(name))["RssAnon"] / 1e6
                print(f"  {name:12} loop {loop_s:5.2f} s, in all {all_s:5.1f} s, {own_mb:.0f} MB")
            buffers = local.cluster.shm_dir(_HOST).glob("*.safetensors")
            if not any(model.is_at_the_end_of(np.memmap(it, np.uint8, "r")) for it in buffers):
                raise SystemExit("the host has other bits than the trainer")
            model.step()
        await session.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=61)
    parser.add_argument("--experts", type=int, default=2, help="the host's, of 384: 2.5 GB each")
    parser.add_argument("--versions", type=int, default=4)
    parser.add_argument("--from-zeros", action="store_true", help="a tiny keyframe, soon compacted")
    options = parser.parse_args()
    layout = Layout(expert_tensors(options.layers, 384, 7168, 1920))
    with tempfile.TemporaryDirectory() as folder:
        local = _Cluster(folder, 1, 1, Settings(), relays=1)
        local.part = experts_part(range(options.experts))
        model = _Model(layout, local.part, options.from_zeros)
        own_bytes = sum(it.size_bytes for it in local.part.tensors(layout))
        print(f"The host has {own_bytes / 1e9:.1f} GB of {layout.size_bytes / 1e9:.0f}.")
        with local:
            uvloop.run(_measure(local, model, options.versions))


if __name__ == "__main__":
    main()
