"""The public import path of the `rollout_func` for TRL."""

from weightrelay.trainers.trl import WorkerRollouts

__all__ = ["WorkerRollouts"]
