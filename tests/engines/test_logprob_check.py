"""The logprob check, with real models and two real workers."""

import asyncio
import contextlib
import copy
import itertools
import logging
import random
from collections.abc import Iterator
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, patch

import httpx
import PIL.Image  # type: ignore[import-not-found]
import pytest
import torch
import transformers
from prometheus_client import REGISTRY
from torch.distributed.fsdp import fully_shard

import weightrelay
from tests.conftest import Launch
from tests.engines import models
from tests.engines.test_callback import AtSteps
from tests.engines.test_trl import grpo
from tests.engines.training import make_trainer, tiny_model
from weightrelay import LogprobCheck, LogprobMismatch, Version, Workers
from weightrelay.config import EngineSettings
from weightrelay.integrations.callback import PublishCallback
from weightrelay.integrations.trl import WorkerRollouts
from weightrelay.local.launcher import LocalCluster
from weightrelay.rollouts.gateway import Gateway
from weightrelay.segments import Rollout, Segment, chat
from weightrelay.trainers.logprobs.limits import Rounding
from weightrelay.trainers.trl import logprobs_of_the_loss

pytestmark = pytest.mark.filterwarnings("ignore:.*rollout_func")

CONFIG = "lab/cluster.toml"
STEPS = itertools.count(100)
VERSION = Version(5, "new", 0, 0, keyframe=False)


def sampled(model: Any, seed: int, worker: str = "a", count: int = 96) -> Rollout:
    """Make a rollout of VERSION without a cluster."""
    with torch.random.fork_rng(), torch.no_grad():
        torch.manual_seed(seed)
        options = {"do_sample": True, "top_k": 0, "min_new_tokens": count, "pad_token_id": 0}
        ids = model.generate(torch.tensor([[seed, 2, 3]]), max_new_tokens=count, **options)
        logprobs = model(ids).logits[0, 2:-1].float().log_softmax(-1)[range(count), ids[0, 3:]]
    segment = Segment(5, "new", "", ids[0, 3:].tolist(), logprobs.tolist(), workers=(worker,))
    return Rollout([segment], [seed, 2, 3], "length")


def colder(model: Any) -> Any:
    return lambda ids: model(ids).logits / 0.5


@pytest.fixture
def nobody() -> Any:
    """Stands in for `Workers` where no worker has to be asked anything."""
    return SimpleNamespace(excluded={})


def test_it_leaves_gradients_modes_and_random_numbers_alone(nobody: Workers) -> None:
    model = models.tiny_model(1, attention_dropout=0.5).float()
    rollouts = [sampled(model, 1)]
    model.train().model.layers[0].mlp.eval()
    model.model.norm.register_forward_hook(lambda *_: None if torch.rand(()) < 2 else 0)
    modes, states = (
        [it.training for it in model.modules()],
        (torch.get_rng_state(), random.getstate()),
    )
    with torch.autocast("cpu"):
        assert (check := LogprobCheck(nobody, model)).step(VERSION, rollouts) == rollouts
        assert torch.equal(torch.get_rng_state(), states[0])
        assert random.getstate() == states[1]
        assert [it.training for it in model.modules()] == modes
        assert all(it.grad is None for it in model.parameters())
        model(torch.tensor([[1, 2]])).logits.sum().backward()
    assert all(it.grad is not None for it in model.parameters())
    assert 0 < check.gaps["a"].mean < 0.03


def test_a_compiled_wrapper_is_called_as_it_is(nobody: Workers) -> None:
    class Wrapper(torch.nn.Module):  # type: ignore[misc]
        def __init__(self) -> None:
            super().__init__()
            self.inner = torch.nn.Embedding(models.VOCABULARY, models.VOCABULARY)

        def forward(self, ids: Any) -> Any:
            return self.inner(ids) * 3

    rollouts = [sampled(models.tiny_model(1), 1, name) for name in "ab"]
    torch.compiler.reset()  # A wrapper may be compiled only so many times in one process.
    compiled = torch.compile(Wrapper(), backend="eager", fullgraph=True)
    with pytest.raises(LogprobMismatch, match="2 of the 2 workers"):
        LogprobCheck(nobody, compiled).step(VERSION, rollouts)


def test_only_the_tokens_of_that_version_are_compared(nobody: Workers) -> None:
    rollout = sampled(model := models.tiny_model(1), 1)
    [whole] = rollout.segments

    def part(start: int, end: int, **tag: Any) -> Segment:
        logprobs = [-30.0] * (end - start) if tag else whole.logprobs[start:end]
        return replace(whole, token_ids=whole.token_ids[start:end], logprobs=logprobs, **tag)

    spans = [part(0, 20, hash="old"), part(20, 40, version=4), part(40, 70), part(70, 96, hash="")]
    seeing = replace(rollout, segments=[part(0, 96, text="a cat")], has_media=True)
    (check := LogprobCheck(nobody, model)).step(VERSION, [replace(rollout, segments=spans), seeing])
    assert (check.gaps["a"].tokens, check.gaps["a"].mean) == (30, 0)


def test_a_version_in_fp8_has_wider_limits(nobody: Workers) -> None:
    model = models.tiny_model(1)
    rollouts, excesses = [sampled(model, 1)], []
    for version in VERSION, replace(VERSION, is_quantized=True):
        check = LogprobCheck(nobody, model, forward=lambda ids: model(ids).logits * 1.02)
        check.step(version, rollouts)
        excesses.append(check.gaps["a"].excess)
    assert excesses[0] > 1.5 * excesses[1] > 0


def test_experts_and_a_trainer_in_fp8_are_recognised() -> None:
    model = models.tiny_model(1)
    assert Rounding.of(model) == Rounding()
    model.lm_head = type("Float8Linear", (torch.nn.Module,), {})()
    assert Rounding.of(model) == Rounding(is_quantized=True)
    with torch.device("meta"):
        model = transformers.GraniteMoeModel(transformers.GraniteMoeConfig(num_hidden_layers=1))
    assert Rounding.of(model) == Rounding(has_experts=True)


def seeing(folder: Path, colour: str, worker: str = "a") -> tuple[Rollout, Any]:
    """Make a rollout of VERSION from an image, and give the processor's output for its prompt."""
    model = transformers.AutoModelForImageTextToText.from_pretrained(folder, dtype="float32")
    image = {"type": "image", "image": PIL.Image.new("RGB", (64, 64), colour)}
    inputs = transformers.AutoProcessor.from_pretrained(folder).apply_chat_template(
        [{"role": "user", "content": [image]}], tokenize=True, return_dict=True, return_tensors="pt"
    )
    prompt, reply = inputs["input_ids"][0].tolist(), list(range(40, 104))
    with torch.no_grad():
        logits = model(torch.tensor([prompt + reply]), pixel_values=inputs["pixel_values"]).logits
    logprobs = logits[0, len(prompt) - 1 : -1].log_softmax(-1)[range(64), reply].tolist()
    segment = Segment(5, "new", "", reply, logprobs, workers=(worker,))
    return Rollout([segment], prompt, "length", has_media=True), inputs


def test_rollouts_with_images_are_compared(
    nobody: Workers, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    folder = models.save_seeing_model(tmp_path / "seeing")
    model = transformers.AutoModelForImageTextToText.from_pretrained(folder, dtype="float32")
    # Their token ids are the same, so only their images tell them apart.
    made = seeing(folder, "red"), seeing(folder, "blue", "b")
    rollouts, inputs = [it[0] for it in made], [it[1] for it in made]
    (check := LogprobCheck(nobody, model)).step(VERSION, rollouts, media=inputs.__getitem__)
    assert [(it.tokens, it.mean < 1e-4) for it in check.gaps.values()] == [(64, True)] * 2
    with pytest.raises(LogprobMismatch, match="2 of the 2 workers"):
        LogprobCheck(nobody, model, tolerance=0.1).step(
            VERSION, rollouts, media=lambda at: inputs[1 - at]
        )
    with caplog.at_level(logging.WARNING, "weightrelay"):
        LogprobCheck(nobody, model).step(VERSION, rollouts)
    assert "no rollout with an image or a sound: give `step` media=" in caplog.text


def test_an_older_rollout_with_an_image_is_scored(nobody: Any, tmp_path: Path) -> None:
    folder = models.save_seeing_model(tmp_path / "seeing")
    model = transformers.AutoModelForImageTextToText.from_pretrained(folder, dtype="float32")
    red, inputs = seeing(folder, "red")
    messages = [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": "red"}}]}]

    async def post(*_: Any, **__: Any) -> Any:
        choice = {"message": {"content": "a"}, "token_ids": [9] * 99, "finish_reason": "stop"}
        tags = {"weights_version": 4, "weights_hash": "old"}
        return {"choices": [choice], "prompt_token_ids": red.prompt_token_ids, **tags}

    client: Any = SimpleNamespace(post=post)
    asked = {"max_tokens": 99, "max_segments": 1, "seed": 1, "chat_template_kwargs": {"a": 1}}
    older: Any = asyncio.run(chat(client, messages=messages, **asked))  # type: ignore[arg-type]
    (published := Future[Version]()).set_result(VERSION)
    nobody.agenerate = AsyncMock(return_value=[red])
    check = LogprobCheck(nobody, model)
    assert check.step(published, [older], media=lambda _: inputs) == [older]
    assert (check.gaps["a"].tokens, check.gaps["a"].mean < 1e-4) == (64, True)
    nobody.agenerate.assert_awaited_once_with(
        [messages], min_version=5, max_tokens=64, chat_template_kwargs={"a": 1}
    )
    nobody.agenerate = AsyncMock(side_effect=[[seeing(folder, "blue", it)[0]] for it in "ab"])
    check = LogprobCheck(nobody, model, tolerance=0.1)
    with pytest.raises(LogprobMismatch, match="2 of the 2 workers"):
        check.step(VERSION, [older, older], media=lambda _: inputs)


def test_trl_scores_a_rollout_with_its_images(nobody: Workers, tmp_path: Path) -> None:
    folder = models.save_seeing_model(tmp_path / "seeing")
    with contextlib.chdir(tmp_path):
        trainer = grpo(
            None, [], str(folder), temperature=0.5, model_init_kwargs={"dtype": "float32"}
        )
    check = LogprobCheck(nobody, trainer.model, forward=partial(logprobs_of_the_loss, trainer))
    images = [PIL.Image.new("RGB", (64, 64), "red")]
    check.step(VERSION, [seeing(folder, "red")[0]], media=lambda _: {"images": images})
    assert check.gaps["a"].mean < 1e-3


def test_it_checks_the_first_step_that_it_can_and_then_regularly(
    nobody: Workers, caplog: pytest.LogCaptureFixture
) -> None:
    rollouts, scored = [sampled(model := models.tiny_model(1), 1, count=4)], list[int]()

    def forward(ids: Any) -> Any:
        scored.append(step)
        return model(ids)

    check = LogprobCheck(nobody, model, forward=forward, every=3)
    with caplog.at_level(logging.WARNING, "weightrelay"):
        for step in range(1, 18):
            check.step(VERSION if step < 9 else None, rollouts if step > 1 else [])
    assert scored == [2, 5, 8]
    assert [it[:50] for it in caplog.messages] == [
        "the logprob check has compared nothing for 9 steps"
    ]
    assert REGISTRY.get_sample_value("weightrelay_logprob_unchecked_steps") == 9


def test_a_forward_pass_of_another_shape_is_explained(nobody: Workers) -> None:
    model = models.tiny_model(1)
    check = LogprobCheck(nobody, model, forward=lambda ids: model(ids, logits_to_keep=1))
    with pytest.raises(weightrelay.BadConfig, match=r"gave the shape \(1, 1, 300\)"):
        check.step(VERSION, [sampled(model, 1, count=4)])


def on_a_rank(rank: int, folder: Path, workers: Workers) -> None:
    meeting = f"file://{folder}/meeting"
    torch.distributed.init_process_group("gloo", meeting, rank=rank, world_size=2)
    model = models.tiny_model(1).float()
    rollouts = [sampled(model, seed, name) for seed, name in enumerate("ab" * rank)]
    for part in (*model.model.layers, model):
        fully_shard(part)
    assert (check := LogprobCheck(workers, model)).step(VERSION, rollouts) == rollouts
    assert check.gaps.keys() == {"a", "b"}
    assert all(hasattr(it, "to_local") for it in model.parameters())
    LogprobCheck(workers, model, forward=colder(model)).step(VERSION if rank else None, rollouts)
    with pytest.raises(LogprobMismatch):
        LogprobCheck(workers, model, forward=colder(model)).step(VERSION, rollouts)
    # Only the second rank has a sound, and the first must run the same passes with the same input.
    heard, passes = [replace(it, has_media=True) for it in rollouts[1:]], []

    def listening(ids: Any, sound: Any = None) -> Any:
        passes.append(sound and sound.item())
        return model(ids)

    (check := LogprobCheck(workers, model, forward=listening)).step(
        VERSION, [*heard, *rollouts[:1]], media=lambda _: {"sound": torch.tensor(7)}
    )
    assert (passes, set(check.gaps)) == ([None, 7], {"a", "b"})
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()


def test_sharded_ranks_raise_together_though_one_has_no_rollouts(
    nobody: Workers, tmp_path: Path
) -> None:
    torch.multiprocessing.spawn(on_a_rank, (tmp_path, nobody), nprocs=2)


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    engine = EngineSettings("transformers", options={"threads": 1})
    with (
        contextlib.chdir(tmp_path_factory.mktemp("logprobs")),
        LocalCluster("lab", 1, 2, relays=1, engine=engine) as local,
        # Versions would come 5 s apart, lest a worker fall behind. Here each is awaited.
        patch("weightrelay.publisher.session.earliest_commit_s", return_value=0.0),
    ):
        models.save(models.tiny_model(1), Path("model"))
        of_both(Workers(CONFIG), publish(local, loaded()))  # Both engines have then started.
        yield local


def loaded() -> Any:
    return transformers.AutoModelForCausalLM.from_pretrained("model", dtype="float32")


def publish(local: LocalCluster, model: Any) -> Version:
    """Publish it as a later step, which makes just one version."""
    options: dict[str, Any] = {"dtype": "bfloat16", "files": "model", "begins_run": False}
    with weightrelay.Publisher(CONFIG) as publisher:
        version = publisher.publish(model.state_dict(), step=next(STEPS), **options)
    local.wait_for_version(version.number, timeout_s=300)
    return version


def makers(rollouts: list[Rollout]) -> set[str]:
    return {worker for it in rollouts for segment in it.segments for worker in segment.workers}


def of_both(workers: Workers, version: Version) -> list[Rollout]:
    """A relay may not yet have heard that a worker serves."""
    made: list[Rollout] = []
    while len(makers(made)) < 2:
        made = workers.generate(
            ["a"] * 4, min_version=version.number, max_tokens=64, ignore_eos=True
        )
    return made


@pytest.fixture
def spoiled(lab: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> str:
    """The address of a worker whose logprobs are all off by a fifth."""
    post, address = Gateway.post, lab.address("us-worker-2")

    async def post_and_spoil(gateway: Gateway, *given: Any) -> Any:
        reply: Any = await post(gateway, *given)
        for choice in reply["choices"] if gateway._url.endswith(address) else ():
            if told := choice.get("logprobs"):
                told["token_logprobs"] = [it and 1.2 * it for it in told["token_logprobs"]]
        return reply

    monkeypatch.setattr(Gateway, "post", post_and_spoil)
    return address


def test_a_worker_that_alone_differs_is_taken_out(lab: LocalCluster, spoiled: str) -> None:
    version, workers = publish(lab, model := loaded()), Workers(CONFIG)
    rollouts = of_both(workers, version)
    kept = LogprobCheck(workers, model).step(version, rollouts)
    assert kept == [it for it in rollouts if spoiled not in makers([it])]
    assert list(workers.excluded) == [spoiled]
    assert REGISTRY.get_sample_value("weightrelay_logprob_excluded", {"worker": spoiled}) == 1
    assert spoiled not in makers(workers.generate(["a"] * 8, min_version=1, max_tokens=2))


def test_a_trainer_s_fault_is_not_blamed_on_the_only_worker_in_the_batch(lab: LocalCluster) -> None:
    version, workers = publish(lab, model := loaded()), Workers(CONFIG)
    with pytest.raises(LogprobMismatch, match="2 of the 2 workers"):
        LogprobCheck(workers, model, forward=colder(model)).step(
            version, of_both(workers, version)[:1]
        )
    assert not workers.excluded


@pytest.mark.parametrize("names_workers", [True, False])
def test_a_small_gap_is_a_mismatch_only_if_the_workers_caches_are_plain(
    lab: LocalCluster, monkeypatch: pytest.MonkeyPatch, names_workers: bool
) -> None:
    version, workers = publish(lab, model := loaded()), Workers(CONFIG)

    def off_by_a_little(rollout: Rollout) -> Rollout:
        [it] = rollout.segments
        logprobs = [value + 0.22 * (-1) ** at for at, value in enumerate(it.logprobs)]
        it = replace(it, logprobs=logprobs, workers=it.workers if names_workers else ())
        return replace(rollout, segments=[it])

    rollouts = list(map(off_by_a_little, of_both(workers, version)))
    with pytest.raises(LogprobMismatch, match=r"differ by 0\.2"):
        LogprobCheck(workers, model).step(version, rollouts)

    async def with_a_cache_in_fp8(_: Gateway) -> Any:
        return {"has_plain_cache": False}

    monkeypatch.setattr(Gateway, "model", with_a_cache_in_fp8)
    assert LogprobCheck(workers, model).step(version, rollouts) == rollouts


def test_workers_score_an_asynchronous_trainer_s_sequences_later(
    lab: LocalCluster, spoiled: str
) -> None:
    workers, model = Workers(CONFIG), models.tiny_model(2).float()
    old = of_both(workers, publish(lab, loaded()))
    published, later = Future[Version](), copy.deepcopy(model)
    sound, unsound = (LogprobCheck(workers, model, forward=it) for it in (model, colder(model)))
    assert sound.step(published, old) == unsound.step(published, old) == old
    model.lm_head.weight.data.zero_()  # Training goes on.
    published.set_result(publish(lab, later))
    with pytest.raises(LogprobMismatch):
        unsound.wait()
    sound.wait()
    assert list(workers.excluded) == [spoiled]
    assert sound.gaps[lab.address("us-worker-1")].mean < 0.05


def test_scores_from_a_later_version_are_not_compared(lab: LocalCluster) -> None:
    version, workers = publish(lab, model := loaded()), Workers(CONFIG)
    rollouts = of_both(workers, publish(lab, models.tiny_model(2)))
    (check := LogprobCheck(workers, model)).step(version, rollouts)
    check.wait()
    assert not check.gaps


def test_an_echo_has_the_prompt_s_text_and_logprobs(lab: LocalCluster) -> None:
    publish(lab, model := loaded())
    trust, headers = lab.rollout_credentials()
    body = {"prompt": "ab" * 300, "echo": True, "logprobs": 0, "max_tokens": 2, "n": 2}
    url, body = lab.url("us-worker-1") + "/v1/completions", body | {"return_token_ids": True}
    reply = httpx.post(url, json=body, headers=headers, verify=trust or True, timeout=300)
    for choice in reply.json()["choices"]:
        ids = torch.tensor([choice["prompt_token_ids"] + choice["token_ids"]])
        own = model(ids).logits[0, :-1].log_softmax(-1).gather(1, ids[0, 1:, None]).flatten()
        first, *rest = choice["logprobs"]["token_logprobs"]
        assert (first, choice["text"][:600]) == (None, "ab" * 300)
        assert rest == pytest.approx(own.tolist(), abs=0.3)
        assert choice["logprobs"]["text_offset"][:601] == list(range(601))


def trl_trainer(workers: Workers, **settings: Any) -> Any:
    callback = PublishCallback(CONFIG, files="model", dtype="bfloat16")
    rollouts = WorkerRollouts(workers, callback, ignore_eos=True)
    return grpo(rollouts, [callback], max_steps=1, max_completion_length=64, **settings)


@pytest.mark.parametrize("temperature", [1.0, 0.5])
def test_trl_raises_before_its_first_step_if_its_loss_sees_other_logprobs(
    lab: LocalCluster, temperature: float
) -> None:
    trainer = trl_trainer(Workers(CONFIG), temperature=temperature)
    own = trainer._get_per_token_logps_and_entropies
    trainer._get_per_token_logps_and_entropies = lambda *it: (1.2 * own(*it)[0], None, None)
    with pytest.raises(LogprobMismatch), contextlib.closing(trainer.rollout_func._callback):
        trainer.train()
    assert trainer.state.global_step == 0


def test_trl_trains_on_without_a_worker_that_differs(lab: LocalCluster, spoiled: str) -> None:
    of_both(workers := Workers(CONFIG), publish(lab, loaded()))
    trainer, seen = trl_trainer(workers, temperature=0.5), list[list[int]]()
    generate, made = workers.generate, list[Rollout]()

    def record(*given: Any, **options: Any) -> list[Rollout]:
        made.extend(batch := generate(*given, **options))
        return batch

    def reward(completion_ids: list[list[int]], **_: Any) -> list[float]:
        seen.extend(completion_ids)
        return [0.0] * len(completion_ids)

    workers.generate, trainer.reward_funcs = record, [reward]  # type: ignore[method-assign]
    ids = torch.tensor([[1, 2, 3]])
    given = trainer.model, ids, torch.ones_like(ids), 2
    before = trainer._get_per_token_logps_and_entropies(*given)[0]
    assert trainer.train().global_step == 1
    assert list(workers.excluded) == [spoiled]
    assert sorted(seen) == sorted(it.token_ids for it in made if spoiled not in makers([it]))
    assert torch.equal(trainer._get_per_token_logps_and_entropies(*given)[0], before)


def train_alone(model: Any, folder: Path) -> PublishCallback:
    """Train with the callback and no rollouts. Each step lasts until both workers serve it."""
    options: dict[str, Any] = {"files": "model", "engines_compute_the_same": True}
    callback = PublishCallback(CONFIG, dtype="bfloat16", check_every=1, **options)
    pause = AtSteps(dict.fromkeys(range(4), lambda: of_both(Workers(CONFIG), callback.wait())))
    make_trainer(model, folder, [callback, pause]).train()
    return callback


def test_the_callback_alone_compares_and_leaves_training_as_it_was(
    lab: LocalCluster, tmp_path: Path
) -> None:
    check = train_alone(model := loaded(), tmp_path)._check
    assert check is not None
    assert 0 < max(it.mean for it in check._check.gaps.values()) < 0.05
    checked = model.state_dict(), torch.get_rng_state()
    make_trainer(plain := loaded(), tmp_path, []).train()
    torch.testing.assert_close(checked, (plain.state_dict(), torch.get_rng_state()), rtol=0, atol=0)


def test_the_callback_alone_raises_if_the_engines_compute_otherwise(
    lab: LocalCluster, tmp_path: Path
) -> None:
    (model := loaded()).lm_head.register_forward_hook(lambda _, __, logits: 2 * logits)
    with pytest.raises(LogprobMismatch, match="other logprobs than the trainer"):
        train_alone(model, tmp_path)


def test_the_callback_alone_names_a_worker_that_differs(spoiled: str, tmp_path: Path) -> None:
    with pytest.raises(LogprobMismatch, match=spoiled):
        train_alone(loaded(), tmp_path)


def test_the_callback_says_so_if_it_compared_nothing(
    launch: Launch, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    callback = PublishCallback(launch(regions=0).config_path)
    with caplog.at_level(logging.WARNING, "weightrelay"):
        make_trainer(tiny_model(), tmp_path, [callback], max_steps=1).train()
    [said] = (it for it in caplog.messages if "has compared no logprobs" in it)
    assert "no worker that serves" in said
    assert "LogprobCheck(workers, model).step(version, rollouts)" in said
