"""The logprob check within verl's own asynchronous trainer, with its default configuration.

verl's actors and engines need GPUs, so a tiny model stands in for each, and a dict for its queue.
"""

import logging
from concurrent.futures import wait
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
import torch
import transfer_queue
import transformers
import verl
from omegaconf import OmegaConf
from verl.trainer.ppo.v1 import PPOTrainerSeparateAsync
from verl.utils.tensordict_utils import list_of_dict_to_tensordict

from weightrelay import LogprobMismatch
from weightrelay.integrations.verl import RelayCheckpointEngine
from weightrelay.trainers.logprobs import limits
from weightrelay.trainers.verl import check as verl_check

LOGITS = 3 * torch.randn(50, 50, generator=torch.Generator().manual_seed(0))
PROMPT = 5


def logprobs_of(ids: Any, scale: float) -> Any:
    """Give those of all tokens but the first, by a model that sees only the token before."""
    return (scale * LOGITS).log_softmax(-1)[ids[:-1], ids[1:]]


@pytest.fixture(autouse=True)
def queue(monkeypatch: pytest.MonkeyPatch) -> None:
    held: dict[str, dict[str, Any]] = {}

    def put(keys: list[str], partition_id: str, fields: Any) -> None:
        for at, key in enumerate(keys):
            held.setdefault(key, {}).update({name: it[at] for name, it in fields.items()})

    def get(keys: list[str], partition_id: str, select_fields: list[str]) -> Any:
        return list_of_dict_to_tensordict([{it: held[k][it] for it in select_fields} for k in keys])

    monkeypatch.setattr(transfer_queue, "kv_batch_put", put)
    monkeypatch.setattr(transfer_queue, "kv_batch_get", get)


@pytest.fixture(autouse=True)
def dense_model(monkeypatch: pytest.MonkeyPatch) -> None:
    model = SimpleNamespace(hf_config=transformers.LlamaConfig())
    monkeypatch.setattr(verl_check, "omega_conf_to_dataclass", lambda _: model)


class Run:
    """A trainer whose engines multiply their logits by `scale`."""

    def __init__(self, scale: float, settings: list[str]) -> None:
        defaults = Path(verl.__file__).parent / "trainer/config/_generated_ppo_trainer.yaml"
        backend = "actor_rollout_ref.rollout.checkpoint_engine.backend=weightrelay"
        self.trainer = trainer = object.__new__(PPOTrainerSeparateAsync)
        given = OmegaConf.from_dotlist([backend, "actor_rollout_ref.rollout.name=vllm", *settings])
        trainer.config = OmegaConf.merge(OmegaConf.load(defaults), given)
        trainer.global_steps, trainer.local_trigger_step, trainer.parameter_sync_step = 0, 0, 1
        trainer.actor_rollout_wg = trainer.standalone_server_manager = self
        self.scale, self.engines_lead = scale, 0
        RelayCheckpointEngine.build_topology(1, 1, [])

    def compute_log_prob(self, batch: Any) -> Any:
        rows = transfer_queue.kv_batch_get(batch.keys, "train", ["input_ids"])["input_ids"].unbind()
        found = [logprobs_of(it, 1 / batch.extra_info["temperature"]) for it in rows]
        fields = [
            dict.fromkeys(["log_probs", "entropy"], torch.cat([it, torch.zeros(1)])) for it in found
        ]
        transfer_queue.kv_batch_put(batch.keys, "train", list_of_dict_to_tensordict(fields))
        return batch

    def get_client(self) -> Any:
        return self

    async def generate(self, _: str, *, prompt_ids: list[int], sampling_params: Any) -> Any:
        """Answer in the form of verl's `extract_prompt_logprobs`, which needs vLLM to import."""
        assert sampling_params["prompt_logprobs"] == 0
        found = [[it] for it in (*logprobs_of(prompt_ids, self.scale).tolist(), 0.0)]
        held = self.trainer.global_steps - 1 + self.engines_lead
        extra = {"global_steps": held, "prompt_logprobs": found}
        return SimpleNamespace(extra_fields=extra)

    def step(self, *, is_stale: bool = False) -> dict[str, Any]:
        self.trainer.global_steps += 1
        made_at = self.trainer.global_steps - 1 - is_stale
        temperature = self.trainer.config.actor_rollout_ref.rollout.temperature
        scale = self.scale / temperature * (3 if is_stale else 1)
        keys, tags, fields = [], [], list[dict[str, Any]]()
        random = torch.Generator().manual_seed(0)
        for length in 100, 120:
            drawn = [0]
            while len(drawn) < length:
                drawn.append(int(LOGITS[drawn[-1]].softmax(-1).multinomial(1, generator=random)))
            ids, mask = torch.tensor(drawn), torch.ones(length - PROMPT, dtype=torch.long)
            sampled = logprobs_of(ids, scale)[PROMPT - 1 :]
            mask[10:50], sampled[10:50] = 0, 0  # A tool wrote these.
            field = {"input_ids": ids, "responses": ids[PROMPT:], "response_mask": mask}
            fields.append(field | {"rollout_log_probs": sampled, "multi_modal_inputs": {}})
            tags.append(
                {"seq_len": length, "min_global_steps": made_at, "max_global_steps": made_at}
            )
            keys.append(f"{self.trainer.global_steps}_{length}")
        transfer_queue.kv_batch_put(keys, "train", list_of_dict_to_tensordict(fields))
        batch = transfer_queue.KVBatchMeta(keys=keys, tags=tags, partition_id="train")
        self.trainer._compute_old_log_prob(batch, metrics=(metrics := dict[str, Any]()))
        wait(filter(None, [self.trainer.weightrelay_check._pending]))
        old = transfer_queue.kv_batch_get(keys, "train", ["old_log_probs"])["old_log_probs"][1]
        assert torch.allclose(old[:10], logprobs_of(ids, 1 / temperature)[PROMPT - 1 :][:10]) or (
            self.trainer.config.algorithm.rollout_correction.bypass_mode
        )
        return metrics


def test_the_first_step_is_checked_and_then_every_tenth() -> None:
    run = Run(1.0, [])
    gaps = {step: run.step().get("weightrelay/logprob_gap") for step in range(1, 13)}
    assert {step: it for step, it in gaps.items() if it is not None} == {1: 0, 11: 0}
    with pytest.raises(LogprobMismatch, match="verl's engines compute other logprobs"):
        Run(0.5, []).step()


def test_the_limits_follow_from_the_configuration() -> None:
    for setting, right in {
        "quantization.linear=null": limits.DENSE,
        "quantization.linear=FP8_BLOCK": limits.QUANTIZED_WEIGHTS,
        "engine_kwargs.vllm.kv_cache_dtype=fp8": limits.QUANTIZED_CACHE,
    }.items():
        (run := Run(1.0, [f"actor_rollout_ref.rollout.{setting}"])).step()
        assert run.trainer.weightrelay_check._limits == right


@pytest.mark.parametrize(
    ("setting", "is_stale"),
    [
        ("actor_rollout_ref.rollout.temperature=1", True),
        ("actor_rollout_ref.rollout.temperature=0.5", False),
        ("actor_rollout_ref.rollout.top_p=0.9", False),
        ("actor_rollout_ref.rollout.calculate_log_probs=false", False),
        ("algorithm.rollout_correction.bypass_mode=true", True),
    ],
)
def test_engines_score_rollouts_whose_own_logprobs_can_t_be_compared(
    setting: str, is_stale: bool
) -> None:
    sound, unsound = Run(1.0, [setting]), Run(0.5, [setting])
    assert "weightrelay/logprob_gap" not in sound.step(is_stale=is_stale)
    assert sound.step(is_stale=is_stale)["weightrelay/logprob_gap"] == 0
    unsound.step(is_stale=is_stale)
    with pytest.raises(LogprobMismatch):
        unsound.step(is_stale=is_stale)


def test_scores_of_a_later_update_are_not_compared_and_that_is_said(
    caplog: pytest.LogCaptureFixture,
) -> None:
    options = "actor_rollout_ref.rollout.checkpoint_engine.engine_kwargs.weightrelay"
    run = Run(0.5, [f"{options}.check_every=2"])
    run.engines_lead = 1
    with caplog.at_level(logging.WARNING, "weightrelay"):
        for _ in range(7):
            run.step(is_stale=True)
    [said] = (it for it in caplog.messages if "compared nothing for 6 steps" in it)
    assert "had gone on" in said


def test_the_fleet_is_asked_whether_its_caches_are_quantised(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def has_plain_caches() -> bool:
        return False

    fleet = SimpleNamespace(has_plain_caches=has_plain_caches)
    monkeypatch.setattr(verl_check, "Fleet", lambda _: fleet)
    options = "actor_rollout_ref.rollout.checkpoint_engine.engine_kwargs.weightrelay"
    (run := Run(1.0, ["actor_rollout_ref.rollout.name=weightrelay", f"{options}.config=a"])).step()
    assert run.trainer.weightrelay_check._limits == limits.QUANTIZED_CACHE
