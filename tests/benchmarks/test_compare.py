import json
import os
from collections.abc import Iterator
from dataclasses import asdict, replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from benchmarks.fleet import compare
from benchmarks.fleet.cores import plan_cores
from benchmarks.fleet.peers import baseline
from benchmarks.fleet.peers.testbed import same_bytes
from benchmarks.fleet.profiles import PROFILES
from benchmarks.fleet.weights import Synthetic
from weightrelay.errors import BadConfig
from weightrelay.local.namespaces import can_make_namespaces

SIZE_BYTES = 5_000_000
LINK_BITS_PER_S = 100e6


@pytest.fixture(autouse=True)
def keep_our_cores() -> Iterator[None]:
    cores = os.sched_getaffinity(0)
    yield
    os.sched_setaffinity(0, cores)


def write_result(path: Path, name: str = "slice", seed: int = 1, kernel: bool = False) -> Path:
    """As much of a run's result as a comparison reads."""
    profile = replace(PROFILES[name], size_bytes=SIZE_BYTES, link_bits_per_s=LINK_BITS_PER_S)
    source = Synthetic(profile, seed, count=2)
    result = {
        "profile": msgspec.to_builtins(profile),
        "seed": seed,
        "replay": None,
        "shaping": {"kernel": kernel},
        "cores": asdict(plan_cores(profile, sorted(os.sched_getaffinity(0)))),
        "model_bytes": source.weights.capacity_bytes,
        "time_to_fleet_s": {"median": 2.0, "worst": 3.0},
        "all_exact": True,
        "limits": {},
        "versions": [
            {"version": n, "hash": source.weights.hash()} for n, _ in enumerate(source, 1)
        ],
    }
    path.write_text(json.dumps(result))
    return path


@pytest.mark.parametrize("name", ["xor_zstd", "shardcast"])
def test_a_peer_brings_every_worker_the_bits_once_over_the_link(tmp_path: Path, name: str) -> None:
    if not can_make_namespaces():
        pytest.skip("peers need root")
    result = compare.add(write_result(tmp_path / "result.json", kernel=True), name)
    peer = result["peers"][name]
    if "not installed" in peer.get("skipped", ""):
        pytest.skip(peer["skipped"])
    (version,) = peer["versions"]
    (link_bytes,) = version["link_bytes"].values()
    sent_share = {"xor_zstd": 0.037, "shardcast": 1.0}[name]
    assert peer["all_exact"]
    assert len(version["time_to_worker_s"]) == 2
    assert 0.8 < link_bytes / (sent_share * result["model_bytes"]) < 1.7
    assert result["ratios"][f"faster_than_{name}"] == peer["time_to_fleet_s"]["median"] / 2.0


def test_the_slowest_stage_is_the_longest_of_three_that_really_ran(tmp_path: Path) -> None:
    path = write_result(tmp_path / "result.json")
    result = compare.add(path, "stages")
    alone = result["stages"]
    assert json.loads(path.read_text()) == result
    assert result["slowest_stage_s"] == max(alone["encode_s"], alone["link_s"], alone["apply_s"])
    assert alone["link_s"] >= PROFILES["slice"].round_trips_s[0] / 2
    assert 0 < alone["versions"][0]["size_bytes"] < SIZE_BYTES / 20
    assert result["ratios"]["median_over_slowest_stage"] == 2.0 / result["slowest_stage_s"]


def test_a_peer_that_cannot_run_is_recorded_with_the_reason(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(baseline, "COMMIT", "0" * 40)
    result = compare.add(write_result(tmp_path / "result.json"), "baseline,xor_zstd")
    assert "git" in result["peers"]["baseline"]["skipped"]
    assert result["peers"]["xor_zstd"]["skipped"]
    assert "faster_than_baseline" not in result["ratios"]


def test_targets_are_judged_only_at_the_profiles_own_size() -> None:
    profile = msgspec.to_builtins(PROFILES["standin"])
    ratios = {"faster_than_xor_zstd": 3.9, "median_less_two_round_trips_over_slowest_stage": 1.2}
    limits = compare.limits({"profile": profile, "ratios": ratios})
    assert [limits[name]["met"] for name in ratios] == [False, True]
    assert not compare.limits({"profile": profile | {"size_bytes": 1}, "ratios": ratios})


def test_the_hardware_for_5_s_allows_for_what_the_path_loses() -> None:
    projected = {"threads": 16, "encode_s": 10.0, "apply_s": 5.0, "size_bytes": 1.25e9}
    result = {"stages": {"at_140_gb": projected}, "ratios": {"share_of_codec_speed": 0.5}}
    assert compare.hardware(result) == pytest.approx(
        {"trainer_threads": 64, "worker_threads": 32, "weights_gb_per_s": 56, "link_gbit_per_s": 4}
    )


def test_only_the_same_data_is_compared(tmp_path: Path) -> None:
    ours, other = write_result(tmp_path / "a.json"), write_result(tmp_path / "b.json", seed=2)
    with pytest.raises(BadConfig, match="same seed"):
        compare.add(ours, "none", reuse=other)
    other.write_text(json.dumps(json.loads(other.read_text()) | {"seed": 1}))
    with pytest.raises(BadConfig, match="no longer gives"):
        compare.add(other, "stages")


def test_a_flipped_bit_or_a_missing_shard_is_not_exact(tmp_path: Path) -> None:
    truth = np.random.default_rng(1).integers(0, 256, 3_000_000, np.uint8)
    paths = [tmp_path / "first", tmp_path / "second"]
    for path, half in zip(paths, np.split(truth, 2), strict=True):
        half.tofile(path)
    assert same_bytes(paths, truth)
    assert not same_bytes(paths[:1], truth)
    truth[-1] ^= 1
    assert not same_bytes(paths, truth)
