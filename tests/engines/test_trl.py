"""TRL is handed what it would have made by itself, and a version is the live model."""

import asyncio
import contextlib
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import datasets
import pytest
import torch
import transformers
import trl

import weightrelay
from tests.engines import models, training
from tests.engines.test_pages import distance
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.publisher.files import read_files
from weightrelay.publisher.session import Session
from weightrelay.segments import Rollout, Segment
from weightrelay.trainers.callback import PublishCallback
from weightrelay.trainers.trl import WorkerRollouts

pytestmark = pytest.mark.filterwarnings("ignore:.*rollout_func")

CONFIG = "lab/cluster.toml"
CHAT = [{"role": "user", "content": "What is 2 + 2?"}]


@pytest.fixture(scope="module", autouse=True)
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    engine = EngineSettings("transformers", options={"threads": 1, "dtype": "float32"})
    with (
        contextlib.chdir(tmp_path_factory.mktemp("trl")),
        LocalCluster("lab", 1, 1, Settings(cutoff_s=1.5), relays=1, engine=engine),
    ):
        models.save(models.tiny_model(1), Path("model"))
        yield


class Canned:
    """Stands in for both the workers and the callback. It reads a prompt's last tokens."""

    runs = frozenset({1, 2})
    is_off_policy = may_be_off_policy = False

    def __init__(self, run: int = 1) -> None:
        self._segment = Segment(2, "new", "", [5], [-1.0], run=run)
        self.asked: dict[str, Any] = {}

    def wait(self) -> weightrelay.Version:
        return weightrelay.Version(1, "old", 0, 0, keyframe=True, run=1)

    def generate(self, prompts: list[list[int]], **asked: Any) -> list[Rollout]:
        self.asked, start = asked, -asked.get("truncate_prompt_tokens", 0)
        return [Rollout([self._segment], it[start:], "length") for it in prompts]


def grpo(rollouts: Any, callbacks: list[Any], model: str = "model", **settings: Any) -> Any:
    settings = {"max_completion_length": 16, "bf16": False} | settings
    return trl.GRPOTrainer(
        model,
        reward_funcs=lambda completions, **_: [0.0] * len(completions),
        args=trl.GRPOConfig(**training.arguments(Path("out"), **settings)),
        train_dataset=datasets.Dataset.from_dict({"prompt": ["a"] * 8}),
        callbacks=callbacks,
        rollout_func=rollouts,
    )


def canned(stand_in: Any, model: str = "model", **settings: Any) -> Any:
    return grpo(WorkerRollouts(stand_in, stand_in), [], model, **settings)


def begun(**generation_kwargs: Any) -> Any:
    callback = PublishCallback(CONFIG, files="model", dtype="bfloat16")
    rollouts = WorkerRollouts(weightrelay.Workers(CONFIG), callback)
    trainer = grpo(rollouts, [callback], generation_kwargs=generation_kwargs)
    callback.on_train_begin(trainer.args, trainer.state, None, model=trainer.model)
    callback.close()
    return trainer


def completions(trainer: Any) -> list[tuple[int, ...]]:
    return list(map(tuple, trainer.rollout_func([CHAT] * 4, trainer)["completion_ids"]))


def test_a_vision_model_s_prompts_keep_their_text_and_its_image_token_is_barred() -> None:
    trainer = canned(workers := Canned(), str(models.save_seeing_model(Path("seeing"))))
    [ids] = trainer.rollout_func([CHAT], trainer)["prompt_ids"]
    assert trainer.processing_class.decode(ids) == "user: What is 2 + 2?assistant:"
    assert workers.asked["logit_bias"] == {str(trainer.model.config.image_token_id): -100}


def test_trl_gets_the_prompt_that_the_worker_read() -> None:
    trainer = canned(Canned(), generation_kwargs={"truncate_prompt_tokens": 3})
    [ids] = trainer.rollout_func(["abcdef"], trainer)["prompt_ids"]
    assert trainer.processing_class.decode(ids) == "def"


def test_trl_gets_no_logprobs_that_it_cannot_compare_with_its_own() -> None:
    trainer = canned(Canned(), temperature=0.7, off_policy_mask_threshold=0.5, max_steps=1)
    assert trainer.rollout_func(["a"], trainer)["logprobs"] is None
    assert trainer.train().global_step == 1


def test_a_later_run_of_the_trainer_s_own_publisher_is_not_another_s() -> None:
    own, other = canned(Canned(run=2)), canned(Canned(run=3))
    assert own.rollout_func(["a"], own)["weights_version"] == [2]
    with pytest.raises(weightrelay.Fenced):
        other.rollout_func(["a"], other)


@pytest.mark.parametrize("name", ["no_repeat_ngram_size", "num_beams", "temprature"])
def test_an_option_that_engines_would_ignore_is_refused_by_name(name: str) -> None:
    trainer = canned(Canned(), generation_kwargs={name: 2})
    with pytest.raises(weightrelay.BadConfig, match=name):
        trainer.rollout_func(["a"], trainer)


def test_transformers_options_give_the_tokens_that_trl_makes_by_itself() -> None:
    trainer = begun(do_sample=False, max_new_tokens=5, suppress_tokens=list(range(200)))
    given = trainer.rollout_func([CHAT], trainer)
    trainer.rollout_func = None
    assert (given["prompt_ids"], given["completion_ids"]) == trainer._generate([CHAT])[:2]


def test_a_rollout_ends_at_any_of_trl_s_end_tokens() -> None:
    trainer = begun(seed=0)
    trainer.eos_token_ids += range(100)
    made = completions(trainer)
    assert any(it[-1] < 100 for it in made)
    assert not any(token < 100 for it in made for token in it[:-1])


def test_a_seed_repeats_a_run_and_no_completion_within_it() -> None:
    trainer = begun(seed=7, min_tokens=8)
    first, second = completions(trainer), completions(trainer)
    trainer.state.global_step = 1
    assert len({*first, *second, *completions(trainer)}) == 12
    trainer.state.global_step = 0
    assert completions(trainer) == first


def test_rollouts_come_within_a_notebook_s_event_loop() -> None:
    async def cell() -> int:
        return len(completions(begun()))

    assert asyncio.run(cell()) == 4


def loaded(**settings: Any) -> Any:
    return transformers.AutoModelForCausalLM.from_pretrained("model", dtype="float32", **settings)


def roll_out(model: Any, prompt: Any, **options: Any) -> Rollout:
    with weightrelay.Publisher(CONFIG) as publisher:
        number = publisher.publish(model, dtype="bfloat16", **options).number
    workers = weightrelay.Workers(CONFIG)
    return workers.generate([prompt], min_version=number, max_tokens=8, temperature=0)[0]


def test_a_template_that_reads_only_parts_gets_a_chat_s_text() -> None:
    template = b"{% for m in messages %}{% for it in m.content %}[{{ it.text }}]{% endfor %}"
    files = read_files("model") | {"chat_template.jinja": template + b"{% endfor %}"}
    tokenizer = transformers.AutoTokenizer.from_pretrained("model")
    for content, text in ("ab", "[ab]"), ([{"type": "text", "text": it} for it in "ab"], "[a][b]"):
        rollout = roll_out(loaded(), [{"role": "user", "content": content}], files=files)
        assert tokenizer.decode(rollout.prompt_token_ids) == text


def test_a_version_has_the_live_model_s_settings_whatever_its_files_say() -> None:
    yarn = {"rope_type": "yarn", "factor": 4.0, "rope_theta": 10000.0}
    for model, files in (loaded(rope_parameters=yarn), "model"), (loaded(rms_norm_eps=0.1), None):
        assert distance(model, [roll_out(model, list(range(3, 15)), files=files)]) < 1e-3


def test_a_configuration_that_is_the_model_s_keeps_its_bytes() -> None:
    config = json.dumps(json.loads(Path("model/config.json").read_bytes())).encode()
    model = loaded(use_cache=False, pad_token_id=7, attention_dropout=0.1)
    roll_out(model, "a", files=read_files("model") | {"config.json": config})
    with weightrelay.attach(CONFIG, "us-worker-1").pin() as weights:
        assert weights.files["config.json"] == config


def test_the_loss_is_corrected_for_a_step_that_was_not_published() -> None:
    def train(**settings: Any) -> Any:
        callback = PublishCallback(CONFIG, every=2, files="model", dtype="bfloat16")
        rollouts = WorkerRollouts(weightrelay.Workers(CONFIG), callback, seed=1)
        trainer = grpo(rollouts, [callback], max_steps=2, **settings)
        trainer.reward_funcs = [lambda completion_ids, **_: [float(it[0]) for it in completion_ids]]
        trainer.train()
        assert not trainer.use_vllm
        return trainer

    corrected, plain = train(), train(vllm_importance_sampling_correction=False)
    assert corrected.state.log_history[-1]["sampling/sampling_logp_difference/max"] > 0.01
    assert not torch.equal(corrected.model.lm_head.weight, plain.model.lm_head.weight)


@pytest.mark.parametrize("option", [{"quantize": "fp8_block"}, {"skip_if_busy": True}])
def test_rollouts_of_other_weights_are_refused_if_nothing_can_correct_for_them(
    option: dict[str, Any],
) -> None:
    rollouts = WorkerRollouts(weightrelay.Workers(CONFIG), PublishCallback(CONFIG, **option))
    with pytest.raises(weightrelay.BadConfig, match="only at a temperature of 1"):
        rollouts(["a"], grpo(rollouts, [], temperature=0.7))


def test_a_step_that_an_outage_left_out_is_published_before_its_rollouts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Off a temperature of 1, nothing could correct the loss for rollouts of the step before."""
    finish, outages, steps = Session.finish, ["1", "1"], list[int | None]()

    async def finish_or_fail(session: Session, state: Any, manifest: Any, changed: Any) -> None:
        if manifest.labels["step"] in outages:
            outages.pop()
            raise weightrelay.Unavailable("the stores are out")
        await finish(session, state, manifest, changed)

    class Noting(weightrelay.Workers):
        def generate(self, prompts: Any, **options: Any) -> list[Rollout]:
            made = super().generate(prompts, **options)
            steps.append(made[0].segments[0].step)
            return made

    monkeypatch.setattr(Session, "finish", finish_or_fail)
    callback = PublishCallback(CONFIG, max_failures=2, files="model", dtype="bfloat16")
    grpo(WorkerRollouts(Noting(CONFIG), callback), [callback], temperature=0.7, max_steps=2).train()
    assert steps == [0, 1]


def test_one_rank_alone_may_ask_for_rollouts(monkeypatch: pytest.MonkeyPatch) -> None:
    callback = PublishCallback(CONFIG, max_failures=1, files="model", dtype="bfloat16")
    trainer = grpo(WorkerRollouts(weightrelay.Workers(CONFIG), callback), [], temperature=0.7)
    for event in callback.on_train_begin, callback.on_step_end:
        event(trainer.args, trainer.state, None, model=trainer.model)
    monkeypatch.setattr(callback, "_device", "cpu")  # With no group, any collective now raises.
    with contextlib.closing(callback):
        assert len(completions(trainer)) == 4
