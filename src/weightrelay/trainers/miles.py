"""The connector to Miles, as four of its hooks. See docs/miles.md.

`RelayProtocol` publishes each update, and `generate` gets each rollout from the fleet. `no_engines`
keeps Miles from starting engines of its own, and `check_logprobs` makes the logprob check.
A version's step is Miles' weight version. Each hook imports only the parts of Miles that it needs,
since they run in different processes.
"""

import argparse
import asyncio
import base64
import functools
import json
from dataclasses import dataclass
from typing import Any

import numpy as np
from miles.backends.training_utils.weight_update.hf_weight_iterator import WeightUpdatePlacement
from miles.backends.training_utils.weight_update.protocol import WeightTransferProtocol

from weightrelay.client.segments import Rollout
from weightrelay.errors import BadConfig, LogprobMismatch, Rejected
from weightrelay.publisher import Version
from weightrelay.runtime.logging import logger
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import run_apart
from weightrelay.trainers.fleet import Fleet, spans_of
from weightrelay.trainers.logprobs.gap import measure_each
from weightrelay.trainers.logprobs.limits import Rounding
from weightrelay.trainers.updates import Pushed, Sender

_LOOK_FOR_ABORT_S = 0.2
# The workers' engines give none of what these flags need.
_REFUSED_FLAGS = (
    *("use_rollout_indexer_replay", "use_sampling_support_replay", "use_output_store"),
    *("rollout_top_logprobs_num", "require_prefill_weight_versions"),
)
_USES_LOGPROBS = "use_tis", "use_rollout_logprobs", "get_mismatch_metrics"
_FOR_TEXT_ALONE = "no_stop_trim", "spaces_between_special_tokens"  # Only SGLang knows the first.


def _add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--weightrelay-config", required=True, help="the path of cluster.toml")
    add("--weightrelay-options", default="{}", help="dtype, files and so on, as JSON")
    add("--weightrelay-check-every", type=int, default=0, help="only for an on-policy job")
    add("--weightrelay-check-tolerance", type=float, default=1.0)


@dataclass
class _Due:
    """The version that this rank's next microbatch is to be checked against, if any."""

    version: Version | None = None


_due = _Due()


class RelayProtocol(WeightTransferProtocol):  # type: ignore[misc]
    required_placement = WeightUpdatePlacement(gather_pp=False, spread_across_replicas=True)
    use_weight_update_session = False  # The workers pause and swap by themselves.
    add_arguments = staticmethod(_add_arguments)

    def __init__(self, args: Any) -> None:
        super().__init__(args)
        options = {"files": args.hf_checkpoint} | json.loads(args.weightrelay_options)
        self._sender = Sender(args.weightrelay_config, **options)
        self._is_replicated, self._update_count = False, 0
        self._update: Pushed | None = None

    @classmethod
    def validate_args(cls, args: Any) -> None:
        if refused := [it for it in _REFUSED_FLAGS if getattr(args, it, None)]:
            raise BadConfig(f"the workers can't serve a job with {refused[0]}: turn it off")
        if args.rollout_temperature != 1 and any(getattr(args, it) for it in _USES_LOGPROBS):
            raise BadConfig(
                "workers give logprobs from before the temperature, and Miles expects them from"
                f" after: sample at 1, or turn off {', '.join(_USES_LOGPROBS)}"
            )

    def connect(self, *, parallel_state: Any, placement: Any, **_: object) -> None:
        from miles.backends.training_utils.weight_update import utils

        self.rollout_engines: list[Any] = []
        self.is_sender = True
        if not placement.spread_across_replicas:
            self._is_replicated = placement.gather_pp or parallel_state.pp.size == 1
            if not self._is_replicated:  # One replica of each stage of the pipeline sends.
                replica, _count = utils.get_data_replica_rank_and_size(parallel_state, placement)
                self.is_sender = replica == 0

    def begin_sync(self, weight_version: int, iter_buckets: object) -> bool:
        if self._update:
            self._update.abandon()
        self._update = Pushed(self._sender, is_replicated=self._is_replicated, step=weight_version)
        return True

    def send_bucket(self, bucket: list[tuple[str, Any]]) -> None:
        assert self._update
        self._update.push(bucket)

    def finalize(self, weight_version: int) -> None:
        assert self._update
        update, self._update = self._update, None
        version = update.finish()
        self.update_weight_metrics = {
            "weightrelay/version": version.number,
            "weightrelay/bytes": version.size_bytes,
        }
        _due.version = version if self._is_on_policy() else None
        self._update_count += 1

    def _is_on_policy(self) -> bool:
        """Miles' hook doesn't say which weights made a sample. After a job's first update they can
        only be that update's, unless a checkpoint has brought older samples back."""
        args = self.args
        if self._update_count:
            return bool(every := args.weightrelay_check_every) and self._update_count % every == 0
        return not (args.start_rollout_id and (args.partial_rollout or args.fully_async))


def no_engines(args: Any, *, capability: object) -> Any:
    """Return a provider of inference engines that has none."""
    from miles.utils.workers.worker_provider.base import BaseWorkerProvider

    class NoEngines(BaseWorkerProvider):  # type: ignore[misc]
        async def get_addrs(self, worker_name: str) -> Any:
            raise LookupError(worker_name)

        def get_worker_infos(self, *, cell_ids: list[str]) -> list[Any]:
            return []

        async def watch_cells(self, reconcile: object) -> Any:
            return functools.partial(asyncio.sleep, 0)  # Miles awaits this to stop watching.

        def expected_num_cells(self, *, group_id: str) -> int:
            return 0

    return NoEngines()


_fleet = functools.cache(Fleet)


async def generate(input: Any) -> Any:
    """Miles would log any other error and draw again, for ever if the fault is the job's."""
    from miles.utils.retry_utils import NonRetryableError

    try:
        return await _take_turn(input)
    except (BadConfig, Rejected) as error:
        raise NonRetryableError(str(error)) from error


async def _take_turn(input: Any) -> Any:
    """Miles' own functions make the request, and add the reply to the sample."""
    from miles.rollout.base_types import GenerateFnOutput
    from miles.rollout.generate_utils import generate_endpoint_utils as endpoint

    args, sample, params = input.args, input.sample, dict(input.sampling_params)
    if any((sample.multimodal_inputs or {}).values()):
        raise BadConfig("Miles' prompts reach the workers as token ids: give no images or sounds")
    if sample.response_length:  # It is a partial rollout.
        ids = sample.tokens
        params["max_new_tokens"] -= sample.response_length
    else:
        ids = endpoint.compute_prompt_ids_from_sample(input.state, sample)
    payload, status = endpoint.compute_request_payload(
        args, input_ids=ids, sampling_params=params, evaluation=input.evaluation
    )
    if payload is None:
        sample.status = status
    elif rollout := await first_of(_roll_out(args, payload), _abort_of(input.state)):
        text = _untrimmed_text(rollout, input.state.tokenizer, payload["sampling_params"])
        reply = _reply_of(rollout) | {"text": text}
        await endpoint.update_sample_from_response(args, sample, payload, reply)
        sample.metadata.setdefault("weights_spans", []).append(spans_of(rollout))
    else:
        sample.status = type(sample).Status.ABORTED
    return GenerateFnOutput(samples=sample)


async def _roll_out(args: Any, payload: dict[str, Any]) -> Rollout:
    names = {"max_new_tokens": "max_tokens", "sampling_seed": "seed"}
    given = payload["sampling_params"].items()
    options = {names.get(name, name): it for name, it in given if name not in _FOR_TEXT_ALONE}
    return await _fleet(args.weightrelay_config).generate(
        payload["input_ids"], wants_experts=payload["return_routed_experts"], **options
    )


async def _abort_of(state: Any) -> None:
    """Miles aborts its own engines' requests once it has enough samples, and then awaits all."""
    while not state.aborted:
        await asyncio.sleep(_LOOK_FOR_ABORT_S)


def _untrimmed_text(rollout: Rollout, tokenizer: Any, params: dict[str, Any]) -> str:
    """Return the text with the stop string or the end token that ended it, as Miles asks of SGLang
    with `no_stop_trim`. Workers leave those out, and a reward may look for them."""
    skips = params.get("skip_special_tokens", True)
    text: str = tokenizer.decode(rollout.token_ids, skip_special_tokens=skips)
    stops = [it] if isinstance(it := params.get("stop") or [], str) else it
    ends = (text.index(stop) + len(stop) for stop in stops if stop and stop in text)
    return text if rollout.finish_reason == "length" else text[: min(ends, default=len(text))]


def _reply_of(rollout: Rollout) -> dict[str, Any]:
    """Return the rollout in the form of SGLang's reply to `/generate`, without its text."""
    if len(rollout.logprobs) != len(rollout.token_ids):
        raise BadConfig("Miles needs each token's logprob: give the workers an engine with those")
    spans = [it | {"version": str(it["step"])} for it in spans_of(rollout)]
    told = {
        "output_token_logprobs": list(zip(rollout.logprobs, rollout.token_ids, strict=True)),
        "finish_reason": {"type": "length" if rollout.finish_reason == "length" else "stop"},
        "prompt_tokens": len(rollout.prompt_token_ids),
        "completion_tokens": len(rollout.token_ids),
        "weight_versions": spans,
    }
    if rollout.routed_experts is not None:
        told["routed_experts"] = base64.b64encode(rollout.routed_experts.astype("<i4")).decode()
    return {"meta_info": told}


def check_logprobs(args: Any, **given: Any) -> Any:
    """Stand in for Miles' function of importance sampling, which gets both sides' logprobs."""
    if version := _due.version:
        _due.version = None
        _compare(args, version, given)
    if not args.use_tis:
        return given["pg_loss"], given["loss_masks"], {}
    from miles.backends.training_utils.loss.hub.corrections import vanilla_tis_function

    return vanilla_tis_function(args, **given)


def _compare(args: Any, version: Version, given: dict[str, Any]) -> None:
    sequences = []
    sides = (given[it] or () for it in ("rollout_log_probs", "train_log_probs"))
    for *both, mask, length in zip(
        *sides, given["loss_masks"], given["total_lengths"], strict=False
    ):
        if len(both[0]) == len(both[1]) == len(mask) and mask.any():
            columns = [np.arange(length - len(mask), length)]
            columns += [it.detach().float().cpu().numpy() for it in both]
            sequences.append(np.stack(columns, axis=1, dtype=np.float32)[mask.bool().cpu().numpy()])
    if not sequences:
        logger.warning("the logprob check found no whole sample, as under context parallelism")
        return
    is_quantized = version.is_quantized or bool(getattr(args, "fp8", None))
    rounding = Rounding(bool(getattr(args, "num_experts", None)), is_quantized)
    has_plain_cache = run_apart(Fleet(args.weightrelay_config).has_plain_caches())
    limits = rounding.limits(has_plain_cache=has_plain_cache)
    pooled, worst = measure_each(sequences, args.weightrelay_check_tolerance, limits)
    logger.info("the logprob check of version %d: %s", version.number, pooled)
    if worst.excess > 1:
        raise LogprobMismatch(
            f"the workers compute other logprobs than Miles from the same version: {worst}. Compare"
            " the model's flags with the version's config.json. If the difference is intended,"
            " raise --weightrelay-check-tolerance"
        )


generate.add_arguments = check_logprobs.add_arguments = _add_arguments  # type: ignore[attr-defined]
