"""verl's own managers, router and client on Ray, with rollouts from a real cluster's engine.

verl's training engines need GPUs, so a stand-in gives each step's tensors.
"""

import asyncio
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
import ray
import torch
import verl
from omegaconf import OmegaConf
from safetensors.torch import load_file
from verl.checkpoint_engine import CheckpointEngineManager
from verl.single_controller.base.decorator import Dispatch, register
from verl.utils.config import omega_conf_to_dataclass
from verl.workers.rollout.llm_server import FullyAsyncLLMServerClient, LLMServerManager

from tests.cluster.kit import flatten, served_by
from tests.conftest import Launch
from tests.engines.models import save, tiny_model
from tests.verl.test_checkpoint_engine import Actor, group, send
from weightrelay.client.segments import Rollout, Segment
from weightrelay.config import EngineSettings, Settings
from weightrelay.errors import BadConfig
from weightrelay.integrations.verl import FleetReplica
from weightrelay.trainers.verl import replica

PROMPT = [5, 6, 7]
SAMPLING = {
    "temperature": 1.0,
    "top_p": 1,
    "top_k": -1,
    "repetition_penalty": 1.0,
    "logprobs": True,
}


def weights_of(folder: str, seed: int) -> dict[str, Any]:
    """Each seed has a last norm of its own, which changes every logprob."""
    state: dict[str, Any] = load_file(Path(folder) / "model.safetensors")
    noise = torch.randn(256, generator=torch.Generator().manual_seed(seed))
    return state | {"model.norm.weight": noise.bfloat16()}


class Policy(Actor):
    @register(dispatch_mode=Dispatch.ONE_TO_ALL)  # type: ignore[untyped-decorator]
    def train(self, folder: str, seed: int) -> None:
        self.state = weights_of(folder, seed)

    @register(dispatch_mode=Dispatch.ONE_TO_ALL, blocking=False)  # type: ignore[untyped-decorator]
    async def update_weights(self, global_steps: int, mode: str) -> Any:
        def export() -> tuple[Iterator[Any], None]:
            return iter(self.state.items()), None

        trainer: Any = SimpleNamespace(get_per_tensor_param=export, is_param_offload_enabled=False)
        return await send(trainer, self.engine, global_steps)


def configuration(**options: object) -> Any:
    """This is verl's default, with the lines of docs/verl.md."""
    page = (Path(__file__).parents[2] / "docs/verl.md").read_text()
    lines = page.split("```")[1].replace("\\", "").split()
    given = OmegaConf.from_dotlist([it.lstrip("+") for it in lines if "=" in it])
    defaults = Path(verl.__file__).parent / "trainer/config/_generated_ppo_trainer.yaml"
    config = OmegaConf.merge(OmegaConf.load(defaults), given)
    config.actor_rollout_ref.rollout.response_length = 8
    config.actor_rollout_ref.rollout.ignore_eos = True
    config.actor_rollout_ref.rollout.checkpoint_engine.engine_kwargs.weightrelay.update(options)
    return config


@pytest.mark.usefixtures("on_ray")
def test_rollouts_are_of_the_last_update_for_20_versions_and_across_a_restart(
    launch: Launch, tmp_path: Path
) -> None:
    local = launch(settings=Settings(cutoff_s=3.0), engine=EngineSettings(kind="transformers"))
    folder = str(save(model := tiny_model(0), tmp_path / "model"))
    config = configuration(config=str(local.config_path), files=folder)
    engine = omega_conf_to_dataclass(config.actor_rollout_ref.rollout.checkpoint_engine)
    servers = LLMServerManager.create(config=config)
    client = servers.get_client(client_cls=FullyAsyncLLMServerClient)

    def logprobs_of(ids: list[int]) -> Any:
        with torch.no_grad():
            logits = model(torch.tensor([ids])).logits[0, :-1].float()
        return logits.log_softmax(-1)[range(len(ids) - 1), ids[1:]].numpy()

    async def ask(asked: Any, ids: list[int], **params: Any) -> Any:
        return await asked.generate("id", prompt_ids=ids, sampling_params=params)

    # The second trainer goes back to step 9, with other weights and one rank.
    for ranks, steps in (2, range(12)), (1, range(9, 17)):
        actors = group(Policy, ranks, engine)
        manager = CheckpointEngineManager(engine, actors, servers.get_replicas())
        for step in steps:
            actors.train(folder, seed := 100 * ranks + step)
            number = manager.update_weights(global_steps=step)["weightrelay/version"]
            made = asyncio.run(ask(client, PROMPT, **SAMPLING))
            tags = made.extra_fields
            assert tags["min_global_steps"] == tags["max_global_steps"] == step
            model.load_state_dict(state := weights_of(folder, seed))
            expected = logprobs_of(ids := PROMPT + made.token_ids)
            assert len(made.log_probs) == 8
            assert np.allclose(made.log_probs, expected[len(PROMPT) - 1 :], atol=0.15)
            bits = {name: it.view(torch.int16).numpy() for name, it in sorted(state.items())}
            assert served_by(local, "us-worker-1", number) == (number, flatten(bits))
        scored = asyncio.run(ask(servers.get_client(), ids, max_tokens=1, prompt_logprobs=0))
        assert scored.extra_fields["global_steps"] == step
        assert np.allclose(
            np.ravel(scored.extra_fields["prompt_logprobs"])[:-1], expected, atol=0.15
        )
        manager.wait_for_weight_update()
        manager.close()
        for worker in actors.workers:
            ray.kill(worker)


def test_verl_learns_the_first_and_last_step_of_a_rollout(monkeypatch: pytest.MonkeyPatch) -> None:
    segments = [Segment(n, "", "", [n] * 2, [-n] * 2, step) for n, step in enumerate([3, 3, 4])]
    experts = np.arange(8 * 4).reshape(8, 4)
    rollouts = [Rollout(segments, PROMPT, "stop", routed_experts=experts)]

    async def generate(*_: object, **__: object) -> Rollout:
        return rollouts.pop()

    monkeypatch.setattr(replica, "Fleet", lambda _: SimpleNamespace(generate=generate))
    config = configuration()
    config.actor_rollout_ref.rollout.enable_rollout_routing_replay = True
    server = replica.Server(config.actor_rollout_ref.rollout, experts_per_token=2)

    class Client(FullyAsyncLLMServerClient):  # type: ignore[misc]
        async def _acquire_server(self, *_: object, **__: object) -> Any:
            return "", SimpleNamespace(generate=SimpleNamespace(remote=server.generate))

        def _release_server(self, *_: object, **__: object) -> None:
            pass

    made = asyncio.run(Client(config).generate("id", prompt_ids=PROMPT, sampling_params=SAMPLING))
    assert (made.token_ids, made.stop_reason) == ([0, 0, 1, 1, 2, 2], "completed")
    assert made.log_probs == [-it for it in made.token_ids]
    assert np.array_equal(made.routed_experts, experts.reshape(8, 2, 2))
    assert (made.extra_fields["min_global_steps"], made.extra_fields["max_global_steps"]) == (3, 4)


def test_logprobs_that_verl_would_misread_are_refused() -> None:
    config = configuration().actor_rollout_ref
    config.rollout.temperature = 0.7
    with pytest.raises(BadConfig, match="before temperature"):
        asyncio.run(FleetReplica(0, config.rollout, config.model, 1).init_standalone())
