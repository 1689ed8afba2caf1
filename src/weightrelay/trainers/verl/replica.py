"""A rollout replica for verl, which registers itself as "weightrelay" and stands for the fleet.

It is one Ray actor with no GPU. verl's agent loops send it their requests as they would to an
engine, and verl's checkpoint manager drives it as it would an engine's worker.
"""

import asyncio
from itertools import takewhile
from typing import Any

import ray
from verl.workers.rollout.replica import RolloutReplica, RolloutReplicaRegistry, TokenOutput

from weightrelay.client.segments import Rollout
from weightrelay.errors import BadConfig
from weightrelay.trainers.fleet import Fleet, spans_of
from weightrelay.trainers.verl import BACKEND

_MOST_REQUESTS = 1 << 16  # Ray would let an actor run only 1,000 at once.
_KEEP_REST_S = 60.0  # verl asks for the rest of a rollout after 1 s.


class Server:
    """Answers verl's requests from the fleet."""

    def __init__(self, config: Any, experts_per_token: int | None) -> None:
        self._config, self._experts_per_token = config, experts_per_token
        self._fleet = Fleet(config.checkpoint_engine.engine_kwargs[BACKEND]["config"])
        # Each has a rollout and how many of its tokens verl has, by the request that gets the rest.
        self._rests: dict[tuple[object, ...], tuple[Rollout, int]] = {}

    async def generate(
        self, prompt_ids: list[int], sampling_params: dict[str, Any], **others: Any
    ) -> TokenOutput:
        if any(others.get(f"{it}_data") for it in ("image", "video", "audio")):
            raise BadConfig("verl's prompts reach the workers as token ids: give text alone")
        options, prompt_ids = dict(sampling_params), list(map(int, prompt_ids))
        if options.get("prompt_logprobs") is not None:
            return await self._score(prompt_ids)
        wants_logprobs, session = options.pop("logprobs", False), others.get("session_id")
        rest = self._rests.pop((session, *prompt_ids), None)
        rollout, start = rest or (await self._roll_out(prompt_ids, options), 0)
        # verl tags a reply with one step. So each step's tokens go as a reply of their own, which
        # says that it was aborted, and verl's client then asks for the rest.
        spans = [it for it in spans_of(rollout) if it["start"] >= start]
        spans = list(takewhile(lambda it: it["step"] == spans[0]["step"], spans))
        own = slice(start, end := spans[-1]["end"])
        reason = "length" if rollout.finish_reason == "length" else "completed"
        if end < len(rollout.token_ids):
            reason, key = "aborted", (session, *prompt_ids, *rollout.token_ids[own])
            self._rests[key] = rollout, end
            asyncio.get_running_loop().call_later(_KEEP_REST_S, self._rests.pop, key, None)
        experts = rollout.routed_experts if self._config.enable_rollout_routing_replay else None
        if experts is not None:
            experts = experts[: len(rollout.prompt_token_ids) + end - 1]
            experts = experts.reshape(len(experts), -1, self._experts_per_token)
        return TokenOutput(
            token_ids=rollout.token_ids[own],
            log_probs=rollout.logprobs[own] if wants_logprobs else None,
            routed_experts=experts,
            stop_reason=reason,
            extra_fields={"global_steps": spans[0]["step"]},
        )

    async def _roll_out(self, prompt_ids: list[int], options: dict[str, Any]) -> Rollout:
        config = self._config
        room = config.prompt_length + config.response_length - len(prompt_ids)
        options.setdefault("max_tokens", options.pop("max_new_tokens", config.response_length))
        options["max_tokens"] = max(1, min(options["max_tokens"], room))
        options.setdefault("ignore_eos", config.ignore_eos)
        wants_experts = config.enable_rollout_routing_replay
        return await self._fleet.generate(prompt_ids, wants_experts=wants_experts, **options)

    async def _score(self, ids: list[int]) -> TokenOutput:
        """Answer the logprob check in the form of verl's engines, which end the list with a 0."""
        step, found = await self._fleet.score(ids)
        fields = {"global_steps": step, "prompt_logprobs": [[it] for it in (*found, 0.0)]}
        return TokenOutput(token_ids=[], stop_reason="completed", extra_fields=fields)

    # verl calls these on an engine's worker. The fleet takes each update without them.

    def execute_checkpoint_engine(self, *_: object, **__: object) -> dict[str, object]:
        return {}

    def fetch_rollout_layout(self) -> None:
        pass

    def update_weights(self, global_steps: int | None = None) -> None:
        pass


class FleetReplica(RolloutReplica):  # type: ignore[misc]
    """Its list of `servers` stays empty, so verl finds nothing to put to sleep or to abort."""

    async def init_standalone(self, resource_pool: object = None) -> None:
        await self.launch_servers()

    async def init_hybrid(self, worker_group: object) -> None:
        raise BadConfig(
            "the fleet shares no GPU with the actors: set trainer.v1.trainer_mode=separate_async,"
            " and leave hybrid_rollout.enable_switch off"
        )

    async def launch_servers(self) -> None:
        _check(self.config)
        experts_per_token = None
        if self.config.enable_rollout_routing_replay:
            from verl.utils.config import omega_conf_to_dataclass

            model = omega_conf_to_dataclass(self.model_config).hf_config
            experts_per_token = model.get_text_config().num_experts_per_tok
        actor = ray.remote(num_cpus=0, max_concurrency=_MOST_REQUESTS)(Server)
        self._server_handle = actor.remote(self.config, experts_per_token)
        self._server_address, self.workers = f"{BACKEND}-{self.replica_rank}", [self._server_handle]
        await self._server_handle.fetch_rollout_layout.remote()  # This raises if it can't start.

    def get_metrics_server_endpoints(self) -> list[object]:
        return []


def _check(config: Any) -> None:
    if config.checkpoint_engine.backend != BACKEND:
        raise BadConfig(f"rollout.name={BACKEND} needs checkpoint_engine.backend={BACKEND} too")
    is_plain = config.temperature == 1 and config.top_p == 1 and config.top_k <= 0
    if config.calculate_log_probs and config.logprobs_mode != "raw_logprobs" and not is_plain:
        raise BadConfig(
            "workers give logprobs from before temperature, top_p and top_k, and verl expects them"
            " from after: set rollout.calculate_log_probs=false, or logprobs_mode=raw_logprobs"
        )


RolloutReplicaRegistry.register(BACKEND, lambda: FleetReplica)
