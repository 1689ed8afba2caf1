"""LoRA from the publisher to the transformers engine, against the live PEFT model."""

import asyncio
import copy
import json
import subprocess
import sys
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import openai
import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file

import weightrelay
from tests.cluster.kit import openai_options
from tests.conftest import Launch
from tests.engines import training
from tests.engines.adapters import (
    PROMPT,
    SEVEN,
    base_model,
    error_of,
    logprobs_of,
    rollout,
    train,
    version_of,
    with_lora,
)
from tests.engines.contract import Driver
from tests.engines.models import edited, save
from tests.engines.test_transformers import model_in, subject_of
from tests.engines.training import with_parameters_in
from tests.publisher.reading import bits_of, published
from weightrelay.config import EngineSettings
from weightrelay.engines.factors import in_dtype
from weightrelay.errors import BadConfig, BadWeights
from weightrelay.files.deltafile import hash_files
from weightrelay.storage.export import export
from weightrelay.trainers.callback import PublishCallback
from weightrelay.weights.adapter import CONFIG_TENSOR, PREFIX, Adapter, is_adapter

Start = Callable[..., Driver]
Q_PROJ = f"{PREFIX}model.layers.0.self_attn.q_proj"


def two_adapters(kind: str, **options: Any) -> Any:
    model = with_lora(base_model(kind), **options)
    with warnings.catch_warnings(action="ignore"):
        model.add_adapter("second", peft.LoraConfig(r=2, lora_alpha=7, **options))
    model.base_model.set_adapter(["default", "second"])
    return train(model.eval(), 0.02)


def rescaled() -> Any:
    model = with_lora(base_model())
    model.model.model.layers[1].mlp.up_proj.set_scale("default", 3.0)
    return model


def tied() -> Any:
    return base_model("llama", tie_word_embeddings=True)


EXPERTS = ["mlp.experts.gate_up_proj", "mlp.experts.down_proj"]
PATTERNS: dict[str, Any] = {
    "rank_pattern": {"k_proj": 2},
    "alpha_pattern": {r"layers\.1\.mlp\.up_proj": 3},
}
PLAIN: dict[str, Callable[[], Any]] = {
    "all-linear": lambda: with_lora(base_model()),
    "patterns": lambda: with_lora(base_model(), use_rslora=True, **PATTERNS),
    "rescaled": rescaled,
    "pissa": lambda: with_lora(base_model(), init_lora_weights="pissa", target_modules=["k_proj"]),
    "two": lambda: two_adapters("qwen2", target_modules=["q_proj", "down_proj"]),
    "gpt2": lambda: with_lora(base_model("gpt2")),
    "falcon": lambda: with_lora(base_model("falcon")),
    "renamed head": lambda: with_lora(base_model("gpt_neox"), target_modules=["lm_head"]),
    "experts": lambda: with_lora(base_model("qwen3_moe"), target_modules=SEVEN),
    "router": lambda: with_lora(base_model("qwen3_moe")),
    "mixtral": lambda: with_lora(base_model("mixtral")),
    "transposed experts": lambda: with_lora(base_model("gpt_oss"), target_parameters=EXPERTS),
    "two on experts": lambda: two_adapters("qwen3_moe", target_modules=SEVEN),
    "tied head": lambda: with_lora(tied(), target_modules=["lm_head"]),
    "tied embedding": lambda: with_lora(tied(), target_modules=["embed_tokens"]),
    "saved head": lambda: with_lora(tied(), modules_to_save=["lm_head", "norm"]),
    "biases": lambda: with_lora(base_model(), bias="all"),
    "tokens": lambda: with_lora(tied(), trainable_token_indices=[41, 60]),
}
ONLY_APART: dict[str, Callable[[], Any]] = {
    "dora": lambda: with_lora(base_model(), use_dora=True),
    "lora_bias": lambda: with_lora(base_model(), lora_bias=True, target_modules=["q_proj"]),
}


@pytest.fixture
def start(tmp_path: Path) -> Iterator[Start]:
    drivers: list[Driver] = []
    with asyncio.Runner() as runner:

        def start_one(**options: Any) -> Driver:
            subject = subject_of(tmp_path, tmp_path, **options)
            drivers.append(Driver(subject, runner, tmp_path / "shm"))
            return drivers[-1]

        yield start_one
        for driver in drivers:
            driver.run(driver.engine.close())


@pytest.mark.parametrize("case", PLAIN | ONLY_APART)
def test_each_step_is_served_with_the_trainers_logprobs(
    start: Start, tmp_path: Path, case: str
) -> None:
    model, driver = (PLAIN | ONLY_APART)[case](), start()
    for step in range(2):
        load = driver.load(version_of(train(model, 0.01), tmp_path / str(step)))
        assert CONFIG_TENSOR in load.layout.starts_bytes
        assert error_of(driver, load, model) < 1e-4
        load.data[:] = b"\xff" * len(load.data)  # Whatever still reads it gets NaNs.


@pytest.mark.parametrize("case", PLAIN)
def test_it_is_merged_on_request_without_touching_the_model(
    start: Start, tmp_path: Path, case: str
) -> None:
    model, driver = PLAIN[case](), start()
    before = bits_of(model.state_dict())
    load = driver.load(version_of(model, tmp_path / "merged", merge_lora=True))
    assert bits_of(model.state_dict()) == before
    assert not any(map(is_adapter, load.layout.starts_bytes))
    assert error_of(driver, load, model) < 1e-4


@pytest.mark.parametrize("case", ONLY_APART)
def test_what_is_no_sum_is_not_merged(case: str) -> None:
    with pytest.raises(BadWeights, match="leave out merge_lora"):
        published(ONLY_APART[case](), merge_lora=True)


def test_a_weight_of_many_chunks_is_merged_as_peft_would() -> None:
    layers = torch.nn.Linear(700, 900), torch.nn.Conv2d(300, 200, 3), torch.nn.Embedding(900, 700)
    model = with_lora(torch.nn.Sequential(*layers), target_modules=["0", "1", "2"])
    merged = published(model, merge_lora=True)
    for name, expected in model.merge_and_unload().state_dict().items():
        found = torch.frombuffer(bytearray(merged[name][2]), dtype=torch.float32)
        torch.testing.assert_close(found.view(expected.shape), expected, atol=1e-6, rtol=0)


@pytest.mark.parametrize(("kind", "dtype"), [("qwen2", "float32"), ("qwen3_moe", None)])
def test_a_small_update_arrives_over_a_bf16_base(
    start: Start, tmp_path: Path, kind: str, dtype: str | None
) -> None:
    """The adapter has been trained before, so rounding it would blur the update too."""
    model = with_lora(base_model(kind), target_modules=["gate_proj", "up_proj", "down_proj"])
    driver, earlier = start(dtype=dtype), copy.deepcopy(model)
    version = version_of(train(model, 1e-4), tmp_path / "m", "bfloat16")
    tokens, served = rollout(driver, driver.load(version))
    before, after = logprobs_of(earlier, tokens), logprobs_of(model, tokens)
    assert (served - after).norm() < 0.05 * (after - before).norm()


def test_experts_are_not_served_more_coarsely_than_they_were_trained(
    start: Start, tmp_path: Path
) -> None:
    version = version_of(PLAIN["experts"](), tmp_path / "m", "bfloat16")
    with pytest.raises(BadConfig, match="round that away"):
        start(dtype="bfloat16").load(version)


def test_fp32_factors_over_a_bf16_base_stay_as_they_are(start: Start, tmp_path: Path) -> None:
    model, driver = with_lora(with_parameters_in(torch.bfloat16, base_model())), start()
    driver.load(version_of(model, tmp_path / "m"))
    assert bits_of(model_in(driver).state_dict()) == bits_of(model.model.state_dict())


def test_a_base_is_kept_only_while_it_is_the_same(start: Start, tmp_path: Path) -> None:
    """transformers joins the experts, so the model has a copy of those."""
    model, driver, built = PLAIN["experts"](), start(), []
    for step in range(3):
        if step == 2:
            model.model.model.layers[0].mlp.experts.get_base_layer().down_proj.data *= 2
        load = driver.load(version_of(train(model, 0.01), tmp_path / str(step)))
        assert error_of(driver, load, model) < 1e-4
        built.append(model_in(driver))
    assert built[0] is built[1] is not built[2]


def test_a_copy_of_damaged_memory_is_not_kept(start: Start, tmp_path: Path) -> None:
    model, driver = PLAIN["experts"](), start()
    rotten = driver.offer(version := version_of(model, tmp_path / "m"))
    with rotten.path.open("r+b") as file:
        for tensor in (it for it in rotten.layout.tensors if ".experts.0.up_proj" in it.name):
            file.seek(rotten.layout.starts_bytes[tensor.name] - len(rotten.data), 2)
            file.write(bytes(tensor.size_bytes))
    driver.run(driver.engine.load(rotten))
    assert error_of(driver, rotten, model) > 1e-3
    assert error_of(driver, driver.load(version), model) < 1e-4


def test_an_adapter_may_come_change_and_go(start: Start, tmp_path: Path) -> None:
    model, driver = with_lora(base_model()), start()
    with model.disable_adapter():
        assert published(model) == published(base_model())
        bare = version_of(model, tmp_path / "bare")
    others = with_lora(base_model(), lora_alpha=16), with_lora(base_model(), r=2)
    assert error_of(driver, driver.load(bare), base_model()) < 1e-4
    for at, each in enumerate((model, *others)):
        assert error_of(driver, driver.load(version_of(each, tmp_path / str(at))), each) < 1e-4
    model.merge_adapter()
    assert error_of(driver, driver.load(version_of(model, tmp_path / "in")), model) < 1e-4
    assert error_of(driver, driver.load(bare), base_model()) < 1e-4


@pytest.mark.parametrize(
    ("edit", "complaint"),
    [
        (lambda t: t.pop(CONFIG_TENSOR), "no adapter's configuration"),
        (lambda t: t.pop(f"{Q_PROJ}.lora_B.weight"), "lacks"),
        (lambda t: t.update({f"{Q_PROJ}.lora_A.weight": torch.ones(3, 3)}), "wrong shape"),
        (lambda t: t.update({f"{Q_PROJ}2.lora_A.weight": torch.ones(3, 3)}), "no place"),
    ],
)
def test_an_adapter_that_does_not_fit_is_refused(
    start: Start, tmp_path: Path, edit: Any, complaint: str
) -> None:
    whole = version_of(with_lora(base_model()), tmp_path / "whole")
    unfit, driver = edited(whole, tmp_path / "unfit", edit), start()
    with pytest.raises(BadWeights, match=complaint):
        driver.load(unfit)
    driver.load(whole)
    with pytest.raises(BadWeights, match=complaint):
        driver.run(driver.engine.check(driver.offer(unfit)))  # type: ignore[attr-defined]
    assert not driver.engine.maps_buffer  # Only then does the worker skip it, and serve on.


def test_an_adapter_is_cast_only_by_name() -> None:
    model, name = with_lora(base_model()), f"{Q_PROJ}.lora_B.weight"
    assert published(model, "bfloat16")[name][0] == "float32"
    assert published(model, {"*lora_*": "bfloat16"})[name][0] == "bfloat16"


def test_mixed_precision_rounds_no_update_of_dora(launch: Launch, tmp_path: Path) -> None:
    local, model = launch(), training.with_lora(training.tiny_model(), use_dora=True)
    callback = PublishCallback(local.config_path)
    training.make_trainer(model, tmp_path, [callback], max_steps=1, bf16=True).train()
    local.wait_for_version(callback.wait().number)
    with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
        served = bits_of(load_file(weights.path))
    assert bits_of(peft.get_peft_model_state_dict(model)).items() < served.items()
    assert served["model.embed_tokens.weight"][0] == "bfloat16"


@pytest.mark.parametrize("case", ["patterns", "router"])
def test_factors_in_16_bits_keep_what_rounding_would_take(
    start: Start, tmp_path: Path, case: str
) -> None:
    model, driver = PLAIN[case](), start()
    load = driver.offer(version_of(model, tmp_path / "m"))
    adapter, folder = Adapter.of(load.layout, load.data), tmp_path / "narrow"
    assert adapter
    folder.mkdir()
    in_dtype("bfloat16", adapter).write(folder)
    expected = logprobs_of(model, PROMPT)
    with warnings.catch_warnings(action="ignore"):  # PEFT doesn't know one setting.
        narrow = peft.PeftModel.from_pretrained(model.unload(), folder)
    assert (logprobs_of(narrow, PROMPT) - expected).abs().max() < 1e-4


def test_a_quantised_base_goes_out_as_it_is() -> None:
    model = with_lora(torch.nn.Sequential(torch.nn.Linear(8, 8)), target_modules=["0"])
    model.model[0].base_layer.to(torch.float8_e4m3fn)
    assert published(model)["0.weight"][0] == "float8_e4m3fn"
    with pytest.raises(BadWeights, match="quantised weight"):
        published(model, merge_lora=True)


def test_a_variant_that_computes_otherwise_is_refused() -> None:
    with pytest.raises(BadWeights, match="ALora"):
        published(with_lora(base_model(), alora_invocation_tokens=[41], task_type="CAUSAL_LM"))


def assert_loads_as(folder: Path, model: Any) -> None:
    with warnings.catch_warnings(action="ignore"):  # PEFT doesn't know one setting.
        loaded = transformers.AutoModelForCausalLM.from_pretrained(folder)
    torch.testing.assert_close(logprobs_of(loaded, PROMPT), logprobs_of(model, PROMPT))


def test_from_the_trainer_to_a_client_and_a_folder(launch: Launch, tmp_path: Path) -> None:
    local = launch(engine=EngineSettings("transformers", options={"threads": 1}))
    model, files = PLAIN["router"](), save(base_model("qwen3_moe"), tmp_path / "start")

    def command(*words: object) -> None:
        words = (sys.executable, "-m", "weightrelay", *words, "--config", local.config_path)
        subprocess.run(list(map(str, words)), check=True)

    with (
        weightrelay.Publisher(local.config_path) as publisher,
        openai.OpenAI(**openai_options(local, "us-worker-1")) as client,
    ):
        for step in range(2):
            version = publisher.publish(train(model, 0.01), step=step, files=files)
            local.wait_for_version(version.number, timeout_s=300)
            extra = {"return_token_ids": True, "min_weights_version": version.number}
            reply = client.completions.create(
                model="policy", prompt=PROMPT, max_tokens=8, logprobs=0, extra_body=extra
            )
            [choice] = reply.model_dump()["choices"]
            expected = logprobs_of(model, choice["token_ids"]).tolist()
            assert choice["logprobs"]["token_logprobs"] == pytest.approx(expected, abs=1e-4)
        with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
            assert_loads_as(weights.folder, model)
        command("export", "--folder", "-o", folder := tmp_path / "exported")
        with model.disable_adapter(), pytest.raises(BadWeights, match="neither disabled"):
            publisher.publish(model)
        with pytest.raises(BadWeights, match="new_layout"):
            publisher.publish(model, merge_lora=True)
        publisher.publish(model, merge_lora=True, new_layout=True, keep_files=True)
        command("export", "--folder", "-o", tmp_path / "merged")
    assert not list((tmp_path / "merged").glob("adapter*"))
    for each in (folder, tmp_path / "merged"):
        assert_loads_as(each, model)
    command("publish", folder, "--new-layout")
    local.wait_for_version(4, timeout_s=300)
    assert local.status("us-worker-1")["hash"] == version.hash
    assert json.loads((folder / "adapter_config.json").read_bytes())["r"] == 4


def exported(launch: Launch, model: Any, files: Path) -> tuple[Path, Path, str]:
    """The cluster's configuration, the folder, and the version's hash."""
    local, folder = launch(), files.with_name("exported")
    with weightrelay.Publisher(local.config_path) as publisher:
        version = publisher.publish(model, files=files)
    asyncio.run(export(local.cluster, None, folder, as_folder=True))
    local.wait_for_version(version.number)
    return local.config_path, folder, version.hash


def test_transformers_loads_dora_s_magnitudes_from_a_folder(launch: Launch, tmp_path: Path) -> None:
    model = train(with_lora(base_model(), use_dora=True), 0.05)
    config, folder, hash_ = exported(launch, model, save(base_model(), tmp_path / "start"))
    assert_loads_as(folder, model)
    assert hash_files(folder) == hash_
    by_peft = peft.PeftModel.from_pretrained(base_model(), folder)
    torch.testing.assert_close(logprobs_of(by_peft, PROMPT), logprobs_of(model, PROMPT))
    with weightrelay.attach(config, "us-worker-1").pin() as weights:
        assert_loads_as(weights.folder, model)


def test_transformers_loads_lora_on_laguna_from_a_folder(launch: Launch, tmp_path: Path) -> None:
    sizes = {"num_experts": 2, "num_experts_per_tok": 1, "moe_intermediate_size": 64}
    files = save(base := base_model("laguna", **sizes), tmp_path / "start")
    model = with_lora(base, 0.05, target_modules=r".*shared_experts\.up_proj")
    config, folder, hash_ = exported(launch, model, files)
    assert_loads_as(folder, model)
    assert hash_files(folder) == hash_
    by_peft = peft.PeftModel.from_pretrained(base_model("laguna", **sizes), folder)
    torch.testing.assert_close(logprobs_of(by_peft, PROMPT), logprobs_of(model, PROMPT))
    with weightrelay.attach(config, "us-worker-1").pin() as weights:
        assert_loads_as(weights.folder, model)


def test_a_small_update_outlasts_a_merge_into_bf16() -> None:
    model = with_lora(with_parameters_in(torch.bfloat16, base_model()), 0.0)
    layer = train(model, 1e-4).get_submodule(Q_PROJ)
    kind, _, data = published(model, merge_lora=True)[f"{Q_PROJ.removeprefix(PREFIX)}.weight"]
    merged = torch.frombuffer(bytearray(data), dtype=getattr(torch, kind))
    assert (merged != layer.weight.flatten()).float().mean() > 0.9


@pytest.mark.parametrize("kind", ["jamba", "longcat_flash"])
def test_a_merge_leaves_out_lora_that_the_model_never_calls(tmp_path: Path, kind: str) -> None:
    sizes: dict[str, Any] = {"num_experts": 2, "attn_layer_period": 2, "attn_layer_offset": 1}
    if kind == "longcat_flash":
        sizes = dict.fromkeys(["ffn_hidden_size", "expert_ffn_hidden_size", "q_lora_rank"], 32)
        sizes |= dict.fromkeys(["n_routed_experts", "zero_expert_num", "moe_topk"], 2)
    base = training.tiny_model(kind, num_key_value_heads=4, num_hidden_layers=4, **sizes)
    model = with_lora(base, 0.2, target_modules=r".*\.(dt_proj|x_proj|classifier|o_proj)")
    assert_loads_as(version_of(model, tmp_path, merge_lora=True), model)
