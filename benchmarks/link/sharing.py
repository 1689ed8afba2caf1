"""Two relays on slow links, which they share with each other, with keyframes and with strangers."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from benchmarks.link.rig import MB, PATIENCE_S, Figures, Rig, make_synth, open_rig
from benchmarks.shaping import WARM_UP_S, connect, drain, flood
from weightrelay.config import Settings
from weightrelay.local.synth import Synth

STANDIN_BITS_PER_S, BACKLOG_BITS_PER_S = 200e6, 100e6
# With so much changed, a model of this size has `standin`'s deltas of 45 MB.
MODEL_BYTES, CHANGED = 400 * MB, 0.42
DELTAS = 5
KEYFRAME_BYTES = 'weightrelay_link_bytes_total{kind="keyframe"}'


def standin() -> Figures:
    return _deltas(STANDIN_BITS_PER_S, make_synth(MODEL_BYTES, CHANGED))


def fleet900() -> Figures:
    """The link starts ten times faster, or the first keyframe alone would take over a minute."""
    return _deltas(2e6, make_synth(28 * MB), first_bits_per_s=20e6)


def rate_limit() -> Figures:
    """A limit of 80 Mbit/s on a link of 200."""
    settings = Settings(link_limit_mbit_per_s={"us": 80})
    synth, figures = make_synth(200 * MB), {}
    with open_rig(STANDIN_BITS_PER_S, settings=settings) as rig:
        figures["two_relays"] = _limited(rig, synth, compete=False)
        figures["with_a_competitor"] = _limited(rig, synth, compete=True)
        rig.local.kill("us-relay-2")
        figures["one_relay_dead"] = _limited(rig, synth, compete=False)
    return figures


def stuck_regions() -> Figures:
    """One region's link falls to 1 Mbit/s, and another's relays freeze in mid-transfer."""
    synth = make_synth(MODEL_BYTES, 0.12)  # Too little for a compaction, which would add memory.
    with open_rig(STANDIN_BITS_PER_S, (0.15, 0.09, 0.04), settings=Settings(cutoff_s=3.0)) as rig:
        first = rig.publisher.publish(synth.tensors).number
        for region in rig.local.regions:
            rig.await_version(first, region)
        healthy = _as_published(rig, synth)
        rig.network.shape_link("eu", 1e6, 0.09)
        synth.step()
        version = rig.publisher.publish(synth.tensors).number
        while not rig.pieces("ap-relay-1", version):
            time.sleep(0.01)
        with rig.frozen("ap"):
            rig.await_version(version)
            return {"healthy": healthy, "two_regions_stuck": _as_published(rig, synth)}


def keyframe() -> Figures:
    """Deltas every few seconds, before and while a keyframe is sent."""
    settings = Settings(cutoff_s=9.0, keyframe_every=5, send_keyframe_every=5)
    synth = make_synth(MODEL_BYTES, CHANGED)
    alone_s: list[float] = []
    beside_s: list[float] = []
    with open_rig(STANDIN_BITS_PER_S, settings=settings) as rig:
        rig.await_version(rig.publisher.publish(synth.tensors).number)
        for _ in range(2 * settings.keyframe_every):
            synth.step()
            before = _keyframe_bytes(rig)
            time.sleep(3.0)
            crossing = _keyframe_bytes(rig) > before
            began_at = time.time()
            version = rig.publisher.publish(synth.tensors).number
            (beside_s if crossing else alone_s).append(rig.await_version(version) - began_at)
            rig.assert_exact(version)
        rested_at, number = time.time(), 1 + settings.keyframe_every
        while len(rig.pieces("us-relay-1", number, "k")) < len(rig.pieces("store-1", number, "k")):
            assert time.time() - rested_at < PATIENCE_S
            time.sleep(0.1)
        return {
            "alone_s": alone_s,
            "beside_a_keyframe_s": beside_s,
            "worst_to_median": max(beside_s) / statistics.median(alone_s),
            "keyframe_bytes": _keyframe_bytes(rig),
            "keyframe_ended_after_the_last_delta_s": time.time() - rested_at,
        }


def backlog() -> Figures:
    """The link is cut for seven deltas of the whole fleet's size, and healed."""
    synth = make_synth(300 * MB, 0.18)
    with open_rig(10 * BACKLOG_BITS_PER_S, settings=Settings(cutoff_s=6.0)) as rig:
        rig.await_version(rig.publisher.publish(synth.tensors).number)
        rig.network.shape_link("us", BACKLOG_BITS_PER_S, 0.15)
        for _ in range(3):
            synth.step()
            rig.await_version(rig.publisher.publish(synth.tensors).number)
        rig.network.cut("us")
        missed = []
        for _ in range(7):
            synth.step()
            missed.append(rig.publisher.publish(synth.tensors))
        before, healed_at = rig.network.link_bytes("us").down, time.time()
        rig.network.heal("us")
        ended_at = max(rig.await_version(version.number) for version in missed)
        link_bytes = rig.network.link_bytes("us").down - before
        began_at = min(rig.arrivals(n, v.number)[0][0] for n, v in product(rig.relays(), missed))
        for version in missed:
            rig.assert_exact(version.number)
    return {
        "first_piece_s": began_at - healed_at,
        "last_piece_s": ended_at - healed_at,
        "share_of_the_link_between": link_bytes * 8 / BACKLOG_BITS_PER_S / (ended_at - began_at),
        "link_bytes_ratio": link_bytes / sum(version.size_bytes for version in missed),
    }


def dense_row() -> Figures:
    """Four deltas that each need 15 s of the link are published 11 s apart, to three regions."""
    bits_per_s, round_trips_s, synth = 8.57e6, (0.15, 0.09, 0.15), make_synth(120 * MB, 0.5)
    with open_rig(10 * bits_per_s, round_trips_s, settings=Settings(cutoff_s=9.0)) as rig:
        first, regions = rig.publisher.publish(synth.tensors).number, rig.local.regions
        for region, round_trip_s in zip(regions, round_trips_s, strict=True):
            rig.await_version(first, region)
            rig.network.shape_link(region, bits_per_s, round_trip_s)
        before = {region: sum(rig.network.link_bytes(region)) for region in regions}
        row, full_link_s, due_at, free_at = [], [], 0.0, 0.0
        for _ in range(4):
            synth.step()
            time.sleep(max(due_at - time.time(), 0))
            began_at, version = time.time(), rig.publisher.publish(synth.tensors)
            row.append((began_at, version))
            due_at = began_at + 11
            free_at = max(free_at, began_at) + version.size_bytes * 8 / bits_per_s
            full_link_s.append(free_at - began_at)
        figures: Figures = {"full_link_s": full_link_s}
        for region in regions:
            took_s = [rig.await_version(version.number, region) - at for at, version in row]
            link_bytes = sum(rig.network.link_bytes(region)) - before[region]
            ratio = link_bytes / sum(version.size_bytes for _, version in row)
            figures[region] = {"last_piece_s": took_s, "link_bytes_ratio": ratio}
    return figures


def failover() -> Figures:
    """Each victim is struck once a third of a delta has crossed, and comes back afterwards."""
    synth, figures = make_synth(MODEL_BYTES, CHANGED), {}
    with open_rig(STANDIN_BITS_PER_S, settings=Settings(cutoff_s=9.0)) as rig:
        local = rig.local
        rig.await_version(rig.publisher.publish(synth.tensors).number)
        faults = {"frozen": (local.pause, local.resume), "killed": (local.kill, local.start)}
        for victim, (how, (strike, heal)) in product(("store-1", "us-relay-2"), faults.items()):
            synth.step()
            time.sleep(3.0)
            before, began_at = rig.network.link_bytes("us").down, time.time()
            publishing = rig.publisher.submit(synth.tensors)
            while rig.network.link_bytes("us").down < before + 15 * MB:
                assert time.time() - began_at < PATIENCE_S
            strike(victim)
            version = publishing.result().number
            figures[f"{victim} {how}, s"] = rig.await_version(version) - began_at
            rig.assert_exact(version)
            heal(victim)
            rig.await_version(version)
    return figures


def _deltas(bits_per_s: float, synth: Synth, first_bits_per_s: float | None = None) -> Figures:
    with open_rig(first_bits_per_s or bits_per_s) as rig:
        rig.await_version(rig.publisher.publish(synth.tensors).number)
        rig.network.shape_link("us", bits_per_s, 0.15)
        rows = [_delta(rig, synth, bits_per_s) for _ in range(DELTAS)]
    return {name: [row[name] for row in rows] for name in rows[0]}


def _delta(rig: Rig, synth: Synth, bits_per_s: float) -> Figures:
    """The relays' own reads of the head count among the link's bytes."""
    synth.step()
    with rig.frozen():
        version = rig.publisher.publish(synth.tensors)
        time.sleep(0.5)
        link_bytes, resent = (
            sum(rig.network.link_bytes("us")),
            rig.tcp_count("store", "RetransSegs"),
        )
        handshakes = rig.tcp_count("store", "PassiveOpens")
    woke_at = time.time()
    ended_at = rig.await_version(version.number)
    link_bytes = sum(rig.network.link_bytes("us")) - link_bytes
    times = [at - woke_at for at, _, _ in rig.arrivals("us-relay-1", version.number)]
    rig.assert_exact(version.number)
    return {
        "full_link_s": version.size_bytes * 8 * 1.05 / bits_per_s,
        "first_piece_s": times[0],
        "middle_piece_s": statistics.median(times),
        "last_piece_s": ended_at - woke_at,
        "link_bytes_ratio": link_bytes / version.size_bytes,
        "resent_packets": rig.tcp_count("store", "RetransSegs") - resent,
        "handshakes": rig.tcp_count("store", "PassiveOpens") - handshakes,
    }


def _limited(rig: Rig, synth: Synth, *, compete: bool) -> Figures:
    """Rates are the shaper's count, headers included, a second at a time."""
    seconds = 10
    figures: Figures = {}
    with rig.frozen():
        version = rig.publisher.publish(synth.tensors, keyframe=True).number
    with ThreadPoolExecutor() as pool:
        places = rig.local.placements
        pairs = [connect(rig.network, places, "us-relay-1", "trainer") for _ in range(2 * compete)]
        drains = [pool.submit(drain, receiver, seconds) for receiver, _ in pairs]
        for _, sender in pairs:
            pool.submit(flood, sender, seconds)
        figures["link_mbit_per_s"] = [_link_mbit_per_s(rig) for _ in range(seconds)]
    if compete:
        steady_bytes = sum(done.result()[1] for done in drains)
        figures["competitor_mbit_per_s"] = steady_bytes * 8e-6 / (seconds - WARM_UP_S)
    rig.await_version(version)
    rig.assert_exact(version)
    return figures


def _link_mbit_per_s(rig: Rig) -> float:
    before, began_at = rig.network.link_bytes("us").down, time.monotonic()
    time.sleep(1.0)
    return (rig.network.link_bytes("us").down - before) * 8e-6 / (time.monotonic() - began_at)


def _as_published(rig: Rig, synth: Synth) -> Figures:
    publish_s, region_s = [], []
    for _ in range(DELTAS):
        synth.step()
        time.sleep(1.0)
        began_at = time.time()
        version = rig.publisher.publish(synth.tensors).number
        publish_s.append(time.time() - began_at)
        region_s.append(rig.await_version(version) - began_at)
        rig.assert_exact(version)
    return {
        "publish_s": publish_s,
        "farthest_region_s": region_s,
        "store_memory_mb": rig.peak_memory_mb("store"),
        "store_threads": rig.threads("store"),
    }


def _keyframe_bytes(rig: Rig) -> float:
    return sum(rig.metric(name, KEYFRAME_BYTES) for name in rig.relays())
