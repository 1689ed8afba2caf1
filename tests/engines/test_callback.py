"""The real Trainer and TRL, against a real cluster."""

import copy
import json
import subprocess
import sys
import warnings
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import datasets
import numpy as np
import peft
import pytest
import torch
import transformers
import trl
from safetensors.torch import load_file

import weightrelay
from tests.cluster.kit import QUICK, cli, pieces_stuck
from tests.conftest import Launch
from tests.engines import training
from tests.engines.training import (
    make_trainer,
    shrunk,
    tiny_experts,
    tiny_model,
    with_lora,
    with_parameters_in,
)
from tests.publisher.fp8_reference import ANY_WIDTH, quantized
from tests.publisher.reading import Bits, bits_of, published
from tests.publisher.test_fp8 import bits
from weightrelay.config import Settings
from weightrelay.errors import BadWeights
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol.freshness import MAX_BEHIND
from weightrelay.publisher.torch.policy import find_policy
from weightrelay.trainers.callback import PublishCallback
from weightrelay.weights.adapter import CONFIG_TENSOR, is_adapter


class AtSteps(transformers.TrainerCallback):  # type: ignore[misc]
    def __init__(self, actions: Mapping[int, Callable[[], object]]) -> None:
        self._actions = actions

    def on_train_begin(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        self.on_step_end(args, state, control)

    def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        self._actions.get(state.global_step, lambda: None)()


def saved(model: Any, folder: Path) -> Bits:
    """The BF16 checkpoint that transformers itself makes."""
    copy.deepcopy(model).bfloat16().save_pretrained(folder / "saved")
    return bits_of(load_file(folder / "saved/model.safetensors"))


def served(local: LocalCluster, callback: PublishCallback) -> tuple[int, str, Bits]:
    assert callback.version is not None
    local.wait_for_version(callback.version.number)
    with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
        return weights.version, weights.labels["step"], bits_of(load_file(weights.path))


def test_a_worker_alone_has_all_of_the_trained_model(launch: Launch, tmp_path: Path) -> None:
    local, model = launch(), tiny_model()
    callback = PublishCallback(local.config_path, every=2)
    make_trainer(
        model, tmp_path, [callback], max_steps=5, gradient_checkpointing=True, bf16=True
    ).train()
    assert served(local, callback) == (4, "5", saved(model, tmp_path))  # steps 0, 2, 4 and 5
    with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
        config = json.loads(weights.files["config.json"])
        loaded = transformers.AutoModelForCausalLM.from_pretrained(weights.folder)
        assert bits_of(loaded.state_dict()) == bits_of(model.bfloat16().state_dict())
        assert transformers.AutoTokenizer.from_pretrained(weights.folder).encode("w3") == [5]
    assert (config["architectures"], config["use_cache"]) == (["LlamaForCausalLM"], True)


@pytest.mark.parametrize("lora", [False, True], ids=["full", "lora"])
def test_grpo_publishes_every_step(launch: Launch, tmp_path: Path, lora: bool) -> None:
    local, model = launch(), with_lora(tiny_model()) if lora else tiny_model()
    callback, before = PublishCallback(local.config_path), published(model, "bfloat16")
    options = {"num_generations": 4, "max_completion_length": 6, "bf16": True}
    trl.GRPOTrainer(
        model,
        reward_funcs=lambda completions, **_: [float(it.count("7")) for it in completions],
        args=trl.GRPOConfig(**training.arguments(tmp_path, **options)),
        train_dataset=datasets.Dataset.from_dict({"prompt": ["w1 w2", "w3"] * 4}),
        processing_class=training.tiny_tokenizer(),
        callbacks=[callback],
    ).train()
    version, step, tensors = served(local, callback)
    assert tensors != before
    if lora:
        assert tensors.pop(CONFIG_TENSOR)
        expected = bits_of(peft.get_peft_model_state_dict(model.bfloat16()))
        expected |= saved(model.unload(), tmp_path)
    assert (version, step, tensors) == (4, "3", expected if lora else saved(model, tmp_path))


@pytest.mark.parametrize("lora", [None, "apart", "merged"])
def test_the_callback_publishes_fp8(launch: Launch, tmp_path: Path, lora: str | None) -> None:
    local, model = launch(), with_lora(tiny_model()) if lora else tiny_model()
    form: dict[str, Any] = {"dtype": "bfloat16", "merge_lora": lora == "merged"}
    callback = PublishCallback(local.config_path, quantize=ANY_WIDTH, **form)
    make_trainer(model, tmp_path, [callback], max_steps=2).train()
    plain = {n: np.frombuffer(b, t).reshape(s) for n, (t, s, b) in published(model, **form).items()}
    # The other projections are too short to be joined.
    names = [it for it in plain if it.endswith(("o_proj.weight", "down_proj.weight"))]
    assert served(local, callback) == (3, "2", bits(quantized(plain, names)))
    with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
        assert "quantization_config" in json.loads(weights.files["config.json"])


def test_training_goes_on_while_a_version_is_stored(launch: Launch, tmp_path: Path) -> None:
    local, model, stuck = launch(), tiny_model(), ExitStack()
    callback = PublishCallback(local.config_path, skip_if_busy=True, dtype="bfloat16")

    def free_the_stores() -> None:
        assert callback.version is not None and callback.version.step == 0
        stuck.close()

    actions = {0: lambda: stuck.enter_context(pieces_stuck(local)), 3: free_the_stores}
    make_trainer(model, tmp_path, [callback, AtSteps(actions)]).train()
    assert served(local, callback) == (3, "3", saved(model, tmp_path))  # steps 0, 1 and 3


def test_a_failure_stops_training_unless_it_is_allowed(launch: Launch, tmp_path: Path) -> None:
    local, model = launch(settings=Settings(cutoff_s=3.0, publish_timeout_s=4.0)), tiny_model()
    stuck = ExitStack()
    for allowed, last_step in [(0, 2), (1, 3), (9, 4)]:  # The last version must not fail.
        callback = PublishCallback(local.config_path, max_failures=allowed)
        sticking = AtSteps({0: lambda: stuck.enter_context(pieces_stuck(local))})
        trainer = make_trainer(model, tmp_path, [callback, sticking], max_steps=4)
        with stuck, pytest.raises(weightrelay.Unavailable):
            trainer.train()
        assert trainer.state.global_step == last_step


def test_training_does_not_begin_without_its_first_version(launch: Launch, tmp_path: Path) -> None:
    local = launch(regions=0, settings=Settings(cutoff_s=3.0, publish_timeout_s=4.0))
    callback = PublishCallback(local.config_path, max_failures=1)
    trainer = make_trainer(tiny_model(), tmp_path, [callback])
    with pieces_stuck(local), pytest.raises(weightrelay.Unavailable):
        trainer.train()
    assert (trainer.state.global_step, callback.version) == (0, None)


def test_wait_gives_the_version_of_the_step_that_has_just_ended(
    launch: Launch, tmp_path: Path
) -> None:
    callback, steps = PublishCallback(launch(regions=0, settings=QUICK).config_path), []
    with pytest.raises(weightrelay.BadConfig, match="nothing has been published"):
        callback.wait()
    waiting = AtSteps(dict.fromkeys(range(3), lambda: steps.append(callback.wait().step)))
    make_trainer(tiny_model(), tmp_path, [callback, waiting], max_steps=2).train()
    assert steps == [0, 1, 2]


def test_a_resumed_trainer_begins_once_no_worker_serves_what_it_abandoned(
    launch: Launch, tmp_path: Path
) -> None:
    config, firsts = launch(regions=0, settings=QUICK).config_path, []
    dead, resumed = PublishCallback(config), PublishCallback(config)
    options = {"save_strategy": "steps", "save_steps": 1, "max_steps": 2}
    make_trainer(tiny_model(), tmp_path, [dead], **options).train()
    noting = AtSteps({1: lambda: firsts.append(resumed.version)})
    trainer = make_trainer(tiny_model(), tmp_path, [resumed, noting], **options)
    trainer.train(resume_from_checkpoint=str(tmp_path / "checkpoint-1"))
    [first], last = firsts, dead.wait()
    assert first is not None
    assert (first.step, first.number) == (1, last.number + MAX_BEHIND + 1)
    assert first.run > last.run


def test_fp32_weights_go_out_as_the_trainer_computes_with_them(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(settings=QUICK)
    dtypes = {"no": "float32", "bf16": "bfloat16", "fp16": "float16"}
    for step, (precision, dtype) in enumerate(dtypes.items()):
        model, callback = tiny_model(), PublishCallback(local.config_path, new_layout=True)
        trainer = make_trainer(model, tmp_path, [])
        trainer.args.mixed_precision = precision  # A CPU can't train in FP16.
        trainer.state.global_step = step
        callback.on_train_begin(trainer.args, trainer.state, None, model=model)
        callback.close()
        assert served(local, callback)[2] == published(
            with_parameters_in(getattr(torch, dtype), model)
        )
        with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
            assert json.loads(weights.files["config.json"])["dtype"] == dtype


def test_a_wrapped_policy_goes_out_with_its_own_configuration(
    launch: Launch, tmp_path: Path
) -> None:
    local, policy, other = launch(settings=QUICK), tiny_model(), tiny_experts()
    trainer = make_trainer(policy, tmp_path, [])

    def begin(parts: dict[str, Any], **options: Any) -> PublishCallback:
        callback = PublishCallback(local.config_path, **options)
        callback.on_train_begin(trainer.args, trainer.state, None, model=torch.nn.ModuleDict(parts))
        callback.close()
        return callback

    with pytest.raises(BadWeights, match="policy="):
        begin({"one": other, "two": policy})
    for callback in (
        begin({"ref_model": other, "actor": policy}),
        begin({"one": other, "two": policy}, policy=policy),
    ):
        assert served(local, callback)[2] == published(policy)
        with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
            assert json.loads(weights.files["config.json"])["model_type"] == "llama"


def test_a_second_trainer_stops_the_first_whatever_is_allowed(
    launch: Launch, tmp_path: Path
) -> None:
    config = launch(settings=QUICK).config_path
    usurper = AtSteps({1: lambda: weightrelay.Publisher(config).close()})
    callbacks = [PublishCallback(config, max_failures=9), usurper]
    trainer = make_trainer(tiny_model(), tmp_path, callbacks, max_steps=9)
    with pytest.raises(weightrelay.Fenced):
        trainer.train()
    assert trainer.state.global_step <= 3


def test_the_best_model_is_published_last_if_it_is_loaded(launch: Launch, tmp_path: Path) -> None:
    local, model = launch(), tiny_model()
    callback = PublishCallback(local.config_path, every=3, dtype="bfloat16")
    options = {"eval_strategy": "steps", "eval_steps": 1, "save_strategy": "steps", "save_steps": 1}
    # The highest loss counts as best, which is that of the first step.
    options |= {"load_best_model_at_end": True, "greater_is_better": True}
    make_trainer(model, tmp_path, [callback], **options).train()
    # It is repeated until no worker serves step 3.
    assert served(local, callback) == (3 + MAX_BEHIND, "1", saved(model, tmp_path))


def test_a_best_step_that_was_never_saved_labels_nothing(launch: Launch, tmp_path: Path) -> None:
    local, model = launch(), tiny_model()
    callback = PublishCallback(local.config_path, every=9, dtype="bfloat16")
    options = {"eval_strategy": "steps", "eval_steps": 1, "save_strategy": "steps", "save_steps": 2}
    options |= {"load_best_model_at_end": True, "greater_is_better": True}
    (trainer := make_trainer(model, tmp_path, [callback], **options)).train()
    assert trainer.state.best_global_step == 1
    assert served(local, callback) == (2, "3", saved(model, tmp_path))


def test_torchrun_ranks_give_the_hashes_of_one_process(launch: Launch, tmp_path: Path) -> None:
    config = launch(settings=QUICK).config_path
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]
    command = [*torchrun, "--local-addr=127.0.0.1", training.__file__, str(config), str(tmp_path)]
    subprocess.run(command, check=True)
    trained = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "trained")
    with weightrelay.Publisher(config) as publisher:
        hashes = [publisher.publish(trained, dtype="bfloat16", new_layout=True).hash]
        hashes += training.hashes_of(publisher, [*training.to_shard(), with_lora(tiny_model())])
    assert [(tmp_path / f"hashes.{rank}").read_text().split() for rank in (0, 1)] == [hashes] * 2


def test_fused_experts_are_published_as_their_checkpoint_has_them(tmp_path: Path) -> None:
    model = tiny_experts()
    expected = saved(model, tmp_path)
    assert expected.keys() - model.state_dict().keys()
    with torch.profiler.profile(profile_memory=True) as profile:
        assert published(model, "bfloat16") == expected
    assert sum(max(event.cpu_memory_usage, 0) for event in profile.events()) < 10_000


def test_lora_is_merged_without_touching_the_model(tmp_path: Path) -> None:
    model = with_lora(tiny_model(attention_bias=True), modules_to_save=["norm"], lora_alpha=24)
    model.model.model.norm.modules_to_save.default.weight.data += 1
    before = bits_of(model.state_dict())
    merged = published(model, "bfloat16", merge_lora=True)
    assert bits_of(model.state_dict()) == before
    assert merged == saved(model.merge_and_unload(), tmp_path)


def test_lora_that_is_disabled_but_still_merged_is_refused() -> None:
    (model := with_lora(tiny_model())).merge_adapter()
    with model.disable_adapter(), pytest.raises(BadWeights, match="unmerge_adapter"):
        published(model)


def test_replicated_layers_each_have_all_their_tensors() -> None:
    model = with_lora(tiny_model(), target_modules=["q_proj"], layer_replication=[(0, 2), (1, 2)])
    base = {name for name in published(model) if not is_adapter(name)}
    assert base == published(tiny_model(num_hidden_layers=3)).keys()


def test_layers_that_share_a_weight_each_get_their_own_lora() -> None:
    """`merge_and_unload` would add both to the one weight, which is not what was trained."""
    plain = tiny_model()
    first, second = (it.self_attn.q_proj for it in plain.model.layers[:2])
    second.weight = first.weight
    merged = published(model := with_lora(plain, target_modules=["q_proj"]), merge_lora=True)
    for index, layer in enumerate(it.self_attn.q_proj for it in model.model.model.layers[:2]):
        name = f"model.layers.{index}.self_attn.q_proj.weight"
        assert (
            merged[name] == bits_of({name: first.weight + layer.get_delta_weight("default")})[name]
        )


def test_other_adapters_are_refused() -> None:
    config = peft.IA3Config(target_modules=["k_proj"], feedforward_modules=[])
    for adapt in (peft.get_peft_model, lambda it, how: peft.inject_adapter_in_model(how, it)):
        with pytest.raises(BadWeights, match="merge_and_unload"):
            published(adapt(tiny_model(), config))


def test_lora_has_the_plain_names_whichever_way_peft_has_wrapped_it() -> None:
    def model() -> Any:
        return tiny_model("gpt_neox", tie_word_embeddings=False)  # Its checkpoint renames the head.

    lora = peft.LoraConfig(target_modules=["dense"])
    plain = published(peft.get_peft_model(model(), lora))
    assert published(model()).items() < plain.items()
    assert published(peft.inject_adapter_in_model(lora, model())) == plain
    assert published(peft.get_peft_model(model(), lora, mixed=True)) == plain
    assert published(peft.LoraModel(model(), lora, "default")) == plain
    with warnings.catch_warnings(action="ignore"):  # PEFT warns of it, and goes on.
        twice = peft.get_peft_model(peft.get_peft_model(model(), lora), lora)
    assert published(twice).keys() == plain.keys()
    assert published(twice, merge_lora=True) == published(model())


def test_an_adapter_that_replaces_the_attention_is_refused() -> None:
    config = peft.AdaptionPromptConfig(adapter_len=4, adapter_layers=1, task_type="CAUSAL_LM")
    with pytest.raises(BadWeights, match="ADAPTION_PROMPT"):
        published(peft.get_peft_model(tiny_model(), config))
    with pytest.raises(BadWeights, match="ADAPTION_PROMPT"):
        published(peft.AdaptionPromptModel(tiny_model(), {"default": config}, "default"))


def test_a_learned_prompt_is_refused_though_lora_is_around_it() -> None:
    prompt = peft.PromptTuningConfig(num_virtual_tokens=2, task_type="CAUSAL_LM")
    with warnings.catch_warnings(action="ignore"):
        model = with_lora(peft.get_peft_model(tiny_model(), prompt), target_modules=["q_proj"])
    with pytest.raises(BadWeights, match="a learned prompt"):
        published(model)


def test_lora_is_not_merged_into_fp8_weights() -> None:
    model = with_lora(tiny_model())
    layer = next(it for it in model.modules() if hasattr(it, "base_layer"))
    layer.base_layer.to(torch.float8_e4m3fn)
    with pytest.raises(BadWeights, match="quantised weight"):
        published(model, merge_lora=True)


def test_tensor_parallel_shards_that_are_plain_tensors_are_refused() -> None:
    model = tiny_model()
    model._tp_size = 2  # which is all that tells them, up to transformers 5.15
    for weights in (model, with_lora(model)):
        with pytest.raises(BadWeights, match=r"embed_tokens.*tensor-parallel"):
            published(weights)


def test_what_must_stay_in_fp32_does_under_whatever_name_it_is_published() -> None:
    def dtypes(model: Any, leaf: str, wanted: object = "bfloat16") -> set[str]:
        return {it[0] for name, it in published(model, wanted).items() if name.endswith(leaf)}

    renamed, copied = shrunk("deepseek_v4"), shrunk("step3p7", "AutoModelForImageTextToText")
    router = with_lora(shrunk("glm4_moe"), target_modules=["q_proj"], modules_to_save=["mlp.gate"])
    router.model._keep_in_fp32_modules_strict = set()  # Its bias is still a buffer.
    for model, leaf in (renamed, "hc_attn_base"), (copied, "router_bias"), (router, "_bias"):
        assert dtypes(model, leaf) == {"float32"}
        assert "bfloat16" in dtypes(model, "weight")
    assert dtypes(renamed, "hc_attn_base", {"*.hc_attn_base": "bfloat16"}) == {"bfloat16"}

    overflowing = tiny_model()
    overflowing._keep_in_fp32_modules = {"down_proj"}
    assert dtypes(overflowing, "down_proj.weight", "float16") == {"float32"}
    assert dtypes(overflowing, "down_proj.weight") == {"bfloat16"}


def test_an_fp16_model_is_not_rounded_to_bf16_unasked(launch: Launch, tmp_path: Path) -> None:
    local, model = launch(), with_parameters_in(torch.float16, tiny_model())
    callback = PublishCallback(local.config_path)
    make_trainer(model, tmp_path, [callback], max_steps=1).train()
    assert {dtype for dtype, _, _ in served(local, callback)[2].values()} == {"float16"}


def test_settings_that_transformers_would_not_save_stop_nothing(
    launch: Launch, tmp_path: Path
) -> None:
    local, model = launch(settings=QUICK), tiny_model()
    model.generation_config.temperature = 0.9  # without do_sample
    make_trainer(model, tmp_path, [PublishCallback(local.config_path)], max_steps=1).train()
    local.wait_for_version(2)
    with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
        assert transformers.GenerationConfig.from_pretrained(weights.folder).temperature == 0.9


def test_the_configuration_ties_a_head_only_if_it_is_left_out(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(settings=QUICK)
    cases: list[tuple[dict[str, Any], bool, bool]] = [
        ({}, True, False),
        ({"modules_to_save": ["lm_head"]}, False, True),
        ({"trainable_token_indices": [3]}, False, True),
        ({"target_modules": ["lm_head"]}, False, False),
        ({"target_modules": ["lm_head"]}, True, True),
        ({"target_modules": ["embed_tokens"]}, True, True),
    ]
    for options, merges, has_head in cases:
        callback = PublishCallback(local.config_path, new_layout=True, merge_lora=merges)
        make_trainer(with_lora(tiny_model(), **options), tmp_path, [callback], max_steps=1).train()
        assert ("lm_head.weight" in served(local, callback)[2]) == has_head
        with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
            assert json.loads(weights.files["config.json"])["tie_word_embeddings"] != has_head


def test_another_model_needs_new_layout(launch: Launch, tmp_path: Path) -> None:
    local = launch(settings=QUICK)
    with weightrelay.Publisher(local.config_path) as publisher:
        publisher.publish({"other": torch.ones(1)})
    with pytest.raises(BadWeights, match="drops other"):
        make_trainer(tiny_model(), tmp_path, [PublishCallback(local.config_path)]).train()
    callback = PublishCallback(local.config_path, new_layout=True)
    make_trainer(tiny_model(), tmp_path, [callback], max_steps=1).train()
    assert served(local, callback)[0] == 3 + MAX_BEHIND  # No worker may serve the other model.


def test_a_restart_after_a_rollback_trains_only_with_its_number(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(regions=0, settings=QUICK)

    def train(**options: Any) -> weightrelay.Version | None:
        callback = PublishCallback(local.config_path, dtype="bfloat16", **options)
        make_trainer(tiny_model(), tmp_path, [callback], max_steps=1).train()
        return callback.version

    train()
    assert "as version 3" in cli("rollback", 1, "--config", local.config_path).stdout
    with pytest.raises(weightrelay.Fenced, match="after_rollback=3"):
        train()
    assert (version := train(after_rollback=3)) and version.number > 3 and version.step == 1


@pytest.mark.parametrize(("dtype", "is_tied"), [(torch.bfloat16, False), (torch.float32, True)])
def test_a_head_that_trl_computes_in_fp32_is_not_rounded(
    launch: Launch, tmp_path: Path, dtype: Any, is_tied: bool
) -> None:
    local = launch(settings=QUICK)
    model = with_parameters_in(dtype, tiny_model(tie_word_embeddings=is_tied))
    options = {"max_completion_length": 4, "max_steps": 1, "cast_lm_head_to_fp32": True}
    trl.GRPOTrainer(
        model,
        reward_funcs=lambda completion_ids, **_: [float(sum(it)) for it in completion_ids],
        args=trl.GRPOConfig(**training.arguments(tmp_path, bf16=True, **options)),
        train_dataset=datasets.Dataset.from_dict({"prompt": ["w1 w2"] * 8}),
        processing_class=training.tiny_tokenizer(),
        callbacks=[callback := PublishCallback(local.config_path)],
    ).train()
    wide = {name: it for name, it in served(local, callback)[2].items() if it[0] == "float32"}
    name = "model.embed_tokens.weight" if is_tied else "lm_head.weight"
    assert wide == bits_of({name: model.lm_head.weight})


def test_weights_that_change_after_the_last_step_are_published(
    launch: Launch, tmp_path: Path
) -> None:
    class Averaging(transformers.TrainerCallback):  # type: ignore[misc]
        def on_train_end(self, *_: Any, model: Any, **__: Any) -> None:
            model.lm_head.weight.data.mul_(0.5)

    local, model = launch(), tiny_model()
    callback = PublishCallback(local.config_path, dtype="bfloat16")
    make_trainer(model, tmp_path, [Averaging(), callback], max_steps=1).train()
    assert served(local, callback) == (3, "1", saved(model, tmp_path))


def test_a_few_fp32_masters_in_a_frozen_bf16_model_are_cast(launch: Launch, tmp_path: Path) -> None:
    local, model = launch(settings=QUICK), with_parameters_in(torch.bfloat16, tiny_model())
    model.requires_grad_(False).model.layers[1].mlp.float().requires_grad_()
    callback = PublishCallback(local.config_path)
    make_trainer(model, tmp_path, [callback], max_steps=1, bf16=True).train()
    assert {it[0] for it in served(local, callback)[2].values()} == {"bfloat16"}


def test_the_callback_leaves_out_an_edit_that_the_model_ignores(
    launch: Launch, tmp_path: Path
) -> None:
    local, model = launch(settings=QUICK), tiny_model()
    model.config.hidden_act = "gelu"
    make_trainer(model, tmp_path, [PublishCallback(local.config_path)], max_steps=1).train()
    local.wait_for_version(2)
    with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
        assert json.loads(weights.files["config.json"])["hidden_act"] == "silu"


def in_fp32(states: Any, head: Any) -> Any:
    with torch.autocast("cpu", enabled=False):
        return states.float() @ head.weight.T


def wide_tensors(local: LocalCluster, callback: PublishCallback) -> Bits:
    return {name: it for name, it in served(local, callback)[2].items() if it[0] == "float32"}


def test_a_head_with_code_of_its_own_needs_the_caller_s_word_and_its_dtype(
    launch: Launch, tmp_path: Path
) -> None:
    local, model = launch(), tiny_model(tie_word_embeddings=False)
    model.lm_head.forward = lambda states: in_fp32(states, model.lm_head)

    def train(**options: Any) -> None:
        callback = PublishCallback(local.config_path, **options)

        def check() -> None:
            head = bits_of({"lm_head.weight": model.lm_head.weight})
            assert wide_tensors(local, callback) == head

        callbacks = [callback, AtSteps({0: check})]
        make_trainer(model, tmp_path, callbacks, max_steps=1, bf16=True).train()
        check()

    with pytest.raises(weightrelay.BadConfig, match="in FP32") as raised:
        train(engines_compute_the_same=True)
    dtype = eval(str(raised.value).partition("dtype=")[2].partition(" if ")[0])
    with pytest.raises(BadWeights, match="engines_compute_the_same=True"):
        train(dtype=dtype)
    train(dtype=dtype, engines_compute_the_same=True)


def test_a_head_that_the_loss_takes_in_fp32_is_not_rounded(launch: Launch, tmp_path: Path) -> None:
    local, model = launch(), tiny_model(tie_word_embeddings=False)

    def compute_loss(_: Any, inputs: Any, **__: Any) -> Any:
        return in_fp32(model.model(inputs["input_ids"])[0], model.lm_head).logsumexp(-1).mean()

    callback = PublishCallback(local.config_path)
    trainer = make_trainer(model, tmp_path, [callback], max_steps=1, bf16=True)
    trainer.compute_loss = compute_loss
    trainer.train()
    assert wide_tensors(local, callback) == bits_of({"lm_head.weight": model.lm_head.weight})

    def check_first_version() -> None:
        assert wide_tensors(local, callback) == bits_of({"lm_head.weight": model.lm_head.weight})

    # The next run begins with the head as it was, and then goes by its own loss.
    callback = PublishCallback(local.config_path)
    callbacks = [callback, AtSteps({0: check_first_version})]
    make_trainer(model, tmp_path, callbacks, max_steps=1, bf16=True).train()
    assert not wide_tensors(local, callback)


def test_a_head_that_the_loss_widens_in_a_later_step_is_not_rounded(
    launch: Launch, tmp_path: Path
) -> None:
    local, model = launch(), tiny_model(tie_word_embeddings=False)

    def compute_loss(_: Any, inputs: Any, **__: Any) -> Any:
        if not trainer.state.global_step:
            return model(inputs["input_ids"]).logits.logsumexp(-1).mean()
        return in_fp32(model.model(inputs["input_ids"])[0], model.lm_head).logsumexp(-1).mean()

    callback = PublishCallback(local.config_path)
    trainer = make_trainer(model, tmp_path, [callback], max_steps=2, bf16=True)
    trainer.compute_loss = compute_loss
    trainer.train()
    assert wide_tensors(local, callback) == bits_of({"lm_head.weight": model.lm_head.weight})


@pytest.mark.parametrize(
    ("others", "level"), [(torch.float32, "INFO"), (torch.bfloat16, "WARNING")]
)
def test_the_log_says_that_the_head_is_rounded_and_how_to_keep_it(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, others: Any, level: str
) -> None:
    model = with_parameters_in(others, tiny_model(tie_word_embeddings=False))
    model.lm_head.float()
    args = make_trainer(model, tmp_path, [], bf16=True).args
    with caplog.at_level("INFO", "weightrelay"):
        PublishCallback("unused.toml")._choose_dtype(find_policy(model), args)
    [record] = (it for it in caplog.records if "the head too" in it.message)
    assert record.levelname == level
    tensors = published(model, eval(record.message.partition("dtype=")[2]))
    assert [name for name, it in tensors.items() if it[0] == "float32"] == ["lm_head.weight"]
