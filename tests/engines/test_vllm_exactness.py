"""vLLM runs the version in the tag, and its samples follow their logprobs."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest
import torch

from tests.engines import models
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL, Driver, Subject, choices, ids, logprobs_of
from weightrelay.engines.vllm.attached import AttachedVllm
from weightrelay.engines.vllm.engine import VllmEngine
from weightrelay.engines.vllm.server import Options, model_arguments
from weightrelay.errors import BadConfig, BadWeights, Rejected
from weightrelay.integrations.vllm.description import _unusable
from weightrelay.integrations.vllm.settings import longest_refused, unsound_setting
from weightrelay.integrations.vllm.wire import CPU_WORKER, RANK
from weightrelay.publisher.files import read_files
from weightrelay.worker.engine import Json, Load, Setup

END = 7  # Only generation_config.json says that it ends a rollout.
OVERRIDES = "--model-class-overrides"
TRUSTED: Json = {"trusted_settings": [OVERRIDES]}


@contextlib.contextmanager
def serving(version: Path, *arguments: str, **more: object) -> Iterator[Driver]:
    options = kit.options("--enforce-eager", *arguments)
    del options["self_check"]
    setup = Setup("worker", MODEL, options | more, version.parent / "data")
    subject = Subject(lambda: VllmEngine(setup), (version, version), models.greedy)
    with asyncio.Runner() as runner:
        driver = Driver(subject, runner, version.parent)
        try:
            yield driver
        finally:
            driver.run(driver.engine.close())


def starts(driver: Driver) -> int:
    log = driver.subject.versions[0].parent / "data/vllm/server.log"
    return log.read_text().count("startup complete")


def save_with_defaults(model: object, folder: Path) -> Path:
    defaults = {"do_sample": True, "top_k": 2, "eos_token_id": [models.EOS, END]}
    (models.save(model, folder) / "generation_config.json").write_text(json.dumps(defaults))
    return folder


class TestAGatedDeltaNet:
    """Its reload is compared with a fresh server nowhere but in the worker's own check."""

    @pytest.fixture(scope="class")
    @classmethod
    def served(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Driver, Load]]:
        sizes: Json = {"linear_num_key_heads": 2, "linear_num_value_heads": 4}
        sizes |= {"layer_types": ["linear_attention", "full_attention"], "mlp_only_layers": [0]}
        sizes |= {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 128}
        model = models.tiny_model(1, "qwen3_next", **sizes)
        version = save_with_defaults(model, tmp_path_factory.mktemp("vllm") / "version")
        with serving(version, "--max-num-batched-tokens", "128") as driver:
            yield driver, driver.load(version)

    def test_it_is_compared_with_a_fresh_server_once(self, served: tuple[Driver, Load]) -> None:
        driver, load = served
        driver.run(driver.engine.load(load))
        assert starts(driver) == 2

    def test_samples_ignore_the_model_s_top_k(self, served: tuple[Driver, Load]) -> None:
        chunks = served[0].ask(served[1], prompt="hi", n=24, max_tokens=1, temperature=1)
        assert len({token for index in range(24) for token in ids(chunks, index)}) > 2

    def test_the_model_s_end_tokens_still_end_a_rollout(self, served: tuple[Driver, Load]) -> None:
        chunks = served[0].ask(served[1], allowed_token_ids=[END], ignore_eos=False)
        assert (ids(chunks), choices(chunks)[-1]["finish_reason"]) == ([END], "stop")

    def test_a_prompt_of_one_token_is_refused(self, served: tuple[Driver, Load]) -> None:
        driver, load = served
        cases: list[Json] = [{"prompt": it} for it in ([5], "a", ["ab", "a"], [[5, 6], [5]])]
        for case in *cases, {"truncate_prompt_tokens": 1}:
            with pytest.raises(Rejected, match="one token"):
                driver.ask(load, **case)
        for prompt in [5, 6], "ab", ["ab"], [[5, 6]], [5] * 129:  # The last is read in two steps.
            assert ids(driver.ask(load, prompt=prompt))


def test_a_model_whose_reload_is_wrong_is_refused(tmp_path: Path) -> None:
    version = models.save(models.tiny_model(1), tmp_path / "version")
    stale = json.dumps({"Qwen2ForCausalLM": "tests.engines.vllm_misfits:Stale"})
    with serving(version, OVERRIDES, stale, **TRUSTED) as driver:
        load = driver.offer(version)
        for _ in range(2):
            with pytest.raises(BadConfig, match="reload is wrong"):
                driver.run(driver.engine.load(load))
        driver.assert_refuses(load)
        assert starts(driver) == 2


def test_a_model_that_ignores_a_setting_on_no_list_is_refused(tmp_path: Path) -> None:
    version = models.save(models.tiny_model(1, rms_norm_eps=0.01), tmp_path / "version")
    other = json.dumps({"Qwen2ForCausalLM": "tests.engines.vllm_misfits:Otherwise"})
    with serving(version, OVERRIDES, other, **TRUSTED) as driver:
        with pytest.raises(BadConfig, match="otherwise than transformers"):
            driver.run(driver.engine.load(load := driver.offer(version)))
        driver.assert_refuses(load)


async def untrusting(setup: Setup) -> AttachedVllm:
    return AttachedVllm(replace(setup, options={**setup.options, "trusted_settings": []}))


def test_so_is_it_on_a_server_that_the_user_has_started(tmp_path: Path) -> None:
    """It fails on the weights that it was started on, so no reload is at fault."""
    version = models.save(models.tiny_model(1, rms_norm_eps=0.01), tmp_path / "version")
    other = json.dumps({"Qwen2ForCausalLM": "tests.engines.vllm_misfits:Otherwise"})
    with (
        kit.UsersServer(version, OVERRIDES, other) as server,
        asyncio.Runner() as runner,
        patch.object(AttachedVllm, "_check_reload", return_value=None),  # It needs a second start.
    ):
        server.wait()
        setup = Setup("worker", MODEL, server.options | TRUSTED, tmp_path / "data")
        wary = runner.run(untrusting(setup))
        subject = Subject(lambda: AttachedVllm(setup), (version, version), models.greedy)
        driver = Driver(subject, runner, tmp_path)
        try:
            with pytest.raises(BadConfig, match=f"{OVERRIDES}.*trusted_settings"):
                driver.run(wary.load(driver.offer(version)))
            with pytest.raises(BadConfig, match="otherwise than transformers"):
                driver.run(driver.engine.load(load := driver.offer(version)))
            driver.assert_refuses(load)
        finally:
            driver.run(wary.close())
            driver.run(driver.engine.close())


class TestAFaultInTheValues:
    """vLLM's Cohere has no head of its own, and no bias in its attention."""

    NORM, HEAD, BIAS = "model.norm.weight", "lm_head.weight", "model.layers.1.self_attn.o_proj.bias"

    @pytest.fixture(scope="class")
    @classmethod
    def served(cls, tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Driver, Load]]:
        model = models.tiny_model(1, "cohere2", tie_word_embeddings=False, pad_token_id=None)
        model.lm_head.weight.data.copy_(model.model.embed_tokens.weight)
        saved = models.save(model, tmp_path_factory.mktemp("vllm") / "saved")
        bias = {cls.BIAS: torch.zeros(256).bfloat16()}
        version = models.edited(saved, saved.parent / "version", lambda it: it.update(bias))
        with serving(version, self_check=False) as driver:
            yield driver, driver.load(version)

    def check(self, driver: Driver, name: str, more: Any, **settings: object) -> None:
        version, engine = driver.subject.versions[0], driver.engine
        folder = version.parent / f"{name}+{more}+{len(settings)}"
        models.edited(version, folder, lambda it: it.update({name: it[name] + more}))
        if settings:
            path = folder / "config.json"
            path.write_text(json.dumps(json.loads(path.read_text()) | settings))
        assert isinstance(engine, VllmEngine)
        driver.run(engine.check(driver.offer(folder)))

    def test_it_is_told_while_the_older_version_serves(self, served: tuple[Driver, Load]) -> None:
        driver, held = served
        said = ids(driver.ask(held))
        for more in 0.5, torch.zeros(1):
            self.check(driver, self.NORM, more)
        for name, more in (self.HEAD, 0.5), (self.BIAS, 0.5), (self.NORM, torch.tensor([1e-4])):
            with pytest.raises(BadWeights, match=name):
                self.check(driver, name, more)
        assert ids(driver.ask(held)) == said

    @pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="H25: its load tells")
    def test_it_is_told_for_a_new_configuration_too(self, served: tuple[Driver, Load]) -> None:
        with pytest.raises(BadWeights, match=self.HEAD):
            self.check(served[0], self.HEAD, 0.5, layer_norm_eps=1e-3)


def test_a_version_that_the_model_would_not_be_is_refused_by_name(tmp_path: Path) -> None:
    in_process = {"VLLM_ENABLE_V1_MULTIPROCESSING": "0", "TORCHDYNAMO_DISABLE": "1"}
    command = [sys.executable, "-m", "tests.engines.vllm_misfits", str(tmp_path)]
    subprocess.run(command, env=os.environ | kit.ENVIRONMENT | in_process, check=True)
    found = json.loads((tmp_path / "findings.json").read_text())
    reasons = {
        "a trained head": "lm_head.weight differs from the embedding",
        "a trained bias": "no place for model.layers.1.self_attn.o_proj.bias",
        "too fine": "table would be rounded to torch.float8_e4m3fn",
        "integers": "model.norm.weight would be rounded to torch.bfloat16",
        "more rows": "only a part of model.layers.1.self_attn.k_proj.weight",
        "a copy with more rows": "only a part of rows",
        "narrowed and rounded": "wide would be rounded to torch.bfloat16",
        "changed by FP8": "quantize its weights a second time",
        "a value head": "fails at v_head.weight",
        "another layer": "fails at model.layers.2.input_layernorm.weight",
        "no small buffer": "model.layers.1.mlp.gate.e_score_correction_bias is missing",
        "a padded vocabulary": "model.embed_tokens.weight has another shape",
        "a layer for drafts, and more": "e_score_correction_bias is missing",
        "a foreign setting": "config.json sets num_key_value_heads",
        "an unheeded setting": "config.json sets scale_attn_weights",
    }
    assert {case for case, said in found.items() if said} == set(reasons), found
    for case, reason in reasons.items():
        assert reason in found[case]


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        ("", None),
        ("--generation-config auto", "which set top_k"),
        ("--generation_config=auto --logprobs-mode processed_logprobs", None),
        ("--override-generation-config.temperature 0.7", "which set temperature"),
        ('--override-generation-config {"max_new_tokens":9,"top_p":1.0}', None),
        ("--generation-config {folder}", "end tokens"),
        ("--logprobs-mode raw_logits", "logits for logprobs"),
        ("--logits-processors some:Processor", "--logits-processors"),
    ],
)
def test_arguments_that_would_part_samples_from_their_logprobs_are_refused(
    tmp_path: Path, arguments: str, words: str | None
) -> None:
    from vllm.engine.arg_utils import EngineArgs
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    folder = str(save_with_defaults(models.tiny_model(1), tmp_path))
    options = Options(arguments.replace("{folder}", folder).split(), model_dir=folder)
    parser = EngineArgs.add_cli_args(FlexibleArgumentParser())
    given = parser.parse_args(model_arguments(options, {}, "bfloat16", tmp_path))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "environ", dict(os.environ))  # vLLM sets variables for its processes.
        why = unsound_setting(EngineArgs.from_cli_args(given).create_engine_config())
    assert words in str(why) if words else why is None


@pytest.mark.parametrize(
    "lacking", ["", "--worker-extension-cls", "--worker-cls", "--enable-scale-out"]
)
def test_a_server_that_lacks_a_flag_is_told_which(tmp_path: Path, lacking: str) -> None:
    from vllm.engine.arg_utils import AsyncEngineArgs
    from vllm.entrypoints.launchers.cli_args import make_arg_parser
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    flags = [f"--worker-extension-cls={RANK}", f"--worker-cls={CPU_WORKER}", "--enable-scale-out"]
    kept = [it for it in flags if it.partition("=")[0] != lacking]
    folder = models.save(models.tiny_model(1), tmp_path)
    given = make_arg_parser(FlexibleArgumentParser()).parse_args([f"--model={folder}", *kept])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "environ", dict(os.environ))
        why = _unusable(AsyncEngineArgs.from_cli_args(given).create_engine_config(), given)
    assert lacking in str(why) if lacking else why is None


@pytest.mark.parametrize("arguments", [[], ["--max-model-len", "4096"]])
@pytest.mark.parametrize("kind", ["longrope", "dynamic"])
def test_its_context_ends_where_the_trainers_rotary_frequencies_change(
    tmp_path: Path, kind: str, arguments: list[str]
) -> None:
    from vllm.engine.arg_utils import EngineArgs
    from vllm.utils.argparse_utils import FlexibleArgumentParser

    files = read_files(models.save(models.tiny_model(1, "llama"), tmp_path / "saved"))
    config, rope = json.loads(files["config.json"]), {"rope_type": kind, "factor": 4.0}
    config["rope_parameters"] |= rope
    if kind == "longrope":
        config["rope_parameters"] |= {"short_factor": [1.0] * 32, "long_factor": [2.0] * 32}
        config |= {"original_max_position_embeddings": 2048, "max_position_embeddings": 8192}
    files["config.json"] = json.dumps(config).encode()
    parser = EngineArgs.add_cli_args(FlexibleArgumentParser())
    given = parser.parse_args(
        model_arguments(Options(arguments), files, "bfloat16", tmp_path / "m")
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "environ", dict(os.environ))
        why = unsound_setting(made := EngineArgs.from_cli_args(given).create_engine_config())
    assert "--max-model-len 2048" in str(why) if arguments and kind == "dynamic" else why is None
    assert longest_refused(made) == (2048 if arguments and kind == "longrope" else 0)


def test_a_long_context_under_longrope_serves_the_prompts_that_are_long(tmp_path: Path) -> None:
    rope: Json = {"rope_type": "longrope", "short_factor": [1.0] * 32, "long_factor": [4.0] * 32}
    rope |= {"rope_theta": 1e4, "original_max_position_embeddings": 64}
    model = models.tiny_model(1, "llama", rope_parameters=rope).float()
    with serving(version := models.save(model, tmp_path / "m"), "--max-model-len=2048") as driver:
        load, prompt = driver.load(version), list(range(65))
        reply = driver.ask(load, prompt=prompt, logprobs=0)
        right = model(torch.tensor([prompt + ids(reply)])).logits[0, 64:-1].log_softmax(-1)
        assert logprobs_of(reply) == pytest.approx(right[range(8), ids(reply)].tolist(), abs=1e-3)
        with pytest.raises(Rejected, match="--max-model-len 64"):
            driver.ask(load, prompt=prompt[:-1])


def test_mamba_2_reads_long_prompts_and_their_cached_prefixes(tmp_path: Path) -> None:
    model = models.tiny_model(1, "falcon_h1", mamba_d_ssm=256, mamba_n_heads=4, mamba_d_state=64)
    with serving(version := models.save(model, tmp_path / "m"), self_check=False) as driver:
        load = driver.load(version)
        for count in 257, 385, 513, 600, 600:
            reply = driver.ask(
                load, prompt=(prompt := [40 + it % 50 for it in range(count)]), logprobs=0
            )
            logits = model.float()(torch.tensor([prompt + ids(reply)])).logits[0, count - 1 : -1]
            right = logits.log_softmax(-1)[range(8), ids(reply)].tolist()
            assert logprobs_of(reply) == pytest.approx(right, abs=0.15)  # in BF16
