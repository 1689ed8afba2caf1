"""Keeps remote rollout servers on an RL trainer's latest weights, bit for bit."""

import importlib
from typing import TYPE_CHECKING

from weightrelay.errors import (
    BadConfig,
    BadLog,
    BadWeights,
    Fenced,
    LogprobMismatch,
    NoSpace,
    PinRevoked,
    Rejected,
    Stale,
    Unavailable,
    Uncertain,
    WeightRelayError,
)

if TYPE_CHECKING:
    from weightrelay.client.trust import worker_tls
    from weightrelay.publisher import Publisher, Ranks, Replicated, Rows, Version
    from weightrelay.rollouts.workers import Workers
    from weightrelay.trainers.logprobs.check import LogprobCheck
    from weightrelay.worker.attachment import Weights, attach

__all__ = [
    "BadConfig",
    "BadLog",
    "BadWeights",
    "Fenced",
    "LogprobCheck",
    "LogprobMismatch",
    "NoSpace",
    "PinRevoked",
    "Publisher",
    "Ranks",
    "Rejected",
    "Replicated",
    "Rows",
    "Stale",
    "Unavailable",
    "Uncertain",
    "Version",
    "WeightRelayError",
    "Weights",
    "Workers",
    "attach",
    "worker_tls",
]

# Imported on first use, so that a reader doesn't load the publisher, nor a command either of them.
_HOMES = {
    "LogprobCheck": "trainers.logprobs.check",
    "Publisher": "publisher",
    "Ranks": "publisher",
    "Replicated": "publisher",
    "Rows": "publisher",
    "Version": "publisher",
    "Weights": "worker.attachment",
    "Workers": "rollouts.workers",
    "attach": "worker.attachment",
    "worker_tls": "client.trust",
}


def __getattr__(name: str) -> object:
    if name not in _HOMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_HOMES[name]}"), name)
