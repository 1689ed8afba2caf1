"""One relay, on eight cores, across 10 Gbit/s and 150 ms."""

import os
import time
from collections.abc import Callable
from functools import partial
from itertools import accumulate
from unittest import mock

import weightrelay
from benchmarks.link.rig import MB, Figures, Rig, Tensors, make_synth, open_rig
from weightrelay.config import Settings
from weightrelay.local.synth import Synth
from weightrelay.weights.layout import CHUNK_BYTES

RELAY = "us-relay-1"
RELAY_CORES = 8
SYNTH_BYTES = 1000 * MB
# A delta of 140 GB has this many pieces, of 1.4 MB: what so many bytes of weights code to.
SMALL_PIECES, SMALL_SPAN_BYTES = 1045, 2 << 20


def intake(idle_s: float, size_bytes: int) -> Figures:
    synth = make_synth(SYNTH_BYTES)
    cores = sorted(os.sched_getaffinity(0))[-RELAY_CORES:]
    settings = Settings(scrub_pause_s=3600.0)
    with open_rig(10e9, relays=1, settings=settings, cpus={RELAY: cores}) as rig:
        large = partial(rig.publisher.publish, _tiled(synth, size_bytes), keyframe=True)
        small = partial(_publish_small_pieces, rig, synth)
        return {
            "large_pieces_on_new_connections": _time(rig, large, 0),
            "large_pieces_after_idling": _time(rig, large, idle_s),
            "small_pieces_after_idling": _time(rig, small, idle_s),
            "idle_s": idle_s,
            "relay_memory_mb": rig.peak_memory_mb("relay"),
            "store_memory_mb": rig.peak_memory_mb("store"),
        }


def _tiled(synth: Synth, size_bytes: int) -> Tensors:
    """Nothing looks for repeats, so one model under several names is as good as a larger one."""
    copies = range(round(size_bytes / SYNTH_BYTES))
    return {f"{n}.{name}": tensor for n in copies for name, tensor in synth.tensors.items()}


def _publish_small_pieces(rig: Rig, synth: Synth) -> weightrelay.Version:
    """A keyframe cut as small as a delta, since no delta that fits here has enough pieces."""
    dtype = next(iter(synth.tensors.values())).dtype
    spans = synth.data[: synth.data.size // SMALL_SPAN_BYTES * SMALL_SPAN_BYTES]
    rows = spans.view(dtype).reshape(-1, SMALL_SPAN_BYTES // 2)
    tensors = {f"t{n:05}": rows[n % len(rows)] for n in range(SMALL_PIECES)}
    with mock.patch("weightrelay.codec.piece.MAX_SPAN_CHUNKS", SMALL_SPAN_BYTES // CHUNK_BYTES):
        return rig.publisher.publish(tensors, keyframe=True, new_layout=True)


def _time(rig: Rig, publish: Callable[[], weightrelay.Version], idle_s: float) -> Figures:
    with rig.frozen():
        called_at = time.monotonic()
        version = publish()
        publish_s = time.monotonic() - called_at
        lacked = rig.await_stores(version.number)
        time.sleep(max(2.0, called_at + idle_s - time.monotonic()))
        cpu_s = {role: rig.cpu_s(role) for role in ("relay", "store")}
        resent, sent = rig.tcp_count("store", "RetransSegs"), rig.tcp_count("store", "OutSegs")
    woke_at = time.time()
    ended_at = rig.await_version(version.number)
    times, sizes, _ = zip(*rig.arrivals(RELAY, version.number), strict=True)
    totals, half = list(accumulate(sizes)), len(times) // 2
    figures = {
        "pieces": len(times),
        "bytes": totals[-1],
        "publish_s": publish_s,
        "pieces_that_a_store_then_lacked": lacked,
        "first_piece_s": times[0] - woke_at,
        "last_piece_s": ended_at - woke_at,
        "gbit_per_s": 8e-9 * (totals[-1] - totals[0]) / (times[-1] - times[0]),
        "second_half_gbit_per_s": 8e-9 * (totals[-1] - totals[half]) / (times[-1] - times[half]),
        "gbit_in_each_second": [
            8e-9
            * sum(size for at, size in zip(times, sizes, strict=True) if int(at - times[0]) == n)
            for n in range(int(times[-1] - times[0]))
        ],
        "pieces_per_s": (len(times) - 1) / (times[-1] - times[0]),
        **{f"{role}_cpu_s": rig.cpu_s(role) - before_s for role, before_s in cpu_s.items()},
        "resent_share": (rig.tcp_count("store", "RetransSegs") - resent)
        / (rig.tcp_count("store", "OutSegs") - sent),
        "load": os.getloadavg()[0],
    }
    rig.assert_exact(version.number)
    return figures
