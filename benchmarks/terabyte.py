"""A delta of a 1 TB mixture of experts in FP8 goes from a stand-in trainer to one host.

    python -m benchmarks.terabyte

The delta has the model's 24,612 pieces at their real size, since 1% of every chunk's values change.
It passes three real stores, a link of 10 Gbit/s and 150 ms, and two real relays, all with TLS. The
clock runs from the trainer's first piece until the host has swapped. Every byte of the host's
buffer is then compared with the trainer's, and each relay's pieces with the manifest's checksums.

These things are not real, so that it fits one machine:

- The trainer's ranks have coded each kind of chunk beforehand. They cut, sign and upload the pieces
  while the clock runs, over a network with no limit.
- Outside the host's own experts the first version is zeros, in a ninth of the usual number of
  pieces. One delta outweighs such a keyframe, so the trainer calls off its compaction.
- The relays start with that keyframe on their disks, so the delta is the first to use the link.
- The nodes' disks are in memory, and each fresh cluster carries one delta. A VM's first touch of a
  page costs several times the write itself, which no disk does. So the memory that the disks will
  take is touched and freed before the clock starts, unless `--untouched` is given.
- The host lacks the rest of its replica, so it swaps and admits no rollout. With only this host
  behind them, the relays send workers few of the pieces.

It needs root, and about 80 GB of memory at full size. It prints each role's processor time, what
had arrived where every few seconds, and when each stage ended. It writes results/terabyte.json.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import shutil
import signal
import statistics
import tempfile
import time
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

import ml_dtypes
import numpy as np
import numpy.typing as npt
import uvloop
from msgspec.structs import replace

from benchmarks.fleet.profiles import NIC_LINKS
from benchmarks.planning import expert_tensors, experts_part
from benchmarks.process import deal_cores
from benchmarks.timeline import Timeline
from weightrelay.codec.chunk import encode_chunk
from weightrelay.codec.piece import Attempt, PieceName
from weightrelay.codec.placement import (
    MAX_RANGE_BYTES,
    MAX_SPAN_CHUNKS,
    all_spans,
    plan_delta_pieces,
)
from weightrelay.config import Cluster, Settings
from weightrelay.local.folder import write_config
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces
from weightrelay.log.etcd import Log
from weightrelay.net.client import Client
from weightrelay.net.keyring import Keyring, Role
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import changed
from weightrelay.protocol.manifest import Manifest, PieceInfo
from weightrelay.protocol.outline import make_outline
from weightrelay.publisher.codings import Codings
from weightrelay.publisher.packer import Packer
from weightrelay.publisher.session import Session
from weightrelay.runtime.tasks import map_bounded
from weightrelay.runtime.threads import core_count
from weightrelay.storage.checks import open_piece
from weightrelay.storage.disk import DiskBlobStore
from weightrelay.storage.stores import Stores
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.layout import Layout
from weightrelay.weights.parts import Part

_HOST, _RELAYS = "us-worker-1", ("us-relay-1", "us-relay-2")
_STORES = "store-1", "store-2", "store-3"
_NODES = *_STORES, *_RELAYS, _HOST
# The ranks, etcd and the link's delay lines may use any core. Some kernels favour the first ones.
_LEFT_FREE = "none"
_CORES = {_LEFT_FREE: 5} | dict.fromkeys((*_STORES, *_RELAYS), 5) | {_HOST: 2}
_CHANGED = 0.01
_ROUND_TRIP_S = 0.15
_TOUCHED_BLOCK_BYTES = 256 << 20

Bits = npt.NDArray[np.uint8]
Figures = dict[str, Any]


class _Cluster(LocalCluster):
    part: Part

    def node_command(self, name: str) -> list[str]:
        if name != _HOST:
            return super().node_command(name)
        # Only a replica's first host builds without the others, and that is the first one listed.
        host = replace(self.cluster.workers[0], replica="only", tensors=self.part.pattern)
        write_config(path := self.dir / "host.toml", replace(self.cluster, workers=[host]))
        return [*super().node_command(name), f"--config={path}"]


class _Coded(NamedTuple):
    """One version's coding and hash of each kind of chunk."""

    chunks: list[bytes]
    hashes: list[bytes]


class _Model:
    """A keyframe and one delta. Chunks of one kind have the same dtype, size and bits."""

    def __init__(self, layout: Layout, part: Part, others_changed: float) -> None:
        self.layout, self._rng = layout, np.random.default_rng()
        self._is_hosts = np.zeros(layout.chunk_count, np.bool_)
        for tensor in part.tensors(layout):
            self._is_hosts[layout.chunks_of(tensor.name)] = True
        # The host's neighbouring chunks differ, so that one in the wrong place would show.
        variants = self._is_hosts * (1 + np.arange(layout.chunk_count) % 17)
        columns = np.stack([layout.chunk_dtypes, layout.chunk_sizes_bytes, variants], axis=1)
        kinds, self._kinds = np.unique(columns, axis=0, return_inverse=True)
        self._dtypes = [list(DTYPES.values())[number] for number in kinds[:, 0]]
        bases = [self._weights(size) if own else np.zeros(size, np.uint8) for _, size, own in kinds]
        self._bits = [it.copy() for it in bases]
        for bits, is_own in zip(self._bits, kinds[:, 2], strict=True):
            bits[1:][
                self._rng.random(len(bits) - 1) < (_CHANGED if is_own else others_changed)
            ] ^= 1
            bits[0] ^= 1
        self._coded = {
            False: self._code(bases, [None] * len(bases)),
            True: self._code(self._bits, [it.data for it in bases]),
        }
        self.runs = {False: self._keyframe_runs(), True: plan_delta_pieces(layout)}
        self.delta_bytes = int(np.array([*map(len, self._coded[True].chunks)])[self._kinds].sum())

    def codings(self, run: range, is_delta: bool) -> Codings:
        kinds = self._kinds[run.start : run.stop].tolist()
        coded, hashes = ([each[it] for it in kinds] for each in self._coded[is_delta])
        return Codings.of(
            run.start, b"".join(coded), np.array([*map(len, coded)]), b"".join(hashes)
        )

    def is_at_the_end_of(self, buffer: Bits) -> bool:
        for kind in self._kinds[self._is_hosts][::-1]:
            buffer, last = np.split(buffer, [-len(bits := self._bits[kind])])
            if not np.array_equal(last, bits):
                return False
        return True

    def _keyframe_runs(self) -> list[range]:
        """The host's spans are pieces as usual. The zeros go in few pieces, to be sent sooner."""
        runs: list[range] = []
        for span in all_spans(self.layout):
            both = range(runs[-1].start if runs else 0, span.stop)
            fits = self.layout.span_bytes(both) <= MAX_RANGE_BYTES and len(both) <= MAX_SPAN_CHUNKS
            if runs and fits and not self._is_hosts[both.start : both.stop].any():
                runs[-1] = both
            else:
                runs.append(span)
        return runs

    def _weights(self, count: int) -> Bits:
        """As if each block's largest were scaled to FP8's 448."""
        values = (110 * self._rng.standard_normal(count, np.float32)).clip(-448, 448)
        return values.astype(ml_dtypes.float8_e4m3fn).view(np.uint8)

    def _code(self, bits: list[Bits], bases: list[memoryview | None]) -> _Coded:
        views = [it.data for it in bits]
        return _Coded([*map(encode_chunk, views, bases, self._dtypes)], [*map(hash_chunk, views)])


_model: _Model  # The ranks are forked, and so inherit it.


def _upload_shard(
    cluster: Cluster, attempt: Attempt, is_delta: bool, numbers: range
) -> tuple[bytes, list[PieceInfo]]:
    """Does one rank's work, and returns the hashes of its chunks and the list of its pieces."""

    async def upload() -> Packer:
        async with Client(cluster, Keyring(cluster, Role.TRAINER)) as client:
            stores, runs = Stores(cluster, client), _model.runs[is_delta]
            packer = Packer(stores, client.keys.sign, attempt, _model.layout, delta=is_delta)

            async def put(number: int) -> None:
                await packer.put(number, [_model.codings(runs[number], is_delta)])

            await map_bounded(numbers, put, width=packer.width)
            await stores.close()
            return packer

    packer = uvloop.run(upload())
    hashes = b"".join(it for _, it in sorted(packer.hashes.items()))
    return hashes, [packer.sealed[index] for index in sorted(packer.sealed)]


class _Trainer:
    """Takes the steps of `publisher/leader.py`."""

    def __init__(self, client: Client, ranks: Executor, rank_count: int) -> None:
        self._client, self._ranks, self._rank_count = client, ranks, rank_count
        self.session = Session(client.cluster, client)
        self.began_s = 0.0  # the last version's first piece
        self.ended_s: dict[str, float] = {}  # each of its stages, counted from then

    def mark(self, stage: str) -> None:
        self.ended_s[stage] = time.monotonic() - self.began_s

    async def publish(self) -> Manifest:
        layout, stores, sign = _model.layout, self.session.stores, self._client.keys.sign
        base = (state := await self.session.begin()).head
        count = len(_model.runs[bool(base)])
        async with self.session.attempting(state) as attempt:
            if base:
                pending = PendingVersion(attempt, base.attempt, count)
            else:
                pending = PendingVersion(attempt, None, 0, make_outline(attempt, layout, sign))
            self.began_s = time.monotonic()
            stores.announce(pending)
            hashes, pieces = zip(*await self._upload(attempt, bool(base), count), strict=True)
            self.mark("stored")
            manifest = Manifest.make(
                attempt, base, layout, b"".join(hashes), [*chain(*pieces)], {}, sign
            )
            self.mark("manifest made")
            if base:
                stores.announce(replace(pending, seal=manifest.seal))
            await stores.put(attempt, manifest.encoded)
            self.mark("manifest stored")
        self.mark("vouched for")
        await self.session.finish(state, manifest)
        self.mark("published")
        return manifest

    async def _upload(
        self, attempt: Attempt, is_delta: bool, count: int
    ) -> list[tuple[bytes, list[PieceInfo]]]:
        size, cluster = -(-count // self._rank_count), self._client.cluster
        shards = (range(count)[start : start + size] for start in range(0, count, size))
        jobs = [self._ranks.submit(_upload_shard, cluster, attempt, is_delta, it) for it in shards]
        return await asyncio.gather(*map(asyncio.wrap_future, jobs))


def _touch(size_bytes: int) -> list[Bits]:
    """Returns this much memory, every page of which has been written."""

    def touch_block(_: int) -> Bits:
        (block := np.empty(_TOUCHED_BLOCK_BYTES, np.uint8))[::4096] = 1
        return block

    with ThreadPoolExecutor(max(core_count() // 2, 1)) as pool:
        return list(pool.map(touch_block, range(size_bytes // _TOUCHED_BLOCK_BYTES)))


def _bytes_of(*chain: Manifest) -> int:
    return sum(it.size_bytes + len(it.encoded) for it in chain)


def _restart_relays_with_keyframe(local: _Cluster) -> None:
    """Links a store's files into the relays' folders, so the delta is the link's first use."""
    for name in _RELAYS:
        source, target = (local.data_dir(it) / "attempts" for it in (_STORES[0], name))
        shutil.copytree(source, target, copy_function=os.link, dirs_exist_ok=True)
        local.start(name)


async def _send_keyframe(local: _Cluster, trainer: _Trainer) -> Manifest:
    for name in _RELAYS:
        local.kill(name)
    with Timeline(local, _STORES) as timeline:
        keyframe = await trainer.publish()
        await timeline.until(_STORES, "disk_bytes", _bytes_of(keyframe))
    await asyncio.to_thread(_restart_relays_with_keyframe, local)
    trainer.mark("relays restarted")
    with Timeline(local, [_HOST]) as timeline:
        await timeline.until([_HOST], "version", keyframe.version)
    trainer.mark("swapped")
    print(f"The keyframe: {_stages(trainer.ended_s)}", flush=True)
    return keyframe


async def _time_delta(
    local: _Cluster, ranks: Executor, options: argparse.Namespace
) -> tuple[Manifest, Figures]:
    disks = *_STORES, *_RELAYS
    async with Client(local.cluster, Keyring(local.cluster, Role.TRAINER)) as client:
        await (trainer := _Trainer(client, ranks, options.ranks)).session.open()
        await Log(local.cluster, client).change(lambda state: changed(state, given_up=2))
        touched_bytes = 0 if options.untouched else (len(disks) + 1) * _model.delta_bytes
        keyframe, touched = await asyncio.gather(
            _send_keyframe(local, trainer), asyncio.to_thread(_touch, touched_bytes)
        )
        await asyncio.sleep(local.cluster.settings.min_publish_interval_s)
        touched.clear()
        trainer.ended_s.clear()
        others = {"a rank": multiprocessing.active_children()[0].pid or 0, "leader": os.getpid()}
        print("Timing the delta.", *(f"{it}={local.pid(it)}" for it in _NODES), flush=True)
        with Timeline(local, _NODES, others) as timeline:
            manifest = await trainer.publish()
            moments_s = {
                "commit at relays": await timeline.until(_RELAYS, "version", manifest.version),
                "swapped": await timeline.until([_HOST], "version", manifest.version),
            }
            all_bytes = _bytes_of(keyframe, manifest)
            for name in disks:
                moments_s[f"{name} wrote all"] = await timeline.until(
                    [name], "disk_bytes", all_bytes
                )
            moments_s["link done"] = timeline.link_done_s()
        await trainer.session.close()
    ended_s = trainer.ended_s | {name: it - trainer.began_s for name, it in moments_s.items()}
    return manifest, {
        "pieces": len(manifest.pieces),
        "size_bytes": manifest.size_bytes,
        "touched_bytes": touched_bytes,
        "stored_s": ended_s["stored"],
        "published_s": ended_s["published"],
        "time_to_fleet_s": ended_s["swapped"],
        "copies": timeline.link_bytes / manifest.size_bytes,
        "ended_s": ended_s,
        "nodes": timeline.used,
        "progress": timeline.progress(trainer.began_s),
    }


def _check(local: _Cluster, manifest: Manifest) -> bool:
    """Returns whether the host has the trainer's bits. A relay's wrong piece raises an error."""
    for name in _RELAYS:
        local.stop(name)
        blobs, step = DiskBlobStore(local.data_dir(name), 1 << 40, durable=False), Step(manifest)

        def check(piece: PieceName, blobs: DiskBlobStore = blobs, step: Step = step) -> None:
            open_piece(step, piece.index, blobs.read(piece))

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(check, step.pieces()))
    buffers = local.cluster.shm_dir(_HOST).glob("*.safetensors")
    return any(_model.is_at_the_end_of(np.memmap(it, np.uint8, "r")) for it in buffers)


def _run(part: Part, cpus: dict[str, list[int]], options: argparse.Namespace) -> Figures:
    bits_per_s = options.gbit_per_s * 1e9
    nics = {role: links * bits_per_s for role, links in NIC_LINKS.items()}
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        network = Namespaces(bits_per_s, [_ROUND_TRIP_S], nics)
        local = _Cluster(folder, 1, 1, Settings(scrub_pause_s=3600.0), network, cpus)
        local.part = part
        with (
            local,
            ProcessPoolExecutor(options.ranks, multiprocessing.get_context("fork")) as ranks,
        ):
            ranks.submit(int).result()  # This forks them all, before there is an event loop.
            manifest, figures = uvloop.run(_time_delta(local, ranks, options))
            return {**figures, "is_exact": _check(local, manifest)}


def _stages(ended_s: dict[str, float]) -> str:
    return ", ".join(
        f"{name} {ended_s[name]:.1f}" for name in sorted(ended_s, key=ended_s.__getitem__)
    )


def _describe(run: Figures) -> str:
    first = "{pieces:,} pieces of {size_bytes:,} bytes, {copies:.2f} copies"
    each = "{:11} loop {loop_s:4.1f} s, all {cpu_s:5.1f}, kernel {kernel_s:4.1f}"
    each += ", queued {queued_s:4.1f}, {:.1f} GB"
    nodes = (each.format(name, it["peak_bytes"] / 1e9, **it) for name, it in run["nodes"].items())
    return "\n".join([first.format(**run), *nodes, *run["progress"], _stages(run["ended_s"])])


def main() -> None:
    global _model
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add = parser.add_argument
    add("--layers", type=int, default=61)
    add("--experts", type=int, default=2, help="the host's, of 384: 2.5 GB each")
    add("--others-changed", type=float, default=_CHANGED, help="0 makes the others' pieces tiny")
    add("--ranks", type=int, default=8, help="the trainer's processes")
    add("--gbit-per-s", type=float, default=10.0)
    add("--runs", type=int, default=3, help="each on a fresh cluster")
    add("--folder", default="/dev/shm", help="for the nodes' disks")
    add("--untouched", action="store_true", help="leave the disks' memory as the machine has it")
    add("--unpinned", action="store_true", help="give no node cores of its own")
    add("--output", type=Path, default=Path("results/terabyte.json"))
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The disks must not stay in memory.
    layout = Layout(expert_tensors(options.layers, 384, 7168, 1920))
    part = experts_part(range(options.experts))
    _model = _Model(layout, part, options.others_changed)
    own_bytes = sum(it.size_bytes for it in part.tensors(layout))
    print(f"The host has {own_bytes / 1e9:.1f} GB of {layout.size_bytes / 1e9:.0f}.")
    runs, cpus = [], {} if options.unpinned else deal_cores(_CORES)
    for _ in range(options.runs):
        runs.append(_run(part, cpus, options))
        print(_describe(runs[-1]), flush=True)
    times_s = [run["time_to_fleet_s"] for run in runs]
    summary = {
        "time_to_fleet_s": {"median": statistics.median(times_s), "worst": max(times_s)},
        "all_exact": all(run["is_exact"] for run in runs),
    }
    options.output.parent.mkdir(parents=True, exist_ok=True)
    results = {**summary, "model_bytes": layout.size_bytes, "runs": runs}
    options.output.write_text(json.dumps(results, indent=2) + "\n")
    print(json.dumps(summary))
    if not summary["all_exact"]:
        raise SystemExit("the host has other bits than the trainer")


if __name__ == "__main__":
    main()
