import subprocess
import sys

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import weightrelay
from tests.publisher.reading import published, read
from weightrelay.errors import BadWeights
from weightrelay.publisher.extents import Extents
from weightrelay.publisher.tensors import Arrays
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import Layout, Tensor


@given(st.lists(st.integers(1, 5), min_size=1, max_size=4), st.data())
def test_any_run_of_an_array_is_read_whatever_its_strides(
    shape: list[int], data: st.DataObject
) -> None:
    array = np.arange(np.prod(shape), dtype=np.int32).reshape(shape)
    array = array.transpose(data.draw(st.permutations(range(len(shape)))))[::-1]
    start = data.draw(st.integers(0, array.size - 1))
    count = data.draw(st.integers(1, array.size - start))
    layout = Layout([Tensor("w", DTYPES["I32"], array.shape)])
    run = Extents(layout, *np.array([[0], [4 * start], [4 * count]]))
    assert read(Arrays({"w": array}), run) == array.reshape(-1)[start:][:count].tobytes()


def test_only_wide_floats_are_cast_and_the_first_pattern_counts() -> None:
    ones = np.ones(3, np.float32)
    arrays = {
        "a.weight": ones,
        "a.router.weight": ones,
        "ids": ones.astype(np.int64),
        "flag": np.True_,
    }
    arrays["quantised"] = ones.astype(ml_dtypes.float8_e4m3fn)
    dtypes = published(arrays, {"*.router.*": None, "*": ml_dtypes.bfloat16})
    assert {name: it[0] for name, it in dtypes.items()} == {
        "a.weight": "bfloat16",
        "a.router.weight": "float32",
        "ids": "int64",
        "flag": "bool",
        "quantised": "float8_e4m3fn",
    }
    assert dtypes["a.weight"][2] == b"\x80\x3f" * 3


@pytest.mark.parametrize(
    ("weight", "dtype", "scale"),
    [
        ("a.weight", ml_dtypes.float8_e4m3fn, "a.weight_scale_inv"),
        ("a.weight", ml_dtypes.float8_e5m2, "a.factor"),
        ("weight", ml_dtypes.float8_e4m3fn, "factor"),
        ("w", ml_dtypes.float8_e4m3fn, "w_factor"),
        ("a.weight", ml_dtypes.float8_e4m3fn, "elsewhere.Scales.0"),
        ("a.weight", np.int8, "a.SCB"),
        ("a.weight", np.uint8, "a.weight.quant_map"),
        ("a.qweight", np.int32, "a.scales"),
        ("a.experts_blocks", np.uint8, "a.experts_scales"),
        ("a.weight", np.int8, "quant_params.a.step"),
        ("a.codes", np.int16, "a.codebooks"),
        ("a.indices", np.int32, "a.centroids.weight"),
        ("a.weight", ml_dtypes.bfloat16, "attention.k_scale"),  # of a quantised cache
    ],
)
def test_a_quantised_models_scales_go_as_they_are(weight: str, dtype: type, scale: str) -> None:
    exact = np.array([0.1, 0.3], np.float32)
    arrays = {weight: np.ones(2, dtype), scale: exact, "a.bias": exact, "norm.weight": exact}
    for wanted in ("bfloat16", {"a.*": "bfloat16", "*": "bfloat16"}):
        got = published(arrays, wanted)
        assert got[scale] == ("float32", (2,), exact.tobytes())
        assert got["a.bias"][0] == got["norm.weight"][0] == "bfloat16"
    assert published(arrays, {"*": "float16", scale: "bfloat16"})[scale][0] == "bfloat16"


def test_a_model_that_is_not_quantised_has_no_scales() -> None:
    arrays = {"norm.scale": np.ones(2, np.float32), "norm.num_batches_tracked": np.int64(1)}
    arrays |= {"position_ids": np.ones((1, 9), np.int64), "tokens_per_expert": np.ones(9, np.int64)}
    assert published(arrays, "bfloat16")["norm.scale"][0] == "bfloat16"


def test_in_a_quantised_model_other_tensors_are_cast_by_name() -> None:
    arrays = {"a.Qidxs": np.ones((2, 2), np.int64), "b.gate_up_proj": np.ones(2, np.float32)}
    for pattern, dtype in ("*", "float32"), ("*.gate_up_proj", "bfloat16"):
        assert published(arrays, {pattern: "bfloat16"})["b.gate_up_proj"][0] == dtype


@pytest.mark.parametrize("dtype", ["bf16", np.int8, "float8_e4m3fn"])
def test_a_cast_that_would_ruin_the_weights_is_refused(dtype: object) -> None:
    with pytest.raises(BadWeights, match=r"can't cast.*bfloat16"):
        published({"w": np.ones(3)}, dtype)


def test_the_core_imports_and_casts_without_torch() -> None:
    script = """
import importlib, importlib.metadata, pkgutil, sys
import numpy, weightrelay

class Absent:
    def find_spec(self, name, *_):
        assert name not in ("torch", "transformers", "peft", "verl", "vllm"), name

sys.meta_path.insert(0, Absent())
packages = "engines.", "integrations.", "trainers.", "publisher.torch.", "__main__"
optional = tuple(f"weightrelay.{name}" for name in packages)
for module in pkgutil.walk_packages(weightrelay.__path__, "weightrelay."):
    if not module.name.startswith(optional):
        importlib.import_module(module.name)
assert weightrelay.publisher.arguments.plan_tensors({"w": numpy.ones(3)}, "bfloat16")().holdings
needs = importlib.metadata.requires("weightrelay")
assert not [it for it in needs if "torch" in it and "extra" not in it]
"""
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("name", ["BadConfig", "BadLog", "BadWeights", "NoSpace"])
def test_the_errors_that_a_trainer_may_meet_are_in_the_package(name: str) -> None:
    assert getattr(weightrelay, name) is getattr(weightrelay.errors, name)


def test_a_tensor_cannot_pass_for_a_small_file() -> None:
    with pytest.raises(BadWeights, match="reserved for files"):
        published({"__file__/config.json": np.zeros(3, np.uint8)})
