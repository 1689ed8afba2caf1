"""Workers serve the FP8 that a BF16 trainer publishes, however it is sharded."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from ml_dtypes import bfloat16
from safetensors.numpy import save_file

from tests.cluster.kit import QUICK, assert_one_clear_line, cli, served_by
from tests.cluster.sharded import Sharded, sharded
from tests.cluster.test_checkpoints import fetched as fetched
from tests.conftest import Launch
from tests.faults import reference
from tests.publisher.fp8_reference import Array, quantized
from tests.publisher.test_fp8 import DOWN, matrix
from weightrelay import BadWeights, Publisher, Rows
from weightrelay.local.launcher import LocalCluster

REPLICATED, EXPERT = "model.layers.0.a.o_proj.weight", "model.layers.1.m.experts.0.w1.weight"
SHAPES = {DOWN: (300, 7168), REPLICATED: (200, 256), EXPERT: (256, 128), "head.weight": (99, 64)}


def model(step: int) -> dict[str, Array]:
    rng = np.random.default_rng(1)
    return {
        name: (matrix(*shape, float) + step * rng.normal(0, 1e-6, shape)).astype(bfloat16)
        for name, shape in SHAPES.items()
    }


def truth(step: int) -> list[reference.Tensor]:
    return reference.from_arrays(quantized(model(step), [DOWN, REPLICATED, EXPERT]))


def shard(step: int, rank: int, count: int) -> dict[str, Any]:
    whole = model(step)
    own: dict[str, Any] = {name: whole[name] for name in [REPLICATED, EXPERT][: 1 + (rank == 0)]}
    for name in (DOWN, "head.weight"):
        start, stop = (len(whole[name]) * it // count for it in (rank, rank + 1))
        own[name] = Rows(whole[name][start:stop], start=start, total=len(whole[name]))
    return own


def on_ranks(trainer: Sharded, step: int, call: Any, last_call: Any = None) -> list[Any]:
    """What each returned or raised."""
    count = len(trainer.publishers)
    calls = [*[call] * (count - 1), last_call or call]
    with ThreadPoolExecutor(count) as pool:
        outcomes = [
            pool.submit(calls[rank], publisher, shard(step, rank, count))
            for rank, publisher in enumerate(trainer.publishers)
        ]
    return [it.exception() or it.result() for it in outcomes]


def publish(local: LocalCluster, trainer: Sharded, step: int) -> Any:
    call = partial(Publisher.publish, step=step, quantize="fp8_block")
    [version] = set(on_ranks(trainer, step, call))
    assert version.hash == reference.hash_of(expected := truth(step))
    served = served_by(local, "us-worker-1", version.number)
    assert served == (version.number, b"".join(it.data.tobytes() for it in expected))
    return version


def test_any_number_of_ranks_resumes_with_a_delta_and_the_reference_s_hash(
    launch: Launch, fetched: Counter[str]
) -> None:
    local = launch(settings=QUICK)
    for step, count in [(1, 1), (3, 3), (5, 5)]:
        with sharded(local, count) as trainer:
            resume = partial(Publisher.resume, quantize="fp8_block")
            assert on_ranks(trainer, step - 1, resume) == [None] * count
            for version in (publish(local, trainer, it) for it in (step, step + 1)):
                assert version.number == 1 or version.size_bytes < version.raw_bytes / 50
    assert not fetched


def test_one_rank_s_mistake_is_raised_on_all_and_the_next_publish_works(launch: Launch) -> None:
    usual = partial(Publisher.publish, step=1, quantize="fp8_block")

    def diverged(publisher: Publisher, own: dict[str, Any]) -> None:
        own[DOWN].array[0, 0] = np.inf
        usual(publisher, own)

    with sharded(local := launch(settings=QUICK), 2) as trainer:
        for call, words in [
            (diverged, "a NaN or an infinity"),
            (partial(usual, quantize=None), "differ in quantize"),
            (partial(usual, quantize="int4"), "can't quantize"),
        ]:
            for error in on_ranks(trainer, 1, usual, call) + on_ranks(trainer, 1, call, usual):
                assert isinstance(error, BadWeights) and words in str(error)
        misspelt = partial(usual, quantize={"*.experts.0.w1": None, "*": "fp8_block"})
        for error in on_ranks(trainer, 1, misspelt):
            assert isinstance(error, BadWeights) and "'*.experts.0.w1' in quantize" in str(error)
        assert publish(local, trainer, 1).number == 1
        of_one_rank = partial(usual, step=2, quantize={EXPERT: "fp8_block", "*": "fp8_block"})
        assert [it.number for it in on_ranks(trainer, 2, of_one_rank)] == [2, 2]


def test_a_folder_gets_its_configuration_and_a_refusal_fences_nobody(
    launch: Launch, tmp_path: Path
) -> None:
    local, folder = launch(settings=QUICK), tmp_path / "bf16"
    folder.mkdir()
    (folder / "config.json").write_text("{}")
    save_file(weights := model(1), folder / "model.safetensors")
    command = ["publish", folder, "--config", local.config_path, "--quantize", "fp8_block"]
    expected = reference.hash_of(reference.from_arrays(quantized(weights, [DOWN, EXPERT])))
    assert expected in cli(*command, "--unquantized", "*o_proj*").stdout

    weights[DOWN][5, 5] = np.nan
    save_file(weights, folder / "model.safetensors")
    with Publisher(local.config_path) as publisher:
        assert_one_clear_line(cli(*command), "a NaN or an infinity")
        assert_one_clear_line(cli(*command, "--unquantized", "o_proj"), "fits no tensor")
        how = {"*o_proj*": None, "*": "fp8_block"}
        assert publisher.submit(model(2), quantize=how, begins_run=False).result().number == 2
    assert (
        cli("export", "--folder", "-o", tmp_path / "fp8", "--config", local.config_path).returncode
        == 0
    )
    claim = json.loads((tmp_path / "fp8/config.json").read_text())["quantization_config"]
    assert claim["ignored_layers"] == ["head", "lm_head", REPLICATED.removesuffix(".weight")]

    save_file(weights := model(3), folder / "model.safetensors")
    rounded = quantized(weights, [DOWN, EXPERT], form := "fp8_block_ue8m0")
    published = cli(*command[:-1], form, "--unquantized", "*o_proj*")
    assert reference.hash_of(reference.from_arrays(rounded)) in published.stdout
    cli("export", "--folder", "-o", tmp_path / form, "--config", local.config_path)
    marked = json.loads((tmp_path / form / "config.json").read_text())["quantization_config"]
    assert marked == claim | {"scale_fmt": "ue8m0"}


def test_files_that_are_kept_claim_fp8_only_while_the_weights_are(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(settings=QUICK)
    with Publisher(local.config_path) as publisher:
        publisher.publish(model(1), files={"config.json": b'{"a": 1}'})
        of_fp8 = {"a", "quantization_config", "transformers_weights"}  # It has short blocks.
        for how, keys in [("fp8_block", of_fp8), (None, {"a"})]:
            publisher.publish(model(1), quantize=how, new_layout=True, keep_files=True)
            folder = tmp_path / str(how)
            cli("export", "--folder", "-o", folder, "--config", local.config_path)
            assert set(json.loads((folder / "config.json").read_text())) == keys
