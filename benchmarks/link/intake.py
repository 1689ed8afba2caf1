"""One region's relays, on eight cores each, across 10 Gbit/s and 150 ms."""

import os
import time
from collections.abc import Callable
from functools import partial
from itertools import chain
from unittest import mock

import weightrelay
from benchmarks.link.rig import MB, Figures, Rig, Tensors, make_synth, open_rig
from weightrelay.config import Settings
from weightrelay.local.synth import Synth
from weightrelay.weights.layout import CHUNK_BYTES

RELAY_CORES = 8
SYNTH_BYTES = 1000 * MB
# A delta of 140 GB has this many pieces, of 1.4 MB: what so many bytes of weights code to.
SMALL_PIECES, SMALL_SPAN_BYTES = 1045, 2 << 20


def intake(relays: int, idle_s: float, size_bytes: int) -> Figures:
    synth, cores = make_synth(SYNTH_BYTES), sorted(os.sched_getaffinity(0), reverse=True)
    cpus = {
        f"us-relay-{n + 1}": (cores * relays)[n * RELAY_CORES :][:RELAY_CORES] or cores
        for n in range(relays)
    }
    with open_rig(10e9, relays=relays, settings=Settings(scrub_pause_s=3600.0), cpus=cpus) as rig:
        large = partial(rig.publisher.publish, _tiled(synth, size_bytes), keyframe=True)
        small = partial(_publish_small_pieces, rig, synth)
        return {
            "large_pieces_on_new_connections": _time(rig, large, 0),
            "large_pieces_after_idling": _time(rig, large, idle_s),
            "small_pieces_after_idling": _time(rig, small, idle_s),
            "relays": relays,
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
    with mock.patch("weightrelay.codec.placement.MAX_SPAN_CHUNKS", SMALL_SPAN_BYTES // CHUNK_BYTES):
        return rig.publisher.publish(tensors, keyframe=True, new_layout=True)


def _time(rig: Rig, publish: Callable[[], weightrelay.Version], idle_s: float) -> Figures:
    """A store disconnects a relay that stays frozen for long, which `handshakes` would show."""
    time.sleep(idle_s)
    with rig.frozen():
        called_at = time.monotonic()
        version = publish()
        publish_s = time.monotonic() - called_at
        lacked = rig.await_stores(version.number)
        before = _counters(rig)
    woke_at = time.time()
    ended_at = rig.await_version(version.number)
    used = {name: count - before[name] for name, count in _counters(rig).items()}
    arrivals = [rig.arrivals(name, version.number) for name in rig.relays()]
    # A piece is in the region once any relay has it, since that relay can pass it on.
    in_region_at = {index: at for at, _, index in sorted(chain(*arrivals), reverse=True)}
    began_at, crossed_at = min(in_region_at.values()), max(in_region_at.values())
    gbit = 8e-9 * version.size_bytes
    rig.assert_exact(version.number)
    return {
        "pieces": len(in_region_at),
        "bytes": version.size_bytes,
        "publish_s": publish_s,
        "pieces_that_a_store_then_lacked": lacked,
        "first_piece_s": began_at - woke_at,
        "in_the_region_s": crossed_at - woke_at,
        "on_every_relay_s": ended_at - woke_at,
        "gbit_per_s": gbit / (crossed_at - began_at),
        "link_bytes_ratio": used.pop("link_bytes") / version.size_bytes,
        **used,
        "load": os.getloadavg()[0],
    }


def _counters(rig: Rig) -> dict[str, float]:
    return {
        "link_bytes": sum(rig.network.link_bytes("us")),
        "relay_cpu_s": rig.cpu_s("relay"),
        "store_cpu_s": rig.cpu_s("store"),
        "resent_packets": rig.tcp_count("store", "RetransSegs"),
        "handshakes": rig.tcp_count("store", "PassiveOpens"),
    }
