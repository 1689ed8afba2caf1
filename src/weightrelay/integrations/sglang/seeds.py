"""Runs in SGLang, and keeps rollouts that should be independent from being copies of each other.

Servers with one `--random-seed` draw the same numbers, and so do one server's data-parallel
replicas. Under deterministic inference every request without a seed has the same one. All the
choices of a request with a seed always have.
"""

import copy
import random
import secrets
import zlib
from collections.abc import Callable
from typing import Any


def is_deterministic() -> bool:
    from sglang.srt.runtime_context import get_exec

    return bool(get_exec().deterministic.enable_deterministic_inference)


def _update(update: Callable[..., Any], updater: Any, order: Any) -> Any:
    """Each load's label is random, and all ranks get the same."""
    from sglang.srt.runtime_context import get_parallel
    from sglang.srt.utils import set_random_seed

    done, parallel = update(updater, order), get_parallel()
    own = order.weight_version, parallel.dp_rank, parallel.attn_dp_rank
    set_random_seed(zlib.crc32(repr(own).encode()))
    return done


def _send_one(send: Callable[..., Any], manager: Any, request: Any) -> Any:
    _seed(request)
    return send(manager, request)


def _send_batch(send: Callable[..., Any], manager: Any, requests: list[Any]) -> Any:
    for request in requests:
        _seed(request)
    return send(manager, requests)


def _seed(request: Any) -> None:
    """A prompt's choices come here one by one, and share their options."""
    shared = request.sampling_params
    request.sampling_params = own = copy.copy(shared)
    if shared.sampling_seed is not None:  # The next number may be another request's seed.
        shared.sampling_seed = random.Random(str(shared.sampling_seed)).getrandbits(62)
    elif is_deterministic():
        own.sampling_seed = secrets.randbits(62)


HOOKS: dict[str, Callable[..., Any]] = {
    "managers.scheduler_components.weight_updater.SchedulerWeightUpdaterManager"
    ".update_weights_from_disk": _update,
    "managers.tokenizer_manager.TokenizerManager._send_one_request": _send_one,
    "managers.tokenizer_manager.TokenizerManager._send_batch_request": _send_batch,
}
