"""The module that verl's configuration names. Importing it registers the checkpoint engine and the
rollout replica."""

from weightrelay.trainers.verl.engine import RelayCheckpointEngine
from weightrelay.trainers.verl.replica import FleetReplica

__all__ = ["FleetReplica", "RelayCheckpointEngine"]
