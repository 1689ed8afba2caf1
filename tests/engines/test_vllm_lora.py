"""LoRA on real vLLM, against the live PEFT model."""

import asyncio
import contextlib
import copy
import json
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest
from safetensors.torch import load_file

from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.adapters import (
    base_model,
    error_across,
    error_of,
    logprobs_of,
    rollout,
    train,
    version_of,
    with_lora,
)
from tests.engines.contract import MODEL, Driver, Subject
from tests.engines.rot import assert_rot_is_found
from weightrelay.engines.vllm.adapter import model_for, write
from weightrelay.engines.vllm.attached import AttachedVllm
from weightrelay.engines.vllm.engine import VllmEngine
from weightrelay.engines.vllm.fitness import Model
from weightrelay.engines.vllm.self_check import SelfCheck
from weightrelay.engines.vllm.server import Options
from weightrelay.errors import BadConfig, BadWeights
from weightrelay.weights.adapter import ADAPTER_FILE, PREFIX, Adapter
from weightrelay.worker.engine import Setup


@contextlib.contextmanager
def serving(folder: Path, *arguments: str, **more: Any) -> Iterator[Driver]:
    setup = Setup(
        "worker", MODEL, kit.options("--enforce-eager", *arguments) | more, folder / "data"
    )
    with asyncio.Runner() as runner:
        subject = Subject(lambda: VllmEngine(setup), (folder, folder), models.greedy)
        driver = Driver(subject, runner, folder)
        try:
            yield driver
        finally:
            driver.run(driver.engine.close())


def llama(seed: int = 1) -> Any:
    return base_model("llama", seed, attention_bias=True)


def misplace(tensors: dict[str, Any]) -> None:
    for name in [it for it in tensors if "layers.1.mlp.up_proj.lora_" in it]:
        tensors[name.replace("layers.1", "layers.7")] = tensors.pop(name)


class TestApart:
    @pytest.fixture(scope="class")
    @classmethod
    def driver(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Driver]:
        with serving(
            tmp_path_factory.mktemp("vllm"), "--dtype=float32", "--block-size=32"
        ) as driver:
            yield driver

    @pytest.mark.parametrize(
        "options",
        [
            {},
            {"use_rslora": True, "rank_pattern": {"k_proj": 2}, "alpha_pattern": {"up_proj": 3}},
            {"target_modules": ["v_proj", "up_proj"], "modules_to_save": ["norm"], "bias": "all"},
            {"target_modules": ["embed_tokens", "lm_head"]},
        ],
        ids=["all-linear", "patterns", "trained base", "embeddings"],
    )
    def test_each_step_has_the_trainers_logprobs(
        self, driver: Driver, tmp_path: Path, options: dict[str, Any]
    ) -> None:
        """The prompt fills a block of the prefix cache."""
        model = with_lora(llama(), **options)
        for step in range(2):
            load = driver.load(version_of(train(model, 0.01), tmp_path / str(step)))
            assert error_of(driver, load, model) < 1e-3
            assert {it["model"] for it in driver.ask(load)} == {MODEL}

    def test_a_small_update_arrives(self, driver: Driver, tmp_path: Path) -> None:
        earlier = copy.deepcopy(model := with_lora(llama()))
        version = version_of(train(model, 1e-4), tmp_path / "m", "bfloat16")
        tokens, served = rollout(driver, driver.load(version))
        before, after = logprobs_of(earlier, tokens), logprobs_of(model, tokens)
        assert (served - after).norm() < 0.05 * (after - before).norm()

    def test_a_rollout_goes_on_with_the_next_adapter(self, driver: Driver, tmp_path: Path) -> None:
        later = train(copy.deepcopy(model := with_lora(llama())), 0.01)
        versions = {version_of(it, tmp_path / str(at)): it for at, it in enumerate([model, later])}
        assert error_across(driver, versions, {}) < 1e-3

    def test_an_unchanged_base_is_not_read_again(self, driver: Driver, tmp_path: Path) -> None:
        driver.load(version_of(model := with_lora(llama()), tmp_path / "0"))
        load = driver.offer(version_of(train(model, 0.01), tmp_path / "1"))
        load.path.unlink()  # The ranks read the base from there.
        driver.run(driver.engine.load(load))
        assert error_of(driver, load, model) < 1e-3

    def test_a_copy_of_damaged_memory_is_not_kept(self, driver: Driver, tmp_path: Path) -> None:
        version = version_of(model := with_lora(llama(2)), tmp_path / "m")
        rotten = driver.offer(version)
        with rotten.path.open("r+b") as file:
            file.seek(rotten.layout.starts_bytes["model.norm.weight"] - len(rotten.data), 2)
            file.write(bytes(512))
        driver.run(driver.engine.load(rotten))
        assert error_of(driver, rotten, model) > 0.01
        assert error_of(driver, driver.load(version), model) < 1e-3

    def test_nor_is_one_that_rots_in_the_engine(self, driver: Driver, tmp_path: Path) -> None:
        version = version_of(model := with_lora(llama(3)), tmp_path / "m")
        load = driver.load(version)
        assert_rot_is_found(driver, load, kit.processes_under(os.getpid())["rank"].pid)
        assert error_of(driver, driver.load(version), model) < 1e-3

    def test_a_scale_rounds_no_factor_of_16_bits(self, driver: Driver, tmp_path: Path) -> None:
        trained = with_lora(llama(), 255 / 8192, lora_alpha=12, target_modules=["q_proj"])
        for parameter in trained.parameters():
            parameter.data = parameter.data.bfloat16()
        load = driver.offer(version_of(trained, tmp_path / "m"))
        adapter = Adapter.of(load.layout, load.data)
        assert adapter
        write(adapter, model_for(adapter, Model.of(load, Options()), None), tmp_path / "given")

        def update_in(path: Path) -> Any:
            layer, factors = f"{PREFIX}model.layers.0.self_attn.q_proj", load_file(path)
            a, b = (factors[f"{layer}.lora_{it}.weight"].double() for it in "AB")
            return b @ a

        assert update_in(tmp_path / "given" / ADAPTER_FILE).allclose(3 * update_in(load.path))

    def test_factors_that_it_would_skip_are_refused(self, driver: Driver, tmp_path: Path) -> None:
        whole = version_of(model := with_lora(llama()), tmp_path / "m")
        with pytest.raises(BadWeights, match=r"no LoRA on model\.layers\.7"):
            driver.load(models.edited(whole, tmp_path / "odd", misplace))
        assert error_of(driver, driver.load(whole), model) < 1e-3

    @pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a load shows it")
    def test_factors_with_no_place_are_told_before_a_load(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        driver.load(whole := version_of(with_lora(llama()), tmp_path / "m"))
        load = driver.offer(models.edited(whole, tmp_path / "odd", misplace))
        with pytest.raises(BadWeights):
            driver.run(driver.engine.check(load))  # type: ignore[attr-defined]

    def test_dora_is_refused_before_a_load(self, driver: Driver, tmp_path: Path) -> None:
        load = driver.offer(version_of(with_lora(llama(), use_dora=True), tmp_path / "m"))
        with pytest.raises(BadWeights, match="use_dora"):
            driver.run(driver.engine.check(load))  # type: ignore[attr-defined]

    def test_a_model_that_vllm_lacks_is_refused_before_a_load(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        driver.load(version := version_of(with_lora(llama()), tmp_path / "m"))
        config = json.loads((path := version / "config.json").read_text())
        path.write_text(json.dumps(config | {"architectures": ["Unheard"], "model_type": "new"}))
        with pytest.raises(BadConfig, match="can't start on its files"):
            driver.run(driver.engine.check(driver.offer(version)))  # type: ignore[attr-defined]

    def test_one_that_cannot_be_added_is_refused_before_a_load(
        self, driver: Driver, tmp_path: Path
    ) -> None:
        model = with_lora(base_model(tie_word_embeddings=True), target_modules=["embed_tokens"])
        load = driver.offer(version_of(model, tmp_path / "m"))
        adapter = Adapter.of(load.layout, load.data)
        assert adapter
        with pytest.raises(BadWeights, match="tied or quantized"):
            model_for(adapter, Model.of(load, Options()), "no kernel")

    def test_room_is_made_for_its_rank(self, driver: Driver, tmp_path: Path) -> None:
        load = driver.offer(version_of(with_lora(llama(), r=16), tmp_path / "m"))
        adapter = Adapter.of(load.layout, load.data)
        assert adapter
        for dtype, room in ("float32", "16"), ("bfloat16", "64"):
            model = Model({}, {}, adapter.base, dtype, is_dtype_given=True)
            assert model_for(adapter, model, None).arguments[-1] == room
        with pytest.raises(BadConfig, match="no kernel, and adding"):
            model_for(adapter, model, "no kernel")


def test_where_vllm_has_no_lora_it_is_added_in_fp32(tmp_path: Path) -> None:
    model = with_lora(base_model("qwen3_moe"))
    with serving(tmp_path) as driver:
        for step in range(2):
            load = driver.load(version_of(train(model, 0.01), tmp_path / str(step), "bfloat16"))
            assert error_of(driver, load, model) < 1e-3
        with model.disable_adapter():
            assert error_of(driver, driver.load(version_of(model, tmp_path / "bare")), model) < 1e-3


def test_so_it_is_where_vllm_turns_out_to_have_no_place_for_it(tmp_path: Path) -> None:
    model = with_lora(base_model("glm4", pad_token_id=0))
    with serving(tmp_path) as driver:
        load = driver.load(version_of(model, tmp_path / "m", "bfloat16"))
        assert error_of(driver, load, model) < 1e-3


def test_factors_follow_the_rows_that_vllm_reorders(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A GPU serves Llama 4 apart. So can a CPU, if it is told to and no layer has experts."""
    monkeypatch.setattr("weightrelay.engines.vllm.engine.ask_vllm", AsyncMock(return_value=None))
    sizes = {"num_local_experts": 2, "interleave_moe_layer_step": 9, "intermediate_size_mlp": 64}
    model = with_lora(base_model("llama4_text", **sizes), size=0.1)
    monkeypatch.setattr(SelfCheck, "is_due", AsyncMock(return_value=False))  # It costs a start.
    with serving(tmp_path, self_check=True) as driver:
        assert error_of(driver, driver.load(version_of(model, tmp_path / "m")), model) < 1e-3
    assert (tmp_path / "data/vllm/server.log").read_text().count("startup complete") == 1
    assert len(list((tmp_path / "data/vllm/verdicts").iterdir())) == 2  # the base, and the adapter


def test_factors_that_vllm_computes_otherwise_are_found_with_no_list(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As if nobody knew of Llama 4's rows. A first adapter, whose B is zero, shows nothing."""
    package = "weightrelay.engines.vllm"
    monkeypatch.setattr(f"{package}.engine.ask_vllm", AsyncMock(return_value=None))
    monkeypatch.setattr(f"{package}.adapter._in_vllms_order", lambda adapter, _: adapter)
    monkeypatch.setattr(SelfCheck, "is_due", AsyncMock(return_value=False))
    sizes = {"num_local_experts": 2, "interleave_moe_layer_step": 9, "intermediate_size_mlp": 64}
    model = with_lora(base_model("llama4_text", **sizes), size=0)
    with serving(tmp_path, self_check=True) as driver:
        driver.load(version_of(model, tmp_path / "0"))
        load = driver.load(version_of(train(model, 0.1), tmp_path / "1"))
        assert error_of(driver, load, model) < 1e-3


def test_a_users_server_keeps_nothing_of_an_adapter_that_has_gone(tmp_path: Path) -> None:
    base = models.save(llama(), tmp_path / "base")
    model = with_lora(llama(), 0.05, target_modules=["q_proj", "embed_tokens", "lm_head"])
    adapted = version_of(model, tmp_path / "adapted")
    (adapted / "config.json").write_bytes((base / "config.json").read_bytes())
    shutil.copy(base / "generation_config.json", adapted)
    arguments = "--dtype=float32", "--enable-lora"
    with kit.UsersServer(base, *arguments) as server, asyncio.Runner() as runner:
        server.wait()
        setup = Setup("worker", MODEL, server.options | {"self_check": False}, tmp_path / "data")
        subject = Subject(lambda: AttachedVllm(setup), (base, base), models.greedy)
        driver = Driver(subject, runner, tmp_path)
        try:
            for version, truth in (adapted, model), (base, llama()), (adapted, model):
                assert error_of(driver, driver.load(version), truth) < 1e-3
        finally:
            driver.run(driver.engine.close())


def test_a_gated_delta_net_takes_factors_for_only_some_of_its_projections(tmp_path: Path) -> None:
    """vLLM's Qwen3.5 needs torchvision, so only the layer that places its factors is asked."""
    from vllm.lora.layers import MergedColumnParallelLinearWithLoRA as Joined

    sizes = {"linear_num_key_heads": 2, "linear_num_value_heads": 4}
    base = base_model("qwen3_5_text", layer_types=["linear_attention", "full_attention"], **sizes)
    version = version_of(with_lora(base, target_modules=["in_proj_z"]), tmp_path / "m")
    with serving(tmp_path) as driver:
        load = driver.offer(version)
    adapter = Adapter.of(load.layout, load.data)
    assert adapter is not None
    write(adapter, model_for(adapter, Model.of(load, Options()), None), tmp_path / "given")
    given = load_file(tmp_path / "given" / ADAPTER_FILE)
    layers = [f"{PREFIX}model.layers.0.linear_attn.in_proj_{it}" for it in ("qkv", "z")]
    a, b = ([given.get(f"{it}.lora_{half}.weight") for it in layers] for half in "AB")
    _, placed = Joined.expand_packed_lora(Mock(n_slices=4, output_sizes=[256, 256, 512, 512]), a, b)
    assert [bool(it.any()) for it in placed] == [False, False, False, True]
