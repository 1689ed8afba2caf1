"""Synthetic weights must change as real ones do, or no figure measured on them means anything.

The expected values were measured on GRPO runs of SmolLM2-135M: see journal/synth.md.
"""

import subprocess
import sys
from functools import cache
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
import safetensors
import zstandard

from benchmarks.update_statistics import (
    Step,
    Weights,
    describe_step,
    keyframe_entropy,
    report,
    share_changed,
    share_repeated,
)
from weightrelay.errors import BadConfig
from weightrelay.local.synth import Synth
from weightrelay.local.synth_model import Precision, model_layout
from weightrelay.runtime.units import parse_size

MB = 10**6
BF16 = Precision.BF16  # as the real run was


def snapshot(synth: Synth) -> Weights:
    return {name: tensor.view(np.uint16).copy() for name, tensor in synth.tensors.items()}


def train(changed: float, steps: int, size_bytes: int = 8 * MB) -> list[Weights]:
    synth = Synth(size_bytes, changed, seed=1, threads=2, precision=BF16)
    versions = [snapshot(synth)]
    for _ in range(steps):
        synth.step()
        versions.append(snapshot(synth))
    return versions


@cache
def first_step(changed: float) -> Step:
    # 40 MB has about as many matrices as the real model, and enough of the rarest kinds of change.
    return describe_step(*train(changed, 1, 40 * MB if changed < 0.02 else 8 * MB))


class TestStatistics:
    @pytest.mark.parametrize("changed", [0.003, 0.03, 0.24, 0.8])
    def test_the_share_changed_is_the_one_asked_for_at_every_step(self, changed: float) -> None:
        synth = Synth(4 * MB, changed, seed=2, threads=2, precision=BF16)
        for _ in range(20):
            base = snapshot(synth)
            assert synth.step() == share_changed(base, snapshot(synth))
            assert share_changed(base, snapshot(synth)) == pytest.approx(changed, rel=0.07)

    def test_the_chance_of_a_change_doubles_for_each_exponent_lower(self) -> None:
        chance = first_step(0.014).chance_below
        real = {2: 0.011, 4: 0.043, 6: 0.17, 8: 0.56, 10: 0.87}
        assert {below: chance[below] for below in real} == pytest.approx(real, rel=0.2)
        # Doubling alone would give 0.27%. Real runs give 0.1 to 0.19%.
        assert 0.0007 < chance[0] < 0.0022

    def test_most_changes_are_one_step_and_a_few_are_large(self) -> None:
        step = first_step(0.014)
        assert step.one_step == pytest.approx(0.89, abs=0.015)
        assert step.large == pytest.approx(0.01, rel=0.25)
        assert step.new_exponent == pytest.approx(0.014, rel=0.2)
        assert step.new_sign == pytest.approx(0.0004, rel=0.5)

    def test_a_fifth_of_the_changes_repeat(self) -> None:
        assert share_repeated(*train(0.014, 2)) == pytest.approx(0.22, abs=0.03)

    def test_tensors_differ_and_the_embedding_changes_least(self) -> None:
        step = first_step(0.014)
        matrices = [share for name, share in step.changed_by_tensor.items() if "_proj" in name]
        assert min(matrices) == pytest.approx(0.0075, rel=0.35)
        assert max(matrices) == pytest.approx(0.058, rel=0.35)
        assert step.changed_by_tensor["model.embed_tokens.weight"] == pytest.approx(0.002, rel=0.5)

    def test_rows_and_columns_differ(self) -> None:
        assert first_step(0.014).row_spread == pytest.approx(0.33, rel=0.2)
        assert first_step(0.014).column_spread == pytest.approx(0.19, rel=0.25)

    def test_changes_add_up_more_slowly_than_steps(self) -> None:
        versions = train(0.005, 15)
        real = {1: 0.005, 2: 0.009, 4: 0.015, 8: 0.026, 15: 0.042}
        ours = {steps: share_changed(versions[0], versions[steps]) for steps in real}
        assert ours == pytest.approx(real, rel=0.17)

    @pytest.mark.parametrize(
        ("changed", "entropy", "given_exponent"),
        [(0.005, 10.8, 6.3), (0.014, 9.4, 6.3), (0.036, 8.2, 5.6), (0.11, 6.9, 4.7)],
    )
    def test_a_step_is_as_hard_to_compress_as_a_real_one(
        self, changed: float, entropy: float, given_exponent: float
    ) -> None:
        step = first_step(changed)
        assert step.entropy == pytest.approx(entropy, rel=0.04)
        assert step.entropy_given_exponent == pytest.approx(given_exponent, rel=0.08)

    @pytest.mark.parametrize(("changed", "ratio"), [(0.24, 15), (0.57, 6.8), (0.83, 4.1)])
    def test_dense_steps_cost_what_gaussian_updates_do(self, changed: float, ratio: float) -> None:
        assert 1 / first_step(changed).smallest_delta == pytest.approx(ratio, rel=0.1)

    def test_a_keyframe_is_as_hard_to_compress_as_a_real_one(self) -> None:
        assert keyframe_entropy(train(0.014, 0)[0]) == pytest.approx(0.664, abs=0.004)

    def test_no_random_numbers_are_used_twice(self) -> None:
        # Rows that shared a stream would have the same signs, whatever their scales.
        synth = Synth(8 * MB, 0.8, seed=3, precision=BF16)
        values = synth.data.view(ml_dtypes.bfloat16)
        signs = [values > 0]
        for _ in range(2):
            base = values.copy()
            synth.step()
            signs.append((values > base)[values != base])
        packed = np.packbits(np.concatenate(signs)).tobytes()
        assert len(zstandard.compress(packed, 19)) > 0.99 * len(packed)


class TestModel:
    @pytest.mark.parametrize("size", ["100kB", "1MB", "28MB", "50MB", "137MB", "2.8GB", "7GB"])
    def test_any_size_is_met_with_a_70b_models_mix_of_tensors(self, size: str) -> None:
        layout = model_layout(parse_size(size))
        assert 0.99 * parse_size(size) < layout.size_bytes <= parse_size(size)
        for part, share in {"mlp": 0.8, "self_attn": 0.17, "embed_tokens": 0.015}.items():
            size_bytes = sum(tensor.size_bytes for tensor in layout.tensors if part in tensor.name)
            assert size_bytes / layout.size_bytes == pytest.approx(share, rel=0.25)

    def test_a_large_model_has_all_eighty_layers(self) -> None:
        assert len(model_layout(parse_size("2GB")).tensors) == 80 * 9 + 3

    def test_tensors_are_views_of_the_data_in_layout_order(self) -> None:
        synth = Synth(MB, 0.03, seed=1)
        tensors = [synth.tensors[tensor.name] for tensor in synth.layout.tensors]
        synth.step()
        assert b"".join(tensor.tobytes() for tensor in tensors) == synth.data.tobytes()
        assert [t.shape for t in tensors] == [t.shape for t in synth.layout.tensors]

    @pytest.mark.parametrize("precision", Precision)
    def test_the_seed_alone_decides_the_versions(self, precision: Precision) -> None:
        def third_version(seed: int, threads: int) -> bytes:
            synth = Synth(4 * MB, 0.03, seed, threads, precision=precision, concentrated_every=2)
            synth.step()
            synth.step()
            return synth.data.tobytes()

        assert third_version(7, threads=1) == third_version(7, threads=5) != third_version(8, 1)

    @pytest.mark.parametrize(
        ("size_bytes", "changed", "seed"),
        [(100, 0.03, 1), (MB, 0, 1), (MB, 3, 1), (MB, float("nan"), 1), (MB, 0.03, -1)],
    )
    def test_impossible_requests_are_refused(
        self, size_bytes: int, changed: float, seed: int
    ) -> None:
        with pytest.raises(BadConfig):
            Synth(size_bytes, changed, seed)


def step_by_tensor(synth: Synth) -> dict[str, float]:
    """Takes a step, and returns the share of each tensor's elements that it changed."""
    bits = {name: t.view(f"u{t.itemsize}") for name, t in synth.tensors.items()}
    base = {name: tensor.copy() for name, tensor in bits.items()}
    share = synth.step()
    counts = {name: np.count_nonzero(bits[name] != base[name]) for name in bits}
    assert share == sum(counts.values()) / sum(tensor.size for tensor in bits.values())
    return {name: float(counts[name] / bits[name].size) for name in bits}


class TestPrecision:
    def test_by_default_norms_and_routers_are_fp32_and_change_throughout(self) -> None:
        synth = Synth(28 * MB, 0.03, seed=1, threads=2)
        shares = step_by_tensor(synth)
        fp32 = [t for t in synth.layout.tensors if t.dtype.name == "F32"]
        assert {t.name for t in fp32} == {n for n in shares if "norm" in n or "router" in n}
        assert 0.001 < sum(t.size_bytes for t in fp32) / synth.layout.size_bytes < 0.005
        assert min(shares[t.name] for t in fp32) > 0.95
        assert synth.step() == pytest.approx(0.031, rel=0.07)

    def test_each_block_of_fp8_is_scaled_to_fill_its_range(self) -> None:
        synth = Synth(8 * MB, 0.03, seed=1, threads=2, precision=Precision.FP8)
        name = "model.layers.0.mlp.up_proj.weight"
        codes, scales = synth.tensors[name].astype(np.float32), synth.tensors[f"{name}_scale_inv"]
        assert synth.tensors[name].dtype == ml_dtypes.float8_e4m3fn
        for row, column in np.ndindex(scales.shape):
            assert np.abs(codes[128 * row :, 128 * column :][:128, :128]).max() == 448
        assert 0.002 < (codes[:128, :128] * scales[0, 0]).std() < 0.03

    def test_fp8_changes_about_a_tenth_as_often_as_bf16(self) -> None:
        synth = Synth(28 * MB, 0.014, seed=1, threads=2, precision=Precision.FP8)
        shares = step_by_tensor(synth)
        fp8 = [shares[t.name] for t in synth.layout.tensors if t.dtype.name == "F8_E4M3"]
        assert 0.014 / 20 < np.mean(fp8) < 0.014 / 4


class TestUnevenSteps:
    def test_a_concentrated_step_puts_as_many_changes_in_a_few_neighbouring_tensors(self) -> None:
        synth = Synth(28 * MB, 0.03, seed=1, threads=2, concentrated_every=2)
        firsts = set()
        for _ in range(4):
            assert synth.step() == pytest.approx(0.031, rel=0.07)
            shares = step_by_tensor(synth)
            changed = [index for index, share in enumerate(shares.values()) if share]
            assert changed == list(range(changed[0], changed[-1] + 1))
            assert len(changed) < len(shares) / 15
            changes = sum(share * synth.tensors[name].size for name, share in shares.items())
            assert changes / (14 * MB) == pytest.approx(0.03, rel=0.3)
            firsts.add(changed[0])
        assert len(firsts) > 1

    def test_ordinary_steps_follow_a_dense_one(self) -> None:
        synth = Synth(4 * MB, 0.03, seed=1, threads=2, dense_every=3)
        shares = [synth.step() for _ in range(7)]
        assert shares == pytest.approx([0.03, 0.03, 0.8, 0.03, 0.03, 0.8, 0.03], rel=0.15)


class TestSizes:
    def test_decimal_and_binary_units_are_exact(self) -> None:
        sizes = {"2.8GB": 2_800_000_000, "50 mb": 50 * MB, "4GiB": 4 << 30, "1k": 1000, "12": 12}
        assert {text: parse_size(text) for text in sizes} == sizes

    @pytest.mark.parametrize("text", ["", "GB", "-1MB", "2,8GB", "3 apples", "1e9"])
    def test_anything_else_is_refused(self, text: str) -> None:
        with pytest.raises(BadConfig, match="not a size"):
            parse_size(text)


def run_synth(folder: Path, *options: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "weightrelay", "synth", str(folder), "--size", "1MB", *options]
    return subprocess.run(command, capture_output=True, text=True)


class TestCommand:
    @pytest.mark.parametrize("precision", Precision)
    def test_writes_each_version_as_a_safetensors_file(
        self, tmp_path: Path, precision: Precision
    ) -> None:
        folder = tmp_path / "new" / "run"
        options = "--versions 4 --changed 0.1 --seed 4 --concentrated-every 2 --dense-every 3"
        result = run_synth(folder, *options.split(), "--precision", precision)
        assert result.returncode == 0, result.stderr
        paths = sorted(folder.iterdir())
        assert [path.name for path in paths] == [f"v00{n}.safetensors" for n in range(4)]
        synth = Synth(MB, 0.1, 4, precision=precision, concentrated_every=2, dense_every=3)
        shares = []
        for path in paths:
            tensors = safetensors.deserialize(path.read_bytes())  # type: ignore[no-untyped-call]
            assert {name: (t["dtype"], t["shape"], t["data"]) for name, t in tensors} == {
                t.name: (t.dtype.name, list(t.shape), synth.tensors[t.name].tobytes())
                for t in synth.layout.tensors
            }
            shares.append(synth.step())
        if precision == BF16:  # The report leaves out other dtypes.
            assert report(folder)["changed"] == f"{shares[2]:.2%}"

    def test_never_mixes_two_runs_in_a_folder(self, tmp_path: Path) -> None:
        (tmp_path / "v007.safetensors").touch()
        result = run_synth(tmp_path, "--versions", "2")
        assert result.returncode != 0
        assert "v007.safetensors is from another run" in result.stderr
        assert len(list(tmp_path.iterdir())) == 1

    @pytest.mark.parametrize("option", [("--changed", "3"), ("--size", "big"), ("--size", "900TB")])
    def test_bad_input_gets_one_line_and_leaves_nothing(
        self, tmp_path: Path, option: tuple[str, str]
    ) -> None:
        result = run_synth(tmp_path / "run", *option)
        assert result.returncode != 0
        assert len(result.stderr.splitlines()) == 1
        assert not list(tmp_path.iterdir())
